package pack

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"slices"
	"sort"

	"reprise/internal/model/event"
)

// A run of an hour has 200,000 blocks, whose table takes 12 MB. A published Index therefore has pages of it, which are read on first use.

// MinPageBlockCount is the least number of blocks in any page but the last.
const MinPageBlockCount = 512

const maxPublishedBlockSize = 1 << 30

// Page is a blob with the Blocks of the processes from the previous page's EndProcess up to its own.
type Page struct {
	EndProcess int
	Hash       event.Hash
}

var errInvalidIndex = errors.New("the published pack does not match the manifest")

// SplitPages replaces Blocks by Pages unless they fit in one, and returns the contents. The caller sets the hashes.
func (i *Index) SplitPages(minBlockCount int) (contents [][]byte, err error) {
	firstProcess, blockCount := 0, 0
	for process, blocks := range i.Blocks {
		blockCount += len(blocks)
		if isLast := process == len(i.Blocks)-1; isLast && firstProcess == 0 || !isLast && blockCount < minBlockCount {
			continue
		}
		var content bytes.Buffer
		if err := gob.NewEncoder(&content).Encode(i.Blocks[firstProcess : process+1]); err != nil {
			return nil, err
		}
		contents, i.Pages = append(contents, content.Bytes()), append(i.Pages, Page{EndProcess: process + 1})
		firstProcess, blockCount = process+1, 0
	}
	if contents != nil {
		i.Blocks = nil
	}
	return contents, nil
}

// Validate checks the bounds on which the readers of a published index rely.
func (i *Index) Validate(processCount int) error {
	if len(i.Pages) == 0 {
		return i.validateBlocks(i.Blocks, processCount)
	}
	isSorted := slices.IsSortedFunc(i.Pages, func(first, second Page) int { return cmp.Compare(first.EndProcess, second.EndProcess) })
	if !isSorted || i.Pages[0].EndProcess < 0 || i.Pages[len(i.Pages)-1].EndProcess != processCount {
		return errInvalidIndex
	}
	return nil
}

func (i *Index) validateBlocks(byProcess [][]StoredBlock, processCount int) error {
	isInvalid := func(block StoredBlock) bool {
		hasChunk := block.Chunk >= 0 && block.Chunk < max(len(i.Chunks), len(i.Windows))
		return !hasChunk || block.Offset < 0 || block.Size < 0 || block.Size > maxPublishedBlockSize
	}
	hasInvalid := func(blocks []StoredBlock) bool { return slices.ContainsFunc(blocks, isInvalid) }
	if len(byProcess) != processCount || len(i.Windows) > 0 && len(i.Chunks) > 0 || slices.ContainsFunc(byProcess, hasInvalid) {
		return errInvalidIndex
	}
	return nil
}

// ListBlocks returns the blocks of a process. It calls readPage for a page that it has not read before.
func (p *Pack) ListBlocks(process int, readPage func(event.Hash) ([]byte, error)) ([]StoredBlock, error) {
	if len(p.Pages) == 0 {
		return p.Blocks[process], nil
	}
	index, firstProcess := sort.Search(len(p.Pages), func(index int) bool { return p.Pages[index].EndProcess > process }), 0
	if index > 0 {
		firstProcess = p.Pages[index-1].EndProcess
	}
	if loaded, isLoaded := p.loadedPages.Load(index); isLoaded {
		return loaded.([][]StoredBlock)[process-firstProcess], nil
	}
	content, err := readPage(p.Pages[index].Hash)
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
	p.loadedPages.Store(index, byProcess)
	return byProcess[process-firstProcess], nil
}
