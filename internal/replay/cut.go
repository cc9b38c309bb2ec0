package replay

import (
	"context"
	"maps"
	"math"
	"slices"

	"reprise/internal/model/event"
)

// What a script computes depends only on its own log. Up to a cut the scripts therefore run without gates, and show nothing.
// There the session treats each process like one that it has restored from a checkpoint, and starts to read the gates.
// See journal/failure-cuts.md.

func (s *Session) getCut() *Cut {
	if s.options.Origin == nil {
		return nil
	}
	return s.options.Origin.Cut
}

// getCutTime returns the cut on the clock of the process, or 0.
func (p *process) getCutTime() int64 {
	if cut := p.session.getCut(); cut != nil {
		return cut.times[p.output.scriptIndex]
	}
	return 0
}

// setHoldTimes holds each script before its entries and exits from a time on. times
// is indexed by the first processes of the scripts, and nil holds none. No poller may be running.
func (s *Session) setHoldTimes(times map[int]int64) {
	for _, index := range s.options.Selected {
		p := s.processes[index]
		if p.holdTime = math.MaxInt64; times != nil {
			p.holdTime = times[p.output.scriptIndex]
		}
	}
}

// isLate reports whether holdTime or holdIndex precedes an event.
// No thread has a pending call during the delivery of a signal.
func (p *process) isLate(e *event.Event) bool {
	return (e.Time >= p.holdTime || e.Index >= p.holdIndex) && e.Call != event.CallSignal
}

// runUntilHeld is runPollers with hold times. It also starts the scripts that those do not hold at their start.
func (s *Session) runUntilHeld(ctx context.Context, times map[int]int64) (isCompleted bool) {
	for s.setHoldTimes(times); ; s.StartMoreScripts() {
		if s.runPollers(ctx); ctx.Err() != nil || s.hasFailed.Load() {
			return false
		}
		if !slices.ContainsFunc(s.unstarted, func(script *process) bool { return script.output.startTime < script.holdTime }) {
			return true
		}
	}
}

func (s *Session) runAcrossCut(ctx context.Context, cut *Cut) {
	if s.isBeforeCut {
		if !s.runUntilHeld(ctx, cut.times) {
			return
		}
		s.switchToGates()
	}
	// With a wrong clock or a coarse plan, what precedes a failure can wait for an event beyond the end times.
	endTimes := maps.Clone(cut.endTimes)
	for extension := int64(endMargin); s.runUntilHeld(ctx, endTimes) && s.needsLaterEvents(cut); extension *= 2 {
		for script, endTime := range endTimes {
			endTimes[script] = endTime + min(extension, math.MaxInt64-endTime)
		}
		if extension > math.MaxInt64/2 {
			return
		}
	}
}

// needsLaterEvents reports whether the replay has not shown all that precedes the failures, but could go on.
func (s *Session) needsLaterEvents(cut *Cut) bool {
	statuses := s.ListStatuses()
	isWaitingBeforeFailure := func(status ProcessStatus) bool {
		failureTime := cut.endTimes[s.processes[status.Process].output.scriptIndex] - int64(endMargin)
		return status.State == StateWaiting && status.Next.Time <= failureTime
	}
	// With Options.RunsAhead, the status of a process that is held can be that of an earlier event.
	canGoOn := len(s.unstarted) > 0 ||
		slices.ContainsFunc(s.options.Selected, func(index int) bool { return s.processes[index].state == StateHeld })
	return canGoOn && !slices.ContainsFunc(statuses, isAtLostEvents) &&
		(!s.haveAwaitedScriptsEnded() || slices.ContainsFunc(statuses, isWaitingBeforeFailure))
}

// switchToGates needs every process to be held, ended or halted.
func (s *Session) switchToGates() {
	s.isBeforeCut = false
	for _, index := range s.options.Selected {
		p := s.processes[index]
		if p.skippedCount = p.enteredCount; p.state == StateHeld || p.state == StateWaiting {
			p.state = StateRunning
		}
	}
	if s.options.OrdersAccesses() {
		s.timeOrder = newTimeOrder(s)
	}
	s.startGateStream()
}

func (s *Session) haveAwaitedScriptsEnded() bool {
	return !slices.ContainsFunc(s.getCut().awaitedScripts, func(index int) bool { return s.processes[index].state != StateEnded })
}

// isAtLostEvents is false at the end of the recording of a script that is still running.
func isAtLostEvents(status ProcessStatus) bool {
	return status.State == StateAtGap && status.Gap.Kind != event.GapStillRunning
}
