package startindex

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/causes"
	"reprise/internal/storage/store/storetest"
)

// waitForHolds returns once every started indexer has done the tasks of all that is saved.
func (f *fixture) waitForHolds() {
	f.t.Helper()
	f.waitForIndex()
	savedTime := time.Now()
	for index := range f.indexers {
		if x := f.indexers[index].Load(); x != nil {
			f.WaitUntil("the holds are saved", func() bool {
				x.waitUntilCurrent(f.t.Context(), time.Now(), maxQueryWait, nil)
				x.waitForHolds(f.t.Context(), maxQueryWait)
				x.mutex.Lock()
				defer x.mutex.Unlock()
				return x.getHoldTime().After(savedTime)
			})
		}
	}
}

func (f *fixture) requireHeldRuns(expected ...string) {
	f.t.Helper()
	f.waitForHolds()
	if actual := f.listHeldRuns(); !slices.Equal(slices.Compact(actual), expected) {
		f.t.Fatalf("the held runs are %q, expected %q", actual, expected)
	}
}

// listHeldRuns has the name of a run once for each of its holds.
func (f *fixture) listHeldRuns() (names []string) {
	runs, _, err := f.Client.ListRuns(f.t.Context(), recording.ListedPrefixes...)
	requireNoError(f.t, err)
	for _, run := range runs {
		for range recording.DescribeRun(run).Holds {
			names = append(names, run.Name)
		}
	}
	return names
}

func TestFailureHoldsItsWritersInAllGroupsOnce(t *testing.T) {
	f := newFixture(t, 2).startIndexers(6)
	var expected, reads []string
	for index := range 6 {
		expected, reads = append(expected, fmt.Sprint("writer", index)), append(reads, fmt.Sprint("GET key", index))
		f.saveScript(expected[index], newScript(0, fmt.Sprint("SET key", index, " 1")).ExitProcess(0))
	}
	f.saveScript("bystander", newScript(time.Hour, "SET other 1").ExitProcess(0))
	f.waitForIndex() // a failure older than maxLag waits only lagDelay for the index, and leaves the rest to stageSettled
	f.saveScript("failed", newScript(time.Hour, reads...).ExitProcess(1))
	f.requireHeldRuns(expected...)

	f.stopAll()
	for index := range f.disks {
		f.disks[index] = storetest.NewMemoryDisk()
	}
	if f.startIndexers(6).waitForHolds(); !slices.Equal(f.listHeldRuns(), expected) {
		t.Errorf("after a rebuild the holds are in %q, expected %q", f.listHeldRuns(), expected)
	}
}

func TestFailureHoldsTheLastUsersOfAPeerWithDependentKeys(t *testing.T) {
	f := newFixture(t, 1)
	addRequest := func(script *eventtest.Process, line string) *eventtest.Process {
		return script.ConnectSocket(4, "10.0.0.1:40001", "10.0.0.7:80").SendPayload(4, line+" HTTP/1.1\r\nHost: a\r\n\r\n").
			ReceivePayload(4, "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n1")
	}
	f.saveScript("writer", addRequest(newScript(0), "DELETE /members/7").ExitProcess(0))
	f.saveScript("bystander", newScript(0, "SET other 1").ExitProcess(0))
	f.saveScript("failed", addRequest(newScript(time.Hour, "GET key"), "GET /totals/1").ExitProcess(1))
	f.startIndexers(3).requireHeldRuns("writer")
}

func TestMarkHoldsTheWritersOfAPassedRun(t *testing.T) {
	f := newFixture(t, 1).startIndexers(3)
	f.saveScript("writer", newScript(0, "SET key 1").ExitProcess(0))
	f.saveScript("marked", newScript(time.Hour, "GET key").ExitProcess(0))
	f.requireHeldRuns()
	requireNoError(t, f.newCatalog().MarkStoredRun(t.Context(), "marked"))
	f.WaitUntilReplicated()
	f.requireHeldRuns("writer")
}

func TestFailureInALargeRunHoldsAnEarlierWriter(t *testing.T) {
	f := newFixture(t, 1)
	var commands []string
	for range largeCommandCount {
		commands = append(commands, "GET "+rand.Text())
	}
	f.saveScript("writer", newScript(0, "SET key 1").ExitProcess(0))
	f.saveScript("bystander", newScript(time.Hour, "SET other 1").ExitProcess(0))
	f.saveScript("failed", newScript(time.Hour, append(commands, "GET key")...).ExitProcess(1))
	f.startIndexers(3).requireHeldRuns("writer")
}

func TestRunningScriptHoldsItsWriter(t *testing.T) {
	f := newFixture(t, 1)
	f.saveScript("writer", newScript(0, "SET setting 1").ExitProcess(0))
	f.saveScript("running", newScript(time.Hour, "GET setting"))
	f.retention = 2 * time.Second
	f.startIndexers(3)
	f.WaitUntil("the writer is held", func() bool { return slices.Contains(f.listHeldRuns(), "writer") })
}

func TestGroupWithoutAnIndexStopsTheHoldTime(t *testing.T) {
	f := newFixture(t, 2)
	f.saveScript("writer", newScript(0, "SET key 1").ExitProcess(0))
	f.saveScript("failed", newScript(time.Hour, "GET key").ExitProcess(1))
	savedTime, stores := time.Now(), causes.Stores{Client: f.Client}
	if f.startIndexers(3); !stores.FetchHoldTime(t.Context()).IsZero() {
		t.Fatal("there is a hold time although a group has no index")
	}
	f.stopAll()
	f.startIndexers(6)
	f.WaitUntil("expiry may pass the failure", func() bool { return stores.FetchHoldTime(t.Context()).After(savedTime) })
	if held := f.listHeldRuns(); !slices.Equal(held, []string{"writer"}) {
		t.Errorf("the held runs are %q, expected the writer", held)
	}
}
