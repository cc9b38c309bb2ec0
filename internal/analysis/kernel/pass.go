package kernel

import (
	"context"
	"iter"

	"reprise/internal/analysis/infer"
)

// PassOptions describe the graph to which a Pass adds edges.
type PassOptions struct {
	Stage
	// ScanIndexes has, for each of Processes, its index in the steps. They include those of State.MarkNeeded, and their ancestors.
	ScanIndexes []uint32
	// PartitionCount is the number of tasks among which the datagrams are divided.
	PartitionCount int
	// Clocks is indexed by event.Script.BootID.
	Clocks map[string]*infer.HostClock
	// EndTime is the common time up to which every process has been scanned, or infer.NoEnd.
	EndTime int64
	// HasLaterPass means that an access which is incomplete now may get its edges later.
	HasLaterPass bool

	AddEdge     func(worker int, edge infer.Edge)
	RunParallel func(ctx context.Context, taskCount int, run func(worker, task int) error) error
	// VisitEvents passes the entries and exits of a process that are in the graph to visit, until that returns false.
	VisitEvents func(ctx context.Context, process uint32, visit func(accessNumber uint32, eventTime int64, isExit bool) bool) error
	// PrecedesGraph reports whether the Entry of an access precedes every event of the graph, so that an edge from it is implied.
	PrecedesGraph func(process, accessNumber uint32) bool
}

// Pass is one matching of all evidence. It works on a copy, and only Carry changes the State.
type Pass struct {
	PassOptions
	state     *State
	scans     []*processScan
	hosts     hostTable
	datagrams [][]datagram // by partition
	// deaths is indexed by process.
	deaths     map[uint32]*death
	deliveries []delivery
	servers    serverTable
	// endpoints are the copies of the endpoints, which connections pairs.
	endpoints   []*endpoint
	connections []connection
	// isRestored has the closed clients that are among them.
	isRestored map[*closedClient]bool
	// callbacks are the receives that the other matchers found no recorded sender for.
	callbacks []peerTransfer
	// settledTimes is the argument of Carry.
	settledTimes []int64
}

// Match adds the edges of all evidence so far.
func (s *State) Match(ctx context.Context, options PassOptions) (*Pass, error) {
	p := &Pass{PassOptions: options, state: s, hosts: newHostTable(options.Processes), servers: s.servers.clone()}
	for _, index := range options.ScanIndexes {
		if s.scans[index] == nil {
			s.scans[index] = s.ended[index].expandScan()
		}
	}
	p.loadEvidence()
	for _, matcher := range &matchers {
		if err := matcher.Match(ctx, p); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *Pass) loadEvidence() {
	p.scans = make([]*processScan, len(p.Processes))
	for index, retained := range p.allRetained() {
		p.scans[index] = new(*retained)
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
// which every edge is final.
func (p *Pass) Carry(settledTimes []int64) {
	p.settledTimes, p.state.servers = settledTimes, p.servers
	for _, matcher := range &matchers {
		matcher.Carry(p)
	}
	for _, index := range p.ScanIndexes {
		p.state.shrinkScan(index)
	}
}
