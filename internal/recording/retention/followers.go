package retention

import (
	"context"
	"sync"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/tempspace"
)

const (
	// maxFollowerCount bounds the runs that one store follows at once. The others are published after their end.
	maxFollowerCount = 8
	// followerRetryFactor is how many times as long as a follower has run a store waits before it starts the next one for that run.
	// A run that grows in bursts, or on which followers fail at once, is read from its start each time.
	followerRetryFactor = 2
	// A follower that fails after minResumableTime has probably saved a state, so its successor repeats little.
	minResumableTime = 2 * time.Minute
)

// followerTable starts one recording.Follower for each large run that is growing. The stores do not agree on
// a follower: one that is alive keeps saving windows, and of two that run, one ends when it sees those of the other.
type followerTable struct {
	// ctx is that of RunPasses, since a follower outlives the pass that starts it.
	ctx     context.Context
	mutex   sync.Mutex
	runs    map[string]*followedRun
	count   int
	running sync.WaitGroup
}

type followedRun struct {
	isRunning bool
	// hasFollowedSealed means that the last follower was started after the run had been sealed.
	hasFollowedSealed bool
	retryTime         time.Time
	// windowTime is the time at which the run's windows were first seen to number windowCount.
	windowCount int
	windowTime  time.Time
}

// followRun starts a follower if a run needs one. It reports whether the run has one on any store.
// isUnpublished is recording.Publisher.PrefersFollower of a sealed run, which gets one follower before the Publisher takes it.
func (m *Maintainer) followRun(run *quorum.Run, isGrowing, isUnpublished bool) bool {
	if m.runFollower == nil || m.followers.ctx == nil || !m.catalog.NeedsFollower(run) {
		return false
	}
	table, now := &m.followers, time.Now()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	state := table.runs[run.Name]
	if state == nil {
		state = &followedRun{}
		table.runs[run.Name] = state
	}
	if count := len(recording.ListWindows(run)); count != state.windowCount {
		state.windowCount, state.windowTime = count, now
	}
	if state.isRunning || state.windowCount > 0 && now.Sub(state.windowTime) < recording.FollowerIdleTimeout {
		return true
	}
	isNeeded := isGrowing && !now.Before(state.retryTime) || isUnpublished && !state.hasFollowedSealed
	if !isNeeded || table.count == maxFollowerCount || !m.canStartTask(getFollowerTaskName(run.Name)) {
		return false
	}
	state.isRunning, state.hasFollowedSealed, table.count = true, !isGrowing, table.count+1
	table.running.Go(func() {
		err := m.runTask(table.ctx, getFollowerTaskName(run.Name), func(ctx context.Context, task *tempspace.Task) error {
			return m.runFollower(ctx, run.Name, task)
		})
		if err != nil && table.ctx.Err() == nil {
			m.logger.Warn("the follower of a run failed, so opening the run will be slower", "run", run.Name, "error", err)
		}
		maxRetryDelay := 10 * time.Minute
		if err != nil && time.Since(now) > minResumableTime {
			maxRetryDelay = recording.FollowerIdleTimeout
		}
		table.mutex.Lock()
		defer table.mutex.Unlock()
		state.isRunning, table.count = false, table.count-1
		state.retryTime = time.Now().Add(min(followerRetryFactor*time.Since(now), maxRetryDelay))
	})
	return true
}

// forgetRuns drops the runs that the index lacks.
func (t *followerTable) forgetRuns(current *index) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, state := range t.runs {
		if !state.isRunning && current.findEntry(name) == nil {
			delete(t.runs, name)
		}
	}
}
