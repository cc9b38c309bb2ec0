// Package build writes the causal index of a recording.
//
// A build has five stages. They pass fixed-size records through package spill, so memory stays bounded:
//
//  1. scan reads each process once, in parallel, and decodes its traffic.
//  2. match applies package kernel, which pairs the two recorded ends of pipes, sockets, forks and signals.
//  3. infer applies package infer to each key, in parallel.
//  4. compile stores the edges of each process and lists its nodes in event order, in parallel.
//  5. sweep sorts the nodes topologically, in parallel over windows of time, rejects the weakest edge
//     of each cycle, and writes the order log, from which package plan derives the gates of any subset of processes.
//
// A run goes through these stages in periods of time; see periods.go.
package build

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/cpu"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/kernel"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/spill"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

const (
	// maxAccessNumber leaves two bits of a 32-bit counter for flags. It applies to each period.
	maxAccessNumber = 1<<30 - 1
	// defaultMemoryBudget is what each stage may keep in memory before it spills.
	defaultMemoryBudget = 128 << 20
	// bytesPerEvent estimates the unpacked operations of a period.
	bytesPerEvent = 24
	// eventsPerPartition and maxPartitionCount size the partitions of keys and of edges.
	eventsPerPartition = 50_000
	maxPartitionCount  = 256
	maxWorkerCount     = 32
	// prefetchDistance is the number of iterations by which a prefetch precedes its use.
	prefetchDistance = 16
)

// builder holds the state that the stages of one build share. The package comment describes them.
type builder struct {
	log        event.Log
	processes  []event.Process
	options    *Options
	file       *indexfile.BlockFile
	metadata   indexfile.Metadata
	eventCount uint64
	// sampleInterval is a power of two: the number of accesses between two timeSamples of a process.
	sampleInterval uint32
	// period is nil in the builder of the scan.
	period *period
	// onStage is Options.OnStage, or nil.
	onStage func(name string)
	// stored and footprints are those of a period. The latter is the input of indexfile.EncodeKeyIndex.
	stored        indexfile.PeriodMetadata
	footprints    [][]byte
	hasKeySummary bool

	source   *access.Source
	resolver *traffic.Resolver
	clocks   map[string]*infer.HostClock
	labels   *labelTable
	// labelNumbers numbers those that the edges of a period have. edgeLabels is set at the end of inference.
	labelNumbers labelNumbers
	edgeLabels   edgeLabels
	// kernelState is shared by the scan and all periods. kernelPass is set by the match stage.
	kernelState *kernel.State
	kernelPass  *kernel.Pass
	// knownLabels has most of the labels that the scan has added.
	knownLabels hashCache
	addresses   *addressTable
	workers     []worker

	// scanStore is freed after inference, edgeStore after compilation and stepStore after the sweep.
	scanStore, edgeStore, stepStore *spill.Store

	scans []processScan
	// keys is filled by a scan, and loadedKeys by a period.
	keys, tokens   operationPartitions
	loadedKeys     loadedKeys
	opaqueRequests *spill.Partitions[infer.Operation]
	peerTransfers  *spill.Partitions[infer.Transfer]
	contacts       *spill.Partitions[infer.Contact]
	// sharedFiles and lookups are described in files.go.
	sharedFiles operationPartitions
	lookups     *spill.Partitions[infer.Operation]
	edges       *spill.Partitions[indexfile.StoredEdge] // by the process of To
	sources     *spill.Partitions[sourceMark]           // by the process of From
	programs    []spill.List[step]                      // by process
	cuts        []cut
}

// worker is the state of one goroutine of a stage.
type worker struct {
	index   int
	orderer *infer.Orderer
	// lastLabel and lastLabelNumber are those of the last edge, which the next one mostly shares.
	lastLabel       uint64
	lastLabelNumber uint32
	pendingLabels   labelBatch
	// addresses has the addresses that the worker has seen, by ID.
	addresses map[uint64]*address
	// partition and group hold the operations that the worker orders.
	// addressOffsets is zero between calls of sortByAddress.
	partition      keyPartition
	group          spill.Buffer[infer.Operation]
	addressOffsets []int32
	sorter         infer.Sorter
	// recentFootprints has most of those that the worker has added to the section with the number sectionCount.
	recentFootprints             hashCache
	sectionCount, maxSectionSize uint64
	footprint                    []byte
	// nearbyEdges await the final boundary.
	nearbyEdges edgeBatches
	// spanningPairs are the ends of the emitted edges of spanning requests.
	spanningPairs    []accessPair
	provisionalGates []provisionalGate
	rivals           []provisionalGate
	decidedWrites    []followedAccess
	// guesses are the listed edges that a later period may withdraw, with the numbers of the log.
	guesses []indexfile.GuessEnds
	// bypassedEdges lead from the period to the effect of an earlier request, or from one to the period.
	bypassedEdges []infer.Edge
	_             cpu.CacheLinePad
}

