package segment

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"

	"reprise/internal/capture/segment/zstdframe"
)

// compressor is the reusable state of one Encode call.
type compressor struct {
	matcher
	columns, output []byte
}

// maxPooledSize keeps the buffers of an unusually large segment out of the pool.
const maxPooledSize = 4 << 20

// idleCompressors is a free list. A sync.Pool would hold one compressor of several
// megabytes per processor, and rebuild them after garbage collections.
var idleCompressors = make(chan *compressor, runtime.NumCPU())

func acquireCompressor() *compressor {
	select {
	case idle := <-idleCompressors:
		return idle
	default:
		return new(compressor)
	}
}

func releaseCompressor(released *compressor) {
	if cap(released.columns) > maxPooledSize {
		released.columns, released.output = nil, nil
	}
	select {
	case idleCompressors <- released:
	default:
	}
}

// Encode returns the segment of the ranges, none of which may be empty. It fails if the
// segment would exceed a limit. It is safe for concurrent use.
func Encode(metadata *Metadata, ranges []*RangeEncoder) ([]byte, error) {
	state := acquireCompressor()
	defer releaseCompressor(state)
	body, eventCount := state.columns[:0], 0
	var columnSizes [columnCount]int
	for column := range columnCount {
		for _, encoder := range ranges {
			body = append(body, encoder.columns[column]...)
			columnSizes[column] += len(encoder.columns[column])
		}
	}
	for _, encoder := range ranges {
		eventCount += encoder.summary.EventCount
	}
	header, err := appendHeader(state.output[:0], metadata, ranges, columnSizes)
	if err != nil {
		return nil, err
	}
	if eventCount > MaxEventCount || len(body) > MaxBodySize || len(header) > MaxHeaderSize {
		return nil, fmt.Errorf("segment of %d events, %d body bytes and %d header bytes exceeds the limits of %d, %d and %d",
			eventCount, len(body), len(header), MaxEventCount, MaxBodySize, MaxHeaderSize)
	}
	output := header
	if len(body) != 0 {
		body = slices.Grow(body, zstdframe.Padding)
		output = state.appendFrame(header, body, columnSizes)
	}
	encoded := append(make([]byte, 0, 1+binary.MaxVarintLen32+len(output)), Version)
	encoded = append(binary.AppendUvarint(encoded, uint64(len(header))), output...)
	state.columns, state.output = body, output
	return encoded, nil
}

// Split divides a result of Encode into the prefix that DecodeHeader needs and the rest.
// The prefix is empty if it would exceed maxPrefixSize.
func Split(encoded []byte, maxPrefixSize int) (prefix, rest []byte) {
	outer := scanner{data: encoded, offset: 1}
	if outer.readBytes(outer.readCount(1)); outer.offset > maxPrefixSize {
		return nil, encoded
	}
	return encoded[:outer.offset], encoded[outer.offset:]
}

// The flags of an encoded Range say which optional parts it has.
const (
	rangeHasScript = 1 << iota // otherwise the script is that of the previous range
	rangeHasStart
	rangeHasEnd
	rangeHasLists // Execs, Gaps, Blobs, Forks, Waits and Peers
)

func appendHeader(header []byte, metadata *Metadata, ranges []*RangeEncoder, columnSizes [columnCount]int) ([]byte, error) {
	var document []byte
	if len(metadata.Scripts)+len(metadata.Refusals)+len(metadata.LostChildren)+len(metadata.ClockSamples) != 0 || metadata.HasBacklog {
		var err error
		if document, err = json.Marshal(metadata); err != nil {
			return nil, fmt.Errorf("encode segment metadata: %w", err)
		}
		if len(document) > MaxMetadataSize {
			return nil, fmt.Errorf("segment metadata of %d bytes exceeds %d", len(document), MaxMetadataSize)
		}
	}
	header = binary.LittleEndian.AppendUint64(header, uint64(metadata.Time))
	header = append(appendUvarints(header, uint64(len(document))), document...)
	for _, size := range columnSizes {
		header = appendUvarints(header, uint64(size))
	}
	header = appendUvarints(header, uint64(len(ranges)))
	for index, encoder := range ranges {
		if encoder.summary.EventCount == 0 {
			return nil, fmt.Errorf("range %d of the segment is empty", index)
		}
		hasScript := index == 0 || encoder.summary.Key.Script != ranges[index-1].summary.Key.Script
		header = appendRange(header, &encoder.summary, hasScript)
	}
	return header, nil
}

func appendRange(header []byte, summary *Range, hasScript bool) []byte {
	flagsOffset := len(header)
	header = append(header, 0)
	if hasScript {
		header[flagsOffset] |= rangeHasScript
		header = append(header, summary.Key.Script[:]...)
	}
	header = appendUvarints(header, uint64(summary.Key.Number), summary.FirstIndex, summary.NextIndex-summary.FirstIndex,
		uint64(summary.EventCount), summary.FirstAccessCount, summary.NextAccessCount-summary.FirstAccessCount)
	header, detailFlags := appendDetails(header, summary)
	header[flagsOffset] |= detailFlags
	return header
}

// appendDetails appends the optional parts of a range, and returns their flags.
func appendDetails(header []byte, summary *Range) (_ []byte, flags byte) {
	if start := summary.Start; start != nil {
		flags |= rangeHasStart
		header = appendUvarints(header, uint64(start.Parent), uint64(start.Ordinal), uint64(start.PID), start.ForkAccess, uint64(start.Time))
	}
	if end := summary.End; end != nil {
		flags |= rangeHasEnd
		header = appendUvarints(header, uint64(end.WaitStatus), uint64(end.Time))
	}
	if len(summary.Execs)+len(summary.Gaps)+len(summary.Blobs)+len(summary.Forks)+len(summary.Waits)+len(summary.Peers) != 0 {
		flags |= rangeHasLists
		header = appendLists(header, summary)
	}
	return header, flags
}

func appendLists(header []byte, summary *Range) []byte {
	header = appendUvarints(header, uint64(len(summary.Execs)))
	for _, exec := range summary.Execs {
		header = appendUvarints(header, exec.EventIndex, uint64(exec.Phase), uint64(len(exec.Argv)))
		for _, argument := range exec.Argv {
			header = appendString(header, argument)
		}
	}
	header = appendUvarints(header, uint64(len(summary.Gaps)))
	for _, gap := range summary.Gaps {
		header = appendUvarints(header, uint64(gap.Kind), gap.EventIndex, gap.EventCount, gap.FirstAccess, uint64(gap.AccessCount))
		header = appendString(header, gap.Detail)
	}
	header = appendUvarints(header, uint64(len(summary.Blobs)))
	for index := range summary.Blobs {
		header = append(header, summary.Blobs[index][:]...)
	}
	header = appendUvarints(header, uint64(len(summary.Forks)))
	for _, fork := range summary.Forks {
		header = appendUvarints(header, fork.EventIndex, fork.Access, uint64(fork.Number), uint64(fork.PID))
	}
	header = appendUvarints(header, uint64(len(summary.Waits)))
	for _, wait := range summary.Waits {
		header = appendUvarints(header, wait.EventIndex, uint64(wait.PID), uint64(wait.WaitStatus))
	}
	header = appendUvarints(header, uint64(len(summary.Peers)))
	for _, peer := range summary.Peers {
		header = appendString(header, peer)
	}
	return header
}

func appendUvarints(destination []byte, values ...uint64) []byte {
	for _, value := range values {
		destination = binary.AppendUvarint(destination, value)
	}
	return destination
}

func appendString(destination []byte, text string) []byte {
	return append(binary.AppendUvarint(destination, uint64(len(text))), text...)
}
