package agent

// This file saves the reads of large files by content. client/record_file_ranges.c is the other end.
//
// A sequential read becomes a reference to the file's blocks, once they are found to have the bytes of its payload or, if the shim
// has omitted that, its checksum. Otherwise the read keeps its payload, or becomes a gap.

import (
	"bytes"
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

// minSequentialSize is the length of a series of adjacent reads from which whole blocks are saved.
const minSequentialSize = 128 << 10

var errChangedFile, errUncachedBlock = errors.New("it changed before it was saved"), errors.New("the block is not cached")

// fileRead is the Exit of a read with a ring.FileRange.
type fileRead struct {
	ring.FileRange
	source       sourceKey
	size         int64
	payload      []byte // nil if the shim has omitted it
	isSequential bool
	// hasFilledRing means that source is one of the script's omittedSources.
	hasFilledRing bool
}

// savedRead has a payload, a reference with its blobs, or an error. It has none of them after a timeout.
type savedRead struct {
	payload   []byte
	reference event.Reference
	blobs     []*blob
	newBlocks []*fileBlock // the last of those that were read from the file
	err       error
}

// pendingRead is the read of a held event.
type pendingRead struct {
	fileRead
	*heldTask[savedRead]
}

// referenceFileRead replaces the FileRange of e. It returns false, and leaves e as it is, while the file is being read.
func (a *Agent) referenceFileRead(p *process, e *event.Event, location ring.FileRange, rest event.Buffers) (isReady bool) {
	if pending := p.pendingRead; pending != nil {
		if pending.isDone {
			p.pendingRead = nil
			a.applySavedRead(p, e, rest, pending.fileRead, pending.result)
		}
		return pending.isDone
	}
	s := p.script
	read := fileRead{FileRange: location, source: sourceKey{s.Credentials.UID, location.Device, location.Inode},
		size: e.Result, payload: rest.Find(event.RolePayload)}
	read.isSequential = s.transfer.addRead(p, read)
	if read.payload == nil || s.reader.HasOmittedInode(location.Inode) {
		s.transfer.omittedSources, s.transfer.readTime = addRecent(s.transfer.omittedSources, read.source), time.Now()
	}
	read.hasFilledRing = slices.Contains(s.transfer.omittedSources, read.source)
	saved := savedRead{err: errors.New("its position is unknown")}
	if read.isValid() && (read.isSequential || read.payload == nil) {
		saved = read.composeReference(func(index int64) (*fileBlock, error) { return a.findCachedBlock(read, index) })
		if saved.err != nil {
			read.payload = bytes.Clone(read.payload) // the task may outlast its timeout
			p.pendingRead = &pendingRead{read, startHeldTask(a, p, func() savedRead { return a.loadRead(read, s) })}
			return false
		}
	}
	a.applySavedRead(p, e, rest, read, saved)
	return true
}

// isValid checks values that a script may have overwritten in its ring.
func (r fileRead) isValid() bool {
	return r.size > 0 && r.size <= math.MaxInt32 && r.Offset >= 0 && r.Offset < math.MaxInt64/2 &&
		(r.payload == nil || int64(len(r.payload)) == r.size)
}

func (a *Agent) findCachedBlock(read fileRead, index int64) (*fileBlock, error) {
	if block := a.blocks.findBlock(read.source, index); block != nil && read.isSequential {
		return block, nil
	}
	return nil, errUncachedBlock
}

// composeReference fails unless the blocks have the bytes that the script read.
func (r fileRead) composeReference(getBlock func(index int64) (*fileBlock, error)) (saved savedRead) {
	checksum, unaligned := uint64(ring.ChecksumSeed), make([]byte, 0, wordSize)
	for position, end := r.Offset, r.Offset+r.size; position < end; {
		block, err := getBlock(position / fileBlockSize)
		if err != nil {
			return savedRead{err: err}
		}
		offset := position % fileBlockSize
		size := min(end-position, fileBlockSize-offset)
		if offset+size > int64(block.inMemory.size) {
			return savedRead{err: errChangedFile}
		}
		content := block.inMemory.content[offset : offset+size]
		if r.payload == nil {
			checksum, unaligned = addToChecksum(checksum, unaligned, content)
		} else if !bytes.HasPrefix(r.payload[position-r.Offset:], content) {
			return savedRead{err: errChangedFile}
		}
		saved.reference = saved.reference.AppendPiece(nil, event.Extent{Blob: block.inFile.hash, Offset: uint32(offset), Size: uint32(size)})
		saved.blobs, position = append(saved.blobs, block.getBlob(r.hasFilledRing)), position+size
	}
	if r.payload == nil && ring.UpdateChecksum(checksum, unaligned) != r.Checksum {
		return savedRead{err: errChangedFile}
	}
	return saved
}

// addToChecksum adds the whole words of unaligned and content, and returns the bytes that remain.
func addToChecksum(checksum uint64, unaligned, content []byte) (_ uint64, remainder []byte) {
	size := min(wordSize-len(unaligned), len(content))
	unaligned, content = append(unaligned, content[:size]...), content[size:]
	if len(unaligned) < wordSize {
		return checksum, unaligned
	}
	size = len(content) &^ (wordSize - 1)
	checksum = ring.UpdateChecksum(ring.UpdateChecksum(checksum, unaligned), content[:size])
	return checksum, append(unaligned[:0], content[size:]...)
}

// loadRead runs outside the drain loop.
func (a *Agent) loadRead(read fileRead, s *script) savedRead {
	var source *fileSource
	waitForSentFile(func() bool {
		source = a.sources.findSource(read.source)
		return source != nil || read.payload != nil || s.transfer.hasLostSource.Load()
	})
	if source == nil {
		s.transfer.hasLostSource.CompareAndSwap(false, read.payload == nil)
		return savedRead{err: errors.New("it is on a temporary mount, or its descriptor did not reach this agent")}
	}
	file, err := source.open(s.Credentials)
	saved := savedRead{err: err}
	if err == nil {
		defer file.Close()
		saved = read.loadFromFile(source, s.Credentials, file)
	}
	if saved.err != nil {
		saved.err = fmt.Errorf("%q: %w", source.path, saved.err)
	}
	return saved
}

func (r fileRead) loadFromFile(source *fileSource, reader credentials, file *os.File) savedRead {
	if !r.isSequential {
		payload := make([]byte, r.size)
		if _, err := file.ReadAt(payload, r.Offset); err != nil || ring.UpdateChecksum(ring.ChecksumSeed, payload) != r.Checksum {
			return savedRead{err: errChangedFile}
		}
		return savedRead{payload: payload}
	}
	var blocks []*fileBlock
	saved := r.composeReference(func(index int64) (*fileBlock, error) {
		block, err := readBlock(source, reader, file, index)
		if len(blocks) == cachedBlockCount/2 {
			blocks[0], blocks = nil, blocks[1:]
		}
		blocks = append(blocks, block)
		return block, err
	})
	if saved.err == nil {
		saved.newBlocks = blocks
	}
	return saved
}

// applySavedRead gives e its final form. rest are its buffers after the FileRange.
func (a *Agent) applySavedRead(p *process, e *event.Event, rest event.Buffers, read fileRead, saved savedRead) {
	s := p.script
	for _, block := range saved.newBlocks {
		a.blocks.addBlock(block)
	}
	if read.payload == nil && read.isValid() {
		a.chargeScriptQuota(s, read.size)
	}
	switch {
	case saved.reference != nil:
		s.run.addBlockBlobs(saved.blobs)
		a.prefetchBlock(read, s)
		e.Buffers = event.Buffers(nil).Append(event.RolePayload|event.RoleReference, saved.reference)
	case saved.payload != nil:
		e.Buffers = event.Buffers(nil).Append(event.RolePayload, saved.payload)
	case read.payload != nil:
		e.Buffers = rest
	default:
		detail := fmt.Sprintf("the bytes that %v read from a large file are lost: %v", e.Call, cmp.Or(saved.err, os.ErrDeadlineExceeded))
		*e = replaceByGap(e, p.source.GetPosition().AccessCount, event.GapDataLoss, detail)
	}
	if read.isSequential && saved.reference == nil {
		s.transfer.restartSeries(read) // so that a changing file is not hashed for each read
	}
}

// prefetchBlock hashes a later block while the drain loop is busy with the one that read has entered.
func (a *Agent) prefetchBlock(read fileRead, s *script) {
	const distance, maxConcurrentCount = 4, 8
	index := (read.Offset + read.size) / fileBlockSize
	if index == read.Offset/fileBlockSize || a.prefetchCount == maxConcurrentCount ||
		a.blocks.findBlock(read.source, index+distance) != nil {
		return
	}
	source := a.sources.findSource(read.source)
	if source == nil {
		return
	}
	a.prefetchCount++
	go func() {
		var block *fileBlock
		if file, err := source.open(s.Credentials); err == nil {
			block, _ = readBlock(source, s.Credentials, file, index+distance) // a read of the block reports a failure
			_ = file.Close()
		}
		a.submitTask(func() {
			if a.prefetchCount--; block != nil && block.inMemory.size > 0 {
				a.blocks.addBlock(block)
			}
		})
	}()
}
