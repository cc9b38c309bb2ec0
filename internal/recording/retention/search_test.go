package retention

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/recording/related"
	"reprise/internal/storage/store/storetest"
)

func (f *fixture) searchRuns(search recording.Search) (result recording.SearchResult) {
	f.t.Helper()
	query, err := json.Marshal(search)
	requireNoError(f.t, err)
	answer, err := f.maintainers[0].SearchRuns(f.ctx, query)
	requireNoError(f.t, err)
	requireNoError(f.t, json.Unmarshal(answer, &result))
	return result
}

func TestSearchGivesWhatAListingOfAllRunsGives(t *testing.T) {
	f := startGroups(t, 2)
	// The stores also consider a failure at the time at which they got it, and no run is near that.
	random, firstTime := rand.New(rand.NewPCG(1, 1)), time.Now().Add(-30*time.Hour)
	saveRuns := func(prefix string, count int) {
		for index := range count {
			script := eventtest.NewLog().AddScript("job", fmt.Sprint("10.0.0.", index%3))
			endTime := firstTime.Add(time.Duration(random.IntN(600)) * time.Minute)
			script.Script.StartTime, script.Script.Labels = endTime.Add(-time.Second<<random.IntN(16)), map[string]string{"team": fmt.Sprint(index % 4)}
			script.ConnectSocket(3, "10.0.0.1:40000", fmt.Sprintf("10.1.%d.9:22", random.IntN(3))).ExitProcess(random.IntN(5) / 4)
			stream := &recordingtest.StreamBuilder{Name: "first", Time: endTime}
			f.SaveStream(fmt.Sprint(prefix, index), stream.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events)))
		}
	}
	saveRuns("old", 40)
	f.combineRuns("incident", "old1*")
	f.runMaintenance()
	// The index has seen none of these changes.
	saveRuns("new", 6)
	requireNoError(t, f.newCatalog().MarkFailed(f.ctx, "old2"))
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "old3", false))

	catalog, middle := f.newCatalog(), firstTime.Add(5*time.Hour)
	all, err := ListRuns(f.ctx, catalog, recording.Filter{})
	requireNoError(t, err)
	for _, filter := range []recording.Filter{
		{OnlyFailed: true}, {OnlyFailed: true, Until: middle}, {Since: middle}, {Since: middle, Until: middle.Add(time.Minute)}, {Peers: []string{"10.1.1.0/24"}},
		{Peers: []string{"10.1.2.9", ":23"}, Since: middle}, {Labels: []string{"team=1"}}, {HostPattern: all[0].Hosts[0]}, {RunPattern: "old2*"}, {RunPattern: "*d4"},
	} {
		var expected []Status
		for _, status := range all {
			if matches, err := catalog.FilterRuns(f.ctx, []recording.RunStatus{status.RunStatus}, filter); err != nil || len(matches) > 0 {
				expected = append(expected, status)
			}
		}
		actual, err := ListRuns(f.ctx, catalog, filter)
		requireNoError(t, err)
		describe := func(statuses []Status) (rows []string) {
			for _, status := range statuses {
				rows = append(rows, fmt.Sprint(status.Name, status.KeptFor, status.ExpiryTime.IsZero()))
			}
			return rows
		}
		requireEqual(t, fmt.Sprintf("result of %+v", filter), describe(actual), describe(expected))
		if result := f.searchRuns(recording.Search{Filter: filter}); len(expected) == 0 || !result.IsIndexed || len(result.Names) >= len(all) {
			t.Errorf("%+v matches %d of %d runs, and its search selects %d (indexed: %t)", filter, len(expected), len(all), len(result.Names), result.IsIndexed)
		}
	}
	index := slices.IndexFunc(all, func(status Status) bool { return status.Name == "old20" })
	requireEqual(t, "runs", f.openRecording(f.newCatalog(), recording.FormatID(all[index].Recording)[:8]).Runs, []string{"old20"})
}

