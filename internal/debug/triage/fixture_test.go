package triage

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/testbed/require"
)

// fixture is three stores and a webhook.
type fixture struct {
	*recordingtest.Cluster
	t          *testing.T
	catalog    *recording.Catalog
	webhookURL string

	mutex   sync.Mutex
	reports []Report
	// refuseRequest, if not nil, answers in place of the webhook.
	refuseRequest func(http.ResponseWriter)
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{Cluster: recordingtest.NewCluster(t, storetest.Start(t)), t: t}
	f.catalog = recording.NewCatalog(recording.Options{Client: f.Client, CacheDirectory: t.TempDir(), CacheSize: 1 << 30})
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		var report Report
		if f.refuseRequest != nil {
			f.refuseRequest(writer)
		} else if err := json.NewDecoder(request.Body).Decode(&report); err != nil {
			t.Error(err)
		} else {
			f.reports = append(f.reports, report)
		}
	}))
	t.Cleanup(receiver.Close)
	f.webhookURL = receiver.URL
	return f
}

func (f *fixture) listReports() []Report {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.reports)
}

func newTestReporter(webhookURL string) *Reporter {
	return NewReporter(slog.New(slog.DiscardHandler), prometheus.NewRegistry(), webhookURL)
}

func (f *fixture) reportGroup(reporter *Reporter, group string) error {
	return reporter.reportGroup(f.t.Context(), f.Client, group, true, &delivery{})
}

func (f *fixture) getRun(name string) *quorum.Run {
	f.t.Helper()
	run, err := f.Client.GetRun(f.t.Context(), name)
	require.NoError(f.t, err)
	return run
}

// describeRun reads the failed scripts of a run, or with rules searches it, and returns its saved failures.
func (f *fixture) describeRun(name string, rules Rules) []Failure {
	f.t.Helper()
	errs, err := DescribeRuns(f.t.Context(), f.catalog, rules, Request{RunNames: []string{name}, IsSearch: rules != nil})
	require.NoError(f.t, err)
	require.NoError(f.t, errs[0])
	return listSavedFailures(f.getRun(name))
}

func (f *fixture) listGroups() []Group {
	f.t.Helper()
	lister := Lister{Catalog: f.catalog, Notify: func(message string) { f.t.Error(message) }}
	groups, err := lister.ListGroups(f.t.Context(), recording.Filter{})
	require.NoError(f.t, err)
	return groups
}

// startMonitor returns a function that shows all runs to a monitor, as a pass does.
func (f *fixture) startMonitor(rules Rules, describeRuns func(context.Context, Request) ([]error, error)) func() {
	ctx, cancel := context.WithCancel(f.t.Context())
	monitor := NewMonitor(ctx, MonitorOptions{
		Catalog: f.catalog, Reporter: newTestReporter(f.webhookURL), Logger: slog.New(slog.DiscardHandler), Rules: rules,
		DescribeRuns: describeRuns,
	})
	f.t.Cleanup(func() { cancel(); monitor.Wait() })
	return func() {
		runs, _, err := f.Client.ListRunsFrom(ctx, "", recording.ListedPrefixes)
		require.NoError(f.t, err)
		for _, run := range runs {
			monitor.ObserveRun(ctx, run, true)
		}
	}
}

// addScript returns a script of run whose standard error is a file.
func addScript(log *eventtest.Log, run, name string, argv ...string) *eventtest.Process {
	script := log.AddScript(name, "10.0.0.1", argv...)
	script.Script.Run = run
	script.Script.Descriptors = []event.Inherited{{Descriptor: unix.Stderr, Mode: unix.S_IFREG, Path: "/var/log/job"}}
	return script
}

// saveScripts saves each of scripts in a stream of its own.
func (f *fixture) saveScripts(scripts ...*eventtest.Process) {
	for _, script := range scripts {
		f.SaveStream(script.Script.Run, recordingtest.NewStream(script.Name, script))
	}
}

func requireMessages(t *testing.T, failures []Failure, expected ...string) {
	t.Helper()
	var messages []string
	for _, failure := range failures {
		messages = append(messages, failure.Message)
	}
	if slices.Sort(messages); !slices.Equal(messages, expected) {
		t.Fatalf("the messages are %.600q, expected %.600q", messages, expected)
	}
}
