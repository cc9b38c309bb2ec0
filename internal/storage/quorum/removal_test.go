package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func requireRunNames(t *testing.T, cluster *storetest.Cluster, client *quorum.Client, expected ...string) {
	t.Helper()
	cluster.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		runs, _, err := restrictToStore(t, client, index).ListRuns(t.Context())
		requireSuccess(t, err)
		if !slices.EqualFunc(runs, expected, func(run *quorum.Run, name string) bool { return run.Name == name }) {
			t.Errorf("store %d lists %d runs, expected %q", index, len(runs), expected)
		}
	}
}

func TestStoreNeedsASecondOneToRemoveData(t *testing.T) {
	t.Parallel()
	var isApproving atomic.Bool
	identities := make([]*pki.Identity, quorum.GroupSize)
	cluster := storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		identities[index], options.CheckRemoval = options.Identity, func(context.Context, string, []object.Removal) error {
			if index != 0 && !isApproving.Load() {
				return errors.New("the run has not expired")
			}
			return nil
		}
	})
	admin := cluster.NewClient(pki.RoleAdmin)
	saveSegments(t, admin, "run", "stream", quorum.Position{}, generateSegments(1, 100))
	cluster.WaitUntilReplicated()
	proposer := cluster.NewConfiguredClient(quorum.Config{Groups: cluster.Groups, Identity: identities[0], Timeout: storetest.Timeout})
	run := getRun(t, proposer, "run")
	requireError(t, proposer.ExpireRun(t.Context(), run), quorum.ErrNotApproved)
	requireError(t, proposer.RemoveObjects(t.Context(), run.Streams), storerpc.CodeFenced)
	// An intent without a signature is refused.
	unsigned := cluster.NewConfiguredClient(quorum.Config{
		Groups: cluster.Groups, Dialer: storerpc.NewDialer(identities[0], nil), Timeout: storetest.Timeout,
	})
	requireError(t, unsigned.ExpireRun(t.Context(), getRun(t, unsigned, "run")), quorum.ErrDenied)

	removals := object.AppendRemoval(nil, object.NewRemoval(run.Streams[0].Info))
	message := storerpc.GetApprovalMessage(removals)
	foreignAuthority, err := pki.CreateAuthority(t.TempDir())
	requireSuccess(t, err)
	foreignAdmin, err := foreignAuthority.Issue("admin", pki.RoleAdmin, filepath.Join(t.TempDir(), "admin.pem"))
	requireSuccess(t, err)
	connection := storerpc.NewDialer(identities[0], nil)(cluster.Groups[0].Stores[1])
	defer connection.Close()
	for name, signature := range map[string][]byte{
		"the same store":         cluster.IssueIdentity(identities[0].Name, pki.RoleStore).Sign(message),
		"a reader":               cluster.IssueIdentity("reader", pki.RoleReader).Sign(message),
		"another authority":      foreignAdmin.Sign(message),
		"a store for other data": identities[1].Sign(storerpc.GetApprovalMessage(nil)),
	} {
		data := object.Tombstone{Removals: removals, Signatures: [][]byte{identities[0].Sign(message), signature}, Keys: []object.Key{run.Streams[0].Key}}.Encode()
		entry, _ := object.EncodeEntry(quorum.Position{}, object.Entry{Data: data, IsFinal: true})
		_, err := storerpc.Call(t.Context(), connection, &storerpc.Request{Method: storerpc.MethodAppend, Key: object.GetTombstoneKey(data), Payload: [][]byte{entry}})
		if !errors.Is(err, storerpc.CodeFenced) {
			t.Errorf("a second signature of %s gave %v, expected %v", name, err, storerpc.CodeFenced)
		}
	}
	requireRunNames(t, cluster, admin, "run")

	isApproving.Store(true)
	requireSuccess(t, proposer.ExpireRun(t.Context(), run))
	requireRunNames(t, cluster, admin)
}

func TestTombstoneWithoutSignaturesSpreadsOnlyFromTwoStores(t *testing.T) {
	t.Parallel()
	cluster := storetest.Start(t)
	client, dialer := cluster.NewClient(pki.RoleAdmin), storerpc.NewDialer(cluster.IssueIdentity("old", pki.RoleAdmin), nil)
	cluster.StopStore(2) // it must not become the second witness against objects that it lacks
	saveSegments(t, client, "run", "stream", quorum.Position{}, generateSegments(1, 100))
	data := object.AppendRemoval(nil, object.NewRemoval(getRun(t, client, "run").Streams[0].Info))
	saveTombstone := func(index int) {
		connection := dialer(cluster.Groups[0].Stores[index])
		defer connection.Close()
		entry, _ := object.EncodeEntry(quorum.Position{}, object.Entry{Data: data, IsFinal: true})
		_, err := storerpc.Call(t.Context(), connection, &storerpc.Request{Method: storerpc.MethodAppend, Key: object.GetTombstoneKey(data), Payload: [][]byte{entry}})
		requireSuccess(t, err)
	}
	saveTombstone(0)
	cluster.StopStore(1)
	cluster.StartStore(1)
	cluster.StartStore(2)
	cluster.WaitUntilCaughtUp()
	for _, index := range []int{1, 2} {
		if getRun(t, restrictToStore(t, client, index), "run").IsEmpty() {
			t.Fatalf("store %d lacks a run that only store 0 has removed", index)
		}
	}
	saveTombstone(1)
	requireRunNames(t, cluster, client)
}

