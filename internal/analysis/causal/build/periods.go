package build

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// The index of a long run is built in periods of time, so that a store can extend it while the run goes on. A
// build from the whole recording takes the same steps, and has the same result.
//
//	schedule.go   A step scans every process up to a margin past the next boundary (period_scan.go).
//	history.go    Its operations join what is left of earlier ones. So does the evidence of package kernel.
//	period.go     If enough has accumulated, the other stages run on that, and keep the edges that the period owns (extent.go).
//	merge.go      The period's blocks join the file, and what cannot matter to later periods is dropped.
//
// A boundary is one instant on every host. Replay enters no event of a period before it has entered all accesses of
// the earlier ones, so the order log of a period needs no edge from another, and numbers accesses from the period's start.
//
// Whatever would make the periods wrong, such as evidence against an earlier period's grades, is errNeedsWholeRun. The
// recording then gets the index that a short one has.

// PeriodOptions set how a recording is divided. Tests lower them. The zero value selects the defaults.
type PeriodOptions struct {
	// Step is the time between the instants at which a period can end, and Margin how far the scan reads past one.
	Step, Margin time.Duration
	// MinEventCount is the least number of entries and exits in a period, except in the last.
	MinEventCount int
	// MinRunEventCount is the least number of events in a recording that is divided.
	MinRunEventCount uint64
}

var defaultPeriods = PeriodOptions{Step: 16 * time.Second, Margin: 4 * time.Second, MinEventCount: 512 << 10, MinRunEventCount: 4 << 20}

var errNeedsWholeRun = errors.New("the run cannot be indexed in periods")

func newWholeRunError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errNeedsWholeRun, fmt.Sprintf(format, arguments...))
}

// PeriodBuilder writes the index of each of the successive recordings of a run. It implements recording.FileBuilder.
type PeriodBuilder struct {
	options  *Options
	limits   PeriodOptions
	services []traffic.Service
	file     *indexfile.BlockFile
	// stableSize is the size of the blocks of the complete periods.
	stableSize int64
	// failure is the errNeedsWholeRun after which the other fields are gone.
	failure error
	*periodState
}

// periodState is what one step leaves to the next.
type periodState struct {
	log growing.Log
	// assumptions are those about the whole recording on which the steps so far rely.
	assumptions assumptions
	// scan has the state that the scanners share. Its processes are numbered as in log.
	scan      *builder
	processes []*followedProcess
	schedule  schedule
	history   history
	merged    mergedIndex
	// retryCount is the number of steps in a row at which a period could not end.
	retryCount int
}

type assumptions struct {
	hasSeveralHosts bool
	// hasMissingProcess means that a process has ended without a saved event, so that anything may have happened at any time.
	hasMissingProcess bool
}

func findAssumptions(processes []event.Process) (found assumptions) {
	for index := range processes {
		process := &processes[index]
		found.hasSeveralHosts = found.hasSeveralHosts || process.Script.Host != processes[0].Script.Host
		found.hasMissingProcess = found.hasMissingProcess || process.AccessCount == 0 && slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool {
			return gap.Kind != event.GapUnverified && gap.Kind != event.GapStillRunning && gap.AccessCount != 0
		})
	}
	return found
}

// NewPeriodBuilder returns a builder that writes to an empty file. options.CacheDirectory is for temporary files.
func NewPeriodBuilder(options Options, file *os.File) (*PeriodBuilder, error) {
	services, err := options.Config.ListServices()
	return newPeriodBuilder(&options, services, &indexfile.BlockFile{File: file}), err
}

func newPeriodBuilder(options *Options, services []traffic.Service, file *indexfile.BlockFile) *PeriodBuilder {
	return &PeriodBuilder{options: options, limits: cmp.Or(options.Periods, defaultPeriods), services: services, file: file, periodState: &periodState{}}
}

// getMaxEventCount returns the number of events of a step that fit in memory, as those of a period must.
func (p *PeriodBuilder) getMaxEventCount() int64 {
	const budgetFactor, bytesPerEvent = 16, 128
	return budgetFactor * cmp.Or(p.options.MemoryBudget, defaultMemoryBudget) / bytesPerEvent
}

