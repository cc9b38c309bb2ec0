package agent

// A block may have only bytes that the script has read, so the agent examines the later reads of a process before it encodes one.

import (
	"bytes"

	"reprise/internal/model/event"
)

// queuedEvent was taken from the ring, and has not entered a batch.
type queuedEvent struct {
	event.Event
	// blocks are consecutive, and have the start or all of the bytes of a read.
	blocks []*fileBlock
	// drainedPass, unless it is 0, is a pass in which the ring had no later event of the process.
	drainedPass uint64
}

// lookahead has the event of a process that is being encoded, and those after it that were read early.
type lookahead struct {
	current queuedEvent
	queue   []*queuedEvent
	// isDetached says that the buffers of current are a copy, which outlasts the next ReadEvent.
	isDetached bool
	// isWaiting says that current is held for reads that the process has yet to make.
	isWaiting bool
}

// takeEvent returns the next event of p, or nil if there is none at present. It is valid until the next call.
func (a *Agent) takeEvent(p *process) *event.Event {
	l := &p.lookahead
	if l.isDetached = len(l.queue) != 0; l.isDetached {
		l.current, l.queue[0], l.queue = *l.queue[0], nil, l.queue[1:]
		a.sources.queuedSize -= len(l.current.Buffers)
	} else if e := p.source.ReadEvent(); e != nil {
		l.current = queuedEvent{Event: *e}
	} else {
		l.current = queuedEvent{}
		return nil
	}
	return &l.current.Event
}

// peekEvent returns the event that index others separate from the current one, or nil. index is at most the length of the queue.
func (a *Agent) peekEvent(p *process, index int) *queuedEvent {
	l := &p.lookahead
	if index < len(l.queue) {
		return l.queue[index]
	}
	l.detachCurrent()
	e := p.source.ReadEvent()
	if e == nil {
		last := &l.current
		if index > 0 {
			last = l.queue[index-1]
		}
		if p.watchedPID != 0 && p.source.InitPID == 0 { // otherwise the process may have an end that no pass has detected
			last.drainedPass = a.pass
		}
		return nil
	}
	next := &queuedEvent{Event: *e}
	next.Buffers, l.queue = bytes.Clone(e.Buffers), append(l.queue, next)
	a.sources.queuedSize += len(next.Buffers)
	return next
}

func (l *lookahead) detachCurrent() {
	if !l.isDetached {
		l.current.Buffers, l.isDetached = bytes.Clone(l.current.Buffers), true
	}
}

// getAccessCount returns the number of entries of p that have entered a batch.
func (p *process) getAccessCount() uint64 {
	if p.encoder != nil {
		return p.encoder.GetEnd().AccessCount
	}
	return p.position.AccessCount
}
