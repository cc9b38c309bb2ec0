package explain

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
)

// FormatCommand returns the reprise command that runs only the scripts of the explanation.
func (x *Explanation) FormatCommand(verb, run string) string {
	command := NextStep{Verb: verb}
	for _, script := range x.Scripts {
		command.Arguments = append(command.Arguments, "-p", script)
	}
	if x.Failure.IsChosen {
		command.Arguments = append(command.Arguments, "--until", fmt.Sprintf("%s:%d", x.Failure.Process, x.Failure.Access))
	}
	return command.FormatCommand(run)
}

// FormatHeading returns a line such as "Probable cause: lost update (confirmed)".
func (x *Explanation) FormatHeading() string {
	switch {
	case x.Cause == nil:
		return "Cause: not identified"
	case x.Cause.Confidence == finding.Unconfirmed:
		return fmt.Sprintf("Possible cause: %s (%s)", x.Cause.Kind.FormatTitle(), x.Cause.Confidence)
	default:
		return fmt.Sprintf("Probable cause: %s (%s)", x.Cause.Kind.FormatTitle(), x.Cause.Confidence)
	}
}

// FormatDescription returns the sentences under the heading.
func (x *Explanation) FormatDescription() string { return strings.Join(x.listSentences(), " ") }

func (x *Explanation) listSentences() []string {
	switch {
	case x.Cause != nil:
		return x.Cause.sentences
	case x.Failure.IsChosen:
		return []string{"No error and no race was shown to lead to this access."}
	case x.Failure.IsKilled:
		return []string{"No sender of the signal was found.", "Look for a crash, a supervisor's timeout or the OOM killer."}
	default:
		return []string{"Nothing in the recording was shown to cause the failure.",
			"It may lie in the script's logic or input, or in something that was not seen."}
	}
}

// formatSuspect returns one line for a cause that is not the main one.
func (c *Cause) formatSuspect() string {
	prefix := "Also seen"
	if c.Confidence == finding.Refuted {
		prefix = "Ruled out"
	}
	return fmt.Sprintf("%s (%s): %s %s", prefix, c.Kind.FormatTitle(), c.Description, c.Evidence)
}

// WriteText writes the explanation as human-readable text. run names the recording in commands.
func (x *Explanation) WriteText(output io.Writer, run string) {
	title := "Failure"
	if x.Failure.IsChosen {
		title = "Access"
	}
	writeFailure(output, title, x.Failure)
	fmt.Fprintf(output, "\n%s\n  %s\n", x.FormatHeading(), strings.Join(x.listSentences(), "\n  "))
	x.writeSteps(output)
	for _, other := range x.OtherFailures {
		fmt.Fprintln(output)
		if other.MayPrecede(x.Failure) {
			writeFailure(output, "Other failure (order unknown)", other)
		} else {
			writeFailure(output, "Later failure", other)
		}
	}
	for _, remark := range x.ListRemarks(run)[len(x.OtherRunSteps):] {
		fmt.Fprintf(output, "\n%s\n", remark)
	}
}

// ListRemarks returns the steps in other runs, the suspects, the caveats and the next steps, one sentence or more each.
func (x *Explanation) ListRemarks(run string) []string {
	remarks := []string{}
	for _, step := range x.OtherRunSteps {
		remark := fmt.Sprintf("In another run, at %s: %s %s", display.FormatTimeOfDay(step.Time), step.FormatLocation(),
			step.FormatText())
		for _, link := range step.After {
			remark += fmt.Sprintf("; after %s (%s)", link.From, link.FormatReason())
		}
		remarks = append(remarks, remark)
	}
	for _, suspect := range x.Suspects {
		remarks = append(remarks, suspect.formatSuspect())
	}
	for _, caveat := range x.Caveats {
		remarks = append(remarks, "Note: "+caveat)
	}
	for _, next := range x.NextSteps {
		remarks = append(remarks, next.Purpose+":  "+next.FormatCommand(run))
	}
	return remarks
}

// WriteCommands writes the commands that replay the failure.
func (x *Explanation) WriteCommands(output io.Writer, run string) {
	if x.isHaltedByGap {
		fmt.Fprintf(output, "\nA replay halts at the first gap of %s, which may come before the failure. Its recorded accesses:  %s\n",
			display.Escape(x.Failure.Process),
			(&NextStep{Verb: "dump", Arguments: []string{"-p", x.Failure.Process}}).FormatCommand(run))
		return
	}
	fmt.Fprintf(output, "\nReplay it:        %s\nStep through it:  %s\n", x.FormatCommand("replay", run), x.FormatCommand("debug", run))
	if strings.Contains(x.Failure.Full, "Traceback (most recent call last)") {
		fmt.Fprintf(output, "See its values:   %s -e postmortem\n", x.FormatCommand("debug", run))
	}
}

func writeCaveats(output io.Writer, caveats []string) {
	for _, caveat := range caveats {
		fmt.Fprintf(output, "\nNote: %s\n", caveat)
	}
}

func writeFailure(output io.Writer, title string, failure *graph.Failure) {
	const maxUnstatedError = time.Second
	when := "at " + display.FormatTime(failure.Time)
	if !failure.EarliestTime.IsZero() && failure.Time.Sub(failure.EarliestTime) > maxUnstatedError {
		when = fmt.Sprintf("at an unknown time between %s and %s", display.FormatTime(failure.EarliestTime), display.FormatTime(failure.Time))
	}
	fmt.Fprintf(output, "%s: %s:%d %s %s\n", title, display.Escape(failure.Process), failure.Access, failure.Description, when)
	for _, line := range failure.Output {
		fmt.Fprintf(output, "  | %s\n", line)
	}
}

// writeSteps numbers the steps of the run, which goto accepts, and puts those of other runs between them.
func (x *Explanation) writeSteps(output io.Writer) {
	const indent = "       "
	steps := slices.Clone(x.Steps)
	for _, foreign := range x.OtherRunSteps {
		index := slices.IndexFunc(steps, func(step *graph.Step) bool { return step.Time.After(foreign.Time) })
		steps = slices.Insert(steps, (index+len(steps)+1)%(len(steps)+1), foreign)
	}
	width, channels := 0, map[string]bool{"": true}
	for _, step := range steps {
		width, channels[step.Channel] = max(width, len(step.FormatLocation())), true
	}
	for _, step := range steps {
		text, number := step.FormatText(), "  -"
		if step.Channel != "" && (len(channels) > 2 || x.Cause == nil || x.Cause.Channel != step.Channel) {
			text = "[" + display.Escape(step.Channel) + "] " + text
		}
		if index := slices.Index(x.Steps, step); index >= 0 {
			number = fmt.Sprintf("%2d.", index+1)
		}
		fmt.Fprintf(output, "\n  %s  %s  %-*s  %s\n", number, display.FormatTimeOfDay(step.Time), width, step.FormatLocation(), text)
		for _, link := range step.After {
			relation, origin := "after", link.From
			if from := slices.IndexFunc(x.Steps, func(other *graph.Step) bool { return other.FormatLocation() == link.From }); from >= 0 {
				if origin = fmt.Sprint(from + 1); step.Request != nil && step.Time.Before(x.Steps[from].Time) {
					relation = "sent first, but took effect after"
				}
			}
			fmt.Fprintf(output, "%s%s %s (%s)\n", indent, relation, origin, link.FormatReason())
		}
		if step.Code != nil {
			fmt.Fprintf(output, "%sat %s\n", indent, step.Code.FormatLine())
		}
	}
}
