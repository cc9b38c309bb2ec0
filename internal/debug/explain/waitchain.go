package explain

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// waitChain follows the wait-for graph from one wait, and describes it in a finding.
type waitChain struct {
	*conflictGraph
	found *finding
	waits []*wait
	// hasBlocker means that the first wait has one.
	hasBlocker bool
}

// explainWait returns a finding whose description continues opening, which states the wait. Its kind is Timeout unless a blocker gives it another.
func (g *conflictGraph) explainWait(waited *wait, opening ...statement) (found *finding, hasBlocker bool) {
	chain := &waitChain{conflictGraph: g, found: &finding{kind: Timeout, statements: opening, notes: map[*request]string{}}}
	if sent := waited.request; sent != nil {
		chain.found.key, chain.found.channel = getMainOperation(sent).target, sent.channel
	} else if waited.awaited != nil {
		chain.found.channel = waited.awaited.Peer.String()
	}
	chain.followWait(waited)
	return chain.found, chain.hasBlocker
}

// listBlockers returns the candidates for a wait. activity is nil unless it was for a peer or a request.
func (g *conflictGraph) listBlockers(waited *wait) (blockers []*blocker, activity *peerActivity) {
	hasDescriptor := waited.request != nil || waited.awaited != nil
	switch {
	case waited.hasBlock(inspect.BlockOnFileLock):
		return g.listFileLockHolders(waited), nil
	case !hasDescriptor && waited.hasBlock(inspect.BlockOnThread, inspect.BlockWithoutCall):
		return g.listThreadBlockers(waited), nil
	case !hasDescriptor && waited.isOnSemaphore():
		return g.listSemaphoreBlockers(waited), nil
	case !hasDescriptor:
		return append(g.listLateOpeners(waited), g.listLateAppenders(waited)...), nil
	case waited.request == nil && waited.awaited.Peer.IsZero():
		return append(g.listPipeBlockers(waited), g.listLateOpeners(waited)...), nil
	}
	activity = g.newPeerActivity(waited)
	blockers = activity.listBlockers()
	if !slices.ContainsFunc(blockers, func(held *blocker) bool { return held.strength >= strengthRelated }) {
		blockers = append(blockers, g.listProducers(waited)...)
	}
	if waited.awaited != nil && !g.IsHidden[activity.sent.channelID] && len(blockers) == 0 {
		if server := g.findListener(waited, waited.awaited.Peer); server != nil && server.process != waited.process {
			blockers = append(blockers, server)
		}
	}
	return blockers, activity
}

// getHolderName returns the shortest name that tells an actor from the one that waits.
func (g *conflictGraph) getHolderName(processIndex int, thread uint32, waited *wait) string {
	switch script := g.GetScriptIndex(processIndex); {
	case script != g.GetScriptIndex(waited.process):
		return g.GetProcessName(script)
	case processIndex == waited.process && thread != waited.thread:
		return fmt.Sprintf("%s (thread %d)", g.GetProcessName(processIndex), thread)
	default:
		return g.GetProcessName(processIndex)
	}
}

func (g *conflictGraph) getBlockerName(held *blocker, waited *wait) string {
	if held.request != nil && waited.request != nil && g.GetScriptIndex(held.process) == g.GetScriptIndex(waited.process) {
		return g.getActorName(held.request, waited.request)
	}
	return g.getHolderName(held.process, held.thread, waited)
}

func (c *waitChain) addWaitStep(waited *wait, note string) {
	if waited.request != nil {
		c.found.notes[waited.request] = cmp.Or(c.found.notes[waited.request], note)
	} else if waited.block.Record != nil {
		c.found.accessSteps = append(c.found.accessSteps, c.newNotedStep(waited.block.Record, note))
	}
}

