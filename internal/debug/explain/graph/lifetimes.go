package graph

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
)

// Lifetimes holds when each process ran. The last event of a process is its end only if the recording has that end.
type Lifetimes struct {
	// starts and ends are indexed by process, and scriptEnds by script. A process that was still running ends at OpenEnd.
	starts, ends, scriptEnds []time.Time
	// OpenEnd directly follows the last event of the recording.
	OpenEnd time.Time
}

func hasGap(process *event.Process, kinds ...event.GapKind) bool {
	return slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool { return slices.Contains(kinds, gap.Kind) })
}

// HasRecordedEnd reports whether the recording shows that a process ended.
func HasRecordedEnd(process *event.Process) bool {
	return process.WaitStatus != event.UnknownStatus ||
		!hasGap(process, event.GapStillRunning, event.GapLostTail, event.GapUnverified, event.GapDataLoss)
}

// GetLifetimes computes the lifetimes at its first call.
func (r *Reader) GetLifetimes() *Lifetimes {
	r.lifetimesOnce.Do(func() {
		_, runEnd := r.GetRunSpan()
		known := &r.lifetimes
		known.OpenEnd, known.scriptEnds = runEnd.Add(time.Nanosecond), make([]time.Time, len(r.Processes))
		for index := range r.Processes {
			start, end := r.GetTimeSpan(index)
			if hasGap(&r.Processes[index], event.GapStillRunning) {
				end = known.OpenEnd
			} else if IsSignaled(&r.Processes[index]) {
				end = r.limitEndByWait(index, end)
			}
			if known.starts, known.ends = append(known.starts, start), append(known.ends, end); !HasRecordedEnd(&r.Processes[index]) {
				end = known.OpenEnd
			}
			if script := r.GetScriptIndex(index); end.After(known.scriptEnds[script]) {
				known.scriptEnds[script] = end
			}
		}
	})
	return &r.lifetimes
}

// limitEndByWait returns end, or an earlier time by which the parent had reaped the process. The end of a
// killed process has the time at which the agent noticed it, when its parent may have started the next child.
func (r *Reader) limitEndByWait(processIndex int, end time.Time) time.Time {
	const maxAccessDistance = 4096
	process := &r.Processes[processIndex]
	if process.Parent == event.NoParent {
		return end
	}
	waits, _ := r.ListRecentEdges(causal.AccessID{Process: process.Parent, Number: process.ForkAccess + maxAccessDistance},
		maxAccessDistance, func(edge *causal.Edge) bool {
			return edge.Rule == infer.RuleExitWait && edge.From.Process == processIndex
		}) // the commands report an unreadable index when they read its edges
	if len(waits) == 0 {
		return end
	}
	_, limit := r.GetTimeSpan(process.Parent)
	for index := processIndex + 1; index < len(r.Processes); index++ {
		if sibling := &r.Processes[index]; sibling.Parent == process.Parent && sibling.ForkAccess > waits[0].To.Number {
			limit, _ = r.GetTimeSpan(index)
			break
		}
	}
	if start, _ := r.GetTimeSpan(processIndex); limit.After(start) && !limit.After(end) {
		return limit.Add(-time.Nanosecond)
	}
	return end
}

// GetLifetime is GetTimeSpan, in which a process that was still running lasts until the end of the recording.
func (r *Reader) GetLifetime(processIndex int) (start, end time.Time) {
	known := r.GetLifetimes()
	return known.starts[processIndex], known.ends[processIndex]
}

// IsOpenEnd reports whether end stands for an end that the recording lacks.
func (r *Reader) IsOpenEnd(end time.Time) bool { return end.Equal(r.GetLifetimes().OpenEnd) }

// HaveOverlapped reports whether a process of the script of an earlier request may still have run when the script of a later one started.
func (r *Reader) HaveOverlapped(earlier, later *Request) bool {
	start, _ := r.GetLifetime(r.GetScriptIndex(later.ID.Process))
	return r.GetLifetimes().scriptEnds[r.GetScriptIndex(earlier.ID.Process)].After(start) || earlier.SendTime.After(start)
}

// extendTimeline makes the open handles and unfinished calls of a process that was still running last until the end of the recording.
func (r *Reader) extendTimeline(timeline *inspect.Timeline, processIndex int) {
	_, lastTime := r.GetTimeSpan(processIndex)
	_, end := r.GetLifetime(processIndex)
	for _, handle := range timeline.Handles {
		if handle.End.Equal(lastTime) {
			handle.End = end
		}
	}
	for _, block := range timeline.Blocks {
		if block.IsUnfinished {
			block.End = end
		}
	}
}

// DescribeDuration formats an interval, with "at least" if the recording lacks its end.
func (r *Reader) DescribeDuration(start, end time.Time) string {
	if r.IsOpenEnd(end) {
		return "at least " + display.FormatDuration(end.Sub(start))
	}
	return display.FormatDuration(end.Sub(start))
}

// WasTerminated reports whether a process ended by a signal that a timer or a supervisor sends.
func (r *Reader) WasTerminated(processIndex int) bool {
	process := &r.Processes[processIndex]
	return IsSignaled(process) && slices.Contains([]unix.Signal{unix.SIGTERM, unix.SIGKILL, unix.SIGALRM, unix.SIGINT},
		unix.WaitStatus(process.WaitStatus).Signal())
}

// FindTerminatedAncestor returns the outermost of a process and its ancestors for which WasTerminated is true, or event.NoParent.
func (r *Reader) FindTerminatedAncestor(processIndex int) int {
	outermost := event.NoParent
	for ; processIndex != event.NoParent; processIndex = r.Processes[processIndex].Parent {
		if r.WasTerminated(processIndex) {
			outermost = processIndex
		}
	}
	return outermost
}

// ListRecentSignals returns the edges of the signals that a process got shortly before its end, latest first.
func (g *Graph) ListRecentSignals(processIndex int) []causal.Edge {
	end := causal.AccessID{Process: processIndex, Number: recording.GetLastAccess(&g.Processes[processIndex])}
	signals, err := g.ListRecentEdges(end, maxRecentEdgeCount, func(edge *causal.Edge) bool { return edge.Rule == infer.RuleKillSignal })
	g.KeepReadError(err)
	return signals
}
