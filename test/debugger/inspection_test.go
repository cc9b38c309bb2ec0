package debugger_test

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestLogsJoinsTheLinesOfAScript(t *testing.T) {
	cluster := testcluster.Start(t, "")
	cluster.RequireSuccess("record", "--required", "--run", "job", "sh", "-c", "printf 'sw1: '; /bin/echo down; printf 'sw2: '; echo up")
	requireContains(t, cluster.RequireSuccess("logs", "job"), "stdout sw1: down\n", "stdout sw2: up\n")
	cluster.RequireSuccess("record", "--required", "--run", "parallel", "sh", "-c",
		`cd "$0"; mkfifo a b; { printf 'sw1: '; : >a; : <b; /bin/echo down; : >a; } & (: <a; printf 'sw2: '; : >b; : <a; echo up); wait`, t.TempDir())
	requireContains(t, cluster.RequireSuccess("logs", "parallel"), "stdout sw1: down\n", "stdout sw2: up\n")
}

func TestGrepAnchorsMatchAtEachLine(t *testing.T) {
	cluster := testcluster.Start(t, "")
	cluster.RequireSuccess("record", "--required", "--run", "job", "printf", `connecting\nERROR vlan 12\nGi0/1 is down\r\n`)
	requireContains(t, cluster.RequireSuccess("grep", "down$", "job"), "write <stdout>")
	requireContains(t, cluster.RunCommand("grep", "^$", "job").Stderr, "no match")
	requireContains(t, cluster.RequireSuccess("grep", "^ERROR vlan 12$", "job"), "write <stdout>")
}

func TestGrepSearchesEachRunOfASharedName(t *testing.T) {
	cluster := testcluster.Start(t, "")
	for _, name := range []string{"first", "second"} {
		cluster.RequireSuccess("record", "--required", "--run", "exported", "--name", name, "/bin/echo", "CHG-"+name)
		path := filepath.Join(t.TempDir(), "run.reprise")
		cluster.RequireSuccess("export", "exported", "-p", name, "-o", path)
		cluster.RequireSuccess("import", path)
	}
	cluster.RequireSuccess("seal", "incident", "--runs", "exported")
	cluster.RequireSuccess("record", "--required", "--run", "incident", "/bin/echo", "CHG-later")
	output := cluster.RequireSuccess("grep", "CHG-.*\n")
	// The stored run, its combination and one import have each of the first two.
	for text, expectedCount := range map[string]int{"CHG-first": 3, "CHG-second": 3, "CHG-later": 1} {
		if count := strings.Count(output, text); count != expectedCount {
			t.Errorf("%s has %d matches, expected %d:\n%s", text, count, expectedCount, output)
		}
	}
}

// recordRequest records a script that sends request, a Python literal, to a server that answers with Redis's OK.
func recordRequest(t *testing.T, cluster *testcluster.Cluster, run, request string, arguments ...string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			_, _ = connection.Read(make([]byte, 100))
			_, _ = connection.Write([]byte("+OK\r\n"))
		}
	}()
	const script = `
import socket, sys
connection = socket.create_connection(sys.argv[1].split(":"))
connection.sendall(eval(sys.argv[2]))
assert connection.recv(100)`
	cluster.RequireSuccess(append([]string{"record", "--required", "--run", run, "/usr/bin/python3", "-c", script, listener.Addr().String(), request}, arguments...)...)
}

func TestDiffMasksTheSecretsOfBothRuns(t *testing.T) {
	const request = `b"*3\r\n%s\r\n$1\r\nk\r\n$12\r\nZq7vK2pXw9-%d\r\n"`
	cluster := testcluster.Start(t, "")
	recordRequest(t, cluster, "first", request+` % (b"$3\r\nSET", 1)`, "--password=Zq7vK2pXw9")
	recordRequest(t, cluster, "second", request+` % (b"$6\r\nAPPEND", 2)`)
	if output := cluster.RequireSuccess("diff", "first", "second"); strings.Contains(output, "Zq7vK2pXw9") || !strings.Contains(output, "***-2") {
		t.Errorf("expected the masked value of the second run in:\n%s", output)
	}
}

func TestWatchStopsAtADeletionOfAllKeys(t *testing.T) {
	cluster := testcluster.Start(t, "")
	recordRequest(t, cluster, "job", `b"*1\r\n$7\r\nFLUSHDB\r\n"`)
	requireContains(t, runPrompt(t, cluster, "job", "watch vlan", "continue")[1], "FLUSHDB")
}

func TestErrorsIncludeRefusedLocksAndFailedWritesOfCode(t *testing.T) {
	cluster := testcluster.Start(t, "")
	path := filepath.Join(t.TempDir(), "job.sh")
	if err := os.WriteFile(path, []byte(`exec 9<"$0"; flock 9; flock --nonblock "$0" true; echo >"$0.missing/generated.sh"; true`), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.RequireSuccess("record", "--required", "--run", "job", "sh", path)
	requireContains(t, cluster.RequireSuccess("dump", "job", "--errors"), "flock(", "EAGAIN", "generated.sh")
}

func TestSearchesWarnOfAGap(t *testing.T) {
	cluster := testcluster.Start(t, "")
	cluster.RequireSuccess("record", "--required", "--run", "whole", "true")
	command := cluster.NewCommand("record", "--required", "--run", "running", "sh", "-c", "echo started; read line; true")
	stdin, _ := command.StdinPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = stdin.Close(), command.Wait() }()
	testcluster.WaitUntil(t, "the script has started", func() bool { return strings.Contains(cluster.RunCommand("logs", "running").Stdout, "started") })
	for _, arguments := range [][]string{{"history", "--key", "vlan"}, {"grep", "vlan"}, {"races"}, {"diff", "whole"}} {
		for _, run := range []string{"whole", "running"} {
			if result := cluster.RunCommand(append(arguments, run)...); strings.Contains(result.Stderr, "has a gap (still_running)") != (run == "running") {
				t.Errorf("%v %s printed %+v", arguments, run, result)
			}
		}
	}
}
