package replay

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/plan"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/replay/counterfactual"
	"reprise/internal/replay/shm"
)

// maxTrialCallCount ends a trial in which the copy polls for something that never comes.
const maxTrialCallCount = 100_000

// TrialRunner runs counterfactual trials. It keeps each process stopped at the start of its last
// trial, so trials in increasing order of access cost one replay together. It is not safe for concurrent use.
type TrialRunner struct {
	log    event.Log
	source *access.Source
	stops  map[int]*trialStop // by process
}

// trialStop is a replay that holds one process before the Entry of an access.
type trialStop struct {
	session *Session
	// limits holds, for the process and its ancestors, the first access that they may not enter.
	limits map[int]uint64
	tail   *counterfactual.Tail
}

// NewTrialRunner returns a runner that has replayed nothing yet. The caller closes it.
func NewTrialRunner(log event.Log) *TrialRunner {
	return &TrialRunner{log: log, source: access.NewSource(log), stops: map[int]*trialStop{}}
}

// RunTrial replays the process up to the start of the trial, and runs a copy of it from there.
func (r *TrialRunner) RunTrial(ctx context.Context, trial *counterfactual.Trial) (*counterfactual.Result, error) {
	stop, err := r.runToAccess(ctx, trial.Process, trial.StartAccess)
	childTails := make([]*counterfactual.Tail, len(trial.Descendants))
	for index := 0; index < len(childTails) && err == nil; index++ {
		childTails[index], err = counterfactual.LoadTail(ctx, r.log, r.source, trial.Descendants[index], 1)
	}
	if err == nil {
		kernel := counterfactual.NewKernel(stop.tail, childTails, trial)
		if err = stop.session.runCopy(ctx, trial.Process, kernel); err == nil {
			return kernel.GetResult(), nil
		}
	}
	return nil, errors.Join(err, r.closeStop(trial.Process))
}

// Close ends the replays.
func (r *TrialRunner) Close() (err error) {
	for processIndex := range r.stops {
		err = errors.Join(err, r.closeStop(processIndex))
	}
	return err
}

func (r *TrialRunner) closeStop(processIndex int) error {
	stop := r.stops[processIndex]
	if delete(r.stops, processIndex); stop == nil {
		return nil
	}
	return stop.session.Close()
}

func (r *TrialRunner) runToAccess(ctx context.Context, processIndex int, number uint64) (stop *trialStop, err error) {
	if stop = r.stops[processIndex]; stop != nil && stop.limits[processIndex] == number {
		return stop, nil
	}
	if stop == nil || stop.limits[processIndex] > number {
		if err := r.closeStop(processIndex); err != nil {
			return nil, err
		}
		if stop, err = r.startStop(processIndex); err != nil {
			return nil, err
		}
		r.stops[processIndex] = stop
	}
	stop.limits[processIndex] = number
	loaded := make(chan error, 1)
	go func() {
		var err error
		stop.tail, err = counterfactual.LoadTail(ctx, r.log, r.source, processIndex, number)
		loaded <- err
	}()
	_, err = stop.session.Run(ctx)
	if err = errors.Join(err, <-loaded); err != nil {
		return nil, err
	}
	if status := stop.session.processes[processIndex].getStatus(); status.State != StateHeld || status.Next.Access != number {
		return nil, fmt.Errorf("the replay of %s stopped at access %d, before access %d", r.log.ListProcesses()[processIndex].Name, status.EnteredCount, number)
	}
	return stop, nil
}

// startStop starts a replay without gates, since what a process computes depends only on its own
// log. Its ancestors run up to the forks that lead to it, and no other process runs.
func (r *TrialRunner) startStop(processIndex int) (stop *trialStop, err error) {
	processes := r.log.ListProcesses()
	stop = &trialStop{limits: map[int]uint64{processIndex: 0}}
	for child := &processes[processIndex]; child.Parent != event.NoParent; child = &processes[child.Parent] {
		stop.limits[child.Parent] = child.ForkAccess + 1
	}
	stop.session, err = Start(Options{Log: r.log, Selected: ExpandSelection(processes, []int{processIndex}), CoreCount: 2,
		Plan: &plan.Plan{Gates: make([][]plan.Gate, len(processes))},
		Control: func(index int, next *event.Event) Decision {
			// Any other child runs until its exec, which releases the parent of a vfork.
			limit, isNeeded := stop.limits[index]
			if isNeeded && (next.Kind == event.KindExit || next.Access < limit) ||
				!isNeeded && processes[index].ForkAccess < stop.limits[processes[index].Parent] && !stop.session.processes[index].hasLeftImage.Load() {
				return Proceed
			}
			return Hold
		}})
	return stop, err
}