// followWait names the blockers of a wait, and goes on with what the first of them waited for.
func (c *waitChain) followWait(waited *wait) {
	const maxChainLength = 8
	if c.waits = append(c.waits, waited); len(c.waits) > maxChainLength {
		return
	}
	isFirst := len(c.waits) == 1
	if waited.hasBlock(inspect.BlockOnChild) {
		c.addWaitStep(waited, "waits for its child")
		child := c.findSourceProcess(waited, waited.getMiddle())
		if inner := c.findActiveWait(child, 0, waited); inner != nil {
			c.hasBlocker = true
			c.followActor(inner, c.GetProcessName(inner.process))
		}
		return
	}
	blockers, activity := c.listBlockers(waited)
	slices.SortStableFunc(blockers, func(first, second *blocker) int { return cmp.Compare(second.strength, first.strength) })
	if len(blockers) == 0 {
		c.addWaitStep(waited, map[bool]string{true: "times out", false: "waits"}[isFirst])
		if isFirst || c.waits[0].hasBlock(inspect.BlockOnChild) && len(c.waits) == 2 {
			c.found.unblockedWait = waited
			if activity != nil {
				activity.addActivity(c.found)
			} else if waited.hasBlock(inspect.BlockOnFileLock) {
				c.found.addStatement("No holder of that lock was found")
			}
		}
		return
	}
	held := blockers[0]
	rivals := slices.DeleteFunc(slices.Clone(blockers[1:]), func(other *blocker) bool {
		return other.strength < held.strength || other.isOutstanding != held.isOutstanding
	})
	c.addWaitStep(waited, map[bool]string{true: "times out", false: "waits for it"}[isFirst && held.kind == Timeout])
	c.found.addStatement("%s%s %s", map[bool]string{true: "Possibly "}[held.isPossibility], c.getBlockerName(held, waited), held.text)
	c.addBlocker(held)
	c.addCandidates("At the same time,", slices.DeleteFunc(slices.Clone(rivals), func(other *blocker) bool {
		return c.getBlockerName(other, waited) == c.getBlockerName(held, waited)
	}), waited)
	c.hasBlocker = true
	if c.found.kind == Timeout {
		c.found.kind, c.found.key = held.kind, cmp.Or(held.key, c.found.key)
	}
	c.found.setEvidence(unnamedByPeer, c.found.hasEvidence(unnamedByPeer) || isFirst && held.strength == strengthCircumstantial && held.kind != Timeout)
	// The message or a replay confirms only the wait. A blocker is certain if decoded footprints or descriptors show it.
	switch {
	case held.doubt != "":
		c.found.addAssumption(Consistent, "%s", held.doubt)
	case held.strength == strengthCircumstantial:
		c.found.addAssumption(Consistent, "The recording does not show the role of %s, so it may be a bystander.", c.getBlockerName(held, waited))
	case held.strength == strengthRelated:
		c.found.addAssumption(Consistent, "The role of %s is inferred from what it did at the time.", c.getBlockerName(held, waited))
	}
	if held.kind == Deadlock {
		return
	}
	// Of several holders, the one that closes a cycle matters.
	var next *wait
	for _, holder := range append([]*blocker{held}, rivals...) {
		if inner := c.findHolderWait(holder, waited); holder == held || inner != nil && slices.ContainsFunc(c.waits, inner.isSame) && !slices.ContainsFunc(c.waits, cmp.Or(next, &wait{}).isSame) {
			next, held = inner, holder
		}
	}
	if next == nil {
		if held.strength > strengthCircumstantial && held.kind != MissedMessage {
			c.addActorEnd(held, waited)
		}
	} else if held.isOutstanding && !slices.ContainsFunc(c.waits, next.isSame) {
		c.followQueuedRequest(next, c.getBlockerName(held, waited))
	} else {
		c.followActor(next, c.getHolderName(next.process, next.thread, waited))
	}
}

func (c *waitChain) addBlocker(held *blocker) {
	c.found.accessSteps = append(c.found.accessSteps, held.steps...)
	if maps.Copy(c.found.notes, held.notes); held.isPossibility {
		c.found.notes[held.request] = "possibly " + held.notes[held.request]
	}
}

