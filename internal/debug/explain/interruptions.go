package explain

import (
	"slices"
	"strings"
	"time"
	"unicode"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
	"reprise/internal/recording"
)

// A script that makes many requests is nearly always waiting for one. That a signal ended it in such a wait does not make the wait its cause.

// findTerminatedAncestor returns the outermost of a process and its ancestors for which wasTerminated is true, or event.NoParent.
func (e *Explainer) findTerminatedAncestor(processIndex int) int {
	outermost := event.NoParent
	for ; processIndex != event.NoParent; processIndex = e.Processes[processIndex].Parent {
		if e.wasTerminated(processIndex) {
			outermost = processIndex
		}
	}
	return outermost
}

// findSignalSender returns the last access that sent a signal to a process shortly before its end, or nil.
func (e *Explainer) findSignalSender(processIndex int) (*causal.AccessID, error) {
	end := causal.AccessID{Process: processIndex, Number: recording.GetLastAccess(&e.Processes[processIndex])}
	signals, err := e.listRecentEdges(end, maxRecentEdgeCount, func(edge *causal.Edge) bool { return edge.Rule == infer.RuleKillSignal })
	if len(signals) == 0 {
		return nil, err
	}
	return &signals[0].From, err
}

// getUsualDuration returns the median duration of the script's earlier waits for requests of the same shape. It is 0 if there were fewer than two.
func (g *conflictGraph) getUsualDuration(waited *wait) time.Duration {
	var durations []time.Duration
	script := g.GetScriptIndex(waited.process)
	if sent := waited.request; sent != nil {
		earlier, _ := splitRequests(g.byScript[script], sent)
		for _, other := range earlier {
			if other.replyAccess != 0 && removeDigits(other.text.Sent) == removeDigits(sent.text.Sent) && !other.isFailed() {
				durations = append(durations, other.replyTime.Sub(other.sendTime))
			}
		}
	}
	if slices.Sort(durations); len(durations) < 2 {
		return 0
	}
	return durations[(len(durations)-1)/2]
}

// reviseUsualWait corrects the finding of a wait that had only just begun, or had not lasted much longer than earlier ones.
func (i *investigation) reviseUsualWait(found *finding) {
	waited := found.unblockedWait
	if waited == nil || waited.attemptCount > 1 || found.kind != Timeout {
		return
	}
	duration, usual := waited.getDuration(), i.getUsualDuration(waited)
	if victim := i.findTerminatedAncestor(waited.process); found.hasEvidence(endedInWait) && victim != event.NoParent {
		if start, end := i.getLifetime(victim); duration < 2*usual && 2*duration < end.Sub(start) || duration < timeTolerance && 8*duration < end.Sub(start) {
			i.describeTermination(found, victim)
		}
	} else if duration < usual {
		found.addAssumption(Consistent, "Earlier requests like it had taken longer, so a time limit of the whole job may have ended the wait.")
	}
}

// describeTermination replaces the sentences on the wait of found by one on the end of the process victim. Those on the outcome of a change stay.
func (i *investigation) describeTermination(found *finding, victim int) {
	waited := found.unblockedWait
	start, end := i.getLifetime(victim)
	found.fault.isIdleWait = true
	found.setStatement("%s was %s after %s. At that time %s had only %s.", i.GetProcessName(victim), inspect.FormatEnd(i.Processes[victim].WaitStatus),
		i.describeDuration(start, end), i.GetProcessName(waited.process), i.describeWait(waited))
	if waited.request != nil {
		if change := i.findUnknownOutcome(getMainOperation(waited.request)); change != nil {
			found.statements = append(found.statements, change.statements...)
		}
		found.notes[waited.request] = "is interrupted"
	}
	sender, _ := i.findSignalSender(victim) // the commands report an unreadable index when they read its edges
	if sender != nil {
		found.addStatement("%s sent it a signal.", i.FormatAccess(sender.Process, sender.Number))
	}
	if sender != nil && !i.isOwn(sender.Process) || sender == nil && i.Processes[victim].Parent == event.NoParent {
		found.kind = Killed
	}
}

// removeDigits gives the requests of a loop over numbered items one text.
func removeDigits(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsDigit), "")
}
