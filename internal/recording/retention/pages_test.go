package retention

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
)

func (f *fixture) saveTimedScript(run, peer string, exitCode int, endTime time.Time, duration time.Duration) {
	script := eventtest.NewLog().AddScript("job", "10.0.0.1")
	script.Script.StartTime = endTime.Add(-duration)
	script.ConnectSocket(3, "10.0.0.1:40000", peer).ExitProcess(exitCode)
	stream := &recordingtest.StreamBuilder{Name: "first", Time: endTime}
	f.SaveStream(run, stream.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events)))
}

// listInPages returns a text for each row. onPage follows each page.
func (f *fixture) listInPages(filter recording.Filter, size int, onPage func()) (rows []string, pageCount int) {
	requireNoError(f.t, visitPages(f.ctx, f.newCatalog(), filter, size, func(page []Status) error {
		for _, status := range page {
			rows = append(rows, fmt.Sprint(status.Name, status.KeptFor, status.ExpiryTime.IsZero()))
		}
		pageCount++
		onPage()
		return nil
	}))
	return rows, pageCount
}

func TestPagesGiveWhatOneListingGives(t *testing.T) {
	f := startGroups(t, 2)
	random, firstTime := rand.New(rand.NewPCG(1, 1)), time.Now().Add(-20*time.Hour).Truncate(time.Hour)
	saveRuns := func(prefix string, count int) {
		for index := range count {
			endTime := firstTime.Add(time.Duration(random.IntN(10)) * time.Hour) // some start at the same time
			peer := fmt.Sprintf("10.1.%d.9:22", random.IntN(2))
			f.saveTimedScript(fmt.Sprint(prefix, index), peer, random.IntN(4)/3, endTime, time.Minute<<(4*random.IntN(3)))
		}
	}
	saveRuns("old", 40)
	f.combineRuns("incident", "old1*")
	f.runMaintenance()
	saveRuns("new", 6) // the index has seen none of these changes
	requireNoError(t, f.newCatalog().MarkFailed(f.ctx, "old2"))
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "old3", false))
	middle := firstTime.Add(5 * time.Hour)
	for _, filter := range []recording.Filter{
		{}, {OnlyFailed: true}, {Since: middle}, {Until: middle}, {Peers: []string{"10.1.1.9"}}, {RunPattern: "*d2*"},
	} {
		expected, _ := f.listInPages(filter, 0, func() {})
		actual, pageCount := f.listInPages(filter, 1, func() {})
		requireEqual(t, fmt.Sprintf("result of %+v", filter), actual, expected)
		if len(expected) < 5 || pageCount < 3 {
			t.Errorf("%+v gives %d runs in %d pages, expected at least 5 in 3", filter, len(expected), pageCount)
		}
	}

	expected, _ := f.listInPages(recording.Filter{}, 0, func() {})
	actual, _ := f.listInPages(recording.Filter{}, 1, func() {
		for _, maintainer := range f.maintainers {
			maintainer.index.Store(newEmptyIndex(nil, maintainer.policy))
		}
	})
	requireEqual(t, "result without an index after the first page", actual, expected)
}

func TestOneGroupMaintainsEachRun(t *testing.T) {
	f := startGroups(t, 2)
	for index := range 8 {
		f.saveTimedScript(fmt.Sprint("run", index), "10.1.1.9:22", 0, time.Now(), time.Second)
	}
	f.runMaintenance()
	for index := range 8 {
		var scheduled []int
		for storeIndex, maintainer := range f.maintainers {
			known := maintainer.index.Load().findEntry(fmt.Sprint("run", index))
			requireEqual(t, "whether the run is indexed", known != nil && known.IsCurrent, true)
			if !known.DueTime.IsZero() {
				scheduled = append(scheduled, storeIndex/quorum.GroupSize)
			}
		}
		if len(scheduled) != quorum.GroupSize || len(slices.Compact(scheduled)) != 1 {
			t.Errorf("stores of the groups %v have scheduled run %d, expected the three of one", scheduled, index)
		}
	}
}

func TestGroupWithRoomTakesOverTheRunsOfAFullOne(t *testing.T) {
	f := startGroups(t, 2)
	f.saveRuns(8, 0)
	f.runMaintenance()
	f.WaitUntilReplicated() // a full store cannot catch up
	f.quota = 1
	for index := range quorum.GroupSize {
		f.StopStore(index)
		f.StartStore(index)
	}
	f.WaitUntilCaughtUp()
	requireNoError(t, f.runPasses(f.maintainers[quorum.GroupSize:]))
	for _, maintainer := range f.maintainers[quorum.GroupSize:] {
		for index := range 8 {
			known := maintainer.index.Load().findEntry(fmt.Sprintf("run%02d", index))
			requireEqual(t, "whether the run is scheduled", known.DueTime.IsZero(), false)
		}
	}
}
