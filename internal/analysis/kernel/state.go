package kernel

import (
	"reflect"
	"slices"

	"reprise/internal/model/event"
)

// Stage is what a step of the scan and a Pass both work with.
type Stage struct {
	Processes []event.Process
	// AddChannelLabel returns the infer.Edge.Label of a channel. It is safe for concurrent use.
	AddChannelLabel func(name string) uint64
}

// State is the evidence of all processes. The zero value is empty.
type State struct {
	step `snapshot:"-"`
	// scans has a nil element for a process of which only its element of ended is left.
	scans []*processScan
	ended []endedScan
	// servers has what the passes that were carried have found.
	servers serverTable
}

// step is what the scanners of one step share.
type step struct {
	Stage
	hosts hostTable
	// isOutputFile is the result of listOutputFiles.
	isOutputFile map[uint64]bool
}

// processScan is the evidence of one process.
type processScan struct {
	// scanner is nil after the end of the process.
	scanner   *Scanner
	span      span
	lastEntry accessTime

	lifecycle   lifecycle
	fileSignals []fileSignal
	datagrams   []datagram
	// peerSends have no process.
	peerSends []peerTransfer
	streamEvidence
}

// endedScan is the part of a processScan that outlasts its evidence. A later pass may need it for a wait or a check of the PID.
type endedScan struct {
	span                 span
	lastEntry, firstExec accessTime
	unrecordedExec       uint32
	groupID              int32
}

func (e *endedScan) expandScan() *processScan {
	remaining := lifecycle{hasEnded: true, groupID: e.groupID, firstExec: e.firstExec, unrecordedExec: e.unrecordedExec}
	return &processScan{span: e.span, lastEntry: e.lastEntry, lifecycle: remaining}
}

// shrinkScan replaces the scan with that index by an endedScan, if that loses nothing.
func (s *State) shrinkScan(index uint32) {
	scan := s.scans[index]
	ended := endedScan{scan.span, scan.lastEntry, scan.lifecycle.firstExec, scan.lifecycle.unrecordedExec, scan.lifecycle.groupID}
	if !scan.hasEvidence() && reflect.DeepEqual(ended.expandScan(), scan) {
		s.scans[index], s.ended[index] = nil, ended
	}
}

// span is the CLOCK_MONOTONIC of the first and the last timed event of a process.
type span struct{ firstTime, lastTime int64 }

// BeginStep precedes the scanners of a step. stage.Processes extends those of the previous step.
func (s *State) BeginStep(stage Stage) {
	if len(stage.Processes) > len(s.Processes) {
		s.hosts, s.isOutputFile = newHostTable(stage.Processes), listOutputFiles(stage.Processes)
		s.scans = append(s.scans, make([]*processScan, len(stage.Processes)-len(s.scans))...)
		s.ended = append(s.ended, make([]endedScan, len(s.scans)-len(s.ended))...)
	}
	s.Stage = stage
}

func (s *processScan) hasEvidence() bool {
	recordCount := len(s.fileSignals) + len(s.datagrams) + len(s.peerSends) + len(s.endpoints) + len(s.unusedReleases) + len(s.socketLinks)
	for _, messages := range s.lifecycle.listMessages() {
		recordCount += len(*messages)
	}
	return s.scanner != nil || s.closedClients != nil || recordCount > 0
}

// MarkNeeded sets the elements of isNeeded of the processes that a Pass must have: those with evidence, and those whose PID it names.
func (s *State) MarkNeeded(isNeeded []bool) {
	isNamed := map[int32]bool{1: true} // the first process of a namespace has another PID in its parent's
	for index, scan := range s.scans {
		if scan == nil || !scan.hasEvidence() {
			continue
		}
		isNeeded[index], isNamed[scan.lifecycle.groupID] = true, true
		for _, messages := range scan.lifecycle.listMessages() {
			for _, message := range *messages {
				isNamed[max(message.pid, -message.pid)] = true
			}
		}
	}
	for index := range s.Processes {
		isNeeded[index] = isNeeded[index] || isNamed[int32(s.Processes[index].PID)]
	}
}

// deleteRecords is slices.DeleteFunc that also frees the memory, unless many records remain for which the next step
// needs it.
func deleteRecords[T any](records []T, isDeleted func(T) bool) []T {
	return freeSpareRecords(slices.DeleteFunc(records, isDeleted))
}

func freeSpareRecords[T any](records []T) []T {
	const maxSpareFactor = 16
	if maxSpareFactor*len(records) > cap(records) {
		return records
	}
	return append([]T(nil), records...)
}
