package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"reprise/internal/fleet/rollout"
)

func init() { registerCommand(newRolloutCommand) }

func newRolloutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rollout",
		Short:   "Record a host's jobs without editing their commands",
		GroupID: groupRecord,
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return newUsageError("expected cron or generate-units") },
	}
	command.AddCommand(newRolloutCronCommand(), &cobra.Command{
		Use:   "generate-units DIRECTORY",
		Short: "Put record before the commands of marked services",
		Long:  "Systemd runs this at each reload. It writes a drop-in to DIRECTORY for each service that has\nX-RepriseRecord=yes.",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			executablePath, err := os.Executable()
			if err != nil {
				return err
			}
			return rollout.GenerateDropIns(rollout.UnitDirectories, arguments[0], executablePath)
		},
	})
	return command
}

func newRolloutCronCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cron [CRONTAB...]",
		Short: "Record all cron jobs of this host",
		Long: `Set SHELL to reprise-shell in the given crontabs, by default in all of this host, and print those
that have changed. Each job still runs in the shell that it had, and gets a run of its own. The
recording policy decides which are recorded. Repeat the command after you add a crontab.`,
		Example: "  sudo reprise rollout cron\n  sudo reprise rollout cron --undo /etc/cron.d/backup",
	}
	isUndo := command.Flags().Bool("undo", false, "remove the setting")
	isDryRun := command.Flags().BoolP("dry-run", "n", false, "only print the crontabs that would change")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if len(paths) == 0 && os.Geteuid() != 0 {
			return newUsageError("only root can find all crontabs")
		} else if len(paths) == 0 {
			paths = rollout.ListCrontabs()
		}
		shellPath, err := findRecordingShell()
		if *isUndo {
			shellPath = ""
		} else if err != nil {
			return err
		}
		var errs []error
		for _, path := range paths {
			isChanged, err := rollout.SetCrontabShell(path, shellPath, *isDryRun)
			if isChanged && err == nil {
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			errs = append(errs, err)
		}
		return errors.Join(errs...)
	}
	return command
}

// findRecordingShell fails unless every user can run the shell, since cron could otherwise not start their jobs.
func findRecordingShell() (string, error) {
	executablePath, err := os.Executable()
	if err != nil {
		return "", err
	}
	shellPath, err := exec.LookPath(filepath.Join(filepath.Dir(executablePath), rollout.ShellName))
	if err != nil {
		return "", fmt.Errorf("use a reprise that 'make install' or a package has installed: %w", err)
	}
	for path := shellPath; path != "/"; path = filepath.Dir(path) {
		if info, err := os.Stat(path); err != nil || info.Mode()&0o001 == 0 {
			return "", fmt.Errorf("other users have no access to %s, so their jobs would not start", path)
		}
	}
	return shellPath, nil
}
