package build

import (
	"context"
	"maps"
	"math"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
)

// A decoder emits a request when its reply is complete. On an undecoded connection only the next send shows that, which may never come.
// A period cannot wait for it, and no later one could enforce its edges. So each period closes copies of the decoders, and orders
// the requests that those emit. Their numbers are not known yet: edges name them by an ordinal, which the metadata resolves.

// openRequestKey identifies a request within its process.
type openRequestKey struct {
	connection     uint32
	access         uint64
	offset         int64
	isNotification bool
}

func newOpenRequestKey(request *traffic.Request) openRequestKey {
	first := &request.Send
	if request.IsNotification {
		first = &request.Reply
	}
	return openRequestKey{request.Connection.Number, first.First.Access, first.Start, request.IsNotification}
}

// openRequests are those of one process that have been open at the end of some period.
type openRequests struct {
	// ordinals has those that were open at the end of the last one.
	ordinals map[openRequestKey]uint32
	// numbers is indexfile.ProcessMetadata.OpenRequests.
	numbers []uint32
	// isClosed has the numbers of those that have been emitted since.
	isClosed map[uint32]bool
}

// closeRequest takes each request that a decoder emits.
func (o *openRequests) closeRequest(request *traffic.Request) {
	if len(o.ordinals) == 0 {
		return
	}
	key := newOpenRequestKey(request)
	if ordinal, wasOpen := o.ordinals[key]; wasOpen {
		o.numbers[ordinal], o.isClosed[request.ID.Number] = request.ID.Number, true
		delete(o.ordinals, key)
	}
}

// wasOpen reports whether an earlier period has ordered the request that an edge names.
func (o *openRequests) wasOpen(number uint32) bool {
	return o.isClosed[number] || number >= indexfile.OpenRequestFlag && int(number-indexfile.OpenRequestFlag) < len(o.numbers)
}

// probe is a copy of the scanner of a running process that has also got the open requests.
type probe struct {
	scanner
	openEffects []effectRecord
	open        openRequests
	// finalNumbers is open.numbers for a process that has no further event.
	finalNumbers []uint32
	section      section
}

// probeProcesses sets probes and openShards.
func (p *period) probeProcesses(addresses *addressTable) {
	scan := p.owner.scan
	b := &builder{options: scan.options, labels: scan.labels, knownLabels: scan.knownLabels, addresses: addresses,
		workers: newWorkers(len(scan.workers))}
	b.createStores(math.MaxInt64, historyShardCount, 1)
	defer b.freeStores() //nolint:errcheck // they have no files
	p.probes = make([]*probe, len(p.owner.processes))
	_ = b.runParallel(context.Background(), len(p.probes), func(w *worker, number int) error { // nothing can fail
		if process := p.owner.processes[number]; process.scanner != nil {
			w.startSection(0)
			p.probes[number] = process.newProbe(b, w)
			p.probes[number].addOpenRequests(process, p.getFragmentTime(process))
		}
		return nil
	})
	_ = b.flushScan(context.Background())
	parallel.RunForEach(historyShardCount, func(shard int) {
		p.openShards[shard].addPartition(b, shard)
		p.openShards[shard].mergeScanned(p.owner.history.salts)
	})
}

// getFragmentTime returns the time from which the rest of an incomplete message can still be expected.
func (p *period) getFragmentTime(process *followedProcess) int64 {
	if p.isLast {
		return p.owner.findLastTime(process) - int64(p.owner.limits.Margin/4)
	}
	return process.host.boundary + p.owner.schedule.stepDuration
}

func (f *followedProcess) newProbe(b *builder, w *worker) *probe {
	original := f.scanner
	scan := original.cloneUsages()
	scan.effectBase, scan.gaps, scan.placementBase = original.effectBase, original.gaps, original.placementBase
	scan.placements, scan.releases, scan.replyEdges = slices.Clip(original.placements), slices.Clip(original.releases),
		slices.Clip(original.replyEdges)
	copied := &probe{scanner: scanner{builder: b, processScan: scan, worker: w, process: original.process, script: original.script,
		clock: original.clock, contactScanner: original.cloneContacts()}}
	copied.connections = make(map[*traffic.Connection]*connectionState, len(original.connections))
	for connection, state := range original.connections {
		cloned := *state
		cloned.usage, cloned.heldLocks = scan.addressUsages[state.addressID], maps.Clone(state.heldLocks)
		copied.connections[connection] = &cloned
	}
	copied.open = openRequests{ordinals: map[openRequestKey]uint32{}, numbers: slices.Clone(f.open.numbers), isClosed: map[uint32]bool{}}
	copied.finalNumbers = slices.Clone(f.open.numbers)
	return copied
}

// addOpenRequests also gives the probe the usages that the process would have if its connections were closed now.
func (p *probe) addOpenRequests(process *followedProcess, fragmentTime int64) {
	process.scanner.decoder.VisitOpenRequests(process.scanner.reader.ListPending(), func(open *traffic.OpenRequest) {
		if open.Request.Request == nil {
			p.section.addFootprint(p.worker, open.Connection.Channel.ID, nil)
			return
		}
		p.section.addRequest(p.worker, &open.Request)
		if open.IsFragment && max(open.Send.Last.Time, open.Reply.Last.Time) >= fragmentTime {
			return
		}
		key := newOpenRequestKey(&open.Request)
		ordinal, wasOpen := process.open.ordinals[key]
		if !wasOpen {
			ordinal, p.open.numbers, p.finalNumbers = uint32(len(p.open.numbers)), append(p.open.numbers, 0), append(p.finalNumbers, 0)
		}
		p.open.ordinals[key], p.finalNumbers[ordinal] = ordinal, open.ID.Number
		open.ID.Number = indexfile.OpenRequestFlag | ordinal
		addExpectedReads(open.Request.Request)
		p.addRequest(&open.Request)
	})
	p.openEffects = p.effects.MoveRecords(p.edgeStore, nil)
	process.scanner.decoder.VisitOpenConnections(func(open *traffic.Connection, statistics decode.Statistics) {
		closed := *open
		closed.Statistics, p.connections[&closed] = statistics, p.connections[open]
		p.addConnection(&closed)
	})
}

// keepOpenRequests takes the probe of a complete period, or nil.
func (f *followedProcess) keepOpenRequests(probed *probe) {
	f.open = openRequests{numbers: f.open.numbers}
	if probed != nil {
		f.open = probed.open
	}
}
