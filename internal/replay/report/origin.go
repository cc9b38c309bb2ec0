package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/model/access"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/origin"
)

// LocalVerifier is the element of ProcessSummary.VerifiedBy for the part that the replay itself compared, without gates.
// No certificate has that name.
const LocalVerifier = "this replay"

// Cut is where `replay --from failure` started.
type Cut struct {
	Time time.Time `json:"time"`
	// Failure is the script whose failure decided the cut.
	Failure     string    `json:"failure"`
	FailureTime time.Time `json:"failure_time"`
	// CauseTime is that of the first access of the cause, if one was identified.
	CauseTime time.Time `json:"cause_time,omitzero"`
}

// AddCut describes the cut of a failure.
func (s *Summary) AddCut(finder *origin.Finder, failure *origin.Failure) {
	s.Cut = &Cut{Time: finder.GetWallTime(failure.GetCut()), FailureTime: finder.GetWallTime(failure.Instant),
		Failure: finder.Log.ListProcesses()[failure.Process].Name}
	if failure.CauseTime != 0 && failure.CauseTime != failure.Time {
		s.Cut.CauseTime = finder.GetWallTime(origin.Instant{Process: failure.Process, Time: failure.CauseTime})
	}
}

// addOrigin takes the statuses from which s.Processes were made.
func (s *Summary) addOrigin(log event.Log, start *origin.Origin, statuses []replay.ProcessStatus) {
	processes, hasRunAhead := log.ListProcesses(), map[event.ScriptID]bool{}
	hasHaltedEarly := map[event.ScriptID]bool{}
	for _, status := range statuses {
		isAtEarlierGap := status.State == replay.StateAtGap && status.SkippedCount > 0 && status.SkippedCount == status.EnteredCount
		if isAtEarlierGap && status.Gap.Kind != event.GapStillRunning || start.Skipped[status.Process] != nil {
			hasHaltedEarly[processes[status.Process].Key.Script] = true
		}
		if status.SkippedCount == 0 {
			continue
		}
		s.IsOutputExact = false
		if !start.IsSkipped(status.Process, status.SkippedCount) {
			hasRunAhead[processes[status.Process].Key.Script] = true
		}
	}
	for position, status := range statuses {
		script, isScript := start.Scripts[status.Process]
		if !isScript {
			continue
		}
		process, described := &processes[status.Process], &s.Processes[position]
		described.VerifiedBy, described.hasHaltedEarly = slices.Clip(script.Verifiers), hasHaltedEarly[process.Key.Script]
		described.IsPartlyUnverified = script.FollowsGap || script.HasEnded || described.hasHaltedEarly
		if hasRunAhead[process.Key.Script] {
			described.VerifiedBy = append(described.VerifiedBy, LocalVerifier)
		}
		if script.CheckpointTime != 0 {
			described.CheckpointTime = access.NewClock(log, process.Script).GetWallTime(script.CheckpointTime)
		}
		if script.HasEnded {
			described.outcome += " before the cut (not replayed)"
		}
	}
}

// writeOrigin says where the scripts started, and who verified the part before that.
func (s *Summary) writeOrigin(text *strings.Builder) {
	namesBySentence := map[string][]string{}
	for _, process := range s.Processes {
		if !process.CheckpointTime.IsZero() && s.Cut == nil {
			fmt.Fprintf(text, "reprise: %s started from its checkpoint of %s\n",
				display.Escape(process.Process), process.CheckpointTime.Format(time.RFC3339Nano))
		}
		if sentence := describeVerification(&process); sentence != "" {
			namesBySentence[sentence] = append(namesBySentence[sentence], process.Process)
		}
	}
	if cut := s.Cut; cut != nil {
		fmt.Fprintf(text, "reprise: the cut is at %s, ", cut.Time.Format(time.RFC3339Nano))
		if !cut.CauseTime.IsZero() {
			fmt.Fprintf(text, "%s before the probable cause and ", display.FormatDuration(cut.CauseTime.Sub(cut.Time)))
		}
		fmt.Fprintf(text, "%s before the end of %s\n", display.FormatDuration(cut.FailureTime.Sub(cut.Time)), display.Escape(cut.Failure))
		if !slices.ContainsFunc(s.Processes, func(process ProcessSummary) bool { return process.SkippedCount > 0 }) && s.Divergence == nil {
			text.WriteString("reprise: no script had started by then, so the whole replay was gated\n")
		}
	}
	for _, sentence := range slices.Sorted(maps.Keys(namesBySentence)) {
		names := namesBySentence[sentence]
		if len(names) > maxListedCount {
			names = append(names[:maxListedCount], fmt.Sprintf("and %d more", len(names)-maxListedCount))
		}
		fmt.Fprintf(text, "reprise: the earlier part of %s %s\n", display.Escape(strings.Join(names, ", ")), display.Escape(sentence))
	}
}

func describeVerification(script *ProcessSummary) string {
	verifiers := strings.Replace(strings.Join(script.VerifiedBy, " and "), " and ", ", ", max(len(script.VerifiedBy)-2, 0))
	verifiers = strings.ReplaceAll(verifiers, LocalVerifier, LocalVerifier+", without gates")
	switch {
	case script.hasHaltedEarly && verifiers != "":
		return "has a gap, and was verified only in part by " + verifiers
	case script.IsPartlyUnverified && verifiers != "":
		return "was verified from its last gap on by " + verifiers
	case script.IsPartlyUnverified:
		return "was not verified"
	case verifiers != "":
		return "was verified by " + verifiers
	default:
		return ""
	}
}
