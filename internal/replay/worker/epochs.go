package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

const (
	// maxQueuedGateCount keeps the plan from running gigabytes ahead of the workers.
	maxQueuedGateCount = 4 << 20
	// maxBacklogSize is the memory of uncommitted reports from which the processes that have some are paused.
	maxBacklogSize = 256 << 20
	// backlogEntrySize is about the memory of a range or an output chunk, besides its content.
	backlogEntrySize = 64
)

// epochCommitter makes the calls that workers have verified take effect, if scripts run ahead.
//
// Workers then have no gates and send each other nothing. An epoch is one batch of the plan, and so a
// part of the order log, each prefix of which is causally closed. The coordinator passes its gates as
// the reports arrive, and only then shows an event, its output or a divergence. A hand-off is
// thus an iteration of a loop instead of a network delay. See journal/workers.md.
type epochCommitter struct {
	options   *replay.Options
	summaries []event.Process
	processes []committedProcess
	ready     []int
	output    replay.OutputQueue

	queuedGateCount, backlogSize int
	isPlanComplete               bool
	accessCount                  uint64
	// Nothing is committed once either of these is set.
	divergence     *replay.Divergence
	isUntilReached bool

	observed event.Event // reused, since an argument of Observe escapes
}

type committedProcess struct {
	// ranges are verified and not committed. divergence follows them.
	ranges     []eventRange
	divergence *replay.Divergence

	gates        []plan.Gate
	coveredCount uint32
	enteredCount uint32
	openAccesses []uint32 // whose Entry is committed, and whose Exit is not

	script int
	// outputs is, for the first process of a script, what its worker has merged and what has not been written.
	outputs []replay.Output
	// notices are those of the writes whose Exit is not committed.
	notices []replay.WriteNotice
	// openWrites are those of the writes whose Entry is not committed.
	openWrites []replay.OpenWriteNotice
	// For the first process of a script, endNotices are those of the line feeds that complete its output, which have the
	// access 0. They wait for unfinishedCount processes to enter their last accesses.
	endNotices      []replay.WriteNotice
	unfinishedCount int

	isWaiting bool
	closed    plan.Gate // if isWaiting
	waiters   []int
}

func newEpochCommitter(options *replay.Options, summaries []event.Process) *epochCommitter {
	created := &epochCommitter{options: options, summaries: summaries, processes: make([]committedProcess, len(summaries))}
	created.output.WriteOutput = options.WriteOutput
	for index, summary := range summaries {
		if created.processes[index].script = index; summary.Parent != event.NoParent {
			created.processes[index].script = created.processes[summary.Parent].script
			// A gate at access 0 holds the first event.
			created.processes[index].gates = []plan.Gate{{Process: int32(summary.Parent), EnteredAccess: uint32(summary.ForkAccess)}}
			created.queuedGateCount++
		}
	}
	for _, index := range options.Selected {
		if summaries[index].AccessCount > 0 {
			created.processes[created.processes[index].script].unfinishedCount++
		}
	}
	return created
}

func (c *epochCommitter) addNotice(process int, notice replay.WriteNotice) {
	if target := &c.processes[process]; notice.Access != 0 {
		target.notices = append(target.notices, notice)
	} else {
		script := &c.processes[target.script]
		script.endNotices = append(script.endNotices, notice)
	}
}

func (c *epochCommitter) addOpenWrite(process int, notice replay.OpenWriteNotice) {
	c.processes[process].openWrites = append(c.processes[process].openWrites, notice)
	if notice.IsCancelled { // no further record need follow
		c.ready = append(c.ready, process)
	}
}

func (c *epochCommitter) isHalted() bool { return c.divergence != nil || c.isUntilReached }

func (c *epochCommitter) addEpoch(updates []plan.GateUpdate) {
	for _, update := range updates {
		target := &c.processes[update.Process]
		target.gates, target.coveredCount = append(target.gates, update.Gates...), max(target.coveredCount, update.CoveredCount)
		c.queuedGateCount += len(update.Gates)
		c.ready = append(c.ready, update.Process)
	}
}

func (c *epochCommitter) completePlan() {
	c.isPlanComplete, c.ready = true, append(c.ready, c.options.Selected...)
}

