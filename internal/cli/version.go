package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise/internal/base/version"
)

func init() { registerCommand(newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), "reprise", version.GetVersion())
			return err
		},
	}
}
