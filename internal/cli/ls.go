package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/debug/triage"
	"reprise/internal/model/display"
	"reprise/internal/recording"
	"reprise/internal/recording/causes"
	"reprise/internal/recording/retention"
)

func init() { registerCommand(newLsCommand) }

func newLsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ls",
		Short: "List runs, newest first",
		Long: `Ls lists the runs in the stores and the recordings imported on this host. A run has failed
if a script exited nonzero or was killed, or if someone marked it. It is lost, which --failed
also lists, if a script's host stopped before the script ended, or if the stores have lost a
part of it. A run that succeeded expires, unless the column EXPIRES says what keeps it. The
column PROCESSES also counts those that ran unrecorded. --failed adds the status and the
message of the last failure.

` + timeFormsHelp,
		Example: "  reprise ls --failed --since 12h\n  reprise ls --peer switch-17 --label ticket=CHG-4711 --json",
		GroupID: groupInspect,
		Args:    cobra.NoArgs,
	}
	filterFlags, isJSON := addRunFilterFlags(command), addJSONFlag(command)
	filterFlags.addFailedFlag(command)
	limit := command.Flags().UintP("limit", "n", 0, "list only the newest `COUNT` runs")
	ignoresIndex := command.Flags().Bool("no-index", false, "read all runs, which is slow, instead of asking the stores' indexes")
	command.RunE = runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, _ []string) error {
		filter, err := filterFlags.parseFilter(ctx)
		if err != nil {
			return err
		}
		if !filter.OnlyFailed {
			waitForHolds(ctx, catalog)
		}
		filter.IgnoresIndex = *ignoresIndex
		printer := runPrinter{catalog: catalog, output: command.OutOrStdout(),
			hasFailures: filter.OnlyFailed, remainingCount: cmp.Or(*limit, math.MaxUint)}
		if !*isJSON {
			printer.table = newRunTable(printer.output, filter.OnlyFailed)
		}
		err = retention.ScanRuns(ctx, catalog, filter, func(page []retention.Status) error { return printer.printPage(ctx, page) })
		if err != nil && !errors.Is(err, errLimitReached) {
			return err
		} else if printer.table == nil {
			return nil
		}
		return printer.table.Flush()
	})
	return command
}

var errLimitReached = errors.New("the listing has its limit of runs")

// runPrinter prints each page of a listing as it arrives.
type runPrinter struct {
	catalog        *recording.Catalog
	output         io.Writer
	table          *display.Table // nil for JSON
	hasFailures    bool
	remainingCount uint
}

func (p *runPrinter) printPage(ctx context.Context, page []retention.Status) (err error) {
	page = page[:min(uint(len(page)), p.remainingCount)]
	p.remainingCount -= uint(len(page))
	var failures [][]triage.Failure
	if p.hasFailures {
		if failures, err = listRunFailures(ctx, p.catalog, page); err != nil {
			return err
		}
	}
	if p.table == nil {
		err = writeRunRecords(p.output, page, failures)
	} else {
		err = writeRunRows(p.table, page, failures)
	}
	if err == nil && p.remainingCount == 0 {
		return errLimitReached
	}
	return err
}

// runRecord is the JSON output of ls.
type runRecord struct {
	Run string `json:"run"`
	// Recording is null while the saved data has not been sealed.
	Recording *recording.Hash `json:"recording"`
	StartTime time.Time       `json:"start_time"`
	EndTime   *time.Time      `json:"end_time"`
	Failed    bool            `json:"failed"`
	GapCount  int             `json:"gap_count"`
	// Expires is null for a run that is kept.
	Expires *time.Time `json:"expires"`
	// KeptFor names the failed or running runs without which this one would expire.
	KeptFor []string `json:"kept_for"`
	// HasRepetitions says that starts which repeat others may expire earlier than the run.
	HasRepetitions  bool     `json:"has_repetitions"`
	State           string   `json:"state"`
	Pinned          bool     `json:"pinned"`
	Imported        bool     `json:"imported"`
	Runs            []string `json:"runs"`
	Hosts           []string `json:"hosts"`
	Labels          []string `json:"labels"`
	ProcessCount    int      `json:"process_count"`
	UnrecordedCount int      `json:"unrecorded_count"`
	AccessCount     uint64   `json:"access_count"`
	StoredBytes     uint64   `json:"stored_bytes"`
	DerivedBytes    uint64   `json:"derived_bytes"`
	// Failures are listed only with --failed.
	Failures []triage.Failure `json:"failures,omitempty"`
}

