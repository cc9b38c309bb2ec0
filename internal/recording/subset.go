package recording

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"reprise/internal/capture/segment"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// A subset is a new recording that has some scripts of another. A segment mixes the processes of a
// host, so each is encoded again without the other scripts' events, registrations and commands.
// Process names and access numbers stay the same.
type subsetWriter struct {
	original *resolved
	manifest *Manifest
	isKept   map[event.ScriptID]bool
	blobs    map[Hash]bool
	peers    map[string]bool

	output  *bufio.Writer
	decoder segment.Decoder
}

var rangeEncoders = sync.Pool{New: func() any { return new(segment.RangeEncoder) }}

// subsetSource reads streams from an unlinked file, and blobs from the original recording.
type subsetSource struct {
	*archive
	original source
}

func (s subsetSource) readBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	return s.original.readBlob(ctx, hash)
}

// selectScripts returns the subset of original that patterns select. It is valid until either is closed.
func (c *Catalog) selectScripts(ctx context.Context, original *resolved, patterns []string) (_ *resolved, err error) {
	writer := &subsetWriter{original: original, isKept: map[event.ScriptID]bool{}, blobs: map[Hash]bool{}, peers: map[string]bool{}}
	if err := writer.selectProcesses(patterns); err != nil {
		return nil, err
	}
	file, err := c.cache.CreateScratchFile()
	if err != nil {
		return nil, err
	}
	streams := &archive{name: "of the selected scripts", content: file, close: func() { _ = file.Close() }}
	if streams.streamOffsets, err = writer.writeStreams(ctx, file); err == nil {
		streams.manifest, err = sealManifest(writer.manifest)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &resolved{manifest: streams.manifest, source: subsetSource{streams, original.source}, archive: streams}, nil
}

// selectProcesses fills the scripts and processes of the manifest. Their spans still name the original streams.
func (w *subsetWriter) selectProcesses(patterns []string) error {
	original := w.original.manifest
	selected, err := SelectProcesses(original.listProcesses(), patterns)
	if err != nil {
		return err
	}
	w.manifest = &Manifest{Version: manifestVersion}
	newIndexes := map[int]int{event.NoParent: event.NoParent}
	slices.Sort(selected)
	for index, process := range original.Processes {
		parent, isParentKept := newIndexes[process.Parent]
		_, isSelected := slices.BinarySearch(selected, index)
		switch script := original.Scripts[process.Script]; {
		case process.Parent == event.NoParent && isSelected:
			w.isKept[script.ID], w.manifest.Scripts = true, append(w.manifest.Scripts, script)
			w.manifest.Runs, process.Script = append(w.manifest.Runs, script.Run), len(w.manifest.Scripts)-1
		case process.Parent != event.NoParent && isParentKept:
			process.Script = w.manifest.Processes[parent].Script
		case isSelected:
			return fmt.Errorf("process %s is a child, and an export has whole scripts: select its script", process.Name)
		default:
			continue
		}
		process.Parent, process.Spans = parent, slices.Clone(process.Spans)
		newIndexes[index], w.manifest.Processes = len(w.manifest.Processes), append(w.manifest.Processes, process)
	}
	w.manifest.Runs = slices.Compact(slices.Sorted(slices.Values(w.manifest.Runs)))
	w.manifest.OmittedScriptCount = original.OmittedScriptCount + len(original.Scripts) - len(w.manifest.Scripts)
	return nil
}

// writeStreams writes each stream that a span names, completes the manifest, and returns the offsets of the streams.
func (w *subsetWriter) writeStreams(ctx context.Context, file *os.File) (offsets []int64, err error) {
	w.output = bufio.NewWriterSize(file, archiveBufferSize)
	newIndexes, offset := map[int]int{}, int64(0)
	for _, process := range w.manifest.Processes {
		for index := range process.Spans {
			span := &process.Spans[index]
			if _, isWritten := newIndexes[span.Stream]; !isWritten {
				stream, err := w.writeStream(ctx, span.Stream)
				if err != nil {
					return nil, stream.wrapError(err)
				}
				newIndexes[span.Stream], w.manifest.Streams = len(w.manifest.Streams), append(w.manifest.Streams, stream)
				offsets, offset = append(offsets, offset), offset+int64(stream.ByteCount)
			}
			span.Stream = newIndexes[span.Stream]
		}
	}
	w.manifest.Blobs, w.manifest.Peers = slices.SortedFunc(maps.Keys(w.blobs), compareHashes), slices.Sorted(maps.Keys(w.peers))
	return offsets, w.output.Flush()
}

func (w *subsetWriter) writeStream(ctx context.Context, streamIndex int) (Stream, error) {
	stream, end := w.original.manifest.Streams[streamIndex], object.Position{}
	err := w.original.source.readStream(ctx, streamIndex, func(stored quorum.Segment, _ quorum.Position) error {
		encoded, err := w.filterSegment(stored)
		if encoded != nil {
			encoded, end = object.EncodeEntry(end, object.Entry{Data: encoded})
			_, err = w.output.Write(encoded)
		}
		return err
	})
	stream.SegmentCount, stream.ByteCount, stream.Head = end.Length, end.Size, Hash(end.Head)
	return stream, err
}

// filterSegment returns nil if nothing of the segment is kept.
func (w *subsetWriter) filterSegment(stored quorum.Segment) ([]byte, error) {
	w.decoder.Reset()
	header, body, err := pack.SplitSegment(&w.decoder, stored)
	if err != nil {
		return nil, err
	}
	var ranges []*segment.RangeEncoder
	if slices.ContainsFunc(header.Ranges, func(summary segment.Range) bool { return w.isKept[summary.Key.Script] }) {
		events, err := w.decoder.DecodeBody(header, body)
		if err != nil {
			return nil, err
		}
		for index := range header.Ranges {
			summary := &header.Ranges[index]
			if w.isKept[summary.Key.Script] && summary.EventCount > 0 {
				ranges = append(ranges, w.encodeRange(summary, events[:summary.EventCount]))
			}
			events = events[summary.EventCount:]
		}
	}
	if len(ranges) == 0 && len(header.ClockSamples) == 0 {
		return nil, nil
	}
	// The manifest has the registrations and refusals of the scripts that are kept.
	encoded, err := segment.Encode(&segment.Metadata{Time: header.Time, ClockSamples: header.ClockSamples}, ranges)
	for _, encoder := range ranges {
		rangeEncoders.Put(encoder)
	}
	return encoded, err
}

func (w *subsetWriter) encodeRange(summary *segment.Range, events []event.Event) *segment.RangeEncoder {
	for _, hash := range summary.Blobs {
		w.blobs[Hash(hash)] = true
	}
	for _, sockaddr := range summary.Peers {
		if address := descriptor.ParseAddress([]byte(sockaddr)); !address.IsZero() {
			w.peers[address.String()] = true
		}
	}
	encoder := rangeEncoders.Get().(*segment.RangeEncoder)
	encoder.Reset(summary.Key, summary.FirstAccessCount)
	for index := range events {
		encoder.Append(&events[index])
	}
	return encoder
}
