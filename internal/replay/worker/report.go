package worker

import (
	"encoding/binary"
	"fmt"
	"sync"
)

// Each worker writes a report stream, in the order in which things happened on it. Before it
// applies counters from a peer, it notes how long that peer's stream was when they were sent.
// The coordinator merges the streams under that constraint alone, without looking at any gate,
// so the merged order is one in which the events can really have been observed.
//
// A record is a kind byte, a u32 subject and a u64 value, little-endian. If the kind has
// content, value bytes follow.
type recordKind uint8

const (
	recordEntry       recordKind = iota + 1 // process, access
	recordExit                              // process, access
	recordReceipt                           // peer, size of its stream
	recordRange                             // process, an eventRange
	recordLastRange                         // the same, with isLast
	recordStdout                            // script; content
	recordStderr                            // script; content
	recordHeldOutput                        // process; content: see heldOutputHeaderSize
	recordDivergence                        // process; content: a replay.Divergence
	recordSnapshot                          // content: a snapshot
	recordWriteNotice                       // process; content: a replay.WriteNotice
	recordOpenWrite                         // process; content: a replay.OpenWriteNotice
	recordOutputTime                        // script; content: the i64 time of replay.Options.ForwardOutputTime
	recordPieceOutput                       // script; content: that of pieces.Sink.AddOutput
	recordPieceResult                       // content: a replay.PieceResult
)

const (
	recordHeaderSize = 13
	maxContentSize   = 1 << 31
	maxPollSize      = 4 << 20
	// maxUnreadSize is how much of a stream a worker or the coordinator holds before its writer waits.
	maxUnreadSize = 32 << 20
)

type record struct {
	kind    recordKind
	subject uint32
	value   uint64
	content []byte
}

// parseRecord returns the record at the start of data, and a size of 0 if it is incomplete.
func parseRecord(data []byte) (parsed record, size int, err error) {
	if len(data) < recordHeaderSize {
		return record{}, 0, nil
	}
	parsed = record{kind: recordKind(data[0]), subject: binary.LittleEndian.Uint32(data[1:]), value: binary.LittleEndian.Uint64(data[5:])}
	switch {
	case parsed.kind < recordEntry || parsed.kind > recordPieceResult || parsed.kind >= recordStdout &&
		parsed.value > maxContentSize:
		return record{}, 0, fmt.Errorf("invalid report record of kind %d with value %d", parsed.kind, parsed.value)
	case parsed.kind < recordStdout:
		return parsed, recordHeaderSize, nil
	case parsed.value > uint64(len(data)-recordHeaderSize):
		return record{}, 0, nil
	}
	parsed.content = data[recordHeaderSize:][:parsed.value]
	return parsed, recordHeaderSize + len(parsed.content), nil
}

// reportWriter is a worker's stream. It is safe for concurrent use.
type reportWriter struct {
	mutex     sync.Mutex
	hasSpace  sync.Cond
	unread    []byte
	size      uint64
	isAborted bool
}

func newReportWriter() *reportWriter {
	writer := &reportWriter{}
	writer.hasSpace.L = &writer.mutex
	return writer
}

// addRecord waits while the stream is full.
func (w *reportWriter) addRecord(added record) {
	w.waitForSpace()
	w.appendRecord(added)
}

func (w *reportWriter) waitForSpace() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.unread) > maxUnreadSize && !w.isAborted {
		w.hasSpace.Wait()
	}
}

// appendRecord does not wait, as the handler of a request must not.
func (w *reportWriter) appendRecord(added record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isAborted {
		return
	}
	if added.kind >= recordStdout {
		added.value = uint64(len(added.content))
	}
	w.unread = binary.LittleEndian.AppendUint32(append(w.unread, byte(added.kind)), added.subject)
	w.unread = append(binary.LittleEndian.AppendUint64(w.unread, added.value), added.content...)
	w.size += uint64(recordHeaderSize + len(added.content))
}

func (w *reportWriter) getSizes() (size uint64, unreadSize int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.size, len(w.unread)
}

func (w *reportWriter) takeContent() (content []byte, isDrained bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	size := min(len(w.unread), maxPollSize)
	content, w.unread = w.unread[:size], w.unread[size:]
	w.hasSpace.Broadcast()
	return content, len(w.unread) == 0
}

// abort releases the writers of a stream, and discards what they add.
func (w *reportWriter) abort() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isAborted = true
	w.hasSpace.Broadcast()
}

// reportMerger passes the records of all workers to handle, each after those that it follows.
type reportMerger struct {
	streams []mergedStream
	handle  func(ordinal int, merged *record) error
}

type mergedStream struct {
	unread     []byte
	mergedSize uint64
	isBlocked  bool // at a receipt
}

func (m *reportMerger) addContent(ordinal int, content []byte) error {
	m.streams[ordinal].unread = append(m.streams[ordinal].unread, content...)
	for hasProgress := len(content) > 0; hasProgress; {
		hasProgress = false
		for ordinal := range m.streams {
			previousSize := m.streams[ordinal].mergedSize
			if err := m.mergeStream(ordinal); err != nil {
				return err
			}
			hasProgress = hasProgress || m.streams[ordinal].mergedSize > previousSize
		}
	}
	return nil
}

func (m *reportMerger) mergeStream(ordinal int) error {
	var next record
	for stream := &m.streams[ordinal]; ; {
		var size int
		var err error
		if next, size, err = parseRecord(stream.unread); size == 0 {
			return err
		}
		if next.kind != recordReceipt {
			err = m.handle(ordinal, &next)
		} else if int(next.subject) >= len(m.streams) {
			err = fmt.Errorf("a report names worker %d of %d", next.subject, len(m.streams))
		} else if stream.isBlocked = m.streams[next.subject].mergedSize < next.value; stream.isBlocked {
			return nil
		}
		if err != nil {
			return err
		}
		stream.unread, stream.mergedSize = stream.unread[size:], stream.mergedSize+uint64(size)
	}
}

func (m *reportMerger) isFull(ordinal int) bool {
	return m.streams[ordinal].isBlocked && len(m.streams[ordinal].unread) > maxUnreadSize
}
