package record

// The shim executes `reprise record --child RING PATH ARGV...` in place of a privileged program (client/record_exec.c).

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/launch"
	"reprise/internal/capture/relay"
	"reprise/internal/capture/ring"
	"reprise/internal/fleet/config"
)

// The first arguments with which record starts itself.
const (
	relayFlag = "--relay"
	checkFlag = "--check-agent"
)

// describeLauncher returns nil if the shim is to execute privileged programs itself.
// Such a program may start an excluded script, so a policy with exclusions permits no relay.
func describeLauncher(policy *config.Policy, run string) *ring.Launcher {
	launcher := &ring.Launcher{}
	if !policy.MayExcludeChildren() && os.Getpid() != 1 { // process 1 would adopt the relay, and its exit would kill it
		launcher.MayRelay = 1
	}
	if policy.LinkSudo {
		copy(launcher.LinkedRun[:], run)
	}
	path, err := os.Executable()
	if err != nil || len(path) >= len(launcher.Path) || launcher.MayRelay == 0 && !policy.LinkSudo {
		return nil
	}
	copy(launcher.Path[:], path)
	return launcher
}

// runInternalCommand returns unless flag is one of those that only Reprise passes.
func runInternalCommand(flag string, arguments []string) {
	var err error
	switch {
	case flag == launch.ChildFlag && len(arguments) >= 2:
		err = execPrivileged(arguments[0], arguments[1], arguments[2:])
	case flag == relayFlag && len(arguments) == 1:
		err = relay.Run(arguments[0])
	case flag == checkFlag && len(arguments) == 1:
		err = checkAgent(arguments[0])
	default:
		return
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "reprise:", err)
		os.Exit(newExecError(err).Status)
	}
	os.Exit(0)
}

// execPrivileged returns only if the program cannot be executed. Without a relay the replay reports that its output is absent.
func execPrivileged(ringPath, path string, argv []string) error {
	if mapping, err := ring.Map(ringPath); err == nil {
		launcher, ownCommand := &mapping.GetHeader().Launcher, []string{os.Args[0], CommandName}
		linked := linkCommand(path, argv, ownCommand, unix.ByteSliceToString(launcher.LinkedRun[:]), filepath.Dir(ringPath))
		if linked != nil {
			argv = linked
		} else if launcher.MayRelay != 0 && !startsReprise(argv) {
			_ = relay.Start(ringPath, slices.Concat(ownCommand, []string{relayFlag}))
		}
	}
	return fmt.Errorf("execute %s: %w", path, launch.Exec(path, argv))
}

// startsReprise reports whether argv may start another script, which records its own output.
func startsReprise(argv []string) bool {
	return slices.ContainsFunc(argv, func(argument string) bool { return filepath.Base(argument) == filepath.Base(os.Args[0]) })
}

// checkAgent returns nil if the caller's configuration leads to the agent of ringDirectory, and that admits scripts.
func checkAgent(ringDirectory string) error {
	configuration, err := config.Load()
	if err != nil {
		return err
	}
	if filepath.Clean(configuration.Agent.RingDirectory) != ringDirectory {
		return fmt.Errorf("the configuration has the ring directory %s, expected %s", configuration.Agent.RingDirectory, ringDirectory)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return admission.CheckAgent(ctx, configuration.Agent.SocketPath)
}
