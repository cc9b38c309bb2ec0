package segment

import (
	"encoding/json"
	"fmt"

	"reprise/internal/model/event"
)

// The least number of bytes in which a list element is encoded.
const (
	minRangeSize = 7
	minExecSize  = 3
	minGapSize   = 6
	minForkSize  = 4
	minWaitSize  = 3
)

func newMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
}

// decode fills h and returns the compressed body.
func (h *Header) decode(encoded []byte, ranges *arena[Range]) (body []byte, err error) {
	outer := scanner{data: encoded}
	if version := outer.readByte(); version != Version {
		return nil, newMalformedError("version is %d, expected %d", version, Version)
	}
	input := scanner{data: outer.readBytes(outer.readCount(1))}
	if outer.hasFailed || len(input.data) > MaxHeaderSize {
		return nil, newMalformedError("header is truncated or exceeds %d bytes", MaxHeaderSize)
	}
	h.Time = int64(input.readUint64())
	if document := input.readBytes(input.readCount(1)); len(document) > MaxMetadataSize {
		return nil, newMalformedError("metadata of %d bytes exceeds %d", len(document), MaxMetadataSize)
	} else if len(document) != 0 {
		if err := json.Unmarshal(document, &h.Metadata); err != nil {
			return nil, newMalformedError("metadata: %v", err)
		}
	}
	for column := range h.columnSizes {
		h.columnSizes[column] = int(min(input.readUvarint(), MaxBodySize+1))
	}
	if h.GetBodySize() > MaxBodySize {
		return nil, newMalformedError("body exceeds %d bytes", MaxBodySize)
	}
	if err := h.decodeRanges(&input, ranges); err != nil {
		return nil, err
	}
	if !input.isComplete() {
		return nil, newMalformedError("header fields do not match its size of %d bytes", len(input.data))
	}
	return encoded[outer.offset:], nil
}

// GetBodySize returns the size of the decompressed body.
func (h *Header) GetBodySize() int {
	return h.columnSizes[columnControl] + h.columnSizes[columnTimes] + h.columnSizes[columnBuffers]
}

// GetEventCount returns the number of stored events of all ranges.
func (h *Header) GetEventCount() (eventCount int) {
	for index := range h.Ranges {
		eventCount += h.Ranges[index].EventCount
	}
	return eventCount
}

func (h *Header) decodeRanges(input *scanner, ranges *arena[Range]) error {
	const minControlSize = 2 // tag and call
	rangeCount, eventLimit := input.readCount(minRangeSize), min(MaxEventCount, h.columnSizes[columnControl]/minControlSize)
	if rangeCount > eventLimit {
		return newMalformedError("%d ranges exceed the limit of %d events", rangeCount, eventLimit)
	}
	h.Ranges = ranges.allocateZeroed(rangeCount)
	var script event.ScriptID
	for index := range h.Ranges {
		summary := &h.Ranges[index]
		summary.decode(input, &script)
		if summary.EventCount == 0 || summary.EventCount > eventLimit {
			return newMalformedError("range %d has %d events, expected 1 to %d", index, summary.EventCount, eventLimit)
		}
		if summary.NextIndex < summary.FirstIndex {
			return newMalformedError("range %d ends at index %d, before its start %d", index, summary.NextIndex, summary.FirstIndex)
		}
		eventLimit -= summary.EventCount
	}
	return nil
}

func (r *Range) decode(input *scanner, script *event.ScriptID) {
	flags := input.readByte()
	if flags&rangeHasScript != 0 {
		copy(script[:], input.readBytes(len(script)))
	}
	r.Key = event.ProcessKey{Script: *script, Number: uint32(input.readUvarint())}
	r.FirstIndex = input.readUvarint()
	r.NextIndex = r.FirstIndex + input.readUvarint()
	r.EventCount = int(min(input.readUvarint(), MaxEventCount+1))
	r.FirstAccessCount = input.readUvarint()
	r.NextAccessCount = r.FirstAccessCount + input.readUvarint()
	r.decodeDetails(input, flags)
}

func (r *Range) decodeDetails(input *scanner, flags byte) {
	if flags&rangeHasStart != 0 {
		r.Start = &Start{Parent: uint32(input.readUvarint()), Ordinal: uint32(input.readUvarint()),
			PID: uint32(input.readUvarint()), ForkAccess: input.readUvarint(), Time: int64(input.readUvarint())}
	}
	if flags&rangeHasEnd != 0 {
		r.End = &End{WaitStatus: int64(input.readUvarint()), Time: int64(input.readUvarint())}
	}
	if flags&rangeHasLists != 0 {
		r.decodeLists(input)
	}
}

func (r *Range) decodeLists(input *scanner) {
	for range input.readCount(minExecSize) {
		exec := Exec{EventIndex: input.readUvarint(), Phase: ExecPhase(input.readUvarint())}
		for range input.readCount(1) {
			exec.Argv = append(exec.Argv, input.readString())
		}
		r.Execs = append(r.Execs, exec)
	}
	for range input.readCount(minGapSize) {
		var gap Gap
		gap.Kind, gap.EventIndex, gap.EventCount = event.GapKind(input.readUvarint()), input.readUvarint(), input.readUvarint()
		gap.FirstAccess, gap.AccessCount, gap.Detail = input.readUvarint(), int64(input.readUvarint()), input.readString()
		r.Gaps = append(r.Gaps, gap)
	}
	var hash event.Hash
	for range input.readCount(len(hash)) {
		r.Blobs = append(r.Blobs, event.Hash(input.readBytes(len(hash))))
	}
	for range input.readCount(minForkSize) {
		r.Forks = append(r.Forks, Fork{EventIndex: input.readUvarint(), Access: input.readUvarint(),
			Number: uint32(input.readUvarint()), PID: uint32(input.readUvarint())})
	}
	for range input.readCount(minWaitSize) {
		r.Waits = append(r.Waits, Wait{EventIndex: input.readUvarint(), PID: uint32(input.readUvarint()), WaitStatus: int64(input.readUvarint())})
	}
	for range input.readCount(1) {
		r.Peers = append(r.Peers, input.readString())
	}
}
