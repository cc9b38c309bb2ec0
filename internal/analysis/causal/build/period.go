package build

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
)

// period is a build of the stages after the scan, on copies of the state. Only compactState changes that.
type period struct {
	*builder
	owner  *PeriodBuilder
	isLast bool
	// number is that of the earlier periods.
	number int
	// numbers has the number in the log of each process that the period needs, in the order of the recording. indexes is its inverse.
	numbers, indexes []uint32
	// hosts has the infer.HostClock.Host of each process, and probes the probe of each running one. Both are indexed by number.
	hosts  []uint16
	probes []*probe
	// openShards has the operations of the open requests.
	openShards [historyShardCount]historyShard
	extents    []extent
	isSpanning map[followedAccess]bool
	// spanningOperations are those of isSpanning, as inference has them.
	spanningOperations []infer.Operation
	// boundaries has the end of the period on each host, and endTime on the common clock. They are final if isCut.
	boundaries map[string]int64
	endTime    int64
	isCut      bool
	// stepEndTime is the first value of endTime.
	stepEndTime int64
	// reach is how far the boundary of a single host may move forward.
	reach int64
	// hasBackwardEdge means that an edge would have to be rejected if the period ended there. It may be gone one step later.
	hasBackwardEdge bool
	// hasDistant and results are indexed by address.
	hasDistant []atomic.Bool
	results    []addressResult
	// isClonedID is history.isClonedID with what the period has found.
	isClonedID map[string]bool

	// resumePoints is indexed by position.
	resumePoints map[uint32]traffic.ResumePoint
}

// addressResult is what inference has found of an address.
type addressResult struct {
	*infer.Address
	isCoupled, isRecorded bool
}

// noteResults is called at the end of inference.
func (p *period) noteResults(state *inference, isCoupled func(componentID uint64) bool) {
	for index, described := range state.context.Addresses {
		channel := p.addresses.addresses[index].channel
		if channel.IsFile { // the requests to a file system are on one host, so their times decide
			described.Findings = 0
		}
		p.results = append(p.results, addressResult{described, isCoupled(described.ComponentID), state.isRecorded[channel]})
	}
}

// periodLog has the processes of a period, and the clock samples up to the horizon. Its events are not read.
type periodLog struct {
	event.Log
	processes []event.Process
	samples   map[string][]event.ClockSample
}

func (l *periodLog) ListProcesses() []event.Process { return l.processes }

func (l *periodLog) ListClockSamples(bootID string) []event.ClockSample { return l.samples[bootID] }

// newPeriod returns the period that ends with the current step.
func (p *PeriodBuilder) newPeriod(isLast bool) *period {
	current := &period{owner: p, isLast: isLast, isCut: isLast, indexes: make([]uint32, len(p.processes)), endTime: infer.NoEnd}
	current.number = p.countPeriods()
	parallel.RunForEach(historyShardCount, func(shard int) { p.history.shards[shard].mergeScanned(p.history.salts) })
	addresses := &addressTable{}
	for _, scanned := range p.scan.addresses.addresses {
		addresses.internAddress(scanned.id, scanned.channel)
	}
	current.probeProcesses(addresses)
	log := current.selectProcesses()
	for bootID, host := range p.schedule.hosts {
		samples := p.log.ListClockSamples(bootID)
		if log.samples[bootID] = samples; !isLast { // a host that has just started keeps its first sample
			log.samples[bootID] = samples[:max(countSamples(samples, p.getSampleHorizon(host)), min(len(samples), 1))]
		}
	}
	newClocks := infer.NewRecentHostClocks
	if isLast && p.countPeriods() == 0 {
		newClocks = infer.NewHostClocks
	}
	current.builder = newBuilder(log, p.options, p.scan.resolver, p.file, newClocks(log))
	current.period, current.labels, current.addresses, current.kernelState = current, p.scan.labels, addresses, p.scan.kernelState
	current.extents = make([]extent, len(current.numbers))
	for _, process := range p.processes {
		current.hosts = append(current.hosts, current.clocks[process.host.bootID].Host)
	}
	if isLast {
		infer.MarkUnconfirmedEnds(current.clocks, log)
	} else {
		current.boundaries, current.endTime = p.alignBoundaries(current.clocks)
		current.stepEndTime = current.endTime
	}
	return current
}

