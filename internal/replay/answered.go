package replay

// With Options.AnswersGaps, a child that cannot be executed past a gap loses its process in the sandbox, and the
// recording answers for it: its remaining events pass their gates, advance its counter and release their recorded
// output without any comparison. So every order that passes through the child still holds.
// See journal/answered-children.md.

import (
	"errors"
	"maps"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/replay/cpu"
)

// Answer says from where on the recording answers for a child. The zero value is that of a process that is executed.
type Answer struct {
	// FirstAccess is the first access that was not compared.
	FirstAccess uint64
	// Gap is the cause. With IsInherited it is that of an ancestor, after which the child was forked.
	Gap         event.Gap
	IsInherited bool
	// HasDiverged says that the child was executed past Gap, and then made another call than the recorded one.
	HasDiverged bool
	// HasEndedEarlier says that it had ended before an Options.Origin without a cut. With one, the result does not
	// depend on the checkpoints.
	HasEndedEarlier bool
}

// IsSet reports whether the recording answers for the process.
func (a *Answer) IsSet() bool { return a.FirstAccess != 0 }

// HasAnswers reports whether the recording has answered for any process of the result.
func (r *Result) HasAnswers() bool {
	return slices.ContainsFunc(r.Processes, func(status ProcessStatus) bool { return status.Answer.IsSet() })
}

// listUnreproducedChildren takes a child with an unknown status for failed. Which child has made its script fail is not
// recorded, so any of them that the replay shows up to its end may be the failure.
func (r *Result) listUnreproducedChildren(summaries []event.Process) (children []int) {
	if !r.HasAnswers() {
		return nil
	}
	tree := event.NewProcessTree(summaries)
	for _, status := range r.Processes {
		mayBeFailure := status.Answer.IsSet() && !status.Answer.HasEndedEarlier && status.State == StateEnded &&
			summaries[status.Process].WaitStatus != 0 && summaries[tree.GetScriptIndex(status.Process)].WaitStatus > 0
		if mayBeFailure || status.Answer.HasDiverged {
			children = append(children, status.Process)
		}
	}
	return children
}

// answersGap reports whether the recording may answer for a process at gap.
// A later recording continues a running process.
func (o *Options) answersGap(summary *event.Process, gap event.Gap) bool {
	return o.AnswersGaps && !summary.IsScript() && gap.Kind != event.GapStillRunning
}

// answerAtGap takes a settled process. The caller repeats it until the answer is set.
func (p *process) answerAtGap(gap event.Gap) {
	if p.isVforkChild && !p.hasLeftImage.Load() {
		p.hasAbandonedVfork = true // before hasLeftImage, which publishes it
	}
	if p.closeChannel() {
		p.answer = Answer{FirstAccess: p.enteredCount + 1, Gap: gap}
	}
}

// answerDivergence reports whether err is a divergence after a gap, and the recording now answers for the process.
// The child of a vfork may have written anything to the memory of its parent.
func (p *process) answerDivergence(err error) bool {
	divergence, isDivergence := errors.AsType[*Divergence](err)
	return isDivergence && divergence.Gap != nil &&
		p.abandonExecution(Answer{FirstAccess: p.enteredCount + 1, Gap: *divergence.Gap, HasDiverged: true})
}

// abandonExecution ends the sandbox's process wherever it is, and keeps the queued checks.
// It reports whether answer now applies.
func (p *process) abandonExecution(answer Answer) bool {
	if p.answer.IsSet() {
		return true
	}
	if !p.session.options.answersGap(p.summary, answer.Gap) || p.isVforkChild && !p.hasLeftImage.Load() {
		return false
	}
	checks, isForking := p.checks, p.isForking
	DetachedProcess{p}.endProcess()
	p.hasLeftImage.Store(true)
	p.answer, p.checks, p.isForking, p.needsResume = answer, checks, isForking, false
	p.state, p.core = StateRunning, cpu.NoCore
	return true
}

// answerLostFork takes a child that no recorded fork creates. Only one without accesses has no gate to pass.
func (p *process) answerLostFork() {
	gaps := p.summary.ListGapsExceptPreemptions()
	if len(gaps) == 0 || !p.session.options.answersGap(p.summary, gaps[0]) {
		return
	}
	if p.state, p.gap = StateAtGap, gaps[0]; p.summary.AccessCount == 0 {
		p.state, p.waitStatus, p.answer = StateEnded, p.summary.WaitStatus, Answer{FirstAccess: 1, Gap: gaps[0]}
		p.outputLimits.HasLostOutput = true
	}
}

// forkAnsweredChild is forkChild without a process to copy.
func (p *process) forkAnsweredChild(child *process, entry *event.Event) {
	child.table = p.table.Fork(child.index, child.summary.PID)
	child.answer = Answer{FirstAccess: 1, Gap: p.answer.Gap, IsInherited: true}
	child.hasLeftImage.Store(true)
	p.isForking = false
	child.activate(entry.Time)
}

