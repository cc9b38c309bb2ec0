// Package servers starts private Redis and PostgreSQL servers for the attempts of `reprise check`.
//
// A server listens only on a Unix socket in a directory that no other user may enter, since it holds recorded data and
// trusts its clients. The kernel kills it if its parent is killed. A request can make it write files, connect or run
// programs, so it has a host of its own, like a script.
package servers

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"reprise/internal/analysis/protocol/postgres"
	"reprise/internal/analysis/protocol/redis"
	"reprise/internal/check/isolation"
)

// The sockets are in a directory whose path is short, and which no host of an attempt mirrors.
const socketParentDirectory, directoryPrefix = "/dev/shm", "reprise-check-"

// stageName is the isolation.Confinement.StageDirectory within that of the socket.
const stageName = "stage"

const startTimeout = 2 * time.Minute

// engine is what differs between the programs.
type engine interface {
	// start returns when server accepts the logins.
	start(ctx context.Context, server *Server, logins [][]byte) error
	reset() error
	close()
}

// program describes a server that Start knows.
type program struct {
	// findPath returns "" if it is not installed.
	findPath  func() string
	newEngine func(path string) engine
	// variable is the name of the environment variable with the address of a server.
	variable string
}

var programs = map[string]program{
	redis.Protocol.Name:    {findRedis, newRedisEngine, "REPRISE_REDIS"},
	postgres.Protocol.Name: {findPostgres, newPostgresEngine, "REPRISE_POSTGRES"},
}

// IsInstalled reports whether Start can serve a protocol on this machine.
func IsInstalled(protocolName string) bool {
	found, isKnown := programs[protocolName]
	return isKnown && found.findPath() != ""
}

// Server is a running process with its directories.
type Server struct {
	// SocketPath is where it listens.
	SocketPath string
	// ClientAddress is what its command-line client takes, and Variable the name of an environment variable for that.
	ClientAddress, Variable string

	engine                         engine
	socketDirectory, dataDirectory string
	userID                         int // as isolation.Confinement.ID
	command                        *exec.Cmd
	exited                         chan struct{}
}

// Start takes a protocol for which IsInstalled is true, and the recorded login requests. The caller stops the server.
func Start(ctx context.Context, protocolName string, logins [][]byte) (*Server, error) {
	found := programs[protocolName]
	server := &Server{Variable: found.variable, engine: found.newEngine(found.findPath())}
	var socketErr, dataErr error
	server.socketDirectory, socketErr = os.MkdirTemp(socketParentDirectory, directoryPrefix)
	server.dataDirectory, dataErr = os.MkdirTemp("", directoryPrefix)
	err := errors.Join(socketErr, dataErr)
	if err == nil {
		err = os.Mkdir(filepath.Join(server.socketDirectory, stageName), 0o700)
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		err = server.engine.start(ctx, server, logins)
	}
	if err != nil {
		err = fmt.Errorf("start a scratch %s server (--live names another): %w", protocolName, err)
		return nil, errors.Join(err, server.Stop())
	}
	return server, nil
}

// GetProcessID returns the ID of the process that listens.
func (s *Server) GetProcessID() int { return s.command.Process.Pid }

// Reset deletes all data.
func (s *Server) Reset() error {
	if err := s.engine.reset(); err != nil {
		return fmt.Errorf("empty a scratch server: %w", err)
	}
	return nil
}

// Stop ends the process and removes its directories.
func (s *Server) Stop() error {
	s.engine.close()
	if s.exited != nil {
		_ = s.command.Process.Kill() // it may have ended; its children and its shared memory go with its namespaces
		<-s.exited
	}
	return errors.Join(os.RemoveAll(s.socketDirectory), os.RemoveAll(s.dataDirectory))
}

// newCommand passes on no environment, whose settings may be those of a real service.
func (s *Server) newCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	dataDirectory := isolation.ResolvePath(s.dataDirectory)
	confinement := isolation.Confinement{
		StageDirectory: filepath.Join(s.socketDirectory, stageName), WorkingDirectory: dataDirectory,
		SharedDirectories: []string{s.socketDirectory, dataDirectory}, ID: s.userID,
	}
	command := confinement.NewCommand(ctx, path, arguments...)
	command.Env = []string{"LC_ALL=C"}
	return command
}

// launch starts the process, and calls connect until that succeeds.
func (s *Server) launch(ctx context.Context, connect func() error, path string, arguments ...string) error {
	const retryInterval = 2 * time.Millisecond
	output, err := os.Create(filepath.Join(s.socketDirectory, "log"))
	if err != nil {
		return err
	}
	defer output.Close()
	s.command = s.newCommand(context.WithoutCancel(ctx), path, arguments...)
	s.command.Stdout, s.command.Stderr = output, output
	if err := s.command.Start(); err != nil {
		return err
	}
	s.exited = make(chan struct{})
	go func() {
		_ = s.command.Wait() // the log has the reason
		close(s.exited)
	}()
	for err = connect(); err != nil; err = connect() {
		select {
		case <-s.exited:
			content, _ := os.ReadFile(output.Name()) // the exit is reported in any case
			return fmt.Errorf("%s has ended: %s", path, bytes.TrimSpace(content))
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(retryInterval):
		}
	}
	return nil
}
