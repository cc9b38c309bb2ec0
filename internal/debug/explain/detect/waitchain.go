package detect

import (
	"cmp"
	"maps"
	"slices"

	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// waitChain follows the wait-for graph from one wait, and describes it in a finding.
type waitChain struct {
	*Detector
	found *finding.Finding
	waits []*graph.Wait
	// hasBlocker means that the first wait has one.
	hasBlocker bool
}

// explainWait returns a finding that states a wait and its chain. Its kind is Timeout unless a blocker gives it another.
func (d *Detector) explainWait(waited *graph.Wait) (found *finding.Finding, hasBlocker bool) {
	found = finding.NewKeylessFinding(finding.Timeout, "", fact.NewWait(d.Graph, waited))
	if waited.Request != nil {
		found = finding.NewFinding(finding.Timeout, graph.GetMainOperation(waited.Request), found.Facts...)
	} else if waited.Awaited != nil {
		found.Channel = waited.Awaited.Peer.String()
	}
	chain := &waitChain{Detector: d, found: found}
	chain.followWait(waited)
	return found, chain.hasBlocker
}

// listBlockers returns the candidates for a wait, the best supported first.
func (d *Detector) listBlockers(waited *graph.Wait) (blockers []*blocker) {
	switch {
	case waited.HasBlock(inspect.BlockOnFileLock):
		return d.listFileLockHolders(waited)
	case waited.Request == nil && waited.Awaited == nil:
		return nil
	case waited.Request == nil && waited.Awaited.Peer.IsZero():
		return d.listPipeBlockers(waited)
	}
	activity := d.newPeerActivity(waited)
	blockers = activity.listBlockers()
	if len(blockers) == 0 {
		blockers = d.listProducers(waited)
	}
	if waited.Awaited != nil && !d.IsHidden[activity.sent.ChannelID] && len(blockers) == 0 {
		if server := d.findListener(waited, waited.Awaited.Peer); server != nil && server.process != waited.Process {
			blockers = append(blockers, server)
		}
	}
	slices.SortStableFunc(blockers, func(first, second *blocker) int { return cmp.Compare(second.strength, first.strength) })
	return blockers
}

// followWait names the blockers of a wait, and goes on with what one of them waited for.
func (c *waitChain) followWait(waited *graph.Wait) {
	const maxChainLength = 8
	c.waits = append(c.waits, waited)
	if waited.Request != nil {
		c.found.Notes[waited.Request] = cmp.Or(c.found.Notes[waited.Request], "waits")
	} else if waited.Block.Record != nil {
		c.found.AccessSteps = append(c.found.AccessSteps, c.NewNotedStep(waited.Block.Record, "waits"))
	}
	if len(c.waits) > maxChainLength {
		return
	}
	if waited.HasBlock(inspect.BlockOnChild) {
		if inner := c.FindActiveWait(c.FindSourceProcess(waited, waited.GetMiddle()), 0, waited); inner != nil {
			c.hasBlocker = true
			c.followActor(inner)
		}
		return
	}
	blockers := c.listBlockers(waited)
	if len(blockers) == 0 && c.found.Kind == finding.Timeout {
		c.found.UnblockedWait = waited
	}
	// Of several holders, the one that closes a cycle matters.
	var next *graph.Wait
	for index, held := range c.addBlockers(blockers) {
		inner := c.findHolderWait(held, waited)
		if index == 0 || inner != nil && slices.ContainsFunc(c.waits, inner.IsSame) {
			next = inner
		}
	}
	if next != nil {
		c.followActor(next)
	}
}

// addBlockers states the first of blockers and those of other actors that are equally well supported, and returns them.
func (c *waitChain) addBlockers(blockers []*blocker) (added []*blocker) {
	for _, held := range blockers {
		isListed := func(other *blocker) bool { return other.process == held.process && other.thread == held.thread }
		if held.strength < blockers[0].strength || held.isOutstanding != blockers[0].isOutstanding ||
			slices.ContainsFunc(added, isListed) || len(added) == maxContextCount {
			continue
		}
		added, c.hasBlocker = append(added, held), true
		c.found.AddFacts(held.fact).AccessSteps = append(c.found.AccessSteps, held.steps...)
		maps.Copy(c.found.Notes, held.notes)
		if c.found.Kind == finding.Timeout {
			c.found.Kind, c.found.Key = held.kind, cmp.Or(held.key, c.found.Key)
		}
		// A replay confirms only the wait. A blocker is certain if decoded footprints or descriptors show it.
		if held.doubt != nil && len(added) == 1 {
			c.found.AddAssumption(finding.Unconfirmed, held.doubt)
		} else if held.strength == strengthRelated {
			c.found.AddAssumption(finding.Consistent, fact.CommonLock)
		}
	}
	return added
}

// findHolderWait returns what a blocker's actor waited for while it blocked waited, or nil.
func (c *waitChain) findHolderWait(held *blocker, waited *graph.Wait) *graph.Wait {
	if held.isOutstanding {
		return c.NewRequestWait(held.request, cmp.Or(held.end, waited.End))
	}
	inner := c.FindActiveWait(held.process, held.thread, waited)
	// One short sleep says nothing of what an actor did during a long wait.
	if inner == nil || inner.HasBlock(inspect.BlockInSleep) && inner.GetDuration() < c.waits[0].GetDuration()/2 {
		return nil
	}
	// The tasks of an event loop share its thread, and do not wait for each other.
	isOtherTask := inner.Block != nil && len(inner.Block.Awaited) > 1 || waited.AttemptCount > 1 && inner.Request == nil
	if held.process == waited.Process && held.thread == waited.Thread && isOtherTask {
		return nil
	}
	return inner
}

// followActor says what an actor did meanwhile, and goes on from there unless that closes a cycle.
func (c *waitChain) followActor(next *graph.Wait) {
	if slices.ContainsFunc(c.waits, next.IsSame) {
		// A program that asks a question on its terminal is not thought of as deadlocked.
		if first := c.waits[0].Awaited; first == nil || !first.Description.IsTerminalMaster {
			c.found.Kind, c.found.IsCycle = finding.Deadlock, true
		}
		return
	}
	c.found.AddFacts(fact.NewConcurrentWait(c.Graph, next))
	if !next.HasBlock(inspect.BlockInSleep) {
		c.followWait(next)
	}
}
