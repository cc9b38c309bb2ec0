package kernel

import (
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/spill"
	"reprise/internal/model/event"
)

// Stage is what a step of the scan and a Pass both work with.
type Stage struct {
	Processes []event.Process
	// Store holds the records of the stage. The caller checks its error, and closes it.
	Store                       *spill.Store
	WorkerCount, PartitionCount int
	// AddChannelLabel returns the infer.Edge.Label of a channel. It is safe for concurrent use.
	AddChannelLabel func(name string) uint64
}

func (s *Stage) newDatagrams() *spill.Partitions[datagram] {
	return spill.NewPartitions[datagram](s.Store, s.WorkerCount, s.PartitionCount)
}

// State is the evidence of all processes. The zero value is empty.
type State struct {
	step
	scans []*processScan
	// isRetained is true if the evidence has left the stores of its steps; see Matcher.Retain.
	isRetained        bool
	retainedDatagrams []datagram
	// unrecordedServers is described at addUnrecordedServers.
	unrecordedServers map[traffic.Endpoint]bool
}

// step is what the scanners of one step share.
type step struct {
	Stage
	hosts hostTable
	// isOutputFile is the result of listOutputFiles.
	isOutputFile map[uint64]bool
	datagrams    *spill.Partitions[datagram]
}

// processScan is the evidence of one process.
type processScan struct {
	// scanner is nil after the end of the process.
	scanner   *Scanner
	span      span
	lastEntry accessTime

	lifecycle lifecycle
	fileEvidence
	streamEvidence
	callbackEvidence
}

// span is the CLOCK_MONOTONIC of the first and the last timed event of a process.
type span struct{ firstTime, lastTime int64 }

// BeginStep precedes the scanners of a step. stage.Processes extends those of the previous step.
func (s *State) BeginStep(stage Stage) {
	if addedCount := len(stage.Processes) - len(s.scans); addedCount > 0 {
		s.hosts, s.isOutputFile = newHostTable(stage.Processes), listOutputFiles(stage.Processes)
		s.scans = append(s.scans, make([]*processScan, addedCount)...)
	}
	s.Stage, s.datagrams = stage, stage.newDatagrams()
}

// Flush completes the records of one worker, after the scanners of a step.
func (s *State) Flush(worker int) { s.datagrams.Flush(worker) }

// Retain follows Scanner.Retain and Flush if more steps may follow.
// Without it, the only Pass takes the step's Stage and consumes its records.
func (s *State) Retain() {
	s.isRetained = true
	for partition := range s.PartitionCount {
		for batch := range s.datagrams.AllBatches(partition, 0, 1) {
			s.retainedDatagrams = append(s.retainedDatagrams, batch...)
		}
	}
}

// Free releases the buffers of the step.
func (s *State) Free() {
	if s.datagrams != nil {
		s.datagrams.Free()
	}
}
