package operations

import (
	"bufio"
	"bytes"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// redisPrelude connects to the socket in the first argument.
const redisPrelude = `
import socket, sys
database = socket.socket(socket.AF_UNIX)
database.connect(sys.argv[1])
def run(*words):
    database.sendall((f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
    return database.recv(4096).decode().split()[-1]
`

// addVLANScript waits for a line between its read and its write.
const addVLANScript = redisPrelude + `
vlans = run("GET", "trunk:vlans")
print("read", vlans, flush=True)
sys.stdin.readline()
run("SET", "trunk:vlans", f"{vlans},{sys.argv[2]}")
`

const auditScript = redisPrelude + `
if "3133" not in run("GET", "trunk:vlans").split(","):
    sys.exit("VLAN 3133 is missing")
`

func startRedis(t *testing.T, cluster *testcluster.Cluster) (socketPath string) {
	socketPath = filepath.Join(cluster.Home, "redis")
	server := cluster.NewProgramCommand("redis-server", "--port", "0", "--unixsocket", socketPath, "--save", "")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	testcluster.WaitUntil(t, "Redis listens", func() bool {
		connection, err := net.Dial("unix", socketPath)
		return err == nil && connection.Close() == nil
	})
	return socketPath
}

// recordLostUpdate records the runs "lost" and "over/writer", which pass, later writers and bystanders, and the failed run "audit".
func recordLostUpdate(t *testing.T, cluster *testcluster.Cluster) {
	socketPath := startRedis(t, cluster)
	listArguments := func(run, name, script, argument string) []string {
		return []string{"record", "--required", "--run", run, "--name", name, "--", "/usr/bin/python3", "-S", "-c", script, socketPath,
			argument}
	}
	setKey := func(run, key string) {
		cluster.RequireSuccess(listArguments(run, "set", redisPrelude+`run("SET", sys.argv[2], "1")`, key)...)
	}
	setKey("initial", "trunk:vlans")
	overwriter := cluster.NewCommand(listArguments("over/writer", "add", addVLANScript, "3132")...)
	input, _ := overwriter.StdinPipe()
	output, _ := overwriter.StdoutPipe()
	if err := overwriter.Start(); err != nil {
		t.Fatal(err)
	}
	_, _ = bufio.NewReader(output).ReadString('\n')
	cluster.RequireSuccess(listArguments("lost", "add", addVLANScript, "3133")...)
	if input.Close(); overwriter.Wait() != nil {
		t.Fatal("the overwriting script has failed")
	}
	for _, vlan := range []string{"41", "42", "43", "44", "45"} {
		cluster.RequireSuccess(listArguments("later"+vlan, "add", addVLANScript, vlan)...)
		setKey("bystander"+vlan, "heartbeat")
	}
	if result := cluster.RunCommand(listArguments("audit", "audit", auditScript, "")...); !strings.Contains(result.Stderr, "is missing") {
		t.Fatalf("the audit has the result %+v, expected a missing VLAN", result)
	}
}

// requireBothSidesReplay explains the audit, which the name stands for, and replays all three scripts.
func requireBothSidesReplay(t *testing.T, cluster *testcluster.Cluster, name string) {
	t.Helper()
	explanation := testcluster.DecodeJSONLines[struct {
		Cause   struct{ Kind string }
		Command string
	}](t, cluster.RequireSuccess("why", name, "--json"))[0]
	if explanation.Cause.Kind != "lost_update" || !strings.Contains(explanation.Command, "add@lost") ||
		!strings.Contains(explanation.Command, "add@over%2Fwriter") {
		t.Fatalf("why %s gives %+v, expected a lost update and a command with both writers", name, explanation)
	}
	directory := t.TempDir()
	arguments := []string{"replay", name, "-p", "audit", "-p", "add@lost", "-p", "add@over%2Fwriter"}
	report := cluster.RequireSuccess(append(arguments, "--json", "--output-directory", directory)...)
	for _, script := range []string{"add@lost", "add@over%2Fwriter"} {
		if output, err := os.ReadFile(filepath.Join(directory, script+".stdout")); string(output) != "read 1\n" {
			t.Errorf("%s printed %q (%v) in the replay %q, expected its read", script, output, err, arguments)
		}
	}
	if !strings.Contains(report, `"reproduced"`) || strings.Contains(report, `"inferred_edge_count":0`) {
		t.Errorf("the replay reports %s, expected one with inferred edges", report)
	}
}

func TestLostUpdateOfOtherRunsOutlivesTheRetentionAndReplaysFromOneExport(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	recordLostUpdate(t, cluster)
	cluster.RequireSuccess("cluster", "down") // the holds need not be saved yet
	cluster.AppendConfig("[store]\nretention = '3s'")
	cluster.StartNodes()
	testcluster.WaitUntil(t, "the bystanders have expired", func() bool {
		return !strings.Contains(cluster.RequireSuccess("ls"), "bystander")
	})
	requireBothSidesReplay(t, cluster, "audit")

	path := filepath.Join(t.TempDir(), "audit.reprise")
	cluster.RequireSuccess("export", "audit", "-o", path)
	exported, _ := os.ReadFile(path)
	other := testcluster.New(t)
	requireBothSidesReplay(t, other, path)
	other.RequireSuccess("import", path)
	requireBothSidesReplay(t, other, "audit")
	for _, copied := range []string{other.RequireSuccess("export", "audit", "-o", "-"),
		cluster.RequireSuccess("export", "audit", "--store", "store2", "-o", "-")} {
		if copied != string(exported) {
			t.Errorf("another export has %d bytes, expected the same %d", len(copied), len(exported))
		}
	}
	alone := cluster.RequireSuccess("export", "audit", "--causes=false", "-o", "-")
	if strings.Contains(alone+cluster.RequireSuccess("export", "audit", "-p", "audit", "-o", "-"), "over/writer") ||
		!bytes.Contains(exported, []byte("over/writer")) {
		t.Error("expected the other runs in the default export alone")
	}
	var sealed struct{ Recording string }
	requireNoError(t, json.Unmarshal([]byte(cluster.RequireSuccess("seal", "audit", "--json")), &sealed))
	if cluster.RequireSuccess("export", sealed.Recording, "-o", "-") != alone {
		t.Error("the export of a recording ID depends on other runs")
	}
	if cluster.RequireSuccess("export", sealed.Recording, "--causes", "-o", "-") != string(exported) {
		t.Error("--causes did not add the other runs to the export of a recording ID")
	}
	if err := os.Truncate(path, int64(len(alone))); err != nil || !strings.Contains(other.RunCommand("import", path).Stderr, "damaged") {
		t.Errorf("a file that ends after its first recording was imported (%v)", err)
	}
}

func TestHistoryAndRacesNeedNoRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	recordLostUpdate(t, cluster)
	type request struct{ Run string }
	listRuns := func(arguments ...string) (runs []string) {
		for _, row := range testcluster.DecodeJSONLines[request](t,
			cluster.RequireSuccess(append([]string{"history", "--json", "--since", "1h"}, arguments...)...)) {
			runs = append(runs, row.Run)
		}
		return slices.Compact(runs)
	}
	all := []string{"initial", "over/writer", "lost", "over/writer", "later41", "later42", "later43", "later44", "later45", "audit"}
	for arguments, expected := range map[string][]string{
		"--key trunk:vlans": all, "--key trunk:*": all, "--key *vlans": all, "--key vlans": all, "--key trunk:vlans --limit 3": all[8:],
		"--key trunk:vlans --until 30m": nil, "--peer */redis --limit 2": {"bystander45", "audit"},
	} {
		if actual := listRuns(strings.Fields(arguments)...); !slices.Equal(actual, expected) {
			t.Errorf("history %s lists %q, expected %q", arguments, actual, expected)
		}
	}
	type race struct {
		Key, Anomaly  string
		First, Second request
	}
	races := testcluster.DecodeJSONLines[race](t, cluster.RequireSuccess("races", "--since", "1h", "--json"))
	if expected := []race{{"trunk:vlans", "lost_update", request{"lost"}, request{"over/writer"}}}; !slices.Equal(races, expected) {
		t.Errorf("the races are %+v, expected %+v", races, expected)
	}
}

