package triage

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event/eventtest"
	"reprise/testbed/require"
)

// saveFailedRun returns the group of the run, which is the same for every name.
func (f *fixture) saveFailedRun(name string, failureTime time.Time) (group string) {
	f.t.Helper()
	script := addScript(eventtest.NewLog(), name, "push").WritePayload(unix.Stderr, "error: refused\n").ExitProcess(1)
	f.saveScripts(script)
	failures, err := newReader(f.catalog).describeStoredRun(f.t.Context(), f.getRun(name), nil)
	require.NoError(f.t, err)
	failures[0].Time = failureTime
	require.NoError(f.t, saveFailures(f.t.Context(), f.Client, failures))
	return failures[0].Group
}

func (f *fixture) requireReportedRuns(expected string) {
	f.t.Helper()
	var runs []string
	for _, report := range f.listReports() {
		runs = append(runs, report.Run)
	}
	if actual := strings.Join(runs, " "); actual != expected {
		f.t.Fatalf("the reported runs are %q, expected %q", actual, expected)
	}
}

func TestGroupIsReportedAfterTheRemovalOfItsFirstRuns(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	reporter, group := newTestReporter(f.webhookURL), f.saveFailedRun("first", time.Now())
	require.NoError(t, f.catalog.RemoveRun(t.Context(), "first", false))
	require.NoError(t, f.reportGroup(reporter, group))
	f.requireReportedRuns("")
	f.saveFailedRun("second", time.Now())
	f.saveFailedRun("third", time.Now())
	require.NoError(t, f.catalog.RemoveRun(t.Context(), "second", false))
	require.NoError(t, f.reportGroup(reporter, group))
	f.requireReportedRuns("third")
}

func TestStoreWithoutAWebhookLeavesTheReportToAnother(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	group := f.saveFailedRun("run", time.Now())
	for _, webhookURL := range []string{"", "", f.webhookURL, f.webhookURL} {
		require.NoError(t, f.reportGroup(newTestReporter(webhookURL), group))
	}
	f.requireReportedRuns("run")
}

func TestWrongClockSilencesNoReport(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	reporter, group := newTestReporter(f.webhookURL), f.saveFailedRun("behind", time.Now().Add(-2*newGroupAge))
	require.NoError(t, f.reportGroup(reporter, group))
	f.saveFailedRun("ahead", time.Now().Add(time.Hour))
	require.NoError(t, ResolveGroup(t.Context(), f.Client, &f.listGroups()[0]))
	f.saveFailedRun("right", time.Now())
	require.NoError(t, f.reportGroup(reporter, group))
	f.requireReportedRuns("behind right")
}

func TestRetryAfterPausesTheRequests(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	requestCount := 0
	f.refuseRequest = func(writer http.ResponseWriter) {
		requestCount++
		writer.Header().Set("Retry-After", "600")
		writer.WriteHeader(http.StatusTooManyRequests)
	}
	reporter := newTestReporter(f.webhookURL)
	for range 2 {
		if reporter.postReport(t.Context(), &Report{}) == nil {
			t.Fatal("a refused report counts as delivered")
		}
	}
	if f.listReports(); requestCount != 1 {
		t.Errorf("the webhook has had %d requests, expected 1", requestCount)
	}
}

func TestUnreadableFailureIsReportedWithoutItsMessage(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.saveScripts(addScript(eventtest.NewLog(), "run", "push").WritePayload(unix.Stderr, "error: x\n").ExitProcess(1))
	observeRuns := f.startMonitor(nil, func(context.Context, Request) ([]error, error) {
		return nil, errors.New("temporary files exceed their budget")
	})
	f.WaitUntil("a report", func() bool { observeRuns(); return len(f.listReports()) > 0 })
	if report := f.listReports()[0]; !report.IsUnread || report.Script != "push" || report.Status != "exited with 1" {
		t.Errorf("the report is %+v, expected an unread failure of push", report)
	}
	requireMessages(t, f.describeRun("run", nil), "error: x")
}

func TestStoreWhoseClockIsAheadReportsByTheClocksOfAll(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	storeTime := time.Now().Add(-2 * newGroupAge)
	failure := Failure{Group: "0123456789", Run: "run", ScriptID: "0a", Time: storeTime}
	require.NoError(t, saveFailures(t.Context(), f.Client, []Failure{failure}))
	reporter := newTestReporter(f.webhookURL)
	require.NoError(t, f.reportGroup(reporter, failure.Group))
	f.requireReportedRuns("")
	reporter.clock.storeTime, reporter.clock.fetchTime = storeTime, time.Now().Add(time.Hour)
	require.NoError(t, f.reportGroup(reporter, failure.Group))
	f.requireReportedRuns("run")
}
