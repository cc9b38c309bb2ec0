package recording

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	// The stores seal a run again when a script ends within followUpTime of its last recording, until it has
	// maxFollowUpCount from the last maxSharedAge.
	followUpTime, maxFollowUpCount = 15 * time.Second, 3
	// They do not seal one that has maxFailureSealCount from the last failureSealPeriod.
	failureSealPeriod, maxFailureSealCount = 10 * time.Minute, 8
	// A follower looks for a failure at most this often, and for at most half of its time.
	minFailureCheckInterval = time.Second
)

// sealFailure seals a followed run that goes on, if its latest recording lacks a failure, and asks for that to be
// published. The sealer has scanned run.
func (s *sealer) sealFailure(ctx context.Context, run *quorum.Run) error {
	if len(ListWindows(run)) == 0 || !run.IsVerified || !s.isFailureSealDue(ctx, run) {
		return nil
	}
	_, err := s.sealForPublication(ctx, run, false) // only a user gives up on a silent host so soon
	return err
}

// sealForPublication seals run and asks for the recording to be published. Without allowsLostTail, it returns nil
// if a host is silent.
func (s *sealer) sealForPublication(
	ctx context.Context, run *quorum.Run, allowsLostTail bool,
) (*sealedManifest, error) {
	manifest, err := s.waitForEnds(ctx, []*quorum.Run{run})
	if err != nil || !allowsLostTail && manifest.countGaps(event.GapLostTail) > 0 {
		return nil, err
	}
	sealed, err := s.saveManifest(ctx, manifest)
	if err != nil {
		return nil, err
	}
	return sealed, s.catalog.client.PutRecord(ctx, run.Name, repackPrefix+sealed.id.String(), nil)
}

func (s *sealer) isFailureSealDue(ctx context.Context, run *quorum.Run) bool {
	if !s.scanners[0].mayHaveFailed() {
		return false
	}
	current := s.buildOutline(isAlwaysLive)
	history := listPreparedSeals(run)
	countSeals := func(period time.Duration) int {
		isOlder := func(sealed Summary) bool { return current.getLastTime().Sub(sealed.EndTime) > period }
		return len(slices.DeleteFunc(slices.Clone(history), isOlder))
	}
	failedCount, endedCount := current.countEndedScripts()
	if failedCount == 0 || countSeals(failureSealPeriod) >= maxFailureSealCount ||
		current.countGaps(event.GapStillRunning) == 0 && s.buildManifest(isAlwaysLive).countGaps(event.GapStillRunning) == 0 {
		return false
	}
	latest := findLatestSeal(run)
	if !latest.HasFailed {
		return true
	}
	if s.counted.recording != latest.Recording {
		sealed, err := s.catalog.fetchManifest(ctx, event.Hash(latest.Recording))
		if errors.Is(err, quorum.ErrNotFound) { // the seals of a trailing worker have superseded it
			sealed, err = s.catalog.rebuildManifest(ctx, run, listDeltas(run), latest.Recording)
		}
		if err != nil {
			return false
		}
		s.counted = newEndedScripts(sealed)
	}
	return failedCount > s.counted.failedCount ||
		endedCount > s.counted.endedCount && countSeals(followUpTime) > 0 && countSeals(maxSharedAge) < maxFollowUpCount
}

// endedScripts is the result of countEndedScripts for a recording.
type endedScripts struct {
	recording               Hash
	failedCount, endedCount int
}

func newEndedScripts(sealed *sealedManifest) endedScripts {
	failedCount, endedCount := sealed.countEndedScripts()
	return endedScripts{Hash(sealed.id), failedCount, endedCount}
}

// sealFailure is that of the sealer for a follower, whose scans spare it the checkpoint.
func (f *Follower) sealFailure(ctx context.Context, listing followerListing, progress *runProgress) error {
	if listing.time.Before(progress.checkTime) || listing.time.Before(f.sealTime) || len(ListWindows(listing.run)) == 0 {
		return nil
	}
	startTime := time.Now()
	defer func() { progress.checkTime = time.Now().Add(max(minFailureCheckInterval, time.Since(startTime))) }()
	if err := f.scanRun(ctx, listing.run); err != nil || !f.sealer.isFailureSealDue(ctx, listing.run) {
		return err
	}
	sealed, err := f.sealer.sealForPublication(ctx, listing.run, false)
	if sealed == nil || err != nil {
		startTime = startTime.Add(-windowInterval) // a silent host would hold up the pack each time
		return err
	}
	f.logger.Info("failure sealed", "run", f.runName, "duration", time.Since(startTime))
	f.requestPublication(sealed, true)
	err = f.serveRequests(ctx)
	startTime = time.Now() // failures come in groups, so neither the seal nor its pack puts off the next check
	return err
}

// mayHaveFailed reports whether a script has ended with another status than 0. It is far cheaper than a manifest.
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
