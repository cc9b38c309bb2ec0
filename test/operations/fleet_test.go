package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/admin/doctor"
	"reprise/internal/capture/admission"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
)

// issueHome returns a new home with one identity, as a separate machine would have.
var issueHome, startForegroundNode = testcluster.IssueHome, testcluster.StartForegroundNode

// getFindings runs doctor and returns the statuses by check, joined by spaces.
func getFindings(t *testing.T, home *testcluster.Cluster) map[string]string {
	t.Helper()
	statuses := map[string]string{}
	for _, finding := range testcluster.DecodeJSONLines[doctor.Finding](t, home.RunCommand("doctor", "--json").Stdout) {
		statuses[finding.Check] = strings.TrimSpace(statuses[finding.Check] + " " + finding.Status)
	}
	return statuses
}

// startFleetStores starts three stores in homes of their own, and returns the administrator's home.
func startFleetStores(t *testing.T) *testcluster.Cluster {
	admin, _ := startNamedStores(t, "alpha", "beta", "gamma")
	return admin
}

// startNamedStores returns the administrator's home, and that of each store by name.
func startNamedStores(t *testing.T, storeNames ...string) (*testcluster.Cluster, map[string]*testcluster.Cluster) {
	admin, homes := testcluster.New(t), map[string]*testcluster.Cluster{}
	arguments := []string{"cluster", "init"}
	for index, name := range storeNames {
		arguments = append(arguments, fmt.Sprintf("%s=%s:%d", name, config.GetLocalAddress(admin.Home), 17400+index))
	}
	admin.RequireSuccess(arguments...)
	admin.AppendConfig(testcluster.LongAdmissionTimeout)
	for _, name := range storeNames {
		homes[name] = issueHome(t, admin, "store", name)
		startForegroundNode(t, homes[name], "store", "--name", name)
	}
	return admin, homes
}

func TestFleetOfSeparateHomes(t *testing.T) {
	admin := startFleetStores(t)
	host, reader := issueHome(t, admin, "agent", "edge-1"), issueHome(t, admin, "reader", "alice")
	startForegroundNode(t, host, "agent")
	testcluster.WaitUntil(t, "doctor reports the agent and the quorum", func() bool {
		statuses := getFindings(t, host)
		return statuses["agent"] == doctor.StatusOK && statuses["quorum"] == doctor.StatusOK
	})

	host.RequireSuccess("record", "--required", "--run", "fleet", "--", "echo", "hello")
	requireNoError(t, admission.Flush(t.Context(), host.LoadConfig().Agent.SocketPath, "fleet")) // a seal on another host waits only briefly
	reader.RequireSuccess("replay", "fleet")

	// The host cannot read, even with its identity in the file of a user's.
	configuration := host.LoadConfig()
	requireNoError(t, os.Link(configuration.GetIdentityPath(config.AgentName), configuration.GetIdentityPath(config.ClientName)))
	if result := host.RunCommand("dump", "fleet"); result.ExitStatus != 4 || result.Stdout != "" {
		t.Errorf("an agent's identity read a run: %+v", result)
	}
	admin.RequireSuccess("cluster", "revoke", "alice")
	testcluster.WaitUntil(t, "the revoked reader is refused", func() bool { return reader.RunCommand("ls").ExitStatus == 4 })
	admin.RequireSuccess("ps", "fleet")
}

func TestFleetCommandsRejectMistakes(t *testing.T) {
	admin := testcluster.New(t)
	output := filepath.Join(t.TempDir(), "output")
	const stores = "a=127.0.0.1:1 b=127.0.0.1:2 c=127.0.0.1:3"
	for _, step := range []struct {
		arguments, expectedMessage string
		expectedStatus             int
	}{
		{"upp", "unknown command", 2},
		{"init a=127.0.0.1:1", "multiple of 3", 2},
		{"init a=127.0.0.1:1 b=127.0.0.1 c=127.0.0.1:3", `invalid address "127.0.0.1"`, 2},
		{"init " + stores, "", 0},
		{"init " + stores, "already exists", 4},
		{"up", "describes a fleet", 4},
		{"issue root x -o " + output, `unknown role "root"`, 2},
		{"issue store d -o " + output, `no store named "d"`, 4},
		{"issue reader x -o " + admin.Home, "would replace the admin identity", 4},
		{"issue admin x --host a -o " + output, `need the role "reader"`, 2},
		{"issue reader x --label= -o " + output, "printable text without spaces", 2},
		{"rotate-authority --finish", "no rotation", 4},
		{"revoke nobody", `"nobody"`, 4},
	} {
		result := admin.RunCommand(strings.Fields("cluster " + step.arguments)...)
		if result.ExitStatus != step.expectedStatus || !strings.Contains(result.Stderr, step.expectedMessage) {
			t.Errorf("%+v: %+v", step, result)
		}
	}
}

func TestDoctorFollowsTheQuorum(t *testing.T) {
	home := testcluster.Start(t)
	home.RequireSuccess("doctor", "--", "sh", "-c", "true")
	for _, step := range []struct{ node, check, expected string }{
		{"store1", "quorum", doctor.StatusWarning},
		{"store2", "quorum", doctor.StatusFailed},
		{"agent", "agent", doctor.StatusFailed},
	} {
		home.KillNode(step.node)
		if statuses := getFindings(t, home); statuses[step.check] != step.expected {
			t.Errorf("%+v: findings %v", step, statuses)
		}
	}
	if result := home.RunCommand("doctor"); result.ExitStatus != 4 {
		t.Errorf("result %+v, expected status 4", result)
	}
}
