package debugger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise/internal/access"
	"reprise/internal/causal"
	"reprise/internal/descriptor"
	"reprise/internal/event"
	"reprise/internal/replay"
)

// Player drives a real replay from one stop to another. Every stop is a causally consistent
// cut, because the replay's gates stay in force and the player only holds processes back.
//
// A process stops before the Entry of an access, where its stack shows the line that makes
// the call, or inside an access that had not returned at that time. Going back starts a
// new replay and runs it to the earlier cut. Methods must not be called concurrently.
type Player struct {
	*Analyzer
	// OnOutput, if set, receives what the scripts write while the player moves forward.
	// It is called concurrently for different scripts.
	OnOutput func(scriptIndex int, stream descriptor.Stream, content []byte) error

	selected           []int
	plan               *causal.Plan
	session            *replay.Session
	isOutputSuppressed bool
	limits             []processLimit // by process
	// timeLimit lets every process without a pin pass the events that were recorded before it.
	timeLimit time.Time
	statuses  map[int]replay.ProcessStatus

	stop    stop
	history []stop

	breakpoints    []*Breakpoint
	lastBreakpoint int
	// isReported holds the accesses before which this replay has already stopped.
	isReported     map[causal.AccessID]bool
	filesByProcess map[int][]*CodeFile
}

// processLimit says how far one process may run. Only that process's poller writes it during a run.
type processLimit struct {
	clock *access.Clock
	// eventIndex lets it pass the events before this one.
	eventIndex uint64
	// requiredAccess lets it run until it has entered this access, on which another process waits.
	requiredAccess, enteredAccess uint64
	// pin, unless 0, lets it run exactly up to the Entry of this access.
	pin uint64
}

// stop is a state to which the player can return.
type stop struct {
	// cut holds the next event of each process.
	cut []uint64
	// enteredCounts holds, by process, the last access that was entered.
	enteredCounts []uint64
	// time is the recorded time of the cut. A process that was stepped alone may be ahead of it.
	time    time.Time
	targets []causal.AccessID
	current int
}

// target is an access before which a process is to stop, with its recorded time.
type target struct {
	causal.AccessID
	time time.Time
}

// targetMode refines runToTargets.
type targetMode uint8

const (
	// targetsAhead never goes back, also for a target that a gate has held past its recorded time.
	targetsAhead targetMode = iota
	// targetsWithGatesOpen also runs whatever must precede the targets' accesses.
	targetsWithGatesOpen
	// targetsAtTheirTime returns to the recorded time of the targets, which a gate may then hold.
	targetsAtTheirTime
)

// pinConflictError says that one target can be reached only after another is passed.
type pinConflictError struct{ passed causal.AccessID }

func (e *pinConflictError) Error() string { return "the accesses are not concurrent" }

// NewPlayer returns a player at the start of the scripts to which the processes belong.
// The caller closes it.
func (a *Analyzer) NewPlayer(ctx context.Context, processIndexes []int) (*Player, error) {
	if len(processIndexes) == 0 {
		return nil, errors.New("the recording has no process to replay")
	}
	player := &Player{Analyzer: a, selected: replay.ExpandSelection(a.processes, processIndexes), limits: make([]processLimit, len(a.processes))}
	player.stop.enteredCounts = make([]uint64, len(a.processes))
	player.stop.current, player.filesByProcess = player.selected[0], map[int][]*CodeFile{}
	var err error
	if player.plan, err = a.index.BuildPlan(ctx, player.selected, true); err != nil {
		return nil, err
	}
	if err = player.restartSession(ctx, player.plan, nil); err != nil {
		return nil, errors.Join(err, player.Close())
	}
	return player, nil
}

// Close ends the replay.
func (p *Player) Close() error {
	session := p.session
	if p.session = nil; session == nil {
		return nil
	}
	return session.Close()
}

// ListSelected returns the indexes of the replayed processes.
func (p *Player) ListSelected() []int { return p.selected }

// GetCurrent returns the process that Step and the Python commands act on.
func (p *Player) GetCurrent() int { return p.stop.current }