func writeRunRecords(output io.Writer, statuses []retention.Status, failures [][]triage.Failure) error {
	records := make([]runRecord, len(statuses))
	for index := range statuses {
		status, record := &statuses[index], &records[index]
		*record = runRecord{
			Run: status.Name, StartTime: status.StartTime, Failed: status.IsFailed(), GapCount: status.GapCount, State: getRunState(status),
			Pinned: status.IsPinned, Imported: status.IsImported, Runs: status.Runs,
			Hosts: append([]string{}, status.Hosts...), Labels: append([]string{}, status.Labels...),
			KeptFor: append([]string{}, status.KeptFor...), HasRepetitions: status.HasRepetitions,
			UnrecordedCount: status.UnrecordedCount,
			ProcessCount:    status.ProcessCount, AccessCount: status.AccessCount, StoredBytes: status.StoredBytes,
			DerivedBytes: status.DerivedBytes,
		}
		if status.IsSealed {
			record.Recording = &status.Recording
		}
		if failures != nil {
			record.Failures = failures[index]
		}
		if !status.IsRunning {
			record.EndTime = &status.EndTime
		}
		if !status.ExpiryTime.IsZero() {
			record.Expires = &status.ExpiryTime
		}
	}
	return display.WriteJSONLines(output, records...)
}

func getRunState(status *retention.Status) string {
	switch {
	case status.HasFailed || status.IsMarked:
		return "failed"
	case status.HasLostHost || status.HasLostData:
		return "lost"
	case status.IsRunning:
		return "running"
	case status.HasSucceeded:
		return "succeeded"
	default:
		return "unknown"
	}
}

func newRunTable(output io.Writer, hasFailures bool) *display.Table {
	columnNames := []string{"RUN", "RECORDING", "STARTED", "DURATION", "STATE", "PROCESSES", "GAPS", "SIZE", "EXPIRES", "HOSTS"}
	if hasFailures {
		columnNames = append(columnNames, "FAILURE")
	}
	return display.NewTable(output, columnNames...)
}

func writeRunRows(table *display.Table, statuses []retention.Status, failures [][]triage.Failure) error {
	for index := range statuses {
		status, id := &statuses[index], "-"
		if status.IsSealed {
			id = recording.FormatID(status.Recording)
		}
		var lastFailure string
		if failures != nil && len(failures[index]) > 0 {
			lastFailure = formatFailure(&failures[index][len(failures[index])-1])
		}
		table.AddRow(status.Name, id, display.FormatTime(status.StartTime), display.FormatDuration(status.EndTime.Sub(status.StartTime)),
			getRunState(status), fmt.Sprint(status.ProcessCount)+formatUnrecorded(&status.Summary), status.GapCount,
			display.FormatByteCount(int64(status.StoredBytes+status.DerivedBytes)),
			formatExpiry(status), formatNames(status.Hosts), lastFailure)
	}
	return table.Flush()
}

func formatExpiry(status *retention.Status) string {
	var note string
	if status.HasRepetitions {
		note = " (old repetitions earlier)"
	}
	switch {
	case status.IsImported:
		return "never (imported)"
	case status.IsPinned && status.HasRepeatedScript:
		return "never (pinned; later repetitions do)"
	case status.IsPinned:
		return "never (pinned)"
	case status.IsAlias:
		return "with its runs"
	case len(status.KeptFor) > 0:
		return "with " + formatNames(status.KeptFor) + note
	case status.ExpiryTime.IsZero() && status.IsRunning && !status.IsFailed():
		return "after its end" + note
	case status.ExpiryTime.IsZero() && status.HasRepeatedScript:
		return "never (old repetitions do)"
	case status.ExpiryTime.IsZero():
		return "never"
	case status.HasFailed:
		return display.FormatTime(status.ExpiryTime) + " or later, once its failure group is over the limit" + note
	case status.MayStayLonger || status.IsUnverified:
		return display.FormatTime(status.ExpiryTime) + " or later" + note
	default:
		return display.FormatTime(status.ExpiryTime) + note
	}
}

func formatNames(names []string) string {
	const shownCount = 2
	if len(names) > shownCount {
		return fmt.Sprintf("%s and %d more", names[0], len(names)-1)
	}
	return strings.Join(names, ", ")
}

// formatUnrecorded returns what follows the number of a recording's processes.
func formatUnrecorded(summary *recording.Summary) string {
	if summary.UnrecordedCount == 0 {
		return ""
	}
	return fmt.Sprintf(" (%d unrecorded)", summary.UnrecordedCount)
}

// waitForHolds lets a listing show what a failure keeps as soon as its script has ended.
func waitForHolds(ctx context.Context, catalog *recording.Catalog) {
	const maxWait, maxObjectCount = 2 * time.Second, 20_000
	if client := catalog.GetOptions().Client; client != nil {
		if objectCount, _ := client.MeasureGroups(ctx, nil); objectCount > maxObjectCount {
			return // a busy fleet always has a run that is not examined yet, and without its holds a listing only promises less
		}
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	if flush := catalog.GetOptions().Flush; flush != nil {
		_ = flush(ctx, "*") // the listing flushes again, and reports a failure
	}
	causes.Stores{Client: catalog.GetOptions().Client}.WaitForHolds(ctx, maxWait)
}

func listRunFailures(ctx context.Context, catalog *recording.Catalog, statuses []retention.Status) ([][]triage.Failure, error) {
	const readTimeout = 3 * time.Second
	runs := make([]recording.RunStatus, len(statuses))
	for index := range statuses {
		runs[index] = statuses[index].RunStatus
	}
	return (&triage.Lister{Catalog: catalog, ReadTimeout: readTimeout, Notify: func(string) {}}).ListFailures(ctx, runs)
}
