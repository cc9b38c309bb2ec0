package quorum_test

import (
	"errors"
	"fmt"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/testbed/knownissue"
)

func TestOldBackupsOnTwoStoresReviveNothing(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("removed")
	backups := f.createBackups()
	f.removeAndForget("removed")
	f.stopGroup()
	f.restoreBackups(backups[:2])
	f.StartStore(0)
	f.StartStore(1)
	requireSuccess(t, f.client.PutRecord(t.Context(), "meanwhile", "record", nil))
	f.StartStore(2)
	f.WaitUntilReplicated()
	var err error
	if !getRun(t, f.client, "removed").IsEmpty() {
		err = errors.New("the run has returned")
	}
	knownissue.ExpectFailure(t, "two-old-backups-revive-removed-run", "has returned", err)
}

func TestEmptyGroupWithAnOldConfigurationKnowsOfALaterGroup(t *testing.T) {
	t.Parallel()
	groupCount := 2
	cluster := storetest.StartGroups(t, groupCount, func(_ int, options *store.Options) { options.Groups = options.Groups[:groupCount] })
	writer := cluster.NewClient(pki.RoleAdmin)
	for index := range 8 {
		requireSuccess(t, writer.PutRecord(t.Context(), fmt.Sprint("run", index), "record", nil))
	}
	writer.Close()
	for index := range 2 * quorum.GroupSize {
		cluster.StopStore(index)
	}
	groupCount = 1
	for index := range quorum.GroupSize {
		cluster.EraseStore(index)
		cluster.StartStore(index)
	}
	reader := cluster.NewConfiguredClient(quorum.Config{Groups: cluster.Groups[:1], Identity: cluster.IssueIdentity("reader", pki.RoleReader), Timeout: storetest.Timeout})
	for index := range quorum.GroupSize {
		cluster.WaitUntil("the store is caught up", func() bool { return cluster.GetStatus(index).IsCaughtUp })
	}
	var err error
	if _, isVerified, _ := reader.ListRuns(t.Context()); isVerified { // an error is the expected result
		err = errors.New("the listing is verified without the second group")
	}
	knownissue.ExpectFailure(t, "empty-group-forgets-later-group", "is verified", err)
}
