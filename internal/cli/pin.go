package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"reprise/internal/recording"
)

func init() { registerCommand(newPinCommand) }

func newPinCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "pin RUN...",
		Short:   "Keep runs that would otherwise expire",
		Long:    "Pin exempts runs from expiry until 'reprise unpin'. Once it has succeeded, no expiry removes them.",
		Example: "  reprise pin nightly",
		GroupID: groupOperate,
		Args:    cobra.MinimumNArgs(1),
		RunE:    runForEachRun((*recording.Catalog).PinRun),
	}
}

// runForEachRun returns a cobra.Command.RunE that calls change for every argument, also after a failure.
func runForEachRun(change func(catalog *recording.Catalog, ctx context.Context, name string) error) func(*cobra.Command, []string) error {
	return runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, arguments []string) error {
		var failures []error
		for _, name := range arguments {
			failures = append(failures, change(catalog, ctx, name))
		}
		return errors.Join(failures...)
	})
}
