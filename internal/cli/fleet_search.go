package cli

// This file has the forms of history and races that name a period and no run.

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/debug/crossrun"
	"reprise/internal/debug/explain"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
)

// periodFlags are --since and --until.
type periodFlags struct{ since, until string }

func addPeriodFlags(command *cobra.Command) *periodFlags {
	flags := &periodFlags{}
	command.Flags().StringVar(&flags.since, "since", "", "without RUN, search all runs from `TIME` on (as in ls)")
	command.Flags().StringVar(&flags.until, "until", "", "without RUN, search all runs up to `TIME`")
	return flags
}

// parseInterval returns the zero interval if arguments name a run.
func (f *periodFlags) parseInterval(arguments, processPatterns []string) (activity.Interval, error) {
	switch {
	case len(arguments) > 0 && f.since+f.until == "":
		return activity.Interval{}, nil
	case len(arguments) > 0 || f.since == "" || len(processPatterns) > 0:
		return activity.Interval{}, newUsageError("expected either RUN, or --since without RUN and -p")
	}
	since, until, err := parseTimeRange(f.since, f.until, time.Now())
	if err != nil {
		return activity.Interval{}, newUsageError("%w", err)
	}
	interval := activity.Interval{Start: activity.NewTime(since), End: activity.MaxTime}
	if !until.IsZero() {
		interval.End = activity.NewTime(until)
	}
	return interval, nil
}

// searchFleet calls search with a finder and a buffered standard output, and then says what the finder may have missed.
func (i *inspection) searchFleet(
	command *cobra.Command, search func(context.Context, *crossrun.Finder, io.Writer) error,
) error {
	defer reserveHeap()()
	return runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, _ []string) error {
		finder, err := newFinder(catalog, nil, i.formatter)
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		progress.Show(func() string { return "searching all runs" })
		defer progress.Clear()
		err = search(ctx, finder, output)
		if omissions := finder.GetOmissions(); err == nil && len(omissions) > 0 {
			printNotice("the result may be incomplete: " + omissions.String())
		}
		return errors.Join(err, output.Flush(), finder.Close())
	})(command, nil)
}

func mapRunsByProcess(analyzer *inspect.Analyzer) map[string]string {
	runs := map[string]string{}
	for _, process := range analyzer.Processes {
		runs[process.Name] = process.Script.Run
	}
	return runs
}

func (i *inspection) listFleetHistory(command *cobra.Command, query crossrun.HistoryQuery, peer string) error {
	return i.searchFleet(command, func(ctx context.Context, finder *crossrun.Finder, output io.Writer) (err error) {
		if peer != "" && !strings.ContainsAny(peer, "*?") {
			if query.Peers, err = resolvePeer(ctx, peer); err != nil {
				return newUsageError("--peer %q: %w", peer, err)
			}
		}
		if peer != "" {
			query.Peers = append(query.Peers, peer)
		}
		analyzer, completeTime, err := finder.OpenHistory(ctx, query)
		var entries []explain.HistoryEntry
		if err == nil && analyzer != nil {
			warnOfMissingAccesses("those runs", analyzer.Processes, analyzer.ListProcessIndexes())
			options := explain.HistoryOptions{Key: query.Key, Peers: query.Peers, Processes: analyzer.ListProcessIndexes()}
			if analyzer, err = analyzer.IncludeKernelRequests(); err == nil {
				entries, err = explain.New(analyzer).ListHistory(ctx, options)
			}
		}
		if progress.Clear(); err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(entry explain.HistoryEntry) bool {
			return activity.NewTime(entry.Time) < completeTime || activity.NewTime(entry.Time) > query.End
		})
		isTruncated := completeTime > query.Start
		if query.Limit > 0 && len(entries) > query.Limit {
			entries, isTruncated = entries[len(entries)-query.Limit:], true
		}
		if len(entries) == 0 {
			fmt.Fprintln(command.ErrOrStderr(), "No request of that period matches."+suggestKeyPattern(query.Key))
			return nil
		} else if isTruncated {
			fmt.Fprintf(command.ErrOrStderr(), "Listing the last %s; see --limit and --until.\n",
				display.FormatCount(len(entries), "request", "requests"))
		}
		return i.writeFleetHistory(output, entries, mapRunsByProcess(analyzer))
	})
}

func (i *inspection) writeFleetHistory(output io.Writer, entries []explain.HistoryEntry, runs map[string]string) error {
	if !i.isJSON {
		return explain.WriteHistoryTable(output, entries)
	}
	type record struct {
		explain.HistoryEntry
		Run string `json:"run"`
	}
	var records []record
	for _, entry := range entries {
		records = append(records, record{entry, runs[entry.Process]})
	}
	return display.WriteJSONLines(output, records...)
}

func (i *inspection) listFleetRaces(command *cobra.Command, interval activity.Interval, limit int) error {
	return i.searchFleet(command, func(ctx context.Context, finder *crossrun.Finder, output io.Writer) error {
		const keyFactor = 3 // a lock or a recorded edge may order a pair
		analyzer, remainingCount, err := finder.OpenConflicts(ctx, interval, keyFactor*limit)
		list := &explain.RaceList{}
		if err == nil && analyzer != nil {
			list, err = explain.New(analyzer).ListRaces(ctx, analyzer.ListProcessIndexes(), limit)
		}
		if progress.Clear(); err != nil {
			return err
		}
		for _, caveat := range list.Caveats {
			fmt.Fprintln(command.ErrOrStderr(), caveat)
		}
		if remainingCount = max(remainingCount, list.RemainingCount); remainingCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "At least %s conflicts; see --limit.\n",
				display.FormatCount(remainingCount, "more key has", "more keys have"))
		}
		switch {
		case len(list.Races) == 0:
			fmt.Fprintln(command.ErrOrStderr(), "No race was found between two starts that used a decoded key at the same time.")
			return nil
		case i.isJSON:
			for index := range list.Races {
				list.Races[index].Key = analyzer.Formatter.MaskText(list.Races[index].Key)
			}
			return writeFleetRaces(output, list.Races, mapRunsByProcess(analyzer))
		}
		explain.New(analyzer).WriteRaces(output, list.Races)
		return nil
	})
}

func writeFleetRaces(output io.Writer, races []explain.Race, runs map[string]string) error {
	type step struct {
		*graph.Step
		Run string `json:"run"`
	}
	type record struct {
		explain.Race
		// Run is that of Second.
		Run    string `json:"run"`
		First  step   `json:"first"`
		Second step   `json:"second"`
	}
	var records []record
	for _, race := range races {
		first, second := step{race.First, runs[race.First.Process]}, step{race.Second, runs[race.Second.Process]}
		records = append(records, record{race, second.Run, first, second})
	}
	return display.WriteJSONLines(output, records...)
}
