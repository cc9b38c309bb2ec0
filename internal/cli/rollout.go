package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"reprise/internal/fleet/rollout"
)

func init() { registerCommand(newRolloutCommand) }

type rolloutOptions struct {
	hasAllCrontabs, isUndo, isDryRun bool
	crontabPaths, unitPatterns       []string
}

func newRolloutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rollout",
		Short: "Record a host's cron jobs and services without editing their commands",
		Long: `Make the cron jobs of all users, or the selected crontabs and systemd services, start through
record, and print the files that have changed. Each start gets a run of its own, and the recording
policy decides which are recorded. A running service is recorded from its next start.
Repeat the command after you add a crontab. With --undo and no selection, undo every rollout.`,
		Example: "  sudo reprise rollout\n  sudo reprise rollout --cron --unit sync --unit 'network-*'\n  sudo reprise rollout --undo",
		GroupID: groupRecord,
		Args:    cobra.NoArgs,
	}
	var options rolloutOptions
	flags := command.Flags()
	flags.BoolVar(&options.hasAllCrontabs, "cron", false, "select all crontabs, as without any selection")
	flags.StringArrayVar(&options.crontabPaths, "crontab", nil, "select the crontab `FILE`")
	flags.StringArrayVar(&options.unitPatterns, "unit", nil, "select the systemd services that match `GLOB`")
	flags.BoolVar(&options.isUndo, "undo", false, "start the selected jobs without record again")
	flags.BoolVarP(&options.isDryRun, "dry-run", "n", false, "only print the files that would change")
	command.RunE = func(command *cobra.Command, _ []string) error { return runRollout(command, options) }
	command.AddCommand(newGenerateUnitsCommand())
	return command
}

func runRollout(command *cobra.Command, options rolloutOptions) error {
	if !options.hasAllCrontabs && len(options.crontabPaths)+len(options.unitPatterns) == 0 {
		if options.hasAllCrontabs = true; options.isUndo {
			options.unitPatterns = []string{"*"}
		}
	}
	if options.hasAllCrontabs {
		if os.Geteuid() != 0 {
			return newUsageError("only root can find all crontabs")
		}
		options.crontabPaths = append(options.crontabPaths, selectAllCrontabs(options)...)
	}
	shellPath, err := checkRolloutInstallation(options)
	if err != nil {
		return err
	}
	var errs []error
	for _, path := range options.crontabPaths {
		isChanged, err := rollout.SetCrontabShell(path, shellPath, options.isDryRun)
		if isChanged && err == nil {
			fmt.Fprintln(command.OutOrStdout(), path)
		}
		errs = append(errs, err)
	}
	needsReload := false
	for _, pattern := range options.unitPatterns {
		paths, err := editServices(pattern, options)
		for _, path := range paths {
			fmt.Fprintln(command.OutOrStdout(), path)
			needsReload = !options.isDryRun
		}
		errs = append(errs, err)
	}
	if needsReload {
		errs = append(errs, rollout.ReloadSystemd())
	}
	return errors.Join(errs...)
}

// selectAllCrontabs leaves out those of packages, except for an undo.
func selectAllCrontabs(options rolloutOptions) []string {
	paths := rollout.ListCrontabs()
	if options.isUndo {
		return paths
	}
	packagedPaths := rollout.ListPackagedCrontabs()
	return slices.DeleteFunc(paths, func(path string) bool {
		isOmitted := slices.Contains(packagedPaths, path)
		if isOmitted && !slices.Contains(options.crontabPaths, path) {
			printNotice(path + " is left as it is, since an edit would stop upgrades of its package; name it with --crontab")
		}
		return isOmitted
	})
}

func editServices(pattern string, options rolloutOptions) (changedPaths []string, err error) {
	if options.isUndo {
		return rollout.UnmarkServices(rollout.MarkDirectory, pattern, options.isDryRun)
	}
	unitDirectories, err := rollout.ListUnitDirectories()
	if err != nil {
		return nil, err
	}
	return rollout.MarkServices(unitDirectories, rollout.MarkDirectory, pattern, options.isDryRun)
}

// checkRolloutInstallation fails if a selected job could not start through record. shellPath is empty for an undo.
func checkRolloutInstallation(options rolloutOptions) (shellPath string, err error) {
	if !options.isUndo && len(options.unitPatterns) > 0 {
		err = errors.Join(rollout.CheckGenerator(), rollout.CheckConfiguration())
	}
	if !options.isUndo && len(options.crontabPaths) > 0 && err == nil {
		shellPath, err = rollout.FindShell()
	}
	return shellPath, err
}

func newGenerateUnitsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "generate-units DIRECTORY",
		Short: "Put record before the commands of the selected services",
		Long:  "Systemd runs this at each reload. It writes a drop-in to DIRECTORY for each service that has\nX-RepriseRecord=yes.",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			unitDirectories, err := rollout.ListUnitDirectories()
			if err != nil || !rollout.HasMarks(unitDirectories) {
				return err
			}
			executablePath, err := os.Executable()
			if err = errors.Join(err, rollout.CheckConfiguration()); err != nil {
				return err
			}
			return rollout.GenerateDropIns(unitDirectories, arguments[0], executablePath)
		},
	}
}
