package detect

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// waitChain follows the wait-for graph from one wait, and describes it in a finding.
type waitChain struct {
	*Detector
	found *finding.Finding
	waits []*graph.Wait
	// hasBlocker means that the first wait has one.
	hasBlocker bool
}

// explainWait returns a finding whose description continues opening, which states the wait. Its kind is Timeout unless a blocker gives it
// another.
func (d *Detector) explainWait(waited *graph.Wait, opening ...finding.Statement) (found *finding.Finding, hasBlocker bool) {
	chain := &waitChain{Detector: d,
		found: &finding.Finding{Kind: finding.Timeout, Statements: opening, Notes: map[*graph.Request]string{}}}
	if sent := waited.Request; sent != nil {
		chain.found.Key, chain.found.Channel = graph.GetMainOperation(sent).Target, sent.Channel
	} else if waited.Awaited != nil {
		chain.found.Channel = waited.Awaited.Peer.String()
	}
	chain.followWait(waited)
	return chain.found, chain.hasBlocker
}

// listBlockers returns the candidates for a wait. activity is nil unless it was for a peer or a request.
func (d *Detector) listBlockers(waited *graph.Wait) (blockers []*blocker, activity *peerActivity) {
	hasDescriptor := waited.Request != nil || waited.Awaited != nil
	switch {
	case waited.HasBlock(inspect.BlockOnFileLock):
		return d.listFileLockHolders(waited), nil
	case !hasDescriptor && waited.HasBlock(inspect.BlockOnThread, inspect.BlockWithoutCall):
		return d.listThreadBlockers(waited), nil
	case !hasDescriptor && waited.IsOnSemaphore():
		return d.listSemaphoreBlockers(waited), nil
	case !hasDescriptor:
		return append(d.listLateOpeners(waited), d.listLateAppenders(waited)...), nil
	case waited.Request == nil && waited.Awaited.Peer.IsZero():
		return append(d.listPipeBlockers(waited), d.listLateOpeners(waited)...), nil
	}
	activity = d.newPeerActivity(waited)
	blockers = activity.listBlockers()
	if !slices.ContainsFunc(blockers, func(held *blocker) bool { return held.strength >= strengthRelated }) {
		blockers = append(blockers, d.listProducers(waited)...)
	}
	if waited.Awaited != nil && !d.IsHidden[activity.sent.ChannelID] && len(blockers) == 0 {
		if server := d.findListener(waited, waited.Awaited.Description, waited.Awaited.Peer, false); server != nil && server.process != waited.Process {
			blockers = append(blockers, server)
		}
	}
	return blockers, activity
}

// getHolderName returns the shortest name that tells an actor from the one that waits.
func (d *Detector) getHolderName(processIndex int, thread uint32, waited *graph.Wait) string {
	switch script := d.GetScriptIndex(processIndex); {
	case script != d.GetScriptIndex(waited.Process):
		return d.GetProcessName(script)
	case processIndex == waited.Process && thread != waited.Thread:
		return fmt.Sprintf("%s (thread %d)", d.GetProcessName(processIndex), thread)
	default:
		return d.GetProcessName(processIndex)
	}
}

func (d *Detector) getBlockerName(held *blocker, waited *graph.Wait) string {
	if held.request != nil && waited.Request != nil && d.GetScriptIndex(held.process) == d.GetScriptIndex(waited.Process) {
		return d.GetActorName(held.request, waited.Request)
	}
	return d.getHolderName(held.process, held.thread, waited)
}

func (c *waitChain) addWaitStep(waited *graph.Wait, note string) {
	if waited.Request != nil {
		c.found.Notes[waited.Request] = cmp.Or(c.found.Notes[waited.Request], note)
	} else if waited.Block.Record != nil {
		c.found.AccessSteps = append(c.found.AccessSteps, c.NewNotedStep(waited.Block.Record, note))
	}
}

