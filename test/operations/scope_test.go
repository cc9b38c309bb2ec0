package operations

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/admin/doctor"
	"reprise/internal/capture/admission"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/storage/audit"
)

func startFleetHost(t *testing.T, admin *testcluster.Cluster, name string) *testcluster.Cluster {
	t.Helper()
	host := issueHome(t, admin, "agent", name)
	host.AppendConfig(fmt.Sprintf("[agent]\nhost = %q", name))
	startForegroundNode(t, host, "agent")
	testcluster.WaitUntil(t, "the agent admits scripts", func() bool {
		return getFindings(t, host)["agent"] == doctor.StatusOK
	})
	return host
}

func issueLimitedReader(t *testing.T, admin *testcluster.Cluster, name string, limits ...string) *testcluster.Cluster {
	t.Helper()
	home := testcluster.New(t)
	admin.RequireSuccess(append([]string{"cluster", "issue", "reader", name, "-o", home.Home}, limits...)...)
	return home
}

// recordShellScript returns once the stores have the script, which must exit with 0 or 1.
func recordShellScript(t *testing.T, host *testcluster.Cluster, run, script string, flags ...string) {
	t.Helper()
	arguments := slices.Concat([]string{"record", "--required", "--run", run}, flags, []string{"--", "sh", "-c", script})
	if result := host.RunCommand(arguments...); result.ExitStatus != 0 && result.ExitStatus != 1 {
		t.Fatalf("%+v", result)
	}
	requireNoError(t, admission.Flush(t.Context(), host.LoadConfig().Agent.SocketPath, run))
}

// recordOnHost records a script that prints the name of its run and fails.
func recordOnHost(t *testing.T, host *testcluster.Cluster, run string, flags ...string) {
	t.Helper()
	recordShellScript(t, host, run, "echo "+run+" >&2; exit 1", flags...)
}

func requireHidden(t *testing.T, reader *testcluster.Cluster, runOrID string) {
	t.Helper()
	for _, verb := range []string{"logs", "pin"} {
		result := reader.RunCommand(verb, runOrID)
		if result.ExitStatus != 4 || result.Stdout != "" || !strings.Contains(result.Stderr, "is limited to") {
			t.Errorf("%s %s: %+v", verb, runOrID, result)
		}
	}
}

func getSealedID(t *testing.T, home *testcluster.Cluster, arguments ...string) (id string) {
	t.Helper()
	output := home.RequireSuccess(append([]string{"seal", "--json"}, arguments...)...)
	return testcluster.DecodeJSONLines[struct{ Recording string }](t, output)[0].Recording
}

