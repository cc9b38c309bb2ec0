package agent

// This file saves the reads of large files by content. client/record_file_ranges.c is the other end.
//
// Sequential reads become references to blocks, which are made of their payloads. The agent opens the file only for a payload
// that the shim has omitted, and that read becomes a gap unless the bytes have its checksum.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

const (
	// minSequentialSize is the length of a series of adjacent reads from which blocks are saved.
	minSequentialSize = 128 << 10
	// maxBlockWait is how long after a read the agent waits for those that would complete its block.
	maxBlockWait = 50 * time.Millisecond
	// Up to maxPrefetchCount processes at a time have prefetchSize further bytes hashed in parallel.
	maxPrefetchCount, prefetchSize = 4, 3 * fileBlockSize
	// The search for adjacent reads examines maxPeekedCount events, with lookaheadRatio bytes of buffers for each byte of the file.
	// A script that sends the file has each byte in up to three events of a process.
	maxPeekedCount, lookaheadRatio = 1 << 14, 4
	// These bound the memory of all processes. With maxInMemoryCount series being hashed the others wait, and from maxQueuedSize on none reads ahead.
	maxInMemoryCount, maxQueuedSize = 8, 2 * maxAgentMemory
	// maxJoinedReadSize is the size of the largest read that is processed with an earlier one.
	maxJoinedReadSize = 8 << 20
)

// fileRead is the Exit of a read with a ring.FileRange.
type fileRead struct {
	ring.FileRange
	source  sourceKey
	size    int64
	payload []byte // nil if the shim has omitted it
	time    int64
	exit    *queuedEvent // only for the drain loop
}

// savedRead has the payload of one read, the blocks of a series, or an error. It has none of them after a timeout.
type savedRead struct {
	payload []byte
	blocks  []*fileBlock
	err     error
}

// pendingRead is a series of adjacent reads, which starts with that of the held event.
type pendingRead struct {
	series []fileRead
	*heldTask[savedRead]
}

func (p *process) parseFileRead(exit *queuedEvent) (read fileRead, exists bool) {
	location, rest, exists := ring.CutFileRange(&exit.Event)
	if !exists {
		return fileRead{}, false
	}
	return fileRead{FileRange: location, source: sourceKey{p.script.Credentials.UID, location.Device, location.Inode},
		size: exit.Result, payload: rest.Find(event.RolePayload), time: exit.Time, exit: exit}, true
}

// isValid checks values that a script may have overwritten in its ring.
func (r fileRead) isValid() bool {
	return r.size > 0 && r.size <= math.MaxInt32 && r.Offset >= 0 && r.Offset < math.MaxInt64/2 &&
		(r.payload == nil || int64(len(r.payload)) == r.size)
}

func (r fileRead) getEnd() int64 { return r.Offset + r.size }

// getCoveredEnd returns the offset up to which r has blocks.
func (r fileRead) getCoveredEnd() int64 {
	if blocks := r.exit.blocks; len(blocks) != 0 {
		return blocks[len(blocks)-1].getEnd()
	}
	return r.Offset
}

// referenceFileRead replaces the FileRange of the current event of p. It returns false, and leaves the event as it is, until its blocks exist.
func (a *Agent) referenceFileRead(p *process) (isReady bool) {
	read, _ := p.parseFileRead(&p.lookahead.current)
	saved := savedRead{err: errors.New("its position is unknown")}
	if pending := p.pendingRead; pending != nil {
		if !pending.isDone {
			return false
		}
		p.pendingRead, saved = nil, pending.result
		a.assignBlocks(p.script, pending.series, saved.blocks)
	} else if read.isValid() {
		isSequential := p.lookahead.isWaiting || p.script.transfer.addRead(p, read)
		switch {
		case read.getCoveredEnd() >= read.getEnd():
		case isSequential:
			a.startSeries(p)
			return false
		case read.payload == nil:
			s := p.script
			p.pendingRead = &pendingRead{heldTask: startHeldTask(a, p, func() savedRead { return a.loadPayload(s, read) })}
			return false
		}
	}
	a.applySavedRead(p, read, saved)
	return true
}

