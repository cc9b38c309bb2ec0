package recording

// This file reads the scripts of a run that may not be sealed, without writing to the stores or the cache.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	// maxLoadedSize bounds the stored bytes, and maxDecodedSize the memory, of the events of one StreamGroup.
	maxLoadedSize, maxDecodedSize = 8 << 20, 96 << 20
	// The follower of a large run decodes it, so a group of such a run gets only that share of the limit.
	largeRunShare    = 16
	decodedEventSize = 128
	// More streams than maxLoadedStreamCount are scanned concurrently, by their headers.
	maxLoadedStreamCount = 16
)

// StreamGroup is the streams of scripts that share no stream with any other script.
type StreamGroup struct {
	// Manifest takes each process without an end for one that is still running.
	Manifest *Manifest
	// Log is nil if the events are too many or cannot be decoded.
	Log event.Log
}

// ListProcesses returns what a Recording of the manifest would.
func (m *Manifest) ListProcesses() []event.Process { return m.listProcesses() }

// ListPeers returns the peers that the scripts have connected to or inherited.
func (m *Manifest) ListPeers() []string { return m.listPeers() }

// GetLifetime returns that of the script whose first process is processes[rootIndex].
func (m *Manifest) GetLifetime(processes []event.Process, rootIndex int) Interval {
	return m.getLifetime(processes, rootIndex)
}

// HasSeal reports whether run has the summary of a recording. It needs no data of records.
func HasSeal(run *quorum.Run) bool { return hasRecord(run, summaryPrefix) }

// IsRunning reports whether some process has a still_running gap.
func (m *Manifest) IsRunning() bool { return m.countGaps(event.GapStillRunning) > 0 }

type loadedSegment struct {
	quorum.Segment
	end quorum.Position
}

// groupReader reads each stream at most once with its data.
type groupReader struct {
	catalog *Catalog
	loaded  map[string][]loadedSegment
	// size is that of all streams.
	size uint64
}

func (r *groupReader) loadStream(
	ctx context.Context, selected quorum.StreamRange,
) (segments []loadedSegment, err error) {
	if segments, isLoaded := r.loaded[selected.Name]; isLoaded {
		return segments, nil
	}
	err = r.catalog.client.ReadStream(ctx, selected, func(stored quorum.Segment, end quorum.Position) error {
		segments = append(segments, loadedSegment{stored, end})
		return nil
	})
	return segments, err
}

func (r *groupReader) scanStreams(ctx context.Context, run *quorum.Run) (scans []*streamScan, err error) {
	if r.size > maxLoadedSize || len(run.Streams) > maxLoadedStreamCount {
		scanner := runScanner{client: r.catalog.client}
		_ = scanner.loadCheckpoint(ctx, run) // without one, all headers are read
		err := scanner.scanRun(ctx, run)
		return scanner.listScans(), err
	}
	for _, stream := range run.Streams {
		scan := newStreamScan(StreamKey{Run: run.Name, Name: stream.Name})
		segments, err := r.loadStream(ctx, stream.GetRange())
		for index := 0; index < len(segments) && err == nil; index++ {
			err = scan.addSegment(segments[index].Segment, segments[index].end)
		}
		if err != nil {
			return nil, err
		}
		r.loaded[stream.Name], scans = segments, append(scans, scan)
	}
	return scans, nil
}

var idleGroupDecoders = sync.Pool{New: func() any { return new(segment.Decoder) }}

