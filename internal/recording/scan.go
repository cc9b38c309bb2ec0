package recording

import (
	"fmt"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
	"reprise/internal/storage/quorum"
)

// maxImpliedGapCount bounds the implied gaps that a manifest lists for one process. A
// process whose threads are preempted continually would otherwise have millions. Readers
// still find every one, because event.FindGap derives it from its event.
const maxImpliedGapCount = 1000

// streamScan accumulates the segment headers of a prefix of one stream. Its size depends
// on the number of processes and gaps, not on the number of segments. The fields are
// exported for encoding/gob: a checkpoint is a list of scans.
type streamScan struct {
	// Stream describes the prefix that has been scanned.
	Stream       Stream
	Scripts      map[event.ScriptID]event.Script
	Refusals     map[event.ScriptID]segment.Refusal
	LostChildren map[event.ScriptID]uint32
	Processes    map[event.ProcessKey]*processScan
	Blobs        map[event.Hash]bool
	Peers        map[string]bool       // by sockaddr
	Resources    map[resource.Use]bool // at most one more than resource.MaxCount
	Chain        segment.Chain

	decoder segment.Decoder
	// hasBacklog is segment.Metadata.HasBacklog of the last segment.
	hasBacklog bool
	// longArgvSize is the state of limitArgv, and memorySize estimates what a seal of the scan takes.
	longArgvSize, memorySize uint64
	// isOutline makes addSegment skip all that reduceToOutline removes.
	isOutline bool
}

// processScan is what one stream, or the union of several, says about one process.
type processScan struct {
	Extents []extent
	// GapEvents are the stored KindGap events, and ImpliedGaps the other results of event.FindGap.
	GapEvents, ImpliedGaps []segment.Gap
	Execs                  []segment.Exec
	Forks                  []segment.Fork
	Waits                  []segment.Wait
	Start                  *segment.Start
	End                    *segment.End
	// EndIndex is the index that follows the KindEnd event.
	EndIndex uint64
}

// position is a point between two events of a process.
type position struct {
	Index       uint64 // of the next event
	AccessCount uint64 // the entries before it, including lost ones
}

// extent is a maximal sequence of consecutive events, none of them a KindGap, in one stream.
type extent struct {
	First, Next position
	StreamIndex int // set when scans are merged
}

func newStreamScan(key StreamKey) *streamScan {
	return &streamScan{
		Stream:       Stream{StreamKey: key},
		Scripts:      map[event.ScriptID]event.Script{},
		Refusals:     map[event.ScriptID]segment.Refusal{},
		LostChildren: map[event.ScriptID]uint32{},
		Processes:    map[event.ProcessKey]*processScan{},
		Blobs:        map[event.Hash]bool{},
		Peers:        map[string]bool{},
	}
}

// undecodableError is a fault of a segment's writer, which no retry corrects.
type undecodableError struct{ error }

func (e undecodableError) Unwrap() error { return e.error }

// addSegment adds the segment that ends at end. It needs the Data only if there is no Metadata.
func (s *streamScan) addSegment(stored quorum.Segment, end quorum.Position) error {
	s.decoder.Reset()
	header, _, err := s.decoder.DecodeEntry(&s.Chain, stored.Metadata, stored.Data)
	if err != nil {
		return s.Stream.WrapError(undecodableError{fmt.Errorf("segment %d: %w", end.Length-1, err)})
	}
	s.Stream.SegmentCount, s.Stream.ByteCount, s.Stream.Head = end.Length, end.Size, Hash(end.Head)
	s.Stream.LastTime, s.hasBacklog = header.Time, header.HasBacklog
	if header.HasTemplate() {
		s.Blobs[header.Template] = true
	}
	for _, script := range header.Scripts {
		s.Scripts[script.ID], s.Stream.BootID = script, script.BootID
		s.memorySize += textMemoryFactor * computeArgvSize(script.Argv)
	}
	for _, refusal := range header.Refusals {
		s.Refusals[refusal.Script.ID] = refusal
	}
	for _, lost := range header.LostChildren {
		s.LostChildren[lost.Script] = max(s.LostChildren[lost.Script], lost.Count)
	}
	for index := range header.Ranges {
		summary := &header.Ranges[index]
		if s.isOutline && summary.Key.Number > event.RootProcess {
			continue
		} else if s.isOutline {
			summary.Forks, summary.Waits, summary.Blobs, summary.Peers = nil, nil, nil, nil
		}
		process := s.Processes[summary.Key]
		if process == nil {
			process = &processScan{}
			s.Processes[summary.Key], s.memorySize = process, s.memorySize+processMemorySize
		}
		for index := range summary.Execs {
			summary.Execs[index].Argv = s.limitArgv(summary.Execs[index].Argv)
		}
		storedGapCount := len(process.GapEvents)
		process.addRange(summary)
		elementCount := len(process.GapEvents) - storedGapCount + len(summary.Forks) + len(summary.Waits)
		s.memorySize += estimateListMemory(summary.Execs, elementCount)
		s.addReferences(summary)
	}
	return nil
}

