package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

func init() { registerCommand(newRacesCommand) }

func newRacesCommand() *cobra.Command {
	const defaultLimit = 10
	command := &cobra.Command{
		Use:   "races {RUN | --since TIME}",
		Short: "List conflicting requests that nothing recorded orders",
		Long: `List the keys on which scripts, children or threads conflict while no recorded edge and no lock orders them,
ranked by their relevance to the failure, each with its most relevant pair of requests and its anomaly, if any.

With --since in place of RUN it searches all runs for starts that used a key at the same time,
and examines up to 16 pairs for each key.`,
		Example: "  reprise races nightly\n  reprise races nightly --limit 0 --json\n  reprise races --since 1h",
		GroupID: groupInspect,
		Args:    cobra.MaximumNArgs(1),
	}
	flags := newInspection(command).addJSONFlag(command).addProcessFlag(command)
	newExplainer := addExperimentsFlag(command)
	limit := command.Flags().Uint16P("limit", "n", defaultLimit, "list at most `N` keys (0: all)")
	period := addPeriodFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if interval, err := period.parseInterval(arguments, flags.processPatterns); err != nil {
			return err
		} else if len(arguments) == 0 {
			return flags.listFleetRaces(command, interval, int(*limit))
		}
		flags.allowSharedSeal("", len(flags.processPatterns) == 0)
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *inspect.Analyzer) error {
			warnOfMissingAccesses(arguments[0], run.Processes, run.selected)
			var selected []int
			if len(flags.processPatterns) > 0 {
				selected = run.selected
			}
			explainer := newExplainer(analyzer)
			list, err := explainer.ListRaces(command.Context(), selected, int(*limit))
			if progress.Clear(); err != nil {
				return err
			}
			if list.ProcessCount < len(run.selected) {
				fmt.Fprintf(command.ErrOrStderr(), "Only the %d of %d processes near the failure were read; -p '*' reads all.\n", list.ProcessCount, len(run.selected))
			}
			for _, caveat := range list.Caveats {
				fmt.Fprintln(command.ErrOrStderr(), caveat)
			}
			if list.ProtectedCount > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "A lock orders the conflicts on %s, which are therefore not listed.\n", display.FormatCount(list.ProtectedCount, "key", "keys"))
			}
			if list.RemainingCount > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "%s conflicts; see --limit.\n", display.FormatCount(list.RemainingCount, "more key has", "more keys have"))
			} else if len(list.Races) == 0 && (len(list.Caveats) > 0 || list.ProcessCount < len(run.selected)) {
				fmt.Fprintln(command.ErrOrStderr(), "The requests that were examined have no race.")
			} else if len(list.Races) == 0 {
				fmt.Fprintln(command.ErrOrStderr(), "No races were found in the decoded requests. 'reprise peers' and 'reprise ps' show what was not decoded or not recorded.\n"+threadsNotice)
			}
			if err := writeSchemaNotice(command.ErrOrStderr(), listPeerRows(explainer.Index.ListComponents(), &run.Formatter)); err != nil {
				return err
			}
			if flags.isJSON {
				for index := range list.Races {
					list.Races[index].Key = run.Formatter.MaskText(list.Races[index].Key)
				}
				return display.WriteJSONLines(run.output, list.Races...)
			}
			explainer.WriteRaces(run.output, list.Races)
			return nil
		})
	}
	return command
}
