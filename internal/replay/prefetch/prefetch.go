// Package prefetch reads the events of replayed processes, and the code and payloads that they name, ahead of the replay.
package prefetch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"reprise/internal/model/event"
	"reprise/internal/replay/sandbox"
)

// concurrentBlobReads bounds the reads for one block.
const concurrentBlobReads = 16

// Loader reads the recording for one sandbox. It is safe for concurrent use.
type Loader struct {
	log      event.Log
	code     *sandbox.CodeFile
	payloads payloadCache
	streams  sync.WaitGroup
}

// NewLoader returns a loader that adds the mapped files of log to code.
func NewLoader(log event.Log, code *sandbox.CodeFile) *Loader {
	return &Loader{log: log, code: code, payloads: payloadCache{log: log}}
}

// Wait returns when every stream has ended, as it does with its context.
func (l *Loader) Wait() { l.streams.Wait() }

// Block is consecutive events whose code is loaded and whose payloads are inline.
type Block struct {
	event.Block
	Err error
	// HasLargePayload asks the consumer to release the block before it takes another.
	HasLargePayload bool
}

// Stream reads the events of one process. It holds one block besides the one that was taken last.
type Stream struct {
	blocks  chan Block
	isTaken chan struct{}
	// Close ends the stream.
	Close context.CancelFunc
}

// OpenStream starts to read from the event firstIndex on. It calls notify whenever TakeBlock has another result.
func (l *Loader) OpenStream(ctx context.Context, processIndex int, firstIndex uint64, notify func()) *Stream {
	ctx, cancel := context.WithCancel(ctx)
	stream := &Stream{make(chan Block, 1), make(chan struct{}, 1), cancel}
	deliver := func(next Block) bool {
		stream.blocks <- next
		notify()
		select {
		case <-stream.isTaken:
			return true
		case <-ctx.Done():
			return false
		}
	}
	l.streams.Go(func() {
		if err := l.readBlocks(ctx, processIndex, firstIndex, deliver); err != nil {
			deliver(Block{Err: fmt.Errorf("read the events of %s: %w", l.log.ListProcesses()[processIndex].Name, err)})
		}
		close(stream.blocks)
		notify()
	})
	return stream
}

// TakeBlock does not block. After the last block, next is the zero value.
func (s *Stream) TakeBlock() (next Block, isReady bool) {
	select {
	case next, isOpen := <-s.blocks:
		if isOpen {
			s.isTaken <- struct{}{}
		}
		return next, true
	default:
		return next, false
	}
}

func (l *Loader) readBlocks(ctx context.Context, processIndex int, firstIndex uint64, deliver func(Block) bool) error {
	reader, err := event.OpenBlocks(ctx, l.log, processIndex, firstIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	resolver := &event.Resolver{Log: &l.payloads}
	for {
		block, err := reader.ReadBlock()
		if errors.Is(err, io.EOF) {
			return nil
		}
		hasPayloads, isContinued := false, false
		if err == nil {
			hasPayloads, err = l.resolveReferences(ctx, block)
		}
		if err == nil && hasPayloads {
			isContinued, err = deliverParts(ctx, resolver, block, deliver)
		} else if err == nil {
			isContinued = deliver(Block{Block: block})
		}
		if !isContinued {
			return err
		}
	}
}

// resolveReferences loads the mapped files of a block into the sandbox, and reports whether it stores payloads by hash.
func (l *Loader) resolveReferences(ctx context.Context, block event.Block) (hasPayloads bool, _ error) {
	var group errgroup.Group
	group.SetLimit(concurrentBlobReads)
	var payloadSize atomic.Int64
	for role, content := range block.ListBuffers {
		switch {
		case role&event.RoleReference == 0, role == event.RoleModuleSource|event.RoleReference:
		case role.IsPayloadReference():
			hasPayloads = true
			l.payloads.warmBlobs(ctx, &group, event.Reference(content), &payloadSize)
		case len(content) != len(event.Hash{}):
			return false, errors.Join(fmt.Errorf("an event has a reference of %d bytes", len(content)), group.Wait())
		default:
			group.Go(func() error {
				_, err := l.LoadCode(ctx, event.Hash(content))
				return err
			})
		}
	}
	return hasPayloads, group.Wait()
}

// LoadCode adds a mapped file to the sandbox, unless that has it.
func (l *Loader) LoadCode(ctx context.Context, hash event.Hash) (sandbox.Extent, error) {
	return l.code.Add(hash, func() ([]byte, error) { return l.log.ReadBlob(ctx, hash) })
}

// maxInlinedSize is the size of the payloads after which a part of a block ends.
const maxInlinedSize = 16 << 20

// minLargePartSize is that from which a part has HasLargePayload.
const minLargePartSize = 1 << 20

// deliverParts replaces each payload reference of a block by the payload. It delivers the block in
// parts, because the size of a block counts only the references.
func deliverParts(
	ctx context.Context, resolver *event.Resolver, block event.Block, deliver func(Block) bool,
) (isContinued bool, err error) {
	events := make([]event.Event, block.CountRemaining())
	if _, err := block.DecodeEvents(events); err != nil {
		return false, err
	}
	for len(events) > 0 {
		var part event.DecodedBlock
		size := 0
		for ; len(events) > 0 && size < maxInlinedSize; events = events[1:] {
			inlined := events[0]
			if inlined.Buffers, err = resolver.ResolvePayloads(ctx, inlined.Buffers); err != nil {
				return false, err
			}
			part, size = append(part, inlined), size+len(inlined.Buffers)
		}
		if !deliver(Block{Block: &part, HasLargePayload: size >= minLargePartSize}) {
			return false, nil
		}
	}
	return true, nil
}
