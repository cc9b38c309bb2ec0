package doctor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"reprise/internal/base/cmdline"
	"reprise/internal/capture/admission"
	"reprise/internal/capture/shim"
	"reprise/internal/fleet/config"
)

func isUserChanger(name string) bool {
	_, isListed := shim.UserChangers[filepath.Base(name)]
	return isListed
}

// CheckSteps has a finding for each program with which argv may change its user. checkSudo returns what keeps the
// command of a sudo of this user, who is not root, from being recorded.
func CheckSteps(configuration *config.Config, argv []string, checkSudo func(argv []string) error) (findings []Finding) {
	paths, _ := shim.ListPrograms(argv) // CheckCommand reports the error
	names := slices.Clone(paths)
	if len(paths) > 0 && cmdline.IsShell(paths[len(paths)-1]) {
		names = append(names, listShellCommands(paths[:len(paths)-1], argv[1:])...)
	}
	for _, name := range names {
		program := filepath.Base(name)
		if !isUserChanger(program) && program != "setpriv" {
			continue
		}
		err := checkStepAccess(configuration)
		switch {
		case err != nil || os.Geteuid() == 0:
		case program != "sudo":
			err = errors.New("run the script as root, use sudo, or put 'reprise record' before that command")
		case filepath.Base(argv[0]) == program:
			err = checkSudo(argv)
		default:
			err = checkSudo([]string{name, "true"})
		}
		if err != nil {
			findings = append(findings, NewFinding("step", StatusWarning, "the command of %s runs unrecorded: %v", program, err))
		} else {
			findings = append(findings, NewFinding("step", StatusOK, "the command of %s is recorded as a step", program))
		}
	}
	return slices.Compact(findings)
}

// checkStepAccess returns what keeps an arbitrary user from starting a step.
func checkStepAccess(configuration *config.Config) error {
	if !configuration.Recording.LinkSudo {
		return errors.New("remove recording.link_sudo = false")
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	socketPath := filepath.Join(configuration.Agent.RingDirectory, admission.StepSocketName)
	if _, err := os.Stat(socketPath); err != nil {
		return fmt.Errorf("start an agent of this release, with a short agent.ring_directory: %w", err)
	}
	for _, path := range []string{binary, filepath.Dir(socketPath)} {
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			if status, err := os.Stat(path); err == nil && status.Mode()&0o001 == 0 {
				return fmt.Errorf("other users lack the execute permission for %s: grant it, or move what it holds", path)
			}
		}
	}
	return nil
}
