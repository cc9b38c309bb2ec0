package build

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// An index is built in periods of time, so that a store can extend it while the run goes on. A build from the sealed
// recording takes the same steps, and has the same result. A short recording has one step and one period.
//
//	schedule.go   A step scans every process up to a margin past the next boundary (period_scan.go).
//	history.go    Its operations join what is left of earlier ones. So does the evidence of package kernel.
//	period.go     If enough has accumulated, the other stages run on that and on the open requests (open_requests.go).
//	cut.go        The boundary moves to where no edge leads backward, and the period keeps the edges that it owns (extent.go).
//	graph.go      Its edges are compiled, swept and written beside the next step.
//	merge.go      The period's blocks join the file, and what cannot matter to later periods is dropped (compaction.go).
//
// A boundary is one instant on every host. Replay enters no event of a period before it has entered all accesses of
// the earlier ones, so the order log of a period needs no edge from another, and numbers accesses from the period's start.
// No period is ever written again: later evidence is an amendment in the metadata, which applies when an edge is read.

// PeriodOptions set how a recording is divided. Tests lower them. The zero value selects the defaults.
type PeriodOptions struct {
	// Step is the time after which a period ends if it has MinEventCount events, and Margin how far the scan reads past
	// that at most.
	Step, Margin time.Duration
	// MinEventCount is the least number of entries and exits in a period, except in the last.
	MinEventCount int
	// MinRunEventCount is the least number of events in a recording that has several steps.
	MinRunEventCount uint64
	// StepEventCount, if positive, is the number of entries and exits from which a period ends sooner. A step then takes
	// at most Margin, so that a sudden burst cannot fill the memory.
	StepEventCount int
	// MaxWholeOperationCount, if positive, replaces maxWholeOperationCount.
	MaxWholeOperationCount int
}

// DefaultPeriods are the options that the zero value selects.
var DefaultPeriods = PeriodOptions{
	Step: 16 * time.Second, Margin: 4 * time.Second, MinEventCount: 512 << 10, MinRunEventCount: 4 << 20, StepEventCount: 3 << 20,
}

const (
	// endlessStep is the only step of a short recording.
	endlessStep = int64(1) << 60
	// maxRetryCount is the number of steps by which an edge across the boundary can put off the end of a period.
	maxRetryCount = 4
	// maxUnalignedEventCount is the size up to which a period grows while some clock is unknown. It then ends by the estimated offsets.
	maxUnalignedEventCount = 32 << 20
)

// PeriodBuilder writes the index of each of the successive recordings of a run. It implements recording.FileBuilder.
type PeriodBuilder struct {
	options  *Options
	limits   PeriodOptions
	services []traffic.Service
	file     *indexfile.BlockFile
	// listedFirstTimes is nil unless the current recording is an event.ScannableLog.
	listedFirstTimes []int64
	// onStable may be nil.
	onStable func(context.Context) error
	// write is nil between two calls.
	write *graphWrite
	// No graph is sent before the period nextSentPeriod, or while isFinishing, when a command is waiting.
	nextSentPeriod int
	isFinishing    bool
	*periodState
}

// periodState is what one step leaves to the next.
type periodState struct {
	log growing.Log `snapshot:"shared"`
	// scan has the state that the scanners share. Its processes are numbered as in log.
	scan      *builder `snapshot:"-"`
	schedule  schedule
	processes []*followedProcess
	// ended is indexed like processes.
	ended   []endedProcess
	history history
	merged  mergedIndex
	// stableSize is the size of the blocks of the complete periods.
	stableSize int64
	// retryCount is the number of steps in a row at which a period could not end.
	retryCount int
	// isShort means that the recording has one step. hasSeveralHosts decides the names of local channels.
	isShort, hasSeveralHosts bool
	// isInterrupted means that the current step has been scanned up to the end of a recording.
	isInterrupted bool
}

// NewPeriodBuilder returns a builder that writes to an empty file. options.CacheDirectory is for temporary files.
func NewPeriodBuilder(options Options, file *os.File) (*PeriodBuilder, error) {
	services, err := options.Config.ListServices()
	return newPeriodBuilder(&options, services, &indexfile.BlockFile{File: file}), err
}

func newPeriodBuilder(options *Options, services []traffic.Service, file *indexfile.BlockFile) *PeriodBuilder {
	options.MemoryBudget = cmp.Or(options.MemoryBudget, defaultMemoryBudget)
	return &PeriodBuilder{
		options: options, limits: cmp.Or(options.Periods, DefaultPeriods), services: services, file: file,
		periodState: &periodState{},
	}
}