func TestTombstonesAreForgottenAndAnOlderDiskIsEmptied(t *testing.T) {
	t.Parallel()
	epochLength := time.Hour
	cluster := storetest.StartGroups(t, 1, func(_ int, options *store.Options) { options.EpochLength = epochLength })
	restartStores := func(length time.Duration) {
		epochLength = length
		for index := range quorum.GroupSize {
			cluster.StopStore(index)
			cluster.StartStore(index)
		}
		cluster.WaitUntilReplicated()
	}
	client := cluster.NewClient(pki.RoleAdmin)
	for _, run := range []string{"removed", "reused"} {
		requireSuccess(t, client.PutRecord(t.Context(), run, "record", []byte("first")))
	}
	cluster.WaitUntilReplicated()
	cluster.StopStore(2)
	oldDisk := filepath.Join(t.TempDir(), "old")
	requireSuccess(t, os.CopyFS(oldDisk, os.DirFS(cluster.GetDirectory(2))))
	records := []object.Info{getRun(t, client, "removed").Records[0].Info, getRun(t, client, "reused").Records[0].Info}
	requireSuccess(t, errors.Join(client.Remove(t.Context(), "removed"), client.Remove(t.Context(), "reused")))
	requireSuccess(t, client.PutRecord(t.Context(), "reused", "record", []byte("second")))
	restartStores(20 * time.Millisecond)
	cluster.WaitUntil("the removals are forgotten", func() bool {
		removed, err := client.SelectRemoved(t.Context(), records)
		return err == nil && len(removed) == 0
	})
	restartStores(time.Hour)
	if data, err := client.GetRecord(t.Context(), "reused", "record"); err != nil || string(data) != "second" {
		t.Errorf("the record that was written again is %q, %v", data, err)
	}

	// The copy has fresh file times, so only the peers can tell that it is old.
	cluster.EraseStore(2)
	requireSuccess(t, os.Rename(oldDisk, cluster.GetDirectory(2)))
	cluster.StartStore(2)
	requireRunNames(t, cluster, client, "reused")

	cluster.EraseStore(0)
	cluster.EraseStore(1)
	cluster.StopStore(2)
	for index := range quorum.GroupSize {
		cluster.StartStore(index)
	}
	requireRunNames(t, cluster, client, "reused")
}

func TestRemainsOfAnExpiryThatBeatAPinAreRemoved(t *testing.T) {
	f := newFaultFixture(t)
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "owner", []quorum.Blob{newBlob([]byte("code"))}))
	maintainer, _, finishExpiry := f.startInterruptedCopy(true)
	requireError(t, maintainer.CancelExpiry(t.Context(), "run"), quorum.ErrExpiring)
	requireSuccess(t, finishExpiry())
	saveSegments(t, f.client, "run", "later", quorum.Position{}, generateSegments(1, 100))
	f.WaitUntilReplicated()
	requireSuccess(t, f.client.ResolveIntents(t.Context(), getRun(t, f.client, "run")))
	if run := getRun(t, f.client, "run"); len(run.Streams) != 1 || run.Streams[0].Name != "later" || len(run.Records) != 0 || run.HasExpiryIntent() {
		t.Errorf("run is %+v, expected only the later stream", run)
	}
	requireSuccess(t, f.client.Pin(t.Context(), "run"))
}

// groupBlocker fails the tombstones for the stores of one group.
type groupBlocker struct{ storerpc.Connection }

func (c groupBlocker) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Key.Kind == object.KindTombstone {
		go onResponse(&storerpc.Response{Code: storerpc.CodeDenied}, nil)
	} else {
		c.Connection.Send(request, onResponse)
	}
}

