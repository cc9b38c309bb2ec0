package quorum

import (
	"errors"
	"sort"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// Limits on what a writer has in flight to one store.
const (
	maxRequestSize      = 256 << 10 // exceeded only by a single segment
	maxRequestsInFlight = 16
)

// window is the replication state of one stream. It has no I/O or clock:
// StreamWriter sends what takeRequest returns and reports each outcome.
type window struct {
	key      object.Key
	isQuorum func(first, second storerpc.View) bool
	base     Position // before entries[0]
	entries  []windowEntry
	saved    Position
	replicas [GroupSize]replica
	// isRemovalFinal keeps a removed stream from being written again in the next generation.
	isRemovalFinal bool
	// incarnations has that of each store's latest confirmation, or 0.
	incarnations [GroupSize]uint64
	// restartCount counts the changes of incarnations while base is the start of the stream.
	restartCount int
}

type windowEntry struct {
	encoded []byte
	end     Position
}

// replica is the progress of one store.
type replica struct {
	sentLength      uint64
	confirmedLength uint64
	view            storerpc.View // of the confirmation of confirmedLength
	requestCount    int           // in flight in this epoch
	epoch           int           // responses to earlier epochs are ignored
	isProbing       bool          // send one empty append, to learn the store's position
	isPaused        bool          // until resumeReplica
	failure         error
	hasLostPrefix   bool // in its latest response the store was caught up, and lacked segments before the window
}

// attempt identifies a request when its outcome arrives.
type attempt struct {
	index     int
	epoch     int
	endLength uint64
}

func (w *window) getPosition(length uint64) Position {
	if length <= w.base.Length {
		return w.base
	}
	return w.entries[length-w.base.Length-1].end
}

// getLengthAt returns the length of the last position in the window that is not past size.
func (w *window) getLengthAt(size uint64) uint64 {
	return w.base.Length + uint64(sort.Search(len(w.entries), func(index int) bool { return w.entries[index].end.Size > size }))
}

func (w *window) getEnd() Position { return w.getPosition(w.base.Length + uint64(len(w.entries))) }

// hasRequest reports whether something is to be sent to a store.
func (w *window) hasRequest(index int) bool {
	switch replica := &w.replicas[index]; {
	case replica.isPaused, replica.requestCount >= maxRequestsInFlight:
		return false
	case replica.isProbing:
		return replica.requestCount == 0
	default:
		return max(replica.sentLength, w.base.Length) < w.base.Length+uint64(len(w.entries))
	}
}

// takeRequest returns the next append for a store for which hasRequest holds.
func (w *window) takeRequest(index int) (from Position, entries []windowEntry, sent attempt) {
	replica := &w.replicas[index]
	replica.sentLength = max(replica.sentLength, w.base.Length)
	from, unsent := w.getPosition(replica.sentLength), w.entries[replica.sentLength-w.base.Length:]
	count := 0
	for !replica.isProbing && count < len(unsent) && (count == 0 || unsent[count].end.Size-from.Size <= maxRequestSize) {
		count++
	}
	replica.sentLength += uint64(count)
	replica.requestCount++
	return from, unsent[:count], attempt{index: index, epoch: replica.epoch, endLength: replica.sentLength}
}

// handleOutcome applies a response or its absence. It returns the stores that
// it paused, and an error if the stream can never be saved.
func (w *window) handleOutcome(sent attempt, response *storerpc.Response, err error) (paused []int, fatal error) {
	replica := &w.replicas[sent.index]
	if sent.epoch != replica.epoch {
		return nil, nil
	}
	replica.requestCount--
	replica.failure = err
	replica.hasLostPrefix = false
	if err == nil {
		if earlier := w.incarnations[sent.index]; w.base.Length == 0 && earlier != 0 && earlier != response.View.Own {
			w.restartCount++
		}
		w.incarnations[sent.index] = response.View.Own
		if replica.isProbing { // the store may have fetched more from its peers
			replica.sentLength = max(replica.sentLength, w.getLengthAt(response.Size))
		}
		replica.isProbing = replica.isProbing && replica.sentLength > sent.endLength && replica.sentLength == w.getEnd().Length
		if sent.endLength >= replica.confirmedLength { // responses may come in any order
			replica.confirmedLength, replica.view = sent.endLength, response.View
		}
		return w.advanceSaved(), nil
	}
	if errors.Is(err, ErrRemoved) {
		if w.saved.Length > 0 || w.isRemovalFinal {
			return nil, err
		}
		w.key.Generation++
		for index := range w.replicas {
			w.replicas[index].restartAt(0)
		}
		return nil, nil
	}
	if errors.Is(err, storerpc.CodeBehind) && response.Size >= w.base.Size {
		replica.restartAt(w.getLengthAt(response.Size))
		return nil, nil
	}
	// The store is unreachable, or lacks saved segments that only its peers still have.
	replica.restartAt(replica.sentLength)
	replica.isProbing, replica.isPaused = true, true
	replica.hasLostPrefix = errors.Is(err, storerpc.CodeBehind) && response.IsCaughtUp
	if w.replicas[0].hasLostPrefix && w.replicas[1].hasLostPrefix && w.replicas[2].hasLostPrefix {
		return nil, ErrStreamLost
	}
	for index := range w.replicas { // a store that had confirmed everything is asked again, since it may have lost it too
		if other := &w.replicas[index]; replica.hasLostPrefix && other.requestCount == 0 && other.confirmedLength > w.saved.Length {
			other.isProbing = true
		}
	}
	if isPermanent(err) && (isPermanent(w.replicas[(sent.index+1)%GroupSize].failure) || isPermanent(w.replicas[(sent.index+2)%GroupSize].failure)) {
		return nil, err
	}
	return []int{sent.index}, nil
}

func (r *replica) restartAt(length uint64) {
	*r = replica{sentLength: length, epoch: r.epoch + 1, failure: r.failure, isPaused: r.isPaused}
}

func (w *window) resumeReplica(index int) { w.replicas[index].isPaused = false }

// advanceSaved moves saved to the longest prefix with a quorum. Stores that
// confirmed more, with views that do not match, are paused and then asked again.
func (w *window) advanceSaved() (paused []int) {
	for index, first := range w.replicas {
		second := w.replicas[(index+1)%GroupSize]
		if length := min(first.confirmedLength, second.confirmedLength); length > w.saved.Length && w.isQuorum(first.view, second.view) {
			w.saved = w.getPosition(length)
		}
	}
	var ahead []int
	for index, replica := range w.replicas {
		if replica.confirmedLength > w.saved.Length {
			ahead = append(ahead, index)
		}
	}
	if len(ahead) < 2 {
		return nil
	}
	for _, index := range ahead {
		if replica := &w.replicas[index]; replica.requestCount == 0 && !replica.isPaused {
			replica.isProbing, replica.isPaused = true, true
			paused = append(paused, index)
		}
	}
	return paused
}

// trimEntries drops the saved entries that all stores have, and the oldest of
// the others beyond retainLimit bytes. It returns the size of those that remain.
func (w *window) trimEntries(retainLimit uint64) uint64 {
	heldByAll := min(w.saved.Length, w.replicas[0].confirmedLength, w.replicas[1].confirmedLength, w.replicas[2].confirmedLength)
	count := 0
	for w.base.Length < heldByAll || w.saved.Size-w.base.Size > retainLimit {
		w.base = w.entries[count].end
		count++
	}
	if clear(w.entries[:count]); count == len(w.entries) {
		w.entries = w.entries[:0] // keeps the capacity
	} else {
		w.entries = w.entries[count:]
	}
	return w.saved.Size - w.base.Size
}