func TestIdleMaintainersListNothingAlsoAfterARestart(t *testing.T) {
	f := startFixture(t)
	restartStores := func() {
		for index := range f.maintainers {
			requireNoError(t, f.maintainers[index].index.Load().saveIfDue(1, true))
			f.StopStore(index)
			f.StartStore(index)
			f.WaitUntilCaughtUp()
			f.maintainers[index].feedGraceTime = storetest.Timeout // without the feeds of two stores that have not restarted, a pass has to list all runs
			requireNoError(t, f.runPasses(f.maintainers))
		}
	}
	for index := range f.maintainers {
		f.indexDisks[index] = storetest.NewMemoryDisk()
	}
	restartStores()
	endTime := time.Until(recordingtest.EndTime) // the runs end now, so none is due
	f.saveScript("failed", "job", 1, -endTime, "10.0.0.9:6379")
	f.saveScript("neighbor", "job", 0, -endTime, "10.0.0.9:6379")
	f.runMaintenance()
	f.runMaintenance()
	f.listedCount.Store(0)
	restartStores()
	requireEqual(t, "listed objects", f.listedCount.Load(), 0)
	requireEqual(t, "failed runs", f.searchRuns(recording.Search{Filter: recording.Filter{OnlyFailed: true}}).Names, []string{"failed"})

	// An index that is damaged is built again.
	damaged := f.indexDisks[0].(*storetest.MemoryDisk)
	for _, path := range damaged.ListFiles() {
		requireNoError(t, damaged.WriteAt(path, []byte("damage"), 3))
	}
	f.StopStore(0)
	f.StartStore(0)
	f.runMaintenance()
	requireEqual(t, "failed runs", f.searchRuns(recording.Search{Filter: recording.Filter{OnlyFailed: true}}).Names, []string{"failed"})
}

func TestIndexFindsTheNeighborsThatRankingAllRunsFinds(t *testing.T) {
	random, rules := rand.New(rand.NewPCG(1, 1)), testPolicy
	current := newEmptyIndex(nil, rules)
	var entries []*entry
	var subjects []related.Entry
	for index := range 1500 {
		endTime := recordingtest.EndTime.Add(time.Duration(index) * 2 * time.Second)
		known := &entry{HasSummary: true, Status: recording.RunStatus{Name: fmt.Sprint("run", index), Summary: recording.Summary{
			StartTime: endTime.Add(-time.Second << random.IntN(5)), EndTime: endTime, HasSucceeded: true, Peers: []string{"10.0.0.9:5432", fmt.Sprintf("10.1.0.%d:22", random.IntN(200))},
		}}}
		if index%300 == 299 {
			known.Status.HasSucceeded, known.Status.HasFailed, known.Status.StartTime = false, true, endTime.Add(-time.Duration(index)*time.Second)
		}
		current.replaceEntry(known.Status.Name, nil, known)
		entries, subjects = append(entries, known), append(subjects, known.getSubject())
	}
	var actual []string
	for _, known := range entries {
		if len(current.findRetainingFailures(known)) > 0 {
			actual = append(actual, known.Status.Name)
		}
	}
	requireEqual(t, "neighbors", slices.Sorted(slices.Values(actual)), slices.Sorted(maps.Keys(rules.findNeighbors(subjects))))
	if len(actual) <= 4*maxNeighborCount {
		t.Errorf("5 failures keep %d runs, expected nearly %d each", len(actual), maxNeighborCount)
	}
}

func TestSavedIndexDoesNotOutlastACorrectionOfTheClock(t *testing.T) {
	f := startFixture(t)
	setClocks := func(offset time.Duration) {
		for _, maintainer := range f.maintainers {
			maintainer.getTime = func() time.Time { return time.Now().Add(offset).Round(0) }
		}
	}
	for index := range f.maintainers {
		f.indexDisks[index] = storetest.NewMemoryDisk()
	}
	f.advanceClocks(0)
	f.saveScript("passed", "job", 0, 0)
	setClocks(40 * 24 * time.Hour)
	f.runMaintenance()
	f.requireRuns("passed")
	for _, maintainer := range f.maintainers {
		requireNoError(t, maintainer.index.Load().saveIfDue(1, true))
	}
	f.advanceClocks(testRetention + time.Minute)
	setClocks(testRetention + time.Minute)
	f.runMaintenance()
	f.requireRuns()
}
