package graph

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
)

// Investigation is the search for the cause of one failure.
type Investigation struct {
	*Graph
	Failure   *Failure
	Ancestors []*Ancestor
	// Traces are those of the ancestors that belong to the failing script.
	Traces []*Trace
	// Observations are the requests whose replies may have led to the failure, latest first.
	Observations []*Request
	ReadCount    int

	codeFiles []*CodeFile
}

// StartInvestigation reads what a failure may depend on, within reach.
func (r *Reader) StartInvestigation(ctx context.Context, id causal.AccessID, reach Reach) (i *Investigation, err error) {
	if reach.IsNear() {
		r = r.SelectWindow(r.FindWindow(id, reach))
	}
	i = &Investigation{}
	r.ReportProgress("reading the failed script")
	if i.Failure, err = r.ReadFailure(ctx, id); err != nil {
		return nil, err
	}
	if i.Ancestors, err = r.listAncestors(i.Failure, func(processIndex int) bool {
		return !reach.IsNear() || r.GetScriptIndex(processIndex) == r.GetScriptIndex(id.Process)
	}); err != nil {
		return nil, err
	}
	var limits SearchLimits
	if len(i.Ancestors) >= maxAncestorCount {
		limits.AddSearchLimit(LimitAncestors)
	}
	observations, err := r.loadObservations(ctx, i.Failure, i.Ancestors, &limits)
	if err != nil {
		return nil, err
	}
	if reach.IsNear() {
		observations = keepNearest(observations, reach.ObservationCount)
	}
	selecting, processIndexes, err := r.selectSections(ctx, observations, id, reach, &limits)
	if err != nil {
		return nil, err
	}
	r.ReportProgress(fmt.Sprintf("reading the requests of %d processes", len(processIndexes)))
	if i.Traces, err = r.readTraces(ctx, i.Failure, i.Ancestors); err != nil {
		return nil, err
	}
	scope := GraphScope{processIndexes, newFootprintSelector(observations), i.Failure.Time}
	if len(observations) > 0 {
		scope.Focus = observations[0].SendTime
	}
	if i.Graph, err = selecting.LoadGraph(ctx, scope); err != nil {
		return nil, err
	}
	i.ReadCount, i.hasReportedTimeout = len(processIndexes), i.ReportsTimeout()
	i.AddSearchLimit(limits)
	for _, observed := range observations {
		requests := i.ByScript[r.GetScriptIndex(observed.ID.Process)]
		for _, candidate := range slices.Backward(requests) {
			if candidate.ID == observed.ID {
				i.Observations = append(i.Observations, candidate)
				break
			}
		}
	}
	if limits&(LimitObservations|LimitAncestors) != 0 && !reach.IsNear() {
		i.Observations = append(i.Observations, i.listEarlierSharedReads()...)
	}
	i.Observations = append(i.Observations, i.listBatchLoopStarts()...)
	slices.SortStableFunc(i.Observations, func(first, second *Request) int { return second.SendTime.Compare(first.SendTime) })
	return i, nil
}

// keepNearest returns the first observations, up to count of those that are on a key of a peer.
func keepNearest(observations []*Request, count int) []*Request {
	for index, observed := range observations {
		if !observed.IsFile && len(observed.Operations) > 0 {
			if count--; count == 0 {
				return observations[:index+1]
			}
		}
	}
	return observations
}

// listEarlierSharedReads returns the last few reads of the failing script that are not observations, and whose footprints another script
// wrote. Of the requests that differ only in their numbers, as those of a loop do, one counts.
func (i *Investigation) listEarlierSharedReads() (reads []*Request) {
	const maxReadCount = 4
	if i.Processes[i.Failure.ID.Process].EventCount > MaxQuickEventCount { // a trial from there would take the time of all others
		return nil
	}
	isSeen := map[string]bool{}
	for _, observed := range i.Observations {
		isSeen[RemoveDigits(observed.Text.Sent)] = true
	}
	for _, own := range slices.Backward(i.ByScript[i.GetScriptIndex(i.Failure.ID.Process)]) {
		if len(reads) == maxReadCount || own.HasMutation() || own.IsFailed() || own.ReplyAccess == 0 ||
			own.ReplyTime.After(i.Failure.GetMessageTime()) ||
			i.Processes[own.ID.Process].EventCount > MaxQuickEventCount || isSeen[RemoveDigits(own.Text.Sent)] {
			continue
		}
		if slices.ContainsFunc(i.ListOverlapping(GetMainOperation(own)), func(other *Operation) bool {
			return other.IsWrite() && !other.HasUnknownFootprint() && !i.IsOwn(other.ID.Process)
		}) {
			reads, isSeen[RemoveDigits(own.Text.Sent)] = append(reads, own), true
		}
	}
	return reads
}

// readTraces returns the traces of the ancestors that belong to the failing script.
func (r *Reader) readTraces(ctx context.Context, failure *Failure, ancestors []*Ancestor) ([]*Trace, error) {
	own := slices.DeleteFunc(slices.Clone(ancestors), func(current *Ancestor) bool {
		return r.GetScriptIndex(current.ID.Process) != r.GetScriptIndex(failure.ID.Process)
	})
	return parallel.MapSlice(ctx, own, func(ctx context.Context, current *Ancestor) (*Trace, error) {
		if index := slices.IndexFunc(failure.Chain, func(link *Trace) bool { return link.ID.Process == current.ID.Process }); index >= 0 {
			return failure.Chain[index], nil
		}
		return r.readTrace(ctx, current.ID)
	})
}

