package quorum

import (
	"context"
	"slices"
	"strings"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// PackLabelSuffix ends the label of the links of published packs and derived files.
const PackLabelSuffix = "/pack"

// GetGroupName returns the group that has listed the object.
func (o Object) GetGroupName() string { return o.group.name }

func (g *group) hasRoomForDerived() bool {
	return !slices.ContainsFunc(g.members[:], func(m *member) bool {
		space := m.derivedSpace.Load()
		return space != nil && space.IsExhausted
	})
}

// HasRoomForDerived reports whether the stores of some group that takes new data all had room for derived data in their latest status.
func (c *Client) HasRoomForDerived() bool {
	return slices.ContainsFunc(c.listGroupsWithRoom(), (*group).hasRoomForDerived)
}

// CheckRoomForDerived returns an error unless HasRoomForDerived holds, for a client that does not ask for the status regularly.
func (c *Client) CheckRoomForDerived(ctx context.Context) error {
	for _, group := range c.listGroupsWithRoom() {
		if c.probeRoom(ctx, group, c.timeout/10); group.hasRoomForDerived() {
			return nil
		}
	}
	return storerpc.CodeFull.Errorf("each group has a store that is over 80%% full, and saves no derived data")
}

// GetDerivedExcess returns, by group name, the bytes of derived data that the fullest store asked to have evicted in its latest status.
func (c *Client) GetDerivedExcess() map[string]uint64 {
	excess := map[string]uint64{}
	for _, group := range c.getGroups() {
		for _, member := range group.members {
			if space := member.derivedSpace.Load(); space != nil && space.ExcessBytes > 0 {
				excess[group.name] = max(excess[group.name], space.ExcessBytes)
			}
		}
	}
	return excess
}

// isDerivedData reports whether the object with key holds or links bytes that can be computed again.
func isDerivedData(key object.Key) bool {
	label := Object{Info: object.Info{Key: key}}.GetLabel()
	return key.Kind == object.KindDerived || key.Kind == object.KindLink && strings.HasSuffix(label, PackLabelSuffix)
}