func (s *streamScan) addReferences(summary *segment.Range) {
	for _, hash := range summary.Blobs {
		s.Blobs[hash] = true
	}
	for _, peer := range summary.Peers {
		s.addPeer(peer)
	}
}

func (s *streamScan) addPeer(sockaddr string) {
	switch use, isUse := resource.Decode([]byte(sockaddr)); {
	case !isUse:
		s.Peers[sockaddr] = true
	case s.Resources == nil: // also in a checkpoint of version 0.1.0
		s.Resources = map[resource.Use]bool{use: true}
	case len(s.Resources) <= resource.MaxCount:
		s.Resources[use] = true
	}
}

// isImplied reports whether a gap is derived from an event that is present.
func isImplied(kind event.GapKind, eventCount uint64) bool {
	return eventCount == 0 && (kind == event.GapUnsupportedCall || kind == event.GapConcurrentThreads)
}

// limitImpliedGaps returns the first maxImpliedGapCount+1 of gaps. Preemptions count last, to hide no other gap.
func limitImpliedGaps(gaps []segment.Gap) []segment.Gap {
	var others, preemptions []segment.Gap
	for _, gap := range gaps {
		if gap.IsPreemption() {
			preemptions = append(preemptions, gap)
		} else {
			others = append(others, gap)
		}
	}
	return append(others, preemptions...)[:min(len(gaps), maxImpliedGapCount+1)]
}

// addRange splits the range at its KindGap events, so that another stream that does have
// those events can supply them.
func (p *processScan) addRange(summary *segment.Range) {
	first := position{summary.FirstIndex, summary.FirstAccessCount}
	for _, gap := range summary.Gaps {
		if isImplied(gap.Kind, gap.EventCount) {
			if p.ImpliedGaps = append(p.ImpliedGaps, gap); len(p.ImpliedGaps) > 2*maxImpliedGapCount {
				p.ImpliedGaps = limitImpliedGaps(p.ImpliedGaps)
			}
			continue
		}
		p.addExtent(first, getGapStart(gap))
		p.GapEvents = append(p.GapEvents, gap)
		first = getGapEnd(gap)
	}
	p.addExtent(first, position{summary.NextIndex, summary.NextAccessCount})
	p.Execs = append(p.Execs, summary.Execs...)
	p.Forks = append(p.Forks, summary.Forks...)
	p.Waits = append(p.Waits, summary.Waits...)
	if summary.Start != nil {
		p.Start = summary.Start
	}
	if summary.End != nil {
		p.End, p.EndIndex = summary.End, summary.NextIndex
	}
}

func (p *processScan) addExtent(first, next position) {
	if next.Index <= first.Index {
		return
	}
	followsGap := len(p.GapEvents) > 0 && getGapEnd(p.GapEvents[len(p.GapEvents)-1]).Index == first.Index
	if last := len(p.Extents) - 1; last >= 0 && p.Extents[last].Next.Index == first.Index && !followsGap {
		p.Extents[last].Next = next
		return
	}
	p.Extents = append(p.Extents, extent{First: first, Next: next})
}

func getGapStart(gap segment.Gap) position {
	return position{gap.EventIndex, max(gap.FirstAccess, 1) - 1}
}

func getGapEnd(gap segment.Gap) position {
	start := getGapStart(gap)
	return position{max(start.Index, start.Index+gap.EventCount), start.AccessCount + uint64(max(gap.AccessCount, 0))}
}
