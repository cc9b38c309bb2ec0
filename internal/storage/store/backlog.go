package store

import (
	"cmp"
	"slices"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// The phases of an anti-entropy pass.
const (
	phaseRemovals = iota
	phaseIntents
	phaseData
	phaseBlobs
	phaseCount
)

func getPhase(kind object.Kind) int {
	switch kind {
	case object.KindTombstone, object.KindRevocation, object.KindGroupList:
		return phaseRemovals
	case object.KindPin, object.KindExpiry:
		return phaseIntents
	case object.KindBlob:
		return phaseBlobs
	default:
		return phaseData
	}
}

// backlog is the catch-up state for one peer: what it has and this store lacks.
// It has no I/O and no clock.
type backlog struct {
	incarnation uint64 // of the peer, to which cursor refers
	cursor      uint64
	// isResuming says that incarnation may have ended, and that no item has been listed from cursor yet.
	isResuming bool
	isListed   bool // the peer's changes have been read to their end once
	// checkBlobs is set when a link or blob has changed on the peer.
	checkBlobs bool
	items      map[object.Key]*backlogItem
}

type backlogItem struct {
	object.Info // the peer's copy; the position is zero for a blob
	// requiredSize is how much of the object catch-up needs, or 0.
	requiredSize uint64
	pageCursor   uint64 // from which it was last listed
	dueTime      time.Time
	dueSize      uint64 // the size when dueTime was set, or 0 for the present size
	isAbandoned  bool   // the peer cannot supply it
	// A tombstone that the other peer has not confirmed waits for disputeDelay, until disputeEndTime.
	disputeDelay   time.Duration
	disputeEndTime time.Time
}

// acceptPage adds a page of the peer's changes. It refuses the page if the peer
// did not know this store's incarnation when it made it: until then the peer's
// confirmations can still pair with those of the previous incarnation, and
// catch-up would miss such writes.
func (b *backlog) acceptPage(own storerpc.View, page *storerpc.Response, isLacking func(object.Info) bool) bool {
	if page.View.Own != b.incarnation && !b.isResuming && b.cursor > 0 {
		b.resumeAt(b.getSafeCursor())
		return false
	}
	if !page.View.Recognizes(own) {
		return false
	}
	if page.View.Own != b.incarnation {
		b.resumeAt(changeCursor{Incarnation: page.View.Own})
	}
	b.isResuming = false
	for _, listed := range page.Objects {
		b.checkBlobs = b.checkBlobs || listed.Kind == object.KindLink || listed.Kind == object.KindBlob
		if listed.Kind != object.KindBlob && isLacking(listed.Info) {
			b.addItem(listed.Info, !b.isListed).pageCursor = b.cursor
		}
	}
	b.cursor, b.isListed = page.Cursor, b.isListed || !page.HasMore
	return true
}

// resumeAt drops the items, and continues from a cursor before which nothing is lacking.
func (b *backlog) resumeAt(cursor changeCursor) {
	*b = backlog{incarnation: cursor.Incarnation, cursor: cursor.Sequence, isResuming: true, checkBlobs: true, items: map[object.Key]*backlogItem{}}
}

// getSafeCursor returns a cursor for resumeAt. Missing blobs are found through the links.
func (b *backlog) getSafeCursor() changeCursor {
	safe := changeCursor{Incarnation: b.incarnation, Sequence: b.cursor}
	for _, item := range b.items {
		if item.Kind != object.KindBlob {
			safe.Sequence = min(safe.Sequence, item.pageCursor)
		}
	}
	return safe
}

func (b *backlog) addItem(info object.Info, isRequired bool) *backlogItem {
	item := b.items[info.Key]
	if item == nil {
		item = &backlogItem{}
		b.items[info.Key] = item
	}
	if item.Info = info; isRequired {
		item.requiredSize = max(info.Size, 1)
	}
	return item
}

// addMissingBlobs queues the blobs that local links name and this store lacks.
// Copying only those keeps a blob that one store has deleted from coming back.
func (b *backlog) addMissingBlobs(getMissingBlobs func() []object.Hash, isCatchingUp bool) {
	if !b.checkBlobs {
		return
	}
	for _, hash := range getMissingBlobs() {
		b.addItem(object.Info{Key: object.GetBlobKey(hash)}, isCatchingUp)
	}
	// A link that is still queued may name more.
	b.checkBlobs = false
	for key := range b.items {
		b.checkBlobs = b.checkBlobs || key.Kind == object.KindLink
	}
}

// takeDue returns the items of a phase that a writer has requested, then those that
// catch-up needs or that have been queued for one antiEntropyInterval.
func (b *backlog) takeDue(phase int, requested map[object.Key]struct{}, now time.Time) []*backlogItem {
	var urgent, due []*backlogItem
	for key, item := range b.items {
		if getPhase(key.Kind) != phase || item.disputeEndTime.After(now) {
			continue
		}
		_, isRequested := requested[key]
		if isRequested || item.requiredSize > 0 || phase == phaseRemovals {
			item.dueTime, item.dueSize = now, 0
		} else if item.dueTime.IsZero() {
			item.dueTime, item.dueSize = now.Add(antiEntropyInterval), item.Size
		}
		if isRequested {
			urgent = append(urgent, item)
		} else if !item.dueTime.After(now) {
			due = append(due, item)
		}
	}
	// The oldest pages go first, since they hold back the cursor from which a restart resumes.
	slices.SortFunc(due, func(a, b *backlogItem) int { return cmp.Or(cmp.Compare(a.pageCursor, b.pageCursor), a.Compare(b.Key)) })
	return append(urgent, due...)
}

// getTarget returns the copy whose absence justifies a pull. A stream that has
// reached the size at which it was queued is only being written, not lagging.
func (i *backlogItem) getTarget() object.Info {
	target := i.Info
	if i.dueSize > 0 {
		target.Size = i.dueSize
	}
	return target
}

// dropSatisfied updates items after an attempt to pull them.
func (b *backlog) dropSatisfied(items []*backlogItem, isLacking func(object.Info) bool) {
	for _, item := range items {
		required := item.Info
		required.Size = item.requiredSize
		if item.isAbandoned && item.Kind == object.KindTombstone && item.requiredSize > 0 {
			b.isListed = false // it was merged into a later one, which catch-up needs instead
		}
		if item.isAbandoned || !isLacking(item.Info) {
			delete(b.items, item.Key)
		} else if !isLacking(required) {
			item.requiredSize = 0
		}
		if !isLacking(item.getTarget()) {
			item.dueTime, item.dueSize = time.Time{}, 0
		}
	}
}

// isComplete reports whether this store has everything that the peer had when it first listed its changes.
func (b *backlog) isComplete() bool {
	for _, item := range b.items {
		if item.requiredSize > 0 {
			return false
		}
	}
	return b.isListed
}
