package recording

import (
	"testing"

	"reprise/internal/storage/quorum"
)

func TestFollowerForgetsSegmentsThatItCouldNotRepair(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	follower := run.newFollower()
	listRun := func() *quorum.Run {
		run.saveEvents(func() int { return 12 })
		listing, err := run.Client.GetRun(t.Context(), growingRunName)
		requireNoError(t, err)
		return listing
	}
	saved, withTails := listRun(), listRun()
	requireNoError(t, follower.scanRun(t.Context(), withTails))
	follower.sealer.repairErr = quorum.ErrNoQuorum // as if one store had the tails, and the others were full
	requireNoError(t, follower.scanRun(t.Context(), saved))
	manifest := follower.sealer.buildManifest(isAlwaysLive)
	requireEqual(t, "input of the follower's manifest", hashInput(manifest.Streams), HashRun(saved))
}
