package recording

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// Each seal of a run that goes on gives another recording, and the follower publishes one at a time. After a failure all
// workers and several engineers open the run within seconds, so those that need only the failure share one recording.
const (
	// maxSharedAge bounds the recorded time that a shared recording lacks.
	maxSharedAge = time.Minute
	// maxSharedLag bounds how far a host was behind the others at that seal. One that lagged may have the cause in its later segments.
	maxSharedLag = 2 * segment.HeartbeatInterval
)

type sharedSealKey struct{}

// WithSharedSeal returns a context in which opening a run that goes on may give a recent recording that has all its failures.
func WithSharedSeal(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedSealKey{}, true)
}

// findSharedManifest returns nil unless ctx accepts a shared seal, and the latest recording can replace a new one.
func (s *sealer) findSharedManifest(ctx context.Context, runs []*quorum.Run) (*sealedManifest, error) {
	if ctx.Value(sharedSealKey{}) == nil || len(runs) > 1 || !runs[0].IsVerified {
		return nil, nil
	}
	history, _ := listHistory(runs[0])
	if len(history) == 0 {
		return nil, nil
	}
	latest := history[len(history)-1]
	if !latest.HasFailed || !latest.IsRunning {
		return nil, nil
	}
	var tasks errgroup.Group
	tasks.Go(func() error { return s.scanRuns(ctx, runs) })
	shared, _ := s.catalog.fetchManifest(ctx, event.Hash(latest.Recording)) // without it the caller seals
	if err := tasks.Wait(); err != nil || shared == nil || !shared.canReplace(s.buildManifest(isAlwaysLive)) {
		return nil, err
	}
	s.catalog.notify("the run goes on; using its recording %s, which was sealed after the last failure", FormatID(shared.id))
	return shared, nil
}

// canReplace reports whether current, a later manifest of a run that goes on, only has further events of the scripts that are running.
func (m *Manifest) canReplace(current *Manifest) bool {
	for _, kind := range []event.GapKind{event.GapLostTail, event.GapDataLoss, event.GapUnverified} {
		if m.countGaps(kind)+current.countGaps(kind) > 0 {
			return false
		}
	}
	sealTime := int64(0)
	for _, stream := range m.Streams {
		sealTime = max(sealTime, stream.LastTime)
	}
	isRecentPrefix := func(earlier, later Stream) bool {
		isRecent := later.LastTime-earlier.LastTime <= int64(maxSharedAge) && sealTime-earlier.LastTime <= int64(maxSharedLag)
		return earlier == later || earlier.StreamKey == later.StreamKey && earlier.SegmentCount < later.SegmentCount && isRecent
	}
	return current.countGaps(event.GapStillRunning) > 0 && len(m.Scripts) == len(current.Scripts) &&
		m.countFailedScripts() == current.countFailedScripts() && slices.EqualFunc(m.Streams, current.Streams, isRecentPrefix)
}

func (m *Manifest) countFailedScripts() (failedCount int) {
	for index := range m.Processes {
		if process := &m.Processes[index]; process.Parent == event.NoParent && process.WaitStatus > 0 {
			failedCount++
		}
	}
	return failedCount
}
