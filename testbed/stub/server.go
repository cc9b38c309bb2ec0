// Package stub is the TCP server beneath the black-box key-value store and the
// device simulator. It applies requests in a total order, injects seeded delays
// and faults around each, and writes that order to a private log. Only tests
// read the log: the product must infer the order from the scripts' side alone.
package stub

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// Server accepts connections and serializes the effects of their requests.
type Server struct {
	config  Config
	address string
	handle  func(*Session)

	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	// acceptError is written by the accept loop and read after workers.Wait.
	acceptError error

	effectMutex sync.Mutex
	orderLog    *orderLog // nil when disabled; guarded by effectMutex
}

// Start listens on config.Address and calls handle in a new goroutine for each
// connection. The connection is closed when handle returns.
func Start(config Config, handle func(*Session)) (*Server, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.Address == "" {
		config.Address = defaultAddress
	}
	listener, err := net.Listen("tcp", config.Address)
	if err != nil {
		return nil, err
	}
	server := &Server{config: config, address: listener.Addr().String(), handle: handle}
	if config.OrderLogPath != "" {
		if server.orderLog, err = createOrderLog(config.OrderLogPath); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
	}
	server.lifetime, server.cancel = context.WithCancel(context.Background())
	server.workers.Go(func() { server.acceptError = server.acceptConnections(listener) })
	return server, nil
}

// GetAddress returns the HOST:PORT on which the server listens.
func (s *Server) GetAddress() string { return s.address }

// Close closes the listener and every connection and waits for the handlers.
// It may be called more than once.
func (s *Server) Close() error {
	s.cancel()
	s.workers.Wait()
	s.effectMutex.Lock()
	defer s.effectMutex.Unlock()
	log := s.orderLog
	s.orderLog = nil
	if log == nil {
		return s.acceptError
	}
	return errors.Join(s.acceptError, log.close())
}

// acceptConnections serves until Close. The kernel refuses a connection only
// when no socket listens, so an outage closes the listener and opens a new one.
func (s *Server) acceptConnections(listener net.Listener) error {
	random := rand.New(rand.NewPCG(s.config.Seed, 0))
	for {
		err := s.acceptUntilOutage(listener, random)
		if err != nil || !s.sleep(s.config.RefuseDuration) {
			return err
		}
		if listener, err = net.Listen("tcp", s.address); err != nil {
			return fmt.Errorf("listen after an injected outage: %w", err)
		}
	}
}

func (s *Server) acceptUntilOutage(listener net.Listener, random *rand.Rand) error {
	defer listener.Close()
	defer context.AfterFunc(s.lifetime, func() { _ = listener.Close() })()
	for {
		connection, err := listener.Accept()
		if s.lifetime.Err() != nil {
			if err == nil {
				_ = connection.Close()
			}
			return nil
		}
		if err != nil {
			return err
		}
		session := &Session{
			Connection: connection.(*net.TCPConn),
			Random:     rand.New(rand.NewPCG(s.config.Seed, random.Uint64())),
			server:     s,
		}
		s.workers.Go(func() {
			defer connection.Close()
			defer context.AfterFunc(s.lifetime, func() { _ = connection.Close() })()
			s.handle(session)
		})
		if random.Float64() < s.config.RefuseRate {
			return nil
		}
	}
}

// sleep returns false if the server was closed before duration elapsed.
func (s *Server) sleep(duration time.Duration) bool {
	if duration == 0 {
		return s.lifetime.Err() == nil
	}
	select {
	case <-time.After(duration):
		return true
	case <-s.lifetime.Done():
		return false
	}
}
