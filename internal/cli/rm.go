package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"reprise/internal/base/parallel"
	"reprise/internal/debug/triage"
	"reprise/internal/model/display"
	"reprise/internal/recording"
)

func init() { registerCommand(newRmCommand) }

type rmFlags struct {
	*runFilterFlags
	group                      string
	isForced, isDryRun, isJSON bool
}

// rmTarget is an argument, or a row of the listing.
type rmTarget struct {
	name string
	// importID is set for a listed import. As a name, its ID would stand for the runs in the stores.
	importID *recording.Hash
}

func (t rmTarget) removeFrom(ctx context.Context, catalog *recording.Catalog, isForced bool) error {
	if t.importID != nil {
		return catalog.RemoveImport(*t.importID)
	}
	return catalog.RemoveRun(ctx, t.name, isForced)
}

func newRmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rm {RUN... | FILTERS}",
		Short: "Remove runs with all their recordings",
		Long: `Rm removes runs from all stores, and from this host's cache. Given a recording ID, it removes
the run of that recording. Given the name of a combination, it removes that name and its
recordings, and the runs can expire again. So can the runs that a removed failure has kept.
Code that other runs use stays. What a running script does later is removed after it has
ended. The removal cannot be undone.

With the filters of ls it removes, and prints, the runs that match. Unless --force is given,
it skips one that is pinned or running, or that also has other times, hosts or groups.

` + timeFormsHelp,
		Example: "  reprise rm nightly\n  reprise rm --failed --until 720h --dry-run\n  reprise rm --group 3fa9c01d77",
		GroupID: groupOperate,
	}
	flags := &rmFlags{runFilterFlags: addRunFilterFlags(command)}
	flags.addFailedFlag(command)
	bindJSONFlag(command, &flags.isJSON)
	command.Flags().StringVar(&flags.group, "group", "", "only runs with a failure of `GROUP`, as 'reprise failures' lists it")
	command.Flags().BoolVarP(&flags.isForced, "force", "f", false, "also remove pinned runs and combinations, and all runs of a combined recording")
	command.Flags().BoolVarP(&flags.isDryRun, "dry-run", "n", false, "print the runs that the filters select, and remove nothing")
	command.RunE = runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, names []string) (err error) {
		if err := flags.validate(command, names); err != nil {
			return err
		}
		targets := make([]rmTarget, len(names))
		for index, name := range names {
			targets[index].name = name
		}
		if len(names) == 0 {
			if targets, err = flags.selectRuns(ctx, catalog); err != nil {
				return err
			}
		}
		return flags.removeRuns(ctx, command, catalog, targets)
	})
	return command
}

func (f *rmFlags) hasFilter() bool { return !f.isEmpty() || f.filter.OnlyFailed || f.group != "" }

func (f *rmFlags) validate(command *cobra.Command, names []string) (err error) {
	switch {
	case f.hasFilter() == (len(names) > 0):
		err = newUsageError("expected either the names of runs or filters")
	case f.isDryRun && len(names) > 0:
		err = newUsageError("--dry-run applies to filters, not to names")
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if strings.TrimSpace(flag.Value.String()) == "" { // from an unset shell variable; it would select every run
			err = newUsageError("--%s is empty", flag.Name)
		}
	})
	return err
}

func (f *rmFlags) selectRuns(ctx context.Context, catalog *recording.Catalog) (targets []rmTarget, _ error) {
	filter, err := f.parseFilter(ctx)
	if err != nil {
		return nil, err
	}
	filter.OnlyFailed = filter.OnlyFailed || f.group != ""
	statuses, err := catalog.ListRuns(ctx, filter)
	failures := make([][]triage.Failure, len(statuses))
	if err == nil && f.group != "" {
		failures, err = (&triage.Lister{Catalog: catalog, Notify: printNotice}).ListFailures(ctx, statuses)
	}
	if err != nil {
		return nil, err
	}
	for index := range statuses {
		status := &statuses[index]
		otherFailures := slices.DeleteFunc(failures[index], func(failure triage.Failure) bool { return failure.Group == f.group })
		if f.group != "" && len(otherFailures) == len(failures[index]) {
			continue
		}
		switch reason := findSkipReason(status, &filter, len(otherFailures) > 0); {
		case reason != "" && !f.isForced:
			printNotice(fmt.Sprintf("run %q is skipped, since it %s; --force removes all of it", status.Name, reason))
		case status.IsImported:
			targets = append(targets, rmTarget{name: status.Recording.String(), importID: &status.Recording})
		default:
			targets = append(targets, rmTarget{name: status.Name})
		}
	}
	return targets, nil
}

// findSkipReason returns "" unless removing a run would lose more than the filter names.
func findSkipReason(status *recording.RunStatus, filter *recording.Filter, hasOtherGroups bool) string {
	switch {
	case status.IsPinned:
		return "is pinned"
	case status.IsRunning:
		return "is running"
	case status.StartTime.Before(filter.Since):
		return "began before --since"
	case !filter.Until.IsZero() && status.EndTime.After(filter.Until):
		return "went on after --until"
	case slices.ContainsFunc(status.Hosts, func(host string) bool { return !filter.MatchesHost(host) }):
		return "also has other hosts"
	case hasOtherGroups:
		return "also has failures of other groups"
	default:
		return ""
	}
}

// removeRuns goes on after a failure. Named runs are removed in order, since one name may stand for another's runs.
func (f *rmFlags) removeRuns(ctx context.Context, command *cobra.Command, catalog *recording.Catalog, targets []rmTarget) error {
	concurrency := 1
	if f.hasFilter() && !f.isDryRun {
		concurrency = 32
	}
	var outputMutex sync.Mutex
	errs := make([]error, len(targets))
	err := parallel.RunWithLimit(ctx, len(targets), concurrency, func(ctx context.Context, index int) (err error) {
		if !f.isDryRun {
			errs[index] = targets[index].removeFrom(ctx, catalog, f.isForced)
		}
		outputMutex.Lock()
		defer outputMutex.Unlock()
		switch {
		case errs[index] != nil:
		case f.isJSON:
			err = display.WriteJSONLines(command.OutOrStdout(), map[string]string{"run": targets[index].name})
		case f.hasFilter():
			_, err = fmt.Fprintln(command.OutOrStdout(), display.Escape(targets[index].name))
		}
		return err
	})
	return errors.Join(append(errs, err)...)
}
