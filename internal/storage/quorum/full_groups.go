package quorum

// New data avoids a group that is full, so that adding a group helps a fleet whose others are. A stream stays in its group.

import (
	"context"
	"errors"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// isFull reports whether two stores refused new data in their latest status.
func (g *group) isFull() bool {
	fullCount := 0
	for _, member := range g.members {
		if member.isFull.Load() {
			fullCount++
		}
	}
	return fullCount >= 2
}

// listGroupsWithRoom returns the writable groups that are not known to be full, or all of them if each is.
func (c *Client) listGroupsWithRoom() []*group {
	writable := *c.groupSet.writable.Load()
	if groups := slices.DeleteFunc(slices.Clone(writable), (*group).isFull); len(groups) > 0 {
		return groups
	}
	return writable
}

// ListStoresForNewData is GetStoreNames without the full groups that new data avoids. It is as current as the calls of GetStatus.
func (c *Client) ListStoresForNewData() (names []string) {
	for _, group := range c.listGroupsWithRoom() {
		for _, member := range group.members {
			names = append(names, member.name)
		}
	}
	return names
}

// putInGroupWithRoom is putObject in the first group that does not refuse the object as full.
func (c *Client) putInGroupWithRoom(ctx context.Context, key object.Key, write writeFunc) error {
	for groups := slices.Clone(c.listGroupsWithRoom()); ; {
		selected := selectGroupAmong(groups, key)
		err := c.putObject(ctx, selected, key, write)
		if !errors.Is(err, storerpc.CodeFull) || len(groups) == 1 {
			return err
		}
		groups = slices.DeleteFunc(groups, func(other *group) bool { return other == selected })
	}
}
