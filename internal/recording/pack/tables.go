package pack

// The fleet's hour has two million blocks, and a follower publishes it dozens of times. So it saves the locations of
// its older blocks once, in tables that all later recordings share. Those are sorted by event.ProcessKey, since the
// index of a process differs between recordings. Index.Blocks then has only the blocks that no table has.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"slices"
	"sort"
	"sync/atomic"

	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
)

// Table locates the pages in one window.
type Table struct {
	Window string
	Pages  []TablePage
}

// TablePage is the gob of the ProcessBlocks from FirstKey to LastKey.
type TablePage struct {
	FirstKey, LastKey event.ProcessKey
	Offset            int64
	Size              int
	Hash              event.Hash
}

// ProcessBlocks are some blocks of a process. They may have events that a recording lacks.
type ProcessBlocks struct {
	Key    event.ProcessKey
	Blocks []StoredBlock
}

func compareKeys(first, second event.ProcessKey) int {
	return cmp.Or(bytes.Compare(first.Script[:], second.Script[:]), cmp.Compare(first.Number, second.Number))
}

// CountBlocks returns the number of blocks that have been packed.
func (g *Growing) CountBlocks() int { return g.blockCount }

// ListBlocksFrom returns copies of the blocks from offset on, sorted by key.
func (g *Growing) ListBlocksFrom(offset int64) (listed []ProcessBlocks) {
	for key, blocks := range g.blocks {
		if later := SelectBlocksFrom(blocks, offset); later != nil {
			listed = append(listed, ProcessBlocks{key, later})
		}
	}
	slices.SortFunc(listed, func(first, second ProcessBlocks) int { return compareKeys(first.Key, second.Key) })
	return listed
}

// SelectBlocksFrom returns copies of those of blocks that start at offset or later.
func SelectBlocksFrom(blocks []StoredBlock, offset int64) (later []StoredBlock) {
	for index := range blocks {
		if blocks[index].Offset >= offset {
			later = append(later, blocks[index])
		}
	}
	return later
}

// SplitByBlockCount divides listed into parts of at least minCount blocks, but for the last.
func SplitByBlockCount(listed []ProcessBlocks, minCount int) (parts [][]ProcessBlocks) {
	first, count := 0, 0
	for index := range listed {
		if count += len(listed[index].Blocks); count >= minCount || index == len(listed)-1 {
			parts, first, count = append(parts, listed[first:index+1]), index+1, 0
		}
	}
	return parts
}

// EncodeTable returns the content of the window of a table, and its pages. listed is sorted by key.
func EncodeTable(ctx context.Context, listed []ProcessBlocks, pageBlockCount int) ([]byte, []TablePage, error) {
	parts := SplitByBlockCount(listed, pageBlockCount)
	contents, err := parallel.MapSlice(ctx, parts, func(_ context.Context, part []ProcessBlocks) ([]byte, error) {
		var content bytes.Buffer
		err := gob.NewEncoder(&content).Encode(part)
		return content.Bytes(), err
	})
	pages, offset := make([]TablePage, len(parts)), int64(0)
	for index, part := range parts {
		content := contents[index]
		pages[index] = TablePage{part[0].Key, part[len(part)-1].Key, offset, len(content), sha256.Sum256(content)}
		offset += int64(len(content))
	}
	return slices.Concat(contents...), pages, err
}

// tableCache is what a reader has fetched of the tables of a pack.
type tableCache struct {
	pages [][]cachedTablePage // by index in Tables and in their Pages
	// blocks has the results of JoinTables by process index.
	blocks []atomic.Pointer[[]StoredBlock]
}

type cachedTablePage struct {
	isRequested atomic.Bool
	content     atomic.Pointer[[]ProcessBlocks]
}

func (p *Pack) openTables(processCount int) error {
	if len(p.Tables) > 0 {
		p.tables.blocks = make([]atomic.Pointer[[]StoredBlock], processCount)
	}
	for _, table := range p.Tables {
		if table.Window == "" || slices.ContainsFunc(table.Pages, func(page TablePage) bool {
			return page.Offset < 0 || page.Size < 0 || page.Size > p.maxBlockSize
		}) {
			return errInvalidIndex
		}
		p.tables.pages = append(p.tables.pages, make([]cachedTablePage, len(table.Pages)))
	}
	return nil
}

// PageLocation is a page of a table.
type PageLocation struct {
	*TablePage
	Window string
	cached *cachedTablePage
}

func (p *Pack) findTablePages(key event.ProcessKey) (found []PageLocation) {
	for tableIndex, table := range p.Tables {
		pages := table.Pages
		index := sort.Search(len(pages), func(index int) bool { return compareKeys(pages[index].LastKey, key) >= 0 })
		if index < len(pages) && compareKeys(pages[index].FirstKey, key) <= 0 {
			found = append(found, PageLocation{&pages[index], table.Window, &p.tables.pages[tableIndex][index]})
		}
	}
	return found
}

// RequestTablePages returns the pages that JoinTables will read for key, unless an earlier call has returned them.
func (p *Pack) RequestTablePages(key event.ProcessKey) []PageLocation {
	return slices.DeleteFunc(p.findTablePages(key), func(page PageLocation) bool {
		return page.cached.isRequested.Swap(true)
	})
}

// GetJoinedBlocks returns the result of JoinTables for a process, if that has been called.
func (p *Pack) GetJoinedBlocks(processIndex int) (blocks []StoredBlock, isKnown bool) {
	if known := p.tables.blocks[processIndex].Load(); known != nil {
		return *known, true
	}
	return nil, false
}

// JoinTables returns the blocks of a process in a pack with Tables. latest is the result of ListBlocks.
func (p *Pack) JoinTables(
	processIndex int, process Process, latest []StoredBlock, readPage func(PageLocation) ([]byte, error),
) ([]StoredBlock, error) {
	candidates := slices.Clone(latest)
	for _, page := range p.findTablePages(process.Key) {
		if page.cached.content.Load() == nil {
			content, err := readPage(page)
			if err != nil {
				return nil, err
			}
			var listed []ProcessBlocks
			if err := gob.NewDecoder(bytes.NewReader(content)).Decode(&listed); err != nil {
				return nil, err
			}
			page.cached.content.Store(&listed)
		}
		listed := *page.cached.content.Load()
		if index := slices.IndexFunc(listed, func(other ProcessBlocks) bool { return other.Key == process.Key }); index >= 0 {
			candidates = append(candidates, listed[index].Blocks...)
		}
	}
	if err := p.validateBlocks([][]StoredBlock{candidates}, 1); err != nil {
		return nil, err
	}
	blocks := selectWithinSpans(candidates, process.Spans)
	p.tables.blocks[processIndex].Store(&blocks)
	return blocks, nil
}

// selectWithinSpans drops each block that has an event outside spans. The part of it that they have is another block.
func selectWithinSpans(blocks []StoredBlock, spans []Span) []StoredBlock {
	spans = joinSpans(spans)
	blocks = slices.DeleteFunc(blocks, func(block StoredBlock) bool {
		index := sort.Search(len(spans), func(index int) bool { return spans[index].NextIndex > block.FirstIndex })
		return index == len(spans) || block.FirstIndex < spans[index].FirstIndex || block.NextIndex > spans[index].NextIndex
	})
	slices.SortFunc(blocks, func(a, b StoredBlock) int { return cmp.Compare(a.FirstIndex, b.FirstIndex) })
	return blocks
}
