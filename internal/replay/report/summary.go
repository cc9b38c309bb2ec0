package report

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/access"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// maxListedCount bounds the lists whose whole content another command shows.
const maxListedCount = 10

// Summary is the last line of `replay --json`.
type Summary struct {
	Status            replay.Status    `json:"status"`
	IsStopped         bool             `json:"stopped,omitempty"` // --until or --from failure ended the replay early
	IsOutputExact     bool             `json:"output_exact"`      // the unedited scripts ran to their end, and no process has OutputLimits
	RecordedEdgeCount int              `json:"recorded_edge_count"`
	InferredEdgeCount int              `json:"inferred_edge_count"`
	Processes         []ProcessSummary `json:"processes"`
	Divergence        *Divergence      `json:"divergence"`
	// Cut is nil without --from failure.
	Cut *Cut `json:"cut,omitempty"`
	// Gaps lists every gap of the recording, in replayed processes and elsewhere.
	Gaps []Gap `json:"gaps"`
	// Caveats lists, in the same form, what the recording holds only approximately, which seldom keeps a replay from
	// being exact.
	Caveats []Gap `json:"caveats,omitempty"`
	// AnsweredProcesses lists the children that a gap kept from running to their end.
	AnsweredProcesses []AnsweredProcess `json:"answered_processes,omitempty"`
	// UnrecordedProcesses names the processes of the replayed scripts that were not recorded.
	UnrecordedProcesses []string `json:"unrecorded_processes,omitempty"`
	// SerializedProcesses names the processes whose threads computed in turns, where natively they may have raced.
	SerializedProcesses []string `json:"serialized_processes,omitempty"`
	// PreemptedProcesses names those whose variables replay cannot confirm; see event.Process.WasPreemptedBefore.
	PreemptedProcesses []string `json:"preempted_processes,omitempty"`
	// RejectedEdgeCount is the number of inferred edges that are not enforced. RejectedCycles has, for
	// the first maxListedCount that start or end in a replayed process, the edges of the cycle that it would close, itself first.
	RejectedEdgeCount int        `json:"rejected_edge_count,omitempty"`
	RejectedCycles    [][]string `json:"rejected_cycles,omitempty"`
	// LiveRequestCount is the number of requests that scratch services answered as recorded.
	LiveRequestCount int `json:"live_request_count,omitempty"`
	// LiveStaleCount is the number of other reads, whose recorded reply may have come from a cache or a replica.
	LiveStaleCount int `json:"live_stale_count,omitempty"`
	// LiveInjectedCount is the number of errors from races, such as deadlocks, that a scratch database did not produce by itself.
	LiveInjectedCount int `json:"live_injected_count,omitempty"`
	// LiveReorderedCount is the number of requests that were forwarded against an inferred edge, and
	// LiveRestartCount how often the database was restored to try another order.
	LiveReorderedCount int `json:"live_reordered_count,omitempty"`
	LiveRestartCount   int `json:"live_restart_count,omitempty"`
	// LiveUnenforcedCount is the number of proven and likely edges that no order of whole requests can follow.
	LiveUnenforcedCount int `json:"live_unenforced_count,omitempty"`
	// LiveWithheldWrites has the sends of the requests with an unknown outcome that were not forwarded, and
	// LiveUnconfirmedWrites those that were forwarded although no recorded value shows their effect.
	LiveWithheldWrites    []string `json:"live_withheld_writes,omitempty"`
	LiveUnconfirmedWrites []string `json:"live_unconfirmed_writes,omitempty"`
	// LiveUndecidedWrites has those of both lists for which another outcome fits the replies too, and leaves another state.
	LiveUndecidedWrites []string `json:"live_undecided_writes,omitempty"`
	// IsLiveStateVerified is that of live.StandIn.IsStateVerified, and nil without a live replay.
	IsLiveStateVerified *bool `json:"live_state_verified,omitempty"`
}

// ProcessSummary is the state in which the replay left one process.
type ProcessSummary struct {
	Process     string `json:"process"`
	ExitStatus  *int   `json:"exit_status"` // nil unless the process ended
	AccessCount uint64 `json:"access_count"`
	// SkippedCount is the number of accesses before the checkpoint or the cut of --from, which AccessCount leaves out.
	SkippedCount uint64 `json:"skipped_count,omitempty"`
	// CheckpointTime is, for a script, the time of the latest checkpoint from which one of its processes started.
	CheckpointTime time.Time `json:"checkpoint_time,omitzero"`
	// Verifiers names, for a script, those who compared the skipped calls, in turn. SkipsGap says that they started after a gap.
	Verifiers []string `json:"verified_by,omitempty"`
	SkipsGap  bool     `json:"skips_gap,omitempty"`
	// HasEndedBeforeCut says that nothing of the script was replayed.
	HasEndedBeforeCut bool `json:"ended_before_cut,omitempty"`
	// OutputLimits say how the replayed output may differ from the original, although every call is as recorded.
	OutputLimits []string `json:"output_limits,omitempty"`

	isScript bool
	outcome  string
}

