package retention

import (
	"fmt"
	"slices"
	"testing"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/testbed/knownissue"
)

// writeGroupBackup does what 'cluster backup' does for one group, and returns the directory once for each of its stores.
func (f *fixture) writeGroupBackup(groupIndex int) []string {
	f.t.Helper()
	f.WaitUntilReplicated()
	options := store.BackupOptions{
		Directory: f.t.TempDir(), Group: f.Groups[groupIndex], FleetGroups: f.Groups, Dialer: f.client.DialStore, Verifier: f.client.GetSigner(),
	}
	_, err := store.WriteBackup(f.ctx, options)
	requireNoError(f.t, err)
	return slices.Repeat([]string{options.Directory}, quorum.GroupSize)
}

func TestRunThatExpiresDuringABackupIsRestoredWholeOrNotAtAll(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, true)
	}
	f.runMaintenance()
	firstBackups := f.writeGroupBackup(0)
	f.expireRuns()
	f.requireRuns()
	f.restoreStores(0, slices.Concat(firstBackups, f.writeGroupBackup(1)))
	f.expireRuns()
	statuses, err := f.newCatalog().ListRuns(f.ctx, recording.Filter{})
	requireNoError(t, err)
	var checkErr error
	for _, status := range statuses {
		if status.HasLostHost || status.HasLostData {
			checkErr = fmt.Errorf("run %s is lost", status.Name)
		}
	}
	f.expireRevivedStarts()
	f.requireRuns()
	knownissue.ExpectFailure(t, "backup-during-expiry-restores-lost-run", "is lost", checkErr)
}
