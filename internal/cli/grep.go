package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/recording"
)

func init() { registerCommand(newGrepCommand) }

// exitNoMatch is the exit status of grep(1) when nothing matches.
const exitNoMatch = 1

type grepFlags struct {
	*inspection
	runs                                  *runFilterFlags
	ignoresCase, isLiteral, listsRunsOnly bool
	maxCount                              uint
	// hasSelectedProcess says that some run had a process to search.
	hasSelectedProcess bool
}

func newGrepCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grep PATTERN [RUN...]",
		Short: "Search payloads across runs",
		Long: `Search payloads, TLS plaintext, output, paths, commands and connect addresses for a regular expression.
A match lies within one access, and ^ and $ match at each line. Without RUN, the runs that the flags select
are searched, newest first, and those that share a name are shown by their IDs.
The exit status is 1 if nothing matches.

` + timeFormsHelp,
		Example: "  reprise grep CHG-4711 --since 02:00 --until 02:30 --failed\n  reprise grep -i 'vlan/12' nightly",
		GroupID: groupInspect,
		Args:    cobra.MinimumNArgs(1),
	}
	flags := &grepFlags{inspection: newInspection(command).addJSONFlag(command).addProcessFlag(command), runs: addRunFilterFlags(command)}
	flags.runs.addFailedFlag(command)
	command.Flags().BoolVarP(&flags.ignoresCase, "ignore-case", "i", false, "ignore the case of letters")
	command.Flags().BoolVarP(&flags.isLiteral, "fixed-strings", "F", false, "take PATTERN literally")
	command.Flags().BoolVarP(&flags.listsRunsOnly, "runs-with-matches", "l", false, "print only the first match of each run")
	command.Flags().UintVarP(&flags.maxCount, "max-count", "m", 0, "stop after `N` matches in each process")
	command.RunE = runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, arguments []string) error {
		return flags.searchRuns(ctx, catalog, arguments[0], arguments[1:], command.OutOrStdout())
	})
	return command
}

func (f *grepFlags) compilePattern(text string) (*inspect.Pattern, error) {
	if f.isLiteral {
		text = regexp.QuoteMeta(text)
	}
	if f.ignoresCase {
		text = "(?i)" + text
	}
	pattern, err := inspect.CompilePattern(text)
	if err != nil {
		return nil, newUsageError("PATTERN: %w", err)
	}
	return pattern, nil
}

// searchRuns reports a run that cannot be read, and goes on to the others.
func (f *grepFlags) searchRuns(ctx context.Context, catalog *recording.Catalog, patternText string, runs []string, output io.Writer) error {
	defer reserveHeap()()
	pattern, err := f.compilePattern(patternText)
	if err != nil {
		return err
	}
	filter, err := f.runs.parseFilter(ctx)
	if err == nil {
		err = checkGlobs(f.processPatterns...)
	}
	if err != nil {
		return err
	}
	var statuses []recording.RunStatus
	nameCounts := map[string]int{}
	if len(runs) == 0 {
		if statuses, err = catalog.ListRuns(ctx, filter); err != nil {
			return err
		}
		for _, status := range statuses {
			runs = append(runs, status.Name)
			nameCounts[status.Name]++
		}
	} else if !f.runs.isEmpty() || filter.OnlyFailed {
		return newUsageError("give either RUN or the flags that select runs")
	}
	options := inspect.SearchOptions{Pattern: pattern, MaxCount: int(f.maxCount)}
	if f.listsRunsOnly {
		options.MaxCount = 1
	}
	var errs []error
	hasMatch, gapCount := false, 0
	for index, run := range runs {
		var opened *recording.Recording
		var matches []inspect.Match
		if nameCounts[run] <= 1 {
			opened, err = catalog.OpenRecording(ctx, run)
		} else if opened, err = catalog.OpenListedRun(ctx, &statuses[index]); err == nil {
			run = recording.FormatID(opened.ID)
		}
		if err == nil {
			for _, process := range opened.ListProcesses() {
				gapCount += len(process.Gaps) - process.CountCaveats()
			}
			matches, err = f.searchRun(ctx, run, opened, options)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			errs = append(errs, fmt.Errorf("search %s: %w", display.Escape(run), err))
		}
		hasMatch, errs = hasMatch || len(matches) > 0, append(errs, f.writeMatches(output, run, matches))
	}
	if err := errors.Join(errs...); err != nil || hasMatch {
		return err
	}
	if len(runs) > 0 && !f.hasSelectedProcess && len(f.processPatterns) > 0 {
		return newUsageError("no process matches %q in %s", f.processPatterns, display.FormatCount(len(runs), "run", "runs"))
	}
	message := "no match in " + display.FormatCount(len(runs), "run", "runs")
	if gapCount > 0 {
		message += fmt.Sprintf(", but %s may hide one; see ps", display.FormatCount(gapCount, "gap", "gaps"))
	}
	return &exitError{status: exitNoMatch, cause: errors.New(message)}
}

// searchRun closes opened.
func (f *grepFlags) searchRun(ctx context.Context, run string, opened *recording.Recording, options inspect.SearchOptions) (_ []inspect.Match, err error) {
	defer func() { err = errors.Join(err, opened.Close()) }()
	// A run without a script that -p names has no match.
	for _, processPattern := range f.processPatterns {
		selected, _ := recording.SelectProcesses(opened.ListProcesses(), []string{processPattern})
		options.Processes = append(options.Processes, selected...)
	}
	if len(f.processPatterns) == 0 {
		options.Processes, _ = recording.SelectProcesses(opened.ListProcesses(), nil)
	}
	options.Processes = slices.Compact(slices.Sorted(slices.Values(options.Processes)))
	if len(options.Processes) == 0 {
		return nil, nil
	}
	f.hasSelectedProcess = true
	warnOfMissingAccesses(run, opened.ListProcesses(), options.Processes)
	warnOfUnrecordedOutput(run, opened.ListProcesses(), options.Processes)
	engine, err := inspect.NewEngine(ctx, opened, f.formatter)
	if err != nil {
		return nil, err
	}
	matches, err := engine.SearchPayloads(ctx, options)
	if f.listsRunsOnly {
		matches = matches[:min(len(matches), 1)]
	}
	return matches, err
}

func (f *grepFlags) writeMatches(output io.Writer, run string, matches []inspect.Match) error {
	if f.isJSON {
		for index := range matches {
			matches[index].Run = run
		}
		return display.WriteJSONLines(output, matches...)
	}
	table := display.NewTable(output)
	for _, match := range matches {
		table.AddRow(run, display.FormatTime(match.Time), fmt.Sprintf("%s:%d", match.Process, match.Access), match.FormatText())
	}
	return table.Flush()
}
