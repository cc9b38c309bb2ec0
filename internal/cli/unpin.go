package cli

import (
	"github.com/spf13/cobra"

	"reprise/internal/recording"
)

func init() { registerCommand(newUnpinCommand) }

func newUnpinCommand() *cobra.Command {
	return applyToEachRun((*recording.Catalog).UnpinRun, &cobra.Command{
		Use:     "unpin RUN...",
		Short:   "Let pinned runs expire again",
		Long:    "Unpin withdraws the pins of runs. A successful run that is older than the retention period then expires at once.",
		Example: "  reprise unpin nightly",
	})
}
