package report

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// AnsweredProcess is a child that was not executed from FirstAccess on, because of a gap.
// The recording has answered for it.
type AnsweredProcess struct {
	Process     string        `json:"process"`
	Program     string        `json:"program"`
	FirstAccess uint64        `json:"first_access"`
	Gap         event.GapKind `json:"gap"`
	Reason      string        `json:"reason"`
	// FailsReplay says that it differed, or failed in a script that failed. The status is then "gap".
	FailsReplay bool `json:"fails_replay,omitempty"`

	script string
}

func describeAnswer(processes []event.Process, tree *event.ProcessTree, index int, answer replay.Answer,
	formatter *display.Formatter) AnsweredProcess {
	process, script := &processes[index], &processes[tree.GetScriptIndex(index)]
	described := AnsweredProcess{Process: process.Name, FirstAccess: answer.FirstAccess, Gap: answer.Gap.Kind,
		Reason: display.FormatGap(answer.Gap), script: script.Name}
	if len(process.Argv) > 0 {
		described.Program = formatter.MaskArgv(process.Argv)[0]
	}
	if answer.IsInherited {
		described.Reason = "it was forked after an ancestor's " + described.Reason
	} else if answer.HasDiverged {
		described.Reason = "its call differed after a " + described.Reason
	}
	return described
}

func (a *AnsweredProcess) formatLine() string {
	name := display.Escape(a.Process)
	if a.Program != "" {
		name += " (" + display.Escape(a.Program) + ")"
	}
	return fmt.Sprintf("%s did not run from access %d on, and the recording answered for it: %s\n", name, a.FirstAccess,
		a.Reason)
}

// writeAnswers describes the first maxListedCount answered processes, and names the others.
func (s *Summary) writeAnswers(text *strings.Builder) {
	var otherNames []string
	for index := range s.AnsweredProcesses {
		if answered := &s.AnsweredProcesses[index]; index < maxListedCount {
			text.WriteString("reprise: " + answered.formatLine())
		} else {
			otherNames = append(otherNames, answered.Process)
		}
	}
	var failingNames []string
	for _, answered := range s.AnsweredProcesses {
		if answered.FailsReplay && len(failingNames) < maxListedCount {
			failingNames = append(failingNames, answered.Process)
		}
	}
	if len(failingNames) > 0 {
		fmt.Fprintf(text, "reprise: not reproduced, since a child that did not run differed or may be the failure: %s\n",
			display.Escape(strings.Join(failingNames, ", ")))
	}
	if len(otherNames) > 0 {
		fmt.Fprintf(text, "reprise: the recording also answered for %s\n", display.Escape(strings.Join(otherNames, ", ")))
	}
}

// WritePartialFiles creates NAME.partial in outputDirectory for each script with an answered child, and removes that
// of any other.
func (s *Summary) WritePartialFiles(outputDirectory string) error {
	root, err := os.OpenRoot(outputDirectory)
	if err != nil {
		return fmt.Errorf("open the output directory: %w", err)
	}
	defer root.Close()
	contents := map[string][]byte{}
	for index := range s.AnsweredProcesses {
		answered := &s.AnsweredProcesses[index]
		contents[answered.script] = append(contents[answered.script], answered.formatLine()...)
	}
	for _, process := range s.Processes {
		name := filepath.Base(process.Process) + ".partial"
		if content := contents[process.Process]; content != nil {
			err = root.WriteFile(name, content, 0o600)
		} else if process.isScript {
			err = root.Remove(name)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("update the list of answered processes: %w", err)
		}
	}
	return nil
}