// markNeeded returns, by number, whether the period needs a process. It leaves out the children that have ended and that nothing names.
func (p *period) markNeeded() []bool {
	processes := p.owner.log.ListProcesses()
	isNamed, isNeeded := make([]atomic.Bool, len(p.owner.processes)), make([]bool, len(p.owner.processes))
	p.owner.history.markProcesses(&p.openShards, isNamed)
	p.owner.scan.kernelState.MarkNeeded(isNeeded)
	for number := range p.owner.processes {
		for _, edge := range p.getScan(uint32(number)).replyEdges {
			isNeeded[edge.To.Process] = true
		}
	}
	hasConfiguredEdge := len(p.owner.options.Config.Edges) > 0
	for number, process := range slices.Backward(p.owner.processes) {
		isNeeded[number] = isNeeded[number] || process.scan != nil || isNamed[number].Load() || hasConfiguredEdge
		if parent := processes[number].Parent; isNeeded[number] && parent != event.NoParent {
			isNeeded[parent] = true
		}
	}
	return isNeeded
}

// selectProcesses sets numbers and indexes, and returns a log without samples.
func (p *period) selectProcesses() *periodLog {
	whole, isNeeded := &p.owner.log, p.markNeeded()
	log := &periodLog{Log: whole, samples: map[string][]event.ClockSample{}}
	for index := range whole.Log.ListProcesses() {
		number := whole.GetNumber(index)
		if number < 0 || !isNeeded[number] {
			continue
		}
		p.owner.restoreProcess(number)
		process := whole.ListProcesses()[number]
		process.EventCount = uint64(len(p.owner.processes[number].marks))
		if process.Parent != event.NoParent {
			process.Parent = int(p.indexes[process.Parent])
		}
		p.indexes[number], p.numbers, log.processes = uint32(len(p.numbers)), append(p.numbers, uint32(number)),
			append(log.processes, process)
	}
	return log
}

// getScan returns the scan of the process with that number, including its open requests.
func (p *period) getScan(number uint32) *processScan {
	if probed := p.probes[number]; probed != nil {
		return probed.processScan
	}
	return cmp.Or(p.owner.processes[number].scan, &retiredScan)
}

// retiredScan is never changed.
var retiredScan processScan

func (p *period) getFollowed(index int) *followedProcess { return p.owner.processes[p.numbers[index]] }

func (p *period) getBoundary(host *followedHost) int64 {
	if p.isLast {
		return math.MaxInt64
	}
	return p.boundaries[host.bootID]
}

// inferPeriod finds the edges and the final boundary.
func (p *period) inferPeriod(ctx context.Context) error {
	parallel.RunForEach(len(p.processes), p.loadProcess)
	if p.isLast && hasLostProcess(p.owner.log.Log) && len(p.scans) > 0 {
		p.scans[0].gaps = append(p.scans[0].gaps, infer.Interval{Start: -infer.NoEnd, End: infer.NoEnd})
	}
	return p.runStages(ctx, stage{"match", p.matchRecordedEdges}, stage{"infer", p.inferEdges})
}

// hasLostProcess reports whether a process has ended without a saved event, so that anything may have happened at any time.
func hasLostProcess(log event.Log) bool {
	return slices.ContainsFunc(log.ListProcesses(), func(process event.Process) bool {
		return process.AccessCount == 0 && slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool {
			return gap.Kind != event.GapUnverified && gap.Kind != event.GapStillRunning && gap.AccessCount != 0
		})
	})
}

// areClocksKnown reports whether the boundary is one instant for all processes that have events near it.
// It sets schedule.clockError.
func (p *period) areClocksKnown() bool {
	s := &p.owner.schedule
	s.clockError = 0
	for index := range p.processes {
		process := p.getFollowed(index)
		if len(process.marks) == 0 || len(p.clocks) == 1 {
			continue
		}
		converted, clockError := p.getClock(uint32(index)).ConvertTime(min(p.getBoundary(process.host), process.span.LastTime+1))
		if clockError == infer.UnknownError {
			s.clockError = infer.UnknownError
		} else if p.getBoundary(process.host) <= process.span.LastTime {
			s.clockError = max(s.clockError, converted-p.endTime, p.endTime-converted, int64(clockError))
		}
	}
	return s.clockError != infer.UnknownError && s.clockError <= s.margin/8
}