// edgeBatches is a list that grows without copying.
type edgeBatches [][]infer.Edge

func (b *edgeBatches) addEdge(edge *infer.Edge) {
	const minBatchSize, maxBatchSize = 16, 4096
	if count := len(*b); count == 0 || len((*b)[count-1]) == cap((*b)[count-1]) {
		*b = append(*b, make([]infer.Edge, 0, min(minBatchSize<<min(count, 8), maxBatchSize)))
	}
	last := &(*b)[len(*b)-1]
	*last = append(*last, *edge)
}

// addBatches calls addEdge on all workers.
func (b *builder) addBatches(batches edgeBatches) {
	_ = b.runParallel(context.Background(), len(batches), func(w *worker, task int) error { // nothing can fail
		for index := range batches[task] {
			b.addEdge(w, &batches[task][index])
		}
		return nil
	})
}

type stage struct {
	name string
	run  func(context.Context) error
}

func (b *builder) runStages(ctx context.Context, stages ...stage) error {
	for _, current := range stages {
		if b.onStage != nil {
			b.onStage(current.name)
		}
		if err := cmp.Or(current.run(ctx), b.scanStore.GetError(), b.edgeStore.GetError(), b.stepStore.GetError()); err != nil {
			return fmt.Errorf("build the causal index: %w", err)
		}
	}
	return nil
}

func (b *builder) freeStores() error {
	spill.FreeBuffers(b.keys.reads, b.keys.writes, b.tokens.reads, b.tokens.writes, b.opaqueRequests, b.peerTransfers, b.contacts,
		b.sharedFiles.reads, b.sharedFiles.writes, b.lookups, b.edges, b.sources, &b.loadedKeys)
	for index := range b.workers {
		b.workers[index].group.Free()
	}
	return errors.Join(b.scanStore.Close(), b.edgeStore.Close(), b.stepStore.Close())
}

func newBuilder(log event.Log, options *Options, resolver *traffic.Resolver, file *indexfile.BlockFile, clocks map[string]*infer.HostClock) *builder {
	processes := log.ListProcesses()
	eventCount := countEvents(log)
	partitionCount := int(min(eventCount/eventsPerPartition+1, maxPartitionCount))
	workerCount := min(runtime.GOMAXPROCS(0), maxWorkerCount, max(partitionCount, len(processes)))
	b := &builder{
		log: log, processes: processes, options: options, file: file, resolver: resolver, onStage: options.OnStage,
		metadata: indexfile.Metadata{Processes: make([]indexfile.ProcessMetadata, len(processes))},
		clocks:   clocks, workers: newWorkers(workerCount),
		scans: make([]processScan, len(processes)), programs: make([]spill.List[step], len(processes)),
	}
	b.eventCount, b.sampleInterval = eventCount, b.getSampleInterval()
	b.createStores(options.MemoryBudget, partitionCount, max(min(2*partitionCount, len(processes)), 1))
	return b
}

func (b *builder) getSampleInterval() uint32 {
	return 1 << bits.Len(uint(b.getWindowEventCount()/samplesPerWindow/2))
}

func newWorkers(workerCount int) []worker {
	workers := make([]worker, workerCount)
	for index := range workers {
		workers[index].index, workers[index].addresses = index, map[uint64]*address{}
	}
	return workers
}

