package replay

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/replay/cpu"
	"reprise/internal/replay/sandbox"
	"reprise/internal/replay/shm"
)

// processCopy is a fork of a settled process that is in progress. The forks of several processes overlap
// if each is started before any is finished. No poller may run.
type processCopy struct {
	source, target *process
	// advised are the mappings of source that a fork would not copy.
	advised []checkpoint.ListedMapping
	err     error
}

// copyOrigin stands for the event in the error of a system call that no event needs.
var copyOrigin = &event.Event{Call: unix.SYS_FORK}

// newDetachedProcess returns a process that no poller steps.
func (p *process) newDetachedProcess() *process {
	return &process{session: p.session, index: p.index, summary: p.summary, emulation: p.emulation, core: cpu.NoCore, holdTime: math.MaxInt64,
		holdIndex: math.MaxUint64,
		poller:    &poller{doorbell: p.session.sandbox.Arena.GetDoorbell(probeDoorbell)}}
}

// copyState gives p the state of the feeder and the verifier of a settled process, without its channel, events and gates.
func (p *process) copyState(source *process) {
	p.state, p.gap, p.waitStatus, p.outputLimits = source.state, source.gap, source.waitStatus, source.outputLimits
	p.isOutputRelayed, p.answer, p.hasAbandonedVfork = source.isOutputRelayed, source.answer, source.hasAbandonedVfork
	p.fedCount, p.enteredCount, p.recordedTime, p.timestamp = source.fedCount, source.enteredCount, source.recordedTime, source.timestamp
	p.needsResume, p.isLoading, p.rawClockRead, p.hasCompetingThreads = source.needsResume, source.isLoading, source.rawClockRead, source.hasCompetingThreads
	p.isVforkChild, p.isAwaitingVfork, p.hasParallelThreads = source.isVforkChild, source.isAwaitingVfork, source.hasParallelThreads
	p.memory, p.passedGaps, p.streamWrites = source.memory, slices.Clone(source.passedGaps), slices.Clone(source.streamWrites)
	p.openAccesses = slices.Clone(source.openAccesses)
	p.hasLeftImage.Store(source.hasLeftImage.Load())
	p.outputTime.Store(source.outputTime.Load())
	if p.table = nil; source.table != nil {
		p.table = source.table.Clone()
	}
	p.threads, p.vforkChildren = make([]*thread, len(source.threads)), map[*thread]*process{}
	for number, original := range source.threads {
		p.threads[number] = new(*original)
		p.threads[number].call = original.call.Clone()
	}
	p.thread = p.threads[source.thread.number]
	for owner, child := range source.vforkChildren {
		p.vforkChildren[p.threads[owner.number]] = child
	}
}

// startCopy makes target a copy of source, with its memory and the registers of all its threads.
func startCopy(source, target *process) *processCopy {
	started := &processCopy{source: source, target: target}
	if target.copyState(source); source.channel == nil || source.state == StateAtGap {
		return started
	}
	if source.memory.hasForkAdvice {
		started.advised, started.err = source.session.sandbox.ListMappings(source.channel.GetProcessID())
		started.advised = slices.DeleteFunc(started.advised, func(mapping checkpoint.ListedMapping) bool { return !mapping.IsWiped && !mapping.IsOmitted })
	}
	if started.err == nil {
		started.err = target.openChannel(copyOrigin)
	}
	if started.err != nil {
		return started
	}
	source.unpin()
	source.adviseMappings(started.advised, unix.MADV_KEEPONFORK, unix.MADV_DOFORK)
	source.channel.Send(shm.CommandClone, nil, sandbox.ForkFlags, target.channel.GetAddress())
	source.checks.push(check{kind: checkSuccess, event: copyOrigin})
	for _, advised := range []*process{source, target} {
		advised.adviseMappings(started.advised, unix.MADV_WIPEONFORK, unix.MADV_DONTFORK)
	}
	target.channel.Flush()
	source.channel.Flush()
	return started
}

func (p *process) adviseMappings(mappings []checkpoint.ListedMapping, adviceIfWiped, adviceIfOmitted uint64) {
	for _, mapping := range mappings {
		if mapping.IsWiped {
			p.sendSystemCall(copyOrigin, 0, unix.SYS_MADVISE, mapping.Start, mapping.End-mapping.Start, adviceIfWiped)
		}
		if mapping.IsOmitted {
			p.sendSystemCall(copyOrigin, 0, unix.SYS_MADVISE, mapping.Start, mapping.End-mapping.Start, adviceIfOmitted)
		}
	}
}

// finishCopy waits for the fork. After an error the target has no channel.
func (c *processCopy) finishCopy() error {
	if c.target.channel != nil {
		if c.err = c.source.awaitChecks(); c.err == nil {
			c.err = c.target.awaitChecks()
		}
		if c.err == nil {
			c.target.writeThreadState(c.source.channel.ReadThreadState())
		} else {
			c.target.discardChannel()
		}
	}
	if c.err != nil {
		return fmt.Errorf("copy the process %s: %w", c.source.summary.Name, c.err)
	}
	return nil
}

func (p *process) writeThreadState(state []byte) {
	p.channel.Send(shm.CommandWrite, state, p.channel.GetFrameAddress()+shm.HasDataRacesOffset)
}

// awaitChecks runs the queued checks, each of which must consume a record. It returns the first
// error, after it has consumed the records of the others.
func (p *process) awaitChecks() error { return p.awaitChecksWithin(probeTimeout) }

func (p *process) awaitChecksWithin(timeout time.Duration) (err error) {
	for checks := &p.checks; !checks.isEmpty(); checks.poppedCount++ {
		if awaitErr := p.channel.Await(p.poller.doorbell, &p.record, timeout); awaitErr != nil {
			return errors.Join(err, awaitErr)
		}
		if err == nil {
			err = p.runCheck(checks.getFirst())
		}
	}
	return err
}

// discardChannel ends the sandbox's process wherever it is. One that no longer reads commands ends with the session.
func (p *process) discardChannel() {
	if p.channel != nil {
		p.channel.SendSystemCall(unix.SYS_EXIT_GROUP)
		p.channel.Flush()
		p.session.sandbox.Arena.Release(p.channel)
	}
	p.channel, p.hostID, p.isExitSent, p.isForking, p.checks = nil, 0, false, false, checkQueue{}
}
