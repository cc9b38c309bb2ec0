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
	seriesSizes map[filePosition]int64
	// The files and processes of the latest sequential reads, and when the agent saw the last.
	sources  []sourceKey
	readers  []*process
	readTime time.Time
	// omittedSources have filled the ring. The recording depends on those files anyway, so their blocks are not copied.
	omittedSources []sourceKey
	// hasLostSource is set once a descriptor has failed to arrive, so that further reads do not wait for it.
	hasLostSource atomic.Bool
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
	t.sources, t.readers, t.readTime = addRecent(t.sources, read.source), addRecent(t.readers, p), time.Now()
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

func (t *transferState) isActive() bool { return t.sources != nil }

func (s *script) endIdleTransfer() {
	t := &s.transfer
	if (t.isActive() || t.omittedSources != nil) && time.Since(t.readTime) > transferLinger {
		s.reader.ResetOmittedInode()
		t.sources, t.readers, t.omittedSources = nil, nil, nil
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
		p.script.run.addBlockBlobs(blobs)
		e.Buffers = append(event.Buffers(nil).Append(role|event.RoleReference, reference), rest...)
	}
	return true
}

func (p *process) isAwaitingFile() bool { return p.pendingRead != nil }

// addBlockBlobs counts the blobs that are in memory against the limit of r.
func (r *run) addBlockBlobs(blobs []*blob) {
	for _, added := range blobs {
		if !r.blobs[added.hash] {
			r.addBlob(added)
			r.batch.blobSize += len(added.content)
		}
	}
}
