package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/crossrun"
	"reprise/internal/debug/explain"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

func init() { registerCommand(newHistoryCommand) }

func newHistoryCommand() *cobra.Command {
	const defaultLimit, defaultFleetLimit = 1000, 100
	command := &cobra.Command{
		Use:   "history {RUN | --since TIME} {--key KEY | --peer PEER}",
		Short: "List the requests on one key or to one peer",
		Long: `List requests in the order in which they took effect, each as acknowledged, failed or of unknown outcome.
A request of unknown outcome got no reply, and may have taken effect at any later time.

With --since in place of RUN it searches all runs, and names each process NAME@RUN.`,
		Example: "  reprise history nightly --key vlan/12\n  reprise history nightly --peer 10.1.4.7\n" +
			"  reprise history --key vlan/12 --since 2h",
		GroupID: groupInspect,
		Args:    cobra.MaximumNArgs(1),
	}
	flags := newInspection(command).addJSONFlag(command).addProcessFlag(command)
	var options explain.HistoryOptions
	command.Flags().StringVar(&options.Key, "key", "", "select the requests on `KEY` (a glob)")
	peer := command.Flags().String("peer", "", "select the requests to `PEER` (HOST, HOST:PORT, :PORT, CIDR or socket path; a glob)")
	command.Flags().IntVarP(&options.Limit, "limit", "n", defaultLimit,
		"list only the last `N` requests (0: all; 100 with --since)")
	period := addPeriodFlags(command)
	flags.allowSharedSeal("", false)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.Key+*peer == "" || options.Limit < 0 {
			return newUsageError("expected a nonempty --key or --peer, and a --limit of at least 0")
		}
		if interval, err := period.parseInterval(arguments, flags.processPatterns); err != nil {
			return err
		} else if len(arguments) == 0 {
			query := crossrun.HistoryQuery{Key: options.Key, Interval: interval, Limit: options.Limit}
			if !command.Flags().Changed("limit") {
				query.Limit = defaultFleetLimit
			}
			return flags.listFleetHistory(command, query, *peer)
		}
		return flags.analyzeRun(command, arguments[0], func(run *inspectedRun, analyzer *inspect.Analyzer) (err error) {
			warnOfMissingAccesses(arguments[0], run.Processes, run.selected)
			if options.Processes = run.selected; *peer != "" {
				if options.Peers, err = expandPeer(command.Context(), analyzer, *peer); err != nil {
					return newUsageError("--peer %q: %w", *peer, err)
				}
			}
			analyzer, err = analyzer.IncludeKernelRequests()
			if err != nil {
				return err
			}
			entries, err := explain.New(analyzer).ListHistory(command.Context(), options)
			switch {
			case err != nil:
				return err
			case len(entries) == 0 && suggestKeyPattern(options.Key) != "":
				fmt.Fprintln(command.ErrOrStderr(), "No request matches."+suggestKeyPattern(options.Key))
				return nil
			case len(entries) == 0:
				fmt.Fprintf(command.ErrOrStderr(), "No request matches. 'reprise peers %s' lists the peers.\n", display.QuoteShellWord(arguments[0]))
				return nil
			case len(entries) == options.Limit:
				fmt.Fprintf(command.ErrOrStderr(), "Listing the last %s; --limit 0 lists all.\n", display.FormatCount(options.Limit, "request", "requests"))
			}
			if flags.isJSON {
				return display.WriteJSONLines(run.output, entries...)
			}
			return explain.WriteHistoryTable(run.output, entries)
		})
	}
	return command
}

// suggestKeyPattern returns a sentence with a leading space, or "" unless key is a literal.
func suggestKeyPattern(key string) string {
	if key == "" || strings.Contains(key, "*") {
		return ""
	}
	pattern := display.QuoteShellWord("*" + strings.TrimPrefix(key, ".") + "*")
	return " A key may have a prefix, such as its table: try --key " + pattern + "."
}

// expandPeer returns peer and, unless it is a glob or the name of a component, the addresses to which it resolves.
func expandPeer(ctx context.Context, analyzer *inspect.Analyzer, peer string) ([]string, error) {
	isComponent := slices.ContainsFunc(analyzer.Index.ListComponents(), func(component causal.Component) bool { return component.Name == peer })
	if isComponent || strings.ContainsAny(peer, "*?") {
		return []string{peer}, nil
	}
	addresses, err := resolvePeer(ctx, peer)
	return append(addresses, peer), err
}
