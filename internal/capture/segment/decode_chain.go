package segment

import "reprise/internal/model/event"

// DecodeEntry returns the header and the body of a stream's next entry, whose data is not needed for the
// header if it has metadata. chain must have seen the stream's earlier entries, from the start of a chain on.
func (d *Decoder) DecodeEntry(chain *Chain, metadata, data []byte) (header *Header, body []byte, err error) {
	switch {
	case len(metadata) == 0:
		return d.DecodeHeader(data)
	case metadata[0] == TemplatedVersion:
		header, err = d.decodeTemplatedHeader(metadata)
	case metadata[0] == ChainedVersion:
		header = &d.headers.allocateZeroed(1)[0]
		err = header.decodeChained(&scanner{data: metadata, offset: 1}, chain, &d.ranges)
	default:
		if header, body, err = d.DecodeHeader(metadata); len(body) != 0 {
			err = newMalformedError("%d bytes follow the header in the metadata", len(body))
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return header, data, nil
}

// IsChained reports whether the body can be decoded only after those of the stream's earlier chained segments that have ranges.
func (h *Header) IsChained() bool { return h.chain != nil }

func (h *Header) decodeChained(input *scanner, chain *Chain, ranges *arena[Range]) error {
	flags := input.readUvarint()
	if h.StartsChain = flags&chainStarts != 0; h.StartsChain {
		chain.startHeaders()
	} else if chain.Length == 0 {
		return ErrMissingChain
	}
	chain.Length, chain.Time = chain.Length+1, chain.Time+input.readVarint()
	h.Time, h.chain, h.bodyIndex = chain.Time, chain, chain.BodyCount
	if flags&chainHasSamples != 0 {
		const minSampleSize = 5
		for range input.readCount(minSampleSize) {
			h.ClockSamples = append(h.ClockSamples, chain.readSample(input))
		}
	}
	if rangeCount := int(min(flags>>chainFlagCount, maxChainNameCount)); rangeCount != 0 {
		h.columnSizes[columnBuffers], h.Ranges = int(min(input.readUvarint(), historySize+1)), ranges.allocateZeroed(rangeCount)
		chain.BodyCount++
	}
	for index := range h.Ranges {
		chain.readRange(input, &h.Ranges[index])
	}
	if !input.isComplete() || h.GetBodySize() > historySize || h.GetEventCount() > maxChainedEventCount {
		chain.Length = 0
		return newMalformedError("the chained header of %d bytes is inconsistent or exceeds a limit", len(input.data))
	}
	return nil
}

func (c *Chain) readSample(input *scanner) event.ClockSample {
	index := input.readUvarint()
	if index == uint64(len(c.Samples)) && index < maxChainNameCount {
		c.Samples = append(c.Samples, event.ClockSample{Reference: input.readString()})
	}
	if index >= uint64(len(c.Samples)) {
		input.fail()
		return event.ClockSample{}
	}
	sample, elapsed := &c.Samples[index], input.readVarint()
	sample.Monotonic += elapsed
	sample.Realtime += elapsed + input.readVarint()
	sample.Offset += input.readVarint()
	sample.ErrorBound = input.readVarint()
	return *sample
}

func (c *Chain) readRange(input *scanner, summary *Range) {
	flags, eventCount, accessCount := input.readUvarint(), input.readUvarint(), input.readUvarint()
	index := flags >> chainedFlagCount
	if index == uint64(len(c.Processes)) && index < maxChainNameCount {
		var added ChainedProcess
		copy(added.Key.Script[:], input.readBytes(len(added.Key.Script)))
		added.Key.Number = uint32(input.readUvarint())
		c.Processes = append(c.Processes, added)
	}
	if index >= uint64(len(c.Processes)) || eventCount == 0 || eventCount > maxChainedEventCount {
		input.fail()
		return
	}
	process, indexCount := &c.Processes[index], eventCount
	*summary = Range{Key: process.Key, FirstIndex: process.NextIndex, EventCount: int(eventCount), FirstAccessCount: process.NextAccessCount}
	if flags&chainedHasPosition != 0 {
		summary.FirstIndex, indexCount, summary.FirstAccessCount = input.readUvarint(), input.readUvarint(), input.readUvarint()
	}
	if summary.NextIndex, summary.NextAccessCount = summary.FirstIndex+indexCount, summary.FirstAccessCount+accessCount; summary.NextIndex < summary.FirstIndex {
		input.fail()
	}
	if flags&chainedHasDetails != 0 {
		summary.decodeDetails(input, input.readByte())
	}
	process.NextIndex, process.NextAccessCount = summary.NextIndex, summary.NextAccessCount
}

func (d *Decoder) decodeChainedBody(header *Header, body []byte) ([]event.Event, error) {
	chain := header.chain
	switch {
	case len(header.Ranges) == 0:
		return nil, nil
	case header.bodyIndex == 0:
		chain.startBodies()
	case header.bodyIndex != chain.decodedBodyCount:
		return nil, ErrMissingChain
	}
	chain.decodedBodyCount = 0 // until this one has succeeded
	model, events := chain.model, d.events.allocateZeroed(header.GetEventCount())
	model.startDecoding(body)
	model.bytes.output = d.bytes.allocate(header.GetBodySize())
	if !model.codeRanges(header.Ranges, events) {
		return nil, newMalformedError("the events do not match the chained header")
	}
	if len(model.bytes.output)+len(model.data) != 0 {
		return nil, newMalformedError("%d events leave %d bytes of buffers and %d of the body", len(events), len(model.bytes.output), len(model.data))
	}
	chain.decodedBodyCount = header.bodyIndex + 1
	return events, nil
}