// runCopy copies a held process with all its threads, and runs each of them until it blocks.
func (s *Session) runCopy(ctx context.Context, processIndex int, kernel *counterfactual.Kernel) error {
	probe, err := s.OpenProbe(processIndex)
	if err != nil {
		return err
	}
	defer probe.Close()
	copied := probe.process
	kernel.ReadFutexTimeout = copied.readFutexTimeout
	for callCount := 0; !kernel.IsFinished(); {
		previousCount := callCount
		for _, owner := range slices.Concat([]*thread{copied.thread}, copied.threads) {
			for isServed := true; isServed && !kernel.IsFinished() && callCount < maxTrialCallCount; {
				if isServed, err = probe.serveThread(ctx, owner, kernel); err != nil {
					return err
				} else if isServed {
					callCount++
				}
			}
		}
		if !kernel.IsFinished() && (callCount == maxTrialCallCount || callCount == previousCount && !kernel.AdvanceTime()) {
			kernel.StopBlockedTrial()
		}
	}
	return nil
}

// serveThread answers the pending call of a thread and runs it to its next one, unless it blocks or has exited.
func (p *Probe) serveThread(ctx context.Context, owner *thread, kernel *counterfactual.Kernel) (isServed bool, err error) {
	const firstThreadID = 1 << 22 // above any recorded one
	copied, call := p.process, &owner.call
	switch {
	case ctx.Err() != nil:
		return false, ctx.Err()
	case call.Kind == 0 || call.Call == event.CallPreempt: // a thread that has not started has made no call
		copied.finishCall(owner, 0, nil)
	case call.Call == unix.SYS_EXIT:
		if owner.exitFutex != 0 {
			copied.writeUint32(owner.exitFutex, 0)
			kernel.WakeFutex(owner.exitFutex)
			owner.exitFutex = 0
			return true, nil
		}
		return false, nil
	case call.Call == event.CallThreadCreate:
		threadID := uint32(firstThreadID + len(copied.threads))
		err = copied.createThread(owner, call, threadID)
		copied.finishCall(owner, int64(threadID), nil)
	case isMemoryCall(call):
		err = copied.emulateCall(owner)
	default:
		answer, err := kernel.ServeCall(ctx, call)
		if err != nil || answer.IsBlocked {
			return false, err
		}
		if answer.Mapping != nil {
			moved := *answer.Mapping
			moved.Result = copied.chooseAddress(call)
			if answer.Result = moved.Result; moved.GetErrno() == 0 {
				if err := copied.applyMemoryCall(call, &moved); err != nil {
					return false, err
				}
			}
		}
		copied.finishCall(owner, answer.Result, answer.Buffers)
		if answer.Signal != nil {
			copied.enterHandler(owner, answer.Signal)
		}
		if answer.StackPointer != 0 {
			copied.writeUint64(copied.channel.GetFrameAddress()+uint64(unsafe.Offsetof(shm.Frame{}.StackPointer)), answer.StackPointer)
		}
		for _, other := range copied.threads {
			if answer.IsChild && other != owner {
				other.call, other.exitFutex = event.Event{Kind: event.KindEntry, Call: unix.SYS_EXIT}, 0
			}
		}
	}
	if err != nil {
		return false, err
	}
	copied.resume()
	return true, copied.awaitChecks()
}

// readFutexTimeout implements counterfactual.Kernel.ReadFutexTimeout.
func (p *process) readFutexTimeout(timespec []byte) (hasTimeout bool) {
	const timeoutArgument = 3
	var pointer [8]byte
	err := p.readScriptMemory(p.channel.GetFrameAddress()+timeoutArgument*uint64(len(pointer)), pointer[:])
	address := binary.LittleEndian.Uint64(pointer[:])
	return err == nil && address != 0 && p.readScriptMemory(address, timespec) == nil
}
