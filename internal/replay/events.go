package replay

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"reprise/internal/model/event"
)

// eventChunk is the memory into which the feeder decodes a few events at a time. It is reused
// once the verifier has passed them, so whatever needs an event for longer copies it.
type eventChunk struct {
	events [16]event.Event
	// checkCount is the number of checks of the process that were queued when the feeder left the chunk.
	checkCount uint64
	next       *eventChunk
}

var idleChunks = sync.Pool{New: func() any { return new(eventChunk) }}

// eventSource is the feeder's side of a prefetcher.
type eventSource struct {
	blocks      <-chan prefetchedBlock
	isTaken     chan<- struct{} // lets the prefetcher read another, so that two are in memory
	block       event.Block     // nil before the first
	first, last *eventChunk     // the list of those in use
	cancel      context.CancelFunc

	hasLargePayload bool // that of block
	isExhausted     bool // block has only the result of findTrailingGap
}

// peekEvent returns the next event, or nil if the prefetcher has not delivered it yet.
func (p *process) peekEvent() (*event.Event, error) {
	if len(p.batch) == 0 {
		if err := p.decodeBatch(); len(p.batch) == 0 {
			return nil, err
		}
	}
	return &p.batch[0], nil
}

func (p *process) decodeBatch() error {
	source := &p.events
	for source.block == nil || source.block.CountRemaining() == 0 {
		if source.hasLargePayload && !p.checks.isEmpty() {
			return nil
		}
		select {
		case next, isOpen := <-source.blocks:
			if next.err != nil {
				return next.err
			}
			if source.block, source.hasLargePayload = next.block, next.hasLargePayload; !isOpen {
				source.block, source.isExhausted = &event.DecodedBlock{event.NewGapEvent(p.findTrailingGap(), 0)}, true
			} else {
				source.isTaken <- struct{}{}
			}
		default:
			return nil
		}
	}
	events := source.addChunk(&p.checks).events[:]
	count, err := source.block.DecodeEvents(events)
	if err != nil {
		return fmt.Errorf("read the events of %s: %w", p.summary.Name, err)
	}
	p.batch = events[:count]
	return nil
}

// addChunk releases the chunks to which no check refers, and returns another.
func (s *eventSource) addChunk(checks *checkQueue) *eventChunk {
	if s.last != nil {
		s.last.checkCount = checks.pushedCount
	}
	s.releaseVerified(checks)
	added := idleChunks.Get().(*eventChunk)
	if added.next, added.checkCount = nil, math.MaxUint64; s.first == nil {
		s.first = added
	} else {
		s.last.next = added
	}
	s.last = added
	return added
}

// releaseVerified leaves the last chunk unless the feeder has left it.
func (s *eventSource) releaseVerified(checks *checkQueue) {
	for s.first != nil && s.first.checkCount <= checks.poppedCount {
		released := s.first
		s.first = released.next
		if s.hasLargePayload {
			clear(released.events[:])
		}
		idleChunks.Put(released)
	}
}

// releaseEvents follows the end of the process.
func (s *eventSource) releaseEvents() {
	if s.cancel != nil {
		s.cancel()
	}
	s.releaseVerified(&checkQueue{poppedCount: math.MaxUint64})
	*s = eventSource{}
}

// decodeWholeBlock extends the batch to the end of its block.
func (p *process) decodeWholeBlock() {
	if block := p.events.block; block != nil && block.CountRemaining() > 0 {
		events := make([]event.Event, block.CountRemaining())
		if _, err := block.DecodeEvents(events); err == nil {
			p.batch = slices.Concat(p.batch, events)
		} else {
			p.fail(fmt.Errorf("read the events of %s: %w", p.summary.Name, err))
		}
	}
}

// findTrailingGap explains why the events stop before the process's end.
func (p *process) findTrailingGap() event.Gap {
	if gaps := p.summary.ListGapsExceptPreemptions(); len(gaps) > 0 {
		return gaps[len(gaps)-1]
	}
	return event.Gap{Kind: event.GapLostTail, FirstAccess: p.fedCount + 1, AccessCount: event.UnknownCount}
}
