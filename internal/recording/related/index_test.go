package related

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/lsm"
)

const database, device = "10.0.0.9:5432", "10.1.0.1:22"

func newRun(name string, endOffset time.Duration, peers ...string) recording.RunStatus {
	summary := recording.Summary{StartTime: eventtest.StartTime, EndTime: recordingtest.EndTime.Add(endOffset),
		Peers: peers}
	return recording.RunStatus{Name: name, Summary: summary}
}

func TestEachIndexVisitsExactlyTheMatchesOfAQuery(t *testing.T) {
	random, tree := rand.New(rand.NewPCG(1, 2)), lsm.New(lsm.Options{})
	pickDuration := func() time.Duration { return time.Duration(random.Int64N(int64(time.Second) << random.IntN(18))) }
	var entries []Entry
	for index := range 300 {
		run := newRun(fmt.Sprint("run", index), pickDuration(), []string{database, device}[index%2])
		run.StartTime = run.EndTime.Add(-pickDuration())
		entry := Entry{RunStatus: &run, ClockOffset: pickDuration() * time.Duration(random.IntN(3)-1)}
		entries = append(entries, entry)
		for _, key := range entry.ListTreeKeys("t") {
			tree.Set(key, entry.Encode())
		}
	}
	indexes := []Index{NewMemoryIndex(entries), TreeIndex{tree, "t"}, NewCachedIndex(TreeIndex{tree, "t"})}
	for _, failed := range entries {
		query := Query{Footprint: NewFootprint(&recording.Summary{Peers: failed.Peers}), Intervals: failed.ListLifetimes(), Margin: time.Minute}
		var expected []string
		for _, entry := range entries {
			if len(query.MatchEntry(entry)) > 0 {
				expected = append(expected, entry.Name)
			}
		}
		slices.Sort(expected)
		for _, index := range indexes {
			var actual []string
			err := query.VisitMatches(index, query.Intervals, func(entry Entry, _ []string) { actual = append(actual, entry.Name) })
			slices.Sort(actual)
			if err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("%T has %d matches for %s, expected %d; the error is %v", index, len(actual), failed.Name, len(expected), err)
			}
		}
	}
}
