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

// resolveReferences loads the mapped files of a block into the sandbox, and inlines its payloads that are stored by hash.
func (s *Session) resolveReferences(ctx context.Context, block event.Block) (event.Block, error) {
	var group errgroup.Group
	group.SetLimit(concurrentBlobReads)
	hasPayloads := false
	for role, content := range block.ListBuffers {
		switch {
		case role&event.RoleReference == 0:
		case len(content) != len(event.Hash{}):
			return nil, errors.Join(fmt.Errorf("an event has a reference of %d bytes", len(content)), group.Wait())
		case isPayloadReference(role):
			hasPayloads = true
		default:
			group.Go(func() error {
				_, err := s.loadCode(ctx, event.Hash(content))
				return err
			})
		}
	}
	if !hasPayloads {
		return block, group.Wait()
	}
	events, err := decodeRemaining(block)
	for index := range events {
		for role := range events[index].Buffers.All() {
			if isPayloadReference(role) {
				group.Go(func() error { return s.inlinePayloads(ctx, &events[index]) })
				break
			}
		}
	}
	return new(event.DecodedBlock(events)), errors.Join(err, group.Wait())
}

func isPayloadReference(role event.Role) bool {
	return role&event.RoleReference != 0 && role != event.RoleFileContent|event.RoleReference
}

func (s *Session) loadCode(ctx context.Context, hash event.Hash) (sandbox.Extent, error) {
	return s.sandbox.Code.Add(hash, func() ([]byte, error) { return s.options.Log.ReadBlob(ctx, hash) })
}

func (s *Session) inlinePayloads(ctx context.Context, e *event.Event) (err error) {
	var buffers event.Buffers
	for role, content := range e.Buffers.All() {
		if isPayloadReference(role) && len(content) == len(event.Hash{}) {
			if content, err = s.options.Log.ReadBlob(ctx, event.Hash(content)); err != nil {
				return err
			}
			role &^= event.RoleReference
		}
		buffers = buffers.Append(role, content)
	}
	e.Buffers = buffers
	return nil
}