// isLong reports whether log has enough events, over enough time, to be divided.
func (p *PeriodBuilder) isLong(log event.Log) bool {
	var eventCount, savedCount uint64
	var duration time.Duration
	for _, process := range log.ListProcesses() {
		eventCount, savedCount = eventCount+process.EventCount, savedCount+2*process.AccessCount
		if samples := log.ListClockSamples(process.Script.BootID); len(samples) > 0 {
			duration = max(duration, time.Duration(samples[len(samples)-1].Monotonic-samples[0].Monotonic))
		}
	}
	return eventCount >= p.limits.MinRunEventCount && duration > p.limits.Step+p.limits.Margin && savedCount/uint64(duration/p.limits.Step) <= uint64(p.getMaxEventCount())
}

// WriteIndex writes the blocks of the index of log to an empty file, and returns its metadata.
func WriteIndex(ctx context.Context, log event.Log, options *Options, services []traffic.Service, resolver *traffic.Resolver, file *indexfile.BlockFile) (*indexfile.Metadata, error) {
	builder := newPeriodBuilder(options, services, file)
	if builder.isLong(log) {
		root, err := builder.runSteps(ctx, log, true)
		if builder.Close(); !errors.Is(err, errNeedsWholeRun) {
			return root, err
		}
		file.TruncateBlocks(0)
	}
	return buildWholeIndex(ctx, log, options, resolver, file)
}

// Extend builds the periods that later events cannot change.
func (p *PeriodBuilder) Extend(ctx context.Context, log event.Log) error {
	if p.failure != nil {
		return nil
	}
	if _, err := p.runSteps(ctx, log, false); !errors.Is(err, errNeedsWholeRun) {
		return err
	}
	return nil
}

// Finish writes the rest of the index of log. It declines to start from the beginning for a run that is going on,
// since each command on such a run has a recording of its own.
func (p *PeriodBuilder) Finish(ctx context.Context, log event.Log) (size int64, err error) {
	var root *indexfile.Metadata
	isLong := p.isLong(log)
	if isLong && p.failure == nil {
		root, err = p.runSteps(ctx, log, true)
	}
	if root == nil && (err == nil || errors.Is(err, errNeedsWholeRun)) {
		if isLong && slices.ContainsFunc(log.ListProcesses(), func(process event.Process) bool { return growing.IsRunning(&process) }) {
			return 0, fmt.Errorf("%w: %w", growing.ErrDeclined, cmp.Or(err, p.failure))
		}
		isCertain, resolver := isLong && p.failure == nil, traffic.NewResolver(access.NewSource(log), p.services)
		p.Close()
		p.periodState, p.stableSize = &periodState{}, 0
		if p.file.TruncateBlocks(0); isCertain { // the last period has failed
			root, err = buildWholeIndex(ctx, log, p.options, resolver, p.file)
		} else { // a step may have failed for what an earlier recording lacked
			root, err = WriteIndex(ctx, log, p.options, p.services, resolver, p.file)
		}
	}
	if err == nil {
		err = p.file.WriteFooter(root)
	}
	return p.file.Size.Load(), err
}

// GetStableSize returns the size of the blocks of the complete periods.
func (p *PeriodBuilder) GetStableSize() int64 { return p.stableSize }

// Close releases the readers.
func (p *PeriodBuilder) Close() { p.log.Close() }

// runSteps continues with a later recording. If isFinal it reads all of that, and returns the metadata of its index.
func (p *PeriodBuilder) runSteps(ctx context.Context, log event.Log, isFinal bool) (root *indexfile.Metadata, err error) {
	isFirst := p.scan == nil
	if err = p.advanceLog(log); err == nil {
		p.file.TruncateBlocks(p.stableSize)
	}
	for isDone := false; err == nil && !isDone; {
		isDone, err = p.runStep(ctx, isFinal)
	}
	if isFirst && errors.Is(err, growing.ErrChanged) { // no tail is late in the first recording
		err = newWholeRunError("its times are inconsistent (%v)", err)
	}
	if errors.Is(err, errNeedsWholeRun) {
		p.Close()
		p.failure, p.periodState, p.stableSize = err, &periodState{}, 0
	} else if err == nil && isFinal {
		root, err = p.finishIndex(ctx) // a later recording may not have its failure
	}
	if errors.Is(err, errNeedsWholeRun) && p.options.OnWholeRun != nil {
		p.options.OnWholeRun(err)
	}
	return root, err
}