// WriteIndex writes the blocks of the index of log to an empty file, and returns its metadata.
func WriteIndex(
	ctx context.Context, log event.Log, options *Options, services []traffic.Service, file *indexfile.BlockFile,
) (*indexfile.Metadata, error) {
	builder := newPeriodBuilder(options, services, file)
	defer builder.Close()
	if scannable, isScannable := log.(event.ScannableLog); isScannable {
		defer scannable.BeginScan()()
	}
	return builder.finishIndex(ctx, ctx, log)
}

// Extend builds the periods that later events cannot change.
func (p *PeriodBuilder) Extend(ctx context.Context, log event.Log) error {
	_, err := p.ExtendUntil(ctx, log, time.Time{})
	return err
}

// ExtendUntil is Extend, except that it returns soon after deadline, having done at least one step.
// backlog is then how much of the run it has left, and otherwise 0.
func (p *PeriodBuilder) ExtendUntil(
	ctx context.Context, log event.Log, deadline time.Time,
) (backlog time.Duration, err error) {
	isDone, err := p.runSteps(ctx, log, false, deadline)
	if err = cmp.Or(err, p.awaitWrite(ctx)); isDone || err != nil || !p.isStepSaved() {
		return 0, err
	}
	return max(p.measureBacklog(), time.Nanosecond), nil
}

// measureBacklog returns how much of the current recording follows the horizon.
func (p *PeriodBuilder) measureBacklog() (backlog time.Duration) {
	for _, host := range p.schedule.hosts {
		if samples := p.log.ListClockSamples(host.bootID); len(samples) > 0 {
			backlog = max(backlog, time.Duration(samples[len(samples)-1].Monotonic-p.schedule.getHorizon(host)))
		}
	}
	return backlog
}

// Finish writes the rest of the index of log.
func (p *PeriodBuilder) Finish(ctx context.Context, log event.Log) (size int64, err error) {
	return p.FinishWhile(ctx, ctx, log)
}

// FinishWhile is Finish, except that it returns growing.ErrInterrupted if needed, a child of ctx, ends before the last
// period is complete. The builder then continues with a later recording as it does after Finish.
func (p *PeriodBuilder) FinishWhile(ctx, needed context.Context, log event.Log) (size int64, err error) {
	root, err := p.finishIndex(ctx, needed, log)
	if err == nil {
		err = p.file.WriteFooter(root)
	}
	return p.file.Size.Load(), err
}

// GetStableSize returns the size of the blocks of the complete periods.
func (p *PeriodBuilder) GetStableSize() int64 { return p.stableSize }

// SetStableHandler sets a function that is called after each complete period.
func (p *PeriodBuilder) SetStableHandler(handle func(context.Context) error) { p.onStable = handle }

// Close releases the readers.
func (p *PeriodBuilder) Close() { p.log.Close() }

func (p *PeriodBuilder) resetState(isShort bool) {
	p.Close()
	p.periodState = &periodState{isShort: isShort}
}

// finishIndex scans the rest of log and builds its last period, which leaves the state as it is.
func (p *PeriodBuilder) finishIndex(ctx, needed context.Context, log event.Log) (*indexfile.Metadata, error) {
	if countEvents(log) < p.limits.MinRunEventCount {
		p.resetState(true)
		defer p.resetState(false)
	}
	if _, err := p.runSteps(ctx, log, true, time.Time{}); err != nil {
		return nil, cmp.Or(err, p.awaitWrite(ctx))
	}
	last := p.newPeriod(true)
	defer last.freeStores() //nolint:errcheck // the stages report the errors of the stores
	err := last.inferPeriod(needed)
	if err := p.awaitWrite(ctx); err != nil {
		return nil, err
	}
	if err == nil {
		err = last.detachGraph()
	}
	if err == nil {
		err = last.writeGraph(needed)
	}
	switch {
	case err == nil:
		return p.merged.buildMetadata(last)
	case ctx.Err() == nil && errors.Is(err, context.Canceled):
		return nil, growing.ErrInterrupted
	default:
		return nil, err
	}
}

// runSteps continues with a later recording. If isFinal it scans all of that. A zero deadline is none.
// The caller calls awaitWrite.
func (p *PeriodBuilder) runSteps(
	ctx context.Context, log event.Log, isFinal bool, deadline time.Time,
) (isDone bool, err error) {
	p.isFinishing, err = isFinal, p.advanceLog(log)
	if err == nil {
		p.file.TruncateBlocks(p.stableSize)
	}
	p.listedFirstTimes = nil
	if scannable, isScannable := log.(event.ScannableLog); isScannable {
		p.listedFirstTimes = scannable.ListFirstTimes(ctx)
	}
	for isLate := false; err == nil && !isDone && !isLate; isLate = p.isLate(deadline) {
		isDone, err = p.runStep(ctx, isFinal)
	}
	return isDone, err
}

