package retention

import (
	"fmt"
	"slices"
	"testing"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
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

// backUpDuringExpiry returns the directories of a backup, during which all runs have expired.
func (f *fixture) backUpDuringExpiry() []string {
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, true)
	}
	f.runMaintenance()
	firstBackups := f.writeGroupBackup(0)
	f.expireRuns()
	f.requireRuns()
	return slices.Concat(firstBackups, f.writeGroupBackup(1))
}

func TestRunThatExpiresDuringABackupIsRestoredWholeOrNotAtAll(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	directories := slices.Compact(f.backUpDuringExpiry())
	f.eraseStores(2 * quorum.GroupSize)
	_, err := f.importBackups(f.client, directories...)
	requireNoError(t, err)
	f.requireRuns()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}

func TestRunThatExpiredBetweenTwoDataDirectoriesExpiresAgain(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	f.restoreStores(0, f.backUpDuringExpiry())
	f.expireRuns()
	f.expireRevivedStarts()
	f.requireRuns()
}
