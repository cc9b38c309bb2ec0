// Package checkpointer replays scripts in order to save their checkpoints.
//
// Such a replay needs no gates, since what a process computes depends only on its own log. It compares every call, and so verifies
// the part before each checkpoint. spaced.go serves `reprise checkpoint`. A worker watches the runs (service.go), and has a child
// process checkpoint their failures and their long scripts (job.go). See journal/failure-cuts.md.
package checkpointer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise/internal/analysis/plan"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/origin"
)

const (
	// maxSaveAttemptCount bounds the attempts to find a state that can be saved, each twice as late. All lie within origin.CutTolerance.
	maxSaveAttemptCount = 20
	// maxDeltaDivisor divides the size of a base into that of the largest delta. A larger one is replaced by a new base.
	maxDeltaDivisor = 2
)

// estimateWork returns the CPU time of a replay of typical scripts.
func estimateWork(accessCount uint64, processCount int) time.Duration {
	const accessWork, processWork = 15 * time.Microsecond, 20 * time.Millisecond
	return time.Duration(accessCount)*accessWork + time.Duration(processCount)*processWork
}

// Saved describes a checkpoint that has been saved.
type Saved struct {
	checkpoint.Entry
	// Script is the index of the script's first process.
	Script       int
	ProcessCount int
}

// Saver saves the checkpoints of one recording in Finder.Store.
type Saver struct {
	*origin.Finder
	// Verifier is the name that the checkpoints give for the replay before them.
	Verifier string
	// Report receives each checkpoint, concurrently for different scripts.
	Report func(Saved) error
}

// scriptReplay is the replay of one script for its checkpoints.
type scriptReplay struct {
	*Saver
	root    int
	start   origin.Script
	session *replay.Session
	// holdTime is where the replay stands, and work the estimate up to there.
	holdTime int64
	work     time.Duration
}

// startReplay returns a replay that stands at start. The caller closes its session.
func (s *Saver) startReplay(members []int, start *origin.Origin) (*scriptReplay, error) {
	session, err := replay.Start(replay.Options{Log: s.Log, Selected: members, Origin: start, AlwaysEmulates: true, CoreCount: 1,
		Plan: &plan.Plan{Gates: make([][]plan.Gate, len(s.Log.ListProcesses()))}})
	if err != nil {
		return nil, err
	}
	started := &scriptReplay{Saver: s, root: members[0], start: start.Scripts[members[0]], session: session}
	started.holdTime = started.start.CheckpointTime
	started.updateWork(session.ListStatuses())
	return started, nil
}

func (r *scriptReplay) updateWork(statuses []replay.ProcessStatus) {
	r.work = 0
	for _, status := range statuses {
		if status.State != replay.StateNotStarted {
			r.work += estimateWork(status.EnteredCount, 1)
		}
	}
}

// runUntil reports whether a process is left to replay at holdTime.
func (r *scriptReplay) runUntil(ctx context.Context, holdTime int64) (isAlive bool, err error) {
	r.holdTime = holdTime
	r.session.SetHoldTimes(map[int]int64{r.root: holdTime})
	result, err := r.session.Run(ctx)
	if err != nil {
		return false, err
	}
	r.updateWork(result.Processes)
	processes := r.Log.ListProcesses()
	if divergence := result.Divergence; divergence != nil {
		return false, fmt.Errorf("the replay diverged at %s:%d: %s", processes[divergence.Process].Name, divergence.Access, divergence.Reason)
	}
	for _, status := range result.Processes {
		switch {
		case status.State == replay.StateHeld || status.State == replay.StateAtGap && status.Gap.Kind == event.GapStillRunning:
			return true, nil
		case status.State == replay.StateAtGap:
			err = fmt.Errorf("the replay halted at a gap (%v) at %s:%d", status.Gap.Kind, processes[status.Process].Name, status.Gap.FirstAccess)
		}
	}
	return false, err
}

// saveCheckpoint saves the script where it stands or soon after, if it can be saved there.
func (r *scriptReplay) saveCheckpoint(ctx context.Context, isPeriodic bool) error {
	firstTime := r.holdTime
	for attempt := range maxSaveAttemptCount {
		saved, err := r.readScript()
		if err == nil {
			return r.storeScript(ctx, saved, isPeriodic)
		} else if !errors.Is(err, replay.ErrNotSaveable) {
			return err
		}
		isAlive, err := r.runUntil(ctx, firstTime+int64(time.Microsecond)<<attempt)
		if !isAlive {
			return err
		}
	}
	return nil
}

// readScript returns a delta if there is a base, and the delta is much smaller than that.
func (r *scriptReplay) readScript() (*checkpoint.Script, error) {
	saved, err := r.session.SaveScript(r.start.Base)
	if err != nil || r.start.Base == nil {
		return saved, err
	}
	if sumFrameSizes(saved) > sumFrameSizes(r.start.Base)/maxDeltaDivisor {
		return r.session.SaveScript(nil)
	}
	saved.BaseID = r.start.BaseID
	return saved, nil
}

func sumFrameSizes(script *checkpoint.Script) (size int) {
	for _, process := range script.Processes {
		for _, chunk := range process.Chunks {
			size += len(chunk.Frame)
		}
	}
	return size
}

func (r *scriptReplay) storeScript(ctx context.Context, saved *checkpoint.Script, isPeriodic bool) error {
	saved.Verifiers, saved.FollowsGap = r.start.Verifiers, r.start.FollowsGap
	if !slices.Contains(saved.Verifiers, r.Verifier) {
		saved.Verifiers = append(slices.Clip(saved.Verifiers), r.Verifier)
	}
	content := saved.Encode()
	entry := checkpoint.NewEntry(r.holdTime, content)
	entry.BaseID, entry.Work, entry.IsPeriodic = saved.BaseID, r.work, isPeriodic
	if err := r.Store.SaveCheckpoint(ctx, r.Log.ListProcesses()[r.root].Script, origin.GetVersion(), entry, content); err != nil {
		return err
	}
	if saved.BaseID == 0 {
		r.start.Base, r.start.BaseID = saved, entry.ID
	}
	return r.Report(Saved{entry, r.root, len(saved.Processes)})
}
