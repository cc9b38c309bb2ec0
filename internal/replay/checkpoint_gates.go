package replay

import (
	"context"
	"maps"
	"math"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
)

// Scripts start at checkpoints of different times, so order can pass through the skipped part of one. Each such path
// between two replayed events becomes a gate with IsIndirect. Those of a process's own skipped part hold its first event.

// skippedGate precedes the entries of its process from firstAccess on.
type skippedGate struct {
	plan.Gate
	firstAccess uint32
}

// gateBridge converts the gates of one process.
type gateBridge struct {
	*process
	bridges []gateBridge // by process index
	// unresolved are the skipped gates of the current updates. resolved has what the earlier ones await in replayed parts.
	unresolved, resolved []skippedGate
	// By process, resolvedCounts has how many of its resolved gates this one follows, and awaitedCounts the last access that those await.
	resolvedCounts map[int32]int
	awaitedCounts  map[int32]uint32
	// skippedOpenAccesses are those whose Entry is skipped and whose Exit is not.
	skippedOpenAccesses []uint64
	// deliveredCount is the number of resolved gates for which the first event waits.
	deliveredCount int
}

func (s *Session) bridgeSkippedGates() {
	bridges, skippedCounts := make([]gateBridge, len(s.processes)), make([]uint64, len(s.processes))
	var planned []plan.GateUpdate
	for _, index := range s.options.Selected {
		p := s.processes[index]
		bridges[index] = gateBridge{process: p, bridges: bridges, skippedOpenAccesses: slices.Clone(p.openAccesses),
			resolvedCounts: map[int32]int{}, awaitedCounts: map[int32]uint32{}}
		planned, skippedCounts[index] = append(planned, plan.GateUpdate{Process: index, Gates: p.gates.current}), p.skippedCount
	}
	for _, update := range convertUpdates(bridges, planned) {
		s.processes[update.Process].gates.current = update.Gates
	}
	if streamAfter := s.options.StreamGatesAfter; streamAfter != nil {
		s.options.StreamGates = func(ctx context.Context, deliver func([]plan.GateUpdate) error) error {
			return streamAfter(ctx, skippedCounts, deliver)
		}
	}
	if streamGates := s.options.StreamGates; streamGates != nil {
		s.options.StreamGates = func(ctx context.Context, deliver func([]plan.GateUpdate) error) error {
			return streamGates(ctx, func(updates []plan.GateUpdate) error { return deliver(convertUpdates(bridges, updates)) })
		}
	}
}

// convertUpdates modifies updates. They and the earlier ones have every gate that precedes an awaited Entry.
func convertUpdates(bridges []gateBridge, updates []plan.GateUpdate) []plan.GateUpdate {
	for index, update := range updates {
		updates[index].Gates = bridges[update.Process].takeSkippedGates(update.Gates)
	}
	for index, update := range updates {
		updates[index].Gates = bridges[update.Process].addIndirectGates(update.Gates)
	}
	return updates
}

// takeSkippedGates returns the others, which include those at the Exit of a call that was in progress at the checkpoint.
func (b *gateBridge) takeSkippedGates(gates []plan.Gate) (replayed []plan.Gate) {
	for _, gate := range gates {
		if uint64(gate.Access) <= b.skippedCount && (gate.Phase != causal.PhaseExit || !slices.Contains(b.skippedOpenAccesses, uint64(gate.Access))) {
			b.unresolved = append(b.unresolved, skippedGate{gate, gate.Access + gate.LaterEntryCount + uint32(gate.Phase)})
		} else {
			replayed = append(replayed, gate)
		}
	}
	return replayed
}

func (b *gateBridge) addIndirectGates(replayed []plan.Gate) []plan.Gate {
	b.resolveGates(math.MaxUint32)
	initial := map[int32]plan.Gate{}
	for _, gate := range b.resolved[b.deliveredCount:] {
		gate.Access = 0
		initial[gate.Process] = gate.Gate
	}
	b.unresolved, b.deliveredCount = nil, len(b.resolved)
	gates := slices.Collect(maps.Values(initial))
	for _, gate := range replayed {
		if b.awaitsSkipped(gate) {
			gates = append(gates, b.listIndirectGates(gate)...)
		} else {
			gates = append(gates, gate)
		}
	}
	return gates
}

