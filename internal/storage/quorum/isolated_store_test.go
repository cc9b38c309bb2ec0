package quorum_test

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// isolationFixture has a saved run and a revoked reader. Its third store is stopped, and has missed the revocation.
type isolationFixture struct {
	*storetest.Cluster
	revoked, valid *quorum.Client
	isIsolated     atomic.Bool // the third store reaches no peer
}

func newIsolationFixture(t *testing.T, readsNeedPeer bool) *isolationFixture {
	f := &isolationFixture{}
	f.Cluster = storetest.StartGroups(t, 1, func(index int, options *store.Options) {
		dialer := storerpc.NewDialer(options.Identity, nil)
		options.ReadsNeedPeer, options.Dialer = readsNeedPeer, func(endpoint quorum.Endpoint) storerpc.Connection {
			return failingConnection{dialer(endpoint), func(*storerpc.Request) error {
				if index == 2 && f.isIsolated.Load() {
					return io.ErrClosedPipe
				}
				return nil
			}}
		}
	})
	admin, identity := f.NewClient(pki.RoleAdmin), f.IssueIdentity("alice", pki.RoleReader)
	requireSuccess(t, admin.PutRecord(t.Context(), "run", "record", nil))
	f.WaitUntilReplicated()
	f.StopStore(2)
	requireSuccess(t, admin.Revoke(t.Context(), identity.Serial))
	admin.Close() // its request to the third store may still be on its way
	f.isIsolated.Store(true)
	f.revoked, f.valid = f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: identity}), f.NewClient(pki.RoleReader)
	return f
}

func TestWipedStoreGivesARevokedReaderNoListing(t *testing.T) {
	t.Parallel()
	f := newIsolationFixture(t, false)
	f.EraseStore(2)
	f.StartStore(2)
	for range 2 { // with two denials, and then with one
		_, _, err := f.revoked.ListRuns(t.Context())
		requireError(t, err, quorum.ErrDenied)
		f.StopStore(1)
	}
	f.StartStore(1)
	f.isIsolated.Store(false)
	f.WaitUntil("the wiped store has caught up", func() bool {
		if runs, isVerified, _ := restrictToStore(t, f.revoked, 2).ListRuns(t.Context()); len(runs) > 0 || isVerified {
			t.Fatal("the wiped store has served the revoked reader")
		}
		return f.GetStatus(2).IsCaughtUp
	})
}

func TestStoreThatHasNotCaughtUpVerifiesNoListing(t *testing.T) {
	t.Parallel()
	f := newIsolationFixture(t, false)
	f.EraseStore(2)
	f.StopStore(1)
	f.isIsolated.Store(false)
	f.StartStore(2)
	f.WaitUntil("the wiped store has the run", func() bool {
		run, err := restrictToStore(t, f.valid, 2).GetRun(t.Context(), "run")
		return err == nil && !run.IsEmpty()
	})
	for range 2 { // with one caught-up store, and then alone
		_, isVerified, err := f.valid.ListRuns(t.Context())
		requireSuccess(t, err)
		_, readErr := f.valid.GetRecord(t.Context(), "run", "other")
		if isVerified || getRun(t, f.valid, "other").IsVerified || errors.Is(readErr, quorum.ErrNotFound) {
			t.Errorf("a listing is verified, or the read has the error %v", readErr)
		}
		_, _, err = f.revoked.ListRuns(t.Context())
		requireError(t, err, quorum.ErrDenied)
		f.StopStore(0)
	}
}

func TestTwoDenialsOutweighAStoreThatMissedTheRevocation(t *testing.T) {
	t.Parallel()
	f := newIsolationFixture(t, false)
	f.StartStore(2)
	_, _, err := f.revoked.ListRuns(t.Context())
	requireError(t, err, quorum.ErrDenied)
}

func TestIsolatedStoreServesReadersUnlessReadsNeedAPeer(t *testing.T) {
	t.Parallel()
	for _, readsNeedPeer := range []bool{false, true} {
		f := newIsolationFixture(t, readsNeedPeer)
		f.StartStore(2)
		readRecord := func(client *quorum.Client) error {
			_, err := restrictToStore(t, client, 2).GetRecord(t.Context(), "run", "record")
			return err
		}
		if readsNeedPeer {
			requireErrorText(t, readRecord(f.revoked), "reads_need_peer")
		} else {
			requireSuccess(t, readRecord(f.valid))
		}
		f.isIsolated.Store(false)
		f.WaitUntilCaughtUp()
		f.WaitUntil("the valid reader is served", func() bool { return readRecord(f.valid) == nil })
		requireErrorText(t, readRecord(f.revoked), "is revoked")
	}
}