// Divergence is a replay.Divergence in words.
type Divergence struct {
	Process  string `json:"process"`
	Access   uint64 `json:"access"`
	Expected string `json:"expected"`
	Actual   string `json:"actual"`
	// The bytes, if the calls send any. They are exact unless IsMasked.
	ExpectedPayload []byte `json:"expected_payload,omitempty"`
	ActualPayload   []byte `json:"actual_payload,omitempty"`
	IsMasked        bool   `json:"masked,omitempty"`
	WasPreempted    bool   `json:"after_concurrent_threads,omitempty"`
	// HasSharedMemory is true if the process or an ancestor had mapped shared memory, which replay makes private.
	HasSharedMemory bool `json:"after_shared_memory,omitempty"`
	// HasPreemption is true if a preemption between steps precedes the access, and no such gap is named as the cause.
	HasPreemption bool `json:"after_preemption,omitempty"`
	// TouchedFile is a library whose modification time changed while the process had it loaded.
	TouchedFile string `json:"touched_file,omitempty"`
}

// Gap is one gap of the recording.
type Gap struct {
	Process     string        `json:"process"`
	Kind        event.GapKind `json:"gap"`
	FirstAccess uint64        `json:"first_access"`
	HasHalted   bool          `json:"halted"`

	description string
	isReplayed  bool
}

// NewSummary describes the result of a replay.
func NewSummary(log event.Log, options *replay.Options, result *replay.Result, formatter *display.Formatter) *Summary {
	processes := log.ListProcesses()
	summary := &Summary{Status: result.Status, Gaps: []Gap{}}
	if planned := options.Plan; planned != nil {
		summary.RecordedEdgeCount, summary.InferredEdgeCount = planned.RecordedEdgeCount, planned.InferredEdgeCount
	}
	summary.IsOutputExact = result.Status.HasMatched() && options.Sources == nil
	if result.Status == replay.StatusStopped {
		if summary.Status, summary.IsStopped = replay.StatusReproduced, true; result.HasAnswers() {
			summary.Status = replay.StatusPartial
		}
	}
	summary.Cut = describeCut(processes, options.Origin)
	getTree := sync.OnceValue(func() *event.ProcessTree { return event.NewProcessTree(processes) })
	haltingGaps, steps := map[int]event.Gap{}, findLaunchedSteps(processes, options.Selected)
	for _, status := range result.Processes {
		process := &processes[status.Process]
		added := ProcessSummary{Process: process.Name, AccessCount: status.EnteredCount - status.SkippedCount, SkippedCount: status.SkippedCount,
			isScript: process.Parent == event.NoParent, outcome: "did not finish"}
		if options.Origin != nil && options.Origin.Times[status.Process] != 0 {
			added.CheckpointTime, summary.IsOutputExact = access.NewClock(log, process.Script).GetWallTime(options.Origin.Times[status.Process]), false
		}
		switch status.State {
		case replay.StateEnded:
			added.ExitStatus, added.outcome = display.GetExitStatus(status.WaitStatus), display.FormatWaitStatus(status.WaitStatus)
			if !process.Recorded {
				added.outcome += " (an unrecorded program; not run)"
			}
		case replay.StateAtGap:
			haltingGaps[status.Process] = status.Gap
			summary.addGap(process, status.Gap, summary.Cut == nil || !summary.IsStopped, true)
		default:
		}
		if status.Answer.IsSet() {
			answered := describeAnswer(processes, getTree(), status.Process, status.Answer, formatter)
			answered.FailsReplay = containsSorted(result.UnreproducedChildren, status.Process)
			summary.AnsweredProcesses = append(summary.AnsweredProcesses, answered)
		}
		added.addVerifiers(processes, options.Origin, &status)
		if status.HasCompetingThreads {
			summary.SerializedProcesses = append(summary.SerializedProcesses, process.Name)
		}
		if process.WasPreemptedBefore(status.EnteredCount + 1) {
			summary.PreemptedProcesses = append(summary.PreemptedProcesses, process.Name)
		}
		added.OutputLimits = describeOutputLimits(status.Output, process,
			steps[launcherKey{process.Key.Script, process.PID}])
		summary.IsOutputExact = summary.IsOutputExact && len(added.OutputLimits) == 0 && status.SkippedCount == 0
		summary.Processes = append(summary.Processes, added)
	}
	if divergence := result.Divergence; divergence != nil && divergence.Gap != nil {
		haltingGaps[divergence.Process] = *divergence.Gap
		summary.addGap(&processes[divergence.Process], *divergence.Gap, true, true)
	}
	for _, index := range options.Selected {
		process := &processes[index]
		step := steps[launcherKey{process.Key.Script, process.PID}]
		if !process.Recorded && (step == nil || step.PID != process.PID) { // otherwise the step is its continuation
			summary.UnrecordedProcesses = append(summary.UnrecordedProcesses, process.Name)
		}
	}
	for index := range processes {
		for _, gap := range processes[index].Gaps {
			if halting := haltingGaps[index]; halting.Kind != gap.Kind || halting.EventIndex != gap.EventIndex {
				summary.addGap(&processes[index], gap, false, containsSorted(options.Selected, index))
			}
		}
	}
	if divergence := result.Divergence; divergence != nil {
		summary.Divergence = describeDivergence(processes[divergence.Process].Name, divergence, formatter)
		hasPassed := func(isKind func(event.Gap) bool) bool {
			return hasGapBefore(processes, divergence.Process, divergence.Access, isKind)
		}
		summary.Divergence.HasSharedMemory = hasPassed(event.Gap.IsSharedMemory)
		summary.Divergence.HasPreemption = !summary.Divergence.WasPreempted && hasPassed(event.Gap.IsPreemption)
	}
	return summary
}

