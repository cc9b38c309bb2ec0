package explain

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
)

// Where no evidence gives another script a role, a finding lists that script's recorded calls and says that their effect is unknown.
// They never change the kind, the rank or the confidence of the finding.

// maxContextCount bounds the calls of each kind that a finding lists.
const maxContextCount = 3

// addContext adds a sentence on a recorded call, and its step.
func (f *finding) addContext(step *Step, format string, arguments ...any) {
	f.addStatement(format, arguments...)
	f.contextSteps = append(f.contextSteps, step)
}

// describeSent returns the text of a request. That of a binary one is unreadable, and is left to its step.
func describeSent(subject *request) string {
	if subject.isBinary() {
		return "an undecoded message"
	}
	return subject.text.Sent
}

// addActivity says what else happened at the peer during a wait that has no blocker.
func (a *peerActivity) addActivity(found *finding) {
	const minDuration = 100 * time.Millisecond
	isLong := a.waited.getDuration() >= minDuration
	if a.sent.waitsForMessage() && isLong {
		a.addMissingProducer(found, a.waited)
	}
	if a.sent.isFile || a.sent.waitsForMessage() || a.waited.attemptCount > 1 && !a.isRefusal {
		return
	}
	own := a.findOwnSocket()
	isSilent := own != nil && !own.Description.IsDatagram() && own.FirstReceive.IsZero()
	if isSilent && isLong && a.waited.awaited != nil && !a.waited.awaited.IsConnecting {
		found.addStatement("The connection was established, and no byte arrived on it.")
	}
	if len(a.answered) > 0 && isLong {
		found.addStatement("The service answered %s meanwhile.", display.FormatCount(len(a.answered), "other request", "other requests"))
	}
	stepCount := len(found.contextSteps)
	a.addOutstandingRequests(found)
	a.addOpenTransactions(found)
	if len(found.contextSteps) == stepCount && (isSilent && (isLong || !own.Disconnect.IsZero()) || a.isRefusal && (a.sent.isNotification || a.sent.isSessionSetup())) {
		a.addOpenConnections(found)
	}
	a.addEarlierRequests(found, a.sent)
	if len(found.contextSteps) > stepCount {
		found.addStatement("The recording does not show whether that had an effect on it.")
	}
}

// addOutstandingRequests lists the slowest requests that were in flight during the wait.
func (a *peerActivity) addOutstandingRequests(found *finding) {
	getDuration := func(other *request) time.Duration { return cmp.Or(other.replyTime, a.waited.end).Sub(other.sendTime) }
	slowest := slices.DeleteFunc(slices.Clone(a.outstanding), func(other *request) bool { return isSameLibrary(other, a.sent) })
	slices.SortStableFunc(slowest, func(first, second *request) int { return cmp.Compare(getDuration(second), getDuration(first)) })
	for _, other := range slowest[:min(len(slowest), maxContextCount)] {
		result := "got no reply"
		if other.replyAccess != 0 {
			result = "took " + a.describeDuration(other.sendTime, other.replyTime)
		}
		order := "before"
		if other.sendTime.After(a.sent.sendTime) {
			order = "after"
		}
		found.addContext(a.newRequestStep(other, "has no reply at that time"), "%s sent %s %s it, which %s.",
			a.getActorName(other, a.sent), describeSent(other), order, result)
	}
	if count := len(slowest) - maxContextCount; count > 0 {
		found.addStatement("%s no reply at that time.", display.FormatCount(count, "more request had", "more requests had"))
	}
}

// addOpenTransactions lists the last statements of open transactions that had changed or locked something.
// A foreign key or a trigger, which the traffic does not show, can make any table depend on them.
func (a *peerActivity) addOpenTransactions(found *finding) {
	count := 0
	for _, open := range a.listOpenTransactions() {
		index := slices.IndexFunc(open.statements, func(statement *request) bool {
			return !statement.isPlainRead() || a.sent.locksTable() && statement.isQuery()
		})
		if index >= 0 && count < maxContextCount && a.mayHaveWaitedForLock() {
			count++
			statement := open.statements[index]
			found.addContext(a.newRequestStep(statement, "runs in an open transaction"), "%s had run %s in a transaction that was still open.",
				a.getActorName(statement, a.sent), statement.text.Sent)
		}
	}
}

