package explain

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/experiment"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay/counterfactual"
)

// newDividedExplainer returns an explainer whose index has short periods, and whose search has two near steps.
func newDividedExplainer(t *testing.T, log *eventtest.Log) *Explainer {
	t.Helper()
	engine := newTestExplainer(t, log).Engine
	periods := causal.PeriodOptions{Step: 20 * time.Millisecond, Margin: 10 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1}
	index := inspecttest.RequireValue(causal.Open(t.Context(), passingByDefault{log}, causal.Options{Periods: periods}))
	t.Cleanup(func() { _ = index.Close() })
	if index.CountPeriods() < 10 {
		t.Fatalf("the index has %d periods, expected at least 10", index.CountPeriods())
	}
	explainer := New(inspect.NewAnalyzer(engine, index))
	explainer.reaches = []graph.Reach{{ObservationCount: 1, PeriodCount: 3, AccessCount: 1000},
		{ObservationCount: 8, PeriodCount: 6, AccessCount: 1000}, {PeriodCount: 1000, AccessCount: 100_000}}
	return explainer
}

// addBusyRounds makes each client overwrite and read one common key, roundCount times.
func addBusyRounds(roundCount int, clients ...inspecttest.Client) {
	for round := range roundCount {
		value := ""
		for _, client := range clients {
			value = fmt.Sprint(client.Name, round)
			client.WriteKey("busy", value)
		}
		for _, client := range clients {
			client.ReadKey("busy", value)
		}
		for _, client := range clients {
			client.WriteKey(fmt.Sprint("own/", client.Name), value)
		}
	}
}

// passWithValue lets a trial pass if it gives the script value.
func passWithValue(explainer *Explainer, value string) {
	explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
		return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
			if slices.ContainsFunc(trial.Streams, func(change counterfactual.StreamChange) bool {
				return bytes.Contains(change.New, []byte(value))
			}) {
				return counterfactual.Result{HasExited: true, AppliedCount: 1}
			}
			return counterfactual.Result{HasExited: true, ExitCode: 1, Stderr: []byte("audit failed"), AppliedCount: 1}
		})
	}
}

func TestSearchWidensUntilItConfirmsARace(t *testing.T) {
	for name, test := range map[string]struct {
		// idleCount is the number of rounds between the race and the read of its result, and laterCount that of the later reads.
		idleCount, laterCount int
		expectedSteps         string
	}{
		"the last read":   {0, 0, "2"},
		"an earlier read": {0, 3, "1 2"},
		"an old race":     {50, 0, "1 1 4"},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
			c, d := inspecttest.AddClient(log, "c"), inspecttest.AddClient(log, "d")
			addBusyRounds(30, b, c, d)
			a.WriteKey("owner", "from-a")
			b.WriteKey("owner", "from-b")
			addBusyRounds(test.idleCount, c, d)
			a.ReadKey("owner", "from-b")
			for index := range test.laterCount {
				a.ReadKey(fmt.Sprint("port/", index), "")
			}
			a.WritePayload(2, "audit failed\n").ExitProcess(1)
			explainer := newDividedExplainer(t, log)
			passWithValue(explainer, "from-a")
			var processCounts []string
			explainer.OnProgress = func(stage string) {
				if rest, isRead := strings.CutPrefix(stage, "reading the requests of "); isRead {
					processCounts = append(processCounts, strings.Fields(rest)[0])
				}
			}
			requireStatements(t, explainer, `cause: overwritten write \(confirmed\) b overwrote a's owner`, "busy")
			inspecttest.RequireLines(t, []string{strings.Join(processCounts, " ")}, test.expectedSteps)
		})
	}
}

func TestSearchWidensOnlyForALockHolderOutsideItsWindow(t *testing.T) {
	const update, message = "UPDATE sites SET state = 'c' WHERE id = 1", "canceling statement due to lock timeout"
	// Only the widest step reads the script busy, which changed an earlier input.
	for lockSecond, isBusyScriptRead := range map[float64]bool{1.99: false, 0.1: true} {
		log := eventtest.NewLog()
		a, b, c := addScript(log, "a"), addScript(log, "b"), addScript(log, "c")
		a.setSecond(0).connectPostgres()
		c.setSecond(0).connectPostgres()
		b.setSecond(0).connectPostgres().runStatement("BEGIN", "BEGIN", "T")
		for round := range 110 {
			switch second := float64(round) / 50; round {
			case 10:
				a.setSecond(second).runStatement("SELECT name FROM ports WHERE id = 2", "SELECT 1", "I", "up")
			case 20:
				busy := addScript(log, "busy").setSecond(second).connectPostgres()
				busy.runStatement("UPDATE ports SET name = 'down' WHERE id = 2", "UPDATE 1", "I").ExitProcess(0)
			default:
				c.setSecond(second).runStatement("SELECT name FROM routes WHERE id = 3", "SELECT 1", "I", "up")
			}
		}
		b.setSecond(lockSecond).runStatement(update, "UPDATE 1", "T")
		a.exchangeBytes(2, 2.02, encodePostgresMessage("Q", update+"\x00"),
			encodePostgresMessage("E", "SERROR\x00C55P03\x00M"+message+"\x00\x00")+encodePostgresMessage("Z", "I"))
		a.WritePayload(2, message+"\n").ExitProcess(1)
		b.setSecond(2.04).runStatement("COMMIT", "COMMIT", "I")
		explainer := newDividedExplainer(t, log)
		explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner {
			return trialFunction(func(trial *counterfactual.Trial) counterfactual.Result {
				if len(trial.Streams) > 0 && bytes.Contains(trial.Streams[0].Old, []byte(message)) {
					return counterfactual.Result{HasExited: true, AppliedCount: 1}
				}
				return counterfactual.Result{HasExited: true, ExitCode: 1, Stderr: []byte(message)}
			})
		}
		var stages []string
		explainer.OnProgress = func(stage string) { stages = append(stages, stage) }
		requireStatements(t, explainer, "cause: lock wait .* b held the lock of fleet.sites:id=1", "")
		if slices.Contains(stages, "reading the requests of 4 processes") != isBusyScriptRead {
			t.Errorf("the stages for a lock of second %v are %q", lockSecond, stages)
		}
	}
}