// GetTime returns the recorded time of the stop, which is zero at the start.
func (p *Player) GetTime() time.Time { return p.stop.time }

// SetCurrent selects the process that Step and the Python commands act on.
func (p *Player) SetCurrent(processIndex int) error {
	err := p.checkSelected(processIndex)
	if err == nil {
		p.stop.current = processIndex
	}
	return err
}

func (p *Player) checkSelected(processIndex int) error {
	if _, isSelected := slices.BinarySearch(p.selected, processIndex); !isSelected {
		return fmt.Errorf("%s is not being replayed; select it with -p", p.GetProcessName(processIndex))
	}
	return nil
}

// restartSession starts a new replay and runs each process until it has entered the access
// in enteredCounts, which is nil for the start.
func (p *Player) restartSession(ctx context.Context, plan *causal.Plan, enteredCounts []uint64) error {
	p.isOutputSuppressed, p.isReported = true, map[causal.AccessID]bool{}
	err := p.Close()
	if err != nil {
		return err
	}
	for _, processIndex := range p.selected {
		p.limits[processIndex] = processLimit{clock: access.NewClock(p.log, p.processes[processIndex].Script)}
		if enteredCounts != nil {
			p.limits[processIndex].requiredAccess = enteredCounts[processIndex]
		}
	}
	p.session, err = replay.Start(replay.Options{Log: p.log, Selected: p.selected, Plan: plan, Control: p.controlEvent, WriteOutput: p.writeOutput})
	if err != nil {
		return err
	}
	return p.runSession(ctx)
}

func (p *Player) writeOutput(scriptIndex int, stream descriptor.Stream, content []byte) error {
	if p.isOutputSuppressed || p.OnOutput == nil {
		return nil
	}
	return p.OnOutput(scriptIndex, stream, content)
}

func (p *Player) controlEvent(processIndex int, next *event.Event) replay.Decision {
	limit := &p.limits[processIndex]
	isPermitted := next.Kind == event.KindExit || next.Access < limit.pin
	if limit.pin == 0 {
		isPermitted = next.Index < limit.eventIndex || limit.enteredAccess < limit.requiredAccess || limit.clock.GetWallTime(next.Time).Before(p.timeLimit)
	}
	if !isPermitted {
		return replay.Hold
	}
	if next.Kind == event.KindEntry {
		limit.enteredAccess = next.Access
	}
	return replay.Proceed
}

// runSession runs until every process is held by its limit or a gate. If ctx is canceled, the
// processes stop wherever they are, which is also a consistent cut.
func (p *Player) runSession(ctx context.Context) error {
	if p.session == nil {
		return errors.New("the replay has ended after an error; restart it")
	}
	result, err := p.session.Run(ctx)
	if err != nil && ctx.Err() != nil {
		p.clearLimits()
		result, err = p.session.Run(context.WithoutCancel(ctx))
	}
	if err != nil {
		return err
	}
	p.statuses = make(map[int]replay.ProcessStatus, len(result.Processes))
	for _, status := range result.Processes {
		p.statuses[status.Process] = status
	}
	if divergence := result.Divergence; divergence != nil {
		return p.describeDivergence(divergence)
	}
	return ctx.Err()
}

func (p *Player) describeDivergence(divergence *replay.Divergence) error {
	detail := p.Formatter.FormatText(divergence.Reason)
	if divergence.Expected != nil && divergence.Actual != nil {
		expected, actual := p.Formatter.FormatMismatch(divergence.Expected, divergence.Actual)
		detail = fmt.Sprintf("expected %s, but the script called %s", expected, actual)
	}
	return fmt.Errorf("the replay diverged at %s: %s", p.FormatAccess(divergence.Process, divergence.Access), detail)
}

// clearLimits holds every process where it is.
func (p *Player) clearLimits() {
	p.timeLimit = time.Time{}
	for _, processIndex := range p.selected {
		limit := &p.limits[processIndex]
		limit.eventIndex, limit.requiredAccess, limit.pin = 0, 0, 0
	}
}

