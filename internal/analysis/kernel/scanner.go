package kernel

import (
	"context"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// Source is the reading of one process that a Scanner follows.
type Source struct {
	Reader  *access.Reader
	Decoder *traffic.Decoder
	// HasSeveralHosts is traffic.Resolver.HasSeveralHosts.
	HasSeveralHosts bool
	// OnAnnouncedReceive gets the number of a poll, or 0, when the accept or the datagram appears that shows the source of the edge to it.
	OnAnnouncedReceive func(pollAccess uint32)
}

// Scanner collects the evidence of one process. The scanners of different processes may run concurrently.
type Scanner struct {
	*step `snapshot:"-"`
	*processScan
	source  Source         `snapshot:"-"`
	reader  *access.Reader `snapshot:"-"`
	script  *event.Script  `snapshot:"-"`
	process uint32
	hasGap  bool
	// lastForkAccess is the number of the last access that created a child, and lastGapAccess that of the last one before a gap.
	lastForkAccess, lastGapAccess uint64
	// pendingSends and pendingPolls are set by Pause.
	pendingSends []pendingSend
	pendingPolls []datagram

	fileScanner
	lookupScanner
	callbackScanner
	transfers transferScanner
	semaphoreScanner
}

// OpenScanner returns the only Scanner of the process at that index of Stage.Processes. In a restored State, that continues.
func (s *State) OpenScanner(processIndex int, source Source) *Scanner {
	if s.scans[processIndex] == nil {
		scan := &processScan{}
		s.scans[processIndex], scan.scanner = scan, &Scanner{processScan: scan, process: uint32(processIndex)}
	}
	scanner := s.scans[processIndex].scanner
	scanner.step, scanner.source, scanner.reader, scanner.script = &s.step, source, source.Reader, s.Processes[processIndex].Script
	return scanner
}

// AddEvent takes each result of access.Reader.ReadEvent, before the decoder does.
func (s *Scanner) AddEvent(ctx context.Context, current *event.Event, scanned *access.Access) error {
	if current.Kind == event.KindInput {
		s.addInput(current)
		return nil
	}
	if current.Time != 0 {
		s.span.lastTime = current.Time
		if s.span.firstTime == 0 {
			s.span.firstTime = current.Time
			s.addInheritedTerminals()
		}
	}
	switch {
	case scanned == nil:
	case current.Kind == event.KindEntry:
		s.addEntry(current)
	default:
		return s.addAccess(ctx, scanned)
	}
	return nil
}

func (s *Scanner) addInput(input *event.Event) {
	if input.Call == unix.SYS_CLOCK_GETTIME { // most inputs are
		return
	}
	for _, matcher := range &matchers {
		matcher.ScanInput(s, input)
	}
}

func (s *Scanner) addEntry(entry *event.Event) {
	s.lastEntry = accessTime{entry.Time, s.process, uint32(entry.Access)}
	s.lifecycle.addInputChecks(s.lastEntry)
	s.addValueReads(s.lastEntry)
	s.addPendingChecks(s.lastEntry)
	if len(s.checkedOutputs) > 0 {
		s.addOutputRelays(s.lastEntry)
	}
	if entry.Call.IsFork() && entry.Arguments[0]&unix.CLONE_THREAD == 0 {
		s.lastForkAccess = entry.Access
	}
}

func (s *Scanner) addAccess(ctx context.Context, scanned *access.Access) error {
	for _, matcher := range &matchers {
		if err := matcher.Scan(ctx, s, scanned); err != nil {
			return err
		}
	}
	return nil
}

// AddGap says that events are lost after the last one.
func (s *Scanner) AddGap() {
	s.hasGap, s.lastGapAccess = true, uint64(s.lastEntry.access)
	s.markTransferGap()
}

// Release implements descriptor.Table.OnRelease.
func (s *Scanner) Release(description *descriptor.Description) {
	s.releaseFile(description, s.reader.GetLastEntry())
	s.releaseEndpoint(description, s.reader.GetLastEntry())
}

// EndProcess follows the last event, before the descriptors are released.
func (s *Scanner) EndProcess(ctx context.Context) error {
	for _, unfinished := range s.reader.ListPending() {
		if err := s.addAccess(ctx, unfinished); err != nil {
			return err
		}
	}
	s.lifecycle.hasEnded = true
	s.undoSemaphoreChanges()
	s.addAbandonedLocks()
	return nil
}

// Close follows the release of the descriptors.
func (s *Scanner) Close() {
	if closed := s.closedClients; closed != nil {
		closed.templateIndexes = nil
	}
	s.scanner = nil
}

// Pause follows the last event of a step if the process goes on. It notes the evidence of the accesses whose outcome is open.
func (s *Scanner) Pause(ctx context.Context) (err error) {
	s.pendingPolls = s.listPendingPolls()
	s.pendingSends, err = s.listPendingSends(ctx)
	return err
}
