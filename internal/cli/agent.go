package cli

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/agent"
	"reprise/internal/capture/ring"
	"reprise/internal/cli/record"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/node"
	"reprise/internal/model/event"
	"reprise/internal/model/processor"
	"reprise/internal/storage/lease"
)

func init() { registerCommand(newAgentCommand) }

func newAgentCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "agent",
		Short: "Run this host's agent in the foreground",
		Long: `Run this host's agent in the foreground.

The agent admits scripts, drains their rings and saves their events on the log stores.
It may be stopped, killed or upgraded while scripts run: the next agent continues from
the rings and the spool. It must run as root to record the scripts of other users.`,
		GroupID: groupOperate,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := loadConfig()
			if err != nil {
				return err
			}
			options := node.Options{Role: "agent", Name: config.AgentName, MetricsAddress: configuration.Agent.MetricsAddress}
			return runNode(command, configuration, options, func(ctx context.Context, host *node.Node) error {
				return serveAgent(ctx, configuration, host)
			})
		},
	}
}

func serveAgent(ctx context.Context, configuration *config.Config, host *node.Node) error {
	configureAgentCollector()
	stores, err := dialQuorumAs(configuration, config.AgentName)
	if err != nil {
		return err
	}
	defer stores.Close()
	settings := &configuration.Agent
	identity, err := processor.ChooseIdentity(settings.CPUBaseline, settings.CPUIdentity)
	if err != nil {
		return fmt.Errorf("agent.cpu_baseline and agent.cpu_identity: %w", err)
	}
	var leaseHost string
	if configuration.Local != nil && settings.Host == "" {
		leaseHost = lease.LocalHost
	}
	opened, err := agent.Open(agent.Options{
		Stores: stores, Home: configuration.Home, Host: settings.Host, Processor: identity, SocketPath: settings.SocketPath,
		RingDirectory: settings.RingDirectory, SpoolDirectory: settings.SpoolDirectory, LeaseHost: leaseHost,
		SpoolQuota: int64(settings.SpoolQuota), RingQuota: int64(settings.RingQuota),
		HostRingQuota: int64(settings.HostRingQuota), ScriptQuota: int64(settings.ScriptQuota),
		AdmissionTimeout: settings.AdmissionTimeout.Duration, OnPass: node.NewProcessorGovernor().AdjustCount, Logger: host.Logger, Registerer: host.Registerer,
		MaxCheckpointDelay: settings.MaxCheckpointDelay.Duration, ScanTimeout: settings.ScanTimeout.Duration,
		LoadExclusion: func() (string, error) {
			current, err := config.LoadHome(configuration.Home)
			if err != nil {
				return "", err
			}
			return current.Recording.BuildExclusionExpression(), nil
		},
		PrepareStep: func(step *event.Script) ([]ring.AutomatonState, error) {
			return record.PrepareStep(configuration.Home, step)
		},
		DescribeScript: func(refusal *admission.Refusal) error { return record.DescribeRefusedScript(configuration, refusal) },
	})
	if err != nil {
		return err
	}
	// The directory exists by now, so no other user can create it after this check.
	if err := configuration.CheckSharedMemoryOwner(); err != nil {
		return err
	}
	host.SetHealthCheck(opened.CheckReadiness)
	opened.Run(ctx)
	return nil
}

// configureAgentCollector sets what GOMEMLIMIT and GOGC do not, for a process that runs only an agent. What the
// agent keeps alive is bounded well below the limit, and is so little that collections would be frequent.
func configureAgentCollector() {
	const memoryLimit, growthPercent = 200 << 20, 300
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(growthPercent)
	}
}