func TestLimitedReaderSeesOnlyItsRuns(t *testing.T) {
	t.Parallel()
	admin, _ := startNamedStores(t, "a", "b", "c", "d", "e", "f")
	edge, core := startFleetHost(t, admin, "edge-1"), startFleetHost(t, admin, "core-1")
	reader := issueLimitedReader(t, admin, "access-team", "--host", "edge-*", "--label", "team=access")
	recordOnHost(t, edge, "own", "--label", "team=access")
	recordOnHost(t, edge, "joined", "--label", "team=access")
	recordOnHost(t, edge, "hidden-label", "--label", "team=core")
	recordOnHost(t, core, "hidden-host", "--label", "team=access")
	reader.RequireSuccess("replay", "joined")
	recordOnHost(t, core, "joined", "--label", "team=access", "--name", "hidden-script")
	combinationID := getSealedID(t, admin, "hidden-combination", "--runs", "*")

	ownID, output := getSealedID(t, reader, "own"), t.TempDir()
	const notice = "runs with any other script are hidden"
	for arguments, expected := range map[string][]string{
		"ls": {"own", notice}, "ls --failed --since 1h": {"own", notice}, "failures": {"own", notice},
		"grep own": {"own", notice}, "grep n-": {notice}, "races --since 1h": {"other starts are hidden"},
		"replay own": {"reproduced"}, "logs " + ownID: {"own"}, "logs " + ownID[:12]: {"own"}, "why own": {"own"},
		"pin own": nil, "mark --failed own": nil, "verify own": nil, "ps own": {"edge-1"}, "checkpoint own": nil,
		"export own -o " + output + "/own": {"other starts are hidden"}, "source own -o " + output + "/source": nil,
	} {
		result := reader.RunCommand(strings.Fields(arguments)...)
		text := result.Stdout + result.Stderr
		isMissing := func(part string) bool { return !strings.Contains(text, part) }
		if result.ExitStatus != 0 && arguments != "grep n-" || slices.ContainsFunc(expected, isMissing) ||
			!isMissing("hidden-") || !isMissing("joined") || !isMissing("denied") {
			t.Errorf("%s: %+v, expected %q", arguments, result, expected)
		}
	}
	hiddenID := getSealedID(t, admin, "hidden-host")
	for _, run := range []string{"joined", "hidden-label", "hidden-host", "hidden-combination", hiddenID, combinationID} {
		requireHidden(t, reader, run)
	}
	group := testcluster.DecodeJSONLines[struct{ Group string }](t, reader.RequireSuccess("failures", "--json"))[0].Group
	for _, arguments := range []string{"seal both --runs *", "failures resolve " + group} {
		if result := reader.RunCommand(strings.Fields(arguments)...); result.ExitStatus != 4 ||
			!strings.Contains(result.Stderr, "is limited to") {
			t.Errorf("%s: %+v", arguments, result)
		}
	}
	admin.RequireSuccess("failures", "resolve", group)
	if listing := reader.RequireSuccess("failures"); !strings.Contains(listing, "resolved") {
		t.Errorf("the group is not resolved:\n%s", listing)
	}
	issueHome(t, admin, "reader", "unlimited").RequireSuccess("replay", "hidden-combination")
}

func TestLimitedSearchesNameNoHiddenStartAndSayThatTheyAreIncomplete(t *testing.T) {
	t.Parallel()
	admin := startFleetStores(t)
	host, reader := startFleetHost(t, admin, "edge-1"), issueLimitedReader(t, admin, "team", "--label", "team=access")
	path := filepath.Join(t.TempDir(), "setting")
	recordShellScript(t, host, "own-writer", "echo first >"+path, "--label", "team=access")
	recordShellScript(t, host, "hidden-writer", "echo second >"+path, "--label", "team=core")
	check := "read value <" + path + `; [ $value = first ] || { echo "unexpected $value" >&2; exit 1; }`
	recordShellScript(t, host, "own-check", check, "--label", "team=access")
	for _, arguments := range [][]string{{"history", "--since", "1h", "--key", path}, {"why", "own-check"}} {
		testcluster.WaitUntil(t, "an administrator finds the other writer", func() bool {
			return strings.Contains(admin.RequireSuccess(arguments...), "hidden-writer")
		})
		result := reader.RunCommand(arguments...)
		if text := result.Stdout + result.Stderr; result.ExitStatus != 0 || strings.Contains(text, "hidden-writer") ||
			!strings.Contains(text, "own-writer") || !strings.Contains(text, "other starts are hidden") {
			t.Errorf("%s: %+v", arguments, result)
		}
	}
	reader.RequireSuccess("replay", "own-check", "-p", "sh", "-p", "sh@own-writer")
}

