package quorum_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// pausingConnection holds back the appends of tombstones until resumed is closed.
type pausingConnection struct {
	storerpc.Connection
	markPaused func()
	resumed    chan struct{}
	// isAccepted makes them arrive as if from a store that accepted them before the pause.
	isAccepted bool
}

func (c pausingConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Method != storerpc.MethodAppend || request.Key.Kind != object.KindTombstone {
		c.Connection.Send(request, onResponse)
		return
	}
	if c.markPaused(); c.isAccepted {
		request.Intent = object.Key{}
	}
	go func() {
		<-c.resumed
		c.Connection.Send(request, onResponse)
	}()
}

// startPausedExpiry returns once an expiry of "run" has decided to remove it, and before any store has its tombstone.
func (f *faultFixture) startPausedExpiry(isAccepted bool) (finishExpiry func() error) {
	paused, resumed, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	dialer, markPaused := storerpc.NewDialer(f.IssueIdentity("expirer", pki.RoleAdmin), nil), sync.OnceFunc(func() { close(paused) })
	expirer := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: time.Hour, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return pausingConnection{dialer(endpoint), markPaused, resumed, isAccepted}
	}})
	snapshot := getRun(f.t, expirer, "run")
	go func() { result <- expirer.ExpireRun(f.t.Context(), snapshot) }()
	<-paused
	return func() error {
		close(resumed)
		return <-result
	}
}

func TestReusedRunNameKeepsItsCodeDuringExpiry(t *testing.T) {
	f := newFaultFixture(t)
	shared, private := newBlob([]byte("shared")), newBlob([]byte("private"))
	f.appendSegments(3, 100)
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "owner", []quorum.Blob{shared}))
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "owner", []quorum.Blob{private}))
	f.WaitUntilReplicated()
	finishExpiry := f.startPausedExpiry(false)
	saveSegments(t, f.client, "run", "later", quorum.Position{}, generateSegments(1, 100))
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "later", []quorum.Blob{shared}))
	requireSuccess(t, finishExpiry())
	for index := range quorum.GroupSize {
		reader := restrictToStore(t, f.client, index)
		f.WaitUntil("the expired code is deleted", func() bool { return reader.ReadBlob(t.Context(), private.Hash, io.Discard) != nil })
	}
	f.WaitUntilReplicated()
	requireSuccess(t, f.client.ReadBlob(t.Context(), shared.Hash, io.Discard))
}

func TestPinSurvivesAnExpiryThatWasOnlyPaused(t *testing.T) {
	f := newFaultFixture(t)
	code := newBlob([]byte("code"))
	f.appendSegments(6, 1<<20)
	requireSuccess(t, f.client.PutRecord(t.Context(), "run", "record", []byte("data")))
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "owner", []quorum.Blob{code}))
	if f.client.SaveBlobs(t.Context(), "run", "owner", []quorum.Blob{{Hash: quorum.Hash{1}}}) == nil {
		t.Fatal("saved a blob without content")
	}
	f.WaitUntilReplicated()
	finishExpiry, pinned := f.startPausedExpiry(true), make(chan error, 1)
	reader := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: f.IssueIdentity("reader", pki.RoleReader), Timeout: time.Minute})
	go func() { pinned <- reader.Pin(t.Context(), "run") }()
	f.WaitUntil("the pin is saved", func() bool { return getRun(t, f.client, "run").HasInterruptedExpiry() })
	f.WaitUntilReplicated() // the listing may have shown it on one store only
	requireSuccess(t, f.NewClient(pki.RoleStore).CancelExpiry(t.Context(), "run"))
	requireSuccess(t, <-pinned)
	requireSuccess(t, finishExpiry())
	f.requireThreeCopies()
	requireSuccess(t, f.client.ReadBlob(t.Context(), code.Hash, io.Discard))
	if run := getRun(t, f.client, "run"); len(run.Streams) != 1 || len(run.Records) != 1 || string(run.Records[0].Data) != "data" {
		t.Fatalf("run is %+v, expected its stream and its record", run)
	}

	requireSuccess(t, f.client.Unpin(t.Context(), "run"))
	requireSuccess(t, f.client.ExpireRun(t.Context(), getRun(t, f.client, "run")))
	if run := getRun(t, f.client, "run"); !run.IsEmpty() {
		t.Errorf("expired run is %+v", run)
	}
}

// hookedConnection calls beforeSend with each request.
type hookedConnection struct {
	storerpc.Connection
	beforeSend func(*storerpc.Request)
}

func (c hookedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	go func() {
		c.beforeSend(request)
		c.Connection.Send(request, onResponse)
	}()
}

