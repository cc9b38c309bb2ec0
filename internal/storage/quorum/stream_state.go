package quorum

// An agent asks for the state of a stream that it once saved before it sends an old spool.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// A tombstone lasts for four epochs of a week. These limits leave one for differences between the stores and their clocks.
const (
	minTombstoneEpochCount = 3
	// MinTombstoneLifetime is the time for which every store remembers a removal.
	MinTombstoneLifetime = minTombstoneEpochCount * 7 * 24 * time.Hour
)

// StreamState says what the stores know of a stream.
type StreamState int

// The states of a stream.
const (
	StreamAbsent  StreamState = iota // a quorum of each group has neither the stream nor a tombstone
	StreamPresent                    // some store has it
	StreamRemoved                    // it has a tombstone, and no backup has restored it
)

// Epochs has the highest epoch that a store has reported, by the name of its group.
type Epochs map[string]uint64

// GetEpochs is as current as the calls of GetStatus.
func (c *Client) GetEpochs() Epochs {
	epochs := Epochs{}
	for _, group := range c.getGroups() {
		for _, member := range group.members {
			if epoch := member.epoch.Load(); epoch > epochs[group.name] {
				epochs[group.name] = epoch
			}
		}
	}
	return epochs
}

// MayHaveForgotten reports whether some group may have forgotten a removal that followed the time since,
// at which GetEpochs returned epochs. It also uses the clocks of the stores, since a host that was off may have lost its time.
func (c *Client) MayHaveForgotten(ctx context.Context, since time.Time, epochs Epochs) (bool, error) {
	var mayHaveForgotten atomic.Bool
	err := c.visitGroups(ctx, func(group *group) error {
		status, err := c.getAnyStatus(ctx, group)
		epoch, isKnown := epochs[group.name]
		if time.Unix(0, status.WallTime).Sub(since) > MinTombstoneLifetime || isKnown && status.Epoch >= epoch+minTombstoneEpochCount {
			mayHaveForgotten.Store(true)
		}
		return err
	})
	return mayHaveForgotten.Load() || time.Since(since) > MinTombstoneLifetime, err
}

// getAnyStatus returns the first status of a store of g that has an epoch.
func (c *Client) getAnyStatus(ctx context.Context, g *group) (Status, error) {
	statuses := make(chan Status, GroupSize)
	for _, member := range g.members {
		go func() {
			status, _ := c.GetStatus(ctx, member.name) // it has no epoch after an error
			statuses <- status
		}()
	}
	for range GroupSize {
		if status := <-statuses; status.Epoch > 0 {
			return status, nil
		}
	}
	return Status{}, fmt.Errorf("group %q: %w", g.name, ErrNoQuorum)
}

// IsStreamRemoved reports whether some group has a tombstone for the stream, even if a backup has restored it.
func (c *Client) IsStreamRemoved(ctx context.Context, run, name string) (bool, error) {
	tombstoneGroupCount, _, err := c.probeStream(ctx, run, name)
	return tombstoneGroupCount > 0, err
}

// OmitDownGroups returns a client whose functions in this file skip the groups that new data avoids since they are
// down, and whether there is one. It shares the connections.
func (c *Client) OmitDownGroups() (_ *Client, hasDownGroup bool) {
	restricted := *c
	restricted.omitsDownGroups = true
	return &restricted, slices.ContainsFunc(c.getGroups(), c.isAbandoned)
}

// HasTraceOfRemoval reports whether some group has a tombstone or a removal marker for the stream. Remove leaves one
// of them in each group.
func (c *Client) HasTraceOfRemoval(ctx context.Context, run, name string) (bool, error) {
	isRemoved, err := c.IsStreamRemoved(ctx, run, name)
	if isRemoved || err != nil || !c.usesRemovalMarkers() {
		return isRemoved, err
	}
	return c.IsStreamRemoved(ctx, run, name+removalMarkerSuffix)
}

