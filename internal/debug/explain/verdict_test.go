package explain

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

// trialFunction is a TrialRunner that computes the result of a trial.
type trialFunction func(*counterfactual.Trial) counterfactual.Result

func (f trialFunction) RunTrial(_ context.Context, trial *counterfactual.Trial) (*counterfactual.Result, error) {
	return new(f(trial)), nil
}

func (trialFunction) Close() error { return nil }

func TestOnlyAPassingTrialWithAFailingControlConfirms(t *testing.T) {
	newExit := func(exitCode int, message string) counterfactual.Result {
		return counterfactual.Result{HasExited: true, ExitCode: exitCode, Stderr: []byte(message), AppliedCount: 1}
	}
	recorded, unapplied := newExit(1, "audit failed"), counterfactual.Result{HasExited: true, ExitCode: 1, Stderr: []byte("audit failed")}
	for name, test := range map[string]struct {
		control, changed counterfactual.Result
		expected         string
	}{
		"the change ends the failure":       {recorded, newExit(0, ""), "cause confirmed"},
		"the failure stays":                 {recorded, recorded, "suspect refuted"},
		"the change never arrives":          {recorded, unapplied, "cause consistent"},
		"any change makes the script crash": {recorded, newExit(1, "ValueError: invalid literal"), "cause consistent"},
		"the control passes too":            {newExit(0, ""), newExit(0, ""), "cause consistent"},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
			a.WriteKey("owner", "from-a")
			b.WriteKey("owner", "from-b")
			a.ReadKey("owner", "from-b")
			a.WritePayload(2, "audit failed\n").ExitProcess(1)
			explainer := newTestExplainer(t, log)
			explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
				return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
					if slices.ContainsFunc(trial.Streams, func(change counterfactual.StreamChange) bool { return bytes.Contains(change.New, []byte("from-a")) }) {
						return test.changed
					}
					return test.control
				})
			}
			explanation := inspecttest.RequireValue(explainer.ExplainFailure(t.Context()))
			role, found := "cause", explanation.Cause
			if found == nil || found.Kind == finding.ScriptError {
				role, found = "suspect", explanation.Suspects[0]
			}
			inspecttest.RequireLines(t, []string{string(found.Kind), role + " " + string(found.Confidence)}, string(finding.OverwrittenWrite), test.expected)
		})
	}
}

func TestWhyInventsNoRaceInDeviceTraffic(t *testing.T) {
	t.Run("a device that the script never addressed", func(t *testing.T) {
		log := eventtest.NewLog()
		log.AddScript("push", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:23").SendPayload(3, "set hostname core-1\n").PollDescriptor(3, unix.POLLIN, 0).ExitProcess(1)
		monitor := log.AddScript("monitor", "10.0.0.1")
		monitor.ConnectSocket(3, "10.0.0.1:5002", "10.1.0.1:23").SendPayload(3, "show hostname\n").ReceivePayload(3, "value core-1\n")
		monitor.ConnectSocket(4, "10.0.0.1:5003", "10.1.0.9:23").SendPayload(4, "show hostname\n").ReceivePayload(4, "value edge-9\n").ExitProcess(0)
		if cause := summarizeExplanation(t, log)[0]; !strings.HasPrefix(cause, "unknown_outcome") || !strings.HasSuffix(cause, "took effect anyway.") {
			t.Error(cause)
		}
	})
	t.Run("different interfaces", func(t *testing.T) {
		log := eventtest.NewLog()
		a := log.AddScript("a", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:23")
		b := log.AddScript("b", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5001", "10.1.0.1:23")
		a.SendPayload(3, "show interfaces ge-0/0/1\n").ReceivePayload(3, "mtu 1500\n")
		b.SendPayload(3, "show interfaces ge-0/0/2\n").ReceivePayload(3, "mtu 1500\n")
		a.SendPayload(3, "set interfaces ge-0/0/1 mtu 9000\n").ReceivePayload(3, "ok\n")
		b.SendPayload(3, "set interfaces ge-0/0/2 mtu 9000\n").ReceivePayload(3, "ok\n").WritePayload(2, "ticket file is malformed\n").ExitProcess(1)
		inspecttest.RequireLines(t, summarizeExplanation(t, log)[:1], "no cause")
	})
	t.Run("keys of one store that share a suffix", func(t *testing.T) {
		log := eventtest.NewLog()
		a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
		a.WriteKey("status", "starting")
		b.WriteKey("status", "ready")
		b.WriteKey("job7:status", "ready")
		a.ReadKey("job7:status", "ready")
		a.ExitProcess(1)
		inspecttest.RequireLines(t, summarizeExplanation(t, log)[:1], "no cause")
	})
}

func TestWhyQuotesTheExceptionThatEndedTheScript(t *testing.T) {
	log := eventtest.NewLog()
	inspecttest.AddClient(log, "a").WritePayload(2, "Traceback:\n  File \"a.py\", line 1\nAssertionError: owner is 1\n"+
		"Exception ignored in: <function>\nTraceback:\n  File \"b.py\", line 2\nRuntimeError: no event loop\n").ExitProcess(1)
	inspecttest.RequireLines(t, inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Failure.Output, "AssertionError: owner is 1")
}

func TestWhyBlamesNoIdlePollOfAnotherThread(t *testing.T) {
	log := eventtest.NewLog()
	script := log.AddScript("job", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:23").SendPayload(3, "exit\n")
	script.SetThread(1).PollDescriptor(3, unix.POLLIN, 0).SetThread(0).WritePayload(2, "the MTU is wrong\n").ExitProcess(1)
	inspecttest.RequireLines(t, summarizeExplanation(t, log)[:1], "no cause")
}

func TestRacesLeaveOutAKeyThatALockProtects(t *testing.T) {
	log := eventtest.NewLog()
	previous := ""
	for _, name := range []string{"a", "b"} {
		client := inspecttest.AddClient(log, name)
		client.SendCommand("+OK\r\n", "SET", "mutex", name, "NX", "PX", "9000")
		client.ReadKey("vlans", previous)
		client.WriteKey("vlans", "from-"+name)
		client.SendCommand(":1\r\n", "DEL", "mutex")
		previous = "from-" + name
	}
	if list := inspecttest.RequireValue(newTestExplainer(t, log).ListRaces(t.Context(), nil, 0)); len(list.Races) != 0 || list.ProtectedCount != 1 {
		t.Errorf("the list is %+v, expected only one protected key", list)
	}
}

func FuzzMessage(f *testing.F) {
	f.Add("Traceback:\n  File \"a.py\", line 1\nKeyError: 'k'\nDETAIL\n", "warning\n")
	f.Fuzz(func(t *testing.T, stderr, stdout string) {
		source, failure := &graph.Trace{}, &graph.Failure{}
		for index, stream := range []string{"stderr", "stdout"} {
			for line := range strings.Lines([]string{stderr, stdout}[index]) {
				source.Lines = append(source.Lines, inspect.OutputLine{Stream: stream, Payload: []byte(line), Access: uint64(len(source.Lines) / 2)})
			}
		}
		if New(&inspect.Analyzer{Engine: &inspect.Engine{}}).AddMessage(failure, 0, source.Lines); len(failure.Output) > graph.MaxMessageLineCount {
			t.Errorf("the message has %d lines", len(failure.Output))
		}
	})
}
