package lease

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/storage/disk"
	"reprise/internal/storage/storerpc"
)

func renewLease(t *testing.T, table *Table, renewal Renewal) {
	t.Helper()
	payload, _ := json.Marshal(renewal)
	if _, err := table.ServeRequest("agent", storerpc.MethodRenewLease, payload); err != nil {
		t.Fatal(err)
	}
}

func lockDirectory(t *testing.T) disk.Disk {
	directory, err := disk.Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(directory.Unlock)
	return directory
}

func listHostsAt(table *Table, moment time.Time) []string {
	set := table.selectLeases(SilenceTimeout, nil)
	return set.ListHosts(moment, moment)
}

func requireHostsAt(t *testing.T, table *Table, moment time.Time, expected ...string) {
	t.Helper()
	if hosts := listHostsAt(table, moment); !slices.Equal(hosts, expected) {
		t.Errorf("at %v the hosts %v have a window, expected %v", moment, hosts, expected)
	}
}

// runTable returns a table whose time advances. It needs synctest.
func runTable(t *testing.T) *Table {
	table := OpenTable(lockDirectory(t))
	var running sync.WaitGroup
	running.Go(func() { table.Run(t.Context(), func(context.Context, []string) Set { return Set{} }) })
	t.Cleanup(running.Wait) // it writes to the directory, which an earlier cleanup function removes
	return table
}

func TestWindowLastsFromTheOldestUnsavedStartUntilTheHostIsRetired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, startTime := OpenTable(lockDirectory(t)), time.Now()
		renewLease(t, table, Renewal{ID: "1", Host: "lost", UnsavedAge: time.Second})
		renewLease(t, table, Renewal{ID: "2", Host: "stopped", IsClosed: true})
		time.Sleep(time.Hour) // an outage of the store
		requireHostsAt(t, table, startTime)
		for range time.Hour / tickInterval {
			time.Sleep(tickInterval)
			table.advanceTime()
		}
		time.Sleep(2 * Lifetime)
		table.advanceTime()
		requireHostsAt(t, table, startTime.Add(-2*time.Second))
		requireHostsAt(t, table, startTime.Add(-time.Second), "lost")
		requireHostsAt(t, table, time.Now(), "lost")
		table.retireLeases(table.selectLeases(SilenceTimeout, nil))
		requireHostsAt(t, table, time.Now().Add(-time.Second), "lost")
		requireHostsAt(t, table, time.Now())
	})
}

func TestRenewalThatWaitedInAPausedStoreDoesNotShortenTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, pauseTime := OpenTable(lockDirectory(t)), time.Now()
		table.advanceTime()
		time.Sleep(time.Hour)
		renewLease(t, table, Renewal{ID: "1", Host: "first"})
		table.advanceTime()
		renewLease(t, table, Renewal{ID: "2", Host: "second"})
		for tick := range SilenceTimeout/tickInterval + 1 {
			time.Sleep(tickInterval)
			if table.advanceTime(); tick == 0 {
				renewLease(t, table, Renewal{ID: "3", Host: "later"})
			}
		}
		requireHostsAt(t, table, pauseTime.Add(time.Second), "first", "second")
	})
}

func TestRunOfAHostWithAWrongClockOverlapsTheWindowsOfItsTrueTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, runTime := runTable(t), time.Now().Add(-time.Hour)
		renewLease(t, table, Renewal{ID: "1", Host: "skewed", HostTime: runTime})
		renewLease(t, table, Renewal{ID: "2", Host: "lost"})
		time.Sleep(time.Minute)
		renewLease(t, table, Renewal{ID: "1", Host: "skewed", Sequence: 1, HostTime: time.Now()}) // it is corrected
		set := table.selectLeases(SilenceTimeout, nil)
		for runHost, expected := range map[string][]string{"skewed": {"lost"}, "other": nil} {
			if hosts := set.ListHostsForRun([]string{runHost}, runTime, runTime); !slices.Equal(hosts, expected) {
				t.Errorf("a run of host %s overlaps the windows of %v, expected %v", runHost, hosts, expected)
			}
		}
	})
}

