package segment

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"reprise/internal/model/event"
)

// decompressors holds one zstd decoder for each processor. A shared one has a lock, on
// which segments of a few events spend a tenth of their time.
var decompressors = sync.Pool{New: func() any {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(false),
		zstd.WithDecoderMaxMemory(MaxBodySize), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		panic(err) // the options are constant
	}
	return decoder
}}

// Decode decodes a whole segment. It is safe for concurrent use.
func Decode(encoded []byte) (*Segment, error) { return new(Decoder).Decode(encoded) }

// DecodeHeader decodes the header of a segment without reading its body.
func DecodeHeader(encoded []byte) (*Header, error) {
	header, _, err := new(Decoder).DecodeHeader(encoded)
	return header, err
}

// Decoder decodes segments into memory that it reuses. Its results are valid until Reset.
// The zero value is ready to use.
type Decoder struct {
	headers arena[Header]
	ranges  arena[Range]
	events  arena[event.Event]
	bytes   arena[byte]
}

// Reset invalidates all earlier results.
func (d *Decoder) Reset() {
	d.headers.reset()
	d.ranges.reset()
	d.events.reset()
	d.bytes.reset()
}

// Decode decodes a whole segment.
func (d *Decoder) Decode(encoded []byte) (*Segment, error) {
	return d.DecodeWholeEntry(nil, nil, encoded)
}

// DecodeWholeEntry is DecodeEntry and DecodeBody.
func (d *Decoder) DecodeWholeEntry(chain *Chain, metadata, data []byte) (*Segment, error) {
	header, body, err := d.DecodeEntry(chain, metadata, data)
	if err != nil {
		return nil, err
	}
	return d.DecodeRanges(header, body)
}

// DecodeRanges is DecodeBody with the events divided by range.
func (d *Decoder) DecodeRanges(header *Header, body []byte) (*Segment, error) {
	events, err := d.DecodeBody(header, body)
	if err != nil {
		return nil, err
	}
	decoded := &Segment{Header: *header, Events: make([][]event.Event, len(header.Ranges))}
	for index := range header.Ranges {
		eventCount := header.Ranges[index].EventCount
		decoded.Events[index], events = events[:eventCount:eventCount], events[eventCount:]
	}
	return decoded, nil
}

// DecodeHeader returns the header at the start of encoded, and the bytes that follow it.
func (d *Decoder) DecodeHeader(encoded []byte) (header *Header, body []byte, err error) {
	header = &d.headers.allocateZeroed(1)[0]
	if body, err = header.decode(encoded, &d.ranges); err != nil {
		return nil, nil, err
	}
	return header, body, nil
}

// DecodeBody returns the events of all ranges of header, in order. They do not alias body.
// If header.IsChained, the calls for its stream must be in order and not concurrent.
func (d *Decoder) DecodeBody(header *Header, body []byte) ([]event.Event, error) {
	if header.IsChained() {
		return d.decodeChainedBody(header, body)
	}
	if header.HasTemplate() && header.templateDecoder == nil {
		return nil, ErrMissingTemplate
	}
	columns, err := d.decompressBody(header.templateDecoder, body, header.GetBodySize())
	if err != nil {
		return nil, err
	}
	decoder := newBodyDecoder(header, columns, &d.bytes)
	events := d.events.allocateZeroed(header.GetEventCount())
	for index, remaining := 0, events; index < len(header.Ranges); index++ {
		summary := &header.Ranges[index]
		if !decoder.decodeRange(summary, remaining[:summary.EventCount]) {
			return nil, newMalformedError("the events of range %d do not match its header", index)
		}
		remaining = remaining[summary.EventCount:]
	}
	if !decoder.isComplete() {
		return nil, newMalformedError("%d events do not match the column sizes %v", len(events), header.columnSizes)
	}
	return events, nil
}

// decompressBody takes a nil decompressor for a body without a template.
func (d *Decoder) decompressBody(decompressor *zstd.Decoder, body []byte, size int) ([]byte, error) {
	const copyMargin = 16 // lets zstd copy in whole vectors up to the end of the body
	if decompressor == nil {
		decompressor = decompressors.Get().(*zstd.Decoder)
		defer decompressors.Put(decompressor)
	}
	columns, err := decompressor.DecodeAll(body, d.bytes.allocate(size + copyMargin)[:0])
	if err != nil {
		return nil, newMalformedError("body: %v", err)
	}
	if len(columns) != size {
		return nil, newMalformedError("body has %d bytes, expected %d", len(columns), size)
	}
	return columns, nil
}
