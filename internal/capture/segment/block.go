package segment

import (
	"bytes"

	"reprise/internal/model/event"
)

// Block is an event.Block that decodes a segment with one range.
type Block struct {
	decoder        bodyDecoder
	summary        Range
	remainingCount int
	// isDetached means that the columns belong to no Decoder.
	isDetached bool
}

// OpenBlock decompresses a segment that has one range and is not chained. The result does not alias encoded.
func OpenBlock(encoded []byte) (*Block, error) {
	return new(Decoder).OpenBlock(encoded) // it is never reset, so what it allocates belongs to the events
}

// OpenBlock is the function OpenBlock, except that the result and its events are valid until Reset.
func (d *Decoder) OpenBlock(encoded []byte) (*Block, error) {
	header, body, err := d.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	if len(header.Ranges) != 1 || header.IsChained() {
		return nil, newMalformedError("a block is chained or has %d ranges, expected 1", len(header.Ranges))
	}
	columns, err := d.decompressBody(nil, body, header.GetBodySize())
	if err != nil {
		return nil, err
	}
	block := &Block{
		decoder: newBodyDecoder(header, columns, &d.bytes), summary: header.Ranges[0],
		remainingCount: header.Ranges[0].EventCount,
	}
	block.decoder.startRange(&block.summary)
	return block, nil
}

// Detach returns a copy that outlasts the Reset of b's Decoder. It decodes only after Attach.
func (b *Block) Detach() Block {
	detached := *b
	decoder := &detached.decoder
	decoder.clockArena, decoder.bytes, detached.isDetached = nil, nil, true
	detached.summary = Range{FirstIndex: b.summary.FirstIndex, NextIndex: b.summary.NextIndex}
	for _, column := range []*scanner{&decoder.control, &decoder.times, &decoder.buffers} {
		if !b.isDetached {
			column.data, column.offset = bytes.Clone(column.data[column.offset:]), 0
		}
	}
	return detached
}

// Attach makes the events of a result of Detach valid until the Reset of memory.
func (b *Block) Attach(memory *Decoder) { b.decoder.bytes = &memory.bytes }

// DecodeEvents implements event.Block.
func (b *Block) DecodeEvents(events []event.Event) (int, error) {
	events, decoder := events[:min(len(events), b.remainingCount)], &b.decoder
	clear(events)
	isValid := decoder.decodeEvents(events, b.remainingCount) && !decoder.control.hasFailed && !decoder.times.hasFailed && !decoder.buffers.hasFailed
	if b.remainingCount -= len(events); !isValid || b.remainingCount == 0 && (!decoder.isComplete() || decoder.predictor.index != b.summary.NextIndex) {
		return 0, newMalformedError("the events from index %d on do not match their header", b.summary.FirstIndex)
	}
	return len(events), nil
}

// CountRemaining implements event.Block.
func (b *Block) CountRemaining() int { return b.remainingCount }

// ListBuffers implements event.Block. It leaves out clock readings, which are encoded as times.
func (b *Block) ListBuffers(yield func(event.Role, []byte) bool) {
	event.Buffers(b.decoder.buffers.data[b.decoder.buffers.offset:]).All()(yield)
}
