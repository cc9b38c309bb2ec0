package record

// The shim executes `reprise record --child RING PATH ARGV...` in place of the sudo of a user other than
// root (client/record_exec.c).

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/launch"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim"
	"reprise/internal/fleet/config"
)

// checkFlag starts the command that shows whether the target user of sudo reaches the same agent, and which file it would execute.
const checkFlag = "--check-agent"

// describeLauncher returns nil if the shim cannot execute this binary.
func describeLauncher(checkTimeout time.Duration) *ring.Launcher {
	var status unix.Stat_t
	launcher := &ring.Launcher{CheckTimeout: int64(checkTimeout)}
	path, err := os.Executable()
	if err != nil || len(path) >= len(launcher.Path) || unix.Stat("/proc/self/exe", &status) != nil {
		return nil
	}
	launcher.Inode, launcher.ModificationTime = status.Ino, status.Mtim.Nano()
	copy(launcher.Path[:], path)
	return launcher
}

// runInternalCommand returns unless flag is one of those that only Reprise passes.
func runInternalCommand(flag string, arguments []string) {
	var err error
	switch {
	case flag == launch.ChildFlag && len(arguments) >= 2:
		err = execPrivileged(arguments[0], arguments[1], arguments[2:])
	case flag == launch.StepFlag && len(arguments) >= 2:
		err = execStep(arguments[0], arguments[1], arguments[2:])
	case flag == checkFlag && len(arguments) == 2:
		err = errors.Join(checkAgent(arguments[0]), printProgram(arguments[1]))
	default:
		return
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "reprise:", err)
		os.Exit(newExecError(err).Status)
	}
	os.Exit(0)
}

// execPrivileged returns only if the program cannot be executed.
func execPrivileged(ringPath, path string, argv []string) error {
	if header, err := readRingHeader(ringPath); err == nil {
		if linked := linkCommand(path, argv, ringPath, time.Duration(header.Launcher.CheckTimeout)); linked != nil {
			_ = launch.Exec(path, linked) // the added arguments may exceed ARG_MAX
		}
	}
	return fmt.Errorf("execute %s: %w", path, launch.Exec(path, argv))
}

func readRingHeader(path string) (*ring.Header, error) {
	file, err := ring.OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ring.ReadHeader(int(file.Fd()))
}

// printProgram prints the file that name leads to. It returns an error unless the shim can execute that.
func printProgram(name string) error {
	paths, err := shim.ListPrograms([]string{name})
	if err != nil {
		return err
	}
	path, err := launch.FindExecutable(name)
	if err == nil && path != paths[0] {
		return fmt.Errorf("%s has no #! line", path)
	}
	fmt.Println(path)
	return err
}

// checkAgent returns nil if the caller's configuration leads to the agent of ringDirectory. The step itself
// waits for that agent, or leaves a gap.
func checkAgent(ringDirectory string) error {
	configuration, err := config.Load()
	if err != nil {
		return err
	}
	if filepath.Clean(configuration.Agent.RingDirectory) != ringDirectory {
		return fmt.Errorf("the configuration has the ring directory %s, expected %s", configuration.Agent.RingDirectory, ringDirectory)
	}
	return nil
}
