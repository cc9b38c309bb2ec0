package recording

// Each seal of a run that goes on gives another recording, which takes seconds to publish, and the follower publishes
// one at a time. So commands share one: that which the stores seal as soon as a script fails (failure_seal.go), or else
// one that the follower seals for all that wait (seal_request.go). The run's outline shows what a recording lacks.

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	// maxSharedAge bounds the recorded time that a shared recording lacks, for a command that reads up to its end.
	maxSharedAge = time.Minute
	// maxSharedLag bounds how far a host was behind the others at that seal. One that lagged may have the cause in its
	// later segments.
	maxSharedLag = 2 * segment.HeartbeatInterval
	// maxSealRequestCount bounds the requests of one command. The first may have been served before its snapshot.
	maxSealRequestCount = 2
)

// SealRequirements say what a command reads of a run that goes on, besides all its failures.
type SealRequirements struct {
	// Patterns select processes as in SelectProcesses, except that no patterns select none. The recording has those
	// processes, and all events of the scripts among them that have ended.
	Patterns []string
	// Access, unless it is empty, is a text of ParseAccessOrEnd whose access the recording has.
	Access string
	// EndsAtFailure says that the command needs no event from after the last failure and Access.
	EndsAtFailure bool
	// MayLackEnd accepts a published recording also of a run that has ended, until its last one is published.
	MayLackEnd bool
}

type sharedSealKey struct{}

// WithSharedSeal returns a context in which opening a followed run that goes on may give an earlier recording that
// meets requirements. The catalog then notifies the user of the time that the recording lacks.
func WithSharedSeal(ctx context.Context, requirements SealRequirements) context.Context {
	return context.WithValue(ctx, sharedSealKey{}, requirements)
}

// listPreparedSeals returns, oldest first, the recordings of run that are final, or of which all derived files have been asked for.
// It omits those of a trailing worker: the follower's index may have passed them.
func listPreparedSeals(run *quorum.Run) []Summary {
	history, _ := listHistory(run)
	return slices.DeleteFunc(history, func(sealed Summary) bool {
		return sealed.IsRunning && !hasRecordNamed(run, repackPrefix+sealed.Recording.String())
	})
}

// findLatestSeal returns the last of listPreparedSeals, or the zero value.
func findLatestSeal(run *quorum.Run) (latest Summary) {
	if history := listPreparedSeals(run); len(history) > 0 {
		latest = history[len(history)-1]
	}
	return latest
}

// listSharedSeals returns the latest recording if it has a failure and running scripts. While that is being
// published, it first returns the last such one that has been published.
// With mayLackEnd it disregards a final recording that has not been published.
func listSharedSeals(run *quorum.Run, mayLackEnd bool) (ids []Hash) {
	for _, sealed := range slices.Backward(listPreparedSeals(run)) {
		if mayLackEnd && !sealed.IsRunning && !isPublished(run, sealed.Recording) {
			continue
		} else if !sealed.HasFailed || !sealed.IsRunning || sealed.isOutdated || !hasManifest(run, sealed.Recording) {
			break
		}
		if isPublished(run, sealed.Recording) {
			return append([]Hash{sealed.Recording}, ids...)
		} else if ids == nil {
			ids = []Hash{sealed.Recording}
		}
	}
	return ids
}

// isPublished reports whether a follower has published all that it will of a recording.
func isPublished(run *quorum.Run, id Hash) bool {
	return hasRecord(run, repackPrefix+id.String()+doneSuffix)
}

// getSealRequirements reports whether ctx accepts a shared seal of runs, and whether they may have one.
func getSealRequirements(ctx context.Context, runs []*quorum.Run) (_ SealRequirements, mayShare bool) {
	requirements, isAccepted := ctx.Value(sharedSealKey{}).(SealRequirements)
	return requirements, isAccepted && len(runs) == 1 && runs[0].IsVerified && len(ListWindows(runs[0])) > 0
}

// findManifestBeforeEnd returns nil unless an earlier recording can replace the final one of runs.
func (c *Catalog) findManifestBeforeEnd(ctx context.Context, runs []*quorum.Run) *sealedManifest {
	var shared *sealedManifest
	if requirements, mayShare := getSealRequirements(ctx, runs); mayShare && requirements.MayLackEnd {
		shared, _ = c.findEarlierManifest(ctx, runs[0], requirements) // without it the caller takes the final one
	}
	if shared == nil || !isPublished(runs[0], Hash(shared.id)) {
		return nil
	}
	return shared
}

// findSharedManifest returns nil unless ctx accepts a shared seal of runs, and the stores have or make one.
// It then replaces the snapshot in runs by one that lists that recording.
func (c *Catalog) findSharedManifest(ctx context.Context, runs []*quorum.Run) (*sealedManifest, error) {
	requirements, mayShare := getSealRequirements(ctx, runs)
	if !mayShare {
		return nil, nil
	}
	run := runs[0]
	for requestCount := 0; run.IsVerified; requestCount++ {
		shared, err := c.findEarlierManifest(ctx, run, requirements)
		if shared != nil {
			c.markAwaited(ctx, run, Hash(shared.id))
		} else if err == nil && requestCount < maxSealRequestCount {
			if shared, run = c.requestSeal(ctx, run); shared != nil && !shared.coversSnapshot(runs[0]) {
				continue
			}
		}
		if shared != nil {
			runs[0] = run
		}
		return shared, err
	}
	return nil, nil
}