func TestLimitedReaderUsesThePublishedPackOfARunningRun(t *testing.T) {
	t.Parallel()
	admin := startFleetStores(t)
	host, reader := startFleetHost(t, admin, "edge-1"), issueLimitedReader(t, admin, "team", "--label", "team")
	// Random bytes do not compress, so the run is large.
	const script = "head -c 10000000 /dev/urandom > /dev/null; echo written; read line"
	command := host.NewCommand("record", "--required", "--run", "running", "--label", "team=a", "--", "sh", "-c", script)
	input, err := command.StdinPipe()
	requireNoError(t, err)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	defer func() { _, _ = input.Close(), command.Wait() }()
	_, err = bufio.NewReader(output).ReadString('\n')
	requireNoError(t, err)
	requireNoError(t, admission.Flush(t.Context(), host.LoadConfig().Agent.SocketPath, "running"))
	cacheDirectory, attemptTime := reader.LoadConfig().CacheDirectory, time.Now()
	testcluster.WaitUntil(t, "the reader builds neither the pack nor the index", func() bool {
		if time.Since(attemptTime) < time.Second { // each command seals a recording
			return false
		}
		requireNoError(t, os.RemoveAll(cacheDirectory))
		edges, logs := reader.RequireSuccess("edges", "running"), reader.RequireSuccess("logs", "running")
		if attemptTime = time.Now(); !strings.Contains(edges, "fork_start") || !strings.Contains(logs, "written") {
			t.Fatalf("the edges are\n%s\nand the logs\n%s", edges, logs)
		}
		packs, _ := filepath.Glob(filepath.Join(cacheDirectory, "recordings", "*", "pack*"))
		indexes, _ := filepath.Glob(filepath.Join(cacheDirectory, "recordings", "*", "derived", "*.index"))
		return len(slices.Concat(packs, indexes)) == 0
	})
	recordOnHost(t, host, "running") // it shares the streams, and lacks the label
	requireHidden(t, reader, "running")
}

func TestStoresLogReadsRemovalsAndDenials(t *testing.T) {
	t.Parallel()
	admin := startFleetStores(t)
	host, alice := startFleetHost(t, admin, "edge-1"), issueHome(t, admin, "reader", "alice")
	recordOnHost(t, host, "audited")
	recordOnHost(t, host, "other")
	for range 3 {
		alice.RequireSuccess("logs", "audited")
	}
	requireHidden(t, issueLimitedReader(t, admin, "bob", "--host", "core-*"), "audited")
	admin.RequireSuccess("rm", "audited")

	counts := map[string]int{}
	output := admin.RequireSuccess("cluster", "audit", "--run", "aud*", "--since", "1h", "--json")
	for _, event := range testcluster.DecodeJSONLines[audit.StoredEvent](t, output) {
		if counts[event.Caller+" "+string(event.Action)]++; event.Run != "audited" || event.Serial == "" {
			t.Errorf("unexpected event %+v", event)
		}
		counts["removed streams"] += event.ObjectCounts["stream"]
	}
	if counts["alice read"] != 1 || counts["bob denied"] != 1 || counts["bob read"] != 0 || counts["admin remove"] == 0 ||
		counts["removed streams"] == 0 {
		t.Errorf("the counts are %v in:\n%s", counts, output)
	}
	if table := admin.RequireSuccess("cluster", "audit", "--caller", "bob"); strings.Count(table, "\n") != 2 {
		t.Errorf("the table is not one denial:\n%s", table)
	}
	if result := alice.RunCommand("cluster", "audit", "--json"); result.ExitStatus != 4 || result.Stdout != "" {
		t.Errorf("a reader has read the audit log: %+v", result)
	}
}

func TestAuditLogHasOnlyTheDenialsThatAReaderSees(t *testing.T) {
	t.Parallel()
	admin, _ := startNamedStores(t, "a", "b", "c", "d", "e", "f")
	host, reader := startFleetHost(t, admin, "edge-1"), issueLimitedReader(t, admin, "team", "--label", "team")
	for range 6 {
		recordShellScript(t, host, "large", "head -c 4000000 /dev/urandom >/dev/null", "--label", "team=a")
	}
	for _, arguments := range [][]string{{"ls"}, {"failures"}, {"replay", "large"}, {"edges", "large"}} {
		reader.RequireSuccess(arguments...)
	}
	if table := admin.RequireSuccess("cluster", "audit", "--caller", "team"); strings.Contains(table, "denied") {
		t.Fatalf("commands that succeeded have left a denial:\n%s", table)
	}
	if result := reader.RunCommand("replay", "large", "--workers"); !strings.Contains(result.Stderr, "is limited to") {
		t.Fatalf("replay --workers: %+v, expected a refusal", result)
	}
	if table := admin.RequireSuccess("cluster", "audit", "--caller", "team"); !strings.Contains(table, "denied") {
		t.Errorf("the refusal of --workers is not logged:\n%s", table)
	}
}
