package detect

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
)

// Where no evidence gives another script a role, a finding lists that script's recorded calls and says that their effect is unknown.
// They never change the kind, the rank or the confidence of the finding.

// maxContextCount bounds the calls of each kind that a finding lists.
const maxContextCount = 3

// describeSent returns the text of a request. That of a binary one is unreadable, and is left to its step.
func describeSent(subject *graph.Request) string {
	if subject.IsBinary() {
		return "an undecoded message"
	}
	return subject.Text.Sent
}

// addActivity says what else happened at the peer during a wait that has no blocker.
func (a *peerActivity) addActivity(found *finding.Finding) {
	const minDuration = 100 * time.Millisecond
	isLong := a.waited.GetDuration() >= minDuration
	if a.sent.WaitsForMessage() && isLong {
		a.addMissingProducer(found, a.waited)
	}
	if a.sent.IsFile || a.sent.WaitsForMessage() || a.waited.AttemptCount > 1 && !a.isRefusal {
		return
	}
	own := a.findOwnSocket()
	isSilent := own != nil && !own.Description.IsDatagram() && own.FirstReceive.IsZero()
	if isSilent && isLong && a.waited.Awaited != nil && !a.waited.Awaited.IsConnecting {
		found.AddStatement("The connection was established, and no byte arrived on it.")
	}
	if len(a.answered) > 0 && isLong {
		found.AddStatement("The service answered %s meanwhile.", display.FormatCount(len(a.answered), "other request", "other requests"))
	}
	stepCount := len(found.ContextSteps)
	a.addOutstandingRequests(found)
	a.addOpenTransactions(found)
	if len(found.ContextSteps) == stepCount &&
		(isSilent && (isLong || !own.Disconnect.IsZero()) || a.isRefusal && (a.sent.IsNotification || a.sent.IsSessionSetup())) {
		a.addOpenConnections(found)
	}
	a.addEarlierRequests(found, a.sent)
	if len(found.ContextSteps) > stepCount {
		found.AddStatement("The recording does not show whether that had an effect on it.")
	}
}

// addOutstandingRequests lists the slowest requests that were in flight during the wait.
func (a *peerActivity) addOutstandingRequests(found *finding.Finding) {
	getDuration := func(other *graph.Request) time.Duration {
		return cmp.Or(other.ReplyTime, a.waited.End).Sub(other.SendTime)
	}
	slowest := slices.DeleteFunc(slices.Clone(a.outstanding), func(other *graph.Request) bool { return isSameLibrary(other, a.sent) })
	slices.SortStableFunc(slowest, func(first, second *graph.Request) int { return cmp.Compare(getDuration(second), getDuration(first)) })
	for _, other := range slowest[:min(len(slowest), maxContextCount)] {
		result := "got no reply"
		if other.ReplyAccess != 0 {
			result = "took " + a.DescribeDuration(other.SendTime, other.ReplyTime)
		}
		order := "before"
		if other.SendTime.After(a.sent.SendTime) {
			order = "after"
		}
		found.AddContext(a.NewRequestStep(other, "has no reply at that time"), "%s sent %s %s it, which %s.",
			a.GetActorName(other, a.sent), describeSent(other), order, result)
	}
	if count := len(slowest) - maxContextCount; count > 0 {
		found.AddStatement("%s no reply at that time.", display.FormatCount(count, "more request had", "more requests had"))
	}
}

// addOpenTransactions lists the last statements of open transactions that had changed or locked something.
// A foreign key or a trigger, which the traffic does not show, can make any table depend on them.
func (a *peerActivity) addOpenTransactions(found *finding.Finding) {
	count := 0
	for _, open := range a.listOpenTransactions() {
		index := slices.IndexFunc(open.statements, func(statement *graph.Request) bool {
			return !statement.IsPlainRead() || a.sent.LocksTable() && statement.IsQuery()
		})
		if index >= 0 && count < maxContextCount && a.mayHaveWaitedForLock() {
			count++
			statement := open.statements[index]
			found.AddContext(a.NewRequestStep(statement, "runs in an open transaction"),
				"%s had run %s in a transaction that was still open.",
				a.GetActorName(statement, a.sent), statement.Text.Sent)
		}
	}
}

func (a *peerActivity) addOpenConnections(found *finding.Finding) {
	groups := a.groupOpenConnections()
	for _, handles := range groups[:min(len(groups), maxContextCount)] {
		if first := handles[0]; first.Setup != nil {
			found.AddContext(a.NewNotedStep(first.Setup, "is open at that time"), "%s had %s open to that peer.",
				a.getHolderName(first.Process, first.GetThread(), a.waited), display.FormatCount(len(handles), "connection", "connections"))
		}
	}
}