// hasGapBefore reports whether a gap that satisfies isKind precedes the access, or the forks that lead to its process.
func hasGapBefore(processes []event.Process, index int, access uint64, isKind func(event.Gap) bool) bool {
	for ; index != event.NoParent; index, access = processes[index].Parent, processes[index].ForkAccess {
		isPassed := func(gap event.Gap) bool { return isKind(gap) && gap.FirstAccess <= access }
		if slices.ContainsFunc(processes[index].Gaps, isPassed) {
			return true
		}
	}
	return false
}

// RejectionSource is the part of a causal.Index that has the rejected edges.
type RejectionSource interface {
	CountRejected() int
	ListRejectedAt(isSelected func(processIndex int) bool, maxCount int) ([]causal.Edge, error)
}

// AddRejectedEdges counts the inferred edges that the plan leaves out, and lists those of selected, which is sorted.
func (s *Summary) AddRejectedEdges(processes []event.Process, selected []int, source RejectionSource) error {
	rejected, err := source.ListRejectedAt(func(processIndex int) bool { return containsSorted(selected, processIndex) }, maxListedCount)
	s.RejectedEdgeCount = source.CountRejected()
	for index := range rejected {
		var cycle []string
		for _, edge := range rejected[index].Cycle {
			cycle = append(cycle, fmt.Sprintf("%s -> %s (%s)", edge.From.Format(processes), edge.To.Format(processes), edge.GetOrigin()))
		}
		s.RejectedCycles = append(s.RejectedCycles, cycle)
	}
	return err
}

func containsSorted(sorted []int, value int) bool {
	_, isFound := slices.BinarySearch(sorted, value)
	return isFound
}

func (s *Summary) addGap(process *event.Process, gap event.Gap, hasHalted, isReplayed bool) {
	list := &s.Gaps
	if gap.IsCaveat() && !hasHalted {
		list = &s.Caveats
	}
	*list = append(*list, Gap{process.Name, gap.Kind, gap.FirstAccess, hasHalted, display.FormatGap(gap), isReplayed})
}

// writeGaps lists those of the replayed processes, and counts the others. A process that is still running has one only if it has halted there.
func (s *Summary) writeGaps(text *strings.Builder) {
	listedCount, unlistedCount, runningCount := 0, 0, 0
	for _, gap := range s.Gaps {
		switch {
		case gap.Kind == event.GapStillRunning && !gap.HasHalted:
			runningCount++
		case !gap.isReplayed || listedCount == maxListedCount:
			unlistedCount++
		default:
			verb := map[bool]string{false: "has", true: "halted at"}[gap.HasHalted]
			fmt.Fprintf(text, "reprise: %s %s a gap: %s\n", display.Escape(gap.Process), verb, gap.description)
			listedCount++
		}
	}
	if unlistedCount > 0 {
		fmt.Fprintf(text, "reprise: the recording has %s; see 'reprise ps'\n", display.FormatCount(unlistedCount, "other gap", "other gaps"))
	}
	if len(s.Caveats) > 0 {
		fmt.Fprintf(text, "reprise: the recording has %s; see 'reprise ps'\n", display.FormatCount(len(s.Caveats), "caveat",
			"caveats"))
	}
	if runningCount > 0 {
		fmt.Fprintf(text, "reprise: %s still running at the end of the recording\n", display.FormatCount(runningCount, "process was", "processes were"))
	}
}

