package recording

// Each seal of a run that goes on gives another recording, which takes seconds to publish, and the follower publishes one
// at a time. So the stores seal a followed run as soon as a script fails, and commands that study the failure share that recording.

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	// maxSharedAge bounds the recorded time that a shared recording lacks.
	maxSharedAge = time.Minute
	// maxSharedLag bounds how far a host was behind the others at that seal. One that lagged may have the cause in its later segments.
	maxSharedLag = 2 * segment.HeartbeatInterval
	// The stores seal a run again when a script ends within followUpTime of its last recording, until it has maxFollowUpCount
	// from the last maxSharedAge. They do not seal one that has maxFailureSealCount from the last failureSealPeriod.
	followUpTime, maxFollowUpCount         = 15 * time.Second, 3
	failureSealPeriod, maxFailureSealCount = 10 * time.Minute, 8
)

type sharedSealKey struct{}

// WithSharedSeal returns a context in which opening a followed run that goes on may give a recent recording that has all its failures.
// That also has the processes that patterns select, as in SelectProcesses, and all events of those that have ended. No patterns require none.
func WithSharedSeal(ctx context.Context, patterns []string) context.Context {
	return context.WithValue(ctx, sharedSealKey{}, patterns)
}

// listPreparedSeals returns, oldest first, the recordings of run that are final, or of which all derived files have been asked for.
// It omits those of a trailing worker: the follower's index may have passed them.
func listPreparedSeals(run *quorum.Run) []Summary {
	history, _ := listHistory(run)
	return slices.DeleteFunc(history, func(sealed Summary) bool {
		return sealed.IsRunning && !hasRecordNamed(run, repackPrefix+sealed.Recording.String())
	})
}

// findFailureSeal returns the last of listPreparedSeals. isFound says that it has a failure and running scripts.
func findFailureSeal(run *quorum.Run) (latest Summary, isFound bool) {
	if history := listPreparedSeals(run); len(history) > 0 {
		latest = history[len(history)-1]
	}
	return latest, latest.HasFailed && latest.IsRunning && !latest.isOutdated && hasManifest(run, latest.Recording)
}

// findSharedManifest returns nil unless ctx accepts a shared seal, and the latest recording can replace a new one.
func (s *sealer) findSharedManifest(ctx context.Context, runs []*quorum.Run) (*sealedManifest, error) {
	patterns, isAccepted := ctx.Value(sharedSealKey{}).([]string)
	if !isAccepted || len(runs) > 1 || !runs[0].IsVerified || len(ListWindows(runs[0])) == 0 {
		return nil, nil
	}
	latest, isFound := findFailureSeal(runs[0])
	if !isFound {
		return nil, nil
	}
	fetched := make(chan *sealedManifest, 1)
	go func() {
		manifest, _ := s.catalog.fetchManifest(ctx, event.Hash(latest.Recording)) // without it the caller seals
		fetched <- manifest
	}()
	runs, err := s.loadCheckpoints(ctx, runs)
	if err == nil {
		err = s.scanRuns(ctx, runs)
	}
	var current *Manifest
	if err == nil {
		current = s.buildManifest(isAlwaysLive)
	}
	shared := <-fetched
	if err != nil || shared == nil || s.hasBacklog(isAlwaysLive) || !shared.canReplace(current) || !shared.hasSelection(current, patterns) {
		return nil, err
	}
	s.catalog.notify("the run goes on; using its recording %s, which has every failure but not the last %v",
		FormatID(shared.id), current.getLastTime().Sub(shared.getLastTime()).Round(time.Second))
	return shared, nil
}

func (m *Manifest) getLastTime() time.Time {
	lastTime := int64(0)
	for _, stream := range m.Streams {
		lastTime = max(lastTime, stream.LastTime)
	}
	return time.Unix(0, lastTime)
}

// canReplace reports whether current, a later manifest of a run that goes on, adds no failure, no loss, and nothing that happened before m was sealed.
func (m *Manifest) canReplace(current *Manifest) bool {
	if current.countGaps(event.GapStillRunning) == 0 || current.getLastTime().Sub(m.getLastTime()) > maxSharedAge {
		return false
	} else if current.countGaps(event.GapUnverified) > 0 || current.hasLostData() || m.hasLostData() {
		return false
	}
	earliestTime, sealedStreams := m.getLastTime().Add(-maxSharedLag), map[StreamKey]Stream{}
	for _, stream := range m.Streams {
		sealedStreams[stream.StreamKey] = stream
	}
	isNewStream, commonCount := make([]bool, len(current.Streams)), 0
	for index, later := range current.Streams {
		earlier, isSealed := sealedStreams[later.StreamKey]
		if isNewStream[index] = !isSealed; !isSealed {
			continue
		}
		if commonCount++; earlier != later && (earlier.SegmentCount >= later.SegmentCount || earlier.LastTime < earliestTime.UnixNano()) {
			return false
		}
	}
	isLate := func(process ProcessEntry) bool {
		return slices.ContainsFunc(process.Spans, func(span Span) bool { return isNewStream[span.Stream] }) &&
			current.Scripts[process.Script].StartTime.Before(earliestTime)
	}
	sealedFailureCount, _ := m.countEndedScripts()
	failureCount, _ := current.countEndedScripts()
	return commonCount == len(m.Streams) && sealedFailureCount == failureCount && !slices.ContainsFunc(current.Processes, isLate)
}

