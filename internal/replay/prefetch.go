package replay

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"reprise/internal/model/event"
	"reprise/internal/replay/sandbox"
)

const concurrentBlobReads = 8

// prefetchedBlock is what a prefetcher delivers. It closes its channel after the last.
type prefetchedBlock struct {
	block event.Block
	err   error
}

// startPrefetcher reads the process's events from firstIndex on, and the code that they name, ahead of the poller.
func (p *process) startPrefetcher(firstIndex uint64) {
	blocks, isTaken := make(chan prefetchedBlock, 1), make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(p.session.lifetime)
	p.events = eventSource{blocks: blocks, isTaken: isTaken, cancel: cancel}
	deliver := func(next prefetchedBlock) bool {
		blocks <- next
		p.doorbell.Load().Ring()
		select {
		case <-isTaken:
			return true
		case <-ctx.Done():
			return false
		}
	}
	p.session.prefetchers.Go(func() {
		if err := p.readBlocks(ctx, firstIndex, deliver); err != nil {
			deliver(prefetchedBlock{err: fmt.Errorf("read the events of %s: %w", p.summary.Name, err)})
		}
		close(blocks)
		p.doorbell.Load().Ring()
	})
}

func (p *process) readBlocks(ctx context.Context, firstIndex uint64, deliver func(prefetchedBlock) bool) error {
	reader, err := event.OpenBlocks(ctx, p.session.options.Log, p.index, firstIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		block, err := reader.ReadBlock()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			block, err = p.session.resolveReferences(ctx, block)
		}
		if err != nil || !deliver(prefetchedBlock{block: block}) {
			return err
		}
	}
}

// resolveReferences loads the mapped files of a block into the sandbox, and the payloads that it stores by hash into the result.
func (s *Session) resolveReferences(ctx context.Context, block event.Block) (event.Block, error) {
	var group errgroup.Group
	group.SetLimit(concurrentBlobReads)
	payloads := map[event.Hash]*[]byte{}
	for role, content := range block.ListBuffers {
		if role&event.RoleReference == 0 {
			continue
		}
		if len(content) != len(event.Hash{}) {
			return nil, errors.Join(fmt.Errorf("an event has a reference of %d bytes", len(content)), group.Wait())
		}
		if hash := event.Hash(content); !isPayloadReference(role) {
			group.Go(func() error {
				_, err := s.loadCode(ctx, hash)
				return err
			})
		} else if payloads[hash] == nil {
			payload := new([]byte)
			payloads[hash] = payload
			group.Go(func() (err error) {
				*payload, err = s.options.Log.ReadBlob(ctx, hash)
				return err
			})
		}
	}
	if len(payloads) > 0 {
		block = &inliningBlock{block, payloads}
	}
	return block, group.Wait()
}

func isPayloadReference(role event.Role) bool {
	return role&event.RoleReference != 0 && role != event.RoleFileContent|event.RoleReference
}

func (s *Session) loadCode(ctx context.Context, hash event.Hash) (sandbox.Extent, error) {
	return s.sandbox.Code.Add(hash, func() ([]byte, error) { return s.options.Log.ReadBlob(ctx, hash) })
}

// inliningBlock replaces each payload reference of its events by the payload.
type inliningBlock struct {
	event.Block
	payloads map[event.Hash]*[]byte
}

func (b *inliningBlock) DecodeEvents(events []event.Event) (int, error) {
	count, err := b.Block.DecodeEvents(events)
	for index := range events[:count] {
		for role := range events[index].Buffers.All() {
			if isPayloadReference(role) {
				events[index].Buffers = b.inlinePayloads(events[index].Buffers)
				break
			}
		}
	}
	return count, err
}

func (b *inliningBlock) inlinePayloads(buffers event.Buffers) (inlined event.Buffers) {
	for role, content := range buffers.All() {
		if isPayloadReference(role) {
			role, content = role&^event.RoleReference, *b.payloads[event.Hash(content)]
		}
		inlined = inlined.Append(role, content)
	}
	return inlined
}
