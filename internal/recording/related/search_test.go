package related

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/store/storetest"
)

const (
	database = "10.0.0.9:5432"
	device   = "10.1.0.1:22"
	resolver = "10.0.0.53:53"
)

func newSearch() Search {
	return Search{
		Period: recording.Interval{Start: eventtest.StartTime, End: recordingtest.EndTime}, Peers: []string{database, device, resolver},
		ExcludedRuns: []string{"own"}, MaxRunCount: 3, MaxAccessCount: 1000,
	}
}

func newRun(name string, endOffset time.Duration, peers ...string) recording.RunStatus {
	summary := recording.Summary{StartTime: eventtest.StartTime, EndTime: recordingtest.EndTime.Add(endOffset), Peers: peers}
	return recording.RunStatus{Name: name, Summary: summary}
}

func requireResult(t *testing.T, description string, actual, expected Result) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) || actual.IsComplete() != (expected.Omissions == nil) {
		t.Errorf("the result %s is %+v, expected %+v", description, actual, expected)
	}
}

func TestSearchPrefersRarePeersAndRunsThatWereStillActive(t *testing.T) {
	runs := []recording.RunStatus{
		newRun("own", 0, device), newRun("host", 0), newRun("earlier", -time.Second, database), newRun("holder", time.Hour, database),
		newRun("device", -time.Minute, device), newRun("lookup", -30*time.Second, resolver),
	}
	requireResult(t, "of five runs", new(newSearch()).selectRuns([][]recording.RunStatus{nil, runs, runs}), Result{
		Runs: []string{"lookup", "device", "holder"}, SkippedRuns: []string{"earlier", "host"}, Omissions: []Omission{OmissionLimit},
	})
}

func TestSearchIsIncompleteIfARunMayHideRequests(t *testing.T) {
	for name, testCase := range map[string]struct {
		summary  recording.Summary
		expected []Omission
	}{
		"saved beyond the period": {summary: recording.Summary{IsRunning: true, GapCount: 1, RunningCount: 1, EndTime: recordingtest.EndTime}},
		"saved in part":           {recording.Summary{IsRunning: true, GapCount: 1, RunningCount: 1}, []Omission{OmissionUnrecorded}},
		"unrecorded child":        {recording.Summary{UnrecordedCount: 1}, []Omission{OmissionUnrecorded}},
		"too large":               {recording.Summary{AccessCount: 1001}, []Omission{OmissionLimit}},
	} {
		result := new(newSearch()).selectRuns([][]recording.RunStatus{nil, {{Name: "other", Summary: testCase.summary}}})
		requireResult(t, "of "+name, Result{Omissions: result.Omissions}, Result{Omissions: testCase.expected})
	}
	lost := []recording.RunStatus{{Name: "lost", Summary: recording.Summary{HasLostHost: true}}}
	requireResult(t, "beside a lost run", new(newSearch()).selectRuns([][]recording.RunStatus{lost}),
		Result{Omissions: []Omission{OmissionLostEvents}})
}

func TestSearchOfTheStoresSaysWhatItMayHaveMissed(t *testing.T) {
	cluster := recordingtest.NewCluster(t, storetest.StartGroups(t, 1, nil))
	connect := func(peer string) *eventtest.Process {
		return eventtest.NewLog().AddScript("job", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", peer)
	}
	for name, peer := range map[string]string{"own": database, "writer": database, "unrelated": "10.0.0.8:22"} {
		cluster.SaveStream(name, recordingtest.NewStream("first", connect(peer).ExitProcess(0)))
	}
	search := newSearch()
	search.Period.Start = time.Unix(0, 0)
	findRuns := func(options recording.Options) Result {
		options.CacheDirectory = t.TempDir()
		result, err := FindRuns(t.Context(), recording.NewCatalog(options), search)
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
	options, writer := recording.Options{Client: cluster.Client}, []string{"writer"}
	requireResult(t, "of healthy stores", findRuns(options), Result{Runs: writer})
	requireResult(t, "after the retention period", findRuns(recording.Options{Client: cluster.Client, Retention: time.Hour}),
		Result{Runs: writer, Omissions: []Omission{OmissionExpired}})
	requireResult(t, "without a client", findRuns(recording.Options{ClientError: errors.New("no certificate")}),
		Result{Omissions: []Omission{OmissionNoStores}})
	cluster.SaveStream("overflow", recordingtest.NewStream("first", connect(device).AddGap(event.GapOverflow, 1).ExitProcess(0)))
	cluster.WaitUntilReplicated()
	cluster.StopStore(0)
	cluster.StopStore(1)
	requireResult(t, "of one store", findRuns(options),
		Result{Runs: []string{"overflow", "writer"}, Omissions: []Omission{OmissionUnrecorded, OmissionUnverified}})
}

func TestSearchSelectsEachPeerThatRetentionTakesForTheSame(t *testing.T) {
	peers := []string{device, "10.1.0.1:830", "10.1.0.2:22", "127.0.0.1:6379", "[::1]:6379", "0.0.0.0:6379", "127.0.0.1:5432", "127.0.0.2:6379", "[fd00::1]:22", "[fd00::1]:830"}
	for _, searched := range peers {
		patterns := (&Search{Peers: []string{searched}}).listFilters()[1].Peers
		for _, peer := range peers {
			isSelected := slices.ContainsFunc(patterns, func(pattern string) bool { return recording.MatchPeer(pattern, peer) })
			if expected := getPeerKey(peer) == getPeerKey(searched); isSelected != expected {
				t.Errorf("whether a search for %s selects %s is %t, expected %t", searched, peer, isSelected, expected)
			}
		}
	}
}
