package operations

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/testcluster"
)

// replaceCertificate issues a new certificate for a running node and revokes the one that it uses.
func replaceCertificate(t *testing.T, home *testcluster.Cluster, nodeName string) {
	t.Helper()
	configuration := home.LoadConfig()
	path := configuration.GetIdentityPath(nodeName)
	identity, err := pki.LoadIdentity(path)
	requireNoError(t, err)
	authority, err := pki.LoadAuthority(configuration.GetAuthorityDirectory())
	requireNoError(t, err)
	_, err = authority.Issue(identity.Name, identity.Role, path)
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
