package cli

import (
	"github.com/spf13/cobra"

	"reprise/internal/recording"
)

func init() { registerCommand(newMarkCommand) }

func newMarkCommand() *cobra.Command {
	command := applyToEachRun((*recording.Catalog).MarkFailed, &cobra.Command{
		Use:   "mark --failed RUN...",
		Short: "Mark runs as failed although their scripts exited with 0",
		Long: `Mark is for failures that no exit status shows, such as a lost update that an audit finds
later. A marked run is listed by 'reprise ls --failed' and is kept until 'reprise rm',
except for later repetitions under the same name.`,
		Example: "  reprise mark --failed nightly",
	})
	isFailed := command.Flags().Bool("failed", false, "mark the runs as failed (required)")
	command.PreRunE = func(*cobra.Command, []string) error {
		if !*isFailed {
			return newUsageError("expected --failed")
		}
		return nil
	}
	return command
}
