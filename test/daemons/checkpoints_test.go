// Package daemons_test replays scripts from their checkpoints, through the commands.
package daemons_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise/internal/admin/cluster"
	"reprise/internal/fleet/testcluster"
)

// The daemon answers each line. Its threads wait in each way that a checkpoint has to restore, a worker process does the same work,
// and the answer depends on all that came before: on a hooked library's random bytes, and on any signal or child that it has seen.
const daemonScript = `
import hashlib, os, queue, select, signal, ssl, sys, threading, time
state, observations = hashlib.sha256(), []
requests, replies = os.pipe(), os.pipe()
is_worker = sys.argv[1] == "worker" and os.fork() == 0
signal.signal(signal.SIGCHLD, lambda *_: observations.append("SIGCHLD"))
signal.signal(signal.SIGUSR1, lambda *_: state.update(b"signal"))
output, null, jobs, results, wake = os.dup(1), os.open(os.devnull, os.O_WRONLY), queue.Queue(), queue.Queue(), os.pipe()
if sys.argv[1] == "high": output = os.dup2(output, 100)
def compute():
    while True: results.put(sum(index / 7 for index in range(jobs.get())))
def forward():
    while select.select([wake[0]], [], []): jobs.put(len(os.read(wake[0], 1)) * 2000)
for target in compute, forward: threading.Thread(target=target, daemon=True).start()
def list_children():
    return "".join(open(f"/proc/self/task/{task}/children").read() for task in os.listdir("/proc/self/task")).split()
children = list_children()
def serve(command):
    for _ in range(640 if command == b"flood" else 200):
        os.write(null, bytes(65536) if command == b"flood" else b"x")
    os.write(wake[1], b"x")
    signal.raise_signal(signal.SIGUSR1)
    state.update(ssl.RAND_bytes(8) + repr(results.get()).encode() + bytes(bytearray(1 << 20)[:1]))
    if list_children() != children: observations.append("child")
    return state.hexdigest()[:16].encode()
while command := (os.read(requests[0], 16) if is_worker else sys.stdin.buffer.readline().strip()):
    if children: os.write(requests[1], command)
    if command == b"quit": break
    if is_worker:
        os.write(replies[1], serve(command) + " ".join(observations).encode())
    else:
        answer = serve(command) + (os.read(replies[0], 99) if children else b"")
        os.write(output, b"%s %s\n" % (answer, " ".join(observations).encode()))
`

const memoryNotice = "a checkpoint with the whole memory of "

type daemon struct {
	t       *testing.T
	cluster *testcluster.Cluster
	command *exec.Cmd
	input   io.Writer
	lines   *bufio.Scanner
	answers []string
}

func startDaemon(t *testing.T, mode, agentSettings string) *daemon {
	return startScript(t, daemonScript, mode, agentSettings)
}

func startScript(t *testing.T, script, mode, agentSettings string) *daemon {
	started := testcluster.Start(t, "[agent]\nring_quota = \"32MiB\"\n"+agentSettings)
	command := started.NewCommand("record", "--required", "--run", "poller", "--name", "poller", "--", "/usr/bin/python3", "-I", "-S", "-c", script, mode)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	return &daemon{t: t, cluster: started, command: command, input: input, lines: bufio.NewScanner(output)}
}

func (d *daemon) sendRequests(request string, count int) {
	d.t.Helper()
	for range count {
		if _, err := fmt.Fprintln(d.input, request); err != nil || !d.lines.Scan() {
			d.t.Fatalf("the daemon did not answer %q: %v", request, errors.Join(err, d.lines.Err()))
		}
		if d.answers = append(d.answers, d.lines.Text()+"\n"); strings.Contains(d.lines.Text(), "SIGCHLD") || strings.Contains(d.lines.Text(), "child") {
			d.t.Fatalf("the daemon observed its checkpoint: %q", d.lines.Text())
		}
	}
}

func (d *daemon) stop() {
	d.t.Helper()
	_, err := fmt.Fprintln(d.input, "quit")
	if err = errors.Join(err, d.command.Wait()); err != nil {
		d.t.Fatal(err)
	}
}

func (d *daemon) hasMetric(line string) bool { return d.hasNodeMetric("agent", line) }

