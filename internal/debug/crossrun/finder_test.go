package crossrun

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/debug/explain"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/export"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/store/storetest"
)

func requireValue[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// importRuns returns a finder of the run "own" in a home without stores, which has imported the runs of scripts.
func importRuns(t *testing.T, scripts ...*eventtest.Process) *Finder {
	cluster := recordingtest.NewCluster(t, storetest.Start(t))
	source := recording.NewCatalog(recording.Options{Client: cluster.Client, CacheDirectory: t.TempDir()})
	catalog := recording.NewCatalog(recording.Options{ClientError: os.ErrNotExist, CacheDirectory: t.TempDir(),
		ImportDirectory: t.TempDir()})
	scriptsByRun := map[string][]*eventtest.Process{}
	for _, script := range scripts {
		scriptsByRun[script.Script.Run] = append(scriptsByRun[script.Script.Run], script)
	}
	for run, scripts := range scriptsByRun {
		cluster.SaveStream(run, recordingtest.NewStream("first", scripts...))
		path := filepath.Join(t.TempDir(), "export")
		requireValue(export.WriteFile(t.Context(), source, run, export.Options{}, path))(t)
		requireValue(export.Import(t.Context(), catalog, path))(t)
	}
	finder := &Finder{Catalog: catalog, Own: requireValue(catalog.OpenRecording(t.Context(), "own"))(t)}
	t.Cleanup(func() { _, _ = finder.Close(), finder.Own.Close() })
	return finder
}

func addClient(log *eventtest.Log, run, name string, argv ...string) *eventtest.Process {
	script := log.AddScript(name, "10.0.0.1", argv...)
	script.Script.Run = run
	return script.ConnectSocket(3, fmt.Sprint("10.0.0.1:", 40000+script.Index), "10.0.0.9:6379")
}

func TestFailureInALargeRunIsCombinedWithItsWriter(t *testing.T) {
	log := eventtest.NewLog()
	busy, failed := addClient(log, "own", "busy"), addClient(log, "own", "failed")
	child := busy.ForkChild().ExitProcess(0)
	for range 500 {
		busy.SendPayload(3, "*1\r\n$4\r\nPING\r\n").ReceivePayload(3, "+PONG\r\n")
	}
	setMode := func(script *eventtest.Process, value string) *eventtest.Process {
		return script.SendPayload(3, "*3\r\n$3\r\nSET\r\n$4\r\nmode\r\n$1\r\n"+value+"\r\n").ReceivePayload(3, "+OK\r\n")
	}
	setMode(failed, "a")
	writer := setMode(addClient(log, "cron", "writer"), "b").ExitProcess(0)
	failed.SendPayload(3, "*2\r\n$3\r\nGET\r\n$4\r\nmode\r\n").ReceivePayload(3, "$1\r\nb\r\n").ExitProcess(1)
	finder := importRuns(t, busy.ExitProcess(0), child, failed, writer)

	subject := inspect.CausalSubject{ProcessIndex: findRoot(finder.Own.ListProcesses(), failed.Script.ID),
		MaxEventCount: 1000}
	combined := requireValue(finder.OpenCausalSet(t.Context(), subject))(t)
	if combined.Analyzer == nil || combined.Analyzer.Processes[subject.ProcessIndex].Name != "failed" ||
		!strings.Contains(strings.Join(combined.Omissions, ";"), "the run own is too large") {
		t.Fatalf("the combination is %+v, expected the failed script at its index, and an omission", combined)
	}
	options := explain.HistoryOptions{Key: "mode", Processes: combined.Analyzer.ListProcessIndexes()}
	var names []string
	for _, entry := range requireValue(explain.New(combined.Analyzer).ListHistory(t.Context(), options))(t) {
		names = append(names, entry.Process)
	}
	if expected := []string{"failed", "writer@cron", "failed"}; !slices.Equal(names, expected) {
		t.Errorf("the history has %q, expected %q", names, expected)
	}
}

func TestHistoryOfAKeyHasTheDeletionOfItsWholeNamespace(t *testing.T) {
	log := eventtest.NewLog()
	finder := importRuns(t, addClient(log, "own", "idle").ExitProcess(0),
		addClient(log, "writer", "job").SendPayload(3, "*3\r\n$3\r\nSET\r\n$4\r\nmode\r\n$1\r\na\r\n").ReceivePayload(3,
			"+OK\r\n").ExitProcess(0),
		addClient(log, "flusher", "job").SendPayload(3, "*1\r\n$7\r\nFLUSHDB\r\n").ReceivePayload(3,
			"+OK\r\n").ExitProcess(0))
	analyzer, _, err := finder.OpenHistory(t.Context(),
		HistoryQuery{Key: "mode", Interval: activity.Interval{End: activity.MaxTime}})
	if err != nil || analyzer == nil || len(analyzer.Processes) != 2 {
		t.Fatalf("the result is %+v and %v, expected the writer and the flusher", analyzer, err)
	}
}

func TestHistoryOfAKeyHasTheDeletionOfAllNamespaces(t *testing.T) {
	log := eventtest.NewLog()
	finder := importRuns(t, addClient(log, "own", "idle").ExitProcess(0),
		addClient(log, "writer", "job").SendPayload(3, "*3\r\n$3\r\nSET\r\n$4\r\nmode\r\n$1\r\na\r\n").
			ReceivePayload(3, "+OK\r\n").ExitProcess(0),
		addClient(log, "flusher", "job").SendPayload(3, "*1\r\n$8\r\nFLUSHALL\r\n").ReceivePayload(3, "+OK\r\n").
			ExitProcess(0))
	query := HistoryQuery{Key: "mode", Interval: activity.Interval{End: activity.MaxTime}}
	analyzer, _, err := finder.OpenHistory(t.Context(), query)
	if err != nil || analyzer == nil || !slices.ContainsFunc(analyzer.Processes, func(process event.Process) bool {
		return process.Script.Run == "flusher"
	}) {
		t.Fatalf("the result is %+v and %v, expected the flusher", analyzer, err)
	}
}

func TestEarlierPairsOfAKeyAreOpenedOrNamedAsOmitted(t *testing.T) {
	for _, pairCount := range []int{2, maxKeyConflictCount + 1} {
		var rows []activity.Row
		for index := range 2 * pairCount {
			end := activity.Time(1000 * (pairCount - index/2))
			rows = append(rows, activity.Row{ID: activity.StartID(fmt.Sprint(index)), Use: activity.Use{
				Target: "table", Fields: 1, WrittenFields: 1, Interval: activity.Interval{Start: end - 10, End: end},
				ReadTime: end - 10, WriteTime: end,
			}})
		}
		finder := &Finder{}
		selected := finder.selectConflictRows(listConflicts(rows))
		isOmitted := slices.Contains(finder.GetOmissions(), omissionConflicts)
		if len(selected) != 2*min(pairCount, maxKeyConflictCount) || isOmitted != (pairCount > maxKeyConflictCount) {
			t.Errorf("of %d pairs %d rows are selected, with the omissions %q", pairCount, len(selected), finder.GetOmissions())
		}
	}
}
