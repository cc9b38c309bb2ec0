package detect

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// A script that makes many requests is nearly always waiting for one. That a signal ended it in such a wait does not make the wait its
// cause.

// The roles of the call in which a wait ended.
const noteTimeout, noteInterruption = "times out", "is interrupted"

// getUsualDuration returns the median duration of the script's earlier waits for requests of the same shape. It is 0 if there were fewer
// than two.
func (d *Detector) getUsualDuration(waited *graph.Wait) time.Duration {
	var durations []time.Duration
	script := d.GetScriptIndex(waited.Process)
	if sent := waited.Request; sent != nil {
		earlier, _ := graph.SplitRequests(d.ByScript[script], sent)
		for _, other := range earlier {
			if other.ReplyAccess != 0 && graph.RemoveDigits(other.Text.Sent) == graph.RemoveDigits(sent.Text.Sent) && !other.IsFailed() {
				durations = append(durations, other.ReplyTime.Sub(other.SendTime))
			}
		}
	}
	if slices.Sort(durations); len(durations) < 2 {
		return 0
	}
	return durations[(len(durations)-1)/2]
}

// reviseUsualWait corrects the finding of a wait that had only just begun, or had not lasted much longer than earlier ones.
func (d *FailureDetector) reviseUsualWait(ctx context.Context, found *finding.Finding) {
	waited := found.UnblockedWait
	if waited == nil || waited.AttemptCount > 1 ||
		found.Kind != finding.Timeout && (found.Kind != finding.Killed || d.findUnknownSignal(ctx, waited) == 0) {
		return
	}
	duration, usual := waited.GetDuration(), d.getUsualDuration(waited)
	if victim := d.FindTerminatedAncestor(waited.Process); found.HasEvidence(finding.EndedInWait) && victim != event.NoParent {
		if start, end := d.GetLifetime(victim); duration < 2*usual && 2*duration < end.Sub(start) ||
			duration < graph.TimeTolerance && 8*duration < end.Sub(start) {
			found.Fault.IsIdleWait = true
			d.describeTermination(ctx, found, waited, victim)
		}
	} else if duration < usual {
		found.AddAssumption(finding.Consistent,
			"Earlier requests like it had taken longer, so a time limit of the whole job may have ended the wait.")
	}
}

// reviseUsualPause corrects the finding of a wait for a child that slept, and not much longer than an earlier child with the same
// command had run. The time limit was then that of the whole loop.
func (d *FailureDetector) reviseUsualPause(ctx context.Context, found *finding.Finding, waited *graph.Wait) {
	victim := d.FindTerminatedAncestor(waited.Process)
	if victim == event.NoParent || !waited.HasBlock(inspect.BlockOnChild) || !d.isForSleepingChild(waited) {
		return
	}
	child := d.FindSourceProcess(waited, waited.GetMiddle())
	isEarlierPause := func(index int) bool {
		start, end := d.GetLifetime(index)
		return d.Processes[index].Parent == waited.Process && slices.Equal(d.Processes[index].Argv, d.Processes[child].Argv) &&
			end.Before(waited.Start) && waited.GetDuration() < 2*end.Sub(start)
	}
	if slices.ContainsFunc(d.ListProcessIndexes()[:child], isEarlierPause) {
		d.describeTermination(ctx, found, waited, victim)
	}
}

// describeTermination replaces the sentences on the wait of found by one on the end of the process victim. Those on the outcome of a
// change stay.
func (d *FailureDetector) describeTermination(ctx context.Context, found *finding.Finding, waited *graph.Wait, victim int) {
	start, end := d.GetLifetime(victim)
	found.SetStatement("%s was %s after %s. At that time %s had only %s.", d.GetProcessName(victim),
		inspect.FormatEnd(d.Processes[victim].WaitStatus),
		d.DescribeDuration(start, end), d.GetProcessName(waited.Process), d.DescribeWait(waited))
	if waited.Request != nil {
		if change := d.findUnknownOutcome(graph.GetMainOperation(waited.Request)); change != nil {
			found.Statements = append(found.Statements, change.Statements...)
		}
		found.Notes[waited.Request] = noteInterruption
	}
	sender := d.FindFatalSender(ctx, victim)
	if sender != nil {
		found.AddStatement("%s sent it a signal.", d.FormatAccess(sender.Process, sender.Number))
		d.addSenderStep(ctx, found, *sender)
	}
	if sender != nil && !d.IsOwn(sender.Process) || sender == nil && d.Processes[victim].Parent == event.NoParent {
		found.Kind = finding.Killed
	}
}