// loadProcess sets the scan of a process, and its extent up to the earliest boundary.
func (p *period) loadProcess(index int) {
	process, own, scan := p.getFollowed(index), &p.extents[index], &p.scans[index]
	own.marks, own.start = process.marks[:countMarks(process.marks, p.getBoundary(process.host)-p.getMaxShift())], process.previous
	if len(process.marks) > 0 && !process.marks[0].isExit { // the accesses between are in a gap
		own.skippedCount = process.marks[0].access - 1 - own.start.enteredCount
		own.start.enteredCount += own.skippedCount
	}
	own.end, own.effects, own.effectBase = own.start.advance(own.marks), process.effects, process.effectBase
	own.nearby = p.findNearbyEvents(process, own)
	if probed := p.probes[p.numbers[index]]; probed != nil {
		own.effects = append(own.effects, probed.openEffects...)
	}
	for _, late := range process.lateExits {
		if late.position == noPosition {
			own.unfinished = append(own.unfinished, late.access)
		} else if len(own.unfinished) > 0 {
			own.unfinished = slices.DeleteFunc(own.unfinished, func(accessNumber uint32) bool { return accessNumber == late.access })
		}
	}

	original, clock := p.getScan(p.numbers[index]), infer.ClockCursor{HostClock: p.getClock(uint32(index))}
	p.metadata.Processes[index].Span = process.span
	scan.lastAccess, scan.gaps = cmp.Or(process.scan, original).lastAccess, p.convertGaps(process, original.gaps, &clock)
	scan.lastAccess = max(scan.lastAccess, own.end.enteredCount)
	scan.usages, scan.addressUsages, scan.replyEdges, scan.placementBase = original.usages, original.addressUsages,
		original.replyEdges, original.placementBase
	for _, placement := range original.placements {
		scan.placements = append(scan.placements, placement.ConvertTimes(&clock, uint32(index)))
	}
	for _, release := range original.releases {
		scan.releases = append(scan.releases, release.ConvertTimes(&clock, uint32(index)))
	}
}

// convertGaps returns the gaps of a process on the common clock. In the last period the rest of a running process is one too.
func (p *period) convertGaps(process *followedProcess, gaps []infer.Interval, clock *infer.ClockCursor) []infer.Interval {
	gaps = slices.Clone(gaps)
	if p.isLast && !process.hasEnded {
		gaps = append(gaps, infer.Interval{Start: process.span.LastTime, End: infer.NoEnd})
	}
	for position := range gaps {
		for _, limit := range []*int64{&gaps[position].Start, &gaps[position].End} {
			if *limit != infer.NoEnd && *limit != -infer.NoEnd {
				*limit, _ = clock.ConvertTime(*limit)
			}
		}
	}
	return gaps
}

// findLastTime returns the time of its host up to which the events of a running process have been saved.
func (p *PeriodBuilder) findLastTime(process *followedProcess) int64 {
	if samples := p.log.ListClockSamples(process.host.bootID); len(samples) > 0 {
		return max(process.span.LastTime, samples[len(samples)-1].Monotonic)
	}
	return process.span.LastTime
}

// findFrontier returns the common time after which the period may lack a write that some request has observed.
func (p *period) findFrontier() int64 {
	if !p.isLast {
		return p.stepEndTime + p.owner.schedule.margin/4
	}
	lastTimes := map[string]int64{}
	for _, process := range p.owner.processes {
		if !process.hasEnded {
			lastTimes[process.host.bootID] = max(lastTimes[process.host.bootID], p.owner.findLastTime(process))
		}
	}
	frontier := int64(infer.NoEnd)
	for bootID, lastTime := range lastTimes {
		converted, _ := p.clocks[bootID].ConvertTime(lastTime - int64(p.owner.limits.Margin/2))
		frontier = min(frontier, converted)
	}
	return frontier
}

// rebaseProcess replaces the scan of a process with what compilation needs.
func (p *period) rebaseProcess(index int) {
	process, own, scan := p.getFollowed(index), &p.extents[index], &p.scans[index]
	base, clock := own.start.enteredCount, infer.ClockCursor{HostClock: p.getClock(uint32(index))}
	*scan = processScan{lastAccess: own.end.enteredCount - base}
	for _, record := range own.effects {
		rebased := effectRecord{sendAccess: record.sendAccess - base, previous: record.previous - min(record.previous, own.effectBase)}
		if own.start.hasExited(record.sendAccess) {
			rebased.sendAccess = exitedSend
		}
		if record.replyAccess != 0 && !own.start.hasExited(record.replyAccess) {
			rebased.replyAccess = cmp.Or(record.replyAccess-base, replyAtStart)
		}
		scan.effects.Append(p.edgeStore, rebased)
	}
	for _, late := range process.lateExits {
		if late.position != noPosition {
			late.position -= newPosition(base, 0)
		}
		if !own.start.hasExited(late.access) {
			scan.lateExits.Append(p.edgeStore, lateExit{late.position, late.access - base})
		}
	}
	// The Exit of an access that is pending at the end lies after every step of the period.
	for _, pending := range own.end.pending {
		if (!p.isLast || !process.hasEnded) && !slices.Contains(own.unfinished, pending) {
			scan.lateExits.Append(p.edgeStore, lateExit{newPosition(scan.lastAccess+1, 0), pending - base})
		}
	}
	for _, current := range own.marks {
		if number := current.access - base; !current.isExit && (number&(p.sampleInterval-1) == 0 || number == scan.lastAccess) {
			common, _ := clock.ConvertTime(current.time)
			scan.timeSamples = append(scan.timeSamples, timeSample{common, number - 1})
		}
	}
	scan.effects.Flush(p.edgeStore)
	scan.lateExits.Flush(p.edgeStore)
}
