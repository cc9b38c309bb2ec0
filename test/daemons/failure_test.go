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

	"reprise/internal/capture/checkpoint"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/replay"
	"reprise/internal/replay/report"
	"reprise/internal/storage/quorum"
	"reprise/testbed/kvstore"
	"reprise/testbed/stub"
	"reprise/testbed/tracecheck"
)

// The script answers each line. A request to the store is a line that starts with its command.
const clientScript = `
import os, socket, sys, time
host, port = sys.argv[1].split(":")
store, null = socket.create_connection((host, int(port))).makefile("rwb"), os.open(os.devnull, os.O_WRONLY)
while (words := sys.stdin.readline().split()) != ["quit"]:
    if words == ["fail"]: sys.exit("a VLAN is missing")
    elif words == ["work"]:
        for _ in range(4000): os.write(null, os.urandom(16))
    elif words == ["idle"]:
        for _ in range(50): time.sleep(0.1); os.write(null, b"x")
    else:
        store.write(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word.encode()) for word in words))
        store.flush()
        store.readline()
    print(words[0], flush=True)
`

func startClient(t *testing.T, cluster *testcluster.Cluster, name, address string) *daemon {
	command := cluster.NewCommand("record", "--required", "--run", "race", "--name", name, "--", "/usr/bin/python3", "-I", "-S", "-c", clientScript, address)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	return &daemon{t: t, cluster: cluster, command: command, input: input, lines: bufio.NewScanner(output)}
}

// recordRace has the scripts "loser", which fails, and "bystander", which is still running. Both first work, and are then idle for 5 s.
func recordRace(t *testing.T, cluster *testcluster.Cluster, afterWork func(scripts []*daemon)) (bystander *daemon) {
	server, err := kvstore.Start(stub.Config{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	scripts := []*daemon{startClient(t, cluster, "loser", server.GetAddress()), startClient(t, cluster, "bystander", server.GetAddress())}
	for _, script := range scripts {
		script.sendRequests("work", 3)
	}
	afterWork(scripts)
	scripts[0].sendRequests("idle", 1)
	for range 20 {
		for _, script := range scripts {
			script.sendRequests("INCR counter", 1)
		}
	}
	fmt.Fprintln(scripts[0].input, "fail")
	if scripts[0].command.Wait() == nil {
		t.Fatal("the loser has not failed")
	}
	return scripts[1]
}

// requireReplayOfRace checks that the replay skips the work, and shows the race in an order that honors the edges.
// On a slow machine the race may take longer than the margin, so only its last requests must be shown.
func requireReplayOfRace(t *testing.T, cluster *testcluster.Cluster, expectedVerifierCount int) {
	t.Helper()
	directory := t.TempDir()
	tracePath := filepath.Join(directory, "trace")
	output := cluster.RequireSuccess("replay", "race", "--from", "failure-4s", "--json", "--output-directory", directory, "--trace", tracePath)
	summary := testcluster.DecodeJSONLines[report.Summary](t, output)[0]
	if summary.Status != "reproduced" || summary.IsOutputExact || summary.Cut.FailedProcess != "loser" || summary.Cut.SecondsBeforeFailure < 4 {
		t.Fatalf("the summary is %s", output)
	}
	for _, process := range summary.Processes {
		printed, _ := os.ReadFile(filepath.Join(directory, process.Process+".stdout"))
		if strings.Contains(string(printed), "work") || !strings.HasSuffix(string(printed), "INCR\n") || process.SkippedCount < 12000 ||
			len(process.Verifiers) != expectedVerifierCount || process.CheckpointTime.IsZero() != (expectedVerifierCount == 1) {
			t.Errorf("the replay gives %+v and prints %q, expected the race and %d verifiers", process, printed, expectedVerifierCount)
		}
	}
	trace, _ := os.ReadFile(tracePath)
	verdict, err := tracecheck.CheckPartialTrace(nil, bytes.NewReader(trace), strings.NewReader(cluster.RequireSuccess("edges", "race", "--json")))
	if err != nil || verdict.ViolationCount > 0 || verdict.DirectCount == 0 {
		t.Errorf("the trace has the verdict %+v, and the error %v", verdict, err)
	}
}

func TestReplayFromFailureWithAndWithoutCheckpoints(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "[replay]\ncheckpoint_interval = \"0s\"")
	bystander := recordRace(t, cluster, func([]*daemon) {})
	requireReplayOfRace(t, cluster, 1)
	bystander.stop()
	cluster.RequireSuccess("checkpoint", "race", "--interval", "1000")
	requireReplayOfRace(t, cluster, 2)
	text := cluster.RunCommand("replay", "race", "--from", "failure-4s", "-p", "loser").Stderr
	expected := []string{"a VLAN is missing", "before the failure of loser", "compared by reprise checkpoint on ", ", then by this command"}
	if slices.ContainsFunc(expected, func(part string) bool { return !strings.Contains(text, part) }) {
		t.Errorf("the standard error lacks one of %q:\n%s", expected, text)
	}
}

func TestReplayFromFailureOfAShortRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for _, status := range []string{"0", "3"} {
		cluster.RunCommand("record", "--required", "--run", "exit"+status, "--", "sh", "-c", "echo first | cat; exit "+status)
	}
	requireResult := func(exitStatus int, output, message string, arguments ...string) {
		t.Helper()
		result := cluster.RunCommand(append([]string{"replay"}, arguments...)...)
		if result.ExitStatus != exitStatus || result.Stdout != output || !strings.Contains(result.Stderr, message) {
			t.Errorf("replay %q gives %+v, expected the status %d, %q and %q", arguments, result, exitStatus, output, message)
		}
	}
	requireResult(0, "first\n", "exited with 3", "exit3", "--from", "Failure-1h")
	requireResult(2, "", "no script has failed", "exit0", "--from", "failure")
	requireResult(2, "", `expected "failure" or`, "exit3", "--from", "failure+1m")
	requireResult(2, "", "--until excludes", "exit3", "--from", "failure", "--until", "sh:1")
}

