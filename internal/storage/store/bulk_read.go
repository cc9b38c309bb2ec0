package store

// The sender's side of bulk_copy.go.

import (
	"cmp"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// maxBulkObjectSize and maxBulkPageSize keep a page within the size of a message.
	maxBulkObjectSize = 256 << 10
	maxBulkPageSize   = 6 << 20
	// maxExtentGap is the number of bytes between two objects of a bundle up to which one read covers both.
	maxExtentGap = 16 << 10
)

func isCopiedInBulk(info object.Info) bool {
	return getPhase(info.Kind) >= phaseData && info.Size <= maxBulkObjectSize
}

// bulkReader sets the Data of the small objects of a page. One that it cannot read is left to an ordinary pull.
type bulkReader struct {
	size     uint64
	archived []pageEntry
}

type pageEntry struct {
	*archivedObject
	index int // in the page
}

// addArchived reports whether the page has room for another object.
func (b *bulkReader) addArchived(archived *archivedObject, index int) (hasRoom bool) {
	if b != nil && isCopiedInBulk(archived.Info) {
		b.archived, b.size = append(b.archived, pageEntry{archived, index}), b.size+archived.Size
	}
	return b == nil || b.size < maxBulkPageSize
}

func (b *bulkReader) readArchived(source Disk, page []storerpc.Listed) {
	slices.SortFunc(b.archived, func(x, y pageEntry) int {
		return cmp.Or(cmp.Compare(x.Bundle, y.Bundle), cmp.Compare(x.Offset, y.Offset))
	})
	for remaining := b.archived; len(remaining) > 0; {
		first, count := remaining[0], 1
		end := first.Offset + first.ByteCount
		for ; count < len(remaining) && remaining[count].Bundle == first.Bundle && remaining[count].Offset <= end+maxExtentGap; count++ {
			end = remaining[count].Offset + remaining[count].ByteCount
		}
		content := make([]byte, end-first.Offset)
		if _, err := source.ReadAt(getBundlePath(first.Bundle), content, first.Offset); err == nil {
			for _, next := range remaining[:count] {
				objectEnd := uint64(next.Offset + next.ByteCount - first.Offset)
				page[next.index].Data, page[next.index].HasData = content[objectEnd-next.Size:objectEnd], true // the receiver verifies it
			}
		}
		remaining = remaining[count:]
	}
}
