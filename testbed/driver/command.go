// Package driver runs scripts and the reprise command line as child processes and
// decodes their output. The demo, the benchmark and the end-to-end tests share it,
// so they depend only on the documented commands and JSON fields.
package driver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// pipeTimeout bounds the wait for descendants that keep the output pipes open.
const pipeTimeout = 30 * time.Second

// Command is a program to run in its own process group, with no standard input.
type Command struct {
	Arguments   []string
	Directory   string
	Environment []string            // added to a minimal environment; the caller's is not inherited
	Credential  *syscall.Credential // nil runs it as the caller
}

// Result is the outcome of a command that ended by itself.
type Result struct {
	Stdout, Stderr string
	ExitStatus     int // 128 plus the signal number if a signal ended the command
	Duration       time.Duration
}

// Run waits for the command and for end of file on its output. A nonzero exit
// status is not an error. When ctx ends, Run kills the process group and returns
// the output so far with the context's error.
func (c Command) Run(ctx context.Context) (Result, error) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, c.Arguments[0], c.Arguments[1:]...)
	command.Dir = c.Directory
	command.Env = append([]string{"PATH=/usr/bin:/bin", "LANG=C.UTF-8", "PYTHONDONTWRITEBYTECODE=1"}, c.Environment...)
	command.Stdout, command.Stderr = &stdout, &stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Credential: c.Credential}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = pipeTimeout

	startTime := time.Now()
	err := command.Run()
	result := Result{Stdout: stdout.String(), Stderr: stderr.String(), Duration: time.Since(startTime)}
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		status := exit.Sys().(syscall.WaitStatus)
		result.ExitStatus, err = status.ExitStatus(), ctx.Err()
		if status.Signaled() {
			result.ExitStatus = 128 + int(status.Signal())
		}
	}
	if err != nil {
		return result, fmt.Errorf("%s: %w", c, err)
	}
	return result, nil
}

// RunSuccessfully is Run, with an error that quotes standard error if the exit status is not 0.
func (c Command) RunSuccessfully(ctx context.Context) (Result, error) {
	result, err := c.Run(ctx)
	if err == nil && result.ExitStatus != 0 {
		err = fmt.Errorf("%s: exit status %d: %s", c, result.ExitStatus, strings.TrimSpace(result.Stderr))
	}
	return result, err
}

func (c Command) String() string { return strings.Join(c.Arguments, " ") }