// A record that only one store has stops no expiry, so one may still decide while the record is being copied.
func TestConfirmKeptSeesAnExpiryThatPrecedesTheRepair(t *testing.T) {
	f := newFaultFixture(t)
	f.appendSegments(3, 100)
	requireSuccess(t, f.client.PutRecord(t.Context(), "run", "record", nil))
	f.WaitUntilReplicated()
	repairStarted, expiryStarted := make(chan struct{}), make(chan struct{})
	dialer, markRepairStarted := storerpc.NewDialer(f.IssueIdentity("sealer", pki.RoleAdmin), nil), sync.OnceFunc(func() { close(repairStarted) })
	sealer := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: time.Hour, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return hookedConnection{dialer(endpoint), func(request *storerpc.Request) {
			if request.Method == storerpc.MethodAppend {
				markRepairStarted()
				<-expiryStarted
			}
		}}
	}})
	f.StopStore(1)
	f.StopStore(2)
	before, result := getRun(t, sealer, "run"), make(chan error, 1)
	f.startStores()
	f.WaitUntilCaughtUp()
	go func() { result <- sealer.ConfirmKept(t.Context(), before) }()
	<-repairStarted
	finishExpiry := f.startPausedExpiry(true)
	close(expiryStarted)
	f.WaitUntil("the pin is saved", func() bool {
		if len(result) != 0 {
			t.Fatalf("ConfirmKept returned %v while the expiry could still remove the run", <-result)
		}
		return getRun(t, f.client, "run").HasInterruptedExpiry()
	})
	requireSuccess(t, finishExpiry())
	requireError(t, <-result, quorum.ErrExpiring)
}

// startInterruptedCopy returns a maintainer that resumes a paused expiry of a pinned run in the middle of its copy.
func (f *faultFixture) startInterruptedCopy(isAccepted bool) (maintainer, pinner *quorum.Client, finishExpiry func() error) {
	t := f.t
	f.appendSegments(3, 100)
	requireSuccess(t, f.client.PutRecord(t.Context(), "run", "record", []byte("data")))
	f.WaitUntilReplicated()
	finishExpiry = sync.OnceValue(f.startPausedExpiry(isAccepted))
	if !isAccepted {
		f.WaitUntilReplicated() // a store refuses the expiry only if it has received the intent before the pin
	}
	pinner = f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: f.IssueIdentity("reader", pki.RoleReader), Timeout: time.Second})
	f.WaitUntil("a pin is saved and not confirmed", func() bool { return errors.Is(pinner.Pin(t.Context(), "run"), quorum.ErrExpiring) })
	f.WaitUntilReplicated()
	dialer := storerpc.NewDialer(f.IssueIdentity("maintainer", pki.RoleAdmin), nil)
	maintainer = f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return hookedConnection{dialer(endpoint), func(request *storerpc.Request) {
			if request.Method == storerpc.MethodAppend && request.Key.Kind == object.KindRecord {
				_ = finishExpiry() // the caller checks it
			}
		}}
	}})
	return maintainer, pinner, finishExpiry
}

func TestExpiryThatResumesDuringTheCopyIsRefused(t *testing.T) {
	f := newFaultFixture(t)
	maintainer, _, finishExpiry := f.startInterruptedCopy(false)
	requireSuccess(t, maintainer.CancelExpiry(t.Context(), "run"))
	requireError(t, finishExpiry(), storerpc.CodeFenced)
	requireSuccess(t, f.client.Pin(t.Context(), "run"))
	f.requireThreeCopies()
}

func TestNoPinIsConfirmedOnAPartlyCopiedRun(t *testing.T) {
	f := newFaultFixture(t)
	maintainer, pinner, finishExpiry := f.startInterruptedCopy(true)
	for range 2 {
		requireError(t, maintainer.CancelExpiry(t.Context(), "run"), quorum.ErrExpiring)
	}
	requireSuccess(t, finishExpiry())
	if pinner.Pin(t.Context(), "run") == nil {
		t.Error("a pin was confirmed on a run whose stream has expired")
	}
}

// A tombstone that only one store has can hide the links from one listing and the streams from none.
func TestNoPinIsConfirmedWithoutTheCode(t *testing.T) {
	f := newFaultFixture(t)
	f.appendSegments(3, 100)
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "owner", []quorum.Blob{newBlob([]byte("code"))}))
	f.WaitUntilReplicated()
	finishExpiry := f.startPausedExpiry(true)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = f.client.Pin(ctx, "run") }()
	f.WaitUntil("the pin is saved", func() bool { return getRun(t, f.client, "run").HasInterruptedExpiry() })
	f.WaitUntilReplicated()
	requireSuccess(t, f.client.RemoveObjects(t.Context(), getRun(t, f.client, "run").SelectObjects(object.KindLink)))
	requireError(t, f.client.CancelExpiry(t.Context(), "run"), quorum.ErrExpiring)
	requireSuccess(t, finishExpiry())
}

// hidingConnection answers as a store that has a tombstone for every stream.
type hidingConnection struct{ storerpc.Connection }