// IsOwn reports whether a process belongs to the failing script.
func (i *Investigation) IsOwn(processIndex int) bool {
	return i.GetScriptIndex(processIndex) == i.GetScriptIndex(i.Failure.ID.Process)
}

// FindTrace returns the trace of a process, which is empty unless it led to the failure.
func (i *Investigation) FindTrace(processIndex int) *Trace {
	if index := slices.IndexFunc(i.Traces, func(source *Trace) bool { return source.ID.Process == processIndex }); index >= 0 {
		return i.Traces[index]
	}
	return &Trace{}
}

// IsInChain reports whether a process is in Failure.Chain.
func (i *Investigation) IsInChain(processIndex int) bool {
	return slices.ContainsFunc(i.Failure.Chain, func(link *Trace) bool { return link.ID.Process == processIndex })
}

// IsSubstantial reports whether a request did work whose result the script used. Clean-up does not:
// the end of a transaction or a session, and the release of a lock. Nor does a request that names no key, unless isStateQuery accepts it.
func (i *Investigation) IsSubstantial(subject *Request) bool {
	switch {
	case subject.ReplyAccess == 0, subject.IsOpaque && !i.IsHidden[subject.ChannelID], subject.Transaction.IsAborted && !subject.IsFailed():
		return false
	case subject.IsFailed() || subject.IsOpaque || subject.isStateQuery():
		return true
	}
	return slices.ContainsFunc(subject.Operations, func(own *Operation) bool {
		isRelease := own.IsRelease() && slices.ContainsFunc(subject.Locks, func(held *LockInterval) bool { return held.Release == own })
		return !isRelease && !own.IsOnLock() && own.Kind != protocol.KindUnsubscribe && !own.IsStateRead()
	})
}

// IsFollowedByWork reports whether the script went on after a time: it read something, or made more changes than the report of a failure
// takes.
func (i *Investigation) IsFollowedByWork(processIndex int, instant time.Time) bool {
	const maxReportCount = 2
	changeCount := 0
	return slices.ContainsFunc(i.Observations, func(later *Request) bool {
		if !later.GetEndTime().After(instant) || i.GetScriptIndex(later.ID.Process) != i.GetScriptIndex(processIndex) || later.IsFile ||
			later.IsFailed() || !i.IsSubstantial(later) {
			return false
		}
		changeCount++
		hasMessage := slices.ContainsFunc(later.Operations, func(own *Operation) bool { return own.Kind == protocol.KindPop })
		return !later.HasMutation() && !later.IsBlocking || hasMessage || changeCount > maxReportCount
	})
}

// ListInputs returns the last reads of the failing script, latest first. Each has another footprint.
func (i *Investigation) ListInputs(count int) (reads []*Operation) {
	for _, observed := range i.Observations {
		read := FindLast(observed.Operations, func(own *Operation) bool {
			return own.IsRead() && !own.IsBookkeeping() && !own.IsLink && own.Extent != protocol.ExtentDescendants
		})
		if observed.IsOpaque && !observed.HasMutation() || observed.isStateQuery() {
			read = GetMainOperation(observed)
		}
		if read == nil || !i.IsSubstantial(observed) || observed.IsFailed() || read.IsImplicitRead() || read.IsOnLock() ||
			observed.IsFile &&
				(read.Value.State != protocol.StateKnown && (read.Value.State != protocol.StateUnknown || !i.HasOtherWriter(read)) ||
					strings.HasPrefix(read.Target, "/etc/") && (len(reads) > 0 || observed.ID.Process != i.Failure.ID.Process)) ||
			slices.ContainsFunc(reads, func(later *Operation) bool {
				return later.ChannelID == read.ChannelID &&
					(later.Target == read.Target && (!read.IsStateRead() || later.IsSameAttempt(observed)) ||
						len(observed.Operations) == 0 && bytes.Equal(later.Received, observed.Received))
			}) {
			continue
		}
		if reads = append(reads, read); len(reads) == count {
			break
		}
	}
	return reads
}

// HasOtherWriter reports whether another actor wrote the footprint of a read at any time.
func (g *Graph) HasOtherWriter(read *Operation) bool {
	return slices.ContainsFunc(g.ListOverlapping(read), func(other *Operation) bool {
		return other.IsWrite() && !g.IsSameActor(other.Request, read.Request)
	})
}

// ReadsSharedFileAfter reports whether the script went on to read a file that another actor writes, such as an SQLite database.
func (i *Investigation) ReadsSharedFileAfter(instant time.Time) bool {
	return slices.ContainsFunc(i.Observations, func(later *Request) bool {
		read := GetMainOperation(later)
		return later.IsFile && later.SendTime.After(instant) && i.IsOwn(later.ID.Process) && read.IsRead() && !read.IsOnLock() &&
			!read.IsRejected() && i.HasOtherWriter(read)
	})
}
