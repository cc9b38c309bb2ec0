package why

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/services"
)

func requireParts(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("expected %q in:\n%s", part, text)
		}
	}
}

// waitUntilIndexed polls the history of key, since a command waits only seconds for the index of the starts.
func waitUntilIndexed(t *testing.T, cluster *testcluster.Cluster, key string, runs ...string) {
	t.Helper()
	testcluster.WaitUntil(t, "the index has the runs", func() bool {
		result := cluster.RunCommand("history", "--key", key, "--since", "1h")
		isMissing := func(run string) bool { return !strings.Contains(result.Stdout, "@"+run) }
		return !slices.ContainsFunc(runs, isMissing) && !strings.Contains(result.Stderr, "incomplete")
	})
}

func TestLostUpdateOfEndedRunsIsFoundFromAnAuditAndItsExport(t *testing.T) {
	t.Parallel()
	set, err := services.Start(t.Context(), services.Store)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = set.Stop() })
	cluster := testcluster.Start(t)
	jobs := cluster.NewProgramCommand(filepath.Join(testcluster.GetRepositoryRoot(t), "examples/lost_update/run_jobs.sh"))
	jobs.Env = slices.Concat(jobs.Env, set.GetEnvironment(), []string{"PYTHON=" + python})
	requireParts(t, testcluster.CaptureResult(t, jobs).Stderr, "198.18.12.0/24 is missing")
	waitUntilIndexed(t, cluster, "prefixes:acme", "ticket-11", "ticket-12", "ticket-14", "ticket-15", "audit-tuesday")
	requireParts(t, cluster.RequireSuccess("races", "--since", "1h"), "prefixes:acme", "lost update")

	const scripts = " -p add_prefix@ticket-11 -p add_prefix@ticket-12 -p audit_prefixes"
	checkIncident := func(home *testcluster.Cluster, run string) {
		t.Helper()
		found := testcluster.DecodeJSONLines[explanation](t, runExperiments(t, home, "why", run, "--json"))[0]
		requireParts(t, found.Cause.Confidence+" "+found.Cause.Description,
			"confirmed add_prefix@ticket-11 overwrote add_prefix@ticket-12's prefixes:acme")
		requireParts(t, found.Command, scripts)
		arguments := append([]string{run}, strings.Fields(scripts)...)
		requireParts(t, home.RequireSuccess(slices.Concat([]string{"replay", "--json"}, arguments)...),
			`"reproduced"`, `"process":"audit_prefixes","exit_status":1`, `"process":"add_prefix@ticket-12","exit_status":0`)
		requireParts(t, home.RequireSuccess(slices.Concat([]string{"debug", "-e", "continue"}, arguments)...), "is missing")
	}
	checkIncident(cluster, "audit-tuesday")

	path, colleague := filepath.Join(t.TempDir(), "incident.reprise"), testcluster.New(t)
	requireParts(t, cluster.RequireSuccess("export", "audit-tuesday", "-o", path, "--json"), `"ticket-11","ticket-12"`)
	checkIncident(colleague, path)
	colleague.RequireSuccess("import", path)
	checkIncident(colleague, "audit-tuesday")

	for expected, flags := range map[string]string{`"other_runs":["ticket-11","ticket-12"]`: scripts,
		"": "--causes=false"} {
		output := cluster.RequireSuccess(append([]string{"export", "audit-tuesday", "-o", path, "--json"},
			strings.Fields(flags)...)...)
		if requireParts(t, output, expected); strings.Contains(output, "ticket-13") {
			t.Errorf("the export with %s has ticket-13: %s", flags, output)
		}
	}
}

// startHolder records a script that holds the lock of path until release is called.
func startHolder(t *testing.T, cluster *testcluster.Cluster, run, path string) (release func()) {
	holder := cluster.NewCommand("record", "--required", "--run", run, "--name", "job", "--",
		"flock", path, "sh", "-c", "echo locked; read -r line || true")
	input, _ := holder.StdinPipe() // it fails only after Start
	output, _ := holder.StdoutPipe()
	if err := holder.Start(); err != nil {
		t.Fatal(err)
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := errors.Join(input.Close(), holder.Wait()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTimeoutNamesTheHolderInAnotherRunAndNoBystander(t *testing.T) {
	t.Parallel()
	cluster, path := testcluster.Start(t), filepath.Join(t.TempDir(), "lock")
	startHolder(t, cluster, "earlier", path)()
	releaseBystander, releaseHolder := startHolder(t, cluster, "bystander", path+"2"),
		startHolder(t, cluster, "holder", path)
	if result := cluster.RunCommand("record", "--required", "--run", "waiter", "--", "flock", "-w", "0.5", path,
		"true"); result.ExitStatus != 1 {
		t.Fatalf("the result is %+v, expected exit status 1", result)
	}
	releaseHolder()
	releaseBystander()
	waitUntilIndexed(t, cluster, path, "earlier", "holder", "waiter")
	found := testcluster.DecodeJSONLines[explanation](t, runExperiments(t, cluster, "why", "waiter", "--json"))[0]
	text := found.Cause.Description + found.Command
	if requireParts(t, found.Cause.Description, "job@holder"); strings.Contains(text, "@bystander") ||
		strings.Contains(text, "@earlier") {
		t.Errorf("the cause names a bystander: %s", text)
	}
}
