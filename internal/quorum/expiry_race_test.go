package quorum_test

import (
	"io"
	"sync"
	"testing"

	"reprise/internal/object"
	"reprise/internal/pki"
	"reprise/internal/quorum"
	"reprise/internal/storerpc"
)

// pausingConnection holds back the appends of tombstones until resumed is closed.
type pausingConnection struct {
	storerpc.Connection
	markPaused func()
	resumed    chan struct{}
}

func (c pausingConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Method != storerpc.MethodAppend || request.Key.Kind != object.KindTombstone {
		c.Connection.Send(request, onResponse)
		return
	}
	c.markPaused()
	go func() {
		<-c.resumed
		c.Connection.Send(request, onResponse)
	}()
}

// startPausedExpiry returns once an expiry of "run" has decided to remove it, and before any store has its tombstone.
func (f *faultFixture) startPausedExpiry() (finishExpiry func() error) {
	paused, resumed, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	dialer, markPaused := storerpc.NewDialer(f.IssueIdentity("expirer", pki.RoleAdmin), nil), sync.OnceFunc(func() { close(paused) })
	expirer := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return pausingConnection{dialer(endpoint), markPaused, resumed}
	}})
	snapshot := getRun(f.t, expirer, "run")
	go func() { result <- expirer.Expire(f.t.Context(), snapshot) }()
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
	finishExpiry := f.startPausedExpiry()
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
