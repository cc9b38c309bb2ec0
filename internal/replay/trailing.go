package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim"
	"reprise/internal/model/event"
)

// The checkpoints of a script are spaced, in accesses, exponentially behind the end of its recording. Starting at
// any time then replays no more than lies between that time and the end. See journal/checkpoints.md.
const (
	// DefaultCheckpointInterval is the distance of the last checkpoint from the end: about half a second of replay.
	DefaultCheckpointInterval = 100_000
	// maxIntervalFactor bounds the interval of older checkpoints.
	maxIntervalFactor = 64
	// maxSaveAttemptCount bounds the attempts to find a state that can be saved, each after twice the recorded time.
	maxSaveAttemptCount = 20
)

// SavedCheckpoint describes a checkpoint that SaveCheckpoints has saved.
type SavedCheckpoint struct {
	// Script is the index of the script's first process.
	Script       int
	Time         int64
	ProcessCount int
	Size         int
}

// SaveCheckpoints replays each selected script from its last checkpoint on, and saves further ones. It needs no gates, since what a
// process computes depends only on its own log. A script with fewer than twice interval accesses after its last checkpoint is not replayed.
func SaveCheckpoints(ctx context.Context, log event.Log, store CheckpointStore, selected []int, interval uint64, report func(SavedCheckpoint) error) (err error) {
	for _, members := range groupByScript(log.ListProcesses(), selected) {
		trailer := &trailingReplay{log: log, store: store, members: members, report: report}
		if scriptErr := trailer.run(ctx, interval); scriptErr != nil {
			if err = errors.Join(err, fmt.Errorf("%s: %w", log.ListProcesses()[members[0]].Name, scriptErr)); ctx.Err() != nil {
				break
			}
		}
	}
	return err
}

// trailingReplay is the replay of one script for its checkpoints.
type trailingReplay struct {
	log      event.Log
	store    CheckpointStore
	members  []int
	report   func(SavedCheckpoint) error
	session  *Session
	stopTime int64
}

func (r *trailingReplay) run(ctx context.Context, interval uint64) (err error) {
	origin, err := FindOrigin(ctx, r.log, r.store, r.members, time.Time{})
	if err != nil {
		return err
	}
	stopTimes, err := r.listStopTimes(ctx, origin, interval)
	if err != nil || len(stopTimes) == 0 {
		return err
	}
	r.session, err = Start(Options{Log: r.log, Selected: r.members, Origin: origin, Plan: &plan.Plan{Gates: make([][]plan.Gate, len(r.log.ListProcesses()))},
		Control: func(_ int, next *event.Event) Decision {
			if next.Time >= r.stopTime && next.Call != event.CallSignal {
				return Hold
			}
			return Proceed
		}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.session.Close()) }()
	for _, stopTime := range stopTimes {
		if stopTime <= r.stopTime {
			continue
		}
		if isStopped, err := r.saveAt(ctx, stopTime); err != nil || !isStopped {
			return err
		}
	}
	return nil
}

// listStopTimes converts distances in accesses to times by the script's busiest process.
func (r *trailingReplay) listStopTimes(ctx context.Context, origin *Origin, interval uint64) (stopTimes []int64, err error) {
	processes := r.log.ListProcesses()
	var accessCount, firstIndex, eventCount uint64
	busiest := r.members[0]
	for _, index := range r.members {
		summary, startIndex := &processes[index], uint64(0)
		if _, isSkipped := origin.skipped[index]; isSkipped || summary.EventCount == 0 {
			continue
		} else if saved := origin.checkpoints[index]; saved != nil {
			startIndex = min(saved.NextIndex, summary.EventCount)
		}
		remainingCount := summary.EventCount - startIndex
		if accessCount += uint64(float64(summary.AccessCount) * float64(remainingCount) / float64(summary.EventCount)); remainingCount > eventCount {
			busiest, firstIndex, eventCount = index, startIndex, remainingCount
		}
	}
	for distance := interval; distance+interval <= accessCount && err == nil; distance += min(distance, maxIntervalFactor*interval) {
		eventIndex := firstIndex + uint64(float64(eventCount)*float64(accessCount-distance)/float64(accessCount))
		err = scanEvents(ctx, r.log, busiest, eventIndex, func(e *event.Event) bool {
			if e.Time != 0 {
				stopTimes = append(stopTimes, e.Time)
			}
			return e.Time == 0
		})
	}
	slices.Sort(stopTimes)
	return stopTimes, err
}

// saveAt saves the script at stopTime or soon after. isStopped is false if no process is left to replay.
func (r *trailingReplay) saveAt(ctx context.Context, stopTime int64) (isStopped bool, err error) {
	for attempt := range maxSaveAttemptCount {
		r.stopTime = stopTime + int64(time.Microsecond)<<attempt
		result, err := r.session.Run(ctx)
		if err != nil {
			return false, err
		}
		if result.Status != StatusStopped {
			return false, r.describeHalt(result)
		}
		saved, err := r.session.saveScript()
		if errors.Is(err, errNotSaveable) {
			continue
		} else if err != nil {
			return false, err
		}
		content := saved.Encode()
		if err := r.store.SaveCheckpoint(ctx, r.log.ListProcesses()[r.members[0]].Script, shim.ReplayImage.GetVersion(), r.stopTime, content); err != nil {
			return false, err
		}
		return true, r.report(SavedCheckpoint{r.members[0], r.stopTime, len(saved.Processes), len(content)})
	}
	return true, nil
}

func (r *trailingReplay) describeHalt(result *Result) error {
	processes := r.log.ListProcesses()
	if divergence := result.Divergence; divergence != nil {
		return fmt.Errorf("the replay diverged at %s:%d: %s", processes[divergence.Process].Name, divergence.Access, divergence.Reason)
	}
	for _, status := range result.Processes {
		if status.State == StateAtGap && status.Gap.Kind != event.GapStillRunning {
			return fmt.Errorf("the replay halted at a gap (%v) at %s:%d", status.Gap.Kind, processes[status.Process].Name, status.Gap.FirstAccess)
		}
	}
	return nil
}