// isLate puts a deadline off while a graph is being written, since waiting for that would leave most cores idle.
func (p *PeriodBuilder) isLate(deadline time.Time) bool {
	const maxDelay = 10 * time.Second
	if deadline.IsZero() {
		return false
	} else if p.write != nil {
		select {
		case <-p.write.isDone:
		default:
			deadline = deadline.Add(maxDelay)
		}
	}
	return time.Now().After(deadline)
}

func (p *PeriodBuilder) advanceLog(log event.Log) error {
	processes := log.ListProcesses()
	if len(processes) > maxProcessCount {
		return fmt.Errorf("the recording has %d processes, and the causal index holds at most %d", len(processes), maxProcessCount)
	}
	if err := p.log.Advance(log); err != nil {
		return err
	}
	hasSeveralHosts := slices.ContainsFunc(processes, func(process event.Process) bool {
		return process.Script.Host != processes[0].Script.Host
	})
	if p.scan == nil {
		p.hasSeveralHosts = hasSeveralHosts
		p.scan, p.schedule = p.newScanBuilder(), p.newSchedule()
	}
	if hasSeveralHosts != p.hasSeveralHosts {
		return fmt.Errorf("a second host: %w", growing.ErrChanged)
	}
	return cmp.Or(p.schedule.checkSamples(log), p.merged.checkOrder(&p.log))
}

// runStep reports whether the recording has no further step, or none that is certain to be complete.
func (p *PeriodBuilder) runStep(ctx context.Context, isFinal bool) (isDone bool, err error) {
	if !isFinal && !p.isStepSaved() {
		return true, nil
	}
	distance, err := p.startProcesses(ctx)
	if err != nil || !isFinal && !p.isStepSaved() {
		return true, err
	}
	if p.options.OnStage != nil {
		p.options.OnStage("scan")
	}
	if err := p.scanStep(ctx); err != nil {
		return true, fmt.Errorf("build the causal index: %w", err)
	}
	for _, process := range p.processes {
		if process.events != nil && process.events.IsAtHorizon() {
			distance = min(distance, uint64(process.events.GetNextTime()-process.events.Horizon))
		}
	}
	p.isInterrupted = distance == noDistance
	if p.isInterrupted {
		return true, nil
	}
	eventCount, continuingCount := 0, 0
	for _, process := range p.processes {
		count := countMarks(process.marks, process.host.boundary+p.schedule.stepDuration)
		if eventCount += count; count > 0 && count < len(process.marks) {
			continuingCount++
		}
	}
	if !p.isPeriodDue(eventCount, continuingCount) {
		err := p.finishStep(nil)
		if eventCount < max(p.limits.MinEventCount, 1) {
			p.schedule.skipEmptySteps(distance)
		}
		return false, err
	}
	boundaries, err := p.tryPeriod(ctx, eventCount)
	if err != nil {
		return true, err
	}
	return false, p.finishStep(boundaries)
}

// tryPeriod ends a period of eventCount events at the end of the current step, unless something is in the way.
// It returns the end of the step on each host, at one instant of the common clock, or nil.
func (p *PeriodBuilder) tryPeriod(ctx context.Context, eventCount int) (map[string]int64, error) {
	current := p.newPeriod(false)
	defer func() {
		if p.write == nil || p.write.period != current {
			_ = current.freeStores() // the stages report the errors of the stores
		}
	}()
	if !current.areClocksKnown() && eventCount < maxUnalignedEventCount {
		return nil, nil
	}
	stepEnds := maps.Clone(current.boundaries)
	current.setReach()
	if err := current.inferPeriod(ctx); err != nil {
		return nil, err
	}
	if current.hasBackwardEdge && p.retryCount < maxRetryCount {
		p.retryCount++
		return nil, nil
	}
	if err := cmp.Or(current.detachGraph(), p.awaitPreviousWrite(ctx)); err != nil {
		return nil, err
	}
	p.merged.beginPeriod(current)
	p.retryCount = 0
	isLarge := current.isLargeGraph()
	p.startWrite(ctx, current)
	if current.compactState(); !isLarge {
		return stepEnds, p.awaitWrite(ctx)
	}
	return stepEnds, nil
}
