package quorum

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// listing is one store's answer, sorted by key.
type listing struct {
	member     *member
	view       storerpc.View
	isCaughtUp bool
	report     storerpc.GroupReport
	objects    []storerpc.Listed
	nextRun    string           // unless it is "", the objects of this and later runs are incomplete
	removals   []object.Removal // of objects in the other stores' listings
}

// isVerified reports whether answers must include a store that holds each saved
// object. Two caught-up stores intersect every quorum. All three include the
// second holder if one has lost its disk, but only if their incarnations ran at
// the same time: otherwise A can answer from an empty disk and catch up, and B
// can then lose its disk and answer. Answers to an earlier request prove that.
func isVerified(caughtUpCount int, incarnations, earlierIncarnations []uint64) bool {
	isNew := func(incarnation uint64) bool { return !slices.Contains(earlierIncarnations, incarnation) }
	return caughtUpCount >= 2 || (len(incarnations) == GroupSize && !slices.ContainsFunc(incarnations, isNew))
}

func countCaughtUp(listings []listing) (count int) {
	for _, listing := range listings {
		if listing.isCaughtUp {
			count++
		}
	}
	return count
}

func getIncarnations(listings []listing) (incarnations []uint64) {
	for _, listing := range listings {
		incarnations = append(incarnations, listing.view.Own)
	}
	return incarnations
}

// alignListings cuts all listings at the first run that is incomplete in any, and returns its name or "".
func alignListings(groups ...[]listing) (nextRun string) {
	for _, answer := range slices.Concat(groups...) {
		nextRun = min(cmp.Or(nextRun, answer.nextRun), cmp.Or(answer.nextRun, nextRun))
	}
	for _, listings := range groups {
		for index := 0; index < len(listings) && nextRun != ""; index++ {
			answer := &listings[index]
			count := sort.Search(len(answer.objects), func(index int) bool { return answer.objects[index].Run >= nextRun })
			answer.objects, answer.nextRun = answer.objects[:count], nextRun
		}
	}
	return nextRun
}

// reportedCopy is an object as one store listed it.
type reportedCopy struct {
	*storerpc.Listed
	source *listing
}

// mergeListings appends to merged the union of the listings of one group, sorted by key, without removed objects.
func mergeListings(merged []Object, listings []listing, isQuorum func(first, second storerpc.View) bool) []Object {
	confirmed, disputed := mergeRemovals(listings)
	merged = slices.Grow(merged, len(listings[0].objects))
	offsets := make([]int, len(listings))
	var copies []reportedCopy
	for {
		copies = copies[:0]
		for index := range listings {
			if source := &listings[index]; offsets[index] < len(source.objects) {
				next := reportedCopy{&source.objects[offsets[index]], source}
				if len(copies) > 0 && next.Compare(copies[0].Key) < 0 {
					copies = copies[:0]
				}
				if len(copies) == 0 || next.Key == copies[0].Key {
					copies = append(copies, next)
				}
			}
		}
		if len(copies) == 0 {
			return merged
		}
		for index := range listings {
			if slices.ContainsFunc(copies, func(c reportedCopy) bool { return c.source == &listings[index] }) {
				offsets[index]++
			}
		}
		next := mergeCopies(copies, isQuorum)
		isCovered := func(removals object.Removals) bool {
			return len(removals) > 0 && removals.Covers(next.GetFingerprint(), next.Length)
		}
		if next.isDisputed = isCovered(disputed); !isCovered(confirmed) && (!next.isDisputed || next.Kind.NeedsApproval()) {
			merged = append(merged, next)
		}
	}
}

// mergeCopies selects the longest copy of a stream. Copies of another kind
// differ only if two writers conflicted, and then the majority wins.
func mergeCopies(copies []reportedCopy, isQuorum func(first, second storerpc.View) bool) Object {
	countEqual := func(candidate reportedCopy) (count int) {
		for _, other := range copies {
			if candidate.Kind != object.KindStream && other.Position == candidate.Position {
				count++
			}
		}
		return count
	}
	selected := slices.MaxFunc(copies, func(a, b reportedCopy) int {
		return cmp.Or(cmp.Compare(countEqual(a), countEqual(b)), cmp.Compare(a.Size, b.Size), bytes.Compare(a.Head[:], b.Head[:]))
	})
	merged := Object{Info: selected.Info}
	copies = slices.DeleteFunc(copies, func(c reportedCopy) bool { return c.Position != selected.Position })
	for index, holder := range copies {
		if !merged.hasData && holder.HasData && (Position{}).Advance(object.Entry{Data: holder.Data, IsFinal: true}) == merged.Position {
			merged.Data, merged.hasData = holder.Data, true
		}
		for _, other := range copies[:index] {
			merged.isSaved = merged.isSaved || isQuorum(holder.source.view, other.source.view)
		}
	}
	return merged
}

// buildRuns divides the objects of all groups into runs.
func buildRuns(objects []Object, isVerified bool) []*Run {
	compare := func(a, b Object) int { return cmp.Or(a.Compare(b.Key), cmp.Compare(a.Size, b.Size)) }
	if !slices.IsSortedFunc(objects, compare) {
		slices.SortStableFunc(objects, compare)
	}
	var runs []*Run
	for len(objects) > 0 {
		run, count := &Run{Name: objects[0].Run, IsVerified: isVerified}, 0
		for ; count < len(objects) && objects[count].Run == run.Name; count++ {
			run.addObject(objects[count])
		}
		run.objects, objects = objects[:count:count], objects[count:]
		runs = append(runs, run)
	}
	return runs
}

// addObject adds the next object in key order to the exported fields. Of objects with
// one name, in several generations or groups, they show the last, or the longest stream.
func (r *Run) addObject(listed Object) {
	appendLatest := func(objects []Object) []Object {
		if last := len(objects) - 1; last >= 0 && objects[last].Name == listed.Name {
			if listed.Kind == object.KindStream && objects[last].Length > listed.Length {
				return objects
			}
			objects = objects[:last]
		}
		return append(objects, listed)
	}
	r.IsVerified = r.IsVerified && !listed.isDisputed
	switch listed.Kind {
	case object.KindStream:
		r.Streams = appendLatest(r.Streams)
	case object.KindRecord:
		r.Records = appendLatest(r.Records)
	case object.KindDerived:
		r.Derived = appendLatest(r.Derived)
	case object.KindPin:
		r.IsPinned = true
	}
}