func (b *gateBridge) awaitsSkipped(gate plan.Gate) bool {
	return uint64(gate.EnteredAccess) <= b.bridges[gate.Process].skippedCount
}

// resolveGates takes the unresolved gates that precede an Entry.
func (b *gateBridge) resolveGates(accessNumber uint32) {
	for len(b.unresolved) > 0 && b.unresolved[0].firstAccess <= accessNumber {
		next := b.unresolved[0]
		b.unresolved = b.unresolved[1:]
		for _, gate := range b.listIndirectGates(next.Gate) {
			b.resolved = append(b.resolved, skippedGate{gate, next.firstAccess})
		}
	}
}

// listIndirectGates returns gates at the same event on the replayed entries that gate follows, unless an earlier result implies them.
func (b *gateBridge) listIndirectGates(gate plan.Gate) (indirect []plan.Gate) {
	sources := []skippedGate{{Gate: gate}}
	if awaited := &b.bridges[gate.Process]; b.awaitsSkipped(gate) {
		awaited.resolveGates(gate.EnteredAccess)
		sources = awaited.resolved[b.resolvedCounts[gate.Process]:]
		if count := slices.IndexFunc(sources, func(source skippedGate) bool { return source.firstAccess > gate.EnteredAccess }); count >= 0 {
			sources = sources[:count]
		}
		if len(sources) > 0 {
			b.resolvedCounts[gate.Process] += len(sources)
		}
	}
	for _, source := range sources {
		if int(source.Process) != b.index && source.EnteredAccess > b.awaitedCounts[source.Process] {
			added := gate
			added.Process, added.EnteredAccess, added.IsInferred, added.IsIndirect = source.Process, source.EnteredAccess, gate.IsInferred || source.IsInferred, true
			indirect, b.awaitedCounts[source.Process] = append(indirect, added), source.EnteredAccess
		}
	}
	return indirect
}

// openIndirectGates opens those that wait for a process that a gap has stopped, and reports whether any was closed.
// They would keep the scripts with a later checkpoint from being replayed at all. No poller may be running.
func (s *Session) openIndirectGates() (hasOpened bool) {
	if s.options.Origin == nil {
		return false
	}
	statuses := s.ListStatuses()
	var waiting []ProcessStatus
	for index, status := range statuses {
		if status.State == StateWaiting && status.Gate.IsIndirect {
			waiting, statuses[index].State = append(waiting, status), StateRunning
		}
		s.processes[status.Process].gates.isHalted = status.State == StateAtGap
	}
	for _, index := range ListBlockedByGaps(s.options.Log.ListProcesses(), statuses) {
		s.processes[index].gates.isHalted = true
	}
	for _, status := range waiting {
		if awaited := s.processes[status.Gate.Process]; awaited.gates.isHalted {
			hasOpened = s.scheduler.releaseIndirectWaiters(awaited.counter) || s.committer.retryWaiters(awaited.index) || hasOpened
		}
	}
	return hasOpened
}

// releaseIndirectWaiters lets those at a gate with IsIndirect check it again, and reports whether there was one.
func (s *scheduler) releaseIndirectWaiters(awaited *counter) (hasReleased bool) {
	awaited.waiters = slices.DeleteFunc(awaited.waiters, func(next waiter) bool {
		if next.process.gates.closed.IsIndirect {
			s.ready, hasReleased = append(s.ready, next.readyProcess), true
		}
		return next.process.gates.closed.IsIndirect
	})
	s.readyCount.Store(int32(len(s.ready)))
	return hasReleased
}

// retryWaiters lets those that wait for a process check their gates again, and reports whether there was one.
func (c *committer) retryWaiters(processIndex int) bool {
	waiters := c.waiters[processIndex]
	c.retries, c.waiters[processIndex] = append(c.retries, waiters...), nil
	return len(waiters) > 0
}
