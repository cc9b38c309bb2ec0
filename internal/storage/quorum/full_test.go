package quorum_test

import (
	"io"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
)

// startFullStores returns a cluster whose first two stores are full, and have no room for the tail of a stream of run
// "run", even to catch up.
func startFullStores(t *testing.T) (*storetest.Cluster, *quorum.Client) {
	return startFullStoresWithSize(t, 16000)
}

func startFullStoresWithSize(t *testing.T, storedSize int) (*storetest.Cluster, *quorum.Client) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		if index < 2 {
			options.MaxStoredBytes = 10000
		}
	})
	client := cluster.NewClient(pki.RoleAdmin)
	_, end := saveSegments(t, client, "run", "stream", quorum.Position{}, generateSegments(1, storedSize))
	cluster.WaitUntilReplicated()
	writer, err := client.OpenStream("run", "stream", end)
	requireSuccess(t, err)
	defer writer.Close()
	end, err = writer.Append(generateSegments(1, 100)[0])
	requireSuccess(t, err)
	cluster.WaitUntil("the third store has the tail", func() bool { return cluster.GetStatus(2).StoredBytes == end.Size })
	return cluster, client
}

func restartFullStores(cluster *storetest.Cluster) {
	for index := range 2 {
		cluster.StopStore(index)
		cluster.StartStore(index)
	}
}

func TestFullStoresCatchUpWithASmallTailAndTolerateAFailure(t *testing.T) {
	cluster, client := startFullStoresWithSize(t, 10000)
	restartFullStores(cluster)
	cluster.WaitUntilCaughtUp()
	if cluster.StopStore(2); !getRun(t, client, "run").IsVerified {
		t.Error("the listing of two full stores is not verified")
	}
}

func TestPinSucceedsWithATailThatFullStoresLack(t *testing.T) {
	cluster, client := startFullStores(t)
	restartFullStores(cluster) // every listing now includes the third store
	requireSuccess(t, client.Pin(t.Context(), "run"))
}

func TestChangesAreReadFromFullStoresThatCannotCatchUp(t *testing.T) {
	cluster, client := startFullStores(t)
	restartFullStores(cluster)
	cursors := quorum.ChangeCursors{}
	if _, isComplete, err := client.ReadChangedRuns(t.Context(), cursors, 0); err != nil || isComplete {
		t.Fatalf("the first read is complete: %t, with error %v, expected neither", isComplete, err)
	}
	requireSuccess(t, client.Remove(t.Context(), "run"))
	if runs, isComplete, err := client.ReadChangedRuns(t.Context(), cursors, 0); err != nil || !isComplete || !slices.Equal(runs, []string{"run"}) {
		t.Errorf("the changed runs are %q (complete: %t, error %v), expected the removed run", runs, isComplete, err)
	}
}

func TestFullStoreThatCannotCatchUpFreesOnlyUnlinkedBlobs(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		if index == 0 {
			options.MaxStoredBytes = 10000
		}
	})
	client, shared := cluster.NewClient(pki.RoleAdmin), newBlob([]byte("shared"))
	requireSuccess(t, client.PutRecord(t.Context(), "removed", "record", nil))
	for _, blob := range []quorum.Blob{shared, newBlob(generateBytes(1, 16000))} {
		requireSuccess(t, client.SaveBlobs(t.Context(), "removed", "owner", []quorum.Blob{blob}))
		cluster.WaitUntilReplicated()
	}
	cluster.StopStore(0)
	requireSuccess(t, client.SaveBlobs(t.Context(), "kept", "owner", []quorum.Blob{shared}))
	requireSuccess(t, client.Remove(t.Context(), "removed"))
	cluster.StartStore(0)
	cluster.WaitUntilCaughtUp()
	requireSuccess(t, restrictToStore(t, client, 0).ReadBlob(t.Context(), shared.Hash, io.Discard))
}

// reservedDisk has room again once a file of the reserve is deleted.
type reservedDisk struct{ *storetest.MemoryDisk }

func (d reservedDisk) Remove(path string) error {
	err := d.MemoryDisk.Remove(path)
	if err == nil && strings.HasPrefix(path, "reserve/") {
		d.SetFull(false)
	}
	return err
}

func TestRemovalSucceedsWithNoFreeSpace(t *testing.T) {
	t.Parallel()
	var disks [quorum.GroupSize]*storetest.MemoryDisk
	cluster := storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		disks[index] = storetest.NewMemoryDisk()
		options.Disk, options.ReserveFileCount = reservedDisk{disks[index]}, 1
	})
	client := cluster.NewClient(pki.RoleAdmin)
	requireSuccess(t, client.PutRecord(t.Context(), "run", "record", nil))
	cluster.WaitUntilReplicated()
	for _, disk := range disks {
		cluster.WaitUntil("the store has its reserve", func() bool { return slices.Contains(disk.ListFiles(), "reserve/0") })
		disk.SetFull(true)
	}
	requireSuccess(t, client.Remove(t.Context(), "run"))
}

func TestFullStoresThatCannotCatchUpAnswerWhetherACertificateIsRevoked(t *testing.T) {
	cluster, client := startFullStores(t)
	restartFullStores(cluster)
	worker := cluster.IssueIdentity("worker", pki.RoleWorker)
	for _, expected := range []bool{false, true} {
		if actual, err := client.IsRevoked(t.Context(), worker.Principal); err != nil || actual != expected {
			t.Fatalf("IsRevoked returned %t, %v, expected %t", actual, err, expected)
		}
		requireSuccess(t, client.Revoke(t.Context(), worker.Issuance))
	}
}
