package cli

import (
	"github.com/spf13/cobra"

	"reprise/internal/debug/explain"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

func init() { registerCommand(newDiffCommand) }

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff RUN RUN",
		Short: "Show how a failed run differs from a good one",
		Long: `Compare the order and outcome of the requests on each key, ignoring values, identifiers and times.
The key that explains a failure comes first; otherwise the first that differs.`,
		Example: "  reprise diff nightly-failed nightly-passed",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(2),
	}
	flags := newInspection(command).addJSONFlag(command).addProcessFlag(command)
	newExplainer := addExperimentsFlag(command)
	limit := command.Flags().Uint16P("limit", "n", 1, "show at most `N` keys (0: all)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, first *inspect.Analyzer) error {
			return flags.analyzeRun(command, arguments[1], func(secondRun *inspectedRun, second *inspect.Analyzer) error {
				warnOfMissingAccesses(arguments[0], run.Processes, run.selected)
				warnOfMissingAccesses(arguments[1], secondRun.Processes, secondRun.selected)
				run.Formatter.ShareSecrets(&secondRun.Formatter)
				var scripts []string
				if len(flags.processPatterns) > 0 {
					for _, side := range []*inspectedRun{run, secondRun} {
						for _, processIndex := range side.selected {
							scripts = append(scripts, side.Processes[side.GetScriptIndex(processIndex)].Name)
						}
					}
				}
				explainer := newExplainer(first)
				comparison, err := explain.CompareRuns(command.Context(), explainer, newExplainer(second), scripts)
				if err != nil {
					return err
				}
				if flags.isJSON {
					for index := range comparison.Differences {
						comparison.Differences[index].Key = run.Formatter.MaskText(comparison.Differences[index].Key)
					}
					return display.WriteJSONLines(run.output, comparison)
				}
				return explainer.WriteComparison(run.output, comparison, [2]string(arguments), int(*limit))
			})
		})
	}
	return command
}
