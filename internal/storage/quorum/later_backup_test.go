package quorum_test

import (
	"io"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// expireOnStores sends the tombstone of an expiry of the run name to the first storeCount stores.
func (f *restoreFixture) expireOnStores(name string, storeCount int) {
	var tombstone object.Tombstone
	for _, listed := range getRun(f.t, f.client, name).ListObjects() {
		tombstone.Removals = object.AppendRemoval(tombstone.Removals, object.NewRemoval(listed.Info))
	}
	for _, signerName := range []string{"proposer", "approver"} {
		tombstone.Signatures = append(tombstone.Signatures, f.IssueIdentity(signerName, pki.RoleStore).Sign(storerpc.GetApprovalMessage(tombstone.Removals)))
	}
	data := tombstone.Encode()
	entry, _ := object.EncodeEntry(quorum.Position{}, object.Entry{Data: data, IsFinal: true})
	for _, endpoint := range f.Groups[0].Stores[:storeCount] {
		connection := f.client.DialStore(endpoint)
		_, err := storerpc.Call(f.t.Context(), connection, &storerpc.Request{Method: storerpc.MethodAppend, Key: object.GetTombstoneKey(data), Payload: [][]byte{entry}})
		connection.Close()
		requireSuccess(f.t, err)
	}
}

func (f *restoreFixture) requireBackup() string {
	directory, _, err := f.writeBackup(nil)
	requireSuccess(f.t, err)
	return directory
}

// saveUnpinnedRun returns a function that requires each store to have all of the run.
func (f *restoreFixture) saveUnpinnedRun(name string) (requireWhole func()) {
	segments, blob := generateSegments(2, 10), newBlob([]byte("code"))
	stream, _ := saveSegments(f.t, f.client, name, "stream", quorum.Position{}, segments)
	requireSuccess(f.t, f.client.SaveBlobs(f.t.Context(), name, "stream/", []quorum.Blob{blob}))
	f.saveRun(name)
	return func() {
		f.WaitUntilReplicated()
		for index := range quorum.GroupSize {
			client := restrictToStore(f.t, f.client, index)
			requireSegments(f.t, client, stream, segments)
			requireSuccess(f.t, client.ReadBlob(f.t.Context(), blob.Hash, io.Discard))
			_, err := client.GetRecord(f.t.Context(), name, "record")
			requireSuccess(f.t, err)
		}
	}
}

func TestExpiryInALaterBackupDeletesNoRestoredRun(t *testing.T) {
	t.Parallel()
	for name, mergeBackup := range map[string]func(f *restoreFixture, later string){
		"one store":           func(f *restoreFixture, later string) { f.restoreBackups([]string{later}) },
		"two stores":          func(f *restoreFixture, later string) { f.restoreBackups([]string{later, later}) },
		"beside an empty one": func(f *restoreFixture, later string) { f.restoreBackups([]string{later, f.t.TempDir()}) },
		"extracted in place":  func(f *restoreFixture, later string) { f.extractInPlace([]string{later, later}) },
		"restarted without the third": func(f *restoreFixture, later string) {
			f.stopGroup()
			f.restoreBackups([]string{later, later})
			f.StartStore(0)
			f.StartStore(1)
			requireSuccess(f.t, f.client.PutRecord(f.t.Context(), "later", "second", nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newRestoreFixture(t, 1)
			requireWhole := f.saveUnpinnedRun("run")
			earlier := f.requireBackup()
			f.expireOnStores("run", quorum.GroupSize)
			f.saveRun("later")
			later := f.requireBackup()
			f.restoreGroupFrom(earlier)
			mergeBackup(f, later)
			f.restartGroup(time.Hour)
			f.StopStore(2)
			merged := f.requireBackup()
			f.StartStore(2)
			requireWhole()
			requireRunNames(t, f.Cluster, f.client, "later", "run")
			f.expireOnStores("run", quorum.GroupSize)
			requireRunNames(t, f.Cluster, f.client, "later")
			f.restoreGroupFrom(merged)
			requireWhole()
		})
	}
}

func TestStoreThatHasMissedAnExpiryAcceptsItFromABackup(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveUnpinnedRun("run")
	earlier := f.requireBackup()
	f.restartGroup(time.Hour)
	f.StopStore(2)
	f.expireOnStores("run", 2)
	f.restoreBackups([]string{f.requireBackup(), earlier})
	f.StartStore(0)
	f.StartStore(1)
	f.WaitUntil("the second store has copied the tombstone", func() bool { return f.GetStatus(1).ObjectCount <= f.GetStatus(0).ObjectCount+1 }) // it keeps the blob
	f.restartGroup(time.Hour)
	requireRunNames(t, f.Cluster, f.client)
}

func TestAdministratorsRemovalInALaterBackupStillApplies(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveUnpinnedRun("removed")
	requireWhole := f.saveUnpinnedRun("pinned")
	earlier := f.requireBackup()
	requireSuccess(t, f.client.Remove(t.Context(), "removed"))
	requireSuccess(t, f.client.Remove(t.Context(), "pinned"))
	f.WaitUntilReplicated()
	later := f.requireBackup()
	f.restoreGroupFrom(earlier)
	requireSuccess(t, f.client.Pin(t.Context(), "pinned"))
	f.WaitUntilReplicated()
	f.restoreBackups([]string{later, later})
	f.restartGroup(time.Hour)
	requireWhole()
	requireRunNames(t, f.Cluster, f.client, "pinned")
}
