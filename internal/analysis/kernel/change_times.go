package kernel

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
)

// An unlink, rename, chmod or setxattr records no inode, so nothing links it to a stat of another name of the file.
// But that stat returns the time of the change, as st_ctime. Unless its own path was changed then, it follows the calls of that instant.
// A signalIntervalCheck knows only the earliest time of the change, so it follows the calls since then.

const (
	// changeTimeUnit is that of the durations in pathHash: of the call for a change, and since st_ctime for a check.
	changeTimeUnit = int64(100 * time.Microsecond)
	// maxChangeTimeLag covers the tick of the coarse clock that st_ctime is read from.
	maxChangeTimeLag = int64(12 * time.Millisecond)
	// maxCandidateCount bounds the changes that one check examines.
	maxCandidateCount = 64
)

// addChangeTimeSignal takes an operation of a request to the file system.
func (s *Scanner) addChangeTimeSignal(request *traffic.Request, source *protocol.Operation) {
	addSignal := func(kind fileSignalKind, instant, duration int64) {
		made := accessTime{time: instant, access: uint32(request.GetAccess())}
		signal := s.newSignal(s.hashStatusOfPath(source.Key), made, uint32(duration/changeTimeUnit), kind)
		signal.isAbsent = source.Kind == protocol.KindDelete
		s.fileSignals = append(s.fileSignals, signal)
	}
	switch use := &request.File; {
	case use.StatusAge > 0 && use.StatusAge/changeTimeUnit <= math.MaxUint32:
		addSignal(signalChangeTimeCheck, request.Reply.Last.Time, use.StatusAge)
	case use.IsByName && use.Inode == 0 && source.Kind.IsMutation():
		addSignal(signalPathChange, request.Send.Last.Time, request.Reply.Last.Time-request.Send.Last.Time)
	}
}

func (p *Pass) matchChangeTimes(worker int) {
	var byHost map[string][]fileSignal
	var previous fileSignal
	for check := range p.allSignals(signalChangeTimeCheck, signalIntervalCheck) {
		if byHost == nil {
			byHost = p.listPathChanges()
		}
		shift := getChangeTime(check) - getChangeTime(previous)
		isRepeated := check.kind == signalChangeTimeCheck && check.kind == previous.kind && check.process == previous.process && check.key == previous.key && max(shift, -shift) <= changeTimeUnit &&
			int64(previous.pathHash)*changeTimeUnit > maxChangeTimeLag
		previous = check
		if isRepeated {
			continue
		}
		for _, change := range findChangesOfOtherNames(byHost[p.Processes[check.process].Script.BootID], check) {
			edge := infer.Edge{Label: p.AddChannelLabel(traffic.FileChannelName), Rule: infer.RuleWriteRead, Confidence: infer.Guess}
			edge.IsToCheck = check.isCheck || check.kind == signalChangeTimeCheck
			edge.IsTimeOrdered = edge.IsToCheck
			p.addAccessEdge(worker, change, check.accessTime, edge)
		}
	}
}

// listPathChanges returns them by event.Script.BootID and time.
func (p *Pass) listPathChanges() map[string][]fileSignal {
	byHost := map[string][]fileSignal{}
	for change := range p.allSignals(signalPathChange, signalPathChange) {
		bootID := p.Processes[change.process].Script.BootID
		byHost[bootID] = append(byHost[bootID], change)
	}
	for _, changes := range byHost {
		slices.SortStableFunc(changes, func(first, second fileSignal) int { return cmp.Compare(first.time, second.time) })
	}
	return byHost
}

func getChangeTime(check fileSignal) int64 { return check.time - int64(check.pathHash)*changeTimeUnit }

// findChangesOfOtherNames returns the last change of each process that can have set the st_ctime of check.
func findChangesOfOtherNames(changes []fileSignal, check fileSignal) (found []accessTime) {
	changeTime := getChangeTime(check)
	endTime := min(changeTime+maxChangeTimeLag, check.time)
	if check.kind == signalIntervalCheck {
		endTime = check.time
	}
	end := sort.Search(len(changes), func(index int) bool { return changes[index].time > endTime })
	for _, change := range slices.Backward(changes[max(end-maxCandidateCount, 0):end]) {
		const roundedCount = 2 // both durations are rounded down
		switch {
		case change.time+(int64(change.pathHash)+roundedCount)*changeTimeUnit < changeTime:
		case check.isAbsent && !change.isAbsent:
		case check.isAbsent && change.key == check.key: // earlier removals concern another file
			return found
		case change.key == check.key:
			return nil
		case !slices.ContainsFunc(found, func(later accessTime) bool { return later.process == change.process }):
			found = append(found, change.accessTime)
		}
	}
	return found
}
