package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// ownVerifier is the name in ProcessSummary.Verifiers of the replay that prints the summary.
const ownVerifier = "this command"

// Cut is where `replay --from failure` starts to show the replay.
type Cut struct {
	Time time.Time `json:"time"`
	// FailedProcess ended SecondsBeforeFailure after Time.
	FailedProcess        string  `json:"failed_process"`
	SecondsBeforeFailure float64 `json:"seconds_before_failure"`
}

func describeCut(processes []event.Process, origin *replay.Origin) *Cut {
	if origin == nil || origin.Cut == nil {
		return nil
	}
	return &Cut{origin.Cut.Time, processes[origin.Cut.FailedScript].Name, origin.Cut.Distance.Seconds()}
}

// addVerifiers says who compared the calls that precede the shown part of a script. origin may be nil.
func (p *ProcessSummary) addVerifiers(processes []event.Process, origin *replay.Origin, status *replay.ProcessStatus) {
	if origin == nil || !p.isScript {
		return
	}
	if p.HasEndedBeforeCut = origin.HasEndedBeforeCut(status.Process); p.HasEndedBeforeCut {
		p.outcome += " before the cut; not replayed"
		return
	}
	p.Verifiers, p.SkipsGap = origin.ListVerifiers(processes, status.Process)
	if origin.Cut != nil && status.SkippedCount > 0 {
		p.Verifiers = append(p.Verifiers, ownVerifier)
	}
}

func (s *Summary) writeCut(text *strings.Builder) {
	if s.Cut != nil {
		fmt.Fprintf(text, "reprise: the cut is at %s, %.1f s before the failure of %s\n",
			s.Cut.Time.Format(time.RFC3339Nano), s.Cut.SecondsBeforeFailure, display.Escape(s.Cut.FailedProcess))
	}
	scriptCounts := map[string]int{}
	for _, process := range s.Processes {
		if len(process.Verifiers) > 0 {
			scriptCounts[strings.Join(process.Verifiers, ", then by ")]++
		}
		if process.SkipsGap {
			fmt.Fprintf(text, "reprise: %s starts after a gap, so nobody has compared some of its earlier calls\n", display.Escape(process.Process))
		}
	}
	for _, verifiers := range slices.Sorted(maps.Keys(scriptCounts)) {
		fmt.Fprintf(text, "reprise: the earlier calls of %s were compared by %s\n",
			display.FormatCount(scriptCounts[verifiers], "script", "scripts"), display.Escape(verifiers))
	}
}