// startSeries starts to hash the blocks of the current read of p and of those that follow it, unless it is to wait for more.
func (a *Agent) startSeries(p *process) {
	if p.lookahead.isWaiting = a.sources.inMemoryCount.Load() >= maxInMemoryCount; p.lookahead.isWaiting {
		return
	}
	p.lookahead.detachCurrent() // the task may outlast its timeout
	first, _ := p.parseFileRead(&p.lookahead.current)
	extraSize := int64(0)
	if a.sources.seriesCount.Load() < maxPrefetchCount && a.sources.queuedSize < maxQueuedSize/4 {
		extraSize = prefetchSize
	}
	series, isAtLimit := a.listAdjacentReads(p, first, extraSize)
	now := ring.GetMonotonicTime()
	mayWait := !a.isAwaited() && !p.source.HasEnded() && p.checkpoint.dueTime.IsZero()
	blocks := planBlocks(series, first.getCoveredEnd(), func(read fileRead) bool {
		if isAtLimit {
			return read.exit != first.exit
		}
		return mayWait && time.Duration(now-read.time).Abs() < maxBlockWait
	})
	if p.lookahead.isWaiting = len(blocks) == 0 || blocks[len(blocks)-1].getEnd() < first.getEnd(); p.lookahead.isWaiting {
		return
	}
	s, inMemoryCount := p.script, int64(1)
	if slices.ContainsFunc(series, func(read fileRead) bool { return read.payload == nil }) {
		inMemoryCount = 0 // its file system may hang
	}
	a.sources.seriesCount.Add(1)
	a.sources.inMemoryCount.Add(inMemoryCount)
	p.pendingRead = &pendingRead{series, startHeldTask(a, p, func() savedRead {
		defer a.sources.seriesCount.Add(-1)
		defer a.sources.inMemoryCount.Add(-inMemoryCount)
		err := a.fillBlocks(s, series, blocks)
		if err != nil && len(series) > 1 { // the first read may be intact
			blocks = planBlocks(series[:1], blocks[0].offset, func(fileRead) bool { return false })
			err = a.fillBlocks(s, series[:1], blocks)
		}
		if err != nil {
			return savedRead{err: err}
		}
		return savedRead{blocks: blocks}
	})}
}

// listAdjacentReads returns first and the reads of p that continue it, up to extraSize bytes beyond its last block.
// isAtLimit is false if the ring has no further event of p.
func (a *Agent) listAdjacentReads(p *process, first fileRead, extraSize int64) (series []fileRead, isAtLimit bool) {
	series = []fileRead{first}
	end, remainingSize := first.getEnd(), lookaheadRatio*(fileBlockSize+extraSize)
	maxEnd := (end+fileBlockSize-1)/fileBlockSize*fileBlockSize + extraSize
	for index := 0; end < maxEnd && remainingSize > 0 && index < maxPeekedCount; index++ {
		if index == len(p.lookahead.queue) && a.sources.queuedSize >= maxQueuedSize {
			break
		}
		next := a.peekEvent(p, index)
		if next == nil {
			return series, false
		}
		remainingSize -= int64(len(next.Buffers))
		read, exists := p.parseFileRead(next)
		if !exists || read.source != first.source || read.Offset != end {
			continue
		}
		if !read.isValid() || read.size > maxJoinedReadSize || next.blocks != nil {
			break
		}
		series, end = append(series, read), read.getEnd()
	}
	return series, true
}

// assignBlocks gives each read of series those of blocks that overlap it.
func (a *Agent) assignBlocks(s *script, series []fileRead, blocks []*fileBlock) {
	for _, block := range blocks {
		for len(series) != 0 && series[0].getEnd() <= block.offset {
			series = series[1:]
		}
		for _, read := range series {
			if read.Offset >= block.getEnd() {
				break
			}
			read.exit.blocks = append(read.exit.blocks, block)
		}
		if block.owner = &s.transfer; block.blob != nil && block.content != nil {
			a.blocks.addBlock(block)
		}
	}
}

// applySavedRead gives the event of read its final form.
func (a *Agent) applySavedRead(p *process, read fileRead, saved savedRead) {
	s, e := p.script, &read.exit.Event
	if read.payload == nil && read.isValid() {
		s.transfer.hasOmittedRead, s.transfer.readTime = true, time.Now()
		a.chargeScriptQuota(s, read.size)
	}
	switch {
	case read.isValid() && read.getCoveredEnd() >= read.getEnd():
		e.Buffers = read.composeBuffers(s.run)
		return
	case saved.payload != nil:
		e.Buffers = event.Buffers(nil).Append(event.RolePayload, saved.payload)
		return
	case read.payload != nil:
		_, e.Buffers, _ = ring.CutFileRange(e)
		return
	}
	s.transfer.restartSeries(read) // so that a changed file is not hashed for each read
	detail := fmt.Sprintf("the bytes that %v read from a large file are lost: %v", e.Call, cmp.Or(saved.err, os.ErrDeadlineExceeded))
	*e = replaceByGap(e, p.getAccessCount(), event.GapDataLoss, detail)
}

// composeBuffers returns the payload of a read that its blocks cover, and adds their blobs to the batch of owner.
func (r fileRead) composeBuffers(owner *run) event.Buffers {
	var reference event.Reference
	var literal []byte
	for _, block := range r.exit.blocks {
		start, end := max(r.Offset, block.offset)-block.offset, min(r.getEnd(), block.getEnd())-block.offset
		if block.blob == nil {
			literal = append(literal, block.content[start:end]...)
			continue
		}
		owner.addBlockBlob(block.blob)
		reference = reference.AppendPiece(literal, event.Extent{Blob: block.blob.hash, Offset: uint32(start), Size: uint32(end - start)})
		literal = nil
	}
	if reference == nil {
		return event.Buffers(nil).Append(event.RolePayload, literal)
	}
	if literal != nil {
		reference = reference.AppendLastPiece(literal)
	}
	return event.Buffers(nil).Append(event.RolePayload|event.RoleReference, reference)
}