func TestLeaseThatAnotherCertificateContinuesHasNoWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := runTable(t)
		renewLease(t, table, Renewal{ID: "1", Host: "host", Generation: 1})
		time.Sleep(time.Minute)
		payload, _ := json.Marshal(Renewal{ID: "1", Host: "host", Generation: 2})
		if _, err := table.ServeRequest("renamed", storerpc.MethodRenewLease, payload); err != nil {
			t.Fatal(err)
		}
		requireHostsAt(t, table, time.Now())
	})
}

func TestWindowLastsUntilTheBacklogHasArrived(t *testing.T) {
	table, startTime := OpenTable(lockDirectory(t)), time.Now()
	renewLease(t, table, Renewal{ID: "1", Host: "sending", UnsavedAge: time.Hour})
	requireHostsAt(t, table, startTime.Add(-time.Minute), "sending")
	renewLease(t, table, Renewal{ID: "1", Host: "sending", Sequence: 1})
	requireHostsAt(t, table, startTime.Add(-time.Minute))
}

func TestStoppedHostHasAWindowOnlyIfItReturnsWithoutItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, startTime := runTable(t), time.Now()
		for _, host := range []string{"intact", "erased"} {
			renewLease(t, table, Renewal{ID: host, Host: host, IsClosed: true, IsResumable: true})
		}
		renewLease(t, table, Renewal{ID: "earlier", Host: "earlier", IsClosed: true}) // of release 0.5.0
		time.Sleep(time.Minute)
		set := table.selectLeases(SilenceTimeout, nil)
		if stopped := set.Leases["agent intact"]; len(set.Leases) != 2 || !stopped.IsStopped() {
			t.Errorf("the table lists %+v, expected the two resumable leases as stopped", set.Leases)
		}
		requireHostsAt(t, table, startTime)
		renewLease(t, table, Renewal{ID: "intact", Host: "intact", Generation: 1})
		renewLease(t, table, Renewal{ID: "1", Host: "erased"})
		renewLease(t, table, Renewal{ID: "2", Host: "earlier"})
		requireHostsAt(t, table, startTime.Add(time.Second), "erased")
		requireHostsAt(t, table, time.Now())
	})
}

func TestTornFileLeavesThePreviousTable(t *testing.T) {
	directory := lockDirectory(t)
	table := OpenTable(directory)
	renewLease(t, table, Renewal{ID: "1", Host: "first"})
	table = OpenTable(directory)
	tornName := fileNames[table.nextFileIndex]
	renewLease(t, table, Renewal{ID: "2", Host: "second"})
	if err := directory.Truncate(tornName, 20); err != nil {
		t.Fatal(err)
	}
	if keys := OpenTable(directory).set.ListKeys(); !slices.Equal(keys, []string{"agent 1"}) {
		t.Errorf("the table has the leases %q, expected the first", keys)
	}
}

func TestTableSavesOnceItHasADirectory(t *testing.T) {
	table, directory := OpenTable(nil), lockDirectory(t)
	table.SetDirectory(directory)
	renewLease(t, table, Renewal{ID: "1", Host: "first"})
	if keys := OpenTable(directory).set.ListKeys(); len(keys) != 1 {
		t.Errorf("the directory has the leases %q, expected one", keys)
	}
}

func FuzzServeRequest(f *testing.F) {
	f.Add([]byte(`{"id":"1","host":"host","generation":1,"unsaved_age":5}`))
	f.Add([]byte(`["agent 1"]`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		table := OpenTable(nil)
		if _, err := table.ServeRequest("agent", storerpc.MethodRenewLease, payload); err == nil {
			t.Error("a table without a disk has confirmed a renewal")
		}
		response, err := table.ServeRequest("reader", storerpc.MethodListLeases, payload)
		if err == nil && json.Unmarshal(response, new(Set)) != nil {
			t.Errorf("the listing %q is no Set", response)
		}
	})
}
