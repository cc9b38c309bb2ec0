package explain

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"reprise/internal/model/display"
)

// FormatTitle returns the kind as a heading, such as "lost update".
func (k AnomalyKind) FormatTitle() string {
	switch k {
	case HalfApplied:
		return "half-applied change"
	case ObservedWrite:
		return "another script's write"
	case KindError:
		return "the last error, since no race was found"
	default:
		return strings.ReplaceAll(string(k), "_", " ")
	}
}

// FormatCommand returns the reprise command that runs only the scripts of the explanation.
func (x *Explanation) FormatCommand(verb, run string) string {
	words := []string{"reprise", verb, display.QuoteShellWord(run)}
	for _, script := range x.Scripts {
		words = append(words, "-p", display.QuoteShellWord(script))
	}
	return strings.Join(words, " ")
}

// FormatLocation returns PROCESS:NUMBER.
func (s *Step) FormatLocation() string {
	return fmt.Sprintf("%s:%d", display.Escape(s.Process), s.Access)
}

// FormatText returns the text with the note.
func (s *Step) FormatText() string { return appendNote(s.Text, s.Note) }

func appendNote(text, note string) string {
	if note == "" {
		return text
	}
	return text + "  <== " + note
}

// WriteText writes the explanation as human-readable text.
func (x *Explanation) WriteText(output io.Writer) {
	title := "Failure"
	if x.Failure.isChosen {
		title = "Access"
	}
	writeFailure(output, title, x.Failure)
	switch {
	case x.Cause == nil && x.Failure.isKilled:
		fmt.Fprintln(output, "\nNo race, timeout or error precedes it. Unless a step below sends the signal, look for a crash, a supervisor's timeout or the OOM killer.")
	case x.Cause == nil:
		fmt.Fprintln(output, "\nNo race, timeout or error precedes it. The cause may be in the script's own logic or input.")
	default:
		fmt.Fprintf(output, "\nProbable cause: %s\n", x.Cause.Kind.FormatTitle())
		for sentence := range strings.SplitAfterSeq(x.Cause.Description, ". ") {
			fmt.Fprintf(output, "  %s\n", strings.TrimSpace(sentence))
		}
	}
	x.writeSteps(output)
	for _, other := range x.OtherFailures {
		fmt.Fprintln(output)
		writeFailure(output, "Later failure", other)
	}
	writeCaveats(output, x.Caveats)
}

func writeCaveats(output io.Writer, caveats []string) {
	for _, caveat := range caveats {
		fmt.Fprintf(output, "\nNote: %s\n", caveat)
	}
}

func writeFailure(output io.Writer, title string, failure *Failure) {
	fmt.Fprintf(output, "%s: %s:%d %s at %s\n", title, display.Escape(failure.Process), failure.Access, failure.Description, display.FormatTime(failure.Time))
	for _, line := range failure.Output {
		fmt.Fprintf(output, "  | %s\n", line)
	}
}

func (x *Explanation) writeSteps(output io.Writer) {
	const indent = "       "
	width, channels := 0, map[string]bool{"": true}
	for _, step := range x.Steps {
		width, channels[step.Channel] = max(width, len(step.FormatLocation())), true
	}
	for index, step := range x.Steps {
		text := step.FormatText()
		if step.Channel != "" && (len(channels) > 2 || x.Cause == nil || x.Cause.Channel != step.Channel) {
			text = "[" + display.Escape(step.Channel) + "] " + text
		}
		fmt.Fprintf(output, "\n  %2d.  %s  %-*s  %s\n", index+1, display.FormatTimeOfDay(step.Time), width, step.FormatLocation(), text)
		for _, link := range step.After {
			from := slices.IndexFunc(x.Steps, func(other *Step) bool { return other.FormatLocation() == link.From })
			relation := "after"
			if from >= 0 && step.request != nil && step.Time.Before(x.Steps[from].Time) {
				relation = "sent first, but took effect after"
			}
			fmt.Fprintf(output, "%s%s %d (%s)\n", indent, relation, from+1, link.FormatReason())
		}
		if step.Code != nil {
			fmt.Fprintf(output, "%sat %s\n", indent, step.Code.FormatLine())
		}
	}
}