// findForeignSender returns the access by which another script sent the signal that ended a wait, or nil.
func (d *FailureDetector) findForeignSender(ctx context.Context, waited *graph.Wait) *causal.AccessID {
	for victim := waited.Process; victim != event.NoParent && d.wasEndedDuring(waited); victim = d.Processes[victim].Parent {
		if process := &d.Processes[victim]; graph.IsSignaled(process) || process.WaitStatus == event.UnknownStatus {
			if sender := d.FindFatalSender(ctx, victim); sender != nil && !d.IsOwn(sender.Process) {
				return sender
			}
		}
	}
	if !isInterrupted(waited) {
		return nil
	}
	for _, edge := range d.ListRecentSignals(waited.Process) {
		if edge.To.Number == waited.Block.Record.AccessNumber+1 && !d.IsOwn(edge.From.Process) {
			return &edge.From
		}
	}
	return nil
}

// findUnknownSignal returns the signal that ended a wait if no recorded access sent it, and otherwise 0.
func (d *FailureDetector) findUnknownSignal(ctx context.Context, waited *graph.Wait) unix.Signal {
	switch {
	case d.wasEndedDuring(waited):
		return d.FindUnknownSignal(ctx, waited.Process, waited.End, graph.MaxPollInterval)
	case isInterrupted(waited):
		return d.FindUnknownSignal(ctx, waited.Process, waited.End, graph.TimeTolerance)
	default:
		return 0
	}
}

func isInterrupted(waited *graph.Wait) bool {
	return waited.Block != nil && waited.Block.Record != nil && waited.Block.Record.GetErrno() == unix.EINTR
}

// wasEndedByParent reports whether a process was killed inside a wait by a parent that is more than its time limit.
func (d *FailureDetector) wasEndedByParent(ctx context.Context, waited *graph.Wait) bool {
	return isUnfinished(waited) && !d.HasSupervisor(waited.Process) && d.WasKilledByParent(ctx, waited.Process)
}

// describeTimeout says how the wait of the process name ended.
func (d *FailureDetector) describeTimeout(ctx context.Context, name string, waited *graph.Wait) finding.Statement {
	switch {
	case d.findForeignSender(ctx, waited) != nil, d.findUnknownSignal(ctx, waited) != 0:
		return finding.NewStatement("%s was interrupted: it %s.", name, d.DescribeWait(waited))
	case name == d.GetProcessName(waited.Process) && d.wasEndedByParent(ctx, waited):
		return finding.NewStatement("%s was killed by its parent: it %s.", name, d.DescribeWait(waited))
	case waited.AttemptCount > 1:
		return finding.NewStatement("%s gave up: it %s.", name, d.DescribeWait(waited))
	default:
		return finding.NewStatement("%s timed out: it %s.", name, d.DescribeWait(waited))
	}
}

// addForeignSender reports a signal from outside the script that ended the wait of found. The recording does not show that a time limit
// was its reason. A signal from the parent changes only the note of the wait.
func (d *FailureDetector) addForeignSender(ctx context.Context, found *finding.Finding, waited *graph.Wait) {
	isForeign := true
	if sender := d.findForeignSender(ctx, waited); sender != nil {
		found.AddStatement("%s sent the signal that ended the wait.", d.FormatAccess(sender.Process, sender.Number))
		d.addSenderStep(ctx, found, *sender)
	} else if signal := d.findUnknownSignal(ctx, waited); signal != 0 {
		addUnknownSignal(found, signal)
	} else if isForeign = false; !d.wasEndedByParent(ctx, waited) {
		return
	}
	if found.Notes[waited.Request] == noteTimeout {
		found.Notes[waited.Request] = noteInterruption
	}
	for _, step := range found.AccessSteps {
		if step.Note == noteTimeout {
			step.Note = noteInterruption
		}
	}
	if isForeign && found.Kind == finding.Timeout {
		found.Kind = finding.Killed
	}
}

// addUnknownSignal says that signal, which no recorded access sent, ended the wait of found.
func addUnknownSignal(found *finding.Finding, signal unix.Signal) {
	found.AddStatement("%s ended the wait, and no recorded call that sent it was found.", display.GetSignalName(signal))
	found.AddAssumption(finding.Consistent, "The recording does not show whether a time limit was the reason for that signal.")
}

// addSenderStep adds the access sender to the steps of found, if another script made it.
func (d *FailureDetector) addSenderStep(ctx context.Context, found *finding.Finding, sender causal.AccessID) {
	step, err := d.ReadAccessStep(ctx, sender)
	if d.KeepReadError(err); !d.IsOwn(sender.Process) {
		step.Note, found.AccessSteps = "sends the signal", append(found.AccessSteps, step)
	}
}
