package agent

// A script that sends a file has its bytes in further payloads: those of a pipe to ssh, of TLS plaintext or of a socket.
// This file turns those into references to the blocks that the reads name.

import (
	"slices"
	"sync/atomic"
	"time"

	"reprise/internal/model/event"
)

const (
	minMatchedPayloadSize = 2 * anchorSpacing
	// A script's payloads are searched for transferLinger after its latest sequential read, and wait for maxReaderWait after it.
	transferLinger, maxReaderWait = 2 * time.Second, 100 * time.Millisecond
	// Bounds on what a transferState remembers.
	maxSeriesCount, maxRecentCount = 1024, 8
)

// filePosition is where a series of adjacent reads has ended.
type filePosition struct {
	source sourceKey
	offset int64
}

// transferState follows the reads of large files by one script.
type transferState struct {
	blocks      []*fileBlock // in the blockCache
	seriesSizes map[filePosition]int64
	// The processes of the latest sequential reads, and when the agent saw the last sequential or omitted one.
	readers          []*process
	readTime         time.Time
	hasOmittedRead   bool
	hasRepeatedBlock bool // in another payload
	// hasLostSource is set once a descriptor has failed to arrive, so that further reads do not wait for it.
	hasLostSource atomic.Bool
	// hasUnsentSource is the same for waitForResentSource, whose timeout must not turn an omitted read into a gap.
	hasUnsentSource atomic.Bool
}

// addRead reports whether read is sequential.
func (t *transferState) addRead(p *process, read fileRead) (isSequential bool) {
	if t.seriesSizes == nil || len(t.seriesSizes) >= maxSeriesCount {
		t.seriesSizes = map[filePosition]int64{}
	}
	start := filePosition{read.source, read.Offset}
	size := t.seriesSizes[start] + read.size
	delete(t.seriesSizes, start)
	t.seriesSizes[filePosition{read.source, read.Offset + read.size}] = size
	if size < minSequentialSize {
		return false
	}
	t.readers, t.readTime = addRecent(t.readers, p), time.Now()
	return true
}

func (t *transferState) restartSeries(last fileRead) {
	delete(t.seriesSizes, filePosition{last.source, last.Offset + last.size})
}

func addRecent[Element comparable](recent []Element, added Element) []Element {
	if slices.Contains(recent, added) {
		return recent
	}
	return append(recent[max(0, len(recent)+1-maxRecentCount):], added)
}

func (t *transferState) isActive() bool { return t.readers != nil }

// endIdleTransfer follows a visit of s.
func (a *Agent) endIdleTransfer(s *script) {
	t := &s.transfer
	if (t.isActive() || t.hasOmittedRead) && (time.Since(t.readTime) > transferLinger || len(s.processes) == 0) {
		s.reader.ResetOmittedInode()
		t.readers, t.hasOmittedRead = nil, false
		a.blocks.removeBlocks(t)
	}
}

// isAheadOfReader reports whether the ring may have a read by another process that precedes the latest event of p.
func (t *transferState) isAheadOfReader(p *process) bool {
	return time.Since(t.readTime) < maxReaderWait && slices.ContainsFunc(t.readers, func(reader *process) bool {
		return reader != p && reader.drainedTime < p.eventTime && !reader.hasEnded()
	})
}

// referenceRepeatedBlocks rewrites the payloads of e. It returns false, and leaves e as it is, while their blocks may not be cached yet.
func (a *Agent) referenceRepeatedBlocks(p *process, e *event.Event) (isReady bool) {
	role, payload, rest, _ := e.Buffers.Cut()
	if role != event.RolePayload && role != event.RolePayloadRest || len(payload) < minMatchedPayloadSize {
		return true
	}
	transfer := &p.script.transfer
	if transfer.isAheadOfReader(p) {
		a.needsPass = a.needsPass || !slices.ContainsFunc(transfer.readers, (*process).isAwaitingFile)
		return false
	}
	if reference, blobs := a.blocks.matchPayload(payload, transfer); reference != nil {
		transfer.hasRepeatedBlock = true
		for _, matched := range blobs {
			p.script.run.addBlockBlob(matched)
		}
		e.Buffers = append(event.Buffers(nil).Append(role|event.RoleReference, reference), rest...)
	}
	return true
}

func (p *process) isAwaitingFile() bool { return p.pendingRead != nil || p.lookahead.isWaiting }

// addBlockBlob counts a blob that is in memory against the limit of r, and keeps the file of any other open until the batch is saved.
func (r *run) addBlockBlob(added *blob) {
	if !r.addBlob(added) {
		return
	}
	r.batch.blobSize += len(added.content)
	if added.location != nil {
		located := added.omitContent()
		added.location.source.addUnsavedBlock(located)
		r.batch.locatedBlobs = append(r.batch.locatedBlobs, located)
	}
}
