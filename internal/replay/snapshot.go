package replay

import (
	"errors"
	"maps"
	"slices"

	"reprise/internal/analysis/plan"
	"reprise/internal/model/descriptor"
	"reprise/internal/replay/sandbox"
)

// Snapshot is the state of one script between two runs of a session, with a suspended fork of each of its
// live processes. What a script computes depends only on its own log, so each script is saved and restored
// by itself. It needs Options.KeepsGates, and excludes RunsAhead and Sources. See journal/going-back.md.
type Snapshot struct {
	// processes lacks those that have not started.
	processes map[int]savedProcess
	output    *scriptOutput
}

type savedProcess struct {
	*suspendedProcess
	gateCount  int
	closedGate plan.Gate
}

// suspendedProcess is shared by the snapshots between which its original has not advanced.
type suspendedProcess struct {
	*process
	referenceCount int
}

// listDescendants iterates over p and the processes that descend from it, as far as they have started.
func (p *process) listDescendants(yield func(*process) bool) {
	for pending := []*process{p}; len(pending) > 0; {
		next := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; next.state != StateNotStarted && yield(next) {
			pending = append(pending, next.listChildren()...)
		}
	}
}

// listChildren includes, for a script's first process, all its descendants that were restored from a checkpoint.
func (p *process) listChildren() []*process {
	return slices.AppendSeq(slices.Clone(p.session.restoredChildren[p.index]), maps.Values(p.children))
}

func (p *process) isStopped() bool { return p.state == StateHeld || p.state == StateWaiting }

// isCopyable is false while the child of a vfork runs in the memory of p, which two forks would no longer share.
func (p *process) isCopyable() bool {
	for _, child := range p.vforkChildren {
		if !child.hasLeftImage.Load() {
			return false
		}
	}
	return p.isSettled() && !p.isForking && !p.isExitSent && (p.isStopped() || p.state == StateEnded || p.state == StateAtGap)
}

// isAtSamePosition reports whether two settled instances of one process have been fed the same events.
func (p *process) isAtSamePosition(other *process) bool {
	if p.isStopped() && other.isStopped() {
		return p.batch[0].Index == other.batch[0].Index && p.fedCount == other.fedCount
	}
	return p.state == other.state && (p.state == StateEnded || p.state == StateAtGap)
}

// TakeSnapshots returns a snapshot of each script, which is given by its first process. That is nil if
// the script cannot be copied at present. The caller releases the others before it closes the session, or never.
func (s *Session) TakeSnapshots(scriptIndexes []int) []*Snapshot {
	snapshots, copies := make([]*Snapshot, len(scriptIndexes)), make([][]*processCopy, len(scriptIndexes))
	for position, scriptIndex := range scriptIndexes {
		processes := slices.Collect(s.processes[scriptIndex].listDescendants)
		if s.hasFailed.Load() || slices.ContainsFunc(processes, func(p *process) bool { return !p.isCopyable() }) {
			continue
		}
		snapshot := &Snapshot{processes: make(map[int]savedProcess, len(processes)), output: &scriptOutput{outputMerger: &outputMerger{}}}
		snapshot.output.copyState(processes[0].output)
		for _, p := range processes {
			if p.suspended == nil || p.suspended.referenceCount == 0 || !p.isAtSamePosition(p.suspended.process) {
				p.suspended = &suspendedProcess{process: p.newDetachedProcess()}
				p.suspended.batch = slices.Clone(p.batch[:min(1, len(p.batch))])
				copies[position] = append(copies[position], startCopy(p, p.suspended.process))
			}
			p.suspended.referenceCount++
			snapshot.processes[p.index] = savedProcess{p.suspended, len(s.ListPassedGates(p.index)), p.gates.closed}
		}
		snapshots[position] = snapshot
	}
	for position, snapshot := range snapshots {
		if finishCopies(copies[position]) != nil {
			snapshot.Release()
			snapshots[position] = nil
		}
	}
	return snapshots
}

func finishCopies(copies []*processCopy) (err error) {
	for _, started := range copies {
		err = errors.Join(err, started.finishCopy())
	}
	return err
}

// Release ends the forks that no other snapshot shares.
func (s *Snapshot) Release() {
	for _, saved := range s.processes {
		if saved.referenceCount--; saved.referenceCount == 0 {
			saved.discardChannel()
		}
	}
	s.processes = nil
}

