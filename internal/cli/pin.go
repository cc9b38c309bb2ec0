package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"reprise/internal/model/display"
	"reprise/internal/recording"
)

func init() { registerCommand(newPinCommand) }

func newPinCommand() *cobra.Command {
	return applyToEachRun((*recording.Catalog).PinRun, &cobra.Command{
		Use:     "pin RUN...",
		Short:   "Keep runs that would otherwise expire",
		Long:    "Pin exempts runs from expiry until 'reprise unpin'. Once it has succeeded, no expiry removes\nanything that they have. Later repetitions under the same name can still expire.",
		Example: "  reprise pin nightly",
	})
}

// applyToEachRun makes command call change for every argument, also after a failure.
// With --json it prints a line for each run that was changed.
func applyToEachRun(change func(catalog *recording.Catalog, ctx context.Context, name string) error, command *cobra.Command) *cobra.Command {
	isJSON := addJSONFlag(command)
	command.GroupID, command.Args = groupOperate, cobra.MinimumNArgs(1)
	command.RunE = runWithAllGroups(func(ctx context.Context, catalog *recording.Catalog, arguments []string) error {
		var failures []error
		for _, name := range arguments {
			err := change(catalog, ctx, name)
			if err == nil && *isJSON {
				err = display.WriteJSONLines(command.OutOrStdout(), map[string]string{"run": name})
			}
			failures = append(failures, err)
		}
		return errors.Join(failures...)
	})
	return command
}
