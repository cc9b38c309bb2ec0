package triage

import (
	"context"
	"crypto/rand"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/model/masking"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/testbed/knownissue"
	"reprise/testbed/require"
)

var fatalRules = Rules{{Script: "worker", Output: regexp.MustCompile(`^FATAL`)}}

func TestScriptThatWasKilledWithAnUnknownStatusHasFailed(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	script := addScript(eventtest.NewLog(), "run", "poll").WritePayload(unix.Stderr, "error: no prompt\n")
	f.saveScripts(script.EndProcess(event.UnknownStatus))
	requireMessages(t, f.describeRun("run", nil), "error: no prompt")
	if groups := f.listGroups(); len(groups) != 1 || groups[0].Status != "killed by an unknown signal" {
		t.Errorf("the groups are %+v, expected one of a killed script", groups)
	}
}

// saveScriptWithStep saves a script whose sudo runs a step that fails with text.
func (f *fixture) saveScriptWithStep(name, text string, exitCode int) {
	log := eventtest.NewLog()
	script := addScript(log, name, name)
	launcher := script.ForkChild().AddInput(event.CallUnrecordedExec, 0, nil)
	step := addScript(log, name, name+".job").WritePayload(unix.Stderr, text+"\n").ExitProcess(1)
	step.Script.Caller, step.Script.ParentPID = script.Script.ID, launcher.PID
	script.WaitChild(launcher.EndProcess(1 << 8)).ExitProcess(exitCode)
	f.SaveStream(name, recordingtest.NewStream("script", script, launcher))
	f.saveScripts(step)
}

func TestOutputOfAStepIsThatOfItsScript(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.saveScriptWithStep("nightly", "error: denied", 1)
	requireMessages(t, f.describeRun("nightly", nil), "error: denied")
	f.saveScriptWithStep("worker", "FATAL: denied", 0)
	failures := f.describeRun("worker", fatalRules)
	if requireMessages(t, failures, "FATAL: denied"); failures[0].Script != "worker" {
		t.Errorf("the match is one of %q, expected worker", failures[0].Script)
	}
}

func TestFollowedRunIsSearchedAndListed(t *testing.T) {
	t.Parallel()
	f, log := startFixture(t), eventtest.NewLog()
	const secret = "Zx81kQm4Tt7bVw29"
	worker := addScript(log, "run", "worker")
	for range 1000 {
		var filler strings.Builder
		for range 40 {
			filler.WriteString(rand.Text())
		}
		worker.WritePayload(unix.Stderr, filler.String()+"\n")
	}
	f.saveScripts(worker.WritePayload(unix.Stderr, "FATAL: refused "+secret+"\n").ExitProcess(0),
		addScript(log, "run", "login", "login", "--password", secret).WritePayload(unix.Stderr, "error: x\n").ExitProcess(1))
	require.NoError(t, f.Client.PutDerived(t.Context(), "run", "window1/0", quorum.NewBytesContent([]byte("x"))))
	if isSmall(f.getRun("run")) {
		t.Fatal("the run is small")
	}
	scripts, err := f.catalog.NewScriptLister().ListScripts(t.Context(), f.getRun("run"))
	if err != nil || len(scripts) != 2 {
		t.Fatalf("the run has %d scripts and the error %v, expected 2", len(scripts), err)
	}
	observeRuns := f.startMonitor(fatalRules, func(ctx context.Context, request Request) ([]error, error) {
		return DescribeRuns(ctx, f.catalog, fatalRules, request)
	})
	f.WaitUntil("two complete failures", func() bool {
		observeRuns()
		failures := listSavedFailures(f.getRun("run"))
		return len(failures) == 2 && !failures[0].isPending && !failures[1].isPending
	})
	requireMessages(t, listSavedFailures(f.getRun("run")), "FATAL: refused ***", "error: x")
	if groups := f.listGroups(); len(groups) != 2 {
		t.Errorf("the groups are %+v, expected 2", groups)
	}
}

// It is not parallel, since the patterns are those of the process.
func TestSavedMessageIsMaskedWithLaterPatternsAndScripts(t *testing.T) {
	f, log := startFixture(t), eventtest.NewLog()
	license, key := "bwk_"+strings.Repeat("0123456789abcdef", 40), "Zx81kQm4Tt7bVw29"
	f.saveScripts(addScript(log, "run", "push").WritePayload(unix.Stderr, "error: "+key+" "+license+"\n").ExitProcess(1))
	if message := f.describeRun("run", nil)[0].Message; !strings.Contains(message, key+" bwk_") {
		t.Fatalf("the saved message is %q, expected both secrets", message)
	}
	f.saveScripts(addScript(log, "run", "login", "login", "--password", key).ExitProcess(0))
	if message := f.listGroups()[0].Message; !strings.HasPrefix(message, "error: *** bwk_") {
		t.Errorf("the message is %q, expected the first secret to be masked", message)
	}
	require.NoError(t, masking.SetCustomPatterns([]string{`bwk_[0-9a-f]{640}`})) // the saved message is cut within it
	defer func() { require.NoError(t, masking.SetCustomPatterns(nil)) }()
	group := f.listGroups()[0]
	if requireMessages(t, group.Failures, "error: *** ***..."); group.Message != "error: *** ***..." {
		t.Errorf("the message of the group is %q, expected both secrets to be masked", group.Message)
	}
	require.NoError(t, f.reportGroup(newTestReporter(f.webhookURL), group.ID))
	if report := f.listReports()[0]; strings.Contains(report.Message+report.Text, "bwk_") {
		t.Errorf("the report is %+v, expected no secret", report)
	}
}

