package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// checkPartialListing tries to remove every run of a listing that omits a group, none of which may succeed on that basis.
func (a groupActor) checkPartialListing(client *quorum.Client, runs []*quorum.Run, isVerified bool) {
	for _, run := range runs {
		if len(run.AbsentGroups) == 0 {
			continue
		}
		a.partialCount.Add(1)
		if err := client.ExpireRun(a.ctx, run); isVerified || run.IsVerified || err == nil {
			violation := fmt.Errorf("run %s without the groups %q is verified or has expired, with error %w", run.Name, run.AbsentGroups, err)
			a.updatePromises(func(promised *groupPromises) { promised.violation = violation })
		}
	}
}

// TestAbsentGroupSimulation is TestGroupSimulation with clients that pin, mark, remove and expire although they allow absent groups.
func TestAbsentGroupSimulation(t *testing.T) {
	t.Parallel()
	var partialCount atomic.Int64
	for index := range max(*groupScheduleCount/2, 4) {
		synctest.Test(t, func(t *testing.T) { requireSuccess(t, runGroupSchedule(*firstSeed+index, &partialCount)) })
	}
	if partialCount.Load() == 0 {
		t.Error("no listing has omitted a group")
	}
}

// emptyStore answers each request as a caught-up store without objects, unless it is frozen.
type emptyStore struct {
	incarnation uint64
	isFrozen    func() bool
}

func (emptyStore) Close() {}

func (s emptyStore) Send(_ *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if !s.isFrozen() {
		go onResponse(&storerpc.Response{View: storerpc.View{Own: s.incarnation}, IsCaughtUp: true}, nil)
	}
}

func TestSearchesWaitBrieflyForAFrozenGroup(t *testing.T) {
	for name, search := range map[string]func(context.Context, *quorum.Client) (isComplete bool){
		"runs": func(ctx context.Context, client *quorum.Client) bool {
			_, err := client.SearchRuns(ctx, nil)
			return err == nil
		},
		"starts": func(ctx context.Context, client *quorum.Client) bool {
			_, isComplete := client.AskEachGroup(ctx, storerpc.Request{Method: storerpc.MethodSearchStarts})
			return isComplete
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			const timeout = 12 * time.Second
			var storeCount uint64
			groups := []quorum.Group{newSimulatedGroup(0), newSimulatedGroup(1)}
			dial := func(endpoint quorum.Endpoint) storerpc.Connection {
				storeCount++
				return emptyStore{storeCount, func() bool { return groups[0].HasStore(endpoint.Name) }}
			}
			strict, err := quorum.NewClient(quorum.Config{Groups: groups, Timeout: timeout, Dialer: dial})
			requireSuccess(t, err)
			startTime := time.Now()
			if search(t.Context(), strict.AllowAbsentGroups()) || time.Since(startTime) > timeout/2 {
				t.Errorf("the search of %s took %v, expected a failure within %v", name, time.Since(startTime), timeout/2)
			}
			time.Sleep(timeout)
		})
	}
}

func TestReaderWaitsOnceForAFrozenGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 12 * time.Second
		var isFrozen atomic.Bool
		var storeCount uint64
		groups := []quorum.Group{newSimulatedGroup(0), newSimulatedGroup(1)}
		strict, err := quorum.NewClient(quorum.Config{Groups: groups, Timeout: timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
			storeCount++
			return emptyStore{storeCount, func() bool { return isFrozen.Load() && groups[1].HasStore(endpoint.Name) }}
		}})
		requireSuccess(t, err)
		client := strict.AllowAbsentGroups()
		isFrozen.Store(true)
		for _, maxDuration := range []time.Duration{timeout / 2, 0, 0} {
			startTime := time.Now()
			run := getRun(t, client, "run")
			if duration := time.Since(startTime); run.IsVerified || !slices.Equal(run.AbsentGroups, []string{groups[1].Name}) || duration > maxDuration {
				t.Fatalf("the listing is %+v after %v, expected one without the second group within %v", run, duration, maxDuration)
			}
		}
		if _, err := strict.GetRun(t.Context(), "run"); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the error of a client that needs all groups is %v, expected a timeout", err)
		}
		isFrozen.Store(false)
		time.Sleep(timeout)
		if run := getRun(t, client, "run"); !run.IsVerified || len(client.GetAbsentGroups()) > 0 {
			t.Fatalf("the listing is %+v after the outage, expected a verified one", run)
		}
	})
}
