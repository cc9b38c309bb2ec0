package quorum

import (
	"slices"
	"strings"

	"reprise/internal/storage/object"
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