// IsRemovalConfirmed reports whether two groups have a tombstone for the stream, or the only group has. A removal reaches the group of the run's
// witness too, so a tombstone in one of several groups may mean that another has been restored or lost, and that the stream will return.
// So may a removal marker that only some groups have. An expiry and earlier releases save none.
func (c *Client) IsRemovalConfirmed(ctx context.Context, run, name string) (bool, error) {
	tombstoneGroupCount, _, err := c.probeStream(ctx, run, name)
	isConfirmed := tombstoneGroupCount >= min(2, len(c.getGroups()))
	if !isConfirmed || err != nil || !c.usesRemovalMarkers() {
		return isConfirmed, err
	}
	markerGroupCount, _, err := c.probeStream(ctx, run, name+removalMarkerSuffix)
	return err == nil && (markerGroupCount == 0 || markerGroupCount >= len(*c.groupSet.writable.Load())), err
}

// removalMarkerSuffix follows the name of a removed stream in that of its removal marker, a stream that exists only as a tombstone in every group.
// The stream's own tombstone would not do: in a group that is never restored, it would make a later loss of the restored stream look like a removal.
const removalMarkerSuffix = "/removed"

// usesRemovalMarkers reports whether a restored group can be neither that of a stream nor that of its witness.
func (c *Client) usesRemovalMarkers() bool { return len(*c.groupSet.writable.Load()) > 2 }

// saveRemovalMarkers precedes the removal of streams, so that a group lacks a marker of a removed stream only if it is restored, rebuilt or new.
func (c *Client) saveRemovalMarkers(ctx context.Context, streams []Object) error {
	if !c.usesRemovalMarkers() {
		return nil
	}
	markers := make([]Object, len(streams))
	for index, stream := range streams {
		key := object.Key{Run: stream.Run, Kind: object.KindStream, Name: stream.Name + removalMarkerSuffix}
		markers[index] = Object{Info: object.Info{Key: key}, group: stream.group}
	}
	return c.RemoveSharedObjects(ctx, markers)
}

// GetStreamState looks for a stream of OpenUniqueStream in all groups. It only asks for confirmations, so a
// role that cannot read may call it. A name without an owner's prefix gets the client's.
func (c *Client) GetStreamState(ctx context.Context, run, name string) (StreamState, error) {
	switch tombstoneGroupCount, isPresent, err := c.probeStream(ctx, run, name); {
	case isPresent:
		return StreamPresent, err
	case tombstoneGroupCount > 0 && err == nil:
		return StreamRemoved, nil
	default:
		return StreamAbsent, err
	}
}

// errUnconfirmedTombstone makes probeStream wait for the other stores of a group, which refuse a merged backup's tombstone of a pinned run.
var errUnconfirmedTombstone = errors.New("no second store has the stream's tombstone")

// probeStream goes on after a tombstone: a backup may have restored the stream in another group, or a merge may have copied it to a later generation.
func (c *Client) probeStream(ctx context.Context, run, name string) (tombstoneGroupCount int, isPresent bool, err error) {
	if storerpc.GetOwner(name) == "" {
		name = c.ownerPrefix + name
	}
	firstKey := object.Key{Run: run, Kind: object.KindStream, Name: name}
	if err := firstKey.Validate(); err != nil {
		return 0, false, err
	}
	err = c.visitGroups(ctx, func(group *group) error {
		for key := firstKey; ; key.Generation++ {
			var hasStream atomic.Bool
			var firstWitness atomic.Pointer[member]
			err := c.writeToQuorum(ctx, group, key, func(ctx context.Context, member *member, key object.Key) (*storerpc.Response, error) {
				response, err := c.callMember(ctx, member, newAppendRequest(key, Position{}))
				if errors.Is(err, storerpc.CodeBehind) { // the store has neither the stream nor a tombstone
					return response, nil
				}
				if errors.Is(err, ErrRemoved) && (firstWitness.CompareAndSwap(nil, member) || firstWitness.Load() == member) {
					return nil, errUnconfirmedTombstone
				}
				if err == nil {
					hasStream.Store(true)
				}
				return response, err
			})
			if !errors.Is(err, ErrRemoved) {
				isPresent = isPresent || hasStream.Load()
				return err
			}
			if key == firstKey {
				tombstoneGroupCount++
			}
		}
	})
	if errors.Is(err, ErrDenied) && !strings.HasPrefix(name, c.ownerPrefix) { // stores of earlier releases answer only the owner
		return tombstoneGroupCount, false, nil
	}
	return tombstoneGroupCount, isPresent, err
}
