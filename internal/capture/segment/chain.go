package segment

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"reprise/internal/model/event"
)

// A script at the usual pace fills a segment with ten or twenty accesses, too few to compress by
// themselves. A chained segment is instead coded against the earlier chained segments of its stream: its
// header as differences, and its events with an adaptive model. A stream can only lose a suffix, so this
// risks nothing more. A chain starts afresh now and then, and other segments may lie between its members.

// ChainedVersion is the first byte of a chained segment.
const ChainedVersion = 2

const (
	// MaxChainLength bounds the segments that a reader must decode before one that it needs.
	MaxChainLength = 4096
	// maxChainNameCount bounds the processes and the reference clocks of a chain.
	maxChainNameCount = 1024
	// maxChainedEventCount and historySize bound a chained segment.
	maxChainedEventCount = 1 << 14
	// MaxChainableSize bounds the segments that are chained, and so their headers. Larger ones gain little.
	MaxChainableSize = 32 << 10
)

// ErrMissingChain is wrapped by the error for a chained segment whose predecessors have not been decoded.
var ErrMissingChain = fmt.Errorf("%w: it continues a chain that has not been read", ErrMalformed)

// The flags of a chained header, and of each of its ranges.
const (
	chainStarts = 1 << iota
	chainHasSamples
	chainFlagCount = iota

	chainedHasPosition = 1 // otherwise the range continues the process's previous one, without a gap
	chainedHasDetails  = 2
	chainedFlagCount   = 2
)

// Chain is what a reader keeps between the segments of one stream. The zero value is ready for the stream's
// first segment, or for one whose header has StartsChain. The exported fields are all that
// headers need, and can be saved with encoding/gob. Headers and bodies may be decoded by different goroutines.
type Chain struct {
	// Length counts the segments of the chain, and BodyCount those with ranges.
	Length, BodyCount int
	Time              int64
	Processes         []ChainedProcess
	// Samples has the latest sample of each reference clock.
	Samples []event.ClockSample

	model            *eventModel
	decodedBodyCount int
}

// ChainedProcess is where the latest range of a process ended.
type ChainedProcess struct {
	Key                        event.ProcessKey
	NextIndex, NextAccessCount uint64
}

func (c *Chain) startHeaders() {
	c.Length, c.BodyCount, c.Time, c.Processes, c.Samples = 0, 0, 0, c.Processes[:0], c.Samples[:0]
}

func (c *Chain) startBodies() {
	if c.model == nil {
		c.model = new(eventModel)
	}
	*c.model = eventModel{}
	c.model.processes, c.decodedBodyCount = map[event.ProcessKey]*processModel{}, 0
}

// ChainEncoder turns the segments of one stream into chained ones. It holds about 400 KB. The zero value is ready to use.
type ChainEncoder struct {
	chain   Chain
	indexes map[event.ProcessKey]int // into chain.Processes
}

// isChainable reports whether a segment, of the encoded size, is within the limits of a chained one and would shrink.
func (h *Header) isChainable(encodedSize int) bool {
	const minRandomSize = 2 << 10
	isRandom := encodedSize > minRandomSize && encodedSize > h.GetBodySize()*3/4
	return !isRandom && !h.HasBacklog && len(h.Scripts)+len(h.Refusals)+len(h.LostChildren) == 0 &&
		h.GetEventCount() <= maxChainedEventCount && h.columnSizes[columnBuffers]+h.GetEventCount()*clockBuffersSize <= historySize &&
		len(h.Ranges)+len(h.ClockSamples) <= maxChainNameCount/2
}

