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
	blocks := make(chan prefetchedBlock, 1)
	p.events = eventSource{blocks: blocks}
	ctx := p.session.lifetime
	deliver := func(next prefetchedBlock) bool {
		select {
		case blocks <- next:
			p.doorbell.Load().Ring()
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
		if err == nil && block.HasReferences() {
			block, err = p.session.resolveReferences(ctx, block)
		}
		if err != nil || !deliver(prefetchedBlock{block: block}) {
			return err
		}
	}
}

// resolveReferences inlines the payloads that are stored by hash, and loads mapped files into the sandbox.
func (s *Session) resolveReferences(ctx context.Context, block event.Block) (event.Block, error) {
	events, err := decodeRemaining(block)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(concurrentBlobReads)
	for index := range events {
		e := &events[index]
		for role, content := range e.Buffers.All() {
			if role&event.RoleReference == 0 {
				continue
			}
			if len(content) != len(event.Hash{}) {
				return nil, errors.Join(fmt.Errorf("event %d has a reference of %d bytes", e.Index, len(content)), group.Wait())
			}
			if role == event.RoleFileContent|event.RoleReference {
				group.Go(func() error {
					_, err := s.loadCode(ctx, event.Hash(content))
					return err
				})
				break
			}
			group.Go(func() error { return s.inlinePayloads(ctx, e) })
			break
		}
	}
	return new(event.DecodedBlock(events)), group.Wait()
}

func (s *Session) loadCode(ctx context.Context, hash event.Hash) (sandbox.Extent, error) {
	return s.sandbox.Code.Add(hash, func() ([]byte, error) { return s.options.Log.ReadBlob(ctx, hash) })
}

func (s *Session) inlinePayloads(ctx context.Context, e *event.Event) (err error) {
	var buffers event.Buffers
	for role, content := range e.Buffers.All() {
		if role&event.RoleReference != 0 && len(content) == len(event.Hash{}) {
			if content, err = s.options.Log.ReadBlob(ctx, event.Hash(content)); err != nil {
				return err
			}
		}
		buffers = buffers.Append(role&^event.RoleReference, content)
	}
	e.Buffers = buffers
	return nil
}
