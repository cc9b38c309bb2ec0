package graph

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
)

// FindFatalSender returns the access that sent a process the signal by which it ended, or nil.
func (g *Graph) FindFatalSender(ctx context.Context, processIndex int) *causal.AccessID {
	sender, isKnown := g.fatalSenders[processIndex]
	if isKnown {
		return sender
	}
	fatal := unix.SIGKILL // only that signal leaves no status
	if IsSignaled(&g.Processes[processIndex]) {
		fatal = unix.WaitStatus(g.Processes[processIndex].WaitStatus).Signal()
	}
	if sender = g.findHandledSender(ctx, processIndex, fatal); sender == nil {
		sender = g.findUnhandledSender(ctx, processIndex, fatal)
	}
	g.fatalSenders[processIndex] = sender
	return sender
}

// findHandledSender returns the last access that sent signal to a handler of a process, or nil.
func (g *Graph) findHandledSender(ctx context.Context, processIndex int, signal unix.Signal) *causal.AccessID {
	for _, edge := range g.ListRecentSignals(processIndex) {
		sent, err := g.ReadAccess(ctx, edge.From)
		if g.KeepReadError(err); sent == nil {
			continue
		}
		isFromTerminal := sent.Description != nil && sent.Description.IsTerminalMaster
		if isFromTerminal && slices.Contains([]unix.Signal{unix.SIGINT, unix.SIGQUIT, unix.SIGHUP}, signal) || getSentSignal(sent) == signal {
			return &edge.From
		}
	}
	return nil
}

// getSentSignal returns the signal that an access sent, or 0.
func getSentSignal(record *inspect.Record) unix.Signal {
	if record.Access == nil || record.GetErrno() != 0 {
		return 0
	}
	switch arguments := record.Access.Entry.Arguments; record.GetCall() {
	case unix.SYS_KILL, unix.SYS_TKILL, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_PIDFD_SEND_SIGNAL:
		return unix.Signal(int32(arguments[1]))
	case unix.SYS_TGKILL, unix.SYS_RT_TGSIGQUEUEINFO:
		return unix.Signal(int32(arguments[2]))
	default:
		return 0
	}
}

// listPossibleSenders returns the processes of other scripts that shared the PID namespace of victim while it ran, shortest first.
func (g *Graph) listPossibleSenders(victim int) []int {
	script := g.Processes[victim].Script
	victimStart, victimEnd := g.GetLifetime(victim)
	senders := slices.DeleteFunc(g.ListProcessIndexes(), func(index int) bool {
		start, end := g.GetLifetime(index)
		other := g.Processes[index].Script
		return g.GetScriptIndex(index) == g.GetScriptIndex(victim) || other.GetKernelID() != script.GetKernelID() ||
			other.InitPID != script.InitPID || end.Before(victimStart) || start.After(victimEnd)
	})
	slices.SortStableFunc(senders, func(first, second int) int {
		return cmp.Compare(g.Processes[first].EventCount, g.Processes[second].EventCount)
	})
	var eventCount uint64
	for count, index := range senders {
		if eventCount += g.Processes[index].EventCount; eventCount > MaxScanEventCount {
			g.AddSearchLimit(limitSenders)
			return senders[:count]
		}
	}
	return senders
}

// findUnhandledSender returns the first access by which another script sent signal to victim or its process group, or nil.
// A signal without a handler is no access of victim, so no edge leads there.
func (g *Graph) findUnhandledSender(ctx context.Context, victim int, signal unix.Signal) (sender *causal.AccessID) {
	targets := []int32{int32(g.Processes[victim].PID)}
	for leader := victim; leader != event.NoParent; leader = g.Processes[leader].Parent {
		targets = append(targets, -int32(g.Processes[leader].PID))
	}
	// A process that goes on after a signal has ignored or blocked it.
	earliest, end := g.GetLifetime(victim)
	g.KeepReadError(g.VisitRecords(ctx, victim, func(record *inspect.Record) (bool, error) {
		if record.Access != nil && record.GetTime().Add(-TimeTolerance).After(earliest) {
			earliest = record.GetTime().Add(-TimeTolerance)
		}
		return true, nil
	}))
	var sendTime time.Time
	for _, index := range g.listPossibleSenders(victim) {
		descriptorPIDs := map[uint64]uint64{} // by the access of pidfd_open
		g.KeepReadError(g.VisitRecords(ctx, index, func(record *inspect.Record) (bool, error) {
			if record.Access != nil && record.GetCall() == unix.SYS_PIDFD_OPEN {
				descriptorPIDs[record.AccessNumber] = record.Access.Entry.Arguments[0]
			}
			if getSentSignal(record) != signal || record.GetTime().Before(earliest) || record.GetTime().After(end) {
				return true, nil
			}
			target := record.Access.Entry.Arguments[0]
			if record.GetCall() == unix.SYS_PIDFD_SEND_SIGNAL && record.Description != nil {
				target = descriptorPIDs[record.Description.ID.Access]
			}
			if slices.Contains(targets, int32(target)) && (sender == nil || record.GetTime().Before(sendTime)) {
				sender, sendTime = &causal.AccessID{Process: index, Number: record.AccessNumber}, record.GetTime()
			}
			return true, nil
		}))
	}
	return sender
}