// addCandidates lists further blockers, one for each actor.
func (c *waitChain) addCandidates(opening string, blockers []*blocker, waited *wait) {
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
		c.found.addStatement("%s %s", opening, strings.Join(texts, "; "))
	}
}

// findHolderWait returns what a blocker's actor waited for while it blocked waited, or nil.
func (c *waitChain) findHolderWait(held *blocker, waited *wait) *wait {
	if held.isOutstanding {
		return c.newRequestWait(held.request, cmp.Or(held.end, waited.end))
	}
	inner := c.findActiveWait(held.process, held.thread, waited)
	// One short sleep says nothing of what an actor did during a long wait.
	if inner != nil && (held.isCapacity && slices.ContainsFunc(c.waits, inner.isSame) || inner.hasBlock(inspect.BlockInSleep) && inner.getDuration() < c.waits[0].getDuration()/2) {
		return nil
	}
	// The tasks of an event loop share its thread, and do not wait for each other.
	if inner != nil && held.process == waited.process && held.thread == waited.thread && (inner.block != nil && len(inner.block.Awaited) > 1 || waited.request != nil && waited.attemptCount > 1 && inner.request == nil) {
		return nil
	}
	return inner
}

// followQueuedRequest goes on from a request that was ahead of the waiter, if it waited for a lock itself.
func (c *waitChain) followQueuedRequest(queued *wait, name string) {
	blockers, _ := c.listBlockers(queued)
	if slices.ContainsFunc(blockers, func(held *blocker) bool { return held.strength >= strengthRelated && !held.isOutstanding }) {
		c.found.addStatement("That request of %s was waiting too", name)
		c.followWait(queued)
	}
}

// followActor says what an actor did meanwhile, and goes on from there unless that closes a cycle.
func (c *waitChain) followActor(next *wait, name string) {
	if index := slices.IndexFunc(c.waits, next.isSame); index >= 0 {
		// A program that asks a question on its terminal is not thought of as deadlocked.
		if first := c.waits[0].awaited; first == nil || !first.Description.IsTerminalMaster {
			c.found.kind, c.found.isCycle = Deadlock, true
		}
		c.found.addStatement("None of them could go on, since that leads back to the wait of %s", c.getHolderName(c.waits[index].process, c.waits[index].thread, c.waits[len(c.waits)-1]))
		return
	}
	if parent := c.Processes[next.process].Parent; parent >= 0 && next.request == nil && !next.hasBlock(inspect.BlockInSleep) && !c.hasNamedCommand() {
		c.found.addStatement("Meanwhile %s ran %s, which %s", c.GetProcessName(c.GetScriptIndex(next.process)), c.formatCommand(next.process), c.describeWait(next))
	} else {
		c.found.addStatement("Meanwhile %s %s", name, c.describeWait(next))
	}
	if !next.hasBlock(inspect.BlockInSleep) {
		c.followWait(next)
	}
}

// addActorEnd says so if the script of a blocker had ended.
func (c *waitChain) addActorEnd(held *blocker, waited *wait) {
	script := c.GetScriptIndex(held.process)
	if c.Processes[held.process].WaitStatus > 0 || c.Processes[held.process].WaitStatus == event.UnknownStatus {
		script = held.process
	}
	if hasRecordedEnd(&c.Processes[script]) && c.hasEndedBefore(script, waited.end) && c.hasEndedBefore(held.process, waited.end) && (held.end.IsZero() || held.kind == KindError) {
		c.found.addStatement("%s was gone by then (%s)", c.GetProcessName(script), inspect.FormatEnd(c.Processes[script].WaitStatus))
	}
}

// hasNamedCommand reports whether the last wait was for a child or its output, whose sentence has the command line.
func (c *waitChain) hasNamedCommand() bool {
	last := c.waits[len(c.waits)-1]
	return last.hasBlock(inspect.BlockOnChild) || last.request == nil && last.awaited != nil && last.awaited.Peer.IsZero() && !last.awaited.IsOutput
}