// GetGateCount returns the length that Session.ListPassedGates had for a process.
func (s *Snapshot) GetGateCount(processIndex int) int { return s.processes[processIndex].gateCount }

// CountForks returns the number of suspended processes that no other snapshot shares.
func (s *Snapshot) CountForks() (count int) {
	for _, saved := range s.processes {
		if saved.channel != nil && saved.referenceCount == 1 {
			count++
		}
	}
	return count
}

// MeasureMemory returns the snapshot's share of the memory that its forks use. That grows as the
// script overwrites the pages that they share.
func (s *Snapshot) MeasureMemory() (size uint64) {
	for _, saved := range s.processes {
		if saved.channel == nil {
			continue
		}
		if saved.hostID == 0 {
			saved.hostID = saved.session.sandbox.FindHostID(saved.channel.GetProcessID())
		}
		size += sandbox.MeasureMemory(saved.hostID) / uint64(saved.referenceCount)
	}
	return size
}

// RestoreSnapshots returns scripts, which are given by their first processes, to their snapshots or for nil
// to their start. The snapshots stay usable. Other scripts may have passed gates that are closed again, so the
// state is consistent only after a run that reopens those. After an error the session can only be closed.
func (s *Session) RestoreSnapshots(snapshots map[int]*Snapshot) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	var copies []*processCopy
	var restarted []*process
	for scriptIndex, snapshot := range snapshots {
		root := s.processes[scriptIndex]
		if snapshot == nil {
			snapshot, restarted = &Snapshot{output: &scriptOutput{outputMerger: &outputMerger{}}}, append(restarted, root)
		}
		root.output.copyState(snapshot.output)
		copies = append(copies, root.restoreTree(snapshot)...)
	}
	if err := finishCopies(copies); err != nil {
		return err
	}
	s.liveCount.Store(0)
	s.clearQueues()
	for _, index := range s.options.Selected {
		if p := s.processes[index]; p.state != StateNotStarted && p.state != StateEnded {
			s.liveCount.Add(1)
			p.poller.addProcess(p)
		}
	}
	for _, root := range restarted {
		root.table = descriptor.NewTable(root.index, root.summary.Script)
		root.activate(0)
	}
	return nil
}

// clearQueues takes every process from its poller, the ready queue or the counter that it waits for.
func (s *Session) clearQueues() {
	for _, poller := range s.pollers {
		poller.processes, poller.arrivals = nil, nil
	}
	for _, index := range s.options.Selected {
		s.counters[index].waiters = nil
	}
	s.scheduler.ready = nil
	s.scheduler.readyCount.Store(0)
}

// restoreTree starts to restore p and its descendants, and leaves alone those that have not advanced.
func (p *process) restoreTree(snapshot *Snapshot) (copies []*processCopy) {
	saved, isSaved := snapshot.processes[p.index]
	if !isSaved && (p.state == StateNotStarted || p.state >= StateAtGap && p.table == nil) {
		return nil
	}
	if !isSaved || !p.isCopyable() || !p.isAtSamePosition(saved.process) {
		p.discardChannel()
		p.events.releaseEvents()
		if p.batch, p.hasProgress, p.isQueueFull = nil, true, false; isSaved {
			copies = append(copies, startCopy(saved.process, p))
		} else {
			p.copyState(newProcess(p.session, p.index, p.summary))
		}
		if p.isStopped() {
			p.state = StateRunning
			p.startPrefetcher(saved.batch[0].Index)
		}
	}
	p.suspended, p.gates.current, p.gates.closed = saved.suspendedProcess, p.gates.history[saved.gateCount:], saved.closedGate
	p.counter.enteredCount.Store(p.enteredCount)
	if p.state != StateNotStarted && p.state != StateEnded {
		p.output.addProcess(p, saved.outputTime.Load())
	}
	for _, child := range p.listChildren() {
		copies = append(copies, child.restoreTree(snapshot)...)
	}
	return copies
}

// ListPassedGates returns the gates that a process has found open. It needs Options.KeepsGates.
func (s *Session) ListPassedGates(processIndex int) []plan.Gate {
	gates := &s.processes[processIndex].gates
	return gates.history[:max(0, len(gates.history)-len(gates.current))]
}

// copyState copies all but the list of live processes, which it clears.
func (o *scriptOutput) copyState(source *scriptOutput) {
	o.removeProcesses()
	o.endTimes, o.overlapCount, o.relayed = source.endTimes, source.overlapCount, source.relayed
	o.setPending(slices.Clone(source.pending))
}
