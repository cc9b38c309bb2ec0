package build

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/kernel"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// followedProcess is one process between two steps. Its times are those of its host.
type followedProcess struct {
	host *followedHost
	// events is nil once the process has been retired.
	events *growing.Reader
	// scanner is nil before the first step and after the end. scan and span are what it has found, without the lists below.
	scanner *scanner
	scan    *processScan
	span    indexfile.Span
	// hasEnded means that all events have been scanned. The scanner remains while others may receive the replies to its requests.
	// scan is nil once the process has been retired.
	hasEnded bool
	// hasLateRequest means that a request belongs to an earlier step.
	hasLateRequest bool
	section        section
	open           openRequests
	positions      []savedPosition
	// lastResumePoint is the last that has a decoder, or nil.
	lastResumePoint *traffic.ResumePoint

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
	// isIdle is the result of isIdleAccess.
	isIdle bool
}

// countMarks returns the number of marks before the first that is not before endTime. Threads can make times go back.
func countMarks(marks []mark, endTime int64) int {
	if count := slices.IndexFunc(marks, func(current mark) bool { return current.time >= endTime }); count >= 0 {
		return count
	}
	return len(marks)
}

func (p *PeriodBuilder) newScanBuilder() *builder {
	operationCount := uint64(8 << 20)
	if p.isShort {
		operationCount = countEvents(p.log.Log)
	}
	b := &builder{
		log: &p.log, options: p.options, source: access.NewSource(&p.log), labels: &labelTable{}, knownLabels: newHashCache(operationCount),
		addresses: &addressTable{}, workers: newWorkers(min(runtime.GOMAXPROCS(0), maxWorkerCount)), kernelState: &kernel.State{},
	}
	b.source.FindPosition = p.findPosition
	b.resolver = traffic.NewGrowingResolver(b.source, p.services, p.hasSeveralHosts, !p.isShort)
	return b
}

func countEvents(log event.Log) (eventCount uint64) {
	for _, process := range log.ListProcesses() {
		eventCount += process.EventCount
	}
	return eventCount
}

// prepareStep takes in the processes that have started, and lets every reader continue up to its horizon.
func (p *PeriodBuilder) prepareStep(ctx context.Context) error {
	b := p.scan
	b.processes = p.log.ListProcesses()
	b.source.AddProcesses()
	for number := len(p.processes); number < len(b.processes); number++ {
		host := p.schedule.hosts[b.processes[number].Script.BootID]
		p.processes = append(p.processes, &followedProcess{host: host, events: p.log.GetReader(number)})
		p.ended = append(p.ended, endedProcess{})
	}
	for _, process := range p.processes {
		if process.events != nil {
			process.events.SetContext(ctx)
			process.events.Horizon, process.events.Floor = p.schedule.getHorizon(process.host), process.host.floor
		}
	}
	b.kernelState.BeginStep(b.newKernelStage())
	if p.isInterrupted {
		return b.resolver.ExtendLog(ctx, func(number int) int64 { return p.processes[number].span.LastTime })
	}
	return b.resolver.ExtendLog(ctx, nil)
}

// scanStep reads every started process up to its horizon.
func (p *PeriodBuilder) scanStep(ctx context.Context) (err error) {
	if err := p.prepareStep(ctx); err != nil {
		return err
	}
	b := p.scan
	b.createStores(math.MaxInt64, historyShardCount, 1)
	defer func() { err = cmp.Or(err, b.freeStores()) }()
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
	p.schedule.markCount += p.countAllMarks() - markCount
	p.history.addOperations(b)
	for _, process := range p.processes {
		if process.scan != nil {
			p.history.paths.takePaths(&process.scan.fileScan)
		}
	}
	return nil
}

func (p *PeriodBuilder) countAllMarks() (count int) {
	for _, process := range p.processes {
		count += len(process.marks)
	}
	return count
}

func (p *PeriodBuilder) startScanner(ctx context.Context, number int) error {
	process := p.processes[number]
	reader, err := p.scan.source.OpenResumable(ctx, number, nil, process.events)
	if err != nil {
		return err
	}
	process.scan = &processScan{}
	process.scanner = &scanner{processScan: process.scan, process: uint32(number), followed: process}
	process.scanner.clock.HostClock = infer.NewLocalClock()
	p.scan.attachScanner(process.scanner, reader,
		traffic.NewDecoder(number, p.scan.processes[number].Script, p.scan.resolver, traffic.Handler{}))
	return nil
}

func (p *PeriodBuilder) scanProcess(ctx context.Context, w *worker, number int) (err error) {
	process := p.processes[number]
	if process.scanner == nil && !process.hasEnded {
		err = p.startScanner(ctx, number)
	}
	s := process.scanner
	if s == nil {
		return err
	}
	s.worker = w
	w.startSection(p.scan.processes[number].EventCount)
	if !process.hasEnded {
		err = s.scanEvents(ctx)
		process.hasEnded = err == nil
	}
	if errors.Is(err, growing.ErrPaused) {
		err = s.kernelScanner.Pause(ctx)
	}
	if err != nil {
		return err
	}
	if process.hasEnded && !s.decoder.EmitLateRequests() {
		process.scanner = nil
	}
	if process.hasLateRequest {
		return fmt.Errorf("a request: %w", growing.ErrChanged)
	}
	process.span, process.requestCount = s.span, s.decoder.GetRequestCount()
	return process.takeLists(p.scan)
}

// takeLists moves the records of a step out of the step's stores.
func (f *followedProcess) takeLists(b *builder) error {
	scan := f.scan
	f.effects, f.lateExits = scan.effects.MoveRecords(b.edgeStore, f.effects), scan.lateExits.MoveRecords(b.edgeStore, f.lateExits)
	scan.effectBase = f.effectBase + uint32(len(f.effects))
	return cmp.Or(b.scanStore.GetError(), b.edgeStore.GetError())
}
