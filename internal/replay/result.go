package replay

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
)

// Status is the outcome of Run.
type Status string

// The outcomes.
const (
	StatusReproduced Status = "reproduced"
	// StatusPartial is StatusReproduced, except that the recording has answered for a child; see Options.AnswersGaps.
	// Any of Result.UnreproducedChildren makes it StatusGap.
	StatusPartial  Status = "partial"
	StatusDiverged Status = "diverged"
	StatusGap      Status = "gap"
	StatusStopped  Status = "stopped" // Options.Control holds a process
	// StatusUndecided is that of a live replay that matched, but whose scratch service may lack the recorded state.
	StatusUndecided Status = "undecided"
)

// HasMatched reports whether every process ran to its end as recorded.
func (s Status) HasMatched() bool { return s == StatusReproduced || s == StatusUndecided }

// Divergence is the first difference between a replayed process and its recording.
type Divergence struct {
	Process int
	// Access is the access that differs or, if an input differs, the access that follows it.
	Access uint64
	// Expected and Actual are calls. Actual is nil if the process made none, and Reason says why.
	Expected, Actual *event.Event
	Reason           string
	// ExpectedText stands for Expected if what differs is not a call.
	ExpectedText string
	// Gap, if not nil, is something that replay had only approximated, and so the likely cause. The result is then StatusGap.
	Gap *event.Gap
	// TouchedFile is a library that had a new modification time but the same content.
	// Rewriting it in place would have reset its relocations.
	TouchedFile string
}

func (d *Divergence) Error() string {
	return fmt.Sprintf("process %d diverged at access %d: %s", d.Process, d.Access, d.Reason)
}

// State says why a process is not running.
type State uint8

// The states of a process between runs.
const (
	StateNotStarted State = iota
	StateRunning          // Run ended for another reason
	StateWaiting          // at a closed gate
	StateHeld             // by Options.Control
	StateAtGap
	StateFailed // it diverged or met an error
	StateEnded
)

// ProcessStatus describes one selected process.
type ProcessStatus struct {
	Process int
	State   State
	// EnteredCount is the number of the last access whose Entry was verified.
	EnteredCount uint64
	// SkippedCount is the number of accesses before Options.Origin, which EnteredCount includes.
	SkippedCount uint64
	// Next is the event before which a waiting or held process stopped.
	Next *event.Event
	// Gate is what a waiting process waits for.
	Gate plan.Gate
	Gap  event.Gap
	// Answer is set if the recording answers for the process.
	Answer Answer
	// WaitStatus is that of an ended process, and otherwise event.UnknownStatus.
	WaitStatus int64
	Output     OutputLimits
	// HasCompetingThreads says that the process had several threads. They took turns, where natively they might have run at once.
	HasCompetingThreads bool
}

// Result is the state of a replay when Run returns.
type Result struct {
	Status     Status
	Processes  []ProcessStatus // in the order of Options.Selected
	Divergence *Divergence
	// IsBeforeCut says that the divergence precedes the cut of Options.Origin.
	IsBeforeCut bool
	// UnreproducedChildren are the answered processes that differed, or that failed in a script that failed.
	UnreproducedChildren []int
}

// ListStatuses returns the states of the selected processes, also after an interrupted Run.
func (s *Session) ListStatuses() (statuses []ProcessStatus) {
	for _, index := range s.options.Selected {
		statuses = append(statuses, s.processes[index].getStatus())
	}
	return statuses
}

func (s *Session) buildResult() (*Result, error) {
	statuses, failure := s.ListStatuses(), s.getFailure()
	divergence, isDivergence := errors.AsType[*Divergence](failure)
	if failure != nil && !isDivergence {
		return nil, failure
	}
	if s.options.IsPartial && divergence == nil {
		return &Result{Status: StatusStopped, Processes: statuses}, nil
	}
	result, err := NewResult(s.options.Log.ListProcesses(), statuses, divergence)
	if err == nil && s.getCut() != nil {
		// Other scripts may have reached the end of the recording after the failures.
		if divergence == nil && result.Status == StatusGap && s.haveAwaitedScriptsEnded() {
			result = NewStoppedResult(s.options.Log.ListProcesses(), statuses)
		}
		result.IsBeforeCut = s.isBeforeCut
	}
	return result, err
}

// NewResult derives the outcome of a replay in which no process advances any more, or
// reports its stall. divergence may be nil.
func NewResult(summaries []event.Process, statuses []ProcessStatus, divergence *Divergence) (*Result, error) {
	return decideStatus(summaries, statuses, divergence, slices.ContainsFunc(statuses, isHeld))
}

// NewStoppedResult derives the outcome of a replay that has shown, without a divergence, all that it was asked to.
func NewStoppedResult(summaries []event.Process, statuses []ProcessStatus) *Result {
	result, _ := decideStatus(summaries, statuses, nil, true) // only a replay that is not stopped can stall
	return result
}

func isHeld(status ProcessStatus) bool { return status.State == StateHeld }

// decideStatus gives a status with the exit status 0 only if all that precedes the end or the stop has been compared.
func decideStatus(summaries []event.Process, statuses []ProcessStatus, divergence *Divergence,
	isStopped bool) (*Result, error) {
	result := &Result{Status: StatusReproduced, Processes: statuses, Divergence: divergence}
	result.UnreproducedChildren = result.listUnreproducedChildren(summaries)
	stateCounts := map[State]int{}
	for _, status := range statuses {
		stateCounts[status.State]++
	}
	switch {
	case divergence != nil && divergence.Gap != nil:
		result.Status = StatusGap
	case divergence != nil:
		result.Status = StatusDiverged
	case slices.ContainsFunc(statuses, isAtLostEvents) || len(result.UnreproducedChildren) > 0:
		result.Status = StatusGap
	case isStopped:
		result.Status = StatusStopped
	case stateCounts[StateAtGap] > 0:
		result.Status = StatusGap
	case stateCounts[StateEnded] < len(statuses):
		return nil, describeStall(summaries, statuses)
	case result.HasAnswers():
		result.Status = StatusPartial
	}
	return result, nil
}

// describeStall reports who waits for what when no process can advance.
func describeStall(summaries []event.Process, statuses []ProcessStatus) error {
	var report strings.Builder
	report.WriteString("the replay stalled:")
	for _, status := range statuses {
		name, origin := summaries[status.Process].Name, "recorded"
		if status.Gate.IsInferred {
			origin = "inferred"
		}
		switch status.State {
		case StateWaiting:
			fmt.Fprintf(&report, "\n  %s:%d waits for %s:%d (%s)", name, status.Gate.Access, summaries[status.Gate.Process].Name, status.Gate.EnteredAccess, origin)
		case StateNotStarted:
			fmt.Fprintf(&report, "\n  %s waits for the fork that starts it", name)
		default:
		}
	}
	return errors.New(report.String())
}
