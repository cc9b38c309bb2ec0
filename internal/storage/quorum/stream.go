package quorum

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// Saved segments are retained for a lagging store within these limits. A store
// that falls further behind fetches them from its peers.
const (
	maxClientRetainedBytes = 32 << 20
	minStreamRetainedBytes = 64 << 10
)

var errWriterClosed = errors.New("stream writer is closed")

// StreamWriter appends segments to one stream, of which it must be the only
// writer. It retries without limit and is safe for concurrent use.
type StreamWriter struct {
	client *Client
	saved  chan struct{}

	appendMutex sync.Mutex // lets Append hash a segment without holding mutex
	end         Position

	mutex sync.Mutex
	group *group // changes only before the first request
	// needsRoomCheck holds back all requests until the group is known not to be full.
	needsRoomCheck bool
	placementKey   object.Key // selects the group at that check
	window         window
	retryDelays    [GroupSize]time.Duration
	isScheduled    bool // with the group's sender
	retainedBytes  int64
	changed        chan struct{} // if not nil, closed when the saved position or err changes
	err            error
}

// OpenStream returns a writer that continues a stream at start: the zero
// Position for a new stream, or any position that was saved earlier. Appending
// segments that the stores already hold is harmless. OpenStream does no I/O.
// The name of an agent's stream gets its storerpc.GetOwnerPrefix.
func (c *Client) OpenStream(run, name string, start Position) (*StreamWriter, error) {
	key := object.Key{Run: run, Kind: object.KindStream, Name: c.ownerPrefix + name}
	if err := key.Validate(); err != nil {
		return nil, err
	}
	return c.newStreamWriter(c.selectGroup(key), key, start), nil
}

func (c *Client) newStreamWriter(group *group, key object.Key, start Position) *StreamWriter {
	return &StreamWriter{
		client: c, group: group, end: start,
		saved:  make(chan struct{}, 1),
		window: window{key: key, isQuorum: c.isQuorum, base: start, saved: start},
	}
}

// OpenUniqueStream is OpenStream at the zero Position, for a name that determines the
// stream's content. If that stream has been removed the writer fails with ErrRemoved,
// where one from OpenStream would write it again.
func (c *Client) OpenUniqueStream(run, name string) (*StreamWriter, error) {
	writer, err := c.OpenStream(run, name, Position{})
	if err == nil {
		writer.placementKey, writer.needsRoomCheck = writer.window.key, true
		if storerpc.IsGeneratedRunName(run) { // one group then does all the work for its only script
			writer.placementKey = object.Key{Run: run, Kind: object.KindRecord}
		}
		writer.group, writer.window.isRemovalFinal = selectGroupAmong(c.listGroupsWithRoom(), writer.placementKey), true
	}
	return writer, err
}

// OpenRegistrationStream is OpenUniqueStream in the group that has the run's links and records. The loss of any
// other group then leaves the registration of each script, and the loss of that one leaves events without their links.
func (c *Client) OpenRegistrationStream(run, name string) (*StreamWriter, error) {
	writer, err := c.OpenUniqueStream(run, name)
	if err == nil {
		writer.placementKey = object.Key{Run: run, Kind: object.KindRecord}
	}
	return writer, err
}

// Append copies a segment, starts to send it and returns the position after
// it. It never blocks, and holds the copy until it is saved, so the caller must
// bound GetUnsavedBytes. After ErrRemoved, ErrConflict, ErrDenied or ErrStreamLost
// the writer is unusable, and the unsaved segments need a new stream.
func (w *StreamWriter) Append(segment Segment) (Position, error) {
	if err := segment.Validate(); err != nil {
		return Position{}, err
	}
	segment.IsFinal = false
	w.appendMutex.Lock()
	defer w.appendMutex.Unlock()
	encoded, end := object.EncodeEntry(w.end, segment)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return Position{}, w.err
	}
	w.end = end
	w.window.entries = append(w.window.entries, windowEntry{encoded: encoded, end: end})
	if w.needsRoomCheck && len(w.window.entries) == 1 && !w.trySelectGroup() {
		go w.waitForGroupWithRoom()
	}
	w.scheduleRequests()
	return end, nil
}