// VisitStreamGroups passes each group of run.Streams to visit, which must not keep its Log. Unless needsEvents is set,
// each Log is nil.
func (c *Catalog) VisitStreamGroups(
	ctx context.Context, run *quorum.Run, needsEvents bool, visit func(StreamGroup) error,
) error {
	reader := groupReader{catalog: c, loaded: map[string][]loadedSegment{}}
	for _, stream := range run.Streams {
		reader.size += stream.Size
	}
	scans, err := reader.scanStreams(ctx, run)
	if err != nil {
		return err
	}
	decoder := idleGroupDecoders.Get().(*segment.Decoder)
	defer idleGroupDecoders.Put(decoder)
	for _, scans := range groupByScript(scans) {
		group := StreamGroup{Manifest: buildLiveManifest(run.Name, scans)}
		if decoder.Reset(); needsEvents {
			group.Log, err = reader.decodeLog(ctx, group.Manifest, decoder)
		}
		if err == nil || errors.Is(err, errNotDecoded) {
			err = visit(group)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errNotDecoded = errors.New("the events are too many, or malformed")

func (r *groupReader) decodeLog(ctx context.Context, manifest *Manifest, decoder *segment.Decoder) (event.Log, error) {
	var size uint64
	for _, stream := range manifest.Streams {
		size += stream.ByteCount
	}
	if maxSize := min(maxLoadedSize, r.catalog.largeRunSize); r.size > maxSize && size > maxSize/largeRunShare {
		return nil, errNotDecoded
	}
	log := &memoryLog{
		catalog: r.catalog, manifest: manifest, processes: manifest.listProcesses(),
		batches: map[rangeKey][][]event.Event{}, samples: map[string][]event.ClockSample{},
	}
	for index := range manifest.Streams {
		segments, err := r.loadStream(ctx, manifest.Streams[index].getRange(quorum.Position{}))
		if err == nil {
			err = log.addStream(ctx, index, segments, decoder)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, samples := range log.samples {
		slices.SortStableFunc(samples, func(a, b event.ClockSample) int { return int(a.Monotonic - b.Monotonic) })
	}
	return log, nil
}

type rangeKey struct {
	process     event.ProcessKey
	streamIndex int
}

// memoryLog is an event.Log of decoded segments.
type memoryLog struct {
	catalog     *Catalog
	manifest    *Manifest
	processes   []event.Process
	batches     map[rangeKey][][]event.Event
	samples     map[string][]event.ClockSample
	decodedSize int
}

func (l *memoryLog) addStream(
	ctx context.Context, streamIndex int, segments []loadedSegment, decoder *segment.Decoder,
) error {
	var chain segment.Chain
	bootID := l.manifest.Streams[streamIndex].BootID
	for _, stored := range segments {
		header, body, err := decoder.DecodeEntry(&chain, stored.Metadata, stored.Data)
		if err != nil {
			return errNotDecoded
		}
		l.samples[bootID] = append(l.samples[bootID], header.ClockSamples...)
		if l.decodedSize += header.GetBodySize() + header.GetEventCount()*decodedEventSize; l.decodedSize > maxDecodedSize {
			return errNotDecoded
		} else if len(header.Ranges) == 0 {
			continue
		}
		if isLost, err := l.manifest.LoadTemplate(ctx, header, l.ReadBlob); isLost || err != nil {
			return errNotDecoded
		}
		events, err := decoder.DecodeBody(header, body)
		if err != nil {
			return errNotDecoded
		}
		for index := range header.Ranges {
			if summary := &header.Ranges[index]; summary.EventCount > 0 {
				key := rangeKey{summary.Key, streamIndex}
				l.batches[key], events = append(l.batches[key], events[:summary.EventCount]), events[summary.EventCount:]
			}
		}
	}
	return nil
}

func (l *memoryLog) ListProcesses() []event.Process                     { return l.processes }
func (l *memoryLog) ListClockSamples(bootID string) []event.ClockSample { return l.samples[bootID] }

func (l *memoryLog) ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	return l.catalog.fetchRunBlob(ctx, l.manifest.Runs[0], hash)
}

// OpenEvents interleaves the spans of a process with its gaps.
func (l *memoryLog) OpenEvents(_ context.Context, processIndex int) (event.Reader, error) {
	if processIndex < 0 || processIndex >= len(l.processes) {
		return nil, fmt.Errorf("process index %d is outside [0, %d)", processIndex, len(l.processes))
	}
	var batches memoryReader
	process := &l.manifest.Processes[processIndex]
	gaps := process.Gaps
	addGapsUntil := func(eventIndex uint64) {
		for ; len(gaps) > 0 && gaps[0].EventIndex <= eventIndex; gaps = gaps[1:] {
			if !isImplied(gaps[0].Kind, gaps[0].EventCount) {
				batches = append(batches, []event.Event{event.NewGapEvent(gaps[0].Gap, gaps[0].EventCount)})
			}
		}
	}
	for _, span := range process.Spans {
		addGapsUntil(span.FirstIndex)
		for _, batch := range l.batches[rangeKey{l.processes[processIndex].Key, span.Stream}] {
			for len(batch) > 0 && (batch[0].Index < span.FirstIndex || batch[0].Kind == event.KindGap) {
				batch = batch[1:]
			}
			for len(batch) > 0 && batch[len(batch)-1].Index >= span.NextIndex {
				batch = batch[:len(batch)-1]
			}
			if len(batch) > 0 {
				batches = append(batches, batch)
			}
		}
	}
	addGapsUntil(^uint64(0))
	return &batches, nil
}

type memoryReader [][]event.Event

func (r *memoryReader) ReadBatch() ([]event.Event, error) {
	if len(*r) == 0 {
		return nil, io.EOF
	}
	batch := (*r)[0]
	*r = (*r)[1:]
	return batch, nil
}

func (r *memoryReader) Close() error { return nil }
