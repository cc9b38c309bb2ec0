package build

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/kernel"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/spill"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// processScan is what the scan keeps of one process, apart from its partitioned records.
type processScan struct {
	// effects is indexed by effect number minus effectBase minus 1.
	effects    spill.List[effectRecord]
	effectBase uint32
	// lateExits lists the accesses whose Exit does not directly follow their Entry.
	lateExits     spill.List[lateExit]
	lastAccess    uint32
	timeSamples   []timeSample
	gaps          []infer.Interval
	usages        map[*traffic.Channel]*channelUsage
	addressUsages map[uint64]*addressUsage
	// placements are those of the reads in transactions of an unknown isolation level.
	placements []infer.Placement
	releases   []infer.Release
	fileScan
}

// effectRecord places an effect between two events of its process.
type effectRecord struct {
	sendAccess, replyAccess uint32 // replyAccess is 0 if there is no reply
	// previous is the effect that precedes it in its request or connection, or 0.
	previous uint32
}

// position orders the entries and exits of a process: the number of entered accesses,
// and below it 0 for the Entry or a rank among the exits that follow it.
type position uint64

const noPosition position = math.MaxUint64

func newPosition(enteredCount, rank uint32) position {
	return position(enteredCount)<<32 | position(rank)
}

func (p position) getEnteredCount() uint32 { return uint32(p >> 32) }

type lateExit struct {
	position position
	access   uint32
}

// scanner reads one process.
type scanner struct {
	*builder
	*processScan
	worker  *worker
	process uint32
	script  *event.Script
	clock   infer.ClockCursor
	reader  *access.Reader
	decoder *traffic.Decoder

	span     indexfile.Span
	exitRank uint32
	// isInGap is true until the first timed event after a gap.
	isInGap bool
	requestScanner
	contactScanner

	kernelScanner *kernel.Scanner
	// followed is nil unless the scan proceeds in steps. failure is then its first error outside addEvent.
	followed *followedProcess
	failure  error
}

func (b *builder) scanProcesses(ctx context.Context) error {
	// Parents precede their children, so a child's descriptor table is usually known by its turn.
	err := b.runParallel(ctx, len(b.processes), func(w *worker, processIndex int) error {
		if err := b.scanProcess(ctx, w, processIndex); err != nil {
			return fmt.Errorf("process %s: %w", b.processes[processIndex].Name, err)
		}
		return nil
	})
	return cmp.Or(err, b.flushScan(ctx))
}

func (b *builder) flushScan(ctx context.Context) error {
	return b.runParallel(ctx, len(b.workers), func(_ *worker, writer int) error {
		b.flushLabels(&b.workers[writer])
		for _, partitions := range []interface{ Flush(int) }{
			b.keys.reads, b.keys.writes, b.tokens.reads, b.tokens.writes, b.opaqueRequests, b.peerTransfers, b.contacts,
			b.sharedFiles.reads, b.sharedFiles.writes, b.lookups,
		} {
			partitions.Flush(writer)
		}
		if b.period == nil {
			b.kernelState.Flush(writer)
		}
		return nil
	})
}

func (b *builder) scanProcess(ctx context.Context, w *worker, processIndex int) error {
	reader, err := b.source.OpenTransient(ctx, processIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	s := b.newScanner(processIndex, &b.scans[processIndex], reader, nil)
	err = s.scanEvents(ctx, w)
	b.metadata.Processes[processIndex].Span = s.span
	return err
}

// newScanner takes a nil followed for the scan of a whole recording.
func (b *builder) newScanner(processIndex int, scan *processScan, reader *access.Reader, followed *followedProcess) *scanner {
	s := &scanner{builder: b, processScan: scan, process: uint32(processIndex), script: b.processes[processIndex].Script, reader: reader, followed: followed}
	s.clock.HostClock = b.getClock(s.process)
	if followed != nil {
		s.clock.HostClock = infer.NewLocalClock()
	}
	s.decoder = traffic.NewDecoder(processIndex, s.script, b.resolver, traffic.Handler{
		OnRequest: s.addRequest, OnClose: s.addConnection, OnServerClose: s.addServerClose,
		OnExcessCheck: func(path string, device, inode uint64, entry *event.Event) {
			s.kernelScanner.AddExcessCheck(path, device, inode, entry)
		},
	})
	s.kernelScanner = b.kernelState.NewScanner(processIndex, kernel.Source{
		Reader: reader, Decoder: s.decoder, HasSeveralHosts: b.resolver.HasSeveralHosts(),
		IsRetained: followed != nil, OnAnnouncedReceive: s.checkFollowedPoll,
	})
	reader.GetTable().OnRelease = func(description *descriptor.Description) {
		s.decoder.Release(description, reader.GetLastEntry())
		s.kernelScanner.Release(description)
		s.addCloseContact(description)
	}
	return s
}

// scanEvents reads to the end of the process, or up to an error of its reader, after which it can be called again.
func (s *scanner) scanEvents(ctx context.Context, w *worker) error {
	s.worker, s.kernelScanner.Worker = w, w.index
	for table := s.reader.GetTable(); ; {
		current, made, err := s.reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			return s.finishProcess(ctx)
		} else if err != nil {
			return err
		}
		if current.Kind != event.KindInput {
			err = s.addEvent(ctx, current, made)
		}
		if err == nil {
			err = s.kernelScanner.AddEvent(ctx, current, made)
		}
		if err == nil {
			err = s.decoder.AddEvent(ctx, current, made, table)
		}
		if err != nil {
			return err
		}
	}
}