func (a *peerActivity) addOpenConnections(found *finding) {
	groups := a.groupOpenConnections()
	for _, handles := range groups[:min(len(groups), maxContextCount)] {
		if first := handles[0]; first.Setup != nil {
			found.addContext(a.newNotedStep(first.Setup, "is open at that time"), "%s had %s open to that peer.",
				a.getHolderName(first.Process, first.GetThread(), a.waited), display.FormatCount(len(handles), "connection", "connections"))
		}
	}
}

// addEarlierRequests lists, for a peer whose keys may depend on each other, what other actors had sent it that was no known read.
func (g *conflictGraph) addEarlierRequests(found *finding, shown *request) {
	isCandidate := func(other *request) bool {
		if other.channel != shown.channel && other.address != shown.address || other.isNotification || other.isFile || other.isSessionSetup() || other.isSessionEnd() {
			return false
		}
		hasUnknownEffect := other.mayHaveWritten() && (!other.hasIndependentKeys() || other.action == 0) ||
			other.action.HasAny(protocol.ActionDefine|protocol.ActionTerminate)
		isListed := slices.ContainsFunc(found.contextSteps, func(step *Step) bool { return step.request == other })
		return hasUnknownEffect && !isListed && other.sendTime.Before(shown.getEndTime()) && !other.isFailed() &&
			(!g.isSameActor(other, shown) || found.kind == ExternalWrite && found.notes[other] == "") && !isSameLibrary(other, shown)
	}
	var earlier []*request // latest first
	for _, other := range slices.Backward(g.requests) {
		if isCandidate(other) {
			earlier = append(earlier, other)
		}
	}
	groups := groupByScript(g.Explainer, earlier, func(other *request) int { return other.id.Process })
	slices.SortFunc(groups, func(first, second []*request) int { return second[0].position - first[0].position })
	for _, group := range groups[:min(len(groups), maxContextCount)] {
		g.addRequestsOfScript(found, group, shown)
	}
}

// addRequestsOfScript takes requests that are latest first.
func (g *conflictGraph) addRequestsOfScript(found *finding, requests []*request, shown *request) {
	var texts []string
	for _, other := range slices.Backward(requests[:min(len(requests), maxContextCount)]) {
		found.contextSteps = append(found.contextSteps, g.newRequestStep(other, "precedes it"))
		if !other.isBinary() && other.text.Sent != "" {
			texts = append(texts, other.text.Sent)
		}
	}
	name, count := g.getActorName(requests[0], shown), display.FormatCount(len(requests), "request", "requests")
	switch len(texts) {
	case 0:
		found.addStatement("%s had sent that peer %s of unknown effect.", name, count)
	case len(requests):
		found.addStatement("%s had sent that peer: %s.", name, strings.Join(texts, "; "))
	default:
		found.addStatement("%s had sent that peer %s that may have changed it, among them: %s.", name, count, strings.Join(texts, "; "))
	}
}

// addPeerContext lists what other actors did at the peer of a reply that the finding leaves unexplained.
func (g *conflictGraph) addPeerContext(found *finding) {
	shown := found.getUnexplainedRequest()
	if shown == nil || len(found.contextSteps) > 0 || shown.hasIndependentKeys() && !shown.isRefused() {
		return
	}
	g.newPeerActivity(&wait{process: shown.id.Process, thread: shown.thread, start: shown.sendTime, end: shown.replyTime,
		request: shown, attemptCount: 1}).addActivity(found)
}

// isSameLibrary reports whether other may be a message of the client library that sent shown, such as a heartbeat.
func isSameLibrary(other, shown *request) bool {
	return other.isBinary() && other.id.Process == shown.id.Process
}

// describeOtherClients says what other actors had sent to the peer of shown. It returns nil if they had sent only reads.
func (g *conflictGraph) describeOtherClients(shown *request) []statement {
	var listing finding
	g.addEarlierRequests(&listing, shown)
	return listing.statements
}
