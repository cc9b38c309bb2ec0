package graph

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"reprise/internal/model/event"
)

// Relation says how closely the makers of two requests are related. An actor is a sequential flow of
// control: a thread, together with the children that it runs one after another, as a shell does.
type Relation uint8

// The relations, from the closest.
const (
	SameConnection Relation = iota
	SameThread
	SequentialProcesses
	differentActors
)

// GetProcesses returns the processes that tell the makers of two requests apart. Those of one ControlMaster differ by its clients.
func GetProcesses(first, second *Request) (firstProcess, secondProcess int) {
	if first.ID.Process == second.ID.Process && first.clientProcess != nil && second.clientProcess != nil {
		return *first.clientProcess, *second.clientProcess
	}
	return first.ID.Process, second.ID.Process
}

// GetRelation returns how closely the makers of two requests are related.
func (r *Reader) GetRelation(first, second *Request) Relation {
	switch firstProcess, secondProcess := GetProcesses(first, second); {
	case firstProcess != secondProcess:
		if r.AreSequential(firstProcess, first.SendTime, secondProcess, second.SendTime) {
			return SequentialProcesses
		}
		return differentActors
	case first.Thread != second.Thread:
		return differentActors
	case first.Connection != second.Connection:
		return SameThread
	default:
		return SameConnection
	}
}

// IsSameActor reports whether one sequential flow of control made both requests.
func (r *Reader) IsSameActor(first, second *Request) bool {
	return r.GetRelation(first, second) != differentActors
}

// AreSequential reports whether two different processes belong to one script, and to branches of its
// process tree that did not run at the same time. The branch of their common ancestor is the instant of its request.
func (r *Reader) AreSequential(first int, firstTime time.Time, second int, secondTime time.Time) bool {
	spans := [2][2]time.Time{{firstTime, firstTime}, {secondTime, secondTime}}
	for processes := [2]int{first, second}; processes[0] != processes[1]; {
		side := 0 // parents precede their children
		if processes[1] > processes[0] {
			side = 1
		}
		start, end := r.GetLifetime(processes[side])
		if spans[side][0] = start; end.After(spans[side][1]) { // a daemon outlives its parent
			spans[side][1] = end
		}
		if processes[side] = r.Processes[processes[side]].Parent; processes[side] == event.NoParent {
			return false
		}
	}
	return spans[0][1].Before(spans[1][0]) || spans[1][1].Before(spans[0][0])
}

// IsInSubtree reports whether a process is root or one of its descendants.
func (r *Reader) IsInSubtree(processIndex, root int) bool {
	for processIndex > root {
		processIndex = r.Processes[processIndex].Parent
	}
	return processIndex == root
}

// IsPipedInto reports whether a request was made by a sibling that only read, and had ended when the other was sent, as in `get | edit |
// put`.
func (g *Graph) IsPipedInto(source, target *Request) bool {
	parent := g.Processes[source.ID.Process].Parent
	if source.ID.Process == target.ID.Process || parent == event.NoParent || parent != g.Processes[target.ID.Process].Parent {
		return false
	}
	_, end := g.GetLifetime(source.ID.Process)
	return end.Before(target.SendTime) && !slices.ContainsFunc(g.ByScript[g.GetScriptIndex(parent)], func(other *Request) bool {
		return other.ID.Process == source.ID.Process && other.HasMutation()
	})
}

// SplitRequests returns the requests before and after one of them. They are in order of effect.
func SplitRequests(requests []*Request, subject *Request) (before, after []*Request) {
	index, _ := slices.BinarySearchFunc(requests, subject.Position,
		func(other *Request, position int) int { return other.Position - position })
	return requests[:index], requests[min(index+1, len(requests)):]
}

// ListActorRequests returns up to count requests of the same actor on each side of one, nearest first.
func (g *Graph) ListActorRequests(subject *Request, count int) (before, after []*Request) {
	return g.SelectActorRequests(subject, count, func(other *Request) bool { return len(other.Operations) > 0 })
}

// SelectActorRequests is ListActorRequests for the requests that isSelected accepts.
func (g *Graph) SelectActorRequests(subject *Request, count int, isSelected func(*Request) bool) (before, after []*Request) {
	earlier, later := SplitRequests(g.ByScript[g.GetScriptIndex(subject.ID.Process)], subject)
	collect := func(requests iter.Seq2[int, *Request]) (found []*Request) {
		for _, other := range requests {
			if len(found) == count {
				break
			} else if isSelected(other) && g.IsSameActor(other, subject) {
				found = append(found, other)
			}
		}
		return found
	}
	return collect(slices.Backward(earlier[max(len(earlier)-MaxSearchDistance, 0):])),
		collect(slices.All(later[:min(len(later), MaxSearchDistance)]))
}

// GetActorName returns the shortest name that tells the maker of a request from that of other.
func (r *Reader) GetActorName(subject, other *Request) string {
	process, otherProcess := GetProcesses(subject, other)
	name := r.GetProcessName(process)
	switch script := r.GetScriptIndex(process); {
	case script != r.GetScriptIndex(otherProcess) || subject == other:
		return r.GetProcessName(script)
	case process != otherProcess:
		return name
	case subject.Thread != other.Thread:
		return fmt.Sprintf("%s (thread %d)", name, subject.Thread)
	case subject.Connection != other.Connection:
		return fmt.Sprintf("%s (connection %d)", name, subject.Connection)
	default:
		return name
	}
}

// GetScriptName returns the name of the script that made subject.
func (r *Reader) GetScriptName(subject *Request) string { return r.GetActorName(subject, subject) }
