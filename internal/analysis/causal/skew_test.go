package causal_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
	"reprise/testbed/stub"
)

const (
	skewedHostCount = 4
	hostSkew        = 50 * time.Millisecond
)

func startNode(t *testing.T, command *exec.Cmd) {
	t.Helper()
	var log strings.Builder
	command.Stderr = &log
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(command.Process.Signal(os.Interrupt), command.Wait()); err != nil {
			t.Errorf("%s: %v\n%s", command, err, &log)
		}
	})
}

// startSkewedFleet starts three stores, and agents that each have their own time namespace. It
// returns the administrator's home.
func startSkewedFleet(t *testing.T) (*testcluster.Cluster, launcher) {
	t.Helper()
	admin, storeNames := testcluster.New(t), []string{"store1", "store2", "store3"}
	arguments := []string{"cluster", "init"}
	for index, name := range storeNames {
		arguments = append(arguments, fmt.Sprintf("%s=%s:%d", name, config.GetLocalAddress(admin.Home), 17400+index))
	}
	admin.RequireSuccess(arguments...)
	admin.AppendConfig(testcluster.LongAdmissionTimeout)
	issueHome := func(role, name string) *testcluster.Cluster {
		home := testcluster.New(t)
		admin.RequireSuccess("cluster", "issue", role, name, "-o", home.Home)
		return home
	}
	for _, name := range storeNames {
		startNode(t, issueHome("store", name).NewCommand("store", "--name", name))
	}
	var hosts []*testcluster.Cluster
	newCommand := func(script int, arguments ...string) *exec.Cmd {
		host := script % skewedHostCount
		return hosts[host].NewProgramCommand("/usr/bin/python3",
			append([]string{getTestdataPath(t, "enter_host.py"), fmt.Sprint(host), fmt.Sprint(int64(hostSkew)), admin.Binary}, arguments...)...)
	}
	for host := range skewedHostCount {
		hosts = append(hosts, issueHome("agent", fmt.Sprint("host", host)))
		startNode(t, newCommand(host, "agent"))
	}
	for host := range skewedHostCount {
		testcluster.WaitUntil(t, "the agent admits a script", func() bool {
			return newCommand(host, "record", "--required", "--run", "probe", "--", "/bin/true").Run() == nil
		})
	}
	// The agent's samples do not describe the clock of a script in another time namespace.
	mismatched := newCommand(1, "record", "--required", "--run", "probe", "--", "/bin/true")
	mismatched.Env = hosts[0].GetEnvironment()
	if result := testcluster.CaptureResult(t, mismatched); result.ExitStatus == 0 || !strings.Contains(result.Stderr, "time namespace") {
		t.Errorf("a script with the clock of host 1 on host 0: %+v, expected a refusal", result)
	}
	return admin, newCommand
}

// modifySamples returns log with each clock sample changed by modify.
func modifySamples(log event.Log, modify func(host int, isSecondHalf bool, sample *event.ClockSample)) event.Log {
	modified := skewedLog{log, map[string][]event.ClockSample{}}
	for _, process := range log.ListProcesses() {
		if bootID := process.Script.BootID; modified.samples[bootID] == nil {
			samples := slices.Clone(log.ListClockSamples(bootID))
			for index := range samples {
				modify(len(modified.samples), 2*index >= len(samples), &samples[index])
			}
			modified.samples[bootID] = samples
		}
	}
	return modified
}

// The monotonic clocks really differ, and the agents really measure them. A namespace cannot
// change the wall clock, so its skew and step are applied to the recorded samples.
func TestAccuracyWithSkewedClocks(t *testing.T) {
	t.Parallel()
	if output, err := exec.CommandContext(t.Context(), "/usr/bin/python3", getTestdataPath(t, "enter_host.py"), "1", "1", "/bin/true").CombinedOutput(); err != nil {
		t.Skipf("time namespaces are not available: %v: %s", err, output)
	}
	for _, name := range []string{"redis", "device"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var settings infer.Config
			log, truth := recordWithOrderLog(t, stubServices[name], func(server *stub.Server) event.Log {
				admin, newCommand := startSkewedFleet(t)
				settings.Services = []infer.ServiceConfig{{Name: name, Addresses: []string{server.GetAddress()}}}
				log, _ := recordScripts(t, admin, newCommand, "client.py", name, server.GetAddress(), fmt.Sprint(thinkTime.Seconds()))
				return log
			})
			stepped := modifySamples(log, func(host int, isSecondHalf bool, sample *event.ClockSample) {
				if sample.Realtime += int64(host) * int64(hostSkew); isSecondHalf && host%2 == 1 {
					sample.Realtime -= 3 * int64(hostSkew)
				}
			})
			result := scoreConfiguredIndex(t, stepped, truth, settings)
			result.requirePrecision(t)
			if result.wrongTimingCount > 0 {
				t.Errorf("%d timing edges are wrong", result.wrongTimingCount)
			}
			if name == "redis" { // the device has no proven edges
				unmeasured := modifySamples(stepped, func(_ int, _ bool, sample *event.ClockSample) { sample.Reference = "" })
				expected := listProvenEdges(t, log, settings)
				for _, variant := range []event.Log{stepped, unmeasured} {
					if proven := listProvenEdges(t, variant, settings); len(proven) == 0 || !slices.Equal(proven, expected) {
						t.Errorf("%d proven edges differ from the %d of the recorded samples", len(proven), len(expected))
					}
				}
			}
			// The control shows that the skew is large enough to mislead. On a busy machine the error bounds can exceed it.
			ignored := modifySamples(log, func(_ int, _ bool, sample *event.ClockSample) { sample.Offset, sample.ErrorBound = 0, 0 })
			wrongCount := scoreConfiguredIndex(t, ignored, truth, settings).wrongTimingCount
			if t.Logf("without the measured offsets, %d timing edges are wrong", wrongCount); wrongCount == 0 {
				t.Error("the hosts' clocks do not differ")
			}
		})
	}
}

// The hosts booted an hour apart.
func TestConfiguredEdgeIsLikelyInEitherDirection(t *testing.T) {
	s := newScenario()
	p, q := s.addClient("p", "10.0.0.1", storeAddress), s.addClient("q", "10.0.0.2", storeAddress)
	s.SetClockOffset("10.0.0.2", time.Hour, time.Millisecond)
	for _, ends := range [][2]client{{p, q}, {q, p}} {
		s.nameAccess("from", ends[0].Process)
		s.nameAccess("to", ends[1].Process)
		s.config.Edges = []infer.EdgeConfig{{Run: testRun, From: ends[0].FormatLastAccess(), To: ends[1].FormatLastAccess()}}
		if edge := s.findEdge(t, "from", "to"); edge.Confidence != infer.Likely {
			t.Errorf("the edge from %s is a %s, expected likely", ends[0].Name, edge.Confidence)
		}
	}
}
