package build

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"reprise/internal/analysis/infer"
	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// period is a build of the stages after the scan, on copies of the state. Only compactState changes that.
type period struct {
	*builder
	owner  *PeriodBuilder
	isLast bool
	// numbers has the number in the log of each process, in the order of the recording. indexes is its inverse.
	numbers, indexes []uint32
	extents          []extent
	// boundaries has the end of the period on each host, and endTime on the common clock.
	boundaries map[string]int64
	endTime    int64
	// conclusions is indexed by address.
	conclusions []conclusion

	overtakings                  overtakings
	hasBackwardEdge, hasLateEdge atomic.Bool
	// obstacle says why the period cannot end at its boundary. It may be gone one step later.
	obstacle error
}

// periodLog has the started processes, and the clock samples up to the horizon. Its events are not read.
type periodLog struct {
	event.Log
	processes []event.Process
	samples   map[string][]event.ClockSample
}

func (l *periodLog) ListProcesses() []event.Process { return l.processes }

func (l *periodLog) ListClockSamples(bootID string) []event.ClockSample { return l.samples[bootID] }

// newPeriod moves the boundary by shift nanoseconds from the end of the step.
func (p *PeriodBuilder) newPeriod(isLast bool, shift int64) *period {
	current := &period{owner: p, isLast: isLast, indexes: make([]uint32, len(p.processes)), extents: make([]extent, len(p.processes)), endTime: infer.NoEnd}
	log := &periodLog{Log: &p.log, samples: map[string][]event.ClockSample{}}
	for index := range p.log.Log.ListProcesses() {
		if number := p.log.GetNumber(index); number >= 0 {
			process := p.log.ListProcesses()[number]
			if process.EventCount = uint64(len(p.processes[number].marks)); process.Parent != event.NoParent {
				process.Parent = int(current.indexes[process.Parent])
			}
			current.indexes[number], current.numbers, log.processes = uint32(len(current.numbers)), append(current.numbers, uint32(number)), append(log.processes, process)
		}
	}
	for bootID, host := range p.schedule.hosts {
		samples := p.log.ListClockSamples(bootID)
		if log.samples[bootID] = samples; !isLast { // a host that has just started keeps its first sample
			log.samples[bootID] = samples[:max(countSamples(samples, p.getSampleHorizon(host.boundary)), min(len(samples), 1))]
		}
	}
	current.builder = newBuilder(log, p.options, p.scan.resolver, p.file, infer.NewRecentHostClocks(log))
	current.period, current.labels, current.kernelState = current, p.scan.labels, p.scan.kernelState
	current.sampleInterval = current.getSampleInterval()
	for _, scanned := range p.scan.addresses.addresses {
		current.addresses.internAddress(scanned.id, scanned.channel)
	}
	if !isLast {
		current.boundaries, current.endTime = p.alignBoundaries(current.clocks, shift)
	}
	return current
}

func (p *period) getFollowed(index int) *followedProcess { return p.owner.processes[p.numbers[index]] }

func (p *period) getBoundary(host *followedHost) int64 {
	if p.isLast {
		return math.MaxInt64
	}
	return p.boundaries[host.bootID]
}

func (p *period) hasBlockedSend() bool {
	return slices.ContainsFunc(p.owner.processes, func(process *followedProcess) bool { return process.hasBlockedSend(p.getBoundary(process.host)) })
}

// hasOpenRequest reports whether a request of the period may be decoded only later, when its edges could no longer be enforced.
func (p *period) hasOpenRequest() bool {
	for number, sendTime := range p.kernelState.AllUnansweredSends() {
		endTime := p.getBoundary(p.owner.processes[number].host)
		if sendTime < endTime && sendTime > endTime-maxRetryCount*int64(p.owner.limits.Step) {
			return true
		}
	}
	return false
}

// inferPeriod finds the edges, and sets obstacle.
func (p *period) inferPeriod(ctx context.Context) error {
	parallel.RunForEach(len(p.processes), p.loadProcess)
	if err := cmp.Or(p.loadGaps(), p.checkClocks()); err != nil {
		return err
	}
	if p.isLast {
		infer.MarkUnconfirmedEnds(p.clocks, p.log)
	}
	if err := p.loadHistory(ctx); err != nil {
		return err
	}
	if err := p.runStages(ctx, stage{"match", p.matchRecordedEdges}, stage{"infer", p.inferEdges}); err != nil {
		return err
	}
	if err := p.kernelPass.CheckEvidence(); err != nil {
		return newWholeRunError("%v", err)
	}
	switch {
	case p.hasLateEdge.Load():
		return newWholeRunError("an edge ends in an earlier period")
	case p.hasBackwardEdge.Load():
		p.obstacle = newWholeRunError("an edge leads backward across each of %d boundaries", maxRetryCount+1)
	default:
		p.obstacle = p.checkConclusions()
	}
	return nil
}

// checkClocks fails unless the boundary is one instant for all processes that have events near it.
func (p *period) checkClocks() error {
	for index := range p.processes {
		process := p.getFollowed(index)
		if len(process.marks) == 0 || len(p.clocks) == 1 {
			continue
		}
		converted, clockError := p.getClock(uint32(index)).ConvertTime(min(p.getBoundary(process.host), process.span.LastTime+1))
		isAtBoundary := p.getBoundary(process.host) <= process.span.LastTime
		if limit := int64(p.owner.limits.Margin / 8); clockError == infer.UnknownError || isAtBoundary && max(converted-p.endTime, p.endTime-converted, int64(clockError)) > limit {
			return newWholeRunError("the clock of host %s is not known to within %d ns", p.processes[index].Script.Host, limit)
		}
	}
	return nil
}

