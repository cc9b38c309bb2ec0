package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"reprise/internal/model/display"
)

func newClusterRetireCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "retire HOST",
		Short: "Declare that a silent host will not return",
		Long: `A silent host may hold scripts that no store knows, so named runs have the gap lost_host for as
long as it is silent. Retire ends that for later runs. The runs of its silence keep the gap.
If the host returns after all, its scripts are saved as usual.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			configuration, err := loadConfig()
			if err != nil {
				return err
			}
			client, err := dialQuorum(configuration)
			if err != nil {
				return err
			}
			defer client.Close()
			retired, err := client.RetireHost(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			for _, ended := range retired.Leases {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Retired host %s, whose scripts are known up to %s.\n",
					arguments[0], display.FormatTime(ended.GetStartTime()))
			}
			return err
		},
	}
}