// followWait names the blockers of a wait, and goes on with what the first of them waited for.
func (c *waitChain) followWait(waited *graph.Wait) {
	const maxChainLength = 8
	if c.waits = append(c.waits, waited); len(c.waits) > maxChainLength {
		return
	}
	isFirst := len(c.waits) == 1
	if waited.HasBlock(inspect.BlockOnChild) {
		c.addWaitStep(waited, "waits for its child")
		if c.IsAwaitedChildGuessed(waited) {
			c.found.AddAssumption(finding.Unconfirmed, "It may instead have waited for the child that sent the signal.")
		}
		child := c.FindSourceProcess(waited, waited.GetMiddle())
		if inner := c.FindActiveWait(child, 0, waited); inner != nil {
			c.hasBlocker = true
			c.followActor(inner, c.GetProcessName(inner.Process))
		}
		return
	}
	blockers, activity := c.listBlockers(waited)
	slices.SortStableFunc(blockers, func(first, second *blocker) int { return cmp.Compare(second.strength, first.strength) })
	if len(blockers) == 0 {
		c.addWaitStep(waited, map[bool]string{true: noteTimeout, false: "waits"}[isFirst])
		if isFirst || c.waits[0].HasBlock(inspect.BlockOnChild) && len(c.waits) == 2 {
			c.found.UnblockedWait = waited
			if activity != nil {
				activity.addActivity(c.found)
			} else if waited.HasBlock(inspect.BlockOnFileLock) {
				c.found.AddStatement("No holder of that lock was found")
			}
		}
		return
	}
	held := blockers[0]
	rivals := slices.DeleteFunc(slices.Clone(blockers[1:]), func(other *blocker) bool {
		return other.strength < held.strength || other.isOutstanding != held.isOutstanding
	})
	c.addWaitStep(waited, held.getWaiterNote(isFirst))
	c.found.AddStatement("%s%s %s", map[bool]string{true: "Possibly "}[held.isPossibility], c.getBlockerName(held, waited), held.text)
	c.addBlocker(held)
	c.addCandidates("At the same time,", slices.DeleteFunc(slices.Clone(rivals), func(other *blocker) bool {
		return c.getBlockerName(other, waited) == c.getBlockerName(held, waited)
	}), waited)
	c.hasBlocker = true
	if c.found.Kind == finding.Timeout {
		c.found.Kind, c.found.Key = held.kind, cmp.Or(held.key, c.found.Key)
	}
	c.found.SetEvidence(finding.UnnamedByPeer, c.found.HasEvidence(finding.UnnamedByPeer) ||
		isFirst && held.strength == strengthCircumstantial && held.kind != finding.Timeout)
	// The message or a replay confirms only the wait. A blocker is certain if decoded footprints or descriptors show it.
	switch {
	case held.doubt != "":
		c.found.AddAssumption(finding.Unconfirmed, "%s", held.doubt)
	case held.strength == strengthCircumstantial:
		c.found.AddAssumption(finding.Consistent, "The recording does not show the role of %s, so it may be a bystander.",
			c.getBlockerName(held, waited))
	case held.strength == strengthRelated:
		c.found.AddAssumption(finding.Consistent, "The role of %s is inferred from what it did at the time.",
			c.getBlockerName(held, waited))
	}
	if held.kind == finding.Deadlock || held.isSleeping {
		return
	}
	// Of several holders, the one that closes a cycle matters.
	var next *graph.Wait
	for _, holder := range append([]*blocker{held}, rivals...) {
		if inner := c.findHolderWait(holder, waited); holder == held || inner != nil && slices.ContainsFunc(c.waits, inner.IsSame) &&
			!slices.ContainsFunc(c.waits, cmp.Or(next, &graph.Wait{}).IsSame) {
			next, held = inner, holder
		}
	}
	if next == nil {
		if held.strength > strengthCircumstantial && held.kind != finding.MissedMessage {
			c.addActorEnd(held, waited)
		}
	} else if held.isOutstanding && !slices.ContainsFunc(c.waits, next.IsSame) {
		c.followQueuedRequest(next, c.getBlockerName(held, waited))
	} else {
		c.followActor(next, c.getHolderName(next.Process, next.Thread, waited))
	}
}

func (c *waitChain) addBlocker(held *blocker) {
	c.found.AccessSteps = append(c.found.AccessSteps, held.steps...)
	if maps.Copy(c.found.Notes, held.notes); held.isPossibility {
		c.found.Notes[held.request] = "possibly " + held.notes[held.request]
	}
}

// addCandidates lists further blockers, one for each actor.
func (c *waitChain) addCandidates(opening string, blockers []*blocker, waited *graph.Wait) {
	const maxListedCount = 3
	var texts, names []string
	for _, other := range blockers {
		name := c.getBlockerName(other, waited)
		if slices.Contains(names, name) {
			continue
		}
		if names = append(names, name); len(names) <= maxListedCount {
			texts = append(texts, name+map[bool]string{false: " ", true: " possibly "}[other.isPossibility]+other.text)
			c.addBlocker(other)
		}
	}
	if len(names) > maxListedCount {
		texts = append(texts, "and "+display.FormatCount(len(names)-maxListedCount, "more actor did", "more actors did")+" likewise")
	}
	if len(texts) > 0 {
		c.found.AddStatement("%s %s", opening, strings.Join(texts, "; "))
	}
}

