package cli

import (
	"context"

	"github.com/spf13/cobra"

	"reprise/internal/recording"
)

func init() { registerCommand(newRmCommand) }

func newRmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rm RUN...",
		Short: "Remove runs with all their recordings",
		Long: `Rm removes runs from all stores, and from this host's cache. Given a recording ID, it removes
the run of that recording. Given the name of a combination, it removes that name and its
recordings, and the runs can expire again. So can the runs that were kept because they
overlapped a removed one. Code that other runs use stays. What a running script does later
is removed after it has ended. The removal cannot be undone.`,
		Example: "  reprise rm nightly",
	}
	force := command.Flags().BoolP("force", "f", false, "also remove pinned runs and combinations, and all runs of a combined recording")
	return applyToEachRun(func(catalog *recording.Catalog, ctx context.Context, name string) error {
		return catalog.RemoveRun(ctx, name, *force)
	}, command)
}