// loadProcess sets the extent and the scan of a process, apart from its endpoints.
func (p *period) loadProcess(index int) {
	process, own, scan := p.getFollowed(index), &p.extents[index], &p.scans[index]
	own.marks, own.start = process.marks[:process.countMarks(p.getBoundary(process.host))], process.previous
	if len(own.marks) > 0 && !own.marks[0].isExit { // the accesses between are in a gap
		own.start.enteredCount = own.marks[0].access - 1
	}
	own.end, own.oldRequestCount, own.effects, own.effectBase = own.start.advance(own.marks), process.ownedRequestCount, process.effects, process.effectBase

	original, clock := process.scan, infer.ClockCursor{HostClock: p.getClock(uint32(index))}
	own.nearby = p.findNearbyEvents(process, &clock)
	p.metadata.Processes[index].Span = process.span
	scan.lastAccess, scan.fileScan = original.lastAccess, original.fileScan
	scan.usages, scan.addressUsages = process.copyUsages()
	for _, placement := range original.placements {
		scan.placements = append(scan.placements, placement.ConvertTimes(&clock, uint32(index)))
	}
	for _, release := range original.releases {
		scan.releases = append(scan.releases, release.ConvertTimes(&clock, uint32(index)))
	}
}

// loadGaps converts the gaps. In the last period the rest of each running process is one too.
func (p *period) loadGaps() error {
	for index := range p.processes {
		process := p.getFollowed(index)
		gaps := slices.Clone(process.scan.gaps)
		if p.isLast && process.scanner != nil {
			gaps = append(gaps, infer.Interval{Start: process.span.LastTime, End: infer.NoEnd})
		}
		for position := range gaps {
			for _, limit := range []*int64{&gaps[position].Start, &gaps[position].End} {
				if *limit != infer.NoEnd && *limit != -infer.NoEnd {
					*limit, _ = p.getClock(uint32(index)).ConvertTime(*limit)
				}
			}
			if gaps[position].Start == -infer.NoEnd && int(p.numbers[index]) >= p.owner.merged.processCount && len(p.owner.merged.periods) > 0 {
				return newWholeRunError("process %s starts with a gap", p.processes[index].Name)
			}
		}
		p.scans[index].gaps = gaps
	}
	if p.owner.assumptions.hasMissingProcess && len(p.scans) > 0 {
		p.scans[0].gaps = append(p.scans[0].gaps, infer.Interval{Start: -infer.NoEnd, End: infer.NoEnd})
	}
	return nil
}

// findFrontier returns the common time after which the last period may lack a write that some request has observed.
func (p *period) findFrontier() int64 {
	lastTimes := map[string]int64{}
	for index := range p.processes {
		if bootID := p.processes[index].Script.BootID; growing.IsRunning(&p.processes[index]) {
			lastTimes[bootID] = max(lastTimes[bootID], p.getFollowed(index).span.LastTime)
		}
	}
	frontier := int64(infer.NoEnd)
	for bootID, lastTime := range lastTimes {
		if samples := p.log.ListClockSamples(bootID); len(samples) > 0 {
			lastTime = max(lastTime, samples[len(samples)-1].Monotonic)
		}
		converted, _ := p.clocks[bootID].ConvertTime(lastTime - int64(p.owner.limits.Margin/2))
		frontier = min(frontier, converted)
	}
	return frontier
}

// writePeriod compiles and sweeps the period, in which each process numbers its accesses and effects from the start.
func (p *period) writePeriod(ctx context.Context) error {
	for index := range p.extents {
		if own := &p.extents[index]; own.end.enteredCount-own.start.enteredCount > maxAccessNumber {
			return newWholeRunError("process %s has more than %d accesses in one period", p.processes[index].Name, maxAccessNumber)
		}
	}
	return p.runStages(ctx, stage{"compile", p.compilePrograms}, stage{"sweep", p.sweepGraph})
}

// rebaseProcess replaces the scan of a process with what compilation needs.
func (p *period) rebaseProcess(index int) {
	process, own, scan := p.getFollowed(index), &p.extents[index], &p.scans[index]
	base, clock := own.start.enteredCount, infer.ClockCursor{HostClock: p.getClock(uint32(index))}
	*scan = processScan{lastAccess: own.end.enteredCount - base}
	for _, record := range own.effects {
		rebased := effectRecord{sendAccess: record.sendAccess - base, previous: record.previous - min(record.previous, own.effectBase)}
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
		if !p.isLast || process.scanner != nil {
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

// compactState drops what the period has consumed, and what cannot matter to a later one.
func (p *period) compactState() error {
	margin := int64(p.owner.limits.Margin / 4)
	for bootID, host := range p.owner.schedule.hosts {
		host.settledTime = p.boundaries[bootID] - margin
	}
	settledTimes := make([]int64, len(p.processes))
	parallel.RunForEach(len(p.processes), func(index int) {
		process, own := p.getFollowed(index), &p.extents[index]
		settledTimes[index] = process.host.settledTime
		process.marks, process.previous, process.ownedRequestCount = slices.Clone(process.marks[len(own.marks):]), own.end, process.requestCount
		count := slices.IndexFunc(process.effects, func(record effectRecord) bool {
			return record.sendAccess > own.end.enteredCount || record.replyAccess != 0 && !own.end.hasExited(record.replyAccess)
		})
		if count < 0 {
			count = len(process.effects)
		}
		process.effects, process.effectBase = slices.Clone(process.effects[count:]), process.effectBase+uint32(count)
		process.lateExits = slices.DeleteFunc(process.lateExits, func(late lateExit) bool { return own.end.hasExited(late.access) })
	})
	if count := p.kernelPass.Carry(settledTimes); count > maxRepeatedCount {
		return newWholeRunError("%d transfers on pipes and sockets must be matched again in each period", count)
	}
	return p.compactHistory(p.endTime - margin)
}