func TestWorkerThatRepeatsItsErrorReopensItsGroup(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	worker := addScript(eventtest.NewLog(), "run", "worker").WritePayload(unix.Stderr, "FATAL: denied\n")
	stream := recordingtest.NewStream("stream", worker)
	f.SaveStream("run", stream)
	first := f.describeRun("run", fatalRules)[0]
	resolved := getRecordName(resolvedKind, first.Time)
	require.NoError(t, f.Client.PutRecord(t.Context(), recording.FailureGroupPrefix+first.Group, resolved, nil))
	if f.describeRun("run", fatalRules); f.listGroups()[0].State != StateResolved {
		t.Fatal("a second search of the same line has reopened its group")
	}
	savedCount := len(worker.Events)
	worker.WritePayload(unix.Stderr, "FATAL: denied\n").WritePayload(unix.Stderr, "FATAL: denied\n")
	f.SaveStream("run", stream.AddEvents(worker, savedCount, len(worker.Events), 100))
	f.describeRun("run", fatalRules)
	group := f.listGroups()[0]
	if group.State != StateReopened || group.Count != 1 || group.Failures[0].Access != first.Access ||
		!matchesFilter(&group.Failures[0], &recording.Filter{Since: first.Time.Add(1)}) {
		t.Errorf("the group is %+v, expected a reopened one with the first match and a later time", group)
	}
}

func TestRulesSearchLogsOfAnyName(t *testing.T) {
	t.Parallel()
	f, worker := startFixture(t), addScript(eventtest.NewLog(), "run", "worker")
	for index, path := range []string{"/srv/log/worker", "/srv/worker.err", "/srv/error_log", "/srv/catalog.db"} {
		worker.OpenFile(3, path, unix.O_WRONLY).WritePayload(3, "FATAL: "+"abcd"[index:][:1]+"\n").CloseDescriptor(3)
	}
	f.saveScripts(worker.OpenFile(3, "/srv/x", unix.O_WRONLY|unix.O_APPEND).WritePayload(3, "FATAL: e\n").ExitProcess(0))
	requireMessages(t, f.describeRun("run", fatalRules), "FATAL: a", "FATAL: b", "FATAL: c", "FATAL: e")
}

func TestLostHostIsListedBesideOtherScriptsOfARunThatGoesOn(t *testing.T) {
	t.Parallel()
	f, log := startFixture(t), eventtest.NewLog()
	running, lost := addScript(log, "run", "running"), addScript(log, "run", "lost")
	f.saveScripts(lost, addScript(log, "run", "failed").ExitProcess(1))
	f.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		f.StopStore(index)
		f.AgeFiles(index, "objects-*/*", time.Hour)
		f.StartStore(index)
	}
	f.WaitUntilCaughtUp()
	f.saveScripts(running)
	run, status := f.getRun("run"), recording.RunStatus{Summary: recording.Summary{HasLostHost: true}}
	failures, err := newReader(f.catalog).listStoredFailures(t.Context(), t.Context(), &status, run)
	require.NoError(t, err)
	isLost := func(failure Failure) bool { return failure.Script == "lost" && failure.Status == statusLostHost }
	if !slices.ContainsFunc(failures, isLost) {
		t.Errorf("the failures are %+v, expected the lost host", failures)
	}
}

func TestStoreWithoutRulesLeavesItsRunsToAnother(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.saveScripts(addScript(eventtest.NewLog(), "run", "worker").WritePayload(unix.Stderr, "FATAL: x\n").ExitProcess(0))
	for _, rules := range []Rules{nil, fatalRules} {
		monitor := NewMonitor(t.Context(), MonitorOptions{
			Catalog: f.catalog, Reporter: newTestReporter(""), Rules: rules,
			DescribeRuns: func(ctx context.Context, request Request) ([]error, error) {
				return DescribeRuns(ctx, f.catalog, rules, request)
			},
		})
		monitor.ObserveRun(t.Context(), f.getRun("run"), rules == nil)
		monitor.Wait()
	}
	var err error
	if len(listSavedFailures(f.getRun("run"))) == 0 {
		err = errors.New("no store has searched the run")
	}
	knownissue.ExpectFailure(t, "store-without-rules-skips-runs", "no store has searched", err)
}
