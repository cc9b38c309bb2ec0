package daemons_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/kvstore"
	"reprise/testbed/stub"
	"reprise/testbed/tracecheck"
)

// Each script first works. The test then leads both through a lost update, which the first notices only after origin.FailureMargin.
const racingScript = `
import os, socket, sys, time
host, port = sys.argv[1].split(":")
vlan, store, null = sys.argv[2], socket.create_connection((host, int(port))).makefile("rwb"), os.open(os.devnull, os.O_WRONLY)
def request(*words):
    store.write(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word.encode()) for word in words))
    store.flush()
    reply = store.readline()
    return store.readline().decode().strip() if reply[:1] == b"$" and reply[1:2] != b"-" else "1"
def idle(duration):
    for _ in range(duration * 10):
        time.sleep(0.1)
        os.write(null, b"x")
def finish_step(name):
    print(name, flush=True)
    sys.stdin.readline()
for _ in range(40000): os.write(null, b"x")
print("worked", flush=True)
idle(3)
vlans = request("GET", "trunk")
finish_step("read")
request("SET", "trunk", vlans + "," + vlan)
finish_step("written")
idle(11)
if vlan == "120": sys.stdin.readline()
vlans = request("GET", "trunk")
if vlan not in vlans.split(","): sys.exit(f"VLAN {vlan} is missing from {vlans}")
`

type replaySummary struct {
	Status    string
	Cut       struct{ Failure string }
	Processes []struct {
		Process        string
		ExitStatus     int       `json:"exit_status"`
		SkippedCount   int       `json:"skipped_count"`
		CheckpointTime time.Time `json:"checkpoint_time"`
		VerifiedBy     []string  `json:"verified_by"`
	}
}

func recordLostUpdate(t *testing.T, cluster *testcluster.Cluster, runBeforeFailure func()) {
	server, err := kvstore.Start(stub.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var scripts []*daemon
	for index, name := range []string{"loser", "winner"} {
		command := cluster.NewCommand("record", "--required", "--run", "race", "--name", name, "--",
			"/usr/bin/python3", "-I", "-S", "-c", racingScript, server.GetAddress(), fmt.Sprint(120+10*index))
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
			t.Fatal(err)
		}
		scripts = append(scripts, &daemon{t: t, command: command, input: input, lines: bufio.NewScanner(output)})
	}
	for _, script := range slices.Concat(scripts, scripts) {
		script.lines.Scan()
	}
	for _, script := range scripts {
		script.sendRequests("write", 1)
	}
	fmt.Fprintln(scripts[0].input, "check")
	scripts[1].stop()
	runBeforeFailure()
	fmt.Fprintln(scripts[0].input, "fail")
	if scripts[0].command.Wait() == nil {
		t.Fatal("the loser has not failed")
	}
}

// requireReplayOfRace checks that `--from failure` skips the work, and shows the whole race in an order that honors the edges.
func requireReplayOfRace(t *testing.T, cluster *testcluster.Cluster, run, expectedVerifier string) {
	t.Helper()
	directory := t.TempDir()
	tracePath := filepath.Join(directory, "trace")
	output := cluster.RequireSuccess("replay", run, "--from", "failure", "--json", "--output-directory", directory, "--trace", tracePath)
	summary := testcluster.DecodeJSONLines[replaySummary](t, output)[0]
	if summary.Status != "reproduced" || summary.Cut.Failure != "loser" {
		t.Fatalf("the summary is %s", output)
	}
	for _, process := range summary.Processes {
		printed, _ := os.ReadFile(filepath.Join(directory, process.Process+".stdout"))
		if string(printed) != "read\nwritten\n" || process.SkippedCount < 40000 || (process.ExitStatus == 1) != (process.Process == "loser") ||
			!slices.Equal(process.VerifiedBy, []string{expectedVerifier}) {
			t.Errorf("the replay of %s gives %+v and prints %q, expected the race and the verifier %q", run, process, printed, expectedVerifier)
		}
	}
	trace, _ := os.ReadFile(tracePath)
	verdict, err := tracecheck.CheckPartialTrace(bytes.NewReader(trace), strings.NewReader(cluster.RequireSuccess("edges", run, "--json")))
	if err != nil || verdict.ViolationCount > 0 || verdict.DirectCount == 0 {
		t.Errorf("the trace has the verdict %+v, and the error %v", verdict, err)
	}
}

// waitForBackgroundJob returns when the local cluster has finished a job that is not urgent.
func waitForBackgroundJob(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.WaitUntil(t, "the checkpoints", func() bool {
		paths, _ := filepath.Glob(filepath.Join(cluster.Home, "logs", "store*.log"))
		return slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path)
			return strings.Contains(string(content), `"urgent":false`)
		})
	})
}

