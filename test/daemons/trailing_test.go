package daemons_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/internal/replay/report"
)

const trailingSettings = "[replay]\ncheckpoint_interval = \"1s\""

func TestLocalClusterCheckpointsBeforeTheFailure(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, trailingSettings)
	bystander := recordRace(t, cluster, func(scripts []*daemon) {
		testcluster.WaitUntil(t, "both scripts have a checkpoint", func() bool {
			for _, script := range scripts {
				script.sendRequests("work", 1)
			}
			return !scripts[0].hasNodeMetric("store1", "reprise_trailing_checkpoints_total 0") && countCheckpointedScripts(t, cluster) == len(scripts)
		})
	})
	requireReplayOfRace(t, cluster, 2)
	bystander.stop()
	if findings := cluster.RunCommand("doctor").Stdout; strings.Contains(findings, "trailing") {
		t.Errorf("doctor reports a trailing replay:\n%s", findings)
	}
}

func countCheckpointedScripts(t *testing.T, cluster *testcluster.Cluster) (count int) {
	for _, process := range testcluster.DecodeJSONLines[report.Summary](t, cluster.RunCommand("replay", "race", "--from", "now", "--json").Stdout)[0].Processes {
		if !process.CheckpointTime.IsZero() {
			count++
		}
	}
	return count
}

// No replay can pass the sendfile, whose bytes are not recorded.
const haltingScript = `
import os, sys
null = os.open(os.devnull, os.O_WRONLY)
os.sendfile(1, os.open("/proc/version", os.O_RDONLY), 0, 1)
while sys.stdin.readline() != "quit\n":
    for _ in range(4000): os.write(null, os.urandom(16))
    print("done", flush=True)
`

// startTrailingWorker returns the process and a function that reads its log.
func (d *daemon) startTrailingWorker(t *testing.T) (*os.Process, func() string) {
	// Only the worker reads the new interval, so the local cluster does not trail.
	testcluster.RequireOutput(t, d.cluster.NewProgramCommand("sed", "-i", `/checkpoint_interval/s/0s/1s/`, d.cluster.LoadConfig().GetFilePath()))
	log, err := os.Create(filepath.Join(t.TempDir(), "worker.log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	worker := d.cluster.NewCommand("worker", "--listen", "127.0.0.1:0")
	worker.Stderr = log
	if err := worker.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = worker.Process.Kill(), worker.Wait() })
	return worker.Process, func() string {
		content, _ := os.ReadFile(log.Name())
		return string(content)
	}
}

func TestOtherWorkerTakesOverTheTrailingOfAScript(t *testing.T) {
	t.Parallel()
	d := startScript(t, strings.Replace(haltingScript, "os.sendfile", "# ", 1), "",
		"[replay]\ncheckpoint_interval = \"0s\"")
	first, readFirstLog := d.startTrailingWorker(t)
	second, readSecondLog := d.startTrailingWorker(t)
	hasSaved := regexp.MustCompile(`"checkpoint_count":[1-9]`).MatchString
	testcluster.WaitUntil(t, "a worker has saved a checkpoint", func() bool {
		d.sendRequests("work", 1)
		return hasSaved(readFirstLog() + readSecondLog())
	})
	if hasSaved(readSecondLog()) {
		first, readSecondLog = second, readFirstLog
	}
	if err := first.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	earlierSize := len(readSecondLog())
	testcluster.WaitUntil(t, "the other worker has saved one", func() bool {
		d.sendRequests("work", 1)
		return hasSaved(readSecondLog()[earlierSize:])
	})
	d.stop()
}

func TestWorkerReportsATrailingReplayThatHalts(t *testing.T) {
	t.Parallel()
	d := startScript(t, haltingScript, "", "[replay]\ncheckpoint_interval = \"0s\"")
	_, readLog := d.startTrailingWorker(t)
	testcluster.WaitUntil(t, "doctor reports the halt", func() bool {
		d.sendRequests("work", 1)
		return strings.Contains(d.cluster.RunCommand("doctor").Stdout, "in run poller the replay halted at a gap (unsupported_call) at poller:")
	})
	if content := readLog(); !strings.Contains(content, "a trailing replay halted") {
		t.Errorf("the worker's log lacks the halt:\n%s", content)
	}
	d.stop()
}

func TestHaltOfATrailingReplayIsCountedOnce(t *testing.T) {
	t.Parallel()
	d := startScript(t, haltingScript, "", trailingSettings)
	countJobs := func() int {
		content, _ := os.ReadFile(filepath.Join(d.cluster.Home, "logs", "store1.log"))
		return strings.Count(string(content), "run trailed")
	}
	testcluster.WaitUntil(t, "the halt is counted", func() bool {
		d.sendRequests("work", 1)
		return d.hasNodeMetric("store1", "reprise_trailing_halts_total 1")
	})
	jobCount := countJobs()
	testcluster.WaitUntil(t, "two more jobs have ended", func() bool {
		d.sendRequests("work", 1)
		return countJobs() >= jobCount+2
	})
	if !d.hasNodeMetric("store1", "reprise_trailing_halts_total 1") {
		t.Error("the halt is counted again")
	}
	d.stop()
}
