package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"reprise/internal/model/display"
	"reprise/internal/recording"
)

func init() { registerCommand(newSealCommand) }

func newSealCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "seal [RUN]",
		Short: "Write an immutable recording of a run, or of several runs combined",
		Long: `Seal waits, for a bounded time, until the scripts that have ended are saved, and writes a
recording of everything that the stores hold. Other commands seal by themselves when they
are given a run name.

The filter flags combine runs into one recording, for scripts that raced without sharing a
run name. If RUN is an existing run, it is included, and the combination is named by its ID.
Otherwise RUN becomes the name of the combination.

Any agent can add scripts to any run. --exclude-agent writes a recording, known by its ID,
that has a gap in place of what a faulty or compromised one saved.

` + timeFormsHelp,
		Example: "  reprise seal nightly\n  reprise seal incident-4711 --runs 'cron-*' --since 02:00 --until 02:20",
		GroupID: groupRecord,
		Args:    cobra.MaximumNArgs(1),
	}
	filterFlags, isJSON := addRunFilterFlags(command), addJSONFlag(command)
	excludedAgents := command.Flags().StringArray("exclude-agent", nil, "omit the streams of the certificate `NAME`; may be repeated")
	command.RunE = runWithAllGroups(func(ctx context.Context, catalog *recording.Catalog, arguments []string) error {
		filter, err := filterFlags.parseFilter(ctx)
		if err != nil {
			return err
		}
		var summary recording.Summary
		switch {
		case len(*excludedAgents) > 0 && (len(arguments) == 0 || !filterFlags.isEmpty()):
			err = newUsageError("--exclude-agent expects RUN and no filter flag")
		case len(*excludedAgents) > 0:
			summary, err = catalog.SealWithoutAgents(ctx, arguments[0], *excludedAgents)
		case !filterFlags.isEmpty():
			summary, err = catalog.CombineRuns(ctx, append(arguments, "")[0], filter)
		case len(arguments) == 0:
			err = newUsageError("expected RUN, or a filter flag such as --runs")
		default:
			summary, err = catalog.SealRun(ctx, arguments[0])
		}
		if err != nil {
			return err
		}
		return writeRecordingSummary(command.OutOrStdout(), "Sealed", &summary, *isJSON)
	})
	return command
}

// recordingRecord is the JSON output of seal, export and import.
type recordingRecord struct {
	Recording       recording.Hash `json:"recording"`
	Run             string         `json:"run"`
	Runs            []string       `json:"runs"`
	ProcessCount    int            `json:"process_count"`
	UnrecordedCount int            `json:"unrecorded_count"`
	AccessCount     uint64         `json:"access_count"`
	GapCount        int            `json:"gap_count"`
	CaveatCount     int            `json:"caveat_count"`
	StoredBytes     uint64         `json:"stored_bytes"`
}

func newRecordingRecord(summary *recording.Summary) recordingRecord {
	return recordingRecord{
		Recording: summary.Recording, Run: summary.Runs[0], Runs: summary.Runs, ProcessCount: summary.ProcessCount,
		AccessCount: summary.AccessCount, StoredBytes: summary.StoredBytes, UnrecordedCount: summary.UnrecordedCount,
		GapCount: summary.GapCount - summary.CaveatCount, CaveatCount: summary.CaveatCount,
	}
}

func writeRecordingSummary(output io.Writer, verb string, summary *recording.Summary, isJSON bool) error {
	if isJSON {
		return display.WriteJSONLines(output, newRecordingRecord(summary))
	}
	subject := "run " + display.Escape(summary.Runs[0])
	if len(summary.Runs) > 1 {
		subject = display.FormatCount(len(summary.Runs), "run", "runs")
	}
	_, err := fmt.Fprintf(output, "%s recording %s of %s: %s, %s, %s, %s.\n", verb, recording.FormatID(summary.Recording), subject,
		display.FormatCount(summary.ProcessCount, "process", "processes")+formatUnrecorded(summary), display.FormatCount(summary.AccessCount, "access", "accesses"),
		display.FormatCount(summary.GapCount-summary.CaveatCount, "gap", "gaps"),
		display.FormatByteCount(int64(summary.StoredBytes)))
	return err
}
