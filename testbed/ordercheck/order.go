package ordercheck

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
)

// verdict is the truth about the claim that one request took effect before another.
type verdict int

// The verdicts of several pairs of effects combine to the greatest.
const (
	noConflict verdict = iota
	wrong
	unknown
	right
)

func compareIntervals(from, to Interval) verdict {
	switch {
	case from.Last < to.First:
		return right
	case to.Last < from.First:
		return wrong
	}
	return unknown
}

func (w *Write) getInterval() Interval { return Interval{w.Tick, w.Tick} }

// compareConflicts judges only the effects of from and to that do not commute.
func compareConflicts(from, to *Request) verdict {
	result := noConflict
	for index := range to.Writes {
		write := &to.Writes[index]
		for _, other := range from.Writes {
			if other.Table == write.Table && other.ID == write.ID {
				result = max(result, compareIntervals(other.getInterval(), write.getInterval()))
			}
		}
		result = max(result, compareReads(from, write, func(read Interval) verdict { return compareIntervals(read, write.getInterval()) }))
	}
	for index := range from.Writes {
		write := &from.Writes[index]
		result = max(result, compareReads(to, write, func(read Interval) verdict { return compareIntervals(write.getInterval(), read) }))
	}
	for _, first := range from.Reads {
		for _, second := range to.Reads {
			if first.IsLock && second.IsLock && first.Table == second.Table && first.Where[idColumn][0] == second.Where[idColumn][0] {
				result = max(result, compareIntervals(first.Interval, second.Interval))
			}
		}
	}
	return result
}

// compareReads judges the reads of request that conflict with write. A lock on the row decides alone.
func compareReads(request *Request, write *Write, compare func(Interval) verdict) verdict {
	result := noConflict
	for _, read := range request.Reads {
		if !read.conflictsWith(write) {
			continue
		}
		if read.IsLock {
			return compare(read.Interval)
		}
		result = max(result, compare(read.Interval))
	}
	return result
}

type orderingType int

const (
	writeRead orderingType = iota
	writeWrite
	readWrite
	// staleReadWrite is a read from a replica or a cache, and an earlier write that it missed. Together with
	// program order these form cycles, so graph.statesMissedWrite counts too.
	staleReadWrite
	orderingTypeCount
)

var orderingNames = [orderingTypeCount]string{"write-read", "write-write", "read-write", "stale read-write"}

// ordering says that request from precedes request to, which is of another actor and conflicts with it.
type ordering struct {
	from, to int
	class    orderingType
}

// version is a write and the index of its request.
type version struct {
	*Write
	request int
}

// orderingSet holds the true orderings of a recording.
type orderingSet struct {
	truth        *Truth
	kinds        map[ordering]string // the kind of the reading statement, or of the later write
	unknownPairs map[[2]int]bool
}

// findOrderings returns the direct conflicts: consecutive writes of a row, and for each read the
// writes that it observed and the ones that replaced those.
func findOrderings(truth *Truth) *orderingSet {
	set := &orderingSet{truth: truth, kinds: map[ordering]string{}, unknownPairs: map[[2]int]bool{}}
	tables := listHistories(truth)
	selectors, readers := map[string]Selector{}, map[string][]reader{}
	for index := range truth.Requests {
		request := &truth.Requests[index]
		for readIndex, read := range request.Reads {
			if read.IsFromSnapshot {
				continue
			}
			for _, selector := range splitByID(read.Selector) {
				name := fmt.Sprint(selector)
				selectors[name], readers[name] = selector, append(readers[name], reader{&request.Reads[readIndex], index})
			}
		}
	}
	for _, rows := range tables {
		for _, history := range rows {
			for index := 1; index < len(history); index++ {
				set.addOrdering(history[index-1].request, history[index].request, writeWrite, history[index].Kind)
			}
		}
	}
	for name, selector := range selectors {
		rows := tables[selector.Table]
		if ids, hasID := selector.Where[idColumn]; hasID {
			rows = map[string][]version{ids[0]: rows[ids[0]]}
		}
		for _, conflicts := range set.listConflictsByActor(selector, rows) {
			for _, reader := range readers[name] {
				set.addRead(reader, conflicts)
			}
		}
	}
	return set
}

