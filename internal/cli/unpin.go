package cli

import (
	"github.com/spf13/cobra"

	"reprise/internal/recording"
)

func init() { registerCommand(newUnpinCommand) }

func newUnpinCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "unpin RUN...",
		Short:   "Let pinned runs expire again",
		Long:    "Unpin withdraws the pins of runs. A successful run that is older than the retention period then expires at once.",
		Example: "  reprise unpin nightly",
		GroupID: groupOperate,
		Args:    cobra.MinimumNArgs(1),
		RunE:    runForEachRun((*recording.Catalog).UnpinRun),
	}
}
