package quorum

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// Rendezvous hashing of its name orders the groups for each run, and a new object goes to the first one that can save it.
// A run is therefore in one group, unless a group has failed, filled, joined or left during its life.
// An object stays in the group of its first request, and no lookup may rely on the order.

func getPlacementScore(g *group, run, name string) uint64 {
	digest := sha256.Sum256([]byte(g.name + "\x00" + run + "\x00" + name))
	return binary.BigEndian.Uint64(digest[:])
}

// SpreadSuffix ends the name of a derived object that may be in any group, so that no single group has all those of a very large run.
const SpreadSuffix = "-spread"

func isSpread(key object.Key) bool {
	return key.Kind == object.KindDerived && strings.HasSuffix(key.Name, SpreadSuffix)
}

// getPlacementKey returns key without its name, unless that selects the group.
func getPlacementKey(key object.Key) object.Key {
	if isSpread(key) {
		return key
	}
	return object.Key{Run: key.Run}
}

// selectGroupAmong returns the first of groups for the run of key. Each stream of OpenStream has an order of its own.
func selectGroupAmong(groups []*group, key object.Key) *group {
	if len(groups) == 1 {
		return groups[0]
	}
	if key.Kind != object.KindStream && !isSpread(key) {
		key.Name = ""
	}
	var selected *group
	var highestScore uint64
	for _, group := range groups {
		if score := getPlacementScore(group, key.Run, key.Name); score >= highestScore {
			selected, highestScore = group, score
		}
	}
	return selected
}

// selectGroup returns the group for an object that a full store accepts too, or for a stream of OpenStream.
func (c *Client) selectGroup(key object.Key) *group {
	return selectGroupAmong(excludeUnlessAll(*c.groupSet.writable.Load(), func(g *group) bool { return g.isDraining.Load() }), key)
}

// excludeUnlessAll returns groups without those that match isExcluded, or all of them if each does.
func excludeUnlessAll(groups []*group, isExcluded func(*group) bool) []*group {
	if len(groups) == 1 {
		return groups
	}
	if remaining := slices.DeleteFunc(slices.Clone(groups), isExcluded); len(remaining) > 0 {
		return remaining
	}
	return groups
}

// listGroupsForNewData returns the groups that are most likely to save a write. The result is never empty, and must not be modified.
func (c *Client) listGroupsForNewData() []*group {
	return selectHealthiest(*c.groupSet.writable.Load())
}

func selectHealthiest(groups []*group) []*group {
	for _, isExcluded := range []func(*group) bool{(*group).isFull, (*group).isDown, (*group).isStalling, (*group).hasStalled} {
		groups = excludeUnlessAll(groups, isExcluded)
	}
	return groups
}

// ListStoresForNewData is GetStoreNames without the groups that new data avoids. It is as current as the calls of GetStatus.
func (c *Client) ListStoresForNewData() []string { return listStoreNames(c.listGroupsForNewData()) }

// refreshState updates the health of g for a client that does not ask for the status regularly. If only two
// stores are full, a write would otherwise take a whole timeout to fail, and leave a copy on the third.
func (c *Client) refreshState(ctx context.Context, g *group) {
	if !g.isStateKnown(time.Now().Add(-maxStatusAge)) {
		select {
		case <-c.startProbe(g):
		case <-ctx.Done():
		}
	}
}

// probeDownGroups lets new data return to the groups that have recovered. It does not wait.
func (c *Client) probeDownGroups() {
	for _, group := range *c.groupSet.writable.Load() {
		if group.isDown() && !group.isStateKnown(time.Now().Add(-defaultProbeTimeout)) {
			c.startProbe(group)
		}
	}
}

// cancelIfDown returns a context that ends with ErrGroupUnavailable if g cannot save. A write that is confirmed in time costs no probe.
func (c *Client) cancelIfDown(ctx context.Context, g *group) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(failoverTimeout, func() {
		for <-c.startProbe(g); !g.isDown() && retry.SleepFor(ctx, failoverTimeout) == nil; {
			<-c.startProbe(g)
		}
		cancel(ErrGroupUnavailable)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// putInHealthyGroup is putObject in the first group that is neither full nor down. The last one gets the whole timeout.
func (c *Client) putInHealthyGroup(ctx context.Context, key object.Key, write writeFunc) error {
	groups := *c.groupSet.writable.Load()
	if len(groups) > 1 {
		c.probeDownGroups()
	}
	for {
		selected := selectGroupAmong(selectHealthiest(groups), key)
		groups = slices.DeleteFunc(slices.Clone(groups), func(other *group) bool { return other == selected })
		if len(groups) == 0 {
			return c.putObject(ctx, selected, key, write)
		}
		c.refreshState(ctx, selected)
		if !slices.ContainsFunc(groups, func(other *group) bool { return !other.isDown() }) && !selected.isFull() {
			return c.putObject(ctx, selected, key, write)
		}
		if selected.isDown() {
			continue
		}
		attempt, cancel := c.cancelIfDown(ctx, selected)
		err := c.putObject(attempt, selected, key, write)
		isUnavailable := errors.Is(context.Cause(attempt), ErrGroupUnavailable) || errors.Is(err, storerpc.CodeFull)
		cancel()
		if err == nil || !isUnavailable {
			return err
		}
	}
}
