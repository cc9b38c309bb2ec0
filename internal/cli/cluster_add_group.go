package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/admin/cluster"
	"reprise/internal/base/retry"
	"reprise/internal/base/tomlfile"
	"reprise/internal/fleet/config"
	"reprise/internal/storage/quorum"
)

func newClusterAddGroupCommand() *cobra.Command {
	var outputDirectory string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "add-group NAME=HOST:PORT NAME=HOST:PORT NAME=HOST:PORT -o DIRECTORY",
		Short: "Add three stores to a running fleet",
		Long: `Write a home for each new store to DIRECTORY/NAME, and wait until you have started the
three stores and their group has joined the fleet. Every other node learns of the group
from the stores, without a new file or a restart. No data moves.

The command may be interrupted and repeated at any time.`,
		Example: "  reprise cluster add-group store4=10.0.0.4:7400 store5=10.0.0.5:7400 store6=10.0.0.6:7400 -o homes",
		Args:    cobra.ExactArgs(config.GroupSize),
		RunE: func(command *cobra.Command, arguments []string) error {
			stores, err := parseStores(arguments)
			if err != nil {
				return err
			}
			if outputDirectory == "" {
				return newUsageError("-o DIRECTORY is required")
			}
			return addGroup(command, stores, outputDirectory, timeout)
		},
	}
	command.Flags().StringVarP(&outputDirectory, "output-directory", "o", "", "the directory in which to write the three homes")
	command.Flags().DurationVar(&timeout, "timeout", time.Hour, "how long to wait for the stores")
	return command
}

func addGroup(command *cobra.Command, stores []config.Member, outputDirectory string, timeout time.Duration) error {
	configuration, err := loadConfig()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	added, err := cluster.PrepareGroup(command.Context(), configuration, stores)
	if errors.Is(err, quorum.ErrNoQuorum) { // a store may be restarting
		printNotice(fmt.Sprintf("%v. Waiting up to %v.", err, timeout))
	}
	for errors.Is(err, quorum.ErrNoQuorum) && retry.SleepFor(ctx, retry.MaxDelay) == nil {
		added, err = cluster.PrepareGroup(command.Context(), configuration, stores)
	}
	if mistake, isInvalid := errors.AsType[*tomlfile.Error](err); isInvalid {
		return newUsageError("%s", mistake.Cause)
	}
	if err != nil {
		return err
	}
	if err := added.IssueHomes(command.Context(), outputDirectory); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "The homes of the three stores are in %s. Install each on its machine and start the store. Waiting for them.\n", outputDirectory)
	list, err := added.WaitUntilJoined(ctx)
	if err != nil {
		return fmt.Errorf("start the three stores if they do not run, and repeat the command: %w", err)
	}
	fmt.Fprintf(command.OutOrStdout(), "The group has joined, and is in %s. The fleet has %d groups (version %d).\n", configuration.GetFilePath(), len(list.Groups), list.GetVersion())
	return nil
}