func describeDivergence(processName string, divergence *replay.Divergence, formatter *display.Formatter) *Divergence {
	described := &Divergence{Process: processName, Access: divergence.Access, Expected: divergence.ExpectedText, Actual: divergence.Reason,
		TouchedFile: divergence.TouchedFile, WasPreempted: divergence.Gap != nil && divergence.Gap.Kind == event.GapConcurrentThreads}
	switch {
	case divergence.Expected != nil && divergence.Actual != nil:
		described.Expected, described.Actual = formatter.FormatMismatch(divergence.Expected, divergence.Actual)
		expected, actual := divergence.Expected.Buffers.Find(event.RolePayload), divergence.Actual.Buffers.Find(event.RolePayload)
		described.ExpectedPayload, described.ActualPayload = formatter.MaskBytes(expected), formatter.MaskBytes(actual)
		described.IsMasked = !bytes.Equal(described.ExpectedPayload, expected) || !bytes.Equal(described.ActualPayload, actual)
	case divergence.Expected != nil:
		described.Expected = formatter.FormatEvent(divergence.Expected)
	}
	return described
}

// WriteText writes the summary for people.
func (s *Summary) WriteText(output io.Writer) error {
	var text strings.Builder
	accessCount := uint64(0)
	s.writeCut(&text)
	for _, process := range s.Processes {
		accessCount += process.AccessCount
		if !process.CheckpointTime.IsZero() && s.Cut == nil {
			fmt.Fprintf(&text, "reprise: %s started from its checkpoint of %s\n", display.Escape(process.Process), process.CheckpointTime.Format(time.RFC3339Nano))
		}
		if process.isScript {
			fmt.Fprintf(&text, "reprise: %s: %s\n", display.Escape(process.Process), process.outcome)
		}
	}
	if names := s.UnrecordedProcesses; len(names) > 0 {
		fmt.Fprintf(&text, "reprise: not recorded and not run, so any requests are missing: %s (%s); see 'reprise ps'\n",
			display.FormatCount(len(names), "process", "processes"), display.Escape(strings.Join(names[:min(len(names), maxListedCount)], ", ")))
	}
	if names := s.SerializedProcesses; len(names) > 0 {
		fmt.Fprintf(&text, "reprise: the threads of %s took turns, which can hide a data race; to catch one, record with REPRISE_THREADS=parallel\n",
			display.Escape(strings.Join(names[:min(len(names), maxListedCount)], ", ")))
	}
	if names := s.PreemptedProcesses; len(names) > 0 && s.Divergence == nil {
		fmt.Fprintf(&text, "reprise: the calls of %s were compared, but variables may differ from the original: "+
			"replay cannot confirm the point of a preemption between steps\n",
			display.Escape(strings.Join(names[:min(len(names), maxListedCount)], ", ")))
	}
	s.writeOutputLimits(&text)
	s.writeGaps(&text)
	s.writeAnswers(&text)
	for _, cycle := range s.RejectedCycles {
		fmt.Fprintf(&text, "reprise: rejected the first edge of this cycle: %s\n", display.Escape(strings.Join(cycle, ", ")))
	}
	if unlistedCount := s.RejectedEdgeCount - len(s.RejectedCycles); unlistedCount > 0 {
		fmt.Fprintf(&text, "reprise: the recording has %s; see 'reprise edges --rejected'\n",
			display.FormatCount(unlistedCount, "other rejected edge", "other rejected edges"))
	}
	if s.LiveRequestCount > 0 {
		fmt.Fprintf(&text, "reprise: scratch services answered %s as recorded\n", display.FormatCount(s.LiveRequestCount, "request", "requests"))
	}
	if s.LiveStaleCount > 0 {
		fmt.Fprintf(&text, "reprise: %s that a cache or a replica may have answered got a different reply\n", display.FormatCount(s.LiveStaleCount, "read", "reads"))
	}
	if s.LiveInjectedCount > 0 {
		fmt.Fprintf(&text, "reprise: %s rolled back as recorded, without a check of the conflict that caused the error\n",
			display.FormatCount(s.LiveInjectedCount, "transaction was", "transactions were"))
	}
	if s.LiveReorderedCount > 0 {
		fmt.Fprintf(&text, "reprise: %s forwarded without waiting for an overlapping one that an inferred edge puts first\n", display.FormatCount(s.LiveReorderedCount, "request was", "requests were"))
	}
	if s.LiveUnenforcedCount > 0 {
		fmt.Fprintf(&text, "reprise: this replay does not confirm %s, which no order of whole requests can follow\n", display.FormatCount(s.LiveUnenforcedCount, "proven or likely edge", "proven or likely edges"))
	}
	if s.LiveRestartCount > 0 {
		fmt.Fprintf(&text, "reprise: the scratch database was restored %s, to try another order of overlapping statements\n", display.FormatCount(s.LiveRestartCount, "time", "times"))
	}
	writeUnknownOutcomes(&text, s.LiveWithheldWrites, "not forwarded, since later replies show no effect")
	writeUnknownOutcomes(&text, s.LiveUnconfirmedWrites, "forwarded, but no recorded value confirms the effect")
	writeUnknownOutcomes(&text, s.LiveUndecidedWrites, "not decided by any reply, so the scratch service's state may differ from the recorded one")
	s.writeUnverifiedState(&text)
	if divergence := s.Divergence; divergence != nil {
		headline := map[replay.Status]string{replay.StatusDiverged: "diverged", replay.StatusGap: "halted: after a gap, the replay differs"}[s.Status]
		fmt.Fprintf(&text, "reprise: %s at %s:%d\n  expected: %s\n  actual:   %s\n", headline, display.Escape(divergence.Process), divergence.Access, divergence.Expected, divergence.Actual)
		if divergence.TouchedFile != "" {
			fmt.Fprintf(&text, "  The library %q has a new modification time and the same content. "+
				"If it was rewritten in place, that may be the cause.\n",
				divergence.TouchedFile)
		}
		if divergence.HasSharedMemory {
			text.WriteString("  The process had shared memory. What the kernel or another process wrote there is not recorded, and may be the cause.\n")
		}
		if divergence.HasPreemption {
			text.WriteString("  A thread was preempted between calls. If other threads read what it was computing, that may " +
				"be the cause: replay can miss the exact point, and does not search for it with --source.\n")
		}
	} else {
		s.writeHeadline(&text, accessCount)
	}
	_, err := io.WriteString(output, text.String())
	return err
}