func (p *PeriodBuilder) advanceLog(log event.Log) error {
	if err := p.log.Advance(log); err != nil {
		return err
	}
	found := findAssumptions(log.ListProcesses())
	if p.scan == nil {
		p.assumptions, p.scan = found, p.newScanBuilder(found.hasSeveralHosts)
	}
	for _, configured := range p.options.Config.Edges {
		if slices.Contains(p.options.Runs, configured.Run) {
			return newWholeRunError("it has a configured edge")
		}
	}
	if found != p.assumptions {
		return fmt.Errorf("a host or a process without events: %w", growing.ErrChanged)
	}
	return cmp.Or(p.schedule.checkSamples(log), p.merged.checkOrder(&p.log))
}

// runStep reports whether the recording has no further step, or none that is certain to be complete.
func (p *PeriodBuilder) runStep(ctx context.Context, isFinal bool) (isDone bool, err error) {
	if !isFinal && !p.isStepSaved() {
		return true, nil
	}
	hasLaterProcess, err := p.startProcesses(ctx)
	if err != nil || !isFinal && !p.isStepSaved() {
		return true, err
	}
	if p.options.OnStage != nil {
		p.options.OnStage("scan")
	}
	if err := p.scanStep(ctx); err != nil {
		return true, err
	}
	if !hasLaterProcess && !slices.ContainsFunc(p.processes, func(process *followedProcess) bool { return process.events.IsAtHorizon() }) {
		return true, nil
	}
	boundaries, err := p.tryPeriod(ctx)
	if err != nil {
		return true, err
	}
	return false, p.finishStep(boundaries)
}

// finishIndex builds the last period, and leaves the state as it is.
func (p *PeriodBuilder) finishIndex(ctx context.Context) (*indexfile.Metadata, error) {
	if err := p.schedule.checkStarted(&p.log); err != nil {
		return nil, err
	}
	last := p.newPeriod(true, 0)
	defer last.freeStores() //nolint:errcheck // the stages report the errors of the stores
	if err := last.inferPeriod(ctx); err != nil {
		return nil, err
	}
	if last.obstacle != nil {
		return nil, last.obstacle
	}
	if err := last.writePeriod(ctx); err != nil {
		return nil, err
	}
	return p.merged.buildMetadata(last)
}

// maxRetryCount is the number of steps by which the end of a period is put off before the recording is not divided at all.
const maxRetryCount = 4

// tryPeriod ends a period at the end of the current step, if that has enough events and nothing is in the way.
// It returns the boundary on each host, or nil.
func (p *PeriodBuilder) tryPeriod(ctx context.Context) (map[string]int64, error) {
	eventCount := 0
	for _, process := range p.processes {
		eventCount += process.countMarks(process.host.boundary + int64(p.limits.Step))
	}
	if int64(eventCount) > maxRetryCount*p.getMaxEventCount() {
		return nil, newWholeRunError("a period has %d events", eventCount)
	} else if eventCount < p.limits.MinEventCount {
		return nil, nil
	}
	current := p.newPeriod(false, 0)
	defer func() { _ = current.freeStores() }() // the stages report the errors of the stores
	if current.hasBlockedSend() || int64(eventCount) < p.getMaxEventCount()/2 && current.hasOpenRequest() {
		return nil, nil
	}
	if err := current.inferPeriod(ctx); err != nil {
		return nil, err
	}
	if shift := current.findShift(); shift != 0 {
		_ = current.freeStores()
		if current = p.newPeriod(false, shift); current.hasBlockedSend() {
			return nil, nil
		}
		if err := current.inferPeriod(ctx); err != nil {
			return nil, err
		}
	}
	if current.obstacle != nil {
		if p.retryCount++; p.retryCount > maxRetryCount {
			return nil, current.obstacle
		}
		return nil, nil
	}
	if err := current.writePeriod(ctx); err != nil {
		return nil, err
	}
	p.merged.addPeriod(current)
	p.retryCount, p.stableSize = 0, p.file.Size.Load()
	return current.boundaries, current.compactState()
}