// requireDebuggerCrossesCheckpoints jumps over the work, goes back into it and to the start, and then runs to the end.
func requireDebuggerCrossesCheckpoints(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	type dumpLine struct {
		Access  int
		Payload []byte
	}
	dump := testcluster.DecodeJSONLines[dumpLine](t, cluster.RequireSuccess("dump", "race", "-p", "loser", "--json"))
	findAccess := func(text string) int {
		return dump[slices.IndexFunc(dump, func(line dumpLine) bool { return bytes.HasPrefix(line.Payload, []byte(text)) })].Access
	}
	gotoWrite, gotoWork := fmt.Sprint("goto loser:", findAccess("*3\r\n$3\r\nSET")), fmt.Sprint("goto loser:", findAccess("x")+1234)
	for _, test := range []struct {
		from            string
		commands, texts []string
		showsWork       bool
	}{
		{"start", []string{gotoWrite, "print vlan * 2", "next 3", "rn 2", gotoWork, "print _ + 1"}, []string{"120120", "1235"}, false},
		{"failure", []string{"print _", "continue"}, []string{"VLAN 120 is missing"}, false},
		{"failure", []string{"process loser", "reverse-step-line 20", "step-line 3", "break <string>:18 in loser", "reverse-continue", "print _",
			"continue"}, []string{"at <string>:18", "39999", "VLAN 120 is missing"}, true},
		{"failure", []string{"restart", "continue"}, []string{"VLAN 120 is missing"}, true},
	} {
		output := cluster.RequireSuccess("debug", "race", "--batch", "--from", test.from, "-e", strings.Join(test.commands, "\n"))
		isMissing := func(text string) bool { return !strings.Contains(output, text) }
		if slices.ContainsFunc(test.texts, isMissing) || strings.Contains(output, "worked") != test.showsWork {
			t.Errorf("debug with %+v printed:\n%s", test, output)
		}
	}
}

func TestReplayFromFailureStartsBeforeTheCause(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	recordLostUpdate(t, cluster, func() {})
	exportPath := filepath.Join(t.TempDir(), "race.reprise")
	cluster.RequireSuccess("export", "race", "-o", exportPath)
	requireReplayOfRace(t, cluster, exportPath, "this replay")
	waitForBackgroundJob(t, cluster)
	requireReplayOfRace(t, cluster, "race", "worker")
	text := cluster.RunCommand("replay", "race", "--from", "failure", "-p", "loser").Stderr
	for _, expected := range []string{"VLAN 120 is missing", "the cut is at", "the earlier part of loser was verified by worker"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the standard error lacks %q:\n%s", expected, text)
		}
	}
	if explanation := cluster.RequireSuccess("why", "race"); !strings.Contains(explanation, "-p winner --from failure") {
		t.Errorf("why does not suggest a replay from the cut:\n%s", explanation)
	}
	requireDebuggerCrossesCheckpoints(t, cluster)
	if whole := cluster.RequireSuccess("replay", "race"); !strings.Contains(whole, "worked") {
		t.Errorf("a plain replay printed %q, expected it to start at the beginning", whole)
	}
}

func TestReplayFromFailureOfAShortRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for _, status := range []string{"0", "3"} {
		cluster.RunCommand("record", "--required", "--run", "exit"+status, "--", "sh", "-c", "echo first | cat; exit "+status)
	}
	requireResult := func(run string, exitStatus int, output, message string) {
		t.Helper()
		result := cluster.RunCommand("replay", run, "--from", "failure")
		if result.ExitStatus != exitStatus || result.Stdout != output || !strings.Contains(result.Stderr, message) {
			t.Errorf("the replay of %s gives %+v, expected the status %d, %q and %q", run, result, exitStatus, output, message)
		}
	}
	requireResult("exit3", 0, "first\n", "the whole replay was gated")
	requireResult("exit0", 2, "", "no script of the run has failed")
	cluster.RequireSuccess("mark", "exit0", "--failed")
	requireResult("exit0", 0, "first\n", "the whole replay was gated")
}

func TestReplayOfSeveralFailuresStartsBeforeEachCause(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	recordLostUpdate(t, cluster, func() {
		cluster.RunCommand("record", "--required", "--run", "race", "--name", "unrelated", "--", "false")
	})
	exportPath := filepath.Join(t.TempDir(), "race.reprise") // it has no saved cause
	cluster.RequireSuccess("export", "race", "-o", exportPath)
	if output := cluster.RequireSuccess("replay", exportPath, "--from", "failure"); !strings.Contains(output, "[loser] read\n") {
		t.Errorf("the replay printed %q, expected the cause of the second failure", output)
	}
}