// writeHeadline writes the last line of a replay without a divergence.
func (s *Summary) writeHeadline(text *strings.Builder, accessCount uint64) {
	headline := map[replay.Status]string{replay.StatusReproduced: "reproduced", replay.StatusPartial: "partial replay of",
		replay.StatusGap: "halted at a gap after", replay.StatusUndecided: "undecided after"}[s.Status]
	if s.IsStopped && s.Status == replay.StatusPartial {
		headline = "partial replay, stopped after"
	} else if s.IsStopped {
		headline = "stopped after"
	} else if s.Status == replay.StatusGap && !slices.ContainsFunc(s.Gaps, func(gap Gap) bool { return gap.HasHalted }) {
		headline = "did not reproduce all of"
	}
	note := ""
	if count := len(s.AnsweredProcesses); count > 0 {
		note = "; the recording answered for " + display.FormatCount(count, "child", "children")
	}
	if slices.ContainsFunc(s.Processes, func(process ProcessSummary) bool { return len(process.OutputLimits) > 0 }) {
		note += "; the output may differ from the original, as listed above"
	}
	fmt.Fprintf(text, "reprise: %s %s of %s, ordered by %d recorded and %d inferred edges%s\n", headline,
		display.FormatCount(accessCount, "access", "accesses"), display.FormatCount(len(s.Processes), "process", "processes"),
		s.RecordedEdgeCount, s.InferredEdgeCount, note)
}

// writeUnknownOutcomes writes a line about the requests of a live replay that have the given sends, if any.
func writeUnknownOutcomes(text *strings.Builder, sends []string, decision string) {
	if len(sends) == 0 {
		return
	}
	listed := strings.Join(sends[:min(len(sends), maxListedCount)], ", ")
	if len(sends) > maxListedCount {
		listed += ", ..."
	}
	subject := display.FormatCount(len(sends), "request with an unknown outcome was", "requests with an unknown outcome were")
	fmt.Fprintf(text, "reprise: %s %s: %s\n", subject, decision, listed)
}
