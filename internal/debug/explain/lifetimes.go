package explain

import (
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// lifetimes holds when each process ran. The last event of a process is its end only if the recording has that end.
type lifetimes struct {
	// starts and ends are indexed by process, and scriptEnds by script. A process that was still running ends at openEnd.
	starts, ends, scriptEnds []time.Time
	// openEnd directly follows the last event of the recording.
	openEnd time.Time
}

func hasGap(process *event.Process, kinds ...event.GapKind) bool {
	return slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool { return slices.Contains(kinds, gap.Kind) })
}

// hasRecordedEnd reports whether the recording shows that a process ended.
func hasRecordedEnd(process *event.Process) bool {
	return process.WaitStatus != event.UnknownStatus || !hasGap(process, event.GapStillRunning, event.GapLostTail, event.GapUnverified, event.GapDataLoss)
}

func (e *Explainer) getLifetimes() *lifetimes {
	e.lifetimesOnce.Do(func() {
		_, runEnd := e.GetRunSpan()
		known := &e.lifetimes
		known.openEnd, known.scriptEnds = runEnd.Add(time.Nanosecond), make([]time.Time, len(e.Processes))
		for index := range e.Processes {
			start, end := e.GetTimeSpan(index)
			if hasGap(&e.Processes[index], event.GapStillRunning) {
				end = known.openEnd
			} else if isSignaled(&e.Processes[index]) {
				end = e.limitEndByWait(index, end)
			}
			if known.starts, known.ends = append(known.starts, start), append(known.ends, end); !hasRecordedEnd(&e.Processes[index]) {
				end = known.openEnd
			}
			if script := e.GetScriptIndex(index); end.After(known.scriptEnds[script]) {
				known.scriptEnds[script] = end
			}
		}
	})
	return &e.lifetimes
}

// limitEndByWait returns end, or an earlier time by which the parent had reaped the process. The end of a
// killed process has the time at which the agent noticed it, when its parent may have started the next child.
func (e *Explainer) limitEndByWait(processIndex int, end time.Time) time.Time {
	const maxAccessDistance = 4096
	process := &e.Processes[processIndex]
	if process.Parent == event.NoParent {
		return end
	}
	waits, _ := e.listRecentEdges(causal.AccessID{Process: process.Parent, Number: process.ForkAccess + maxAccessDistance}, maxAccessDistance, func(edge *causal.Edge) bool {
		return edge.Rule == infer.RuleExitWait && edge.From.Process == processIndex
	}) // the commands report an unreadable index when they read its edges
	if len(waits) == 0 {
		return end
	}
	_, limit := e.GetTimeSpan(process.Parent)
	for index := processIndex + 1; index < len(e.Processes); index++ {
		if sibling := &e.Processes[index]; sibling.Parent == process.Parent && sibling.ForkAccess > waits[0].To.Number {
			limit, _ = e.GetTimeSpan(index)
			break
		}
	}
	if start, _ := e.GetTimeSpan(processIndex); limit.After(start) && !limit.After(end) {
		return limit.Add(-time.Nanosecond)
	}
	return end
}

// getLifetime is GetTimeSpan, in which a process that was still running lasts until the end of the recording.
func (e *Explainer) getLifetime(processIndex int) (start, end time.Time) {
	known := e.getLifetimes()
	return known.starts[processIndex], known.ends[processIndex]
}

// isOpenEnd reports whether end stands for an end that the recording lacks.
func (e *Explainer) isOpenEnd(end time.Time) bool { return end.Equal(e.getLifetimes().openEnd) }

// haveOverlapped reports whether a process of the script of an earlier request may still have run when the script of a later one started.
func (e *Explainer) haveOverlapped(earlier, later *request) bool {
	start, _ := e.getLifetime(e.GetScriptIndex(later.id.Process))
	return e.getLifetimes().scriptEnds[e.GetScriptIndex(earlier.id.Process)].After(start) || earlier.sendTime.After(start)
}

// extendTimeline makes the open handles and unfinished calls of a process that was still running last until the end of the recording.
func (e *Explainer) extendTimeline(timeline *inspect.Timeline, processIndex int) {
	_, lastTime := e.GetTimeSpan(processIndex)
	_, end := e.getLifetime(processIndex)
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

func (e *Explainer) describeDuration(start, end time.Time) string {
	if e.isOpenEnd(end) {
		return "at least " + display.FormatDuration(end.Sub(start))
	}
	return display.FormatDuration(end.Sub(start))
}