func (s *scanner) addEvent(ctx context.Context, current *event.Event, made *access.Access) error {
	if current.Time != 0 {
		if s.span.LastTime = current.Time; s.span.FirstTime == 0 {
			s.span.FirstTime = current.Time
		}
		if s.isInGap {
			s.gaps[len(s.gaps)-1].End, _ = s.clock.ConvertTime(current.Time)
			s.isInGap = false
		}
	}
	if made != nil {
		s.addSocketContacts(current, made)
	}
	if made != nil && s.followed != nil {
		s.addMark(current, made)
	}
	switch {
	case current.Kind == event.KindGap:
		s.addGap(current)
	case made == nil:
	case current.Kind == event.KindEntry:
		if count := max(current.Access, uint64(s.effectBase)+uint64(s.effects.GetCount())); count > s.maxAccessNumber {
			return fmt.Errorf("a count of %d accesses or requests exceeds the limit of %d for one process; restart such a script more often", count, s.maxAccessNumber)
		}
		if current.Access <= uint64(s.lastAccess) {
			return fmt.Errorf("access number %d follows %d: expected ascending numbers", current.Access, s.lastAccess)
		}
		s.lastAccess, s.exitRank = uint32(current.Access), 0
		if s.lastAccess&(s.sampleInterval-1) == 0 {
			s.addTimeSample(s.lastAccess - 1)
		}
		if current.Access%(1<<16) == 0 {
			return ctx.Err()
		}
	default:
		if s.exitRank++; s.exitRank > 1 || current.Access != uint64(s.lastAccess) {
			s.lateExits.Append(s.edgeStore, lateExit{newPosition(s.lastAccess, s.exitRank), uint32(current.Access)})
		}
	}
	return nil
}

func (s *scanner) addTimeSample(enteredCount uint32) {
	common, _ := s.clock.ConvertTime(s.span.LastTime)
	s.timeSamples = append(s.timeSamples, timeSample{common, enteredCount})
}

func (s *scanner) addGap(current *event.Event) {
	if gap, _ := event.FindGap(current, 0); gap.Kind == event.GapUnverified {
		return
	}
	lost := infer.Interval{Start: -infer.NoEnd, End: infer.NoEnd}
	if s.span.LastTime != 0 {
		lost.Start, _ = s.clock.ConvertTime(s.span.LastTime)
	}
	s.gaps, s.isInGap = append(s.gaps, lost), true
	for _, interrupted := range s.reader.ListPending() {
		s.markUnfinished(interrupted)
	}
	s.kernelScanner.AddGap()
}

// markUnfinished says that an access has no Exit. A later record for it takes precedence.
func (s *scanner) markUnfinished(unfinished *access.Access) {
	s.lateExits.Append(s.edgeStore, lateExit{noPosition, uint32(unfinished.GetNumber())})
}

func (s *scanner) finishProcess(ctx context.Context) error {
	for _, unfinished := range s.reader.ListPending() {
		s.markUnfinished(unfinished)
	}
	if err := s.kernelScanner.EndProcess(ctx, !growing.IsRunning(&s.processes[s.process])); err != nil {
		return err
	}
	err := s.decoder.Close(ctx, s.reader.ListPending(), s.reader.GetTable())
	s.addTimeSample(s.lastAccess)
	s.kernelScanner.Close()
	s.effects.Flush(s.edgeStore)
	s.lateExits.Flush(s.edgeStore)
	return err
}
