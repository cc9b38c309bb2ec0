package retention

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/disk"
)

// addFleetRuns indexes count runs of the 70 hours before endTime, like those of experiments/manyruns.
func addFleetRuns(b *testing.B, current *index, count int, endTime time.Time) {
	random := rand.New(rand.NewPCG(1, 1))
	for number := range count {
		script, device := random.IntN(3000), int(math.Pow(2000, random.Float64()))-1
		runEndTime, hasFailed := endTime.Add(-70*time.Hour/time.Duration(count)*time.Duration(count-number)), number%2000 == 0
		known := &entry{HasSummary: true, HasStreams: true, IsCurrent: true, IDs: []string{fmt.Sprintf("%012x", number)}}
		known.Status = recording.RunStatus{Name: fmt.Sprintf("job%d-%d", script, number), Summary: recording.Summary{
			StartTime: runEndTime.Add(-3 * time.Second), EndTime: runEndTime, HasFailed: hasFailed, HasSucceeded: !hasFailed,
			Hosts: []string{fmt.Sprint("10.2.0.", script%250)},
			Peers: []string{"10.0.0.9:5432", fmt.Sprintf("10.1.%d.%d:22", device/250, device%250)},
		}}
		if current.replaceEntry(known.Status.Name, nil, known); number%10_000 == 0 || number == count-1 {
			current.queueWatchers()
			requireNoError(b, current.saveIfDue(0, true))
			current.mergeTables(b.Context())
		}
	}
	current.changeState(func(state *indexState) { state.NeedsScan = false })
}

// BenchmarkFirstPage times a store's part of the first page of ls, without any ranking of a failure in its cache.
func BenchmarkFirstPage(b *testing.B) {
	now := time.Now()
	for _, count := range []int{100_000, 1_000_000} {
		directory, err := disk.Lock(b.TempDir())
		requireNoError(b, err)
		current := newEmptyIndex(directory, policy{retention: 72 * time.Hour})
		addFleetRuns(b, current, count, now)
		for name, filter := range map[string]recording.Filter{
			"all": {}, "failed": {OnlyFailed: true}, "device": {Peers: []string{"10.1.4.0:22"}},
			"database": {Peers: []string{"10.0.0.9:5432"}},
			"window":   {Since: now.Add(-2 * time.Hour), Until: now.Add(-118 * time.Minute)},
		} {
			b.Run(fmt.Sprint(count, "/", name), func(b *testing.B) {
				search := recording.Search{Filter: filter, NeedsRelations: !filter.OnlyFailed}
				search.Page.Size = firstPageSize
				for b.Loop() {
					clear(current.failures)
					current.finishPass(now, true, false)
					result, err := current.searchRuns(&search, min(count/maxMatchShare, maxMatchCount))
					if err != nil || len(result.Names) == 0 {
						b.Fatalf("the search selects %d runs, with the error %v", len(result.Names), err)
					}
				}
			})
		}
		directory.Unlock()
	}
}
