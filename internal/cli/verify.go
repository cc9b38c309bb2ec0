package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"reprise/internal/model/display"
	"reprise/internal/recording"
)

func init() { registerCommand(newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify RUN",
		Short: "Check that every store has the same, complete recording",
		Long: `Verify reads every byte of a recording from each store separately and checks it against the
recording's hashes. It exits with 4 unless every store has an identical copy, or if the
stores have lost a part of the run.`,
		Example: "  reprise verify nightly",
		GroupID: groupOperate,
		Args:    cobra.ExactArgs(1),
	}
	isJSON := addJSONFlag(command)
	command.RunE = runWithAllGroups(func(ctx context.Context, catalog *recording.Catalog, arguments []string) error {
		summary, reports, err := catalog.VerifyRecording(ctx, arguments[0])
		if err != nil {
			return err
		}
		records, failureCount := make([]copyRecord, len(reports)), 0
		for index, report := range reports {
			records[index] = copyRecord{Store: report.Location, Recording: summary.Recording, Status: "identical"}
			if report.Err != nil {
				records[index].Status, records[index].Error = "failed", report.Err.Error()
				failureCount++
			}
		}
		if err := writeCopyRecords(command.OutOrStdout(), records, *isJSON); err != nil {
			return err
		}
		id := recording.FormatID(summary.Recording)
		if failureCount > 0 {
			return fmt.Errorf("%d of %d copies of recording %s could not be verified", failureCount, len(reports), id)
		}
		if summary.HasLostData {
			return fmt.Errorf("recording %s is incomplete: the stores have lost a part of its run, which only a backup can restore", id)
		}
		if summary.HasLostEvents {
			return fmt.Errorf("recording %s is incomplete: no store has some of its events; see 'reprise ps'", id)
		}
		if summary.IsIncomplete || summary.LostHostDetail != "" {
			fmt.Fprintf(command.ErrOrStderr(), "Recording %s has %s; see 'reprise ps'.\n", id,
				display.FormatCount(summary.GapCount-summary.CaveatCount, "gap", "gaps"))
		}
		return nil
	})
	return command
}

// copyRecord is the JSON output of verify.
type copyRecord struct {
	Store     string         `json:"store"`
	Recording recording.Hash `json:"recording"`
	Status    string         `json:"status"`
	Error     string         `json:"error,omitempty"`
}

func writeCopyRecords(output io.Writer, records []copyRecord, isJSON bool) error {
	if isJSON {
		return display.WriteJSONLines(output, records...)
	}
	table := display.NewTable(output, "STORE", "RECORDING", "STATUS")
	for _, record := range records {
		if record.Error != "" {
			record.Status += ": " + record.Error
		}
		table.AddRow(record.Store, recording.FormatID(record.Recording), record.Status)
	}
	return table.Flush()
}
