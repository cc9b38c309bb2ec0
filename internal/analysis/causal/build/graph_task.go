package build

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/base/parallel"
	"reprise/internal/base/snapshot"
	"reprise/internal/base/spill"
	"reprise/internal/model/event"
	"reprise/internal/model/task"
)

// This file runs builder.writeGraph as a task. Its blocks are those that the follower would have written.

const (
	// A graph is sent if it has from defaultLargeEdgeCount to maxTaskEdgeCount edges. A smaller one takes a fraction of
	// a second, and a larger one would exceed the memory of a task.
	defaultLargeEdgeCount, maxTaskEdgeCount = 256 << 10, 4 << 20
	// taskMemoryBudget keeps a task from spilling, since it may write no file.
	taskMemoryBudget = 4 << 30
)

var graphTaskKind = task.Register("graph", runGraphTask)

// graphInput is what writeGraph reads.
type graphInput struct {
	// fileSize is the offset of the first block.
	fileSize         int64
	eventCount       uint64
	windowEventCount int
	processes        []graphProcess
	// edges and sources have results of spill.AppendPacked, by partition.
	edges, sources [][]byte
	labels         edgeLabels
	footprints     [][]byte
	metadata       graphMetadata
}

// graphProcess is a result of rebaseProcess.
type graphProcess struct {
	lastAccess  uint32
	effects     []byte // packed
	lateExits   []lateExit
	timeSamples []timeSample
}

// graphMetadata is what writeGraph completes.
type graphMetadata struct {
	processes  []indexfile.ProcessMetadata
	rejections []indexfile.Rejection
	order      indexfile.FlatSlice[indexfile.BlockLocation]
	stored     indexfile.PeriodMetadata
}

type graphResult struct {
	blocks   []byte
	metadata graphMetadata
}

func (b *builder) getGraphMetadata() graphMetadata {
	return graphMetadata{b.metadata.Processes, b.metadata.Rejections, b.metadata.Order, b.stored}
}

func (b *builder) setGraphMetadata(m graphMetadata) {
	b.metadata.Processes, b.metadata.Rejections, b.metadata.Order, b.stored = m.processes, m.rejections, m.order, m.stored
}

func (b *builder) countEdges() (edgeCount int) {
	for partition := range b.edges.GetPartitionCount() {
		edgeCount += b.edges.GetCount(partition)
	}
	return edgeCount
}

// isLargeGraph reports whether writeGraph takes long enough to run beside the next step, or on another machine.
func (b *builder) isLargeGraph() bool {
	return b.countEdges() >= cmp.Or(b.options.LargeEdgeCount,
		defaultLargeEdgeCount)
}

func (b *builder) isWorthSending(ctx context.Context) bool {
	return b.isLargeGraph() && b.countEdges() <= maxTaskEdgeCount && task.CountRemoteCores(ctx) > 0
}

// packPartitions empties partitions.
func packPartitions[T any](partitions *spill.Partitions[T]) [][]byte {
	packed := make([][]byte, partitions.GetPartitionCount())
	parallel.RunForEach(len(packed), func(partition int) {
		records := partitions.CopyPartition(partition, make([]T, partitions.GetCount(partition)))
		packed[partition] = spill.AppendPacked(nil, records)
		partitions.Discard(partition)
	})
	return packed
}

func unpackPartitions[T any](packed [][]byte, partitions *spill.Partitions[T]) {
	var records []T
	for partition := range packed {
		records, packed[partition] = spill.UnpackRecords(records, packed[partition]), nil
		for index := range records {
			partitions.Append(0, uint32(partition), &records[index])
		}
	}
	partitions.Flush(0)
}

func (b *builder) encodeGraph() ([]byte, error) {
	input := graphInput{
		fileSize: b.file.Size.Load(), eventCount: b.eventCount, windowEventCount: b.options.WindowEventCount,
		processes: make([]graphProcess, len(b.scans)), edges: packPartitions(b.edges), sources: packPartitions(b.sources),
		labels: b.edgeLabels, footprints: b.footprints, metadata: b.getGraphMetadata(),
	}
	var packed []byte
	for index := range b.scans {
		scan := &b.scans[index]
		packed = spill.AppendPacked(packed[:0], scan.effects.MoveRecords(b.edgeStore, nil))
		input.processes[index] = graphProcess{
			scan.lastAccess, slices.Clone(packed), scan.lateExits.MoveRecords(b.edgeStore, nil), scan.timeSamples,
		}
	}
	b.scans, b.footprints, b.edgeLabels = nil, nil, edgeLabels{}
	content, err := new(snapshot.Codec).Encode(&input)
	return content, cmp.Or(err, b.edgeStore.GetError())
}

// sendGraph has the effect of writeGraph for a period other than the last.
func (b *builder) sendGraph(ctx context.Context) error {
	content, err := b.encodeGraph()
	if err == nil {
		content, err = task.Run(ctx, &task.Task{Kind: graphTaskKind, Input: content})
	}
	var result graphResult
	if err == nil {
		err = new(snapshot.Codec).Decode(content, &result)
	}
	if err != nil {
		return fmt.Errorf("build the causal index: %w", err)
	}
	b.setGraphMetadata(result.metadata)
	return b.file.WriteAt(result.blocks, b.file.ReserveBlock(len(result.blocks)).Offset)
}

// newGraphBuilder returns a builder that is in the state of the sender.
func newGraphBuilder(input *graphInput, file *indexfile.BlockFile) (*builder, error) {
	if len(input.processes) == 0 || len(input.metadata.processes) != len(input.processes) {
		return nil, snapshot.ErrMalformed
	}
	log := &periodLog{processes: make([]event.Process, len(input.processes))}
	log.processes[0].EventCount = input.eventCount
	b := newBuilder(log, &Options{MemoryBudget: taskMemoryBudget, WindowEventCount: input.windowEventCount}, nil, file,
		nil)
	b.edgeLabels, b.footprints, b.hasKeySummary = input.labels, input.footprints, true
	b.setGraphMetadata(input.metadata)
	unpackPartitions(input.edges, b.edges)
	unpackPartitions(input.sources, b.sources)
	var effects []effectRecord
	for index, process := range input.processes {
		scan := &b.scans[index]
		scan.lastAccess, scan.timeSamples, effects = process.lastAccess, process.timeSamples,
			spill.UnpackRecords(effects, process.effects)
		for _, effect := range effects {
			scan.effects.Append(b.edgeStore, effect)
		}
		for _, late := range process.lateExits {
			scan.lateExits.Append(b.edgeStore, late)
		}
		scan.effects.Flush(b.edgeStore)
	}
	return b, nil
}

// runGraphTask is a task.Handler. Its input comes from a store of the same build.
func runGraphTask(ctx context.Context, _ event.Log, content []byte) ([]byte, error) {
	var input graphInput
	if err := new(snapshot.Codec).Decode(content, &input); err != nil {
		return nil, err
	}
	descriptor, err := unix.MemfdCreate("reprise-graph", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the memory file of a graph: %w", err)
	}
	file := &indexfile.BlockFile{File: os.NewFile(uintptr(descriptor), "graph")}
	defer file.File.Close()
	file.Size.Store(input.fileSize) // the earlier blocks are a hole
	b, err := newGraphBuilder(&input, file)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(b.writeGraph(ctx), b.freeStores()); err != nil {
		return nil, err
	}
	result := graphResult{make([]byte, file.Size.Load()-input.fileSize), b.getGraphMetadata()}
	if _, err := file.File.ReadAt(result.blocks, input.fileSize); err != nil {
		return nil, err
	}
	return new(snapshot.Codec).Encode(&result)
}
