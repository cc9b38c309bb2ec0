package checkpointer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/replay/origin"
)

// The checkpoints of a script are spaced, in accesses, exponentially behind the end of its recording. Starting at
// any time then replays no more than lies between that time and the end. See journal/checkpoints.md.
const (
	// DefaultInterval is the distance of the last checkpoint from the end: about half a second of replay.
	DefaultInterval = 100_000
	// maxIntervalFactor bounds the interval of older checkpoints.
	maxIntervalFactor = 64
)

// SaveSpaced replays each selected script from its last checkpoint on, and saves further ones.
// A script with fewer than twice interval accesses after its last checkpoint is not replayed.
func (s *Saver) SaveSpaced(ctx context.Context, selected []int, interval uint64) (err error) {
	processes := s.Log.ListProcesses()
	for _, members := range origin.GroupByScript(processes, selected) {
		if scriptErr := s.saveSpacedScript(ctx, members, interval); scriptErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", processes[members[0]].Name, scriptErr))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return err
}

func (s *Saver) saveSpacedScript(ctx context.Context, members []int, interval uint64) (err error) {
	start, err := s.FindByWallTime(ctx, members, time.Time{})
	if err != nil {
		return err
	}
	stopTimes, err := s.listStopTimes(ctx, members, start, interval)
	if err != nil || len(stopTimes) == 0 {
		return err
	}
	running, err := s.startReplay(members, start)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.session.Close()) }()
	for _, stopTime := range stopTimes {
		if stopTime <= running.holdTime {
			continue
		}
		isAlive, err := running.runUntil(ctx, stopTime+int64(time.Microsecond))
		if !isAlive {
			return err
		}
		if err := running.saveCheckpoint(ctx, false); err != nil {
			return err
		}
	}
	return nil
}

// listStopTimes converts distances in accesses to times by the script's busiest process.
func (s *Saver) listStopTimes(ctx context.Context, members []int, start *origin.Origin, interval uint64) (stopTimes []int64, err error) {
	processes := s.Log.ListProcesses()
	var accessCount, firstIndex, eventCount uint64
	busiest := members[0]
	for _, index := range members {
		summary, startIndex := &processes[index], uint64(0)
		if _, isSkipped := start.Skipped[index]; isSkipped || summary.EventCount == 0 {
			continue
		} else if saved := start.Checkpoints[index]; saved != nil {
			startIndex = min(saved.NextIndex, summary.EventCount)
		}
		remainingCount := summary.EventCount - startIndex
		accessCount += uint64(float64(summary.AccessCount) * float64(remainingCount) / float64(summary.EventCount))
		if remainingCount > eventCount {
			busiest, firstIndex, eventCount = index, startIndex, remainingCount
		}
	}
	for distance := interval; distance+interval <= accessCount && err == nil; distance += min(distance, maxIntervalFactor*interval) {
		eventIndex := firstIndex + uint64(float64(eventCount)*float64(accessCount-distance)/float64(accessCount))
		err = event.ScanEvents(ctx, s.Log, busiest, eventIndex, func(e *event.Event) bool {
			if e.Time != 0 {
				stopTimes = append(stopTimes, e.Time)
			}
			return e.Time == 0
		})
	}
	slices.Sort(stopTimes)
	return stopTimes, err
}