// addRecord takes a record about a process that its worker runs.
func (c *epochCommitter) addRecord(added *record) error {
	process := int(added.subject)
	target := &c.processes[process]
	switch added.kind {
	case recordRange, recordLastRange:
		target.ranges = append(target.ranges, decodeRange(added))
	case recordDivergence:
		if err := decodeValue(added.content, &target.divergence); err != nil || target.divergence.Process != process {
			return errors.Join(fmt.Errorf("the divergence of process %d is invalid", process), err)
		}
	case recordHeldOutput:
		if len(added.content) < heldOutputHeaderSize {
			return fmt.Errorf("the output of process %d has %d bytes, expected at least %d", process, len(added.content), heldOutputHeaderSize)
		}
		held := replay.Output{Process: process, Access: uint64(binary.LittleEndian.Uint32(added.content)),
			Stream: descriptor.Stdout, Content: slices.Clone(added.content[heldOutputHeaderSize:])}
		if descriptor.Stream(added.content[4]) == descriptor.Stderr {
			held.Stream = descriptor.Stderr
		}
		script := &c.processes[target.script]
		script.outputs, c.backlogSize = append(script.outputs, held), c.backlogSize+len(held.Content)
	default:
		return fmt.Errorf("unexpected report record of kind %d for process %d", added.kind, process)
	}
	c.backlogSize, c.ready = c.backlogSize+backlogEntrySize, append(c.ready, process)
	return nil
}

// commitAvailable commits until every process waits for a gate, a report or an epoch.
func (c *epochCommitter) commitAvailable() error {
	for len(c.ready) > 0 && !c.isHalted() {
		process := c.ready[len(c.ready)-1]
		c.ready = c.ready[:len(c.ready)-1]
		current := &c.processes[process]
		previousCount := current.enteredCount
		if err := c.commitProcess(process, current); err != nil {
			return err
		}
		for ; len(current.openWrites) > 0 && current.openWrites[0].Access <= current.enteredCount; current.openWrites = current.openWrites[1:] {
			if err := c.output.AddOpenWrite(current.openWrites[0]); err != nil {
				return err
			}
		}
		for ; len(current.notices) > 0 && current.hasExited(uint64(current.notices[0].Access)); current.notices = current.notices[1:] {
			c.output.AddNotice(current.notices[0])
		}
		script := &c.processes[current.script]
		if lastAccess := c.summaries[process].AccessCount; uint64(previousCount) < lastAccess && uint64(current.enteredCount) >= lastAccess {
			script.unfinishedCount--
		}
		for ; len(script.endNotices) > 0 && script.unfinishedCount == 0; script.endNotices = script.endNotices[1:] {
			c.output.AddNotice(script.endNotices[0])
		}
		if err := c.releaseOutput(current.script, false); err != nil {
			return err
		}
		if current.enteredCount > previousCount {
			c.accessCount += uint64(current.enteredCount - previousCount)
			c.releaseWaiters(current)
		}
	}
	return nil
}

func (c *epochCommitter) releaseWaiters(awaited *committedProcess) {
	remaining := awaited.waiters[:0]
	for _, process := range awaited.waiters {
		if waiter := &c.processes[process]; waiter.closed.EnteredAccess <= awaited.enteredCount {
			waiter.isWaiting, c.ready = false, append(c.ready, process)
		} else {
			remaining = append(remaining, process)
		}
	}
	awaited.waiters = remaining
}

func (c *epochCommitter) commitProcess(process int, current *committedProcess) error {
	for len(current.ranges) > 0 && !c.isHalted() {
		next := &current.ranges[0]
		endKey := c.passGates(process, current, *next)
		if endKey == next.firstKey {
			return nil
		}
		if err := c.commitEvents(process, current, next.firstKey, endKey); err != nil {
			return err
		}
		if next.firstKey = endKey; endKey == next.endKey {
			c.isUntilReached, current.ranges, c.backlogSize = next.isLast, current.ranges[1:], c.backlogSize-backlogEntrySize
		}
	}
	if divergence := current.divergence; divergence != nil && !c.isHalted() {
		key := getEventKey(0, causal.PhaseExit) // no gate names it
		if expected := divergence.Expected; expected != nil && expected.Kind == event.KindEntry {
			key = getEventKey(expected.Access, causal.PhaseEntry)
		}
		if c.passGates(process, current, eventRange{firstKey: key, endKey: key + 1}) > key {
			c.divergence = divergence
		}
	}
	return nil
}

// passGates returns the key of the first event of next that may not be committed yet.
func (c *epochCommitter) passGates(process int, current *committedProcess, next eventRange) (endKey uint64) {
	if current.isWaiting {
		return next.firstKey
	}
	for ; len(current.gates) > 0; current.gates, c.queuedGateCount = current.gates[1:], c.queuedGateCount-1 {
		gate := &current.gates[0]
		key := getEventKey(uint64(gate.Access), gate.Phase)
		if key == 0 {
			key = next.firstKey
		}
		if key < next.firstKey || key >= next.endKey {
			return next.endKey
		}
		if awaited := &c.processes[gate.Process]; awaited.enteredCount < gate.EnteredAccess {
			if key == next.firstKey {
				current.isWaiting, current.closed, awaited.waiters = true, *gate, append(awaited.waiters, process)
			}
			return key
		}
		if key > next.firstKey { // the events before it precede this gate, and so the uncovered ones
			return key
		}
	}
	switch {
	case c.isPlanComplete:
		return next.endKey
	case current.enteredCount < current.coveredCount:
		return min(next.endKey, getEventKey(uint64(current.coveredCount), causal.PhaseExit))
	default:
		return next.firstKey
	}
}

