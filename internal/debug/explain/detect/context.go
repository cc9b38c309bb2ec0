package detect

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// Where no evidence gives another script a role, a finding quotes that script's recorded calls and says that their effect is unknown.
// They never change the kind, the rank or the confidence of the finding.

// maxContextCount bounds the calls of each kind that a finding lists.
const maxContextCount = 3

// AddContext quotes what other actors did around the request in which a finding shows.
func (d *FailureDetector) AddContext(ctx context.Context, found *finding.Finding) {
	shown := found.GetShownRequest()
	if !d.HasOtherActor(found) && (shown == nil || !shown.ViolatesCheckByItself()) {
		if shown != nil && shown.IsRefused() && found.UnblockedWait == nil {
			found.UnblockedWait = d.NewRequestWait(shown, shown.GetEndTime())
		}
		switch {
		case shown == nil:
			d.addPeerActivity(found)
			d.addPredecessors(ctx, found)
		case shown.IsFile:
			d.addLastWrites(found, shown)
		default:
			d.addOtherSide(found, shown)
		}
	}
	if found.Kind == finding.ExpiredLock || found.Fault != nil && !d.HasOtherActor(found) {
		d.addEarlierDelay(found, shown)
	}
	if len(found.ContextSteps) > 0 {
		found.AddContext(fact.UnknownEffect)
	}
	d.addFailedScripts(found)
}

// HasOtherActor reports whether a finding gives a role to more than one actor.
func (d *FailureDetector) HasOtherActor(found *finding.Finding) bool {
	requests := found.ListRequests()
	return found.Kind != finding.ExternalWrite &&
		(slices.ContainsFunc(found.AccessSteps, func(step *graph.Step) bool { return !d.IsOwn(step.ID.Process) }) ||
			slices.ContainsFunc(requests, func(other *graph.Request) bool { return !d.IsSameActor(other, requests[0]) }))
}

// addFailedScripts says how the other scripts of a finding ended, if they did not exit with 0. Their work may be incomplete.
func (d *FailureDetector) addFailedScripts(found *finding.Finding) {
	isInvolved := map[int]bool{}
	for part := range found.Notes {
		isInvolved[d.GetScriptIndex(part.ID.Process)] = true
		isInvolved[part.ID.Process] = isInvolved[part.ID.Process] || graph.IsSignaled(&d.Processes[part.ID.Process])
	}
	for _, step := range slices.Concat(found.AccessSteps, found.ContextSteps) {
		isInvolved[d.GetScriptIndex(step.ID.Process)] = true
	}
	for _, index := range slices.Sorted(maps.Keys(isInvolved)) {
		if isInvolved[index] && !d.IsOwn(index) && d.Processes[index].WaitStatus > 0 && d.HasEndedBefore(index, d.Failure.Time) {
			found.AddContext(fact.NewProcessEnd(d.Graph, index))
		}
	}
}

// addLastWrites quotes the last decoded write of each of a few programs to the footprint of shown.
func (d *Detector) addLastWrites(found *finding.Finding, shown *graph.Request) {
	subject := graph.FindLast(shown.Operations, func(own *graph.Operation) bool {
		return (own.IsRead() || own.Kind == protocol.KindCounter) && !own.IsBookkeeping() && own.Extent != protocol.ExtentDescendants
	})
	if subject == nil || shown.IsOpaque || !shown.HasReply() || subject.IsStateRead() || found.Kind == finding.ExternalWrite {
		return
	}
	if !shown.IsRefused() && !slices.ContainsFunc(shown.Operations, func(own *graph.Operation) bool {
		earlier, _ := d.ListNeighbors(own)
		return !own.IsBookkeeping() && slices.ContainsFunc(earlier, (*graph.Operation).IsWrite)
	}) {
		found.AddContext(fact.NewEmptySearch(d.Graph, fact.EarlierWrite))
	}
	before, _ := d.ListNeighbors(subject)
	isListed := map[string]bool{}
	for _, write := range slices.Backward(before) {
		program := d.getProgramName(write.Request)
		if len(isListed) < maxContextCount && !isListed[program] && d.MayHaveAffected(write, subject) && write.Kind != protocol.KindPop &&
			found.Notes[write.Request] == "" {
			isListed[program] = true
			d.addCalls(found, fact.NewNearbyCalls(d.Graph, shown, "", write.Request), write.Request)
		}
		if write.IsBlindWrite() && write.Target == subject.Target {
			break
		}
	}
}

func (d *Detector) addCalls(found *finding.Finding, stated *fact.Fact, requests ...*graph.Request) {
	found.AddContext(stated)
	for _, other := range requests {
		found.ContextSteps = append(found.ContextSteps, d.NewRequestStep(other, ""))
	}
}

// addPeerActivity says what else happened at the peer, or in the process, during a wait that has no blocker.
func (d *Detector) addPeerActivity(found *finding.Finding) {
	waited := found.UnblockedWait
	if waited == nil || waited.Request != nil && (waited.Request.IsFile || waited.Request.WaitsForMessage()) {
		return
	} else if waited.Request == nil && (waited.Awaited == nil || waited.Awaited.Peer.IsZero()) {
		d.addBusyThreads(found, waited)
		return
	}
	activity := d.newPeerActivity(waited)
	if waited.AttemptCount > 1 && !activity.isRefusal {
		return
	}
	activity.addOutstandingRequests(found)
	activity.addOpenTransactions(found)
	activity.addRequestCounts(found)
	own, sent := activity.findOwnSocket(), activity.sent
	isSessionRefused := activity.isRefusal && (sent.IsNotification || sent.IsSessionSetup())
	if sent.HasError(protocol.ErrorConnectionLimit) || len(found.Context) == 0 &&
		(isSessionRefused || own != nil && own.FirstReceive.IsZero()) {
		activity.addOpenConnections(found)
	}
}

