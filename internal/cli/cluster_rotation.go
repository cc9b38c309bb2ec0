package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise/internal/admin/cluster"
)

func newClusterRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-authority {-o DIRECTORY | --finish}",
		Short: "Replace the certificate authority while the fleet records",
		Long: `Create a new authority, and write a home with a new identity to DIRECTORY/NAME for each name that
has a valid certificate. Copy each identity over the old one, in any order. Running nodes take it
up without a restart. Then run the command with --finish, after which the stores refuse all
certificates of the former authority.`,
		Example: "  reprise cluster rotate-authority -o homes\n  reprise cluster rotate-authority --finish",
		Args:    cobra.NoArgs,
	}
	outputDirectory := command.Flags().StringP("output-directory", "o", "", "write the homes to `DIRECTORY`")
	isFinish := command.Flags().Bool("finish", false, "revoke the former authority, unless a certificate of it is in use")
	isForced := command.Flags().Bool("force", false, "with --finish, revoke it although one is in use")
	command.MarkFlagsMutuallyExclusive("output-directory", "finish")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *isForced && !*isFinish {
			return newUsageError("--force needs --finish")
		}
		configuration, err := loadConfig()
		if err != nil {
			return err
		}
		client, err := dialQuorum(configuration)
		if err != nil {
			return err
		}
		defer client.Close()
		if *isFinish {
			return cluster.FinishRotation(command.Context(), configuration, client, *isForced)
		}
		count, err := cluster.BeginRotation(command.Context(), configuration, client, *outputDirectory)
		if err != nil {
			return err
		}
		if count > 0 {
			fmt.Fprintf(command.OutOrStdout(), "Install the %d new identities in %s.\n", count, *outputDirectory)
		}
		fmt.Fprintln(command.OutOrStdout(),
			"The former authority stays valid until 'reprise cluster rotate-authority --finish'.")
		return nil
	}
	return command
}
