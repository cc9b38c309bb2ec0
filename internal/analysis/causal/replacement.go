package causal

// The stores may delete a published index while a command reads it, and a large cached one is verified only as it is read.
// An open index then builds a replacement, which has the same blocks except for their offsets and the numbers of the labels.

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"reprise/internal/analysis/causal/indexfile"
)

type replacement struct {
	build func() (*Index, error)
	// hasSuppliedLabels says that the original labels are lost, so that no original edge block can be used.
	hasSuppliedLabels bool

	once   sync.Once
	err    error
	index  *Index
	labels []indexfile.Label

	numberingOnce   sync.Once
	originalNumbers []uint32 // of labels
}

// buildReplacement returns nil if i.replacement can stand in for a block whose read has failed with readErr.
func (i *Index) buildReplacement(readErr error) error {
	if !errors.Is(readErr, indexfile.ErrCorruptIndex) {
		return readErr
	}
	r := &i.replacement
	r.once.Do(func() {
		rebuilt, err := r.build()
		if err != nil {
			_ = os.Remove(i.path)                // other commands may be reading the file
			_ = os.WriteFile(i.path, nil, 0o600) // makes the next Open build the index
			r.err = fmt.Errorf("%w, and building it again failed: %w", readErr, err)
		} else if r.index = rebuilt; !i.metadata.HasSameBlocks(rebuilt.metadata) {
			r.err = fmt.Errorf("%w; it has been replaced, so run the command again", readErr)
		} else {
			r.labels, r.err = rebuilt.decodeLabels()
		}
	})
	return r.err
}

func (r *replacement) close() {
	if r.once.Do(func() { r.err = os.ErrClosed }); r.index != nil {
		_ = r.index.Close() // its checksums detect a failed write
	}
}

func (i *Index) decodeLabels() (labels []indexfile.Label, err error) {
	content, err := i.file.ReadBlock(i.metadata.Labels, nil)
	if err != nil {
		return nil, err
	}
	return labels, gob.NewDecoder(bytes.NewReader(content)).Decode(&labels)
}

// loadLabels is called once, before any edge block is read.
func (i *Index) loadLabels() ([]indexfile.Label, error) {
	labels, err := i.decodeLabels()
	if err == nil {
		return labels, nil
	}
	if err := i.buildReplacement(err); err != nil {
		return nil, err
	}
	i.replacement.hasSuppliedLabels = true
	return i.replacement.labels, nil
}

// decodeEdgeBlock sets block.edges, whose label numbers index block.labels.
func (i *Index) decodeEdgeBlock(process uint32, blockIndex int, block *decodedEdgeBlock) error {
	decodeFrom := func(source *Index) (err error) {
		block.content, err = source.file.ReadBlock(source.metadata.Processes[process].EdgeBlocks[blockIndex].Location, block.content)
		block.edges = indexfile.DecodeEdges(block.edges[:0], block.content)
		return err
	}
	r := &i.replacement
	if r.hasSuppliedLabels {
		return decodeFrom(r.index)
	}
	readErr := decodeFrom(i)
	if readErr == nil {
		return nil
	}
	if err := i.buildReplacement(readErr); err != nil {
		return err
	}
	r.numberingOnce.Do(func() {
		numbers := make(map[indexfile.Label]uint32, len(block.labels))
		for number, original := range block.labels {
			numbers[original] = uint32(number)
		}
		for _, rebuilt := range r.labels {
			r.originalNumbers = append(r.originalNumbers, numbers[rebuilt])
		}
	})
	err := decodeFrom(r.index)
	for index := range block.edges {
		block.edges[index].Label = r.originalNumbers[block.edges[index].Label]
	}
	return err
}

// readBlock reads a block of the order log.
func (i *Index) readBlock(location indexfile.BlockLocation, buffer []byte) ([]byte, error) {
	content, err := i.file.ReadBlock(location, buffer)
	if err == nil {
		return content, nil
	}
	if err := i.buildReplacement(err); err != nil {
		return nil, err
	}
	rebuilt := i.replacement.index
	return rebuilt.file.ReadBlock(rebuilt.metadata.Order[slices.Index(i.metadata.Order, location)], buffer)
}
