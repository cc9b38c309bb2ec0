package services

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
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

// startDaemon returns the port of the ready server. Another program can take a
// free port before the server binds it, so a server that exits is started again.
func (s *Set) startDaemon(ctx context.Context, daemon daemon) (port string, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for range startAttemptCount {
		if port, err = findFreePort(); err != nil {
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
	defer log.Close()
	serverArguments, probeArguments := daemon.getCommands(port)
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	server := daemon.newCommand(lifetime, serverArguments...)
	server.Stdout, server.Stderr = log, log
	server.Cancel = func() error { return server.Process.Signal(os.Interrupt) }
	server.WaitDelay = stopTimeout
	exited := make(chan struct{})
	if err := server.Start(); err != nil {
		cancel()
		return err
	}
	go func() { _ = server.Wait(); close(exited) }()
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
			err = fmt.Errorf("%s: %v", serverArguments[0], server.ProcessState)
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

func (d daemon) runCommand(ctx context.Context, arguments ...string) error {
	if output, err := d.newCommand(ctx, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", arguments[0], err, output)
	}
	return nil
}

func findFreePort() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port), listener.Close()
}
