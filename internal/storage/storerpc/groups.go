package storerpc

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/storage/object"
)

// GroupSize is the number of stores in a group.
const GroupSize = 3

// Group is three stores that replicate each other. Its name decides placement, and the names of
// its stores identify it, so two files that name or order it differently describe the same group.
type Group struct {
	Name   string     `json:"name"`
	Stores []Endpoint `json:"stores"`
	// Revision counts the changes of Name and Stores in a GroupList. It is 0 in a configuration.
	Revision uint64 `json:"revision,omitempty"`
	// IsActive is set once the group may receive data. It is never cleared.
	IsActive bool `json:"active,omitempty"`
}

// HasStore reports whether the group has a store with the given name.
func (g Group) HasStore(name string) bool {
	return slices.ContainsFunc(g.Stores, func(store Endpoint) bool { return store.Name == name })
}

// IsSameGroup reports whether g and other share a quorum of stores.
func (g Group) IsSameGroup(other Group) bool {
	sharedCount := 0
	for _, store := range g.Stores {
		if other.HasStore(store.Name) {
			sharedCount++
		}
	}
	return sharedCount > GroupSize/2
}

// FindGroupOfStore returns the first of groups that has the named store.
func FindGroupOfStore(groups []Group, storeName string) (group Group, isFound bool) {
	if index := slices.IndexFunc(groups, func(group Group) bool { return group.HasStore(storeName) }); index >= 0 {
		return groups[index], true
	}
	return Group{}, false
}

func compareEndpoints(a, b Endpoint) int {
	return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Address, b.Address))
}

func compareDefinitions(a, b Group) int {
	return cmp.Or(slices.CompareFunc(a.Stores, b.Stores, compareEndpoints), strings.Compare(a.Name, b.Name))
}

// GroupList is the replicated set of a fleet's groups. It only grows, and Merge is commutative,
// associative and idempotent, so concurrent and repeated changes need no agreement on their order.
type GroupList struct {
	Groups []Group `json:"groups,omitempty"`
}

// Merge returns the union of l and other. Of two definitions of one group, the higher revision wins.
func (l GroupList) Merge(other GroupList) GroupList {
	var merged GroupList
	for _, group := range slices.Concat(l.Groups, other.Groups) {
		group.Stores = slices.SortedFunc(slices.Values(group.Stores), compareEndpoints)
		index := slices.IndexFunc(merged.Groups, group.IsSameGroup)
		if index < 0 {
			merged.Groups = append(merged.Groups, group)
			continue
		}
		existing := &merged.Groups[index]
		isActive := existing.IsActive || group.IsActive
		if cmp.Or(cmp.Compare(group.Revision, existing.Revision), compareDefinitions(group, *existing)) > 0 {
			*existing = group
		}
		existing.IsActive = isActive
	}
	slices.SortFunc(merged.Groups, compareDefinitions)
	return merged
}

// Includes reports whether merging other into l, which is a result of Merge, changes nothing.
func (l GroupList) Includes(other GroupList) bool {
	return slices.Equal(l.Merge(other).Encode(), l.Encode())
}

// FindGroup returns the list's definition of group, or a Group with Revision 0.
func (l GroupList) FindGroup(group Group) Group {
	if index := slices.IndexFunc(l.Groups, group.IsSameGroup); index >= 0 {
		return l.Groups[index]
	}
	return Group{}
}

// GetVersion returns a number that rises with each added, moved or activated group.
func (l GroupList) GetVersion() (version uint64) {
	for _, group := range l.Groups {
		if version += group.Revision; group.IsActive {
			version++
		}
	}
	return version
}

// Encode returns the data of the list's object.
func (l GroupList) Encode() []byte {
	data, _ := json.Marshal(l) // cannot fail for these types
	return data
}

// GetGroupListKey returns the key of the object whose data is an encoded GroupList.
func GetGroupListKey(data []byte) object.Key {
	return object.Key{Kind: object.KindGroupList, Name: object.Hash(sha256.Sum256(data)).String()}
}

// DecodeGroupList is the inverse of GroupList.Encode.
func DecodeGroupList(data []byte) (list GroupList, err error) {
	if err := json.Unmarshal(data, &list); err != nil {
		return GroupList{}, fmt.Errorf("malformed group list: %w", err)
	}
	return list, validateGroups(list.Groups)
}

func validateGroups(groups []Group) error {
	for _, group := range groups {
		names := map[string]bool{}
		for _, store := range group.Stores {
			names[store.Name] = true
		}
		if len(group.Stores) != GroupSize || len(names) != GroupSize {
			return fmt.Errorf("group %q has the stores %v, expected %d with different names", group.Name, group.Stores, GroupSize)
		}
	}
	return nil
}

// GroupReport is what one store knows of the fleet's groups. It is a part of Status, and the JSON
// Payload of a listing and of a read of an absent object.
type GroupReport struct {
	// SavedGroups is the union of the lists that the store holds.
	SavedGroups GroupList `json:"saved_groups"`
	// ConfiguredGroups are those in its file. Release 0.1.0 wrote to such a group without saving a list.
	ConfiguredGroups []Group `json:"configured_groups,omitempty"`
	// FormerGroups are in neither of those, but were in the list of a data directory that the store has lost.
	FormerGroups []Group `json:"former_groups,omitempty"`
	// GroupError is set if the store may hold a list that SavedGroups lacks.
	GroupError string `json:"group_error,omitempty"`
}

// ListGroups returns every group that the report names.
func (r GroupReport) ListGroups() []Group {
	return r.SavedGroups.Merge(GroupList{Groups: r.ConfiguredGroups}).Groups
}

// Validate returns an error if a group of the report is malformed.
func (r GroupReport) Validate() error {
	return cmp.Or(validateGroups(r.SavedGroups.Groups), validateGroups(r.ConfiguredGroups))
}

// DecodeGroupReport parses the Payload of a listing, of a read of an absent object, or of MethodGetStatus.
func DecodeGroupReport(payload []byte) (report GroupReport, err error) {
	if len(payload) == 0 {
		return GroupReport{}, nil
	}
	if err := json.Unmarshal(payload, &report); err != nil {
		return GroupReport{}, fmt.Errorf("malformed group report: %w", err)
	}
	return report, report.Validate()
}

// hasGroupCount reports whether Cursor is the number of groups in which the caller places data.
// A store of release 0.4.0 refuses a listing without it.
func (r *Request) hasGroupCount() bool {
	return r.Method == MethodAppend || r.Method == MethodAppendBatch || r.Method == MethodList || r.Method == MethodListRuns
}

// WithGroupCount returns the request of a client that places data in groupCount groups.
func (r *Request) WithGroupCount(groupCount int) *Request {
	if !r.hasGroupCount() {
		return r
	}
	counted := *r
	counted.Cursor = uint64(groupCount)
	return &counted
}

// GetGroupCount returns the argument of WithGroupCount.
func (r *Request) GetGroupCount() uint64 { return r.Cursor }
