package triage

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/store/storetest"
)

func TestGroupIsReportedOnceWithItsCause(t *testing.T) {
	t.Parallel()
	reports := make(chan Report, 8)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var report Report
		if err := json.NewDecoder(request.Body).Decode(&report); err != nil {
			t.Error(err)
		}
		reports <- report
	}))
	defer receiver.Close()
	client := recordingtest.NewCluster(t, storetest.StartGroups(t, 1, nil)).Client
	const group = "0123456789"
	failures := []Failure{
		{Group: group, Run: "first", ScriptID: "a", Time: time.Now().Add(-time.Hour)},
		{Group: group, Run: "second", ScriptID: "b", Time: time.Now()},
	}
	if err := saveFailures(t.Context(), client, failures); err != nil {
		t.Fatal(err)
	}
	for range 3 { // each store takes the group over in turn
		reporter := NewReporter(slog.New(slog.DiscardHandler), prometheus.NewRegistry(), receiver.URL)
		reporter.FindCause = func(_ context.Context, failure *Failure) (string, error) {
			return "<!here> wrote before " + failure.Run, nil
		}
		if err := reporter.reportGroup(t.Context(), client, group, true, &delivery{}); err != nil {
			t.Fatal(err)
		}
	}
	if len(reports) != 1 {
		t.Fatalf("there are %d reports, expected 1", len(reports))
	}
	report := <-reports
	if report.Cause != "<!here> wrote before first" ||
		!strings.HasSuffix(report.Text, "`&lt;!here&gt; wrote before first`") {
		t.Errorf("the report is %+v, expected the cause of the first failure, escaped in the text", report)
	}
}

func TestReportOfAMatchedLineHasItsCause(t *testing.T) {
	reporter := NewReporter(slog.New(slog.DiscardHandler), prometheus.NewRegistry(), "http://localhost/unused")
	reporter.FindCause = func(_ context.Context, failure *Failure) (string, error) {
		return fmt.Sprintf("the cause of %s:%d", failure.Process, failure.Access), nil
	}
	report := Report{Failure: Failure{Status: statusMatched, Process: "poller", Access: 7}}
	if reporter.addCause(t.Context(), &report); report.Cause != "the cause of poller:7" {
		t.Errorf("Cause is %q, expected that of poller:7", report.Cause)
	}
}
