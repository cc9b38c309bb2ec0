package quorum_test

import (
	"bytes"
	"fmt"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

const windowCount = 12

func getWindowContent(index int) []byte { return newRandomContent(2 * object.ChunkSize)[index:] }

func saveWindows(t *testing.T, client *quorum.Client) (ranges []quorum.Range) {
	t.Helper()
	for index := range windowCount {
		name, content := fmt.Sprint("window1/", index), getWindowContent(index)
		if err := client.PutDerived(t.Context(), "run", name, quorum.NewBytesContent(content)); err != nil {
			t.Fatal(err)
		}
		ranges = append(ranges, quorum.Range{Name: name, Size: uint64(len(content))})
	}
	return ranges
}

func countWindowCopies(cluster *storetest.Cluster) int {
	var size uint64
	for index := range quorum.GroupSize {
		sizes := cluster.MeasureUsage(index, func(key object.Key) (string, bool) { return key.Kind.String(), false })
		size += sizes["derived"]
	}
	return int(size / (2 * object.ChunkSize))
}

// requireWindows checks a listing, a repair and the ranged reads of a new client.
func requireWindows(t *testing.T, cluster *storetest.Cluster, ranges []quorum.Range) {
	t.Helper()
	client := cluster.NewClient(pki.RoleAdmin)
	run, err := client.GetRun(t.Context(), "run")
	if err != nil || !run.IsVerified || len(run.Derived) != len(ranges) {
		t.Fatalf("GetRun returned %+v and %v, expected %d windows", run, err, len(ranges))
	}
	if err := client.Repair(t.Context(), run); err != nil {
		t.Fatal(err)
	}
	contents, err := client.ReadRanges(t.Context(), "run", ranges)
	for index, content := range contents {
		if !bytes.Equal(content, getWindowContent(index)) {
			t.Fatalf("range %+v has %d other bytes, with the error %v", ranges[index], len(content), err)
		}
	}
}

func TestWindowsHaveTwoCopiesAndSurviveTheLossOfEachDisk(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		cluster := storetest.Start(t)
		ranges := saveWindows(t, cluster.NewClient(pki.RoleAdmin))
		for index := range quorum.GroupSize {
			cluster.StopStore(index)
			requireWindows(t, cluster, ranges)
			cluster.EraseStore(index)
			cluster.StartStore(index)
			cluster.WaitUntilReplicated()
			requireWindows(t, cluster, ranges)
			if copyCount := countWindowCopies(cluster); copyCount != 2*windowCount {
				t.Fatalf("the stores have %d copies of %d windows, expected two of each", copyCount, windowCount)
			}
		}
	})
}

func TestSpareTakesWindowsWhileAStoreIsDownOrFrozen(t *testing.T) {
	t.Parallel()
	for _, isFrozen := range []bool{false, true} {
		t.Run(fmt.Sprint("frozen=", isFrozen), func(t *testing.T) {
			storetest.Simulate(t, func(t *testing.T) {
				cluster := storetest.Start(t)
				beginFault, endFault := cluster.StopStore, cluster.StartStore
				if isFrozen {
					beginFault, endFault = cluster.FreezeStore, cluster.ResumeStore
				}
				beginFault(0)
				ranges := saveWindows(t, cluster.NewClient(pki.RoleAdmin))
				endFault(0)
				cluster.WaitUntilReplicated()
				cluster.StopStore(1)
				requireWindows(t, cluster, ranges)
			})
		})
	}
}

func TestStoreWithACopyOfAPeerFetchesItsOwnWindows(t *testing.T) {
	f := newArchiveFixture(t)
	ranges := saveWindows(t, f.client)
	f.WaitUntilReplicated()
	f.saveRun("later") // its archiving commits the cursors
	f.WaitUntilReplicated()
	f.WaitUntil("the first store has archived the later run", func() bool {
		return len(f.findFiles(0, "objects-*")) <= windowCount
	})
	f.StopStore(0)
	f.RestoreStore(1, f.CopyStore(0))
	f.StartStore(0)
	f.StartStore(1)
	f.WaitUntilCaughtUp()
	f.StopStore(2)
	requireWindows(t, f.Cluster, ranges)
}
