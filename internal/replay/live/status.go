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
//   - If the server answers 201 to a PUT that creates, any other PUT precedes a DELETE of its key.
//   - A write whose If-Match held precedes a write that is not known to have made that tag.

// isCreation reports whether the effect is an HTTP request that was answered with 201.
func (e *effect) isCreation() bool {
	const statusOffset = len("HTTP/1.1 ")
	return len(e.writes) > 0 && bytes.HasPrefix(e.Reply, []byte("HTTP/1.")) && bytes.HasPrefix(e.Reply[min(statusOffset, len(e.Reply)):], []byte("201"))
}

// precedesUnknownVersion reports whether the effect is a successful If-Match of a tag that other, a write, did not return.
func (e *effect) precedesUnknownVersion(other *effect) bool {
	index := slices.IndexFunc(e.writes, func(write protocol.Operation) bool { return write.Kind == protocol.KindCompareAndSet })
	return index >= 0 && bytes.HasPrefix(e.Reply, []byte("HTTP/1.")) && len(other.writes) > 0 && !slices.ContainsFunc(other.writes, func(write protocol.Operation) bool {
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
	isPut := func(current *effect) bool { return bytes.HasPrefix(current.Sent, []byte("PUT ")) }
	reportsCreations := slices.ContainsFunc(effects, func(current *effect) bool { return isPut(current) && current.isCreation() })
	writers := map[string][]*effect{}
	for _, current := range effects {
		if len(current.writes) > 0 && bytes.HasPrefix(current.Reply, []byte("HTTP/1.")) {
			writers[string(current.writes[0].Key)] = append(writers[string(current.writes[0].Key)], current)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(writers)) {
		ofKey := sortByTime(writers[key])
		for _, second := range ofKey {
			neighbors := listNeighbors(ofKey, second)
			for _, first := range neighbors {
				mayLieBetween := func(other *effect) bool { // the key may have been created anew
					return other.isCreation() && !other.getReplyTime().Before(second.SendTime) && !first.getReplyTime().Before(other.SendTime)
				}
				switch {
				case first == second || !first.overlapsEffect(second):
				case first.precedesUnknownVersion(second):
					dependencies = append(dependencies, &dependency{from: first, to: second, strength: strengthPreference})
				case reportsCreations && isPut(first) && !first.isCreation() && second.writes[0].Kind == protocol.KindDelete && !slices.ContainsFunc(neighbors, mayLieBetween):
					dependencies = append(dependencies, &dependency{from: first, to: second, strength: strengthDeduction})
				}
			}
		}
	}
	return dependencies
}
