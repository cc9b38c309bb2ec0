package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

func init() { registerCommand(newWhyCommand) }

func newWhyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "why RUN [ACCESS]",
		Short: "Explain a failure",
		Long: `Explain the script that failed first, or how a process came to ACCESS (PROCESS:NUMBER).

The explanation names the probable cause, lists the requests behind it with their lines of code,
labels each link as recorded or inferred, and ends with the smallest replay that shows it.`,
		Example: "  reprise why nightly\n  reprise why nightly check:212",
		GroupID: groupInspect,
		Args:    cobra.RangeArgs(1, 2),
	}
	flags := newInspection(command).addJSONFlag(command)
	readsStacks := command.Flags().Bool("stacks", false, "replay the Python scripts to read their stacks (default: if the scripts are short)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *inspect.Analyzer) error {
			explainer := explain.New(analyzer)
			explanation, err := explainRun(command.Context(), run, explainer, arguments[1:])
			if errors.Is(err, explain.ErrNoFailure) {
				fmt.Fprintf(command.ErrOrStderr(), "%s Name an access from 'reprise logs %[2]s', or try 'reprise races %[2]s'.\n", describeNoFailure(run), display.QuoteShellWord(arguments[0]))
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
			until := ""
			if len(arguments) > 1 {
				until = " --until " + display.QuoteShellWord(arguments[1])
			}
			replayCommand := explanation.FormatCommand("replay", arguments[0]) + until
			if flags.isJSON {
				return display.WriteJSONLines(run.output, struct {
					*explain.Explanation
					Command string `json:"command"`
				}{explanation, replayCommand})
			}
			explanation.WriteText(run.output)
			_, err = fmt.Fprintf(run.output, "\nReplay it:        %s\nStep through it:  %s\n", replayCommand, explanation.FormatCommand("debug", arguments[0])+until)
			return err
		})
	}
	return command
}

func describeNoFailure(run *inspectedRun) string {
	if gapCount := run.opened.GetSummary().GapCount; gapCount > 0 {
		return "No script is known to have failed, but the recording has " + display.FormatCount(gapCount, "gap", "gaps") + " (see ps)."
	}
	return "No script failed."
}

// explainRun explains the access in arguments, or the failure if there is none.
func explainRun(ctx context.Context, run *inspectedRun, explainer *explain.Explainer, arguments []string) (*explain.Explanation, error) {
	if len(arguments) == 0 {
		return explainer.ExplainFailure(ctx)
	}
	processIndex, access, err := parseAccess(run.opened, arguments[0])
	if err != nil {
		return nil, err
	}
	return explainer.ExplainAccess(ctx, causal.AccessID{Process: processIndex, Number: access})
}
