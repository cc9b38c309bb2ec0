package pack

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"slices"
	"sort"
	"sync/atomic"

	"reprise/internal/model/event"
)

// A run of an hour has 250,000 blocks, whose table takes 16 MB. A published Index therefore has pages of it, which are read on first use.

// PageBlockCount is the least number of blocks in any page but the last.
const PageBlockCount = 1024

// Page is a blob with the Blocks of the processes from the previous page's EndProcess up to its own.
type Page struct {
	EndProcess int
	Hash       event.Hash
}

type loadedPage struct {
	loading chan struct{} // a lock that a canceled reader does not wait for
	blocks  atomic.Pointer[[][]StoredBlock]
}

var errInvalidIndex = errors.New("the published pack does not match the manifest")

// SplitPages replaces Blocks by Pages unless they fit in one. It returns the Blocks of each page, whose gob is its blob.
// The caller sets the hashes.
func (i *Index) SplitPages(minBlockCount int) (contents [][][]StoredBlock) {
	firstProcess, blockCount := 0, 0
	for process, blocks := range i.Blocks {
		blockCount += len(blocks)
		if isLast := process == len(i.Blocks)-1; isLast && firstProcess > 0 || !isLast && blockCount >= minBlockCount {
			contents, i.Pages = append(contents, i.Blocks[firstProcess:process+1]), append(i.Pages, Page{EndProcess: process + 1})
			firstProcess, blockCount = process+1, 0
		}
	}
	if contents != nil {
		i.Blocks = nil
	}
	return contents
}

// OpenPublished checks the bounds on which readers rely. No block may exceed maxBlockSize.
func OpenPublished(index *Index, processCount, maxBlockSize int) (*Pack, error) {
	opened := &Pack{Index: *index, pages: make([]loadedPage, len(index.Pages)), maxBlockSize: maxBlockSize}
	for pageIndex := range opened.pages {
		opened.pages[pageIndex].loading = make(chan struct{}, 1)
	}
	if err := cmp.Or(opened.UnpackSamples(), opened.openTables(processCount)); err != nil {
		return nil, err
	} else if len(index.Pages) == 0 {
		return opened, opened.validateBlocks(index.Blocks, processCount)
	}
	isSorted := slices.IsSortedFunc(index.Pages, func(first, second Page) int { return cmp.Compare(first.EndProcess, second.EndProcess) })
	if !isSorted || index.Pages[0].EndProcess < 0 || index.Pages[len(index.Pages)-1].EndProcess != processCount {
		return nil, errInvalidIndex
	}
	return opened, nil
}

func (p *Pack) validateBlocks(byProcess [][]StoredBlock, processCount int) error {
	isInvalid := func(block StoredBlock) bool {
		hasChunk := block.Chunk >= 0 && block.Chunk < max(len(p.Chunks), len(p.Windows))
		return !hasChunk || block.Offset < 0 || block.Size < 0 || block.Size > p.maxBlockSize
	}
	hasInvalid := func(blocks []StoredBlock) bool { return slices.ContainsFunc(blocks, isInvalid) }
	if len(byProcess) != processCount || len(p.Windows) > 0 && len(p.Chunks) > 0 || slices.ContainsFunc(byProcess, hasInvalid) {
		return errInvalidIndex
	}
	return nil
}

// FindPage returns the index in Pages of the page with the blocks of a process.
func (p *Pack) FindPage(process int) int {
	return sort.Search(len(p.Pages), func(index int) bool { return p.Pages[index].EndProcess > process })
}

// IsPageLoaded reports whether ListBlocks has read the page with the index.
func (p *Pack) IsPageLoaded(index int) bool { return p.pages[index].blocks.Load() != nil }

// ListBlocks returns the blocks of a process. It calls readPage with the index of a page that it has not read before.
func (p *Pack) ListBlocks(ctx context.Context, process int, readPage func(index int) ([]byte, error)) ([]StoredBlock, error) {
	if len(p.Pages) == 0 {
		return p.Blocks[process], nil
	}
	index, firstProcess := p.FindPage(process), 0
	if index > 0 {
		firstProcess = p.Pages[index-1].EndProcess
	}
	page := &p.pages[index]
	if page.blocks.Load() == nil {
		select {
		case page.loading <- struct{}{}:
			defer func() { <-page.loading }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if page.blocks.Load() == nil {
		content, err := readPage(index)
		if err != nil {
			return nil, err
		}
		var byProcess [][]StoredBlock
		if err := gob.NewDecoder(bytes.NewReader(content)).Decode(&byProcess); err != nil {
			return nil, err
		}
		if err := p.validateBlocks(byProcess, p.Pages[index].EndProcess-firstProcess); err != nil {
			return nil, err
		}
		page.blocks.Store(&byProcess)
	}
	return (*page.blocks.Load())[process-firstProcess], nil
}
