package audit

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func newTestLog(t *testing.T, directory string) *Log {
	log := NewLog(filepath.Join(directory, "audit"), slog.New(slog.DiscardHandler))
	t.Cleanup(log.Close)
	return log
}

// readAllPages returns one page with the events and the flags of all.
func readAllPages(t *testing.T, log *Log, query Query) (all Page) {
	t.Helper()
	for {
		page, err := log.ReadPage(query)
		if err != nil {
			t.Fatal(err)
		}
		all.Events, all.HasWriteError = append(all.Events, page.Events...), all.HasWriteError || page.HasWriteError
		if !page.TruncationTime.IsZero() {
			all.TruncationTime = page.TruncationTime
		}
		if page.Next == nil {
			return all
		}
		query.Cursor = *page.Next
	}
}

func countEvents(events []Event, action Action) int {
	return len(slices.DeleteFunc(slices.Clone(events), func(event Event) bool { return event.Action != action }))
}

func TestReadsRepeatAfterAnIntervalAndRemovalsAlways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		log := newTestLog(t, directory)
		for _, delay := range []time.Duration{repeatInterval / 2, repeatInterval, writeInterval + 1} {
			log.AddEvent(Event{Action: ActionRead, Run: "run", Caller: "alice", Serial: "1"})
			log.AddEvent(Event{Action: ActionRemove, Run: "other", Caller: "bob", Serial: "2"})
			time.Sleep(delay) // virtual
		}
		reopened := newTestLog(t, directory) // as after a crash
		events := readAllPages(t, reopened, Query{}).Events
		if countEvents(events, ActionRead) != 2 || countEvents(events, ActionRemove) != 3 {
			t.Errorf("events are %+v, expected 2 reads and 3 removals", events)
		}
		for _, query := range []Query{{RunPattern: "r*"}, {Caller: "alice"}, {Since: time.Now().Add(-time.Minute)}} {
			if events := readAllPages(t, reopened, query).Events; len(events) != 2 {
				t.Errorf("query %+v selects %+v, expected 2 events", query, events)
			}
		}
	})
}

func TestSizeIsBoundedAndInventedNamesDisplaceNoRead(t *testing.T) {
	const fileSize = 4096
	log := newTestLog(t, t.TempDir())
	log.series[requestSeries].maxFileSize = fileSize
	log.AddEvent(Event{Action: ActionRead, Run: "read"})
	log.AddEvent(Event{Action: ActionRemove, Run: "removed"})
	for index := range 1000 {
		log.AddEvent(Event{Action: ActionDenied, Run: fmt.Sprint(index)})
	}
	all := readAllPages(t, log, Query{})
	if all.TruncationTime.IsZero() || all.Events[0].Run != "read" || all.Events[1].Run != "removed" ||
		all.Events[len(all.Events)-1].Run != "999" {
		t.Errorf("the log is %+v, expected the read, the removal and the last denials", all)
	}
	paths, _ := filepath.Glob(filepath.Join(log.series[requestSeries].directory, "requests-*"))
	for _, path := range paths {
		if status, err := os.Stat(path); err != nil || status.Size() > fileSize || len(paths) != maxFileCount {
			t.Errorf("%s of %d files has the status %v, %v", path, len(paths), status, err)
		}
	}
}

func TestEventsWaitForTheDiskAndTheExcessIsCounted(t *testing.T) {
	const excessCount = 5
	parent := filepath.Join(t.TempDir(), "absent")
	log := newTestLog(t, parent)
	for index := range maxQueuedCount + excessCount {
		log.AddEvent(Event{Action: ActionRead, Run: fmt.Sprint(index)})
	}
	if all := readAllPages(t, log, Query{}); !all.HasWriteError {
		t.Errorf("a log without a directory reports no error: %+v", all)
	}
	if err := os.Mkdir(parent, 0o700); err != nil {
		t.Fatal(err)
	}
	all := readAllPages(t, log, Query{})
	last := all.Events[len(all.Events)-1]
	if count := countEvents(all.Events, ActionRead); all.HasWriteError || count != maxQueuedCount ||
		last.LostCount != excessCount {
		t.Errorf("the log has %d reads and ends with %+v, expected %d and %d lost", count, last, maxQueuedCount, excessCount)
	}
}

func TestMergeJoinsStoresAndKeepsRepetitions(t *testing.T) {
	removal := Event{Time: time.Unix(1000, 0), Action: ActionRemove, Run: "run", Serial: "1"}
	later := removal
	later.Time = removal.Time.Add(time.Second)
	merged := MergeEvents(map[string][]Event{"a": {removal, later}, "b": {removal, later}, "c": {later}})
	if len(merged) != 2 || len(merged[0].Stores)+len(merged[1].Stores) != 5 {
		t.Errorf("merged events are %+v, expected two with five stores in all", merged)
	}
}

func FuzzParseEvents(f *testing.F) {
	f.Add([]byte("{\"action\":\"re\n{\"action\":\"read\",\"run\":\"x\"}\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if countEvents(parseEvents(content), "") > 0 {
			t.Error("an event has no action")
		}
	})
}

func BenchmarkRepeatedRead(b *testing.B) {
	log := NewLog(b.TempDir(), slog.New(slog.DiscardHandler))
	defer log.Close()
	for b.Loop() {
		log.AddEvent(Event{Action: ActionRead, Run: "change-4711", Serial: "5f3a9c01d77e5f3a9c01d77e5f3a9c01d77e"})
	}
}
