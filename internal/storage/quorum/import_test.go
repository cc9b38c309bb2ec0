package quorum_test

import (
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// slowConnection takes a minute for each append, and reports the progress of that transfer.
type slowConnection struct {
	storerpc.Connection
	startTime time.Time
}

func (c slowConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Method != storerpc.MethodAppendBatch {
		c.Connection.Send(request, onResponse)
		return
	}
	time.AfterFunc(time.Until(c.startTime.Add(time.Minute)), func() { c.Connection.Send(request, onResponse) })
}

func (c slowConnection) GetProgress() uint64 { return uint64(time.Since(c.startTime).Microseconds()) }

func TestImportOfAStreamOutlastsTheTimeoutWhileItsLinkTransfers(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		cluster := storetest.Start(t)
		identity, startTime := cluster.IssueIdentity("admin", pki.RoleAdmin), time.Now()
		dial := cluster.NewDialer(identity)
		client := cluster.NewConfiguredClient(quorum.Config{Groups: cluster.Groups, Identity: identity,
			Dialer: func(endpoint storerpc.Endpoint) storerpc.Connection { return slowConnection{dial(endpoint), startTime} }})
		key := object.Key{Run: "run", Kind: object.KindStream, Name: "stream"}
		requireSuccess(t, client.ImportObject(t.Context(), cluster.Groups[0].Name, key,
			func(_ object.Key, visit func(object.Entry, quorum.Position) error) error {
				return visit(generateSegments(1, 100)[0], quorum.Position{Length: 1})
			}))
		if run, err := client.GetRun(t.Context(), "run"); err != nil || len(run.Streams) != 1 {
			t.Errorf("GetRun returned %+v and %v, expected one stream", run, err)
		}
	})
}