func (c *epochCommitter) commitEvents(process int, current *committedProcess, firstKey, endKey uint64) error {
	if access, phase := splitEventKey(firstKey); phase == causal.PhaseExit {
		current.openAccesses = slices.DeleteFunc(current.openAccesses, func(open uint32) bool { return open == access })
	}
	lastAccess, lastPhase := splitEventKey(endKey - 1)
	if current.enteredCount = max(current.enteredCount, lastAccess); lastPhase == causal.PhaseEntry {
		current.openAccesses = append(current.openAccesses, lastAccess)
	}
	for key := firstKey; key < endKey && c.options.Observe != nil; key++ {
		access, phase := splitEventKey(key)
		c.observed.Kind, c.observed.Access = event.KindEntry+event.Kind(phase), uint64(access)
		if err := c.options.Observe(process, &c.observed); err != nil {
			return err
		}
	}
	return nil
}

func (p *committedProcess) hasExited(access uint64) bool {
	return uint64(p.enteredCount) >= access && !slices.Contains(p.openAccesses, uint32(access))
}

// releaseOutput writes the output of committed calls. Until isFinal, one that is not holds back the later output of its script.
func (c *epochCommitter) releaseOutput(script int, isFinal bool) error {
	for outputs := &c.processes[script].outputs; len(*outputs) > 0; (*outputs)[0], *outputs = (replay.Output{}), (*outputs)[1:] {
		next := &(*outputs)[0]
		if c.processes[next.Process].hasExited(next.Access) && (next.Access != 0 || c.processes[script].unfinishedCount == 0) {
			if err := c.output.AddOutput(script, next.Stream, next.Content); err != nil {
				return err
			}
		} else if !isFinal {
			break
		}
		c.backlogSize -= backlogEntrySize + len(next.Content)
	}
	return nil
}

// flushOutput follows the last report.
func (c *epochCommitter) flushOutput() error {
	for _, process := range c.options.Selected {
		if err := c.releaseOutput(process, true); err != nil {
			return err
		}
	}
	return c.output.FlushOutput()
}

// listPaused returns the processes of share that must not get further ahead. None that they wait for in the end is among them.
func (c *epochCommitter) listPaused(share []int) (paused []int) {
	for _, process := range share {
		if c.backlogSize > maxBacklogSize && len(c.processes[process].ranges) > 0 {
			paused = append(paused, process)
		}
	}
	return paused
}

// getStatus corrects what a worker has reported by what is not committed.
func (c *epochCommitter) getStatus(verified replay.ProcessStatus) replay.ProcessStatus {
	summary, current := &c.summaries[verified.Process], &c.processes[verified.Process]
	status := replay.ProcessStatus{Process: verified.Process, State: replay.StateRunning, EnteredCount: uint64(current.enteredCount), WaitStatus: event.UnknownStatus}
	if verified.Answer.FirstAccess <= status.EnteredCount {
		status.Answer = verified.Answer
	}
	switch {
	case summary.Parent != event.NoParent && uint64(c.processes[summary.Parent].enteredCount) < summary.ForkAccess:
		status.State = replay.StateNotStarted
	case len(current.ranges) == 0 && current.divergence == c.getDivergence(verified.Process) && verified.State >= replay.StateAtGap:
		return verified
	case c.isUntilReached:
		status.State = replay.StateHeld
	case current.isWaiting:
		status.State, status.Gate = replay.StateWaiting, current.closed
	}
	return status
}

// getDivergence returns the committed divergence if it is that of process.
func (c *epochCommitter) getDivergence(process int) *replay.Divergence {
	if c.divergence != nil && c.divergence.Process == process {
		return c.divergence
	}
	return nil
}

// commitEpochs passes the plan to the committer, as fast as that uses it up.
func (a *attempt) commitEpochs(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.hasCommitted.Broadcast()
	})()
	committer := a.committer
	err := a.options.Replay.StreamGates(ctx, func(updates []plan.GateUpdate) error {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for committer.queuedGateCount > maxQueuedGateCount && committer.backlogSize <= maxBacklogSize && !a.areWorkersIdle() && ctx.Err() == nil {
			a.hasCommitted.Wait()
		}
		committer.addEpoch(updates)
		return a.commitReports()
	})
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	committer.completePlan()
	return a.commitReports()
}

// commitReports requires a.mutex.
func (a *attempt) commitReports() error {
	if err := a.committer.commitAvailable(); err != nil {
		return err
	}
	a.accessCount.Store(a.committer.accessCount)
	a.hasCommitted.Broadcast()
	a.divergence, a.isUntilReached = a.committer.divergence, a.committer.isUntilReached
	if a.committer.isHalted() || a.committer.isPlanComplete && a.areWorkersIdle() {
		a.settle()
	}
	return nil
}
