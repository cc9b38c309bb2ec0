package build

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sort"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/kernel"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// followedProcess is one process between two steps. Its times are those of its host.
type followedProcess struct {
	host   *followedHost
	events *growing.Reader
	// scanner is nil before the first step and after the end. scan and span are what it has found, without the lists below.
	scanner *scanner
	scan    *processScan
	span    indexfile.Span

	// marks are the entries and exits after the last period.
	marks []mark
	// effects are numbered from effectBase+1.
	effects      []effectRecord
	effectBase   uint32
	lateExits    []lateExit
	requestCount uint32
	// previous is where the last period ended, and ownedRequestCount the number of requests that it has seen.
	previous          boundary
	ownedRequestCount uint32
}

// mark is an Entry or Exit.
type mark struct {
	time   int64
	access uint32
	isExit bool
}

// countMarks returns the number of marks before the first that is not before endTime. Threads can make times go back.
func (f *followedProcess) countMarks(endTime int64) int {
	if count := slices.IndexFunc(f.marks, func(current mark) bool { return current.time >= endTime }); count >= 0 {
		return count
	}
	return len(f.marks)
}

func (p *PeriodBuilder) newScanBuilder(hasSeveralHosts bool) *builder {
	const cachedLabelCount = 8 << 20
	b := &builder{
		log: &p.log, options: p.options, source: access.NewSource(&p.log), labels: &labelTable{}, knownLabels: newHashCache(cachedLabelCount),
		workers: newWorkers(min(runtime.GOMAXPROCS(0), maxWorkerCount)), maxAccessNumber: math.MaxUint32 - 1, kernelState: &kernel.State{},
	}
	b.resolver = traffic.NewGrowingResolver(b.source, p.services, hasSeveralHosts)
	return b
}

// scanStep reads every started process up to its horizon.
func (p *PeriodBuilder) scanStep(ctx context.Context) (err error) {
	b := p.scan
	b.processes = p.log.ListProcesses()
	if len(b.processes) > maxProcessCount {
		return newWholeRunError("it has %d processes", len(b.processes))
	}
	b.source.AddProcesses()
	b.resolver.AddProcesses()
	for number := len(p.processes); number < len(b.processes); number++ {
		host := p.schedule.hosts[b.processes[number].Script.BootID]
		p.processes = append(p.processes, &followedProcess{host: host, events: p.log.GetReader(number)})
	}
	b.createStores(math.MaxInt64, historyShardCount, 1)
	defer func() { err = cmp.Or(err, b.freeStores()) }()
	b.kernelState.BeginStep(b.newKernelStage())
	defer b.kernelState.Free()
	markCount := p.countAllMarks()
	err = b.runParallel(ctx, len(p.processes), func(w *worker, number int) error {
		if err := p.scanProcess(ctx, w, number); err != nil {
			return fmt.Errorf("process %s: %w", b.processes[number].Name, err)
		}
		return nil
	})
	if err = cmp.Or(err, b.flushScan(ctx)); err != nil {
		return err
	}
	if b.resolver.HasMissedScript() {
		return newWholeRunError("a Redis script is called before its text is known")
	}
	p.schedule.hasEvents = p.schedule.hasEvents || p.countAllMarks() > markCount
	p.history.addOperations(b, p.processes)
	b.kernelState.Retain()
	p.mergeFileScans()
	return nil
}

// mergeFileScans moves the paths of the processes that have ended to the first such process of their host, since most of them repeat.
func (p *PeriodBuilder) mergeFileScans() {
	byHost := map[string]*fileScan{}
	for number, process := range p.processes {
		if process.scanner != nil || process.scan.lookupPaths == nil {
			continue
		}
		host := p.scan.processes[number].Script.Host
		if first := byHost[host]; first == nil {
			byHost[host] = &process.scan.fileScan
		} else {
			maps.Copy(first.lookupPaths, process.scan.lookupPaths)
			maps.Copy(first.changedNames, process.scan.changedNames)
			process.scan.fileScan = fileScan{}
		}
	}
}

func (p *PeriodBuilder) countAllMarks() (count int) {
	for _, process := range p.processes {
		count += len(process.marks)
	}
	return count
}