// The memory of the last checkpoint before the cut lacks the stack, so its process crashes at once.
func TestReplayFromFailureIsRepeatedWithoutABadCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "[replay]\ncheckpoint_interval = \"0s\"")
	recordRace(t, cluster, func([]*daemon) {}).stop()
	cluster.RequireSuccess("checkpoint", "race", "--interval", "1000", "-p", "loser")
	client, err := quorum.DialCluster(cluster.LoadConfig(), config.ClientName)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	opened, err := recording.NewCatalog(recording.Options{Client: client, CacheDirectory: t.TempDir()}).OpenRecording(t.Context(), "race")
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	loser := slices.IndexFunc(opened.ListProcesses(), func(process event.Process) bool { return process.Name == "loser" })
	script, version := opened.ListProcesses()[loser].Script, replay.GetCheckpointVersion()
	entries := opened.ListCheckpoints(script, version)
	last := entries[len(entries)-1]
	content, readErr := opened.ReadCheckpoint(t.Context(), script, version, last)
	saved, err := checkpoint.Decode(content)
	if err = errors.Join(readErr, err); err != nil {
		t.Fatal(err)
	}
	process := saved.Processes[0]
	process.Chunks = slices.DeleteFunc(process.Chunks, func(chunk checkpoint.Chunk) bool { return chunk.Address >= process.Layout.StackStart })
	last.Time++
	if err := opened.SaveCheckpoint(t.Context(), script, version, last, saved.Encode()); err != nil {
		t.Fatal(err)
	}
	result := cluster.RunCommand("replay", "race", "--from", "failure-4s", "-p", "loser")
	if result.ExitStatus != 0 || !strings.Contains(result.Stderr, "is repeated without them") || strings.Count(result.Stderr, "a VLAN is missing") != 1 {
		t.Errorf("the replay gives %+v, expected a second attempt that shows the failure once", result)
	}
}

// With the argument "gap" the child halts at a sendfile. The parent then works, and fails after an idle second.
const parentScript = `
import os, sys, time
null = os.open(os.devnull, os.O_WRONLY)
if os.fork() == 0:
    if sys.argv[1] == "gap": os.sendfile(1, os.open("/proc/version", os.O_RDONLY), 0, 1)
    os._exit(0)
os.wait()
for _ in range(4000): os.write(null, b"x")
for _ in range(10): time.sleep(0.1); os.write(null, b"x")
sys.exit(1)
`

func TestCheckpointAfterTheGapOfAChildIsReported(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "[replay]\ncheckpoint_interval = \"0s\"")
	for run, expected := range map[string]bool{"gap": true, "plain": false} {
		cluster.RunCommand("record", "--required", "--run", run, "--", "/usr/bin/python3", "-I", "-S", "-c", parentScript, run)
		for _, interval := range []string{"1500", "100"} { // the second continues from the checkpoint of the first
			cluster.RunCommand("checkpoint", run, "--interval", interval)
			arguments := []string{"replay", run, "--from", "failure-200ms", "--json"}
			if expected {
				arguments = append(arguments, testcluster.AllowPartial)
			}
			output := cluster.RunCommand(arguments...).Stdout
			summary := testcluster.DecodeJSONLines[report.Summary](t, output)[0]
			script, answered := summary.Processes[0], summary.AnsweredProcesses
			if len(answered) > 1 || len(answered) == 1 && answered[0].Process != script.Process+"/1" {
				t.Errorf("run %s has the summary %s, expected that at most the child did not run", run, output)
			}
			if script.CheckpointTime.IsZero() || script.SkipsGap != expected {
				t.Errorf("run %s has the summary %s, expected a checkpoint and skips_gap %t", run, output, expected)
			}
		}
	}
}

func TestReplayFromFailureOfNoScriptIsNotReproduced(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	for _, script := range [][2]string{{"early", "true"}, {"failed", "sleep 0.2; exit 1"}, {"pause", "sleep 1.5"}, {"late", "true"}} {
		cluster.RunCommand("record", "--required", "--run", "apart", "--name", script[0], "--", "sh", "-c", script[1])
	}
	for name, expectedStatus := range map[string]int{"early": 2, "failed": 0, "late": 2} {
		result := cluster.RunCommand("replay", "apart", "--from", "failure-10ms", "-p", name)
		if result.ExitStatus != expectedStatus || strings.Contains(result.Stderr, "no selected script ran") != (expectedStatus == 2) {
			t.Errorf("the replay of %s gives %+v, expected the status %d", name, result, expectedStatus)
		}
	}
}
