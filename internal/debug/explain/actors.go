package explain

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"reprise/internal/model/event"
)

// relation says how closely the makers of two requests are related. An actor is a sequential flow of
// control: a thread, together with the children that it runs one after another, as a shell does.
type relation uint8

const (
	sameConnection relation = iota
	sameThread
	sequentialProcesses
	differentActors
)

// getProcesses returns the processes that tell the makers of two requests apart. Those of one ControlMaster differ by its clients.
func getProcesses(first, second *request) (firstProcess, secondProcess int) {
	if first.id.Process == second.id.Process && first.clientProcess != nil && second.clientProcess != nil {
		return *first.clientProcess, *second.clientProcess
	}
	return first.id.Process, second.id.Process
}

func (e *Explainer) getRelation(first, second *request) relation {
	switch firstProcess, secondProcess := getProcesses(first, second); {
	case firstProcess != secondProcess:
		if e.areSequential(firstProcess, first.sendTime, secondProcess, second.sendTime) {
			return sequentialProcesses
		}
		return differentActors
	case first.thread != second.thread:
		return differentActors
	case first.connection != second.connection:
		return sameThread
	default:
		return sameConnection
	}
}

func (e *Explainer) isSameActor(first, second *request) bool {
	return e.getRelation(first, second) != differentActors
}

// areSequential reports whether two different processes belong to one script, and to branches of its
// process tree that did not run at the same time. The branch of their common ancestor is the instant of its request.
func (e *Explainer) areSequential(first int, firstTime time.Time, second int, secondTime time.Time) bool {
	spans := [2][2]time.Time{{firstTime, firstTime}, {secondTime, secondTime}}
	for processes := [2]int{first, second}; processes[0] != processes[1]; {
		side := 0 // parents precede their children
		if processes[1] > processes[0] {
			side = 1
		}
		start, end := e.getLifetime(processes[side])
		if spans[side][0] = start; end.After(spans[side][1]) { // a daemon outlives its parent
			spans[side][1] = end
		}
		if processes[side] = e.Processes[processes[side]].Parent; processes[side] == event.NoParent {
			return false
		}
	}
	return spans[0][1].Before(spans[1][0]) || spans[1][1].Before(spans[0][0])
}

// isInSubtree reports whether a process is root or one of its descendants.
func (e *Explainer) isInSubtree(processIndex, root int) bool {
	for processIndex > root {
		processIndex = e.Processes[processIndex].Parent
	}
	return processIndex == root
}

// isPipedInto reports whether a request was made by a sibling that only read, and had ended when the other was sent, as in `get | edit | put`.
func (g *conflictGraph) isPipedInto(source, target *request) bool {
	parent := g.Processes[source.id.Process].Parent
	if source.id.Process == target.id.Process || parent == event.NoParent || parent != g.Processes[target.id.Process].Parent {
		return false
	}
	_, end := g.getLifetime(source.id.Process)
	return end.Before(target.sendTime) && !slices.ContainsFunc(g.byScript[g.GetScriptIndex(parent)], func(other *request) bool {
		return other.id.Process == source.id.Process && other.hasMutation()
	})
}

// splitRequests returns the requests before and after one of them. They are in order of effect.
func splitRequests(requests []*request, subject *request) (before, after []*request) {
	index, _ := slices.BinarySearchFunc(requests, subject.position, func(other *request, position int) int { return other.position - position })
	return requests[:index], requests[min(index+1, len(requests)):]
}

// listActorRequests returns up to count requests of the same actor on each side of one, nearest first.
func (g *conflictGraph) listActorRequests(subject *request, count int) (before, after []*request) {
	return g.selectActorRequests(subject, count, func(other *request) bool { return len(other.operations) > 0 })
}

// selectActorRequests is listActorRequests for the requests that isSelected accepts.
func (g *conflictGraph) selectActorRequests(subject *request, count int, isSelected func(*request) bool) (before, after []*request) {
	earlier, later := splitRequests(g.byScript[g.GetScriptIndex(subject.id.Process)], subject)
	collect := func(requests iter.Seq2[int, *request]) (found []*request) {
		for _, other := range requests {
			if len(found) == count {
				break
			} else if isSelected(other) && g.isSameActor(other, subject) {
				found = append(found, other)
			}
		}
		return found
	}
	return collect(slices.Backward(earlier[max(len(earlier)-maxSearchDistance, 0):])), collect(slices.All(later[:min(len(later), maxSearchDistance)]))
}

// getActorName returns the shortest name that tells the maker of a request from that of other.
func (e *Explainer) getActorName(subject, other *request) string {
	process, otherProcess := getProcesses(subject, other)
	name := e.GetProcessName(process)
	switch script := e.GetScriptIndex(process); {
	case script != e.GetScriptIndex(otherProcess) || subject == other:
		return e.GetProcessName(script)
	case process != otherProcess:
		return name
	case subject.thread != other.thread:
		return fmt.Sprintf("%s (thread %d)", name, subject.thread)
	case subject.connection != other.connection:
		return fmt.Sprintf("%s (connection %d)", name, subject.connection)
	default:
		return name
	}
}

func (e *Explainer) getScriptName(subject *request) string { return e.getActorName(subject, subject) }