// addEarlierRequests lists, for a peer whose keys may depend on each other, what other actors had sent it that was no known read.
func (d *Detector) addEarlierRequests(found *finding.Finding, shown *graph.Request) {
	isCandidate := func(other *graph.Request) bool {
		if other.Channel != shown.Channel && other.Address != shown.Address || other.IsNotification || other.IsFile ||
			other.IsSessionSetup() || other.IsSessionEnd() {
			return false
		}
		hasUnknownEffect := other.MayHaveWritten() && (!other.HasIndependentKeys() || other.Action == 0) ||
			other.Action.HasAny(protocol.ActionDefine|protocol.ActionTerminate)
		isListed := slices.ContainsFunc(found.ContextSteps, func(step *graph.Step) bool { return step.Request == other })
		return hasUnknownEffect && !isListed && other.SendTime.Before(shown.GetEndTime()) && (!other.IsFailed() || other.HasExitStatus) &&
			(!d.IsSameActor(other, shown) || found.Kind == finding.ExternalWrite && found.Notes[other] == "") &&
			!isSameLibrary(other, shown)
	}
	var earlier []*graph.Request // latest first
	for _, other := range slices.Backward(d.Requests) {
		if isCandidate(other) {
			earlier = append(earlier, other)
		}
	}
	groups := groupByScript(d.Reader, earlier, func(other *graph.Request) int { return other.ID.Process })
	slices.SortFunc(groups, func(first, second []*graph.Request) int { return second[0].Position - first[0].Position })
	for _, group := range groups[:min(len(groups), maxContextCount)] {
		d.addRequestsOfScript(found, group, shown)
	}
}

// addRequestsOfScript takes requests that are latest first.
func (d *Detector) addRequestsOfScript(found *finding.Finding, requests []*graph.Request, shown *graph.Request) {
	var texts []string
	for _, other := range slices.Backward(requests[:min(len(requests), maxContextCount)]) {
		found.ContextSteps = append(found.ContextSteps, d.NewRequestStep(other, "precedes it"))
		if !other.IsBinary() && other.Text.Sent != "" {
			texts = append(texts, other.Text.Sent)
		}
	}
	name, count := d.GetActorName(requests[0], shown), display.FormatCount(len(requests), "request", "requests")
	switch len(texts) {
	case 0:
		found.AddStatement("%s had sent that peer %s of unknown effect.", name, count)
	case len(requests):
		found.AddStatement("%s had sent that peer: %s.", name, strings.Join(texts, "; "))
	default:
		found.AddStatement("%s had sent that peer %s that may have changed it, among them: %s.", name, count, strings.Join(texts, "; "))
	}
}

// AddPeerContext lists what other actors did at the peer of a reply that the finding leaves unexplained.
func (d *Detector) AddPeerContext(found *finding.Finding) {
	shown := found.GetUnexplainedRequest()
	if shown == nil || len(found.ContextSteps) > 0 || shown.HasIndependentKeys() && !shown.IsRefused() {
		return
	}
	d.newPeerActivity(&graph.Wait{Process: shown.ID.Process, Thread: shown.Thread, Start: shown.SendTime, End: shown.ReplyTime,
		Request: shown, AttemptCount: 1}).addActivity(found)
}

// isSameLibrary reports whether other may be a message of the client library that sent shown, such as a heartbeat.
func isSameLibrary(other, shown *graph.Request) bool {
	return other.IsBinary() && other.ID.Process == shown.ID.Process
}

// DescribeOtherClients says what other actors had sent to the peer of shown. It returns nil if they had sent only reads.
func (d *Detector) DescribeOtherClients(shown *graph.Request) []finding.Statement {
	var listing finding.Finding
	d.addEarlierRequests(&listing, shown)
	return listing.Statements
}

// DescribePredecessors names the last calls of other scripts that inferred edges put before the end of a process, and returns their steps.
// That covers the state which no request of the graph shows, such as the kernel's routes or the queues of an undecoded broker.
func (d *FailureDetector) DescribePredecessors(ctx context.Context, end causal.AccessID) (statements []finding.Statement,
	steps []*graph.Step) {
	edges, err := d.ListRecentEdges(end, end.Number, func(edge *causal.Edge) bool {
		return edge.IsInferred() && !d.IsOwn(edge.From.Process)
	})
	d.KeepReadError(err)
	isListed := map[int]bool{}
	for _, edge := range edges {
		script := d.GetScriptIndex(edge.From.Process)
		if isListed[script] || len(steps) == maxContextCount {
			continue
		}
		step, err := d.ReadAccessStep(ctx, edge.From)
		if d.KeepReadError(err); err != nil {
			break
		}
		isListed[script], step.Note = true, "precedes it"
		steps = append(steps, step)
		statements = append(statements, finding.NewStatement("%s (%s) came before %s (%s).", step.FormatLocation(),
			d.FormatCommand(edge.From.Process), d.FormatAccess(edge.To.Process, edge.To.Number), new(d.NewLink(&edge)).FormatReason()))
	}
	return statements, steps
}