func TestWriterInALargeRunIsFoundWhileItRuns(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	socketPath := startRedis(t, cluster)
	record := []string{"record", "--required", "--run"}
	// Its events exceed what a store decodes for a summary, and what a command decodes whole.
	daemon := cluster.NewCommand(append(record, "nightly", "--name", "daemon", "--", "/usr/bin/python3", "-S", "-c", redisPrelude+`
import os, time
run("SET", "trunk:vlans", "3132")
run("SET", "daemon:state", "up")
random = os.open("/dev/urandom", os.O_RDONLY)
for index in range(120_000):
    os.read(random, 100)
    if index % 1000 == 0:
        time.sleep(0.005)
print("ready", flush=True)
sys.stdin.read()`, socketPath)...)
	input, _ := daemon.StdinPipe()
	output, _ := daemon.StdoutPipe()
	if err := daemon.Start(); err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	_, _ = bufio.NewReader(output).ReadString('\n')
	cluster.RequireSuccess(append(record, "nightly", "--name", "other", "--", "echo", "unrelated-output")...)
	cluster.RunCommand(append(record, "audit", "--name", "audit", "--", "/usr/bin/python3", "-S", "-c", auditScript, socketPath)...)
	for _, arguments := range [][]string{
		{"why", "audit"}, {"history", "--since=1h", "--key=trunk:vlans"},
		{"history", "--since=1h", "--key=daemon:state"}, {"history", "--since=1h", "--key=*:state"},
	} {
		if actual := cluster.RequireSuccess(arguments...); !strings.Contains(actual, "daemon@nightly") {
			t.Errorf("%q printed\n%s\nexpected the write of daemon@nightly", arguments, actual)
		}
	}
	if exported := cluster.RequireSuccess("export", "audit", "-o", "-"); !strings.Contains(exported, `"daemon"`) ||
		strings.Contains(exported, "unrelated-output") {
		t.Error("expected an export with the daemon, and without the other script of its run")
	}
	testcluster.WaitUntil(t, "the large run is kept with the audit", func() bool {
		input.Close()
		return strings.Contains(cluster.RequireSuccess("ls", "--runs", "nightly"), "with audit")
	})
}

