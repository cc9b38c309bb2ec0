package recording

import (
	"context"
	"slices"
	"testing"
)

// startFollower returns a follower that has chosen its name and saved windows, as one that is then paused.
func (r *growingRun) startFollower() *Follower {
	listed, err := r.client.GetRun(r.ctx, growingRunName)
	requireNoError(r.t, err)
	follower := r.newFollower()
	follower.name = newFollowerName(listed, "")
	r.saveEvents(func() int { return 5 })
	r.extendWindows(follower)
	return follower
}

func (r *growingRun) listFollowerNames() (names []string) {
	listed, err := r.client.GetRun(r.ctx, growingRunName)
	requireNoError(r.t, err)
	for _, window := range ListWindows(listed) {
		names = append(names, getFollowerName(window))
	}
	return slices.Compact(names)
}

// resumeFollower fails if follower waits for the run to become idle.
func (r *growingRun) resumeFollower(follower *Follower) {
	ctx, cancel := context.WithTimeout(r.ctx, FollowerIdleTimeout)
	defer cancel()
	requireNoError(r.t, follower.FollowRun(ctx))
}

func TestResumedFollowerYieldsToItsSuccessor(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	paused, successor := run.startFollower(), run.startFollower()
	listed, err := run.client.GetRun(run.ctx, growingRunName)
	requireNoError(t, err)
	requireEqual(t, "whether the successor yields", successor.isSuperseded(followerListing{run: listed}), false)
	run.resumeFollower(paused)
	requireEqual(t, "followers with windows", run.listFollowerNames(), []string{successor.name})
}

func TestResumedFollowerEndsIfItsWindowsWereRemoved(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	paused, successor := run.startFollower(), run.startFollower()
	listed, err := run.client.GetRun(run.ctx, growingRunName)
	requireNoError(t, err)
	requireNoError(t, successor.removeUnusedWindows(run.ctx, listed, ListWindows(listed)))
	run.saveEvents(func() int { return 5 })
	run.resumeFollower(paused)
	requireEqual(t, "followers with windows", run.listFollowerNames(), nil)
}

func TestOneOfTwoSimultaneousFollowersYields(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	run.saveEvents(func() int { return 5 })
	first, second := run.newFollower(), run.newFollower()
	run.extendWindows(first)
	run.extendWindows(second)
	listed, err := run.client.GetRun(run.ctx, growingRunName)
	requireNoError(t, err)
	listing := followerListing{run: listed}
	requireEqual(t, "whether the first yields", first.isSuperseded(listing), !second.isSuperseded(listing))
}