// listHistories returns the versions of each row in order, by table and ID.
func listHistories(truth *Truth) map[string]map[string][]version {
	tables := map[string]map[string][]version{}
	for index, request := range truth.Requests {
		for writeIndex := range request.Writes {
			write := &request.Writes[writeIndex]
			if tables[write.Table] == nil {
				tables[write.Table] = map[string][]version{}
			}
			tables[write.Table][write.ID] = append(tables[write.Table][write.ID], version{write, index})
		}
	}
	for _, rows := range tables {
		for _, history := range rows {
			slices.SortStableFunc(history, compareVersions)
		}
	}
	return tables
}

func compareVersions(a, b version) int { return cmp.Compare(a.Tick, b.Tick) }

// splitByID returns one selector for each listed row, so that lists with a common row share its history.
func splitByID(selector Selector) []Selector {
	ids := selector.Where[idColumn]
	if len(ids) < 2 {
		return []Selector{selector}
	}
	parts := make([]Selector, len(ids))
	for index, id := range ids {
		parts[index] = selector
		parts[index].Where = maps.Clone(selector.Where)
		parts[index].Where[idColumn] = []string{id}
	}
	return parts
}

type reader struct {
	*Read
	request int
}

// conflict is a write that a selector depends on, with the ticks of its row's previous and next one.
type conflict struct {
	version
	previousTick, nextTick int64
}

func (s *orderingSet) listConflictsByActor(selector Selector, rows map[string][]version) [][]conflict {
	byActor := make([][]conflict, s.truth.ActorCount)
	for _, history := range rows {
		history = slices.DeleteFunc(slices.Clone(history), func(v version) bool { return !selector.conflictsWith(v.Write) })
		for index, version := range history {
			entry := conflict{version: version, nextTick: math.MaxInt64}
			if index > 0 {
				entry.previousTick = history[index-1].Tick
			}
			if index+1 < len(history) {
				entry.nextTick = history[index+1].Tick
			}
			actor := s.truth.Requests[version.request].Actor
			byActor[actor] = append(byActor[actor], entry)
		}
	}
	for actor, conflicts := range byActor {
		slices.SortFunc(conflicts, func(a, b conflict) int { return compareVersions(a.version, b.version) })
		byActor[actor] = nil
		for _, entry := range conflicts { // One request that writes several rows is one conflict.
			if last := len(byActor[actor]) - 1; last >= 0 && byActor[actor][last].request == entry.request {
				merged := &byActor[actor][last]
				merged.previousTick, merged.nextTick = min(merged.previousTick, entry.previousTick), max(merged.nextTick, entry.nextTick)
			} else {
				byActor[actor] = append(byActor[actor], entry)
			}
		}
	}
	return byActor
}

// addRead orders a read against the nearest conflicting writes of one actor. Program order implies the rest.
func (s *orderingSet) addRead(read reader, conflicts []conflict) {
	index := sort.Search(len(conflicts), func(index int) bool { return conflicts[index].Tick >= read.First })
	if index > 0 {
		if observed := conflicts[index-1]; observed.nextTick >= read.First {
			class := writeRead
			if read.IsLock {
				class = writeWrite
			}
			s.addOrdering(observed.request, read.request, class, read.Kind)
		}
	}
	for ; index < len(conflicts) && conflicts[index].Tick <= read.Last; index++ {
		writer, reader := &s.truth.Requests[conflicts[index].request], &s.truth.Requests[read.request]
		if writer.Actor != reader.Actor && compareConflicts(writer, reader) == unknown {
			s.unknownPairs[[2]int{conflicts[index].request, read.request}] = true
		}
	}
	if index < len(conflicts) && conflicts[index].previousTick <= read.Last && !read.IsLock {
		class := readWrite
		if request := &s.truth.Requests[read.request]; request.IsFromCopy && conflicts[index].Tick < request.Last {
			class = staleReadWrite
		}
		s.addOrdering(read.request, conflicts[index].request, class, read.Kind)
	}
}

func (s *orderingSet) addOrdering(from, to int, class orderingType, kind string) {
	if s.truth.Requests[from].Actor != s.truth.Requests[to].Actor {
		key := ordering{from, to, class}
		s.kinds[key] = max(s.kinds[key], kind) // independent of the order of map iteration
	}
}
