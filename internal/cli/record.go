package cli

import (
	"github.com/spf13/cobra"

	"reprise/internal/admin/cluster"
	"reprise/internal/capture/launch"
	"reprise/internal/cli/record"
	"reprise/internal/fleet/config"
)

func init() { registerCommand(newRecordCommand) }

func newRecordCommand() *cobra.Command {
	flags := &record.Flags{}
	command := &cobra.Command{
		Use:     "record [flags] -- COMMAND [ARGUMENT...]",
		Short:   "Run a command and record it",
		GroupID: groupRecord,
		Long: `Record becomes COMMAND: its process ID, descriptors, signals and exit status are
those of the command. With no configuration at all it first starts a local cluster.

If recording is refused, the command runs unrecorded and record says so, on the
terminal or else to syslog. Record's own failures exit with 125, a command that cannot
be executed with 126, and one that is not found with 127.

A program that cannot be recorded, such as a setuid one, runs as a hidden component, of
which only the start and the end are recorded. With --required it does not run.`,
		Example: "  reprise record --run change-4711 --name push-vlans -- ./push_vlans.py core-1",
		RunE: func(command *cobra.Command, argv []string) error {
			failure := flags.Exec(argv, func() (*config.Config, error) { return cluster.LoadOrStart(command.Context()) })
			return &exitError{status: failure.Status, cause: failure.Cause}
		},
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return &exitError{status: launch.ExitNotRecorded, cause: err} })
	flags.AddTo(command.Flags())
	return command
}
