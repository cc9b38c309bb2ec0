package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise/internal/debugger"
	"reprise/internal/display"
)

func init() { registerCommand(newHistoryCommand) }

func newHistoryCommand() *cobra.Command {
	const defaultLimit = 1000
	command := &cobra.Command{
		Use:   "history RUN {--key KEY | --peer ADDRESS}",
		Short: "List the requests on one key or to one peer",
		Long: `List requests in the order in which they took effect, each as acknowledged, failed or of unknown outcome.
A request of unknown outcome got no reply, and may have taken effect at any later time.`,
		Example: "  reprise history nightly --key vlan/12\n  reprise history nightly --peer 10.1.4.7",
		GroupID: groupInspect,
		Args:    cobra.ExactArgs(1),
	}
	flags := newInspection(command).addJSONFlag(command).addProcessFlag(command)
	var options debugger.HistoryOptions
	command.Flags().StringVar(&options.Key, "key", "", "select the requests on `KEY` (a glob)")
	command.Flags().StringVar(&options.Peer, "peer", "", "select the requests to `ADDRESS`, with or without its port (a glob)")
	command.Flags().IntVarP(&options.Limit, "limit", "n", defaultLimit, "list only the last `N` requests (0: all)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.Key+options.Peer == "" || options.Limit < 0 {
			return newUsageError("expected a nonempty --key or --peer, and a --limit of at least 0")
		}
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *debugger.Analyzer) error {
			if options.Processes = run.selected; options.Peer == "" {
				run.announceScan()
			}
			entries, err := analyzer.ListHistory(command.Context(), options)
			switch {
			case err != nil:
				return err
			case len(entries) == 0:
				fmt.Fprintf(command.ErrOrStderr(), "No request matches. 'reprise peers %s' lists the peers.\n", display.QuoteShellWord(arguments[0]))
				return nil
			case len(entries) == options.Limit:
				fmt.Fprintf(command.ErrOrStderr(), "Listing the last %d requests; --limit 0 lists all.\n", options.Limit)
			}
			if flags.isJSON {
				return display.WriteJSONLines(run.output, entries...)
			}
			return debugger.WriteHistoryTable(run.output, entries)
		})
	}
	return command
}
