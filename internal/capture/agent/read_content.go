package agent

// This file obtains the bytes of reads, from their payloads or else from their file. It runs outside the drain loop.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"reprise/internal/capture/ring"
)

var errChangedFile = errors.New("it changed before it was saved")

// seriesReader yields the bytes of adjacent reads. Those of an omitted payload are verified when the last of them is read.
type seriesReader struct {
	agent  *Agent
	script *script
	series []fileRead
	// position is the number of bytes of series[0] that were read.
	position  int64
	checksum  uint64
	unaligned []byte
	// hasReadPayload is set whenever bytes come from the ring.
	hasReadPayload bool
	source         *fileSource
	file           *os.File
}

func (r *seriesReader) Read(buffer []byte) (int, error) {
	if len(r.series) == 0 {
		return 0, io.EOF
	}
	read := r.series[0]
	buffer = buffer[:min(int64(len(buffer)), read.size-r.position)]
	if read.payload != nil {
		copy(buffer, read.payload[r.position:])
		r.hasReadPayload = true
	} else if err := r.readFromFile(read, buffer); err != nil {
		return 0, err
	}
	if r.position += int64(len(buffer)); r.position == read.size {
		r.series, r.position = r.series[1:], 0
	}
	return len(buffer), nil
}

func (r *seriesReader) readFromFile(read fileRead, buffer []byte) error {
	if err := r.openSource(read.source); err != nil {
		return err
	}
	if r.position == 0 {
		r.checksum, r.unaligned = ring.ChecksumSeed, r.unaligned[:0]
	}
	_, err := r.file.ReadAt(buffer, read.Offset+r.position)
	r.checksum, r.unaligned = addToChecksum(r.checksum, r.unaligned, buffer)
	isComplete := r.position+int64(len(buffer)) == read.size
	if errors.Is(err, io.EOF) || err == nil && isComplete && ring.UpdateChecksum(r.checksum, r.unaligned) != read.Checksum {
		err = errChangedFile
	}
	if err != nil {
		return fmt.Errorf("%q: %w", r.source.path, err)
	}
	return nil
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

func (r *seriesReader) openSource(key sourceKey) (err error) {
	if r.file != nil {
		return nil
	}
	hasLostSource, hasArrived := &r.script.transfer.hasLostSource, false
	waitForSentFile(func() bool {
		r.source, hasArrived = r.agent.sources.findSource(key)
		return hasArrived || hasLostSource.Load()
	})
	if hasLostSource.CompareAndSwap(false, !hasArrived); r.source == nil {
		return errors.New("it is on a temporary mount, or its descriptor did not reach this agent")
	}
	if r.file, err = r.source.open(r.script.Credentials); err != nil {
		return fmt.Errorf("%q: %w", r.source.path, err)
	}
	return nil
}

func (r *seriesReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // nothing was written
	}
}

// loadPayload returns the omitted payload of a read that is not sequential.
func (a *Agent) loadPayload(s *script, read fileRead) savedRead {
	reader := &seriesReader{agent: a, script: s, series: []fileRead{read}}
	defer reader.closeFile()
	payload := make([]byte, read.size)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return savedRead{err: err}
	}
	return savedRead{payload: payload}
}

// waitForResentSource waits for the descriptor of an inactive source, which the shim sends again before a read if sources are needed.
// A block that overtook it would have no location, and would be spooled beyond blockCopyPercent.
func (a *Agent) waitForResentSource(s *script, key sourceKey) {
	isAwaited := false
	waitForSentFile(func() bool {
		source, isActive := a.sources.findSource(key)
		isAwaited = source != nil && !isActive && a.sources.areNeeded.Load()
		return !isAwaited || s.transfer.hasUnsentSource.Load()
	})
	s.transfer.hasUnsentSource.CompareAndSwap(false, isAwaited)
}

// fillBlocks completes the blocks that planBlocks has returned for series.
func (a *Agent) fillBlocks(s *script, series []fileRead, blocks []*fileBlock) error {
	const hasherCount = 4
	a.waitForResentSource(s, series[0].source)
	reader := &seriesReader{agent: a, script: s, series: series}
	defer reader.closeFile()
	var hashers errgroup.Group
	hashers.SetLimit(hasherCount)
	_, err := io.CopyN(io.Discard, reader, blocks[0].offset-series[0].Offset)
	for index := 0; index < len(blocks) && err == nil; index++ {
		block := blocks[index]
		content := make([]byte, block.size)
		block.content, reader.hasReadPayload = content, false
		if _, err = io.ReadFull(reader, content); err != nil || block.size < minBlockBlobSize {
			continue
		}
		block.blob = &blob{size: len(content), content: content}
		source, isActive := a.sources.findSource(series[0].source)
		if !reader.hasReadPayload {
			source = reader.source
		}
		if isActive || !reader.hasReadPayload {
			block.blob.location = &blockLocation{Path: []byte(source.path), Offset: block.offset, Size: len(content), Reader: s.Credentials, source: source}
		}
		if !reader.hasReadPayload { // the recording depends on the file anyway
			block.blob.content = nil
			if index < len(blocks)-cachedBlockCount/2 { // one read may exceed the agent's memory
				block.content = nil
			}
		}
		hashers.Go(func() error {
			block.blob.hash = sha256.Sum256(content)
			return nil
		})
	}
	if err == nil && reader.position != 0 {
		_, err = io.CopyN(io.Discard, reader, reader.series[0].size-reader.position)
	}
	return errors.Join(err, hashers.Wait())
}
