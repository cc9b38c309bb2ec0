package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"reprise/internal/model/display"
	"reprise/internal/storage/quorum"
)

func newClusterQuarantineCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "quarantine",
		Short: "List, restore or discard the runs that stores have quarantined",
		Long: `List the runs that the stores have quarantined.

A store that starts with an old backup quarantines what the other two stores of its group
lack. Usually those runs have expired or were removed since. If the other disks were
replaced too, the quarantine may have the only copy. No other command shows its runs.`,
		Args: cobra.NoArgs,
		RunE: runWithQuorum(func(command *cobra.Command, client *quorum.Client, _ []string) error {
			runs, err := client.ListQuarantined(command.Context())
			return errors.Join(printQuarantinedRuns(command.OutOrStdout(), runs, isJSON), err)
		}),
	}
	bindJSONFlag(command, &isJSON)
	command.AddCommand(
		newQuarantineActionCommand("restore", "Save quarantined runs again, with their pins", restoreQuarantinedRuns),
		newQuarantineActionCommand("discard", "Delete quarantined runs for good", discardQuarantinedRuns))
	return command
}

func runWithQuorum(run func(*cobra.Command, *quorum.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		configuration, err := loadConfig()
		if err != nil {
			return err
		}
		client, err := dialQuorum(configuration)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(command, client, arguments)
	}
}

// quarantineAction changes the named runs, or all if there are no names, and returns those that it has changed.
type quarantineAction func(ctx context.Context, client *quorum.Client, names []string) ([]quorum.QuarantinedRun, error)

func newQuarantineActionCommand(verb, summary string, action quarantineAction) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   verb + " {RUN... | --all}",
		Short: summary,
		RunE: runWithQuorum(func(command *cobra.Command, client *quorum.Client, names []string) error {
			changed, err := action(command.Context(), client, names)
			if err != nil && len(changed) == 0 {
				return err
			}
			return errors.Join(printQuarantinedRuns(command.OutOrStdout(), changed, isJSON), err)
		}),
	}
	bindJSONFlag(command, &isJSON)
	requireRunsOrAll(command, verb+" every quarantined run of every store")
	return command
}

// requireRunsOrAll makes command accept either names of runs or the flag --all.
func requireRunsOrAll(command *cobra.Command, usage string) {
	selectsAll := command.Flags().Bool("all", false, usage)
	command.Args = func(_ *cobra.Command, names []string) error {
		if *selectsAll == (len(names) > 0) {
			return newUsageError("expected either names of runs or --all")
		}
		return nil
	}
}

func restoreQuarantinedRuns(ctx context.Context, client *quorum.Client, names []string) ([]quorum.QuarantinedRun, error) {
	return changeQuarantinedRuns(ctx, client, names, client.RestoreQuarantined)
}

func discardQuarantinedRuns(ctx context.Context, client *quorum.Client, names []string) ([]quorum.QuarantinedRun, error) {
	if len(names) > 0 {
		return changeQuarantinedRuns(ctx, client, names, client.DiscardQuarantined)
	}
	discarded, _ := client.ListQuarantined(ctx) // a quarantine that cannot be listed can still be deleted
	var failures []error
	for _, storeName := range client.GetStoreNames() {
		if err := client.DeleteQuarantine(ctx, storeName); err != nil {
			failures = append(failures, err)
			discarded = slices.DeleteFunc(discarded, func(run quorum.QuarantinedRun) bool { return run.StoreName == storeName })
		}
	}
	return discarded, errors.Join(failures...)
}

// changeQuarantinedRuns calls change for each store that has quarantined one of names, also after a failure.
func changeQuarantinedRuns(ctx context.Context, client *quorum.Client, names []string,
	change func(ctx context.Context, storeName string, runs ...string) error,
) (changed []quorum.QuarantinedRun, err error) {
	listed, err := client.ListQuarantined(ctx)
	failures := []error{err}
	for _, name := range names {
		if !slices.ContainsFunc(listed, func(run quorum.QuarantinedRun) bool { return run.Run == name }) {
			failures = append(failures, fmt.Errorf("no store that answers has quarantined run %q", name))
		}
	}
	changed = slices.DeleteFunc(listed, func(run quorum.QuarantinedRun) bool { return len(names) > 0 && !slices.Contains(names, run.Run) })
	namesByStore := map[string][]string{}
	for _, run := range changed {
		namesByStore[run.StoreName] = append(namesByStore[run.StoreName], run.Run)
	}
	for _, storeName := range slices.Sorted(maps.Keys(namesByStore)) {
		if err := change(ctx, storeName, namesByStore[storeName]...); err != nil {
			failures = append(failures, err)
			changed = slices.DeleteFunc(changed, func(run quorum.QuarantinedRun) bool { return run.StoreName == storeName })
		}
	}
	return changed, errors.Join(failures...)
}

func printQuarantinedRuns(output io.Writer, runs []quorum.QuarantinedRun, isJSON bool) error {
	if isJSON {
		return display.WriteJSONLines(output, runs...)
	}
	table := display.NewTable(output, "STORE", "RUN", "STREAMS", "SIZE", "PINNED")
	for _, run := range runs {
		table.AddRow(run.StoreName, run.Run, run.StreamCount, display.FormatByteCount(int64(run.StoredBytes)), run.IsPinned)
	}
	return table.Flush()
}