func TestExpiryThatStopsBetweenTwoGroupsIsFinished(t *testing.T) {
	t.Parallel()
	cluster := storetest.StartGroups(t, 2, nil)
	client, identity := cluster.NewClient(pki.RoleAdmin), cluster.IssueIdentity("expirer", pki.RoleAdmin)
	var partialCount int
	for _, blocked := range cluster.Groups {
		for index := range 16 {
			saveSegments(t, client, "run", fmt.Sprint(blocked.Name, index), quorum.Position{}, generateSegments(1, 100))
		}
		expirer := cluster.NewConfiguredClient(quorum.Config{Groups: cluster.Groups, Signer: identity, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
			if slices.Contains(blocked.Stores, endpoint) {
				return groupBlocker{storerpc.NewDialer(identity, nil)(endpoint)}
			}
			return storerpc.NewDialer(identity, nil)(endpoint)
		}})
		cluster.WaitUntilReplicated()
		before := getRun(t, expirer, "run")
		requireError(t, expirer.ExpireRun(t.Context(), before), quorum.ErrDenied)
		cluster.WaitUntilReplicated()
		run := getRun(t, client, "run")
		requireSuccess(t, client.ResolveIntents(t.Context(), run))
		expectedCount := len(before.Streams) // the intent's group is first, and has refused
		if len(run.Streams) < len(before.Streams) {
			partialCount, expectedCount = partialCount+1, 0
		}
		if count := len(getRun(t, client, "run").Streams); count != expectedCount {
			t.Errorf("%d of %d streams remain, expected %d", count, len(before.Streams), expectedCount)
		}
	}
	if partialCount != 1 {
		t.Errorf("%d expiries removed a part of the run, expected 1", partialCount)
	}
}

func TestDiskThatReturnsToARebuiltGroupKeepsItsData(t *testing.T) {
	t.Parallel()
	for name, epochs := range map[string]struct{ old, rebuilt uint64 }{"behind the group": {1, 8}, "ahead of the group": {8, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var epochLength time.Duration
			cluster := storetest.StartGroups(t, 1, func(_ int, options *store.Options) { options.EpochLength = epochLength })
			client := cluster.NewClient(pki.RoleAdmin)
			restartStores := func(length time.Duration) {
				epochLength = length
				for index := range quorum.GroupSize {
					cluster.StopStore(index)
					cluster.StartStore(index)
				}
				cluster.WaitUntilReplicated()
			}
			// saveRun returns the directory of a store that has the run and has reached epoch.
			saveRun := func(run string, epoch uint64) string {
				requireSuccess(t, client.PutRecord(t.Context(), run, "record", nil))
				if epoch > 1 {
					restartStores(20 * time.Millisecond)
				}
				cluster.WaitUntil("the stores have reached the epoch", func() bool { return cluster.GetStatus(2).Epoch >= epoch })
				restartStores(time.Hour)
				cluster.WaitUntil("the stores share a history", func() bool {
					_, err := os.Stat(filepath.Join(cluster.GetDirectory(2), "histories", "shared"))
					return err == nil
				})
				cluster.StopStore(2)
				return cluster.GetDirectory(2)
			}
			oldDisk := filepath.Join(t.TempDir(), "old")
			requireSuccess(t, os.Rename(saveRun("old", epochs.old), oldDisk))
			cluster.EraseStore(0)
			cluster.EraseStore(1)
			restartStores(time.Hour)
			directory := saveRun("rebuilt", epochs.rebuilt)
			requireSuccess(t, errors.Join(os.RemoveAll(directory), os.Rename(oldDisk, directory)))
			cluster.StartStore(2)
			requireRunNames(t, cluster, client, "old", "rebuilt")
			restartStores(time.Hour)
			requireRunNames(t, cluster, client, "old", "rebuilt")
		})
	}
}

func TestTwoRestoredBackupsRejoinTheThirdStoreWithWhatTheySavedMeanwhile(t *testing.T) {
	t.Parallel()
	epochLength := time.Hour
	cluster := storetest.StartGroups(t, 1, func(_ int, options *store.Options) { options.EpochLength = epochLength })
	client, backups := cluster.NewClient(pki.RoleAdmin), []string{t.TempDir(), t.TempDir()}
	requireSuccess(t, client.PutRecord(t.Context(), "early", "record", nil))
	cluster.WaitUntilReplicated()
	epochLength = 20 * time.Millisecond
	for index := range quorum.GroupSize {
		if cluster.StopStore(index); index < len(backups) {
			requireSuccess(t, os.CopyFS(backups[index], os.DirFS(cluster.GetDirectory(index))))
		}
		cluster.StartStore(index)
	}
	cluster.WaitUntil("the backups are stale", func() bool { return cluster.GetStatus(2).Epoch >= 8 })
	requireSuccess(t, client.PutRecord(t.Context(), "later", "record", nil))
	cluster.WaitUntilReplicated()
	epochLength = time.Hour
	cluster.StopStore(2)
	for index, backup := range backups {
		cluster.EraseStore(index)
		requireSuccess(t, os.CopyFS(cluster.GetDirectory(index), os.DirFS(backup)))
	}
	cluster.StartStore(0)
	cluster.StartStore(1)
	requireSuccess(t, client.PutRecord(t.Context(), "meanwhile", "record", nil))
	cluster.StartStore(2)
	requireRunNames(t, cluster, client, "early", "later", "meanwhile")
}
