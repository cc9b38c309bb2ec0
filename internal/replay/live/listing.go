package live

import (
	"bytes"
	"net/url"
	"path"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// Inference orders requests by the values that they return, but a listing also depends on what it
// leaves out. In place of a guess, one that lacks a key follows an overlapping write that takes the
// key out of it, and precedes one that may put it in.

// maxNeighborCount bounds the writes that are examined on each side of a listing.
const maxNeighborCount = 64

// listing is a wide read.
type listing struct {
	footprint protocol.Operation
	foundKeys map[string]bool
	// filters is the query of its URL. A parameter that is named like a field is taken to select by it.
	filters url.Values
}

// addListings keeps what orderListings and orderCreations need of a request.
func (e *effect) addListings(request *protocol.Request) {
	for index := range request.Operations {
		switch operation := &request.Operations[index]; {
		case !operation.IsWide() && (operation.Kind.IsMutation() || len(e.writes) > 0 && bytes.Equal(operation.Key, e.writes[len(e.writes)-1].Key)):
			e.writes = append(e.writes, operation.Clone())
		case operation.Kind == protocol.KindRead && operation.IsWide() && e.listing == nil && operation.Rejection == protocol.RejectionNone:
			e.listing = &listing{footprint: operation.Clone(), foundKeys: map[string]bool{}}
		}
	}
	if e.listing == nil {
		return
	}
	for index := range request.Operations {
		if operation := &request.Operations[index]; !operation.IsWide() {
			e.listing.foundKeys[string(operation.Key)] = true
		}
	}
	if parsed, err := url.Parse(string(request.Operations[0].Key)); err == nil && e.listing.footprint.Extent == protocol.ExtentSubtree {
		e.listing.filters = parsed.Query()
	}
}

func (e *effect) getReplyTime() time.Time { return e.SendTime.Add(e.recordedDuration) }

func formatParameter(value protocol.Value) string { return string(bytes.Trim(value.Bytes, `"`)) }

// fieldHistories has, by key and field, the values that writers set or found. It has nil where one may be missing.
type fieldHistories map[[2]string]map[string]bool

// collectHistories takes the writers in order of time.
func collectHistories(writers []*effect) fieldHistories {
	histories := fieldHistories{}
	for _, writer := range writers {
		for _, operation := range writer.writes {
			name := [2]string{string(operation.Key), string(operation.Field)}
			if _, isSeen := histories[name]; !isSeen && (operation.Kind == protocol.KindRead || writer.isCreation()) {
				histories[name] = map[string]bool{}
			} else if !isSeen {
				histories[name] = nil // it had a value before
			}
			if operation.Value.State != protocol.StateKnown {
				histories[name] = nil
			} else if histories[name] != nil && len(operation.Field) > 0 {
				histories[name][formatParameter(operation.Value)] = true
			}
		}
	}
	return histories
}

// excludesKey reports whether a filter rules out the key at all times, so that no write of it matters.
func (l *listing) excludesKey(key string, histories fieldHistories) bool {
	for field, accepted := range l.filters {
		values := histories[[2]string{key, field}]
		if field == "id" && !slices.Contains(accepted, path.Base(key)) || values != nil && !slices.ContainsFunc(accepted, func(value string) bool { return values[value] }) {
			return true
		}
	}
	return false
}

// findOrder returns -1 if the listing should precede the writes of one request, 1 if it should follow them, and 0 if they make no difference.
func (l *listing) findOrder(writer *effect, histories fieldHistories) (order int) {
	for index := range writer.writes {
		write := &writer.writes[index]
		if l.foundKeys[string(write.Key)] || !protocol.MayOverlap(&l.footprint, write) || l.excludesKey(string(write.Key), histories) {
			continue
		}
		accepted, isFiltered := l.filters[string(write.Field)]
		switch {
		case write.Kind == protocol.KindDelete && len(write.Field) == 0:
			return 1
		case isFiltered && write.Value.State == protocol.StateKnown && !slices.Contains(accepted, formatParameter(write.Value)):
			if write.Kind == protocol.KindRead || writer.isCreation() { // the key was not in the listing before either
				return 0
			}
			order = 1
		case order > 0 || write.Kind == protocol.KindRead:
		case isFiltered || len(write.Field) == 0 || getFoundState(write) == protocol.StateAbsent:
			order = -1
		}
	}
	return order
}

// omitsWrites reports whether there is a listing, and it shows none of the keys that writer wrote.
func (l *listing) omitsWrites(writer *effect) bool {
	return l != nil && len(writer.writes) > 0 && !slices.ContainsFunc(writer.writes, func(write protocol.Operation) bool {
		isNumbering := write.Kind == protocol.KindCounter && writer.isCreation() // on the collection's own key
		return l.foundKeys[string(write.Key)] && !isNumbering
	})
}

// orderListings takes the effects of one route. It includes the writes that did not overlap a
// listing, since the guess that it replaces may be all that orders them.
func orderListings(effects []*effect) (dependencies []*dependency) {
	writers := slices.DeleteFunc(sortByTime(effects), func(current *effect) bool { return len(current.writes) == 0 || !current.hasReply })
	histories := collectHistories(writers)
	for _, reader := range effects {
		if reader.listing == nil || reader.mayBeStale {
			continue
		}
		preference := strengthPreference
		if len(reader.listing.footprint.Key) == 0 { // it hardly depends on every key
			preference = strengthWeakPreference
		}
		for _, writer := range listNeighbors(writers, reader) {
			switch order := reader.listing.findOrder(writer, histories); {
			case order == 0 || writer == reader:
			case writer.getReplyTime().Before(reader.SendTime):
				dependencies = append(dependencies, &dependency{from: writer, to: reader, strength: strengthDeduction})
			case reader.getReplyTime().Before(writer.SendTime):
				dependencies = append(dependencies, &dependency{from: reader, to: writer, strength: strengthDeduction})
			case order > 0:
				dependencies = append(dependencies, &dependency{from: writer, to: reader, strength: preference})
			default:
				dependencies = append(dependencies, &dependency{from: reader, to: writer, strength: preference})
			}
		}
	}
	return dependencies
}

func (e *effect) overlapsEffect(other *effect) bool {
	return !e.getReplyTime().Before(other.SendTime) && !other.getReplyTime().Before(e.SendTime)
}

// sortByTime returns a copy of effects in the order of their sends.
func sortByTime(effects []*effect) []*effect {
	return slices.SortedStableFunc(slices.Values(effects), func(first, second *effect) int { return first.SendTime.Compare(second.SendTime) })
}

// listNeighbors returns those of the sorted effects that were sent closest to center.
func listNeighbors(sorted []*effect, center *effect) []*effect {
	middle, _ := slices.BinarySearchFunc(sorted, center.SendTime, func(other *effect, time time.Time) int { return other.SendTime.Compare(time) })
	return sorted[max(middle-maxNeighborCount, 0):min(middle+maxNeighborCount, len(sorted))]
}