// addBusyThreads quotes the waits of the other threads of a process. The recording does not show which of them owns a lock.
func (d *Detector) addBusyThreads(found *finding.Finding, waited *graph.Wait) {
	isListed := map[uint32]bool{waited.Thread: true}
	for _, block := range d.GetTimeline(waited.Process).Blocks {
		if isListed[block.Thread] || len(found.Context) >= maxContextCount {
			continue
		}
		isListed[block.Thread] = true
		inner := d.FindThreadWait(waited.Process, block.Thread, waited)
		if inner != nil && (inner.Request != nil && !inner.IsIdle && !inner.Request.IsBinary() || inner.HasBlock(inspect.BlockOnFileLock)) {
			d.addDelay(found, inner, fact.NewConcurrentWait(d.Graph, inner))
		}
	}
}

// addDelay quotes a wait, which opening states, with its chain.
func (d *Detector) addDelay(found *finding.Finding, waited *graph.Wait, opening *fact.Fact) {
	delay, _ := d.explainWait(waited)
	if waited.Request != nil {
		d.addPeerActivity(delay)
	}
	found.ContextSteps = slices.Concat(found.ContextSteps, delay.AccessSteps, delay.ContextSteps)
	d.addCalls(found, opening, delay.ListRequests()...)
	found.Context = slices.Concat(found.Context, delay.Facts[1:], delay.Context)
}

// addOutstandingRequests lists the slowest requests that were in flight during the wait.
func (a *peerActivity) addOutstandingRequests(found *finding.Finding) {
	getDuration := func(other *graph.Request) time.Duration {
		return cmp.Or(other.ReplyTime, a.waited.End).Sub(other.SendTime)
	}
	slowest := slices.DeleteFunc(slices.Clone(a.outstanding), func(other *graph.Request) bool { return isSameLibrary(other, a.sent) })
	slices.SortStableFunc(slowest, func(first, second *graph.Request) int { return cmp.Compare(getDuration(second), getDuration(first)) })
	for _, other := range slowest[:min(len(slowest), maxContextCount)] {
		found.AddContext(fact.NewOutstandingCall(a.Graph, other, a.sent), a.NewRequestStep(other, "has no reply at that time"))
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
			a.addCalls(found, fact.NewOpenTransaction(a.Graph, open.statements[index], a.sent), open.statements[index])
		}
	}
}

// addRequestCounts lists the scripts with most requests in the minute before a rate limit refused one.
func (a *peerActivity) addRequestCounts(found *finding.Finding) {
	if !a.sent.HasError(protocol.ErrorRateLimit) {
		return
	}
	recent := slices.DeleteFunc(slices.Clone(a.Requests), func(other *graph.Request) bool {
		age := a.sent.SendTime.Sub(other.SendTime)
		return other.ChannelID != a.sent.ChannelID || other.IsNotification || age <= 0 || age >= time.Minute
	})
	groups := groupByScript(a.Reader, recent, func(other *graph.Request) int { return other.ID.Process })
	for _, group := range groups[:min(len(groups), maxContextCount)] {
		a.addCalls(found, fact.NewRequestCount(a.Graph, group, a.sent), group[len(group)-1])
	}
}

func (a *peerActivity) addOpenConnections(found *finding.Finding) {
	groups := a.groupOpenConnections()
	for _, handles := range groups[:min(len(groups), maxContextCount)] {
		if setup := handles[0].Setup; setup != nil {
			found.AddContext(fact.NewOpenConnections(a.Graph, handles), a.NewNotedStep(setup, "is open at that time"))
		}
	}
}

// isSameLibrary reports whether other may be a message of the client library that sent shown, such as a heartbeat.
func isSameLibrary(other, shown *graph.Request) bool {
	return other.IsBinary() && other.ID.Process == shown.ID.Process
}

// addPredecessors quotes the last calls of other scripts that inferred edges put before the end of the failed processes.
// That covers the state which no request of the graph shows, such as the kernel's routes.
func (d *FailureDetector) addPredecessors(ctx context.Context, found *finding.Finding) {
	if !found.HasEvidence(finding.ChildError) && (found.Fault == nil || found.Fault.Call == nil || len(found.Context) > 0) {
		return
	}
	isListed := map[int]bool{}
	for _, source := range slices.Backward(d.Traces) {
		edges, _ := d.ListRecentEdges(source.ID, graph.MaxSearchDistance, func(edge *causal.Edge) bool {
			isOnPeer := slices.ContainsFunc(d.Observations, func(own *graph.Request) bool {
				return own.ID == edge.ToRequest && !own.IsFile
			})
			return !isOnPeer && edge.IsInferred() && edge.Confidence != infer.Guess && !d.IsOwn(edge.From.Process) &&
				d.Processes[source.ID.Process].WaitStatus > 0
		}) // the commands report an unreadable index when they read its edges
		for _, edge := range edges {
			if script := d.GetScriptIndex(edge.From.Process); !isListed[script] && len(isListed) < maxContextCount {
				step, _ := d.ReadAccessStep(ctx, edge.From) // its text says so if it cannot be read
				isListed[script] = true
				found.AddContext(fact.NewPredecessor(d.Graph, &edge), step)
			}
		}
	}
}

// getProgramName returns the name of the script of subject without its run.
func (d *Detector) getProgramName(subject *graph.Request) string {
	program, _, _ := strings.Cut(d.GetScriptName(subject), "@")
	return program
}