// markAwaited keeps the follower from skipping a recording that it has not published yet.
func (c *Catalog) markAwaited(ctx context.Context, run *quorum.Run, id Hash) {
	request := repackPrefix + id.String()
	if isPublished(run, id) || hasRecordNamed(run, request+awaitedSuffix) {
		return
	}
	go func() { _ = c.client.PutRecord(ctx, run.Name, request+awaitedSuffix, nil) }() // awaitRecord repeats it
}

// findEarlierManifest returns nil unless one of listSharedSeals can replace a new recording of run.
func (c *Catalog) findEarlierManifest(
	ctx context.Context, run *quorum.Run, requirements SealRequirements,
) (*sealedManifest, error) {
	ids := listSharedSeals(run, requirements.MayLackEnd)
	if len(ids) == 0 {
		return nil, nil
	}
	var first *sealedManifest
	var fetching sync.WaitGroup
	fetching.Go(func() { first, _ = c.fetchManifest(ctx, event.Hash(ids[0])) }) // without it the caller seals
	current, err := c.scanOutline(ctx, run, requirements.Patterns)
	if fetching.Wait(); current == nil {
		return nil, err
	}
	hasEnded, state := current.countGaps(event.GapStillRunning) == 0, "the run goes on"
	if hasEnded {
		state = "the end of the run is not indexed yet"
	}
	for index, id := range ids {
		if hasEnded && (!requirements.MayLackEnd || !isPublished(run, id)) {
			continue
		}
		shared := first
		if index > 0 {
			shared, _ = c.fetchManifest(ctx, event.Hash(id))
		}
		if shared != nil && shared.canReplace(current) && shared.meetsRequirements(current, requirements) &&
			!c.hasOtherLostHosts(ctx, shared.Manifest) {
			c.notify("%s; using its recording %s, which has every failure but not the last %v", state,
				FormatID(shared.id), current.getLastTime().Sub(shared.getLastTime()).Round(time.Second))
			return shared, nil
		}
	}
	return nil, nil
}

// coversSnapshot reports whether m has every segment of run.
func (m *Manifest) coversSnapshot(run *quorum.Run) bool {
	lengths := map[string]uint64{}
	for _, stream := range m.Streams {
		lengths[stream.Name] = stream.SegmentCount
	}
	return !slices.ContainsFunc(run.Streams, func(stream quorum.Object) bool {
		return lengths[stream.Name] < stream.Length
	})
}

func (m *Manifest) getLastTime() time.Time {
	lastTime := int64(0)
	for _, stream := range m.Streams {
		lastTime = max(lastTime, stream.LastTime)
	}
	return time.Unix(0, lastTime)
}

// canReplace reports whether current, a later outline of the run, adds no failure, no loss,
// and nothing that happened before m was sealed.
func (m *Manifest) canReplace(current *Manifest) bool {
	if current.countGaps(event.GapUnverified) > 0 || current.hasLostData() || m.hasLostData() {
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

// meetsRequirements takes the outline current, for which canReplace holds.
func (m *sealedManifest) meetsRequirements(current *Manifest, requirements SealRequirements) bool {
	processes, isRecent := m.getProcesses(), current.getLastTime().Sub(m.getLastTime()) <= maxSharedAge
	if requirements.Access != "" {
		index, access, err := ParseAccessOrEnd(processes, requirements.Access)
		if err != nil || m.Processes[index].isRunning() && (!isRecent || access == GetLastAccess(&processes[index])) {
			return false
		}
	}
	if len(requirements.Patterns) == 0 {
		return isRecent || requirements.EndsAtFailure
	} else if _, err := SelectProcesses(processes, requirements.Patterns); err != nil {
		return false
	}
	return requirements.EndsAtFailure || m.hasScripts(current, requirements.Patterns, isRecent)
}

// hasScripts reports whether m has all events of the scripts of current in which patterns select a process.
// With allowsRunning, it may lack later events of a script that is selected as a whole and is still running.
func (m *Manifest) hasScripts(current *Manifest, patterns []string, allowsRunning bool) bool {
	isComplete, roots := map[event.ScriptID]bool{}, current.listProcesses()
	for index := range m.Processes {
		if process := &m.Processes[index]; process.Parent == event.NoParent || process.isRunning() {
			isComplete[m.Scripts[process.Script].ID] = !process.isRunning()
		}
	}
	for _, pattern := range patterns {
		scriptPattern, _, selectsChild := strings.Cut(pattern, "/")
		indexes, err := SelectProcesses(roots, []string{scriptPattern})
		if err != nil {
			return false
		}
		for _, index := range indexes {
			mayBeShorter := allowsRunning && !selectsChild && current.Processes[index].isRunning()
			isComplete, isSealed := isComplete[roots[index].Script.ID]
			if roots[index].Parent == event.NoParent && (!isSealed || !isComplete && !mayBeShorter) {
				return false
			}
		}
	}
	return true
}

func (p *ProcessEntry) isRunning() bool {
	return slices.ContainsFunc(p.Gaps, func(gap GapEntry) bool { return gap.Kind == event.GapStillRunning })
}

func (m *Manifest) countEndedScripts() (failedCount, endedCount int) {
	for index := range m.Processes {
		if m.Processes[index].Parent != event.NoParent {
			continue
		}
		process := m.convertProcess(index)
		if process.IsScript() && GetOutcome(&process) == OutcomeFailed {
			failedCount++
		}
		if process.Parent == event.NoParent && !m.Processes[index].isRunning() {
			endedCount++
		}
	}
	return failedCount, endedCount
}
