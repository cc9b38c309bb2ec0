package quorum_test

import (
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
)

func TestTwoRestoredStoresAcceptAMergedTombstone(t *testing.T) {
	t.Parallel()
	f := &restoreFixture{t: t, Cluster: storetest.StartGroups(t, 1, func(_ int, options *store.Options) { options.TombstoneMergeCount = 2 })}
	f.client = f.NewClient(pki.RoleAdmin)
	for _, name := range []string{"first", "second", "kept"} {
		f.saveUnpinnedRun(name)
	}
	backup := f.requireBackup()
	requireSuccess(t, f.client.Remove(t.Context(), "first"))
	requireSuccess(t, f.client.Remove(t.Context(), "second"))
	expectedCount := len(getRun(t, f.client, "kept").ListObjects()) + 2 // its blob and one tombstone
	f.WaitUntil("the tombstones are merged", func() bool { return f.GetStatus(2).ObjectCount == expectedCount })
	f.stopGroup()
	f.restoreBackups([]string{backup, backup})
	f.restartGroup(time.Hour)
	requireRunNames(t, f.Cluster, f.client, "kept")
}
