package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"reprise/internal/model/display"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/restore"
)

// restoreRow is one line of the JSON output of 'cluster restore'.
type restoreRow struct {
	Run     string          `json:"run"`
	Outcome restore.Outcome `json:"outcome"`
}

func newClusterRestoreCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "restore DIRECTORY...",
		Short: "Add the runs of a backup to running stores",
		Long: `Add the runs and revocations in a result of 'cluster backup' to the running stores, as an
admin. It changes no file of the backup, and removes nothing from the stores. A run that the
stores or the backup know as expired or removed stays so. Each restored run starts a new
retention period. If the command is interrupted, repeat it.`,
		Example: "  reprise cluster restore /backups/reprise-monday",
		Args:    cobra.MinimumNArgs(1),
		RunE: runWithQuorum(func(command *cobra.Command, client *quorum.Client, directories []string) error {
			return restoreBackups(command, client, directories, isJSON)
		}),
	}
	bindJSONFlag(command, &isJSON)
	return command
}

func restoreBackups(command *cobra.Command, client *quorum.Client, directories []string, isJSON bool) error {
	backups, err := restore.OpenBackups(directories)
	if err != nil {
		return err
	}
	defer backups.Close()
	for _, name := range backups.ListMissingGroups() {
		printNotice(fmt.Sprintf("group %q has no backup here: if it has lost its data, runs stay incomplete", name))
	}
	for _, backup := range backups {
		if !backup.Manifest.IsVerified {
			printNotice(fmt.Sprintf("the backup of %s was not compared with a second store", backup.Manifest.StoreName))
		}
	}
	if err := client.RefreshGroups(command.Context()); err != nil {
		return err
	}
	var outputErr error
	counts, output := map[restore.Outcome]int{}, command.OutOrStdout()
	err = backups.RestoreRuns(command.Context(), client, func(run string, outcome restore.Outcome, err error) {
		if counts[outcome]++; err != nil {
			printNotice(fmt.Sprintf("run %q is not restored in full: %v", run, err))
		}
		if isJSON {
			outputErr = cmp.Or(outputErr, display.WriteJSONLines(output, restoreRow{run, outcome}))
		}
	})
	if !isJSON && (err == nil || len(counts) > 0) {
		_, outputErr = fmt.Fprintf(output, "runs: %d restored, %d already present, %d removed since\n",
			counts[restore.OutcomeRestored], counts[restore.OutcomePresent], counts[restore.OutcomeRemoved])
	}
	if failedCount := counts[restore.OutcomeFailed]; err == nil && failedCount > 0 {
		return fmt.Errorf("%d runs are not restored in full", failedCount)
	}
	return cmp.Or(err, outputErr)
}
