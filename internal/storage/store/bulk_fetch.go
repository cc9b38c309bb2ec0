package store

import (
	"context"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// prefetchDepth ranges are requested ahead, so that the next batch arrives while one is ingested.
	prefetchDepth = 32
	// bulkConnectionCount connections carry them. The default socket buffers of Linux limit one to 40 MB/s at a round trip
	// of 80 ms, and the peer's own connection stays free for the objects that writers wait for.
	bulkConnectionCount = 8
	// A range is sized to fill 1/rangeMargin of a page, since one that exceeds a page discards the later ones.
	rangeMargin       = 3
	initialRangeWidth = 256
	maxRangeWidth     = 1 << 32
)

// pagePrefetcher reads consecutive ranges of a peer's changes concurrently. Only runAntiEntropy calls it.
type pagePrefetcher struct {
	peer        *peer
	ctx         context.Context
	cancel      context.CancelFunc
	connections []storerpc.Connection
	// hasData says whether the pages are requested with their small objects.
	hasData bool
	// rangeWidth is the number of sequences in the next range. Removals and growing streams leave most sequences unused.
	rangeWidth   uint64
	depth        int // grows with each page, so that a short catch-up or a restart wastes little
	pending      []*fetchedPage
	requestCount int
}

// fetchedPage has the changes up to lastSequence, once done is closed.
type fetchedPage struct {
	lastSequence uint64
	width        uint64
	done         chan struct{}
	response     *storerpc.Response
	err          error
	dataSize     int
}

func newPagePrefetcher(p *peer) *pagePrefetcher {
	f := &pagePrefetcher{peer: p, rangeWidth: initialRangeWidth, depth: 1}
	f.ctx, f.cancel = context.WithCancel(p.engine.ctx)
	return f
}

func (f *pagePrefetcher) close() {
	f.cancel()
	for _, connection := range f.connections {
		connection.Close()
	}
}

// discardPending makes the next page start at the cursor of the next waitForPage.
func (f *pagePrefetcher) discardPending() { f.pending, f.depth = nil, 1 }

// waitForPage returns the page that follows cursor, and the same page again until dropPage.
func (f *pagePrefetcher) waitForPage(cursor changeCursor) *fetchedPage {
	for len(f.pending) < f.depth {
		if count := len(f.pending); count > 0 {
			cursor.Sequence = f.pending[count-1].lastSequence
		}
		if len(f.connections) < bulkConnectionCount {
			f.connections = append(f.connections, f.peer.engine.options.Dialer(f.peer.engine.options.Peers[f.peer.index]))
		}
		page := &fetchedPage{lastSequence: cursor.Sequence + f.rangeWidth, width: f.rangeWidth, done: make(chan struct{})}
		request := &storerpc.Request{Method: storerpc.MethodListChanges, Incarnation: f.peer.engine.incarnation}
		request.WithChangeCursor(cursor).WithLastSequence(page.lastSequence)
		if f.hasData {
			request.WithSmallObjects()
		}
		go page.fetch(f.ctx, f.connections[f.requestCount%bulkConnectionCount], request)
		f.pending, f.requestCount = append(f.pending, page), f.requestCount+1
	}
	<-f.pending[0].done
	return f.pending[0]
}

// dropPage follows the use of a page without an error, and sizes the next range by it.
func (f *pagePrefetcher) dropPage() {
	const maxGrowth = 4
	page := f.pending[0]
	f.pending, f.depth = slices.Delete(f.pending, 0, 1), min(f.depth+1, prefetchDepth)
	width := page.width
	if page.response.Cursor != page.lastSequence { // the range has exceeded a page, or the peer is of an earlier release
		width = page.response.Cursor - (page.lastSequence - page.width)
		f.discardPending()
	}
	pageLength := f.peer.engine.options.ChangePageLength
	fill := max(float64(len(page.response.Objects))/float64(pageLength), float64(page.dataSize)/maxBulkPageSize)
	f.rangeWidth = min(uint64(float64(width)/max(rangeMargin*fill, 1.0/maxGrowth))+1, maxRangeWidth)
}

// fetch keeps only the Data that matches its object's hash. The peer's copy may be damaged, or erased meanwhile.
func (p *fetchedPage) fetch(ctx context.Context, connection storerpc.Connection, request *storerpc.Request) {
	defer close(p.done)
	ctx, cancel := storerpc.WithTimeout(ctx, connection, peerTimeout)
	defer cancel()
	p.response, p.err = storerpc.Call(ctx, connection, request)
	if p.err != nil {
		return
	}
	for index := range p.response.Objects {
		if listed := &p.response.Objects[index]; listed.HasData {
			operation, err := parseAppend(listed.Key, object.Position{}, listed.Data)
			isWhole := listed.Size > 0 && listed.IsFinal == (listed.Kind != object.KindStream)
			listed.HasData = err == nil && operation.end == listed.Position && isWhole && isCopiedInBulk(listed.Info)
			p.dataSize += len(listed.Data)
		}
	}
}
