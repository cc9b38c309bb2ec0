package cli

import (
	"context"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// newChildCommand returns this program with arguments, in a session of its own. It ends with its parent.
func newChildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	child := exec.CommandContext(ctx, "/proc/self/exe", arguments...)
	child.Args[0], child.SysProcAttr = os.Args[0], &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGKILL}
	passStartConfig(child)
	return child
}

// lowerPriority is for the process of newChildCommand, which also works where these are denied. Only a process group
// names all threads. Linux first divides the CPU between sessions, so the child has its own, and not the share of its parent.
func lowerPriority(niceness int) {
	const maxOOMScore = "1000"
	_ = unix.Setpriority(unix.PRIO_PGRP, os.Getpid(), niceness)
	_ = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(niceness)), 0)
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte(maxOOMScore), 0)
}