// The test acts as sshd: it starts the job with the connection in its environment.
func TestRunnerIsExplainedByTheJobThatItStartedOverSSH(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	socketPath := startRedis(t, cluster)
	newCommand := func(run, script string, argument string) *exec.Cmd {
		return cluster.NewCommand("record", "--required", "--run", run, "--name", run, "--", "/usr/bin/python3", "-S", "-c", script,
			argument)
	}
	testcluster.RequireOutput(t, newCommand("writer", redisPrelude+`run("SET", "trunk:vlans", "1")`, socketPath))
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			job := newCommand("audit", auditScript, socketPath)
			addresses := connection.RemoteAddr().String() + " " + listener.Addr().String()
			job.Env = append(job.Env, "SSH_CONNECTION="+strings.ReplaceAll(addresses, ":", " "))
			testcluster.CaptureResult(t, job)
			_, _ = connection.Read(make([]byte, 100))
			connection.Close()
		}
	}()
	testcluster.CaptureResult(t, newCommand("runner", `
import socket, sys
connection = socket.create_connection(sys.argv[1].split(":"))
connection.sendall(b"SSH-2.0-runner\r\n")
connection.recv(1)
sys.exit(1)`, listener.Addr().String()))
	explanation := cluster.RequireSuccess("why", "runner")
	for _, expected := range []string{"Started by it over SSH: audit@audit", "GET trunk:vlans", "-p writer@writer", "-p audit@audit",
		"-p runner"} {
		if !strings.Contains(explanation, expected) {
			t.Fatalf("why printed\n%s\nexpected %q", explanation, expected)
		}
	}
}

func TestLastUserOfAServiceOutlivesTheRetentionAndIsExported(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	const script = `
import http.client, sys
connection = http.client.HTTPConnection(sys.argv[1])
connection.request(*sys.argv[2].split())
connection.getresponse().read()
sys.exit(sys.argv[2].startswith("GET"))
`
	recordRequest := func(run, request string) {
		cluster.RunCommand("record", "--required", "--run", run, "--name", run, "--", "/usr/bin/python3", "-S", "-c", script,
			server.Listener.Addr().String(), request)
	}
	recordRequest("writer", "DELETE /members/7")
	cluster.RequireSuccess("record", "--required", "--run", "bystander", "--", "true")
	recordRequest("audit", "GET /totals/1")
	cluster.RequireSuccess("cluster", "down")
	cluster.AppendConfig("[store]\nretention = '3s'")
	cluster.StartNodes()
	testcluster.WaitUntil(t, "the bystander has expired", func() bool { return !strings.Contains(cluster.RequireSuccess("ls"), "bystander") })
	path := filepath.Join(t.TempDir(), "audit.reprise")
	cluster.RequireSuccess("export", "audit", "-o", path)
	testcluster.New(t).RequireSuccess("replay", path, "-p", "audit", "-p", "writer@writer")
}
