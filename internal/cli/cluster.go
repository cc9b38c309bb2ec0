package cli

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"reprise/internal/admin/cluster"
	"reprise/internal/fleet/config"
	"reprise/internal/model/display"
)

func init() { registerCommand(newClusterCommand) }

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cluster",
		Short:   "Run a local cluster, or prepare a fleet",
		GroupID: groupOperate,
		// Without these, cobra accepts a misspelled subcommand with exit status 0.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newClusterUpCommand(), newClusterDownCommand(), newClusterStatusCommand())
	command.AddCommand(newClusterInitCommand(), newClusterIssueCommand(), newClusterAddGroupCommand(), newClusterRevokeCommand())
	command.AddCommand(newClusterRotateCommand(), newClusterAuditCommand())
	command.AddCommand(newClusterBackupCommand(), newClusterRestoreCommand())
	command.AddCommand(newClusterQuarantineCommand(), newClusterSpoolCommand(), newClusterRetireCommand())
	return command
}

func newClusterUpCommand() *cobra.Command {
	var isJSON bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "up",
		Short: "Start three stores and an agent on this machine",
		Long: `Start the nodes of the local cluster that are not running, and wait until all are ready.
The first use creates the configuration and certificates in the home. A store whose
data directory is empty or missing catches up from the other two.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			home, err := config.FindHome()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			nodes, err := cluster.Start(ctx, home)
			if err != nil {
				return err
			}
			return printNodes(command.OutOrStdout(), nodes, isJSON)
		},
	}
	bindJSONFlag(command, &isJSON)
	command.Flags().DurationVar(&timeout, "timeout", cluster.DefaultStartTimeout, "how long to wait for the nodes")
	return command
}

func newClusterDownCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "down",
		Short: "Stop the local cluster and keep its data",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			home, err := config.FindHome()
			if err != nil {
				return err
			}
			if err := cluster.Stop(command.Context(), home); err != nil {
				return err
			}
			configuration, err := config.LoadHome(home)
			if errors.Is(err, config.ErrNotConfigured) {
				return nil
			}
			if err != nil {
				return err
			}
			return printClusterStatus(command, configuration, isJSON)
		},
	}
	bindJSONFlag(command, &isJSON)
	return command
}

func newClusterStatusCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "List the nodes of the local cluster",
		Long:  "List the nodes of the local cluster. A node is ready, starting, not_ready, unresponsive or stopped.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := loadConfig()
			if err != nil {
				return err
			}
			return printClusterStatus(command, configuration, isJSON)
		},
	}
	bindJSONFlag(command, &isJSON)
	return command
}

func printClusterStatus(command *cobra.Command, configuration *config.Config, isJSON bool) error {
	nodes, err := cluster.GetStatus(command.Context(), configuration)
	if err != nil {
		return err
	}
	return printNodes(command.OutOrStdout(), nodes, isJSON)
}

func printNodes(output io.Writer, nodes []cluster.NodeStatus, isJSON bool) error {
	if isJSON {
		return display.WriteJSONLines(output, nodes...)
	}
	table := display.NewTable(output, "NAME", "ROLE", "PID", "ADDRESS", "DATA DIRECTORY", "STATE")
	for _, status := range nodes {
		pid, state := any(status.PID), status.State
		if status.PID == 0 {
			pid = "-"
		}
		if status.Reason != "" {
			state += " (" + status.Reason + ")"
		}
		table.AddRow(status.Name, status.Role, pid, status.Address, status.DataDirectory, state)
	}
	return table.Flush()
}
