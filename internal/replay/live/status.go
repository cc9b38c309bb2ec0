package live

import (
	"bytes"
	"cmp"
	"maps"
	"path"
	"slices"
	"strconv"

	"reprise/internal/analysis/protocol"
)

// The status of an HTTP write says more than a decoder may claim of every server. Where writes
// overlapped, this file uses it to choose an order that gives the recorded replies, in place of a guess:
//
//   - Objects that the server numbered are created in the order of their numbers.
//   - If the server answers 201 to a PUT that creates, any other PUT has found its key; see register.go.
//   - A write whose If-Match held precedes a write that is not known to have made that tag.

func (e *effect) isHTTP() bool { return bytes.HasPrefix(e.Reply, []byte("HTTP/1.")) }

func (e *effect) isPut() bool { return bytes.HasPrefix(e.Sent, []byte("PUT ")) }

func hasCreatingPut(effects []*effect) bool {
	return slices.ContainsFunc(effects, func(current *effect) bool { return current.isPut() && current.isCreation() })
}

// getReplacedValue returns what the status of a write says about its key before it. reportsCreations is the result of hasCreatingPut.
func (e *effect) getReplacedValue(reportsCreations bool) protocol.Value {
	if reportsCreations && e.isHTTP() && (e.isPut() || e.writes[0].Kind == protocol.KindDelete) {
		return protocol.NewExistence(!e.isCreation())
	}
	return protocol.Value{}
}

// isCreation reports whether the effect is an HTTP request that was answered with 201.
func (e *effect) isCreation() bool {
	const statusOffset = len("HTTP/1.1 ")
	return len(e.writes) > 0 && e.isHTTP() && bytes.HasPrefix(e.Reply[min(statusOffset, len(e.Reply)):], []byte("201"))
}

// precedesUnknownVersion reports whether the effect is a successful If-Match of a tag that other, a write, did not return.
func (e *effect) precedesUnknownVersion(other *effect) bool {
	index := slices.IndexFunc(e.writes, func(write protocol.Operation) bool { return write.Kind == protocol.KindCompareAndSet })
	return index >= 0 && e.isHTTP() && len(other.writes) > 0 && !slices.ContainsFunc(other.writes, func(write protocol.Operation) bool {
		return bytes.Equal(write.Value.Bytes, e.writes[index].Previous.Bytes)
	})
}

// orderCreations takes the effects of one route.
func orderCreations(effects []*effect) (dependencies []*dependency) {
	type creation struct {
		*effect
		collection string
		number     uint64
	}
	var creations []creation
	for _, current := range effects {
		if !current.isCreation() || !bytes.HasPrefix(current.Sent, []byte("POST ")) {
			continue
		}
		collection, name := path.Split(current.writes[0].FormatTarget())
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			creations = append(creations, creation{current, collection, number})
		}
	}
	slices.SortStableFunc(creations, func(first, second creation) int {
		return cmp.Or(cmp.Compare(first.collection, second.collection), cmp.Compare(first.number, second.number))
	})
	for index := 1; index < len(creations); index++ {
		if first, second := creations[index-1], creations[index]; first.collection == second.collection && !second.getReplyTime().Before(first.SendTime) {
			dependencies = append(dependencies, &dependency{from: first.effect, to: second.effect, strength: strengthDeduction})
		}
	}
	return dependencies
}

// orderReplacements takes the effects of one route.
func orderReplacements(effects []*effect) (dependencies []*dependency) {
	writers := map[string][]*effect{}
	for _, current := range effects {
		if len(current.writes) > 0 && current.isHTTP() {
			writers[string(current.writes[0].Key)] = append(writers[string(current.writes[0].Key)], current)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(writers)) {
		ofKey := sortByTime(writers[key])
		for _, second := range ofKey {
			for _, first := range listNeighbors(ofKey, second) {
				if first != second && first.overlapsEffect(second) && first.precedesUnknownVersion(second) {
					dependencies = append(dependencies, &dependency{from: first, to: second, strength: strengthPreference})
				}
			}
		}
	}
	return dependencies
}