func (d *daemon) hasNodeMetric(nodeName, line string) bool {
	d.t.Helper()
	request, err := http.NewRequestWithContext(d.t.Context(), http.MethodGet, "http://"+d.cluster.GetNode(nodeName).MetricsAddress+"/metrics", nil)
	if err != nil {
		d.t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		d.t.Fatal(err)
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return strings.Contains(string(content), "\n"+line+"\n")
}

// requireReplay checks that the replay prints from minCount to maxCount of the last answers.
// It returns the standard error.
func (d *daemon) requireReplay(run, from string, exitStatus, minCount, maxCount int, flags ...string) string {
	d.t.Helper()
	directory := d.t.TempDir()
	arguments := []string{"replay", run, "--from", from, "--output-directory", directory}
	result := d.cluster.RunCommand(append(arguments, flags...)...)
	content, _ := os.ReadFile(filepath.Join(directory, "poller.stdout"))
	count := strings.Count(string(content), "\n")
	if result.ExitStatus != exitStatus || count < minCount || count > maxCount || string(content) != strings.Join(d.answers[len(d.answers)-count:], "") {
		d.t.Fatalf("replay --from %s: %+v with the output %q, expected the status %d and %d to %d of %q", from, result, content, exitStatus, minCount, maxCount, d.answers)
	}
	return result.Stderr
}

func (d *daemon) causeOverflow() {
	d.sendRequests("work", 2)
	resumeAgent := d.cluster.PauseNode("agent")
	d.sendRequests("flood", 1)
	resumeAgent()
}

func TestReplayStartsAtTheCheckpointOfATrailingReplay(t *testing.T) {
	t.Parallel()
	d := startDaemon(t, "worker", "")
	d.sendRequests("work", 40)
	d.cluster.RequireSuccess("seal", "poller")
	d.cluster.RequireSuccess("checkpoint", "poller", "--interval", "1000")
	d.sendRequests("work", 2)
	d.stop()
	d.requireReplay("poller", "now", 0, 3, 30)
	d.requireReplay("poller", "2001-01-01", 0, 42, 42)
	if result := d.cluster.RunCommand("replay", "poller", "--from", "now", "--until", "poller:5"); result.ExitStatus != 2 {
		t.Errorf("--until before the checkpoint: %+v, expected the status 2", result)
	}
}

func TestReplayStartsAtTheCheckpointAfterAGap(t *testing.T) {
	t.Parallel()
	for mode, processCount := range map[string]int{"single": 1, "worker": 2} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			d := startDaemon(t, mode, `max_checkpoint_delay = "1s"`)
			d.causeOverflow()
			gapCount := len(d.answers)
			testcluster.WaitUntil(t, "each process has a checkpoint", func() bool {
				d.sendRequests("work", 1)
				time.Sleep(100 * time.Millisecond)
				return d.hasMetric(fmt.Sprintf("reprise_agent_checkpoints_total %d", processCount))
			})
			d.sendRequests("work", 12)
			d.stop()
			if result := d.cluster.RunCommand("replay", "poller"); result.ExitStatus != 3 {
				t.Errorf("a replay from the start: %+v, expected the status 3", result)
			}
			d.requireReplay("poller", "now", 0, 12, len(d.answers)-gapCount)
			exportPath := filepath.Join(t.TempDir(), "poller.reprise")
			notice := memoryNotice + map[string]string{"single": "poller;", "worker": "poller, poller/1;"}[mode]
			if result := d.cluster.RunCommand("export", "poller", "-o", exportPath); result.ExitStatus != 0 || !strings.Contains(result.Stderr, notice) {
				t.Fatalf("export: %+v, expected the notice %q", result, notice)
			}
			d.requireReplay(exportPath, "now", 0, 12, len(d.answers)-gapCount)
			d.cluster.RequireSuccess("checkpoint", "poller", "--interval", "500")
			d.requireReplay("poller", "now", 0, 1, 6)
		})
	}
}

func TestForkThatWouldExceedTheDelayIsNotRequested(t *testing.T) {
	t.Parallel()
	d := startDaemon(t, "single", `max_checkpoint_delay = "1us"`)
	d.causeOverflow()
	testcluster.WaitUntil(t, "the agent has logged the reason", func() bool {
		d.sendRequests("work", 1)
		content, _ := os.ReadFile(cluster.GetLogPath(d.cluster.Home, "agent"))
		return strings.Contains(string(content), "agent.max_checkpoint_delay is 1µs")
	})
	d.stop()
	if result := d.cluster.RunCommand("replay", "poller", "--from", "now"); result.ExitStatus != 3 || !strings.Contains(result.Stderr, "no checkpoint precedes") {
		t.Errorf("replay: %+v, expected the status 3 without a checkpoint", result)
	}
	if result := d.cluster.RunCommand("export", "poller", "-o", os.DevNull); result.ExitStatus != 0 || strings.Contains(result.Stderr, memoryNotice) {
		t.Errorf("export: %+v, expected no notice of a checkpoint", result)
	}
}

func TestOutputThroughHighDescriptorFollowsCheckpoint(t *testing.T) {
	t.Parallel()
	d := startDaemon(t, "high", `max_checkpoint_delay = "1s"`)
	d.causeOverflow()
	testcluster.WaitUntil(t, "the process has a checkpoint", func() bool {
		d.sendRequests("work", 1)
		time.Sleep(100 * time.Millisecond)
		return d.hasMetric("reprise_agent_checkpoints_total 1")
	})
	d.sendRequests("work", 12)
	d.stop()
	d.requireReplay("poller", "now", 0, 12, len(d.answers))
}
