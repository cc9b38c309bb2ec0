package replay

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"

	"reprise/internal/model/event"
	"reprise/internal/replay/prefetch"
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

// eventSource is the feeder's side of a prefetch.Stream.
type eventSource struct {
	stream      *prefetch.Stream
	block       event.Block // nil before the first
	first, last *eventChunk // the list of those in use

	hasLargePayload bool // that of block
}

// Reading a child takes several round trips, for which the gates would make all scripts wait. So up to
// maxEarlyChildCount children of a script, and maxEarlyStreamCount of all, are read before their forks.
const maxEarlyChildCount, maxEarlyStreamCount = 8, 128

// isLongChild reports whether reading ahead ends at p. What follows would be held in memory for long, to save a small part of p's time.
func (p *process) isLongChild() bool {
	const minAccessCount = 4096
	return p != p.script.root && p.summary.AccessCount >= minAccessCount
}

func (p *process) openStream(firstIndex uint64) *prefetch.Stream {
	return p.session.loader.OpenStream(p.session.lifetime, p.index, firstIndex, func() { p.doorbell.Load().Ring() })
}

// startReading gives a process that starts its events, and reads ahead in the processes that follow it.
func (p *process) startReading() {
	p.script.mutex.Lock()
	defer p.script.mutex.Unlock()
	p.events, p.earlyStream, p.hasStartedReading = eventSource{stream: p.earlyStream}, nil, true
	if p.events.stream == nil {
		p.events.stream = p.openStream(p.firstIndex)
	}
	if p == p.script.root && p.session.options.StreamGates == nil { // it may run alone, and only up to some access
		return
	}
	children, remainingCount := p.script.children, p.session.earlyChildCount
	position := sort.Search(len(children), func(position int) bool { return children[position].index > p.index })
	for previous := p; position < len(children) && remainingCount > 0 && !previous.isLongChild(); position++ {
		next := children[position]
		if next.precedesOrigin {
			continue
		}
		previous, remainingCount = next, remainingCount-1
		if !next.hasStartedReading && next.summary.AccessCount > 0 {
			next.earlyStream, next.hasStartedReading = next.openStream(0), true
		}
	}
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
		next, isReady := source.stream.TakeBlock()
		if !isReady || next.Err != nil {
			return next.Err
		}
		source.block, source.hasLargePayload = next.Block, next.HasLargePayload
		if next.Block == nil {
			source.block = &event.DecodedBlock{event.NewGapEvent(p.findTrailingGap(), 0)}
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
	if s.stream != nil {
		s.stream.Close()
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
	if gaps := p.summary.Gaps; len(gaps) > 0 {
		return gaps[len(gaps)-1]
	}
	return event.Gap{Kind: event.GapLostTail, FirstAccess: p.fedCount + 1, AccessCount: event.UnknownCount}
}
