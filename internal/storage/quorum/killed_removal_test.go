package quorum_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func TestRunCanBePinnedAfterAKilledRemovalAndAnExpiry(t *testing.T) {
	f := newFaultFixture(t)
	for _, stream := range []string{"expired", "failed"} {
		saveSegments(t, f.client, "run", stream, quorum.Position{}, generateSegments(1, 100))
	}
	f.WaitUntilReplicated()
	paused, resumed := make(chan struct{}), make(chan struct{})
	dialer := storerpc.NewDialer(f.IssueIdentity("operator", pki.RoleAdmin), nil)
	markPaused := sync.OnceFunc(func() { close(paused) })
	operator := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Timeout: time.Hour,
		Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
			return pausingConnection{dialer(endpoint), markPaused, resumed, false}
		}})
	ctx, kill := context.WithCancel(t.Context())
	t.Cleanup(func() { kill(); close(resumed) })
	go func() { _ = operator.RemoveWithOptions(ctx, "run", quorum.RemovalOptions{}) }()
	<-paused
	requireSuccess(t, f.client.RemoveObjects(t.Context(), getRun(t, f.client, "run").Streams[:1]))
	pinned := make(chan error, 1)
	reader := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: f.IssueIdentity("reader", pki.RoleReader),
		Timeout: time.Minute})
	go func() { pinned <- reader.Pin(t.Context(), "run") }()
	f.WaitUntil("the pin is saved", func() bool { return getRun(t, f.client, "run").HasInterruptedExpiry() })
	f.WaitUntilReplicated()
	requireSuccess(t, f.NewClient(pki.RoleStore).CancelExpiry(t.Context(), "run"))
	requireSuccess(t, <-pinned)
	if run := getRun(t, f.client, "run"); len(run.Streams) != 1 || run.Streams[0].Name != "failed" {
		t.Errorf("the run has the streams %+v, expected the failed one", run.Streams)
	}
}