// feedAnswered is feedEvent for a process for which the recording answers.
func (p *process) feedAnswered(e *event.Event) (isFed bool, err error) {
	switch {
	case e.Kind == event.KindStart:
		return true, nil
	case e.Kind == event.KindEnd:
		return p.feedEnd(e)
	case e.Kind == event.KindGap:
		return p.feedLostEvents(e)
	case p.isForking || e.Kind != event.KindInput && !p.isEventPermitted(e):
		return false, nil
	}
	for int(e.Thread) >= len(p.threads) { // its creation may be lost
		if len(p.threads) > int(p.summary.EventCount) {
			return false, p.describeDamage(e, "its thread number exceeds the number of events")
		}
		p.threads = append(p.threads, &thread{number: uint32(len(p.threads))})
	}
	owner := p.threads[e.Thread]
	if e.Kind == event.KindEntry {
		return p.feedEntry(owner, e), nil
	}
	if e.Kind == event.KindExit {
		hasEntry := func(other *thread) bool { return other.fedEntry.Access == e.Access }
		if index := slices.IndexFunc(p.threads, hasEntry); index >= 0 {
			owner = p.threads[index] // thread 0 records the Exit of an exec
		}
		if owner.fedEntry.Access != e.Access || owner.fedEntry.Call == event.CallUnsupported { // the Entry is lost
			e = &event.Event{Kind: e.Kind, Index: e.Index, Access: e.Access, Time: e.Time, Call: event.CallUnsupported}
			owner = &thread{verifiedEntry: *e}
		}
		p.closeAccess(e.Access)
	}
	p.checks.push(check{kind: checkRecorded, thread: owner, event: e})
	return true, nil
}

// listLostAccesses returns those accesses of a gap after enteredCount at which a gate can lie: the first, the last
// and the forks.
func listLostAccesses[Child any](gap event.Gap, enteredCount uint64, children map[uint64]Child) (accesses []uint64) {
	if gap.AccessCount == 0 {
		return nil
	}
	candidates, end := slices.Collect(maps.Keys(children)), gap.FirstAccess+uint64(gap.AccessCount)
	if gap.AccessCount != event.UnknownCount {
		candidates = append(candidates, gap.FirstAccess, end-1)
	}
	for _, access := range slices.Compact(slices.Sorted(slices.Values(candidates))) {
		if access > enteredCount && (access < end || gap.AccessCount == event.UnknownCount) {
			accesses = append(accesses, access)
		}
	}
	return accesses
}

// feedLostEvents enters the accesses of listLostAccesses, and ends a process whose last events are lost.
func (p *process) feedLostEvents(e *event.Event) (isFed bool, err error) {
	gap, _ := event.FindGap(e, p.fedCount)
	if gap.Kind == event.GapStillRunning {
		return p.haltAtGap(gap), nil
	} else if !p.isSettled() {
		return false, nil
	}
	p.outputLimits.HasLostOutput, p.streamWrites, p.openAccesses = true, nil, nil
	p.abandonWrites()
	if lost := listLostAccesses(gap, p.fedCount, p.children); len(lost) > 0 {
		entry := event.Event{Kind: event.KindEntry, Index: e.Index, Access: lost[0], Time: p.recordedTime,
			Call: event.CallUnsupported}
		p.batch = slices.Concat([]event.Event{*e, entry}, p.batch) // the caller removes the first, and the gap follows again
		return true, nil
	}
	if p.events.isExhausted {
		return p.feedEnd(&event.Event{Kind: event.KindEnd, Result: event.UnknownStatus})
	}
	return true, nil
}

// answerSkippedProcess follows skipProcess. gap is nil if the process had ended before the origin.
// isUnverified then says that the replay which saved the checkpoint had not executed it to its end.
func (p *process) answerSkippedProcess(gap *event.Gap, isUnverified bool) {
	answer := Answer{FirstAccess: 1, IsInherited: true}
	switch gaps := p.summary.ListGapsExceptPreemptions(); {
	case gap != nil:
		answer = Answer{FirstAccess: gap.FirstAccess, Gap: *gap}
	case !isUnverified:
		return
	case len(gaps) > 0:
		answer = Answer{FirstAccess: gaps[0].FirstAccess, Gap: gaps[0]}
	case p.summary.Parent != event.NoParent:
		answer.Gap = p.session.processes[p.summary.Parent].answer.Gap
	}
	answer.HasEndedEarlier = gap == nil && p.session.options.Origin.Cut == nil
	if answer.Gap.Kind != 0 && p.session.options.answersGap(p.summary, answer.Gap) {
		p.state, p.waitStatus, p.answer, p.outputLimits.HasLostOutput = StateEnded, p.summary.WaitStatus, answer, gap != nil
	}
}