// stalledRunner finishes no trial.
type stalledRunner struct{}

func (stalledRunner) RunTrial(ctx context.Context, _ *counterfactual.Trial) (*counterfactual.Result, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (stalledRunner) Close() error { return nil }

func TestSuspectThatTheTimeoutLeftUntestedIsNoCause(t *testing.T) {
	for name, message := range map[string]string{"unnamed": "audit failed\n", "named": "wrong owner\n"} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
			addBusyRounds(3, a, b)
			a.WriteKey("owner", "from-a")
			b.WriteKey("owner", "from-b")
			a.ReadKey("owner", "from-b")
			a.WritePayload(2, message).ExitProcess(1)
			explainer := newTestExplainer(t, log)
			explainer.ExperimentTimeout = time.Millisecond
			explainer.Tools.NewTrialRunner = func(*inspect.Analyzer) experiment.TrialRunner { return stalledRunner{} }
			requireStatements(t, explainer, `Cause: not identified .* Also seen \(overwritten write\): b overwrote a's owner.* `+
				`A longer --experiment-timeout may test it`, "(Probable|Possible) cause")
			list := inspecttest.RequireValue(explainer.ListRaces(t.Context(), nil, 1))
			if len(list.Races) != 1 || list.Races[0].Key != "owner" || list.Races[0].Relevance != RelevanceFailedScript || len(list.Caveats) != 1 {
				t.Errorf("the races are %+v, expected one of a failed script and a caveat on the timeout", list)
			}
		})
	}
}

func TestUnlinkedRaceOfOtherScriptsIsNoCause(t *testing.T) {
	log := eventtest.NewLog()
	a, b, relay := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "relay")
	sink := inspecttest.AddClient(log, "sink")
	sink.ListenSocket(5, "10.0.0.1:80")
	relay.ConnectSocket(4, "10.0.0.1:5000", "10.0.0.1:80")
	sink.AcceptConnection(5, 4, "10.0.0.1:80", "10.0.0.1:5000")
	addLostUpdate(a, b, "vlan/12")
	relay.ReadKey("vlan/12", "from-b")
	relay.SendPayload(4, "report")
	sink.ReceivePayload(4, "report")
	sink.ReadKey("mode", "")
	sink.ExitProcess(1)
	requireStatements(t, newTestExplainer(t, log), `Also seen \(lost update\): b overwrote a's vlan/12`, "cause: lost update")
}

// One thread of the relay waits for a message, which arrives only after another thread has answered the failing script.
func TestLaterMessageToABlockedThreadIsNoAncestor(t *testing.T) {
	log := eventtest.NewLog()
	late, failing := log.AddScript("late", "10.0.0.1"), log.AddScript("failing", "10.0.0.1")
	relay := log.AddScript("relay", "10.0.0.2").ListenSocket(3, "10.0.0.2:80")
	late.ConnectSocket(4, "10.0.0.1:5000", "10.0.0.2:80")
	relay.AcceptConnection(3, 4, "10.0.0.2:80", "10.0.0.1:5000")
	connected := late.GetLastAccess()
	failing.ConnectSocket(4, "10.0.0.1:5001", "10.0.0.2:80")
	relay.AcceptConnection(3, 5, "10.0.0.2:80", "10.0.0.1:5001")
	relay.SetThread(1).EnterAccess(unix.SYS_READ, nil, 4, 0, 100)
	blocked := relay.GetLastAccess()
	relay.SetThread(0).SendPayload(5, "answer")
	failing.ReceivePayload(4, "answer").ExitProcess(1)
	late.SendPayload(4, "later")
	relay.AppendEvent(event.Event{Kind: event.KindExit, Call: unix.SYS_READ, Thread: 1, Access: blocked, Result: 5,
		Buffers: event.Buffers{}.Append(event.RolePayload, []byte("later"))})
	explainer := newTestExplainer(t, log)
	failure := inspecttest.RequireValue(explainer.ReadFailure(t.Context(), explainer.ListFailures()[0]))
	ancestors := inspecttest.RequireValue(explainer.ListAncestors(failure))
	if !slices.ContainsFunc(ancestors, func(found *graph.Ancestor) bool { return found.ID.Process == 2 }) ||
		slices.ContainsFunc(ancestors, func(found *graph.Ancestor) bool { return found.ID.Process == 0 && found.ID.Number > connected }) {
		t.Errorf("the last of %d ancestors is %+v, expected the relay and no send of late", len(ancestors), ancestors[len(ancestors)-1])
	}
}

func TestRacesWidenUntilTheListIsFull(t *testing.T) {
	log := eventtest.NewLog()
	a, b, c := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "c")
	addLostUpdate(a, b, "old")
	addBusyRounds(40, c)
	addLostUpdate(a, b, "recent")
	b.ExitProcess(1)
	for limit, expected := range map[int]string{1: "recent; 1 caveats", 2: "old recent; 0 caveats"} {
		list := inspecttest.RequireValue(newDividedExplainer(t, log).ListRaces(t.Context(), nil, limit))
		var keys []string
		for _, race := range list.Races {
			keys = append(keys, race.Key)
		}
		slices.Sort(keys)
		inspecttest.RequireLines(t, []string{fmt.Sprintf("%s; %d caveats", strings.Join(keys, " "), len(list.Caveats))}, expected)
	}
}
