package quorum

import (
	"cmp"
	"slices"
	"time"

	"reprise/internal/storage/object"
)

func (m *member) noteSite(site string) {
	if known := m.site.Load(); site != "" && (known == nil || *known != site) {
		m.site.Store(&site)
	}
}

// getDistance orders the stores for a read: the client's own, those of its site, and the others.
func (c *Client) getDistance(m *member) int {
	site := m.site.Load()
	switch {
	case m.isLagging() || m.getStatus().state == stateSilent:
		return 3
	case m == c.ownStore:
		return 0
	case site != nil && *site == c.site:
		return 1
	default:
		return 2
	}
}

// isLagging reports whether a store has recently left a read unanswered. It then loses the preference for its site.
func (m *member) isLagging() bool {
	lagTime := m.lagTime.Load()
	return lagTime != nil && time.Since(*lagTime) < stallPenalty
}

// getReadMembers returns the members of group that may be read, nearest first. Among equals, the one preferred for key is first.
func (c *Client) getReadMembers(group *group, key object.Key) []*member {
	if slices.Contains(group.members[:], c.onlyStore) {
		return []*member{c.onlyStore}
	}
	first := group.getPreference(key).Load()
	members := slices.Concat(group.members[first:], group.members[:first])
	if c.site != "" || c.ownStore != nil {
		slices.SortStableFunc(members, func(a, b *member) int { return cmp.Compare(c.getDistance(a), c.getDistance(b)) })
	}
	return members
}

// listGroupsForRead returns all groups, starting with the one that most likely has key. Those that are down come last.
func (c *Client) listGroupsForRead(key object.Key) []*group {
	if c.sourceGroup != nil {
		return []*group{c.sourceGroup}
	}
	groups := c.getGroups()
	if len(groups) == 1 {
		return groups
	}
	first := c.groupSet.lastReadGroup.Load() // a blob has no run, and is beside the stream that names it
	if key.Run != "" || first == nil {
		first = selectGroupAmong(c.listGroupsForNewData(), getPlacementKey(key))
	}
	var healthy, down []*group
	for _, group := range rotateGroups(groups, first) {
		if group.isDown() {
			down = append(down, group)
		} else {
			healthy = append(healthy, group)
		}
	}
	return append(healthy, down...)
}
