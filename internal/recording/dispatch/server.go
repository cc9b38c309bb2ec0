package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"os/exec"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/fleet/pki"
)

// Server takes the tasks of all followers for one store or worker. It implements transport.StreamService.
type Server struct {
	newCommand func() *exec.Cmd
	isRevoked  RevocationCheck
	protocol   string
	// slots has an element for each task that has a child process.
	slots chan struct{}

	mutex sync.Mutex
	idle  []*executor
}

// NewServer returns a Server that runs up to processCount commands at a time, each of which calls Execute.
func NewServer(processCount int, newCommand func() *exec.Cmd, isRevoked RevocationCheck) *Server {
	slots := make(chan struct{}, min(processCount, math.MaxUint8))
	return &Server{newCommand: newCommand, isRevoked: isRevoked, protocol: getOwnProtocol(), slots: slots}
}

// GetProtocol implements transport.StreamService.
func (s *Server) GetProtocol() string { return s.protocol }

// ServeStream implements transport.StreamService.
func (s *Server) ServeStream(ctx context.Context, caller pki.Principal, connection net.Conn) error {
	if caller.Role != pki.RoleStore {
		return fmt.Errorf("role %q of %q may not send tasks", caller.Role, caller.Name)
	}
	timed, checkTime := timedConnection{connection, stallTimeout}, time.Now()
	err := s.isRevoked.requireValid(ctx, caller)
	if err == nil {
		err = writeFrame(timed, frameGreeting, []byte{byte(cap(s.slots))})
	}
	for err == nil {
		var header frameHeader
		header, err = readHeader(timedConnection{connection, idleTimeout})
		if err == nil && time.Since(checkTime) > revocationInterval {
			checkTime, err = time.Now(), s.isRevoked.requireValid(ctx, caller)
		}
		if err == nil {
			err = s.relayTask(ctx, header, timed)
		}
	}
	return err
}

// relayTask kills the child process if the follower closes connection, as it does when another machine was faster.
func (s *Server) relayTask(ctx context.Context, header frameHeader, connection io.ReadWriter) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopHeartbeats := startHeartbeats(ctx, connection, cancel)
	defer stopHeartbeats()
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	child, err := s.takeExecutor()
	if err != nil {
		return err
	}
	cancelKill := context.AfterFunc(ctx, child.kill)
	if err = copyFrame(child.input, header, connection); err == nil {
		header, err = readHeader(child.output)
	}
	if stopHeartbeats(); err == nil {
		err = copyFrame(connection, header, child.output)
	}
	if cancelKill() && err == nil {
		s.keepExecutor(child)
	} else {
		child.kill()
	}
	return err
}

// startHeartbeats returns a function after which nothing more is written.
func startHeartbeats(ctx context.Context, connection io.Writer, onError func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var writing sync.WaitGroup
	writing.Go(func() {
		for retry.SleepFor(ctx, heartbeatInterval) == nil {
			if writeFrame(connection, frameHeartbeat, nil) != nil {
				onError()
			}
		}
	})
	return func() {
		cancel()
		writing.Wait()
	}
}

// executor is a child process.
type executor struct {
	input     io.Writer
	output    io.Reader
	kill      func()
	idleTimer *time.Timer
}

func (s *Server) takeExecutor() (*executor, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.idle) > 0 {
		child := s.idle[len(s.idle)-1]
		if s.idle = s.idle[:len(s.idle)-1]; child.idleTimer.Stop() {
			return child, nil
		}
	}
	command := s.newCommand()
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr, command.Start()); err != nil {
		return nil, fmt.Errorf("start the process of a task: %w", err)
	}
	kill := sync.OnceFunc(func() { _, _ = command.Process.Kill(), command.Wait() })
	return &executor{input: input, output: output, kill: kill}, nil
}

func (s *Server) keepExecutor(child *executor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	child.idleTimer, s.idle = time.AfterFunc(idleTimeout, child.kill), append(s.idle, child)
}

// Close ends the child processes. No call of ServeStream may be running.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, child := range slices.Backward(s.idle) {
		child.idleTimer.Stop()
		child.kill()
	}
	s.idle = nil
}
