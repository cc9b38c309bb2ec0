package store

// A store that is many pages behind a peer's changes prefetches them (bulk_fetch.go). While it lacks most of a page, it asks one
// peer, the bulk source, for the bytes of the small objects too. That peer reads them from its bundles in large extents
// (bulk_read.go), and this store adds them to its own bundles (ingest.go). The other peer's changes follow closely behind.
// What remains goes to the backlog, which still decides when the store has caught up.

import (
	"slices"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// bulkPacingDivisor says how much less a byte of a page delays live appends than one of a single pull, which has its own
	// request and sync.
	bulkPacingDivisor = 8
	// A batch of pages ends at either limit, and costs one commit of the index.
	maxBulkBatchSize   = 64 << 20
	maxBulkBatchLength = 1 << 15
	// followInterval is how often a peer checks whether the bulk source has passed its next page.
	followInterval = 100 * time.Millisecond
)

// shouldStartBulkCopy reports whether page, which follows the backlog's cursor, is the first of several.
func (p *peer) shouldStartBulkCopy(page *storerpc.Response) bool {
	return page.HasMore && (page.View.Own == p.backlog.incarnation || p.backlog.cursor == 0)
}

func (p *peer) stopBulkCopy() {
	if p.bulk != nil {
		p.setBulkSource(false)
		p.bulk.close()
		p.bulk = nil
	}
}

// setBulkSource does nothing while the other peer is the source.
func (p *peer) setBulkSource(isSource bool) {
	e := p.engine
	if isSource && e.bulkSource.CompareAndSwap(nil, p) || !isSource && e.bulkSource.CompareAndSwap(p, nil) {
		p.bulk.hasData = isSource
		e.archive.index.SetBulkLoading(isSource)
	}
}

// readChangesInBulk ends after maxPhaseDuration, or when a writer waits for an object, so that the backlog gets its turn.
func (p *peer) readChangesInBulk(own storerpc.View) error {
	for deadline := time.Now().Add(maxPhaseDuration); ; {
		batch, err := p.collectBatch(own)
		if err != nil {
			p.stopBulkCopy()
			return err
		}
		if batch.Cursor == p.backlog.cursor && batch.HasMore {
			return retry.SleepFor(p.engine.ctx, followInterval)
		}
		listedCount := len(batch.Objects)
		batch.Objects = p.engine.saveSmallObjects(batch.Objects)
		p.backlog.checkBlobs = true
		if 4*len(batch.Objects) > 3*listedCount {
			p.setBulkSource(false)
		}
		// An object may have moved from a range that was read late to the end, so only a later request can complete the listing.
		isLast := !batch.HasMore
		batch.Objects, batch.HasMore = p.engine.dropArchived(batch.Objects), true
		p.backlog.acceptPage(own, batch, p.engine.isLacking) // collectBatch has checked the views
		if isLast {
			p.stopBulkCopy()
		}
		if isLast || time.Now().After(deadline) || p.hasRequests() || len(p.backlog.items) >= maxBacklogLength {
			return nil
		}
	}
}

// collectBatch returns the next pages as one. It has none while this peer waits for the bulk source.
func (p *peer) collectBatch(own storerpc.View) (*storerpc.Response, error) {
	batch := &storerpc.Response{Cursor: p.backlog.cursor, HasMore: true}
	for size := 0; batch.HasMore && size < maxBulkBatchSize && len(batch.Objects) < maxBulkBatchLength; {
		page := p.bulk.waitForPage(changeCursor{Incarnation: p.backlog.incarnation, Sequence: batch.Cursor})
		if page.err != nil {
			return nil, page.err
		}
		if view := page.response.View; view.Own != p.backlog.incarnation || !view.Recognizes(own) || !own.Recognizes(view) {
			return nil, errPeerChanged
		}
		if !p.bulk.hasData && page.dataSize == 0 && p.needsSmallObjects(page.response) {
			if p.setBulkSource(true); !p.bulk.hasData {
				break
			}
			p.bulk.rangeWidth = initialRangeWidth
			p.bulk.discardPending()
			continue
		}
		p.bulk.dropPage()
		batch.View, batch.Cursor, batch.HasMore = page.response.View, page.response.Cursor, page.response.HasMore
		batch.Objects, size = append(batch.Objects, page.response.Objects...), size+page.dataSize
	}
	return batch, nil
}

// needsSmallObjects reports whether this store lacks so many objects of page that it should get them from a bulk source.
func (p *peer) needsSmallObjects(page *storerpc.Response) bool {
	const sampleInterval = 61 // a prime, since the kinds of a run's objects repeat
	e, sampleCount, lackingCount := p.engine, 0, 0
	for index := 0; index < len(page.Objects); index, sampleCount = index+sampleInterval, sampleCount+1 {
		if info := page.Objects[index].Info; isCopiedInBulk(info) && e.isLacking(info) {
			lackingCount++
		}
	}
	if e.bulkSource.Load() != nil {
		return 16*lackingCount > sampleCount
	}
	return page.HasMore && 2*lackingCount > sampleCount && e.checkFreeSpace(object.KindStream) == nil
}

func (p *peer) hasRequests() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.requested) > 0
}

// saveSmallObjects returns page without the objects that it has saved. Links go first, since they decide which blobs are needed.
func (e *engine) saveSmallObjects(page []storerpc.Listed) (remaining []storerpc.Listed) {
	batch := newIngestion(page)
	if len(batch.objects) == 0 {
		return page
	}
	select {
	case e.ingestions <- batch:
		<-batch.done
	case <-e.ctx.Done():
		return page
	}
	savedSize := 0
	for _, next := range batch.objects {
		if next.isAdded && batch.isCommitted {
			next.listed.Size, savedSize = 0, savedSize+int(next.Size)
		}
	}
	e.metrics.pulledBytes.Add(float64(savedSize))
	_ = e.pacer.wait(e.ctx, savedSize/bulkPacingDivisor) // the next request fails if the incarnation has ended
	return slices.DeleteFunc(page, func(listed storerpc.Listed) bool { return listed.Size == 0 })
}

// dropArchived returns page without most of the objects that the archive has in full. All stores have received their objects in
// about the same order, so it reads on in the own changes after each hit, which costs a tenth of a lookup for each object.
func (r *repository) dropArchived(page []storerpc.Listed) []storerpc.Listed {
	const readAheadCount, maxReadFactor = 1024, 4
	sizes, remainingCount := make(map[object.Key]uint64, len(page)), maxReadFactor*len(page)
	return slices.DeleteFunc(page, func(listed storerpc.Listed) bool {
		if _, isKnown := sizes[listed.Key]; !isKnown && remainingCount > 0 {
			if archived := r.findArchived(listed.GetFingerprint()); archived != nil {
				endCount := remainingCount - readAheadCount
				start, end := changePrefix+encodeSequence(archived.sequence), lsm.GetPrefixEnd(changePrefix)
				r.checkIndexError(r.archive.index.Scan(start, end, func(_, value string) bool {
					next, knownCount := decodeArchived(value), len(sizes)
					sizes[next.Key], remainingCount = next.Size, remainingCount-1
					return remainingCount > endCount && len(sizes) > knownCount
				}))
			}
		}
		return sizes[listed.Key] >= max(listed.Size, 1)
	})
}
