package operations

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/testcluster"
)

// replaceCertificate issues a new certificate for a running node and revokes the one that it uses. The new one has
// another name, since the node would otherwise take it up.
func replaceCertificate(t *testing.T, home *testcluster.Cluster, nodeName string) {
	t.Helper()
	configuration := home.LoadConfig()
	path := configuration.GetIdentityPath(nodeName)
	identity, err := pki.LoadIdentity(path)
	requireNoError(t, err)
	authority, err := pki.LoadAuthority(configuration.GetAuthorityDirectory())
	requireNoError(t, err)
	_, err = authority.Issue(identity.Name+"-next", identity.Role, path)
	requireNoError(t, err)
	home.RequireSuccess("cluster", "revoke", identity.Serial)
	waitUntilNotReady(t, home.GetNode(nodeName).MetricsAddress, "revoked")
}

func waitUntilNotReady(t *testing.T, address, expectedReason string) {
	t.Helper()
	testcluster.WaitUntil(t, "/health reports "+expectedReason, func() bool {
		status, body := fetchPage(t, address, "/health")
		return status == http.StatusServiceUnavailable && strings.Contains(body, expectedReason)
	})
}

func TestDoctorFailsWhileTheAgentRefusesScripts(t *testing.T) {
	home := testcluster.Start(t)
	replaceCertificate(t, home, config.AgentName)
	if result := home.RunCommand("doctor"); result.ExitStatus != 4 {
		t.Errorf("doctor gave %+v, expected exit status 4", result)
	}
}

func TestRevokedStoreIsNotReady(t *testing.T) {
	replaceCertificate(t, testcluster.Start(t), "store1")
}

func TestAgentIsNotReadyOnAFullDisk(t *testing.T) {
	home := testcluster.Start(t)
	if home.NewProgramCommand("unshare", "--mount", "--map-root-user", "true").Run() != nil {
		t.Skip("the test needs a mount namespace")
	}
	home.StopNode(config.AgentName)
	settings := home.LoadConfig().Agent
	agent := home.NewProgramCommand("unshare", "--mount", "--map-root-user", "sh", "-c", `mount -t tmpfs -o size=64k tmpfs "$0" && exec reprise agent`, settings.SpoolDirectory)
	requireNoError(t, agent.Start())
	defer func() { _, _ = agent.Process.Kill(), agent.Wait() }()
	testcluster.WaitUntil(t, "the agent listens", func() bool {
		_, err := os.Stat(settings.SocketPath)
		return err == nil
	})
	waitUntilNotReady(t, settings.MetricsAddress, "bytes free")
}

func TestAgentIsNotReadyWithoutItsRingDirectory(t *testing.T) {
	home := testcluster.Start(t)
	requireNoError(t, os.RemoveAll(home.LoadConfig().Agent.RingDirectory))
	waitUntilNotReady(t, home.GetNode(config.AgentName).MetricsAddress, "ring directory")
	if result := home.RunCommand("doctor"); result.ExitStatus != 4 {
		t.Errorf("doctor gave %+v, expected exit status 4", result)
	}
}

func TestIdleConnectionsLeaveAStoreItsDescriptors(t *testing.T) {
	const descriptorLimit = 256
	home := testcluster.Start(t)
	home.StopNode("store1")
	home.StopNode("store2")
	var log strings.Builder
	store := home.NewProgramCommand("sh", "-c", fmt.Sprintf("ulimit -n %d && exec reprise store --name store1", descriptorLimit))
	store.Stderr = &log
	requireNoError(t, store.Start())
	stopStore := sync.OnceFunc(func() { _, _ = store.Process.Kill(), store.Wait() })
	defer stopStore()
	canRecord := func() bool { return canSaveScript(home) }
	testcluster.WaitUntil(t, "a script is recorded", canRecord)
	for range 2 * descriptorLimit {
		connection, err := net.Dial("tcp", home.LoadConfig().Groups[0].Stores[0].Address)
		requireNoError(t, err)
		defer connection.Close()
	}
	testcluster.WaitUntil(t, "another script is recorded", canRecord)
	home.RequireSuccess("ls")
	if stopStore(); strings.Contains(log.String(), "too many open files") {
		t.Errorf("the store had no descriptors:\n%.2000s", log.String())
	}
}

// The store is idle, so no failed read or write shows it the loss.
func TestRunningStoreRefillsItsEmptiedDirectory(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t)
	home.StopNode("store1") // saves its first epoch
	home.StartNodes()
	directory, resume := home.LoadConfig().GetNodeDirectory("store1"), home.PauseNode("store1")
	testcluster.RequireOutput(t, home.NewProgramCommand("find", directory, "-mindepth", "1", "-delete"))
	resume()
	testcluster.WaitUntil(t, "the store has an epoch again", func() bool {
		names, _ := os.ReadDir(directory + "/epochs")
		return len(names) > 0
	})
	home.RequireSuccess("record", "--required", "--run", "run", "--", "true")
	testcluster.WaitUntil(t, "all stores have the run", func() bool { return home.RunCommand("verify", "run").ExitStatus == 0 })
}
