package related

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/lsm"
)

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
	indexes := []Index{NewMemoryIndex(entries), TreeIndex{tree, "t"}}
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