// findHolderWait returns what a blocker's actor waited for while it blocked waited, or nil.
func (c *waitChain) findHolderWait(held *blocker, waited *graph.Wait) *graph.Wait {
	if held.isOutstanding {
		return c.NewRequestWait(held.request, cmp.Or(held.end, waited.End))
	}
	inner := c.FindActiveWait(held.process, held.thread, waited)
	if inner != nil && held.kind == finding.LockWait && inner.End.Before(held.start) {
		return nil // it took the lock only after that
	}
	// One short sleep says nothing of what an actor did during a long wait.
	if inner != nil && (held.isCapacity && slices.ContainsFunc(c.waits, inner.IsSame) ||
		inner.HasBlock(inspect.BlockInSleep) && inner.GetDuration() < c.waits[0].GetDuration()/2) {
		return nil
	}
	// The tasks of an event loop share its thread, and do not wait for each other.
	if inner != nil && held.process == waited.Process && held.thread == waited.Thread && (inner.Block != nil &&
		len(inner.Block.Awaited) > 1 || waited.Request != nil && waited.AttemptCount > 1 && inner.Request == nil) {
		return nil
	}
	return inner
}

// followQueuedRequest goes on from a request that was ahead of the waiter, if it waited for a lock itself.
func (c *waitChain) followQueuedRequest(queued *graph.Wait, name string) {
	blockers, _ := c.listBlockers(queued)
	if slices.ContainsFunc(blockers, func(held *blocker) bool { return held.strength >= strengthRelated && !held.isOutstanding }) {
		c.found.AddStatement("That request of %s was waiting too", name)
		c.followWait(queued)
	}
}

// followActor says what an actor did meanwhile, and goes on from there unless that closes a cycle.
func (c *waitChain) followActor(next *graph.Wait, name string) {
	if index := slices.IndexFunc(c.waits, next.IsSame); index >= 0 {
		// A program that asks a question on its terminal is not thought of as deadlocked.
		if first := c.waits[0].Awaited; first == nil || !first.Description.IsTerminalMaster {
			c.found.Kind, c.found.IsCycle = finding.Deadlock, true
		}
		c.found.AddStatement("None of them could go on, since that leads back to the wait of %s",
			c.getHolderName(c.waits[index].Process, c.waits[index].Thread, c.waits[len(c.waits)-1]))
		return
	}
	if script := c.GetScriptIndex(next.Process); name == c.GetProcessName(script) && c.HasEndedBefore(script, c.waits[0].GetMiddle()) {
		name = c.GetProcessName(next.Process) // it outlived the first process of its script
	}
	if parent := c.Processes[next.Process].Parent; parent >= 0 && next.Request == nil && !next.HasBlock(inspect.BlockInSleep) &&
		!c.hasNamedCommand() {
		c.found.AddStatement("Meanwhile %s ran %s, which %s", c.GetProcessName(c.GetScriptIndex(next.Process)),
			c.FormatCommand(next.Process), c.DescribeWait(next))
	} else {
		c.found.AddStatement("Meanwhile %s %s", name, c.DescribeWait(next))
	}
	if !next.HasBlock(inspect.BlockInSleep) {
		c.followWait(next)
	}
}

// addActorEnd says so if the script of a blocker had ended.
func (c *waitChain) addActorEnd(held *blocker, waited *graph.Wait) {
	script := c.GetScriptIndex(held.process)
	if c.Processes[held.process].WaitStatus > 0 || c.Processes[held.process].WaitStatus == event.UnknownStatus {
		script = held.process
	}
	if graph.HasRecordedEnd(&c.Processes[script]) && c.HasEndedBefore(script, waited.End) && c.HasEndedBefore(held.process, waited.End) &&
		(held.end.IsZero() || held.kind == finding.KindError) {
		c.found.AddStatement("%s was gone by then (%s)", c.GetProcessName(script), inspect.FormatEnd(c.Processes[script].WaitStatus))
	}
}

// hasNamedCommand reports whether the last wait was for a child or its output, whose sentence has the command line.
func (c *waitChain) hasNamedCommand() bool {
	last := c.waits[len(c.waits)-1]
	return last.HasBlock(inspect.BlockOnChild) ||
		last.Request == nil && last.Awaited != nil && last.Awaited.Peer.IsZero() && !last.Awaited.IsOutput
}
