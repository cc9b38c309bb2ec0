package kernel

import (
	"context"
	"iter"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/spill"
)

// PassOptions describe the graph to which a Pass adds edges.
type PassOptions struct {
	Stage
	// ScanIndexes has, for each of Processes, its index in the steps. It is needed only after State.Retain.
	ScanIndexes []uint32
	// Clocks is indexed by event.Script.BootID.
	Clocks map[string]*infer.HostClock
	// EndTime is the common time up to which every process has been scanned, or infer.NoEnd.
	EndTime int64

	AddEdge     func(worker int, edge infer.Edge)
	RunParallel func(ctx context.Context, taskCount int, run func(worker, task int) error) error
	// VisitEvents passes the entries and exits of a process that are in the graph to visit, until that returns false.
	VisitEvents func(ctx context.Context, process uint32, visit func(accessNumber uint32, eventTime int64, isExit bool) bool) error
	// PrecedesGraph reports whether the Entry of an access precedes every event of the graph, so that an edge from it is implied.
	PrecedesGraph func(process, accessNumber uint32) bool
}

// Pass is one matching of all evidence. After State.Retain it works on a copy, and only Carry changes that evidence.
type Pass struct {
	PassOptions
	state     *State
	scans     []*processScan
	hosts     hostTable
	datagrams *spill.Partitions[datagram]
	// deaths is indexed by process.
	deaths    map[uint32]*death
	listeners map[traffic.Endpoint]bool
	// endpoints maps the copies of the endpoints to their originals, and connections pairs the copies.
	endpoints   map[*endpoint]*keptEndpoint
	connections []connection
	// callbacks are the receives that the other matchers found no recorded sender for.
	callbacks []peerTransfer
	// settledTimes is the argument of Carry.
	settledTimes []int64
}

// Match adds the edges of all evidence so far.
func (s *State) Match(ctx context.Context, options PassOptions) (*Pass, error) {
	p := &Pass{PassOptions: options, state: s, scans: s.scans, hosts: newHostTable(options.Processes), datagrams: s.datagrams}
	if s.isRetained {
		p.loadEvidence()
	}
	defer p.datagrams.Free()
	for _, matcher := range &matchers {
		if err := matcher.Match(ctx, p); err != nil {
			return nil, err
		}
	}
	if !s.isRetained { // the later stages need the memory
		s.scans, p.scans = nil, nil
	}
	return p, nil
}

func (p *Pass) loadEvidence() {
	p.scans = make([]*processScan, len(p.Processes))
	for index, retained := range p.allRetained() {
		p.scans[index] = &processScan{span: retained.span, lastEntry: retained.lastEntry}
		p.scans[index].lastEntry.process = index
	}
	for _, matcher := range &matchers {
		matcher.Load(p)
	}
}

// allRetained iterates over the retained evidence of each process, by its index in the pass.
func (p *Pass) allRetained() iter.Seq2[uint32, *processScan] {
	return func(yield func(uint32, *processScan) bool) {
		for index, scanIndex := range p.ScanIndexes {
			if !yield(uint32(index), p.state.scans[scanIndex]) {
				return
			}
		}
	}
}

// Carry drops the evidence that no later pass needs. settledTimes has, for each process, the time of its host before
// which every edge is final. It returns the largest number of records of one kind that each later pass must match again.
func (p *Pass) Carry(settledTimes []int64) (repeatedCount int) {
	p.settledTimes = settledTimes
	for _, matcher := range &matchers {
		repeatedCount = max(repeatedCount, matcher.Carry(p))
	}
	return repeatedCount
}
