package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/debug/triage"
	"reprise/internal/model/display"
	"reprise/internal/recording"
)

// maxShownMessageLength keeps a row of a table on one line of a wide terminal.
const maxShownMessageLength = 120

// failureReadTimeout bounds the time for the failures that no store has read yet, which are then listed as unread.
const failureReadTimeout = 15 * time.Second

// unreadText replaces the message of such a failure.
const unreadText = "(the message has not been read)"

func init() { registerCommand(newFailuresCommand) }

func newFailuresCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "failures [GROUP]",
		Short: "List the fleet's failures in groups, new ones first",
		Long: `Failures groups the failed scripts by name, exit status, source location and message, in which
numbers, addresses and arguments may differ. A group is new for 24 hours. RATE is the share of the
script's starts that failed in this way within the retention period. Given a GROUP, it lists that
group's failures.

` + timeFormsHelp,
		Example: "  reprise failures --since 12h\n  reprise failures 3fa9c01d77\n  reprise failures resolve 3fa9c01d77",
		GroupID: groupInspect,
		Args:    cobra.MaximumNArgs(1),
	}
	filterFlags, isJSON := addRunFilterFlags(command), addJSONFlag(command)
	command.RunE = runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, arguments []string) error {
		filter, err := filterFlags.parseFilter(ctx)
		if err != nil {
			return err
		}
		groups, err := listFailureGroups(ctx, catalog, filter, strings.Join(arguments, ""))
		switch {
		case err != nil:
			return err
		case len(arguments) > 0:
			return writeGroupFailures(command.OutOrStdout(), groups, arguments[0], *isJSON)
		case *isJSON:
			return display.WriteJSONLines(command.OutOrStdout(), groups...)
		default:
			return writeGroupTable(command.OutOrStdout(), groups)
		}
	})
	command.AddCommand(newResolveCommand())
	return command
}

func newResolveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "resolve GROUP...",
		Short: "Acknowledge groups of failures",
		Long: `Resolve acknowledges all failures that the groups have had so far, and removes none. A later
failure reopens its group, which is then reported again.`,
		Example: "  reprise failures resolve 3fa9c01d77",
		Args:    cobra.MinimumNArgs(1),
		RunE: runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, arguments []string) error {
			options := catalog.GetOptions()
			if options.Client == nil {
				return options.ClientError
			}
			groups, err := listFailureGroups(ctx, catalog, recording.Filter{}, "")
			if err != nil {
				return err
			}
			var errs []error
			for _, prefix := range arguments {
				group, err := findFailureGroup(groups, prefix)
				if err == nil {
					err = triage.ResolveGroup(ctx, options.Client, group)
				}
				errs = append(errs, err)
			}
			return errors.Join(errs...)
		}),
	}
}

func listFailureGroups(
	ctx context.Context,
	catalog *recording.Catalog,
	filter recording.Filter,
	shownGroup string,
) ([]triage.Group, error) {
	defer catalog.NoteUnknownScripts(ctx, filter)
	progress.Show(func() string { return "reading the failures" })
	defer progress.Clear()
	lister := triage.Lister{
		Catalog: catalog, Notify: catalog.GetOptions().Notify, ReadTimeout: failureReadTimeout,
		ShownGroup: strings.ToLower(shownGroup),
	}
	return lister.ListGroups(ctx, filter)
}

func findFailureGroup(groups []triage.Group, prefix string) (*triage.Group, error) {
	matches := slices.DeleteFunc(slices.Clone(groups), func(group triage.Group) bool {
		return prefix == "" || !strings.HasPrefix(group.ID, strings.ToLower(prefix))
	})
	if len(matches) != 1 {
		return nil, fmt.Errorf(
			"%d groups of failures start with %q, expected 1: see 'reprise failures'",
			len(matches),
			prefix,
		)
	}
	return &matches[0], nil
}

func writeGroupTable(output io.Writer, groups []triage.Group) error {
	table := display.NewTable(output, "GROUP", "STATE", "SCRIPT", "COUNT", "RATE", "FIRST", "LAST", "EXAMPLE", "MESSAGE")
	for index := range groups {
		group := &groups[index]
		table.AddRow(
			group.ID,
			group.State,
			group.Script,
			group.Count,
			group.FormatRate(),
			display.FormatTime(group.FirstTime),
			display.FormatTime(group.LastTime),
			group.ExampleRun,
			formatFailure(&group.Failures[group.Count-1]),
		)
	}
	return table.Flush()
}

func writeGroupFailures(output io.Writer, groups []triage.Group, prefix string, isJSON bool) error {
	group, err := findFailureGroup(groups, prefix)
	if err != nil {
		return err
	}
	slices.Reverse(group.Failures)
	if isJSON {
		return display.WriteJSONLines(output, group.Failures...)
	}
	table := display.NewTable(output, "TIME", "RUN", "HOST", "STATUS", "LOCATION", "MESSAGE")
	for _, failure := range group.Failures {
		if failure.IsUnread {
			failure.Message = unreadText
		}
		table.AddRow(
			display.FormatTime(failure.Time),
			failure.Run,
			failure.Host,
			failure.Status,
			failure.Location,
			failure.Message,
		)
	}
	return table.Flush()
}

func formatFailure(failure *triage.Failure) string {
	text := failure.Status
	if failure.Location != "" {
		text += " at " + failure.Location
	}
	if failure.Message != "" {
		text += ": " + display.Truncate(failure.Message, maxShownMessageLength)
	} else if failure.IsUnread {
		text += " " + unreadText
	}
	return text
}
