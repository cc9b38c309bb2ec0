package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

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
part of it. A run that succeeded expires, unless the column EXPIRES says what keeps it. That
shows the earliest time, and how much longer the run stays unless the stores are full. The
column PROCESSES also counts those that ran unrecorded.

` + timeFormsHelp,
		Example: "  reprise ls --failed --since 12h\n  reprise ls --peer switch-17 --label ticket=CHG-4711 --json",
		GroupID: groupInspect,
		Args:    cobra.NoArgs,
	}
	filterFlags, isJSON := addRunFilterFlags(command), addJSONFlag(command)
	filterFlags.addFailedFlag(command)
	command.RunE = runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, _ []string) error {
		filter, err := filterFlags.parseFilter(ctx)
		if err != nil {
			return err
		}
		if !filter.OnlyFailed {
			causes.Stores{Client: catalog.GetOptions().Client}.WaitForHolds(ctx)
		}
		defer catalog.NoteUnknownScripts(ctx, filter)
		output := command.OutOrStdout()
		if *isJSON {
			return retention.VisitRuns(ctx, catalog, filter, func(page []retention.Status) error {
				return writeRunRecords(output, page)
			})
		}
		table := display.NewTable(output,
			"RUN", "RECORDING", "STARTED", "DURATION", "STATE", "PROCESSES", "GAPS", "SIZE", "EXPIRES", "HOSTS")
		err = retention.VisitRuns(ctx, catalog, filter, func(page []retention.Status) error {
			return writeRunRows(table, page)
		})
		if err != nil {
			return err
		}
		return table.Flush()
	})
	return command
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
	// CaveatCount is not part of GapCount.
	CaveatCount int `json:"caveat_count"`
	// Expires is null for a run that is kept.
	Expires *time.Time `json:"expires"`
	// ExpiresUnlessFull replaces Expires while the stores have room.
	ExpiresUnlessFull *time.Time `json:"expires_unless_full,omitempty"`
	// KeptFor names the failed or running runs without which this one would expire.
	KeptFor []string `json:"kept_for"`
	// NotKeptFor names the failed runs that this one overlapped, but that keep their limit of other runs.
	NotKeptFor []string `json:"not_kept_for,omitempty"`
	// HasRepetitions says that starts which repeat others may expire earlier than the run.
	HasRepetitions bool   `json:"has_repetitions"`
	State          string `json:"state"`
	// Partial says that a group of stores has not answered. The run may then have more scripts, and Expires may be null or too early.
	Partial         bool     `json:"partial,omitempty"`
	Pinned          bool     `json:"pinned"`
	Imported        bool     `json:"imported"`
	Runs            []string `json:"runs"`
	Hosts           []string `json:"hosts"`
	Labels          []string `json:"labels"`
	ProcessCount    int      `json:"process_count"`
	UnrecordedCount int      `json:"unrecorded_count"`
	AccessCount     uint64   `json:"access_count"`
	StoredBytes     uint64   `json:"stored_bytes"`
}

func writeRunRecords(output io.Writer, statuses []retention.Status) error {
	records := make([]runRecord, len(statuses))
	for index := range statuses {
		status, record := &statuses[index], &records[index]
		*record = runRecord{
			Run: status.Name, StartTime: status.StartTime, Failed: status.IsFailed(), State: getRunState(status),
			GapCount: status.GapCount - status.CaveatCount, CaveatCount: status.CaveatCount,
			Pinned: status.IsPinned, Partial: status.IsPartial, Imported: status.IsImported, Runs: status.Runs,
			Hosts: append([]string{}, status.Hosts...), Labels: append([]string{}, status.Labels...),
			KeptFor: append([]string{}, status.KeptFor...), NotKeptFor: status.NotKeptFor, HasRepetitions: status.HasRepetitions,
			UnrecordedCount: status.UnrecordedCount,
			ProcessCount:    status.ProcessCount, AccessCount: status.AccessCount, StoredBytes: status.StoredBytes,
		}
		if status.IsSealed {
			record.Recording = &status.Recording
		}
		if !status.IsRunning {
			record.EndTime = &status.EndTime
		}
		if !status.ExpiryTime.IsZero() {
			record.Expires, record.ExpiresUnlessFull = &status.ExpiryTime, new(status.ExpiryTime.Add(status.Extension))
		}
	}
	return display.WriteJSONLines(output, records...)
}

func getRunState(status *retention.Status) string {
	switch {
	case status.HasFailed || status.IsMarked:
		return "failed"
	case status.HasLostHost && !status.AwaitsEvents || status.HasLostData:
		return "lost"
	case status.IsRunning:
		return "running"
	case status.HasSucceeded && status.LostHostDetail == "":
		return "succeeded"
	default:
		return "unknown"
	}
}

// writeRunRows aligns each page by itself, and the header with the first that has a run.
func writeRunRows(table *display.Table, statuses []retention.Status) error {
	if len(statuses) == 0 {
		return nil
	}
	for index := range statuses {
		status, id := &statuses[index], "-"
		if status.IsSealed {
			id = recording.FormatID(status.Recording)
		}
		table.AddRow(status.Name, id, display.FormatTime(status.StartTime), display.FormatDuration(status.EndTime.Sub(status.StartTime)),
			getRunState(status), fmt.Sprint(status.ProcessCount)+formatUnrecorded(&status.Summary),
			status.GapCount-status.CaveatCount, display.FormatByteCount(int64(status.StoredBytes)),
			formatExpiry(status), formatNames(status.Hosts))
	}
	return table.Flush()
}

func formatExpiry(status *retention.Status) string {
	var note string
	if status.Extension > 0 {
		note = " (+" + display.FormatDuration(status.Extension) + " unless full)"
	}
	if status.HasRepetitions {
		note += " (old repetitions earlier)"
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
	case status.IsPartial && !status.IsFailed():
		return "unknown"
	case len(status.KeptFor) > 0:
		return "with " + formatNames(status.KeptFor) + note
	case status.ExpiryTime.IsZero() && status.HasRepeatedScript:
		return "never (old repetitions do)"
	case status.ExpiryTime.IsZero():
		return "never"
	case len(status.NotKeptFor) > 0:
		return display.FormatTime(status.ExpiryTime) + note + " (overlapped " + formatNames(status.NotKeptFor) + ")"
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
