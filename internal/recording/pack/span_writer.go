package pack

import (
	"crypto/sha256"
	"sync"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

// A block ends at either limit. Decoded, it takes under 1 MB, so hundreds of readers fit in memory.
const (
	BlockEventCount = 4096
	BlockByteCount  = 512 << 10
)

var rangeEncoders = sync.Pool{New: func() any { return new(segment.RangeEncoder) }}

// spanWriter cuts the events of one Span into blocks.
type spanWriter struct {
	Span
	key     event.ProcessKey
	cursor  uint64                // the index of the next event
	encoder *segment.RangeEncoder // nil between blocks
	// bufferedSize is the part of repacker.bufferedSize that the encoder accounts for.
	bufferedSize int
	current      Block
	blocks       []StoredBlock
}

// appendRange takes the events at the cursor, and skips duplicates and gap events.
func (w *spanWriter) appendRange(packer *repacker, source decodedRange) error {
	accessCount := source.summary.FirstAccessCount
	for index := range source.events {
		e := &source.events[index]
		if e.Kind == event.KindGap {
			gap, _ := event.FindGap(e, accessCount)
			accessCount = max(accessCount, max(gap.FirstAccess, 1)-1+uint64(max(gap.AccessCount, 0)))
			continue
		}
		if e.Index == w.cursor && w.cursor < w.NextIndex {
			w.appendEvent(e, accessCount)
			if w.cursor == w.NextIndex || w.cursor-w.current.FirstIndex == BlockEventCount || w.encoder.GetSize() >= BlockByteCount {
				if err := w.writeBlock(packer); err != nil {
					return err
				}
			}
		}
		if e.Kind == event.KindEntry {
			accessCount = e.Access
		}
	}
	if w.encoder != nil && w.updateBufferedSize(packer, w.encoder.GetSize()) > bufferedMemoryLimit {
		return w.writeBlock(packer)
	}
	return nil
}

// updateBufferedSize returns the size of the incomplete blocks of all spans, or 0 after a
// change so small that the shared counter is left alone.
func (w *spanWriter) updateBufferedSize(packer *repacker, size int) int64 {
	const granularity = 4096
	if size &^= granularity - 1; size == w.bufferedSize {
		return 0
	}
	change := size - w.bufferedSize
	w.bufferedSize = size
	return packer.bufferedSize.Add(int64(change))
}

func (w *spanWriter) appendEvent(e *event.Event, accessCount uint64) {
	if w.encoder == nil {
		w.encoder = rangeEncoders.Get().(*segment.RangeEncoder)
		w.encoder.Reset(w.key, accessCount)
		w.current = Block{FirstIndex: e.Index, FirstAccess: accessCount + 1}
	}
	if w.current.FirstIndex == 0 && w.current.FirstTime == 0 {
		w.current.FirstTime = e.Time
	}
	w.encoder.Append(e)
	w.cursor++
}

func (w *spanWriter) writeBlock(packer *repacker) error {
	encoded, err := segment.Encode(&segment.Metadata{}, []*segment.RangeEncoder{w.encoder})
	rangeEncoders.Put(w.encoder)
	w.updateBufferedSize(packer, 0)
	w.encoder, w.current.NextIndex = nil, w.cursor
	if err != nil {
		return err
	}
	offset, err := packer.appendToFile(encoded)
	w.blocks = append(w.blocks, StoredBlock{Block: w.current, Offset: offset, Size: len(encoded), Hash: sha256.Sum256(encoded)})
	return err
}
