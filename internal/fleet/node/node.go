// Package node provides what every long-running process needs: a structured log, a
// Prometheus registry and a health check, the last two served over HTTP.
//
//	GET /metrics   the Prometheus text format
//	GET /health    a Health as JSON, with status 200 if the node is ready and 503 if not
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"reprise/internal/base/version"
)

// Options describes a node.
type Options struct {
	Role string // store, agent or worker
	Name string
	// MetricsAddress is where the HTTP endpoint listens. Empty means no endpoint.
	MetricsAddress string
	LogLevel       string
	// LockPath, unless it is empty, is locked for as long as the node runs (see FindLockHolder).
	// The node stops if the file is deleted, since nothing could find the process afterwards.
	LockPath string
}

// Node is the environment of a running node.
type Node struct {
	// Logger writes JSON Lines to standard error.
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	options     Options
	healthCheck atomic.Pointer[func() error]
}

// SetHealthCheck declares that the node is serving. From then on it is ready whenever
// check returns nil. check must be fast and safe for concurrent use.
func (n *Node) SetHealthCheck(check func() error) { n.healthCheck.Store(&check) }

// Run calls serve, which must return after a clean shutdown once its context is done.
func Run(ctx context.Context, options Options, serve func(context.Context, *Node) error) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(options.LogLevel)); err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	handler := slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})
	node := &Node{
		Logger:     slog.New(handler).With("role", options.Role, "node", options.Name),
		Registerer: registry,
		options:    options,
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if options.LockPath != "" {
		lock, err := acquireLock(options.LockPath, exitTimeout)
		if err != nil {
			return fmt.Errorf("%s %s: %w", options.Role, options.Name, err)
		}
		// The descriptor stays open until the process exits.
		go watchLock(lock, options.LockPath, func() {
			node.Logger.Warn("stopping because the lock file was deleted", "path", options.LockPath)
			cancel()
		})
	}
	if options.MetricsAddress != "" {
		server, err := node.startEndpoint(registry)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	node.Logger.Info("starting", "version", version.GetVersion(), "pid", os.Getpid(), "metrics_address", options.MetricsAddress)
	if err := serve(ctx, node); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	node.Logger.Info("stopped")
	return nil
}
