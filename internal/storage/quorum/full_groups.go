package quorum

// New data avoids a group that is full, so that adding a group helps a fleet whose others are. A stream stays in the group
// of its first request: one store may accept that, and a removal would not find this copy if the stream went on in another group.
// An agent's new data also avoids a group that is down. It replaces a stream that waits for a full or down group.

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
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

// isDown reports whether SetStoreDown holds for two stores, or a listing has found the group absent.
func (g *group) isDown() bool {
	downCount := 0
	for _, member := range g.members {
		if member.isDown.Load() {
			downCount++
		}
	}
	return downCount >= 2 || g.absenceTime.Load() != nil
}

// SetStoreDown says whether a store of GetStoreNames has failed its latest probe. The caller must go on probing it.
func (c *Client) SetStoreDown(storeName string, isDown bool) {
	if member, err := c.findMember(storeName); err == nil {
		member.isDown.Store(isDown)
	}
}

// WithStoreTimeout returns the context for a call to a store of GetStoreNames. Its timeout does not pass while the call
// waits behind an upload that makes progress.
func (c *Client) WithStoreTimeout(
	ctx context.Context, storeName string, timeout time.Duration,
) (context.Context, context.CancelFunc) {
	if member, err := c.findMember(storeName); err == nil {
		return storerpc.WithTimeout(ctx, member.connection, timeout)
	}
	return stall.WithTimeout(ctx, timeout)
}

// NeedsFailover reports whether the writer waits for a group that is down or full, and a new stream would get another.
func (w *StreamWriter) NeedsFailover() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isWaiting := !w.needsRoomCheck && w.window.saved.Length < w.window.getEnd().Length
	return isWaiting && (w.group.isDown() || w.group.isFull()) && w.client.hasBetterGroup(w.group)
}

// AreAllGroupsFull reports whether two stores of each group refused new data in their latest answer to GetStatus. A store that failed to answer is not full.
func (c *Client) AreAllGroupsFull() bool {
	return slices.ContainsFunc(c.listGroupsWithRoom(), (*group).isFull)
}

// isRoomKnown reports whether two stores have given the same answer on whether they are full, after startTime.
func (g *group) isRoomKnown(startTime time.Time) bool {
	counts := map[bool]int{}
	for _, member := range g.members {
		if statusTime := member.statusTime.Load(); statusTime != nil && statusTime.After(startTime) {
			counts[member.isFull.Load()]++
		}
	}
	return max(counts[true], counts[false]) >= 2
}

// trySelectGroup selects the group of a stream that has sent nothing, and reports whether that is final. The caller holds w.mutex.
func (w *StreamWriter) trySelectGroup() bool {
	w.group = selectGroupAmong(w.client.listGroupsWithRoom(), w.placementKey)
	// The only configured group is asked too, since its status may name another. A status may also arrive during this call.
	w.needsRoomCheck = !w.group.isRoomKnown(time.Time{}) || !slices.Contains(w.client.listGroupsWithRoom(), w.group)
	return !w.needsRoomCheck
}

// waitForGroupWithRoom needs no timeout: a group saves nothing unless two of its stores answer and have room.
func (w *StreamWriter) waitForGroupWithRoom() {
	for delay := time.Duration(0); ; delay = retry.GetNextDelay(delay) {
		time.Sleep(delay)
		w.client.probeRoom(context.Background(), w.group, w.client.timeout) // only this goroutine changes w.group
		w.mutex.Lock()
		isDone := w.err != nil || w.trySelectGroup()
		if w.err == nil {
			w.scheduleRequests()
		}
		w.mutex.Unlock()
		if isDone {
			return
		}
	}
}

// listGroupsWithRoom returns the writable groups that are not known to be full, or all of them if each is. Of those it omits the ones that are down, unless each is.
func (c *Client) listGroupsWithRoom() []*group {
	groups := *c.groupSet.writable.Load()
	for _, isAvoided := range []func(*group) bool{(*group).isFull, (*group).isDown} {
		if remaining := slices.DeleteFunc(slices.Clone(groups), isAvoided); len(remaining) > 0 {
			groups = remaining
		}
	}
	return groups
}