func (b *builder) createStores(budget int64, partitionCount, edgePartitionCount int) {
	directory, workerCount := b.options.CacheDirectory, len(b.workers)
	b.scanStore, b.edgeStore, b.stepStore = spill.NewStore(directory, budget), spill.NewStore(directory, budget), spill.NewStore(directory, budget)
	if b.eventCount*bytesPerEvent <= uint64(budget) {
		b.scanStore = spill.NewMemoryStore()
	}
	b.keys = operationPartitions{b.newOperations(partitionCount), b.newOperations(partitionCount)}
	b.tokens = operationPartitions{b.newOperations(partitionCount), b.newOperations(partitionCount)}
	b.opaqueRequests = b.newOperations(partitionCount)
	b.contacts = spill.NewPartitions[infer.Contact](b.scanStore, workerCount, partitionCount)
	b.peerTransfers = spill.NewPartitions[infer.Transfer](b.scanStore, workerCount, partitionCount)
	b.sharedFiles, b.lookups = operationPartitions{b.newOperations(partitionCount), b.newOperations(partitionCount)}, b.newOperations(partitionCount)
	b.edges = spill.NewPartitions[indexfile.StoredEdge](b.edgeStore, workerCount, edgePartitionCount)
	b.sources = spill.NewPartitions[sourceMark](b.edgeStore, workerCount, edgePartitionCount)
}

// runParallel calls run for each task from 0 to taskCount, in that order, on all workers.
func (b *builder) runParallel(ctx context.Context, taskCount int, run func(w *worker, task int) error) error {
	return runTasks(ctx, b.workers, taskCount, run)
}

func runTasks(ctx context.Context, workers []worker, taskCount int, run func(w *worker, task int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var nextTask atomic.Int64
	for index := range min(len(workers), taskCount) {
		group.Go(func() error {
			for task := int(nextTask.Add(1)) - 1; task < taskCount; task = int(nextTask.Add(1)) - 1 {
				if err := cmp.Or(ctx.Err(), run(&workers[index], task)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// listLargestFirst returns the numbers below count by descending size, so that the
// longest task of a stage does not start last.
func listLargestFirst(count int, getSize func(int) int) []int {
	tasks, sizes := make([]int, count), make([]int, count)
	for task := range tasks {
		tasks[task], sizes[task] = task, getSize(task)
	}
	slices.SortStableFunc(tasks, func(first, second int) int { return cmp.Compare(sizes[second], sizes[first]) })
	return tasks
}

// sourceMark says that one edge starts at a node.
type sourceMark struct {
	process uint32
	node    nodeKey
}

// nodeKey identifies, within its process, an Entry by access number or an effect by its number.
type nodeKey uint32

func getEntryKey(accessNumber uint32) nodeKey { return nodeKey(accessNumber << 1) }
func getEffectKey(effect uint32) nodeKey      { return nodeKey(effect<<1 | 1) }

// getNodeKey returns the key of an effect, or of the Entry if effect is 0.
func getNodeKey(accessNumber, effect uint32) nodeKey {
	if effect != 0 {
		return getEffectKey(effect)
	}
	return getEntryKey(accessNumber)
}

// addEdge adds an edge to the graph, unless the configuration vetoes it. It may modify the edge.
func (b *builder) addEdge(w *worker, edge *infer.Edge) {
	if len(b.options.Config.Vetoes) > 0 && edge.Basis != infer.BasisBypass && b.isVetoed(edge) {
		return
	}
	flags, isOwned := b.period.placeEdge(w, edge)
	if !isOwned {
		return
	}
	if edge.Rule.OrdersTransfers() { // the numbers only tell a period that a request is new
		edge.From.Request, edge.To.Request = 0, 0
	}
	if edge.Label != w.lastLabel || w.lastLabelNumber == 0 {
		w.lastLabel, w.lastLabelNumber = edge.Label, b.labelNumbers.numberLabel(labelName{edge.Label, edge.ChannelID})
	}
	b.edges.AddRecord(w.index, edge.To.Process).SetEdge(edge, w.lastLabelNumber, flags)
	if edge.Rule == infer.RuleStaleRead || flags&indexfile.EdgeUnorderedFlag != 0 { // it is listed, but is no part of the graph
		return
	}
	source := b.sources.AddRecord(w.index, edge.From.Process)
	source.process, source.node = edge.From.Process, getNodeKey(edge.From.Access, edge.From.Effect)
}

func (b *builder) getClock(process uint32) *infer.HostClock {
	return b.clocks[b.processes[process].Script.BootID]
}