// movePlayer records the present stop for Undo and calls move, which sets limits and runs.
func (p *Player) movePlayer(move func() error) error {
	previous := p.stop
	p.isOutputSuppressed = false
	err := move()
	p.clearLimits()
	p.stop.cut, p.stop.enteredCounts = make([]uint64, len(p.selected)), p.listEnteredCounts()
	for position, processIndex := range p.selected {
		switch status := p.statuses[processIndex]; {
		case status.Next != nil:
			p.stop.cut[position] = status.Next.Index
		case status.State != replay.StateNotStarted:
			p.stop.cut[position] = math.MaxUint64
		}
	}
	if !slices.Equal(previous.cut, p.stop.cut) {
		p.history = append(p.history, previous)
	}
	return err
}

// isPassed reports whether a process has entered an access.
func (p *Player) isPassed(id causal.AccessID) bool {
	return p.statuses[id.Process].EnteredCount >= id.Number
}

func (p *Player) isReached(id causal.AccessID) bool {
	next := p.statuses[id.Process].Next
	return next != nil && next.Kind == event.KindEntry && next.Access >= id.Number
}

// runToTargets stops each target's process before its access, and every other process at
// the recorded time of the earliest target, or later if a target depends on it.
func (p *Player) runToTargets(ctx context.Context, targets []target, mode targetMode) error {
	earliest := slices.MinFunc(targets, compareTargetTimes)
	if mode != targetsAhead && earliest.time.Before(p.stop.time) || slices.ContainsFunc(targets, func(t target) bool { return p.isPassed(t.AccessID) }) {
		if err := p.rewindBefore(ctx, earliest, targets); err != nil {
			return err
		}
	}
	if mode != targetsAhead || earliest.time.After(p.stop.time) {
		p.stop.time = earliest.time
	}
	p.timeLimit, p.stop.current, p.stop.targets = p.stop.time, earliest.Process, nil
	for _, current := range targets {
		p.limits[current.Process].pin, p.stop.targets = current.Number, append(p.stop.targets, current.AccessID)
	}
	for {
		if err := p.runSession(ctx); err != nil {
			return err
		}
		index := slices.IndexFunc(p.stop.targets, func(id causal.AccessID) bool {
			return !p.isReached(id) || mode == targetsWithGatesOpen && p.statuses[id.Process].State == replay.StateWaiting
		})
		if index < 0 {
			p.isReported[earliest.AccessID] = true
			return nil
		}
		if err := p.releaseBlocker(p.stop.targets[index]); err != nil {
			return err
		}
	}
}

// releaseBlocker follows the gates from a process that has not reached its target to the
// process that the player holds, and lets that one run as far as is needed.
func (p *Player) releaseBlocker(unreached causal.AccessID) error {
	awaited := unreached
	for range len(p.selected) + 1 {
		switch status := p.statuses[awaited.Process]; status.State {
		case replay.StateWaiting:
			awaited = causal.AccessID{Process: int(status.Gate.Process), Number: max(uint64(status.Gate.EnteredAccess), p.statuses[int(status.Gate.Process)].EnteredCount+1)}
		case replay.StateNotStarted:
			awaited = causal.AccessID{Process: p.processes[awaited.Process].Parent, Number: p.processes[awaited.Process].ForkAccess}
		case replay.StateHeld:
			limit := &p.limits[awaited.Process]
			if limit.pin != 0 {
				return &pinConflictError{causal.AccessID{Process: awaited.Process, Number: limit.pin}}
			}
			limit.requiredAccess = max(awaited.Number, limit.enteredAccess+1)
			return nil
		default:
			position := p.GetPosition(awaited.Process)
			return fmt.Errorf("%s cannot be reached: %s %s", p.FormatAccess(unreached.Process, unreached.Number), p.GetProcessName(awaited.Process), position.Description)
		}
	}
	return fmt.Errorf("%s cannot be reached: its gates form a cycle", p.FormatAccess(unreached.Process, unreached.Number))
}
