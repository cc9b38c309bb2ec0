// Package cluster runs a local cluster, and prepares the configuration and certificates of a fleet.
//
// A local cluster is three stores and an agent, each a detached process of this
// binary. There is no supervisor and no PID file: a node is running exactly when it
// holds its lock, and ready when its health endpoint says so. The home contains
//
//	reprise.toml
//	authority/, certificates/
//	data/NAME/         one node's data; may be deleted while the node is stopped
//	logs/NAME.log
//	run/NAME.lock      held by the node
//	run/cluster.lock   serializes Start and Stop
//	run/first-start    exists until the first Start has finished
package cluster

import (
	"context"
	"encoding/json"
	"path/filepath"
	"sync"
	"time"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/node"
)

// Values of NodeStatus.Role.
const (
	RoleStore = "store"
	RoleAgent = "agent"
)

// Values of NodeStatus.State besides those of node.Health.
const (
	StateStopped      = "stopped"
	StateUnresponsive = "unresponsive"
)

const healthTimeout = time.Second

// NodeStatus describes one node. PID is 0 if the node is stopped.
type NodeStatus struct {
	Name           string `json:"name"`
	Role           string `json:"role"`
	PID            int    `json:"pid"`
	Address        string `json:"address"`
	MetricsAddress string `json:"metrics_address"`
	DataDirectory  string `json:"data_directory"`
	State          string `json:"state"`
	Reason         string `json:"reason,omitempty"`
}

// MarshalJSON writes a pid of null for a stopped node, since kill(2) takes 0 as the caller's process group.
func (s NodeStatus) MarshalJSON() ([]byte, error) {
	type fields NodeStatus // without this method
	line := struct {
		fields
		PID *int `json:"pid"`
	}{fields: fields(s)}
	if s.PID != 0 {
		line.PID = &s.PID
	}
	return json.Marshal(line)
}

// listNodes returns the stores and then the agent, all in StateStopped.
func listNodes(configuration *config.Config) []NodeStatus {
	var nodes []NodeStatus
	for _, group := range configuration.Groups {
		for _, member := range group.Stores {
			nodes = append(nodes, NodeStatus{
				Name: member.Name, Role: RoleStore, State: StateStopped,
				Address: member.Address, MetricsAddress: member.MetricsAddress,
				DataDirectory: configuration.GetNodeDirectory(member.Name),
			})
		}
	}
	return append(nodes, NodeStatus{
		Name: config.AgentName, Role: RoleAgent, State: StateStopped,
		Address: configuration.Agent.SocketPath, MetricsAddress: configuration.Agent.MetricsAddress,
		DataDirectory: configuration.Agent.SpoolDirectory,
	})
}

// GetStatus returns the state of each node of a local cluster.
func GetStatus(ctx context.Context, configuration *config.Config) ([]NodeStatus, error) {
	if err := requireLocal(configuration); err != nil {
		return nil, err
	}
	nodes := listNodes(configuration)
	for index := range nodes {
		pid, err := node.FindLockHolder(configuration.GetLockPath(nodes[index].Name))
		if err != nil {
			return nil, err
		}
		nodes[index].PID = pid
	}
	var queries sync.WaitGroup
	for index := range nodes {
		if nodes[index].PID != 0 {
			queries.Go(func() { nodes[index].updateHealth(ctx) })
		}
	}
	queries.Wait()
	return nodes, nil
}

func (s *NodeStatus) updateHealth(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	switch health, err := node.FetchHealth(ctx, s.MetricsAddress); {
	case err != nil:
		s.State, s.Reason = StateUnresponsive, err.Error()
	case health.PID != s.PID:
		s.State, s.Reason = StateUnresponsive, "another process answers on "+s.MetricsAddress
	default:
		s.State, s.Reason = health.State, health.Reason
	}
}

// GetLogPath returns the log file of a node of the local cluster in home.
func GetLogPath(home, name string) string { return filepath.Join(home, "logs", name+".log") }
