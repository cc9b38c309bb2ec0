package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise/internal/model/event"
	"reprise/internal/replay/sandbox"
)

const (
	prefetchedBatchCount = 2
	concurrentBlobReads  = 8
)

// batch is what a prefetcher delivers. It closes its channel after the last.
type batch struct {
	events []event.Event
	err    error
}

// startPrefetcher reads the process's events, and the code that they name, ahead of the poller.
func (p *process) startPrefetcher() <-chan batch {
	batches := make(chan batch, prefetchedBatchCount)
	ctx := p.session.lifetime
	deliver := func(next batch) bool {
		select {
		case batches <- next:
			p.doorbell.Load().Ring()
			return true
		case <-ctx.Done():
			return false
		}
	}
	p.session.prefetchers.Go(func() {
		if err := p.readEvents(ctx, deliver); err != nil {
			deliver(batch{err: fmt.Errorf("read the events of %s: %w", p.summary.Name, err)})
		}
		close(batches)
		p.doorbell.Load().Ring()
	})
	return batches
}

func (p *process) readEvents(ctx context.Context, deliver func(batch) bool) error {
	reader, err := p.session.options.Log.OpenEvents(ctx, p.index)
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		events, err := reader.ReadBatch()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			events, err = p.session.resolveReferences(ctx, events)
		}
		if err != nil || !deliver(batch{events: events}) {
			return err
		}
	}
}

// resolveReferences inlines the payloads that are stored by hash, and loads mapped files into the sandbox.
func (s *Session) resolveReferences(ctx context.Context, events []event.Event) ([]event.Event, error) {
	var group errgroup.Group
	group.SetLimit(concurrentBlobReads)
	isCopy := false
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
			if !isCopy {
				events, isCopy = slices.Clone(events), true
			}
			resolved := &events[index]
			group.Go(func() error { return s.inlinePayloads(ctx, resolved) })
			break
		}
	}
	return events, group.Wait()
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
