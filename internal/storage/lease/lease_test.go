package lease

import (
	"context"
	"encoding/json"
	"slices"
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

func TestWindowLastsFromTheOldestUnsavedStartForOneTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, startTime := OpenTable(lockDirectory(t)), time.Now()
		renewLease(t, table, Renewal{ID: "1", Host: "lost", UnsavedAge: time.Minute})
		renewLease(t, table, Renewal{ID: "2", Host: "stopped", IsClosed: true})
		const outageDuration = time.Hour
		time.Sleep(outageDuration)
		if hosts := listHostsAt(table, startTime); hosts != nil {
			t.Errorf("after an outage of the store the hosts %v have a window, expected none", hosts)
		}
		go table.Run(t.Context(), func(context.Context, []string) Set { return Set{} })
		time.Sleep(2 * Term)
		for offset, expected := range map[time.Duration][]string{
			-time.Minute - time.Second: nil, -time.Minute: {"lost"},
			outageDuration + Term - time.Second: {"lost"}, outageDuration + Term + time.Second: nil,
		} {
			if hosts := listHostsAt(table, startTime.Add(offset)); !slices.Equal(hosts, expected) {
				t.Errorf("at %v the hosts %v have a window, expected %v", offset, hosts, expected)
			}
		}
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
