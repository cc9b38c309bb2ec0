package report

import (
	"fmt"
	"strings"

	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// launcherKey identifies a process of a script by its PID.
type launcherKey struct {
	script event.ScriptID
	pid    uint32
}

// findLaunchedSteps returns the first process of each selected step, by the processes that may have launched it.
func findLaunchedSteps(processes []event.Process, selected []int) map[launcherKey]*event.Process {
	steps := map[launcherKey]*event.Process{}
	for _, index := range listScripts(processes, selected) {
		if script := processes[index].Script; script.IsStep() {
			for _, pid := range append([]uint32{script.PID, script.ParentPID}, script.AncestorPIDs...) {
				steps[launcherKey{script.Caller, pid}] = &processes[index]
			}
		}
	}
	return steps
}

// describeOutputLimits takes the step that process has launched, or nil.
func describeOutputLimits(limits replay.OutputLimits, process, step *event.Process) (descriptions []string) {
	var streams []string
	if limits.HasUnrecordedStdout {
		streams = append(streams, "stdout")
	}
	if limits.HasUnrecordedStderr {
		streams = append(streams, "stderr")
	}
	switch names := strings.Join(streams, " and "); {
	case names == "", step != nil && step.PID == process.PID:
	case step != nil:
		descriptions = append(descriptions, "ran the step "+display.Escape(step.Name)+
			" through a privileged program; whatever that program itself wrote to "+names+" is absent")
	default:
		descriptions = append(descriptions, "ran an unrecorded program; whatever that wrote to "+names+" is absent")
	}
	if limits.HasLostOutput {
		descriptions = append(descriptions, "has a gap; whatever it wrote there to stdout or stderr is absent")
	}
	if limits.HasPassedStream {
		descriptions = append(descriptions, "passed stdout or stderr over a socket; whatever a process outside the script wrote to it is absent")
	}
	if limits.HasUnfinishedWrite {
		descriptions = append(descriptions, "ended inside a write to stdout or stderr; whatever that wrote is absent")
	}
	if limits.HasChangedSource {
		descriptions = append(descriptions, "wrote to stdout or stderr with sendfile or a splice call, whose source may have changed; the stream may have received other bytes")
	}
	if limits.HasRewrittenFile {
		descriptions = append(descriptions, "reopened, truncated or moved within the file that is stdout or stderr; the output has every write in order, which that file may not")
	}
	if limits.OverlapCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf("made %s to stdout or stderr during another; the kernel may have ordered them differently",
			display.FormatCount(limits.OverlapCount, "write", "writes")))
	}
	return descriptions
}

func (s *Summary) writeOutputLimits(text *strings.Builder) {
	const maxListedCount = 10
	count := 0
	for _, process := range s.Processes {
		for _, description := range process.OutputLimits {
			if count++; count <= maxListedCount {
				fmt.Fprintf(text, "reprise: %s %s\n", display.Escape(process.Process), description)
			}
		}
	}
	if count > maxListedCount {
		fmt.Fprintf(text, "reprise: %d more limits of the output; see 'reprise replay --json'\n", count-maxListedCount)
	}
}

func (s *Summary) writeUnverifiedState(text *strings.Builder) {
	if s.Status == replay.StatusReproduced && s.IsLiveStateVerified != nil && !*s.IsLiveStateVerified {
		text.WriteString("reprise: the replies matched; data in the scratch service that no reply shows is not verified\n")
	}
}
