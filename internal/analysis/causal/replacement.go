package causal

// The stores may delete a published index while a command reads it, and a large cached one is verified only as it is read.
// An open index then builds a replacement, whose blocks have the same meaning at other offsets.

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"reprise/internal/analysis/causal/indexfile"
)

type replacement struct {
	build func() (*Index, error)
	once  sync.Once
	err   error
	index *Index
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
		}
	})
	return r.err
}

func (r *replacement) close() {
	if r.once.Do(func() { r.err = os.ErrClosed }); r.index != nil {
		_ = r.index.Close() // its checksums detect a failed write
	}
}

// blockLocator returns the location of one block in the index, or in its replacement.
type blockLocator func(*indexfile.Metadata) indexfile.BlockLocation

// readBlock reuses buffer if it is large enough.
func (i *Index) readBlock(locate blockLocator, buffer []byte) ([]byte, error) {
	content, err := i.file.ReadBlock(locate(i.metadata), buffer)
	if err == nil {
		return content, nil
	}
	if err := i.buildReplacement(err); err != nil {
		return nil, err
	}
	rebuilt := i.replacement.index
	return rebuilt.file.ReadBlock(locate(rebuilt.metadata), buffer)
}

func (i *Index) readCompressed(locate blockLocator) ([]byte, error) {
	block, err := i.readBlock(locate, nil)
	if err != nil {
		return nil, err
	}
	return indexfile.Decompress(block)
}

func readValue[T any](i *Index, locate blockLocator) (value T, _ error) {
	block, err := i.readBlock(locate, nil)
	if err == nil {
		err = indexfile.DecodeValue(block, &value)
	}
	return value, err
}
