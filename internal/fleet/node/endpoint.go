package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"reprise/internal/base/version"
)

// Values of Health.State.
const (
	StateStarting = "starting" // not serving yet
	StateNotReady = "not_ready"
	StateReady    = "ready"
)

const (
	requestTimeout = 10 * time.Second
	maxHealthSize  = 64 << 10
)

// Health is the body of a response to GET /health.
type Health struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	PID     int    `json:"pid"`
	Version string `json:"version"`
	State   string `json:"state"`
	// Reason explains StateNotReady.
	Reason string `json:"reason,omitempty"`
}

func (n *Node) getHealth() Health {
	health := Health{Name: n.options.Name, Role: n.options.Role, PID: os.Getpid(), Version: version.GetVersion(), State: StateReady}
	if check := n.healthCheck.Load(); check == nil {
		health.State = StateStarting
	} else if err := (*check)(); err != nil {
		health.State, health.Reason = StateNotReady, err.Error()
	}
	return health
}

func (n *Node) serveHealth(response http.ResponseWriter, _ *http.Request) {
	health := n.getHealth()
	response.Header().Set("Content-Type", "application/json")
	if health.State != StateReady {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	if err := json.NewEncoder(response).Encode(health); err != nil {
		n.Logger.Debug("cannot write the health response", "error", err)
	}
}

func (n *Node) startEndpoint(gatherer prometheus.Gatherer) (*http.Server, error) {
	listener, err := ListenTCP(n.options.MetricsAddress)
	if err != nil {
		return nil, fmt.Errorf("metrics_address: %w", err)
	}
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	routes.HandleFunc("GET /health", n.serveHealth)
	server := &http.Server{Handler: routes, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.Logger.Error("the metrics endpoint failed", "error", err)
		}
	}()
	return server, nil
}

// FetchHealth queries the node whose endpoint listens on address. It uses no HTTP proxy.
func FetchHealth(ctx context.Context, address string) (Health, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/health", nil)
	if err != nil {
		return Health{}, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return Health{}, err
	}
	defer response.Body.Close()
	var health Health
	if err := json.NewDecoder(io.LimitReader(response.Body, maxHealthSize)).Decode(&health); err != nil {
		return Health{}, fmt.Errorf("decode the health of %s: %w", address, err)
	}
	return health, nil
}
