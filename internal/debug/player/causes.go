package player

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/edit"
)

// cause is an access that may affect another process through a channel without edges, such as a file that a server writes.
type cause struct {
	causal.AccessID
	entryTime int64
}

// causeSearch is the result of findNextCause for a process that had entered startCount accesses. found may be nil.
type causeSearch struct {
	startCount uint64
	found      *cause
}

// listNextCauses returns the first cause that each process other than stepped has yet to enter.
func (p *Player) listNextCauses(ctx context.Context, stepped int) ([]*cause, error) {
	others := slices.DeleteFunc(slices.Clone(p.selected), func(index int) bool { return !p.canAdvanceWithout(index, stepped) })
	causes, err := parallel.MapSlice(ctx, others, func(ctx context.Context, processIndex int) (found *cause, err error) {
		enteredCount, limit := p.statuses[processIndex].EnteredCount, &p.limits[processIndex]
		if last := limit.causeSearch; last != nil && last.startCount <= enteredCount && (last.found == nil || last.found.Number > enteredCount) {
			return last.found, nil
		}
		if found, err = p.findNextCause(ctx, causal.AccessID{Process: processIndex, Number: enteredCount + 1}); err == nil {
			limit.causeSearch = &causeSearch{enteredCount, found}
		}
		return found, err
	})
	return slices.DeleteFunc(causes, func(found *cause) bool { return found == nil }), err
}

// canAdvanceWithout reports whether a process is live, and no gate makes it wait for stepped or for a gap.
// As in a replay, a gate that contradicts the times wins, and a gap stops only the processes that edges link to it.
func (p *Player) canAdvanceWithout(processIndex, stepped int) bool {
	for range p.selected {
		status := p.statuses[processIndex]
		if processIndex == stepped || status.State != replay.StateWaiting {
			return processIndex != stepped && status.Next != nil
		}
		if processIndex = int(status.Gate.Process); p.statuses[processIndex].State == replay.StateNotStarted {
			return true
		}
	}
	return false
}

// findNextCause returns the first cause at or after start, or nil.
func (p *Player) findNextCause(ctx context.Context, start causal.AccessID) (found *cause, err error) {
	err = p.visitEventsNear(ctx, start, func(entry *event.Event) (isContinued bool, err error) {
		if entry.Kind != event.KindEntry || entry.Access < start.Number || isPassive(entry, &p.Processes[start.Process]) {
			return true, nil
		}
		id := causal.AccessID{Process: start.Process, Number: entry.Access}
		mark, err := p.FindMark(ctx, id, false)
		if mark == nil {
			return false, err
		}
		if start.Number = mark.Access; mark.Access == id.Number { // otherwise it loads code
			found = &cause{id, entry.Time}
		}
		return found == nil, nil
	})
	return found, err
}

// findAwaitedCauses returns, by event index, the cause that holds each Entry and Exit of a process that is stepped alone up to pin.
// It holds an event that observes something, or that precedes an input which does, if the recorded times put the cause first.
func (p *Player) findAwaitedCauses(ctx context.Context, pin causal.AccessID) (map[uint64]*cause, error) {
	next := p.statuses[pin.Process].Next
	causes, err := p.listNextCauses(ctx, pin.Process)
	if err != nil || len(causes) == 0 || next == nil {
		return nil, err
	}
	awaited, previousIndex, hasObservingInput := map[uint64]*cause{}, next.Index, false
	err = p.visitEventsNear(ctx, causal.AccessID{Process: pin.Process, Number: max(next.Access, 2) - 1}, func(e *event.Event) (bool, error) {
		if e.Index < next.Index || e.Time == 0 || e.Kind == event.KindInput {
			hasObservingInput = hasObservingInput || e.Index > next.Index && e.Kind == event.KindInput && isObservation(e)
			return true, nil
		}
		if hasObservingInput { // an input has no time, and cannot be held
			awaited[previousIndex] = p.findEarlierCause(causes, pin.Process, e)
		}
		if e.Kind == event.KindExit && isObservation(e) {
			awaited[e.Index] = p.findEarlierCause(causes, pin.Process, e)
		}
		previousIndex, hasObservingInput = e.Index, false
		return e.Kind != event.KindEntry || e.Access < pin.Number, nil
	})
	return awaited, err
}

// isObservation reports whether the result of an Exit or input may depend on another process.
func isObservation(e *event.Event) bool {
	flags := e.Call.GetSpec().Flags
	if e.Kind == event.KindInput {
		return !edit.IsQuery(e) && flags&event.FlagMemory == 0
	}
	return e.GetErrno() != 0 || flags&event.FlagSend == 0 && e.Call.GetEffects().Wait != event.WaitSleep
}

// isPassive reports whether an Entry only reads, waits, or creates or changes something that is private to its process.
// A fork is not passive, so it stands for the causes of a child that has not started.
func isPassive(entry *event.Event, process *event.Process) bool {
	effects := entry.GetEffects()
	switch effects.Descriptor {
	case event.DescriptorOpen:
		return !entry.IsWritingOpen() && entry.GetOpenFlags()&(unix.O_CREAT|unix.O_TRUNC) == 0
	case event.DescriptorSocket, event.DescriptorPipe, event.DescriptorSocketPair, event.DescriptorEpoll, event.DescriptorDuplicate, event.DescriptorChangeDirectory:
		return true
	default:
		return entry.Call.GetSpec().Flags&event.FlagReceive != 0 || entry.Call.IsExec() && process.Recorded ||
			effects.Wait != event.WaitNone && effects.Wait != event.WaitFileLock && effects.Wait != event.WaitSemaphore
	}
}

// findEarlierCause returns the earliest of causes that the recorded times put before an event of the stepped process, or nil.
func (p *Player) findEarlierCause(causes []*cause, stepped int, next *event.Event) (earliest *cause) {
	for _, candidate := range causes {
		clock := p.limits[candidate.Process].hostClock
		if replay.IsProvenEarlier(clock, candidate.entryTime, p.limits[stepped].hostClock, next.Time) &&
			(earliest == nil || replay.IsProvenEarlier(clock, candidate.entryTime, p.limits[earliest.Process].hostClock, earliest.entryTime)) {
			earliest = candidate
		}
	}
	return earliest
}