// ListStoresForNewData is GetStoreNames without the groups that new data avoids. It is as current as the calls of GetStatus.
func (c *Client) ListStoresForNewData() (names []string) {
	for _, group := range c.listGroupsWithRoom() {
		for _, member := range group.members {
			names = append(names, member.name)
		}
	}
	return names
}

// listFullGroupsLast returns all groups, starting with the one in which key is written now.
func (c *Client) listFullGroupsLast(key object.Key) []*group {
	var withRoom, full []*group
	for _, group := range c.listGroupsFrom(selectGroupAmong(c.listGroupsWithRoom(), key)) {
		if group.isFull() || group.isDown() {
			full = append(full, group)
		} else {
			withRoom = append(withRoom, group)
		}
	}
	return append(withRoom, full...)
}

// probeRoom updates g.isFull for a client that does not ask for the status regularly. If only two stores
// are full, a write would take a whole timeout to fail, and leave a copy on the third.
func (c *Client) probeRoom(ctx context.Context, g *group, timeout time.Duration) {
	const maxStatusAge = 10 * time.Second
	g.probeMutex.Lock()
	defer g.probeMutex.Unlock()
	if g.isRoomKnown(time.Now().Add(-maxStatusAge)) || time.Since(g.probeEndTime) < retry.MaxDelay/4 {
		return
	}
	ctx, cancel := stall.WithTimeout(ctx, timeout)
	defer cancel()
	defer func() { g.probeEndTime = time.Now() }()
	results := make(chan bool, GroupSize)
	for _, member := range g.members {
		go func() {
			_, _ = c.GetStatus(ctx, member.name) // the write reports a failure
			results <- member.isFull.Load()
		}()
	}
	for counts := map[bool]int{}; max(counts[true], counts[false]) < 2; {
		counts[<-results]++
	}
}

// putInGroupWithRoom is putObject in the first group that does not refuse the object as full, and does not go down.
func (c *Client) putInGroupWithRoom(ctx context.Context, key object.Key, write writeFunc) error {
	for groups := slices.Clone(c.listGroupsWithRoom()); ; {
		selected := selectGroupAmong(groups, key)
		if len(groups) == 1 {
			return c.putObject(ctx, selected, key, write)
		}
		c.probeRoom(ctx, selected, c.timeout/10)
		isAvoided := isDerivedData(key) && !selected.hasRoomForDerived() && slices.ContainsFunc(groups, (*group).hasRoomForDerived)
		if !selected.isFull() && !isAvoided {
			if err := c.putUnlessDown(ctx, selected, key, write); !errors.Is(err, storerpc.CodeFull) && !errors.Is(err, errGroupDown) {
				return err
			}
		}
		groups = slices.DeleteFunc(groups, func(other *group) bool { return other == selected })
	}
}

// FailoverCheckInterval is how often a write that waits checks whether its group has gone down.
const FailoverCheckInterval = 100 * time.Millisecond

var errGroupDown = errors.New("the group is down")

// isAbandoned reports whether g is down, while new data can go to another group.
func (c *Client) isAbandoned(g *group) bool {
	return g.isDown() && !slices.Contains(c.listGroupsWithRoom(), g)
}

// hasBetterGroup reports whether new data avoids g, and goes to a group that is up.
func (c *Client) hasBetterGroup(g *group) bool {
	groups := c.listGroupsWithRoom()
	return !slices.Contains(groups, g) && !slices.ContainsFunc(groups, (*group).isDown)
}

// putUnlessDown is putObject, but fails with errGroupDown as soon as isAbandoned holds.
func (c *Client) putUnlessDown(ctx context.Context, g *group, key object.Key, write writeFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for retry.SleepFor(ctx, FailoverCheckInterval) == nil {
			if c.isAbandoned(g) {
				cancel(errGroupDown)
			}
		}
	}()
	err := c.putObject(ctx, g, key, write)
	if err != nil && errors.Is(context.Cause(ctx), errGroupDown) {
		return errGroupDown
	}
	return err
}