// hasSelection reports whether m has the processes that patterns select in current, and all events of those that have ended.
// It may lack the descendants of one that is running.
func (m *Manifest) hasSelection(current *Manifest, patterns []string) bool {
	if len(patterns) == 0 {
		return true
	}
	sealedIndexes, sealedErr := SelectProcesses(m.listProcesses(), patterns)
	indexes, err := SelectProcesses(current.listProcesses(), patterns)
	if sealedErr != nil || err != nil {
		return false
	}
	sealedByName, mayBeShorter := map[string]*ProcessEntry{}, map[int]bool{}
	for _, index := range sealedIndexes {
		sealedByName[m.Processes[index].Name] = &m.Processes[index]
	}
	for _, index := range indexes {
		process := &current.Processes[index]
		if mayBeShorter[index] = mayBeShorter[process.Parent]; mayBeShorter[index] {
			continue
		}
		sealed := sealedByName[process.Name]
		if sealed == nil || sealed.Number != process.Number || m.Scripts[sealed.Script].ID != current.Scripts[process.Script].ID {
			return false
		}
		mayBeShorter[index] = process.isRunning() && sealed.isRunning()
		if !mayBeShorter[index] && (sealed.EventCount != process.EventCount || sealed.isRunning()) {
			return false
		}
	}
	return true
}

func (p *ProcessEntry) isRunning() bool {
	return slices.ContainsFunc(p.Gaps, func(gap GapEntry) bool { return gap.Kind == event.GapStillRunning })
}

func (m *Manifest) countEndedScripts() (failedCount, endedCount int) {
	for index, process := range m.listProcesses() {
		if process.Parent == event.NoParent && GetOutcome(&process) == OutcomeFailed {
			failedCount++
		}
		if process.Parent == event.NoParent && !m.Processes[index].isRunning() {
			endedCount++
		}
	}
	return failedCount, endedCount
}

// sealFailure seals a followed run that goes on, if its latest recording lacks a failure, and asks for that to be published.
// The sealer has scanned run.
func (s *sealer) sealFailure(ctx context.Context, run *quorum.Run) error {
	if len(ListWindows(run)) == 0 || !run.IsVerified || !s.isFailureSealDue(ctx, run) {
		return nil
	}
	manifest, err := s.waitForEnds(ctx, []*quorum.Run{run})
	if err != nil || manifest.countGaps(event.GapLostTail) > 0 { // only a user gives up on a silent host so soon
		return err
	}
	sealed, err := s.saveManifest(ctx, manifest)
	if err != nil {
		return err
	}
	return s.catalog.client.PutRecord(ctx, run.Name, repackPrefix+sealed.id.String(), nil)
}

func (s *sealer) isFailureSealDue(ctx context.Context, run *quorum.Run) bool {
	if !s.scanners[0].mayHaveFailed() {
		return false
	}
	current := s.buildManifest(isAlwaysLive)
	history := listPreparedSeals(run)
	countSeals := func(period time.Duration) int {
		return len(slices.DeleteFunc(slices.Clone(history), func(sealed Summary) bool { return current.getLastTime().Sub(sealed.EndTime) > period }))
	}
	failedCount, endedCount := current.countEndedScripts()
	if failedCount == 0 || current.countGaps(event.GapStillRunning) == 0 || countSeals(failureSealPeriod) >= maxFailureSealCount {
		return false
	}
	latest, _ := findFailureSeal(run)
	if !latest.HasFailed {
		return true
	}
	sealed, err := s.catalog.fetchManifest(ctx, event.Hash(latest.Recording))
	if errors.Is(err, quorum.ErrNotFound) { // the seals of a trailing worker have superseded it
		sealed, err = s.catalog.rebuildManifest(ctx, run, listDeltas(run), latest.Recording)
	}
	if err != nil {
		return false
	}
	sealedFailedCount, sealedEndedCount := sealed.countEndedScripts()
	return failedCount > sealedFailedCount ||
		endedCount > sealedEndedCount && countSeals(followUpTime) > 0 && countSeals(maxSharedAge) < maxFollowUpCount
}

// mayHaveFailed reports whether a script has ended with another status than 0. It costs far less than a manifest.
func (s *runScanner) mayHaveFailed() bool {
	for _, scan := range s.scans {
		for key, process := range scan.Processes {
			if key.Number <= event.RootProcess && process.End != nil && process.End.WaitStatus != 0 {
				return true
			}
		}
	}
	return false
}
