package lifetimes

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/storage/lsm"
)

func TestEachIndexVisitsEveryEntryThatOverlapsAnInterval(t *testing.T) {
	random, tree := rand.New(rand.NewPCG(1, 2)), lsm.New(lsm.Options{})
	pickDuration := func() time.Duration { return time.Duration(random.Int64N(int64(time.Second) << random.IntN(18))) }
	var entries []Entry
	for index := range 300 {
		run := recording.RunStatus{Name: fmt.Sprint("run", index)}
		run.EndTime = eventtest.StartTime.Add(pickDuration())
		run.StartTime = run.EndTime.Add(-pickDuration())
		entry := Entry{RunStatus: &run, ClockOffset: pickDuration() * time.Duration(random.IntN(3)-1)}
		entries = append(entries, entry)
		for _, key := range entry.ListTreeKeys("t") {
			tree.Set(key, entry.Encode())
		}
	}
	for range 100 {
		interval := recording.Interval{Start: eventtest.StartTime.Add(pickDuration())}
		interval.End = interval.Start.Add(pickDuration())
		for _, index := range []Index{NewMemoryIndex(entries), TreeIndex{tree, "t"}} {
			isVisited := map[string]bool{}
			if err := index.ScanInterval(interval, func(entry Entry) { isVisited[entry.Name] = true }); err != nil {
				t.Fatal(err)
			}
			for _, entry := range entries {
				if HasOverlap(entry.ListLifetimes(), []recording.Interval{interval}, 0) && !isVisited[entry.Name] {
					t.Fatalf("%T omits %s, which overlaps %v", index, entry.Name, interval)
				}
			}
		}
	}
}