// Encode returns the metadata and the data of the stream entry for a result of the package's Encode. The caller must append each such
// entry to the stream, in order. If metadata is nil, the segment cannot be chained, and the caller appends it as it is.
func (e *ChainEncoder) Encode(encoded []byte) (metadata, data []byte) {
	if len(encoded) > MaxChainableSize {
		return nil, nil
	}
	decoder := idleDecoders.Get().(*Decoder)
	defer idleDecoders.Put(decoder)
	decoder.Reset()
	header, body, err := decoder.DecodeHeader(encoded)
	if err != nil || !header.isChainable(len(encoded)) {
		return nil, nil
	}
	events, err := decoder.DecodeBody(header, body)
	if err != nil {
		return nil, nil
	}
	chain := &e.chain
	if chain.Length == 0 || chain.Length == MaxChainLength || len(chain.Processes)+len(chain.Samples) > maxChainNameCount/2 {
		chain.startHeaders()
		e.indexes = map[event.ProcessKey]int{}
	}
	bufferSize := 0
	for index := range events {
		bufferSize += len(events[index].Buffers)
	}
	if len(events) != 0 {
		if chain.BodyCount == 0 {
			chain.startBodies()
		}
		chain.model.startEncoding()
		chain.model.codeRanges(header.Ranges, events) // DecodeBody has made the same checks
		data = slices.Clone(chain.model.finishEncoding())
		chain.BodyCount++
	}
	return e.encodeHeader(header, bufferSize), data
}

var idleDecoders = sync.Pool{New: func() any { return new(Decoder) }}

func (e *ChainEncoder) encodeHeader(header *Header, bufferSize int) []byte {
	chain, flags := &e.chain, uint64(len(header.Ranges))<<chainFlagCount
	if chain.Length == 0 {
		flags |= chainStarts
	}
	if len(header.ClockSamples) != 0 {
		flags |= chainHasSamples
	}
	output := binary.AppendVarint(appendUvarints(make([]byte, 0, 64), ChainedVersion, flags), header.Time-chain.Time)
	chain.Length, chain.Time = chain.Length+1, header.Time
	if flags&chainHasSamples != 0 {
		output = appendUvarints(output, uint64(len(header.ClockSamples)))
	}
	for _, sample := range header.ClockSamples {
		output = chain.appendSample(output, sample)
	}
	if len(header.Ranges) != 0 {
		output = appendUvarints(output, uint64(bufferSize))
	}
	for index := range header.Ranges {
		output = e.appendRange(output, &header.Ranges[index])
	}
	return output
}

func (c *Chain) appendSample(output []byte, sample event.ClockSample) []byte {
	index := slices.IndexFunc(c.Samples, func(previous event.ClockSample) bool { return previous.Reference == sample.Reference })
	if index >= 0 {
		output = appendUvarints(output, uint64(index))
	} else {
		index, c.Samples = len(c.Samples), append(c.Samples, event.ClockSample{})
		output = appendString(appendUvarints(output, uint64(index)), sample.Reference)
	}
	previous, elapsed := c.Samples[index], sample.Monotonic-c.Samples[index].Monotonic
	c.Samples[index] = sample
	for _, value := range []int64{elapsed, sample.Realtime - previous.Realtime - elapsed, sample.Offset - previous.Offset, sample.ErrorBound} {
		output = binary.AppendVarint(output, value)
	}
	return output
}

func (e *ChainEncoder) appendRange(output []byte, summary *Range) []byte {
	index, isKnown := e.indexes[summary.Key]
	if !isKnown {
		index = len(e.chain.Processes)
		e.indexes[summary.Key], e.chain.Processes = index, append(e.chain.Processes, ChainedProcess{Key: summary.Key})
	}
	process, flags := &e.chain.Processes[index], uint64(index)<<chainedFlagCount
	indexCount := summary.NextIndex - summary.FirstIndex
	if summary.FirstIndex != process.NextIndex || summary.FirstAccessCount != process.NextAccessCount || indexCount != uint64(summary.EventCount) {
		flags |= chainedHasPosition
	}
	details, detailFlags := appendDetails(nil, summary)
	if detailFlags != 0 {
		flags |= chainedHasDetails
	}
	output = appendUvarints(output, flags, uint64(summary.EventCount), summary.NextAccessCount-summary.FirstAccessCount)
	if !isKnown {
		output = appendUvarints(append(output, summary.Key.Script[:]...), uint64(summary.Key.Number))
	}
	if flags&chainedHasPosition != 0 {
		output = appendUvarints(output, summary.FirstIndex, indexCount, summary.FirstAccessCount)
	}
	if detailFlags != 0 {
		output = append(append(output, detailFlags), details...)
	}
	process.NextIndex, process.NextAccessCount = summary.NextIndex, summary.NextAccessCount
	return output
}
