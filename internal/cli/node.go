package cli

import (
	"context"

	"github.com/spf13/cobra"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/node"
)

// runNode runs serve in the foreground until SIGINT or SIGTERM cancels its context.
// options needs Role, Name and MetricsAddress.
func runNode(command *cobra.Command, configuration *config.Config, options node.Options, serve func(context.Context, *node.Node) error) error {
	ctx, cancel := newInterruptContext(command)
	defer cancel()
	options.LogLevel = configuration.LogLevel
	options.LockPath = configuration.GetLockPath(options.Name)
	return node.Run(ctx, options, serve)
}
