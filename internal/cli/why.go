package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/player"
	"reprise/internal/debug/triage"
	"reprise/internal/model/display"
	"reprise/internal/recording"
)

func init() { registerCommand(newWhyCommand) }

func newWhyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "why RUN [ACCESS]",
		Short: "Explain a failure",
		Long: `Explain the script that failed first, or how a process came to ACCESS: PROCESS:NUMBER, or PROCESS for its end.
If no script failed, it explains the first line that matched a failure rule.

The explanation names the cause and lists the requests behind it with their lines of code. It tests each
suspect by replaying the script with the reply that the other order would have given, and labels the cause
as confirmed, consistent or unconfirmed. It also says what it could not see, and which replay shows the failure.`,
		Example: "  reprise why nightly\n  reprise why nightly check:212",
		GroupID: groupInspect,
		Args:    cobra.RangeArgs(1, 2),
	}
	flags := newInspection(command).addJSONFlag(command)
	newExplainer := addExperimentsFlag(command)
	readsStacks := command.Flags().Bool("stacks", false, "replay the Python scripts to read their stacks (default: if the scripts are short)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		flags.allowSharedSeal(strings.Join(arguments[1:], ""), true)
		flags.sharedSeal.MayLackEnd = true
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *inspect.Analyzer) error {
			explainer := newExplainer(analyzer)
			explanation, err := explainRun(command.Context(), run, explainer, arguments[1:])
			if progress.Clear(); errors.Is(err, explain.ErrNoFailure) {
				fmt.Fprintf(command.ErrOrStderr(), "%s Name an access from 'reprise logs %[2]s', or try 'reprise races %[2]s'.\n%[3]s\n", describeNoFailure(run), display.QuoteShellWord(arguments[0]), threadsNotice)
				return nil
			} else if err != nil {
				return err
			}
			mode := explain.StacksIfQuick
			if command.Flags().Changed("stacks") {
				mode = map[bool]explain.StackMode{true: explain.StacksAlways, false: explain.StacksNever}[*readsStacks]
			}
			if err := explainer.LocateCode(command.Context(), explanation, mode); err != nil {
				return err
			}
			if flags.isJSON {
				for _, cause := range append([]*explain.Cause{explanation.Cause}, explanation.Suspects...) {
					if cause != nil {
						cause.Key = run.Formatter.MaskText(cause.Key)
					}
				}
				return display.WriteJSONLines(run.output, struct {
					*explain.Explanation
					Command string `json:"command"`
				}{explanation, explanation.FormatCommand("replay", arguments[0])})
			}
			explanation.WriteText(run.output, arguments[0])
			explanation.WriteCommands(run.output, arguments[0])
			return nil
		})
	}
	return command
}

// addExperimentsFlag adds --experiments and --experiment-timeout, and returns a constructor of explainers that obey them and show their progress.
func addExperimentsFlag(command *cobra.Command) func(*inspect.Analyzer) *explain.Explainer {
	runsExperiments := command.Flags().Bool("experiments", true, "test the suspected causes of a failure by replay")
	timeout := command.Flags().Duration("experiment-timeout", 0,
		"stop the experiments after this time (default: 10s, and 10s more per million events of the failed process)")
	return func(analyzer *inspect.Analyzer) *explain.Explainer {
		explainer := player.NewExplainer(analyzer)
		explainer.ExperimentTimeout = *timeout
		if !*runsExperiments {
			explainer.Tools.NewTrialRunner = nil
		}
		explainer.OnProgress = func(stage string) { progress.Show(func() string { return stage }) }
		return explainer
	}
}

// threadsNotice follows a report that nothing was found.
const threadsNotice = "Recorded threads take turns, which can hide a data race; to catch one, record with REPRISE_THREADS=parallel."

func describeNoFailure(run *inspectedRun) string {
	if gapCount := run.opened.GetSummary().GapCount - run.opened.GetSummary().CaveatCount; gapCount > 0 {
		return "No script is known to have failed, but the recording has " + display.FormatCount(gapCount, "gap", "gaps") + " (see ps)."
	}
	return "No script failed."
}

// explainRun explains the access in arguments, or the failure if there is none.
func explainRun(ctx context.Context, run *inspectedRun, explainer *explain.Explainer, arguments []string) (*explain.Explanation, error) {
	if len(arguments) == 0 {
		explanation, err := explainer.ExplainFailure(ctx)
		if errors.Is(err, explain.ErrNoFailure) {
			return explainMatchedLine(ctx, run, explainer)
		}
		return explanation, err
	}
	processIndex, access, err := recording.ParseAccessOrEnd(run.Processes, arguments[0])
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return explainer.ExplainAccess(ctx, causal.AccessID{Process: processIndex, Number: access})
}

// explainMatchedLine explains the first line that has matched a failure rule, or returns explain.ErrNoFailure.
func explainMatchedLine(
	ctx context.Context, run *inspectedRun, explainer *explain.Explainer,
) (*explain.Explanation, error) {
	if run.opened.IsInFile() {
		return nil, explain.ErrNoFailure
	}
	lines, err := triage.ListMatchedLines(ctx, run.opened.GetCatalog().GetOptions().Client, run.Processes)
	if err != nil {
		printNotice(fmt.Sprintf("the matches of failure rules could not be read: %v", err))
	}
	if len(lines) == 0 {
		return nil, cmp.Or(ctx.Err(), explain.ErrNoFailure)
	}
	explanation, err := explainer.ExplainAccess(ctx, lines[0])
	if err != nil {
		return nil, err
	}
	note := "No script failed by its exit status. This is the first message that matched a failure rule."
	for _, id := range lines[1:] {
		note += fmt.Sprintf(" %s:%d has another message.", run.Processes[id.Process].Name, id.Number)
	}
	explanation.Caveats = append(explanation.Caveats, note)
	return explanation, nil
}