// FindUnknownSignal returns the signal that stopped a process or an ancestor within tolerance of instant, if no recorded access sent it.
// Otherwise it returns 0. A signal of a timer has no sender, and is not returned.
func (g *Graph) FindUnknownSignal(ctx context.Context, processIndex int, instant time.Time, tolerance time.Duration) unix.Signal {
	for victim := processIndex; victim != event.NoParent; victim = g.Processes[victim].Parent {
		received := g.getStopSignals(ctx, victim)
		index := slices.IndexFunc(received, func(stop stopSignal) bool { return stop.time.Sub(instant).Abs() <= tolerance })
		if index >= 0 && !g.hasSender(ctx, victim, received[index]) {
			return received[index].signal
		}
	}
	return 0
}

// stopSignal is a request to end that a process got. accessNumber is that of its handler, or 0 if it ended the process.
type stopSignal struct {
	signal       unix.Signal
	time         time.Time
	accessNumber uint64
}

// getStopSignals returns the last such signals of a process in order. The terminal of a child may be the script's own, so its signals
// count only for the first process.
func (g *Graph) getStopSignals(ctx context.Context, victim int) []stopSignal {
	received, isKnown := g.stopSignals[victim]
	if isKnown {
		return received
	}
	process := &g.Processes[victim]
	addSignal := func(stop stopSignal) {
		if stop.signal == unix.SIGTERM || stop.signal == unix.SIGKILL ||
			process.Parent == event.NoParent && slices.Contains([]unix.Signal{unix.SIGINT, unix.SIGQUIT, unix.SIGHUP}, stop.signal) {
			received = AppendBounded(received, stop, maxRecentEdgeCount)
		}
	}
	g.KeepReadError(g.VisitRecords(ctx, victim, func(record *inspect.Record) (bool, error) {
		if record.Access != nil && record.GetCall() == event.CallSignal {
			addSignal(stopSignal{unix.Signal(record.Access.Entry.Arguments[0]), record.GetTime(), record.AccessNumber})
		}
		return true, nil
	}))
	if _, end := g.GetTimeSpan(victim); IsSignaled(process) {
		addSignal(stopSignal{signal: unix.WaitStatus(process.WaitStatus).Signal(), time: end})
	}
	g.stopSignals[victim] = received
	return received
}

// hasSender reports whether a recorded access can have sent stop to victim. The members of a process group are not recorded, so in the
// script of victim any call that sent that signal shortly before counts, unless its target is another process.
func (g *Graph) hasSender(ctx context.Context, victim int, stop stopSignal) (isSent bool) {
	if stop.accessNumber == 0 {
		isSent = g.FindFatalSender(ctx, victim) != nil
	} else {
		edges, err := g.ListRecentEdges(causal.AccessID{Process: victim, Number: stop.accessNumber}, 1, func(edge *causal.Edge) bool {
			return edge.Rule == infer.RuleKillSignal && edge.To.Number == stop.accessNumber
		})
		g.KeepReadError(err)
		isSent = len(edges) > 0
	}
	earliest := stop.time.Add(-MaxPollInterval)
	for index := range g.Processes {
		if start, end := g.GetLifetime(index); isSent || g.GetScriptIndex(index) != g.GetScriptIndex(victim) ||
			end.Before(earliest) || start.After(stop.time) {
			continue
		}
		g.KeepReadError(g.VisitRecords(ctx, index, func(record *inspect.Record) (bool, error) {
			isSent = getSentSignal(record) == stop.signal && !record.GetTime().Before(earliest) && !record.GetTime().After(stop.time) &&
				!g.targetsOtherProcess(record, victim)
			return !isSent, nil
		}))
	}
	return isSent
}

// targetsOtherProcess reports whether record is a kill whose target is the PID of a process in the script of victim, other than victim and its ancestors,
// whose death can send victim a signal.
func (g *Graph) targetsOtherProcess(record *inspect.Record, victim int) bool {
	target := int32(record.Access.Entry.Arguments[0])
	for index := victim; index != event.NoParent; index = g.Processes[index].Parent {
		if target == int32(g.Processes[index].PID) {
			return false
		}
	}
	return record.GetCall() == unix.SYS_KILL &&
		slices.ContainsFunc(g.ListProcessIndexes(), func(index int) bool {
			return target == int32(g.Processes[index].PID) && g.GetScriptIndex(index) == g.GetScriptIndex(victim)
		})
}

// HasSupervisor reports whether a process is the only child of a parent whose exit status, like that of timeout(1), says that it
// ended that child.
func (g *Graph) HasSupervisor(processIndex int) bool {
	const minReservedExitCode = 124
	parent := g.Processes[processIndex].Parent
	if parent == event.NoParent || g.Processes[parent].WaitStatus <= 0 {
		return false
	}
	status := unix.WaitStatus(g.Processes[parent].WaitStatus)
	return (status.Signaled() || status.ExitStatus() >= minReservedExitCode) &&
		!slices.ContainsFunc(g.ListProcessIndexes(), func(index int) bool { return index != processIndex && g.Processes[index].Parent == parent })
}

// WasKilledByParent reports whether the parent of a process sent the signal by which it ended to its PID or its process group.
func (g *Graph) WasKilledByParent(ctx context.Context, processIndex int) (isSent bool) {
	process := &g.Processes[processIndex]
	if process.Parent == event.NoParent || !IsSignaled(process) {
		return false
	}
	g.KeepReadError(g.VisitRecords(ctx, process.Parent, func(record *inspect.Record) (bool, error) {
		isSent = record.AccessNumber > process.ForkAccess && getSentSignal(record) == unix.WaitStatus(process.WaitStatus).Signal() &&
			record.GetCall() == unix.SYS_KILL &&
			slices.Contains([]int32{int32(process.PID), -int32(process.PID)}, int32(record.Access.Entry.Arguments[0]))
		return !isSent, nil
	}))
	return isSent
}
