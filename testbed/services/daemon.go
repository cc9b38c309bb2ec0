package services

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	startTimeout      = 2 * time.Minute
	stopTimeout       = 10 * time.Second
	probeInterval     = 20 * time.Millisecond
	startAttemptCount = 3
)

// daemon describes a server program that needs its port on the command line.
type daemon struct {
	directory  string
	credential *syscall.Credential // nil runs it as the caller
	// getCommands returns the server's command line, and one that succeeds once it is ready.
	getCommands func(port string) (server, probe []string)
}

// startDaemon returns the port of the ready server. Only the TCP port is reserved, so a server that
// exits because another program has the UDP port of that number is started again.
func (s *Set) startDaemon(ctx context.Context, daemon daemon) (port string, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for range startAttemptCount {
		if port, err = s.reservePort(true); err != nil {
			break
		}
		if err = s.launchDaemon(ctx, daemon, port); err == nil || ctx.Err() != nil {
			break
		}
	}
	return port, err
}

func (s *Set) launchDaemon(ctx context.Context, daemon daemon, port string) error {
	log, err := os.Create(filepath.Join(daemon.directory, "server.log"))
	if err != nil {
		return err
	}
	serverArguments, probeArguments := daemon.getCommands(port)
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	server := daemon.newCommand(lifetime, serverArguments...)
	server.Stdout, server.Stderr = log, log
	server.Cancel = func() error { return server.Process.Signal(os.Interrupt) }
	server.WaitDelay = stopTimeout
	exited := make(chan struct{})
	var exitError error
	go func() { exitError = errors.Join(runOnOneThread(server.Run), log.Close()); close(exited) }()
	s.addStopFunction(func() error { cancel(); <-exited; return nil })

	for {
		probeError := daemon.runCommand(ctx, probeArguments...)
		if probeError == nil {
			return nil
		}
		select {
		case <-time.After(probeInterval):
			continue
		case <-exited:
			err = errors.Join(fmt.Errorf("%s ended before it was ready", serverArguments[0]), exitError)
		case <-ctx.Done():
			err = errors.Join(ctx.Err(), probeError)
		}
		output, _ := os.ReadFile(log.Name())
		return fmt.Errorf("%w\n%s", err, output)
	}
}

func (d daemon) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir = d.directory
	command.Env = []string{"PATH=/usr/bin:/bin", "HOME=" + d.directory, "MIBS=", "SNMP_PERSISTENT_DIR=" + d.directory}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: d.credential, Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command
}

// runOnOneThread keeps the thread that starts a command alive until run returns. The kernel sends
// Pdeathsig when that thread ends, and any goroutine that locks a thread can end it.
func runOnOneThread(run func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return run()
}

func (d daemon) runCommand(ctx context.Context, arguments ...string) error {
	var output bytes.Buffer
	command := d.newCommand(ctx, arguments...)
	command.Stdout, command.Stderr = &output, &output
	if err := runOnOneThread(command.Run); err != nil {
		return fmt.Errorf("%s: %w\n%s", arguments[0], err, &output)
	}
	return nil
}

// reservePort binds a TCP socket until Stop and never listens on it, so the kernel gives its port to no
// other program and refuses connections. If isForServer, a server that sets SO_REUSEADDR, as all of ours do, can listen on it.
func (s *Set) reservePort(isForServer bool) (string, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	s.addStopFunction(func() error { return unix.Close(descriptor) })
	if err := unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		return "", err
	}
	address, err := unix.Getsockname(descriptor)
	if err != nil {
		return "", err
	}
	if isForServer {
		err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	}
	return strconv.Itoa(address.(*unix.SockaddrInet4).Port), err
}
