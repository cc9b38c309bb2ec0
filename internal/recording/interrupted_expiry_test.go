package recording

import (
	"errors"
	"testing"
	"time"

	"reprise/internal/event"
	"reprise/internal/object"
	"reprise/internal/pki"
	"reprise/internal/quorum"
	"reprise/internal/store/storetest"
	"reprise/internal/storerpc"
)

// tombstoneDropper fails every append of a tombstone.
type tombstoneDropper struct{ storerpc.Connection }

func (c tombstoneDropper) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Key.Kind == object.KindTombstone {
		go onResponse(&storerpc.Response{Code: storerpc.CodeDenied}, nil)
	} else {
		c.Connection.Send(request, onResponse)
	}
}

func TestMaintenanceLetsAPinSucceedAfterAnInterruptedExpiry(t *testing.T) {
	f := startFixture(t)
	f.saveRun("run", 0)
	dialer := storerpc.NewDialer(f.IssueIdentity("expirer", pki.RoleAdmin), nil)
	expirer := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return tombstoneDropper{dialer(endpoint)}
	}})
	snapshot, err := expirer.GetRun(f.ctx, "run")
	requireNoError(t, err)
	requireEqual(t, "failure of the expiry", errors.Is(expirer.Expire(f.ctx, snapshot), quorum.ErrDenied), true)

	pinned := make(chan error, 1)
	go func() { pinned <- f.newCatalog().PinRun(f.ctx, "run") }()
	f.WaitUntil("the pin is saved", func() bool {
		run, err := f.client.GetRun(f.ctx, "run")
		return err == nil && run.HasInterruptedExpiry()
	})
	f.runMaintenance(testEndTime.Add(testRetention+time.Second), nil)
	requireNoError(t, <-pinned)
	kept := f.openRecording(f.newCatalog(), "run")
	_, err = kept.ReadBlob(f.ctx, event.Hash(kept.manifest.Blobs[0]))
	requireNoError(t, err)
}
