package quorum

import (
	"slices"
	"strings"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// These methods divide the runs among the groups, for a client of ForGroupOfStore. Any other client has them all.

// GetOwnStoreNames returns the stores of the client's group.
func (c *Client) GetOwnStoreNames() []string {
	if c.ownStore == nil {
		return c.GetStoreNames()
	}
	return listStoreNames([]*group{c.ownStore.group})
}

// HasPartOf reports whether the client's group has more of run than the witness of a stream that exists.
func (c *Client) HasPartOf(run *Run) bool {
	return slices.ContainsFunc(run.objects, func(listed Object) bool {
		isWitness := len(run.Streams) > 0 && listed.Kind == object.KindRecord && strings.HasPrefix(listed.Name, storerpc.WitnessPrefix)
		return c.ownStore == nil || listed.group == c.ownStore.group && !isWitness
	})
}

// IsInAnotherGroup reports whether listed is in another group than the client's, and will stay there.
func (c *Client) IsInAnotherGroup(listed *Object) bool {
	return c.ownStore != nil && listed.group != c.ownStore.group && !listed.group.isDraining.Load()
}

// IsOwnerOf reports whether the client's group is the first for run among those that have its streams, or without any, its other objects.
func (c *Client) IsOwnerOf(run *Run) bool {
	groups := listGroupsOf(run.Streams)
	if len(groups) == 0 {
		groups = listGroupsOf(run.objects)
	}
	return c.ownStore == nil || selectGroupAmong(groups, object.Key{Run: run.Name}) == c.ownStore.group
}

// LacksAnyPartOf reports whether the client's group has verifiably no object of run, whatever the other groups have answered.
func (c *Client) LacksAnyPartOf(run *Run) bool {
	if c.ownStore == nil || len(run.AbsentGroups) == 0 || c.HasPartOf(run) {
		return run.IsVerified && !c.HasPartOf(run)
	}
	return !slices.ContainsFunc(run.AbsentGroups, func(absent AbsentGroup) bool { return absent.Name == c.ownStore.group.name })
}
