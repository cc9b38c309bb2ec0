package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise/internal/debugger"
	"reprise/internal/display"
)

func init() { registerCommand(newRacesCommand) }

func newRacesCommand() *cobra.Command {
	const defaultLimit = 10
	command := &cobra.Command{
		Use:     "races RUN",
		Short:   "List conflicting requests that nothing recorded orders",
		Long:    "List the keys on which different scripts conflict while no recorded edge orders them,\nranked by their relevance to the failure, each with its most relevant pair of requests.",
		Example: "  reprise races nightly\n  reprise races nightly --limit 0 --json",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	flags := newInspection(command).addJSONFlag(command).addProcessFlag(command)
	limit := command.Flags().Uint16P("limit", "n", defaultLimit, "list at most `N` keys (0: all)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *debugger.Analyzer) error {
			run.announceScan()
			races, remainingCount, err := analyzer.ListRaces(command.Context(), run.selected, int(*limit))
			switch {
			case err != nil:
				return err
			case remainingCount > 0:
				defer fmt.Fprintf(command.ErrOrStderr(), "%s conflicts; see --limit.\n", display.FormatCount(remainingCount, "more key has", "more keys have"))
			case len(races) == 0:
				fmt.Fprintln(command.ErrOrStderr(), "No races were found.")
			}
			if flags.isJSON {
				return display.WriteJSONLines(run.output, races...)
			}
			run.WriteRaces(run.output, races)
			return nil
		})
	}
	return command
}