func (c hidingConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	c.Connection.Send(request, func(response *storerpc.Response, err error) {
		if err == nil && request.Method == storerpc.MethodList {
			response.Objects = slices.DeleteFunc(response.Objects, func(listed storerpc.Listed) bool { return listed.Kind == object.KindStream })
		} else if err == nil && request.Method == storerpc.MethodFindRemoved {
			response.Payload = bytes.Join(request.Payload, nil)
		}
		onResponse(response, err)
	})
}

// If the intent went while the other stores still had the run, they would confirm a pin, and then receive the tombstone.
func TestIntentOutlastsATombstoneThatOnlyOneStoreHas(t *testing.T) {
	for name, withdrawIntent := range map[string]func(f *faultFixture, maintainer *quorum.Client) error{
		"later expiry": func(f *faultFixture, maintainer *quorum.Client) error {
			return maintainer.ExpireRun(f.t.Context(), getRun(f.t, maintainer, "run"))
		},
		"cancellation": func(f *faultFixture, maintainer *quorum.Client) error {
			requireSuccess(f.t, f.client.PutPin(f.t.Context(), "run"))
			return maintainer.CancelExpiry(f.t.Context(), "run")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFaultFixture(t)
			f.appendSegments(3, 100)
			f.WaitUntilReplicated()
			finishExpiry := f.startPausedExpiry(true)
			f.WaitUntilReplicated()
			f.StopStore(2) // so that every listing includes store 0
			dialer := storerpc.NewDialer(f.IssueIdentity("maintainer", pki.RoleAdmin), nil)
			maintainer := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
				if endpoint == f.Groups[0].Stores[0] {
					return hidingConnection{dialer(endpoint)}
				}
				return dialer(endpoint)
			}})
			requireSuccess(t, withdrawIntent(f, maintainer))
			if run := getRun(t, f.client, "run"); !run.IsEmpty() || len(run.SelectObjects(object.KindExpiry)) != 0 {
				t.Errorf("run is %+v, expected no stream and no intent", run)
			}
			requireSuccess(t, finishExpiry())
		})
	}
}

func TestMergedTombstonesStillKeepAnOldDiskFromRevivingRuns(t *testing.T) {
	t.Parallel()
	const runCount, mergeCount = 40, 4
	cluster := storetest.StartGroups(t, 1, func(_ int, options *store.Options) { options.TombstoneMergeCount = mergeCount })
	client := cluster.NewClient(pki.RoleAdmin)
	for index := range runCount + 1 {
		saveSegments(t, client, fmt.Sprint("run", index), "stream", quorum.Position{}, generateSegments(1, 100))
	}
	cluster.WaitUntilReplicated()
	cluster.StopStore(2)
	oldDisk := filepath.Join(t.TempDir(), "old")
	requireSuccess(t, os.CopyFS(oldDisk, os.DirFS(cluster.GetDirectory(2))))
	cluster.StartStore(2)
	for index := range runCount {
		requireSuccess(t, client.ExpireRun(t.Context(), getRun(t, client, fmt.Sprint("run", index))))
	}
	isMerged := func(index int) bool { return cluster.GetStatus(index).ObjectCount <= mergeCount }
	cluster.WaitUntil("the tombstones are merged", func() bool { return isMerged(0) && isMerged(1) && isMerged(2) })
	cluster.EraseStore(0)
	cluster.StartStore(0)
	cluster.WaitUntilCaughtUp()
	cluster.EraseStore(2)
	requireSuccess(t, os.Rename(oldDisk, cluster.GetDirectory(2)))
	cluster.StartStore(2)
	for isDone := false; !isDone; {
		isDone = isMerged(2)
		if runs, isVerified, err := client.ListRuns(t.Context()); err == nil && isVerified && len(runs) != 1 {
			t.Fatalf("listed %d runs, expected 1", len(runs))
		}
	}
	cluster.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		if runs, _, err := restrictToStore(t, client, index).ListRuns(t.Context()); err != nil || len(runs) != 1 {
			t.Errorf("store %d lists %d runs, %v; expected 1", index, len(runs), err)
		}
	}
}

func TestOldDiskRevivesNothingWhenOnlyOneStoreStillHasTheTombstones(t *testing.T) {
	t.Parallel()
	const runCount = 12
	cluster := storetest.StartGroups(t, 1, func(_ int, options *store.Options) { options.TombstoneMergeCount = 2 })
	client := cluster.NewClient(pki.RoleAdmin)
	for index := range runCount + 1 {
		saveSegments(t, client, fmt.Sprint("run", index), "stream", quorum.Position{}, generateSegments(1, 100))
	}
	cluster.WaitUntilReplicated()
	cluster.StopStore(2)
	for index := range runCount {
		requireSuccess(t, client.Remove(t.Context(), fmt.Sprint("run", index)))
	}
	cluster.EraseStore(0)
	cluster.StartStore(0)
	cluster.StartStore(2)
	cluster.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		if runs, _, err := restrictToStore(t, client, index).ListRuns(t.Context()); err != nil || len(runs) != 1 {
			t.Errorf("store %d lists %d runs, %v; expected 1", index, len(runs), err)
		}
	}
}