// GetSaved returns the end of the saved prefix, and the error that ended the writer, if any.
func (w *StreamWriter) GetSaved() (Position, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.window.saved, w.err
}

// GetRestartCount returns how often a store has restarted between two confirmations while the writer retained all segments. Such a writer
// never returns ErrStreamLost: it sends them again, but not their blobs. The count rises before GetSaved includes that confirmation.
func (w *StreamWriter) GetRestartCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.window.restartCount
}

// GetNotifications returns a channel that is ready whenever the result of
// GetSaved has changed since the last receive.
func (w *StreamWriter) GetNotifications() <-chan struct{} { return w.saved }

// GetUnsavedBytes returns the encoded size of the segments that are not saved yet.
func (w *StreamWriter) GetUnsavedBytes() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.window.getEnd().Size - w.window.saved.Size
}

// WaitUntilSaved waits until the first length segments are saved.
func (w *StreamWriter) WaitUntilSaved(ctx context.Context, length uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.window.saved.Length < length {
		if w.err != nil {
			return w.err
		}
		if ctx.Err() != nil {
			failures := []error{stall.GetError(ctx)}
			for index, replica := range w.window.replicas {
				failures = append(failures, w.group.members[index].wrapError(replica.failure))
			}
			return newQuorumError(w.window.key, failures)
		}
		if w.changed == nil {
			w.changed = make(chan struct{})
		}
		changed := w.changed
		w.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		w.mutex.Lock()
	}
	return nil
}

// Close stops sending. Segments that are not saved yet may or may not become so.
func (w *StreamWriter) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.stopWithError(errWriterClosed)
}

func (w *StreamWriter) stopWithError(err error) {
	if w.err == nil {
		w.err = err
		w.client.retainedBytes.Add(-w.retainedBytes)
		w.notifyWaiters()
	}
}

func (w *StreamWriter) notifyWaiters() {
	if w.changed != nil {
		close(w.changed)
		w.changed = nil
	}
	select {
	case w.saved <- struct{}{}:
	default:
	}
}

func (w *StreamWriter) scheduleRequests() {
	if !w.needsRoomCheck && (w.window.hasRequest(0) || w.window.hasRequest(1) || w.window.hasRequest(2)) {
		w.group.sender.scheduleWriter(w)
	}
}

func (w *StreamWriter) handleOutcome(sent attempt, response *storerpc.Response, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return
	}
	savedLength := w.window.saved.Length
	paused, fatal := w.window.handleOutcome(sent, response, err)
	if fatal != nil {
		w.stopWithError(fmt.Errorf("append to %s: %w", w.window.key, fatal))
		return
	}
	if err == nil && len(paused) == 0 {
		w.retryDelays[sent.index] = 0
	}
	for _, index := range paused {
		w.retryDelays[index] = retry.GetNextDelay(w.retryDelays[index])
		time.AfterFunc(w.retryDelays[index], func() { w.resumeReplica(index) })
	}
	available := maxClientRetainedBytes - (w.client.retainedBytes.Load() - w.retainedBytes)
	retained := int64(w.window.trimEntries(uint64(max(available, minStreamRetainedBytes))))
	w.client.retainedBytes.Add(retained - w.retainedBytes)
	w.retainedBytes = retained
	if w.window.saved.Length > savedLength {
		w.notifyWaiters()
	}
	w.scheduleRequests()
}

func (w *StreamWriter) resumeReplica(index int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.window.resumeReplica(index)
	w.scheduleRequests()
}

// GetOwnerPrefix returns the storerpc.GetOwnerPrefix of an agent, and "" for any other role.
func (c *Client) GetOwnerPrefix() string { return c.ownerPrefix }
