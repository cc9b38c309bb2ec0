package export

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/recording/archive"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// A subset is a new recording that has some scripts of another. A segment mixes the processes of a
// host, so each is encoded again without the other scripts' events, registrations and commands.
// Process names and access numbers stay the same. A block of a large file loses the bytes that these scripts did not read.
type subsetWriter struct {
	original   *recording.Content
	manifest   *recording.Manifest
	isKept     map[event.ScriptID]bool
	references recording.References
	usage      *usageScan

	output  *bufio.Writer
	decoder rangeDecoder
}

var rangeEncoders = sync.Pool{New: func() any { return new(segment.RangeEncoder) }}

// subsetSource reads streams from an unlinked file, and blobs from the original recording.
type subsetSource struct {
	*archive.File
	original archive.Source
	trimmed  map[event.Hash]*blobUsage // by trimmedHash
}

func (s subsetSource) ReadBlob(ctx context.Context, hash event.Hash) ([]byte, error) {
	usage := s.trimmed[hash]
	if usage == nil {
		return s.original.ReadBlob(ctx, hash)
	}
	content, err := s.original.ReadBlob(ctx, usage.extents[0].Blob)
	return usage.trimContent(content), err
}

// selectScripts returns the subset of original that patterns select. It needs original and the empty file streams to stay open.
func selectScripts(ctx context.Context, original *recording.Content, patterns []string, streams *os.File) (*recording.Content, error) {
	writer := &subsetWriter{original: original, isKept: map[event.ScriptID]bool{}, references: recording.NewReferences()}
	if err := writer.selectProcesses(patterns); err != nil {
		return nil, err
	}
	trimmed, err := writer.findTrimmedBlobs(ctx)
	if err != nil {
		return nil, err
	}
	if err := writer.writeStreams(ctx, streams); err != nil {
		return nil, err
	}
	return original.DeriveContent(writer.manifest, writer.references, func(contents *archive.Contents) archive.Source {
		return subsetSource{archive.NewStreamFile("of the selected scripts", streams, contents), original, trimmed}
	})
}

// selectProcesses fills the scripts and processes of the manifest. Their spans still name the original streams.
func (w *subsetWriter) selectProcesses(patterns []string) error {
	original := w.original.Manifest
	selected, err := recording.SelectProcesses(w.original.ListProcesses(), patterns)
	if err != nil {
		return err
	}
	w.manifest = &recording.Manifest{Version: original.Version}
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

// findTrimmedBlobs sets w.usage, and returns its entries that have a trimmedHash.
func (w *subsetWriter) findTrimmedBlobs(ctx context.Context) (trimmed map[event.Hash]*blobUsage, err error) {
	isUsed := map[int]bool{}
	for _, process := range w.manifest.Processes {
		for _, span := range process.Spans {
			isUsed[span.Stream] = true
		}
	}
	w.usage, err = scanUsage(ctx, w.original, slices.Sorted(maps.Keys(isUsed)), func(script event.ScriptID) bool { return w.isKept[script] })
	if err != nil {
		return nil, err
	}
	trimmed = map[event.Hash]*blobUsage{}
	for hash, usage := range w.usage.blobs {
		if w.usage.getTrimmedHash(hash) != hash {
			trimmed[usage.trimmedHash] = usage
			w.references.AddDerivedBlob(usage.trimmedHash)
		}
	}
	return trimmed, nil
}

// writeStreams writes each stream that a span names, and adds it to the manifest.
func (w *subsetWriter) writeStreams(ctx context.Context, file *os.File) error {
	w.output = bufio.NewWriterSize(file, 1<<20)
	newIndexes := map[int]int{}
	for _, process := range w.manifest.Processes {
		for index := range process.Spans {
			span := &process.Spans[index]
			if _, isWritten := newIndexes[span.Stream]; !isWritten {
				stream, err := w.writeStream(ctx, span.Stream)
				if err != nil {
					return stream.WrapError(err)
				}
				newIndexes[span.Stream], w.manifest.Streams = len(w.manifest.Streams), append(w.manifest.Streams, stream)
			}
			span.Stream = newIndexes[span.Stream]
		}
	}
	return w.output.Flush()
}

func (w *subsetWriter) writeStream(ctx context.Context, streamIndex int) (recording.Stream, error) {
	stream, end := w.original.Manifest.Streams[streamIndex], object.Position{}
	w.decoder.content, w.decoder.chain = w.original, segment.Chain{}
	err := w.original.ReadStream(ctx, streamIndex, func(stored quorum.Segment, _ quorum.Position) error {
		encoded, err := w.filterSegment(ctx, stored)
		if encoded != nil {
			encoded, end = object.EncodeEntry(end, object.Entry{Data: encoded})
			_, err = w.output.Write(encoded)
		}
		return err
	})
	stream.SegmentCount, stream.ByteCount, stream.Head = end.Length, end.Size, recording.Hash(end.Head)
	return stream, err
}

// filterSegment returns nil if nothing of the segment is kept.
func (w *subsetWriter) filterSegment(ctx context.Context, stored quorum.Segment) ([]byte, error) {
	var ranges []*segment.RangeEncoder
	header, err := w.decoder.visitRanges(ctx, stored,
		func(summary *segment.Range) bool { return w.isKept[summary.Key.Script] },
		func(summary *segment.Range, events []event.Event) {
			ranges = append(ranges, w.encodeRange(summary, events))
		})
	if err != nil {
		return nil, err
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
	trimmed := *summary
	trimmed.Blobs = make([]event.Hash, len(summary.Blobs))
	for index, hash := range summary.Blobs {
		trimmed.Blobs[index] = w.usage.getTrimmedHash(hash)
	}
	w.references.AddRange(&trimmed)
	hasTrimmedBlob := !slices.Equal(trimmed.Blobs, summary.Blobs)
	encoder := rangeEncoders.Get().(*segment.RangeEncoder)
	encoder.Reset(summary.Key, summary.FirstAccessCount)
	for index := range events {
		e := &events[index]
		if hasTrimmedBlob {
			e = w.replaceBlobs(*e)
		}
		encoder.Append(e)
	}
	return encoder
}

func (w *subsetWriter) replaceBlobs(e event.Event) *event.Event {
	var replaced event.Buffers
	for role, content := range e.Buffers.All() {
		if role.IsPayloadReference() {
			content = event.Reference(content).ReplaceBlobs(w.usage.getTrimmedHash)
		}
		replaced = replaced.Append(role, content)
	}
	e.Buffers = replaced
	return &e
}