func (p *PeriodBuilder) scanProcess(ctx context.Context, w *worker, number int) error {
	process := p.processes[number]
	process.events.SetContext(ctx)
	process.events.Horizon, process.events.Floor = p.getHorizon(process.host.boundary), process.host.floor
	if process.scan == nil {
		reader, err := p.scan.source.OpenResumable(ctx, number, process.events)
		if err != nil {
			return err
		}
		process.scan = &processScan{}
		process.scanner = p.scan.newScanner(number, process.scan, reader, process)
	}
	s := process.scanner
	if s == nil {
		return nil
	}
	err := s.scanEvents(ctx, w)
	if err != nil && !errors.Is(err, growing.ErrPaused) {
		return err
	}
	if process.span, process.requestCount = s.span, s.decoder.GetRequestCount(); err == nil {
		process.scanner = nil
	}
	s.kernelScanner.Retain()
	return cmp.Or(s.failure, process.takeLists(p.scan))
}

// addMark takes an Entry or Exit.
func (s *scanner) addMark(current *event.Event, made *access.Access) {
	s.followed.marks = append(s.followed.marks, mark{current.Time, uint32(current.Access), current.Kind == event.KindExit})
	switch host := s.followed.host; {
	case s.failure != nil:
	case current.Time < host.boundary && host.floor != math.MinInt64:
		s.failure = newWholeRunError("the time of access %d goes back by more than the margin", current.Access)
	case current.Kind == event.KindEntry && traffic.IsSharedUse(made), traffic.PassesConnection(current, made, s.reader.GetTable()):
		s.failure = newWholeRunError("access %d uses a connection or a lock that processes share", current.Access)
	}
}

// checkFollowedRequest fails if a request belongs to an earlier step.
func (s *scanner) checkFollowedRequest(request *traffic.Request) {
	switch reply := &request.Reply.Last; {
	case s.failure != nil:
	case s.followed.events.IsLate():
		s.failure = fmt.Errorf("request %d: %w", request.ID.Number, growing.ErrChanged)
	case reply.Access != 0 && s.followed.previous.hasExited(uint32(reply.Access)) && !request.Connection.Endpoint.IsDatagram && len(request.Operations) > 0:
		s.failure = newWholeRunError("request %d is decoded after the period of its reply", request.ID.Number)
	}
}

// checkFollowedPoll fails if a period has ended without the accept or the datagram that shows the source of the edge to a poll.
func (s *scanner) checkFollowedPoll(pollAccess uint32) {
	if s.followed != nil && s.failure == nil && pollAccess != 0 && s.followed.previous.hasExited(pollAccess) {
		s.failure = newWholeRunError("what access %d announced is taken after its period", pollAccess)
	}
}

// takeLists moves the records of a step out of the step's stores.
func (f *followedProcess) takeLists(b *builder) error {
	scan := f.scan
	f.effects, f.lateExits = scan.effects.MoveRecords(b.edgeStore, f.effects), scan.lateExits.MoveRecords(b.edgeStore, f.lateExits)
	scan.effectBase, scan.timeSamples = f.effectBase+uint32(len(f.effects)), nil
	return cmp.Or(b.scanStore.GetError(), b.edgeStore.GetError())
}

// copyUsages returns the usages that the process would have if its connections were closed now.
func (f *followedProcess) copyUsages() (map[*traffic.Channel]*channelUsage, map[uint64]*addressUsage) {
	if f.scanner == nil {
		return f.scan.usages, f.scan.addressUsages
	}
	probe := scanner{processScan: &processScan{usages: map[*traffic.Channel]*channelUsage{}, addressUsages: map[uint64]*addressUsage{}}}
	for channel, usage := range f.scan.usages {
		probe.usages[channel] = &channelUsage{slices.Clone(usage.endpoints), usage.connectionCount, usage.requestCount, maps.Clone(usage.statistics)}
	}
	for id, usage := range f.scan.addressUsages {
		probe.addressUsages[id] = new(*usage)
	}
	f.scanner.decoder.VisitOpenConnections(func(open *traffic.Connection, statistics decode.Statistics) {
		closed := *open
		closed.Statistics = statistics
		if state := f.scanner.connections[open]; state != nil {
			probe.connections = map[*traffic.Connection]*connectionState{&closed: {usage: probe.addressUsages[state.addressID]}}
		}
		probe.addConnection(&closed)
	})
	return probe.usages, probe.addressUsages
}

// hasBlockedSend reports whether a send that was entered before endTime has not exited by the horizon. Its
// receiver may have its bytes already.
func (f *followedProcess) hasBlockedSend(endTime int64) bool {
	return f.scanner != nil && slices.ContainsFunc(f.scanner.reader.ListPending(), func(made *access.Access) bool {
		isLost := sort.Search(len(f.scan.gaps), func(index int) bool { return f.scan.gaps[index].Start >= made.Entry.Time }) < len(f.scan.gaps)
		return made.IsSend() && made.Entry.Time < endTime && !isLost
	})
}
