package quorum

import (
	"runtime"
	"sync"

	"reprise/internal/storage/storerpc"
)

// maxBatchSize bounds a batch of several appends, so that none waits for the sync of a large one.
const maxBatchSize = 64 << 10

// sender sends the appends of all of a client's streams in one group. Those that are ready
// together share a request, since a store's cost for a small segment is mostly per request.
type sender struct {
	group *group

	mutex     sync.Mutex
	ready     []*StreamWriter
	isRunning bool
}

// batch is the next request to one store.
type batch struct {
	payload []byte
	large   [][]byte // the entries of the last append, if they were too large to copy
	appends []batchedAppend
}

type batchedAppend struct {
	writer *StreamWriter
	sent   attempt
}

// scheduleWriter has the requests of w's window sent. The caller holds w.mutex.
func (s *sender) scheduleWriter(w *StreamWriter) {
	if w.isScheduled {
		return
	}
	w.isScheduled = true
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ready = append(s.ready, w); !s.isRunning {
		s.isRunning = true
		go s.sendReady()
	}
}

func (s *sender) sendReady() {
	// The scheduler runs a new goroutine next. Yielding lets the other runnable writers join.
	runtime.Gosched()
	var writers []*StreamWriter
	for {
		s.mutex.Lock()
		clear(writers)
		writers, s.ready = s.ready, writers[:0]
		s.isRunning = len(writers) > 0
		s.mutex.Unlock()
		if len(writers) == 0 {
			return
		}
		var batches [GroupSize]batch
		for index, w := range writers {
			w.mutex.Lock()
			w.isScheduled = false
			for member := range batches {
				s.takeRequests(w, member, &batches[member], len(writers)-index)
			}
			w.mutex.Unlock()
		}
		for member := range batches {
			s.sendBatch(member, &batches[member])
		}
	}
}

// takeRequests adds what w has for a store to next. About expectedCount appends like it will join.
func (s *sender) takeRequests(w *StreamWriter, member int, next *batch, expectedCount int) {
	const typicalHeaderSize = 128
	for w.err == nil && w.window.hasRequest(member) {
		from, entries, sent := w.window.takeRequest(member)
		size := int(w.window.getPosition(sent.endLength).Size - from.Size)
		if len(next.payload)+size > maxBatchSize || len(next.appends) == storerpc.MaxBatchCount {
			s.sendBatch(member, next)
		}
		isLarge := size > maxBatchSize/8
		if next.payload == nil && !isLarge {
			next.payload = make([]byte, 0, min(expectedCount*(typicalHeaderSize+size), maxBatchSize))
			next.appends = make([]batchedAppend, 0, min(expectedCount, storerpc.MaxBatchCount))
		}
		next.payload = storerpc.EncodeAppendHeader(next.payload, w.window.key, from, size)
		next.appends = append(next.appends, batchedAppend{w, sent})
		for _, entry := range entries {
			if isLarge {
				next.large = append(next.large, entry.encoded)
			} else {
				next.payload = append(next.payload, entry.encoded...)
			}
		}
		if isLarge {
			s.sendBatch(member, next)
		}
	}
}

// sendBatch sends next, unless it is empty, and resets it.
func (s *sender) sendBatch(member int, next *batch) {
	appends := next.appends
	if len(appends) == 0 {
		return
	}
	request := &storerpc.Request{Method: storerpc.MethodAppendBatch, Payload: append([][]byte{next.payload}, next.large...)}
	*next = batch{}
	s.group.members[member].connection.Send(request, func(response *storerpc.Response, err error) {
		var outcomes []storerpc.Outcome
		if err == nil {
			err = response.GetError()
		}
		if err == nil {
			outcomes, err = storerpc.DecodeOutcomes(response.Payload, len(appends))
		}
		for index, appended := range appends {
			if err != nil {
				appended.writer.handleOutcome(appended.sent, response, err)
				continue
			}
			response.Code, response.Message, response.Size = outcomes[index].Code, outcomes[index].Message, outcomes[index].Size
			appended.writer.handleOutcome(appended.sent, response, response.GetError())
		}
	})
}
