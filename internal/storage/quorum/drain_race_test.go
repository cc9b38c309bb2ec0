package quorum_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/membership"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// delayedConnection delays the requests to a drained group until the drain has ended, and counts the responses to one method.
type delayedConnection struct {
	storerpc.Connection
	method        storerpc.Method
	isRemaining   bool
	responseCount *atomic.Int32
	drainEnded    <-chan struct{}
}

func (c delayedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	go func() {
		if !c.isRemaining {
			<-c.drainEnded
		}
		c.Connection.Send(request, func(response *storerpc.Response, err error) {
			if request.Method == c.method {
				c.responseCount.Add(1)
			}
			onResponse(response, err)
		})
	}()
}

func TestLookupFindsAStreamThatADrainMovesMeanwhile(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		method    storerpc.Method
		hasStream func(*quorum.Client, quorum.StreamRange) bool
	}{
		"GetRun": {storerpc.MethodList, func(client *quorum.Client, stream quorum.StreamRange) bool {
			run, err := client.GetRun(t.Context(), stream.Run)
			return err == nil && run.IsVerified && len(run.Streams) == 1
		}},
		"ReadStream": {storerpc.MethodRead, func(client *quorum.Client, stream quorum.StreamRange) bool {
			_, err := readSegments(t, client, stream)
			return err == nil
		}},
		"GetStreamState": {storerpc.MethodAppend, func(client *quorum.Client, stream quorum.StreamRange) bool {
			state, _ := client.GetStreamState(t.Context(), stream.Run, stream.Name)
			return state == quorum.StreamPresent
		}},
		"AskEachGroup": {storerpc.MethodRead, func(client *quorum.Client, stream quorum.StreamRange) bool {
			key := object.Key{Run: stream.Run, Kind: object.KindStream, Name: stream.Name}
			payloads, _ := client.AskEachGroup(t.Context(), storerpc.Request{Method: storerpc.MethodRead, Key: key, Limit: 1 << 20})
			return len(payloads) == 1
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := storetest.StartGroups(t, 2, nil)
			admin := cluster.NewClient(pki.RoleAdmin)
			stream, _ := saveSegments(t, admin, "run", "stream", quorum.Position{}, generateSegments(1, 10))
			drained := admin.GetStreamGroup(stream.Run, stream.Name)

			var responseCount atomic.Int32
			identity, drainEnded := cluster.IssueIdentity("delayed", pki.RoleAdmin), make(chan struct{})
			markDrainEnded := sync.OnceFunc(func() { close(drainEnded) })
			defer markDrainEnded()
			client := cluster.NewConfiguredClient(quorum.Config{
				Groups: cluster.Groups, Identity: identity, Timeout: storetest.Timeout, ProbeTimeout: storetest.Timeout,
				Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
					connection := storerpc.NewDialer(identity, nil)(endpoint)
					return delayedConnection{connection, testCase.method, !drained.HasStore(endpoint.Name), &responseCount, drainEnded}
				},
			})
			isFound := make(chan bool, 1)
			go func() { isFound <- testCase.hasStream(client, stream) }()
			cluster.WaitUntil("the remaining group has answered", func() bool { return responseCount.Load() >= quorum.GroupSize })
			_, err := membership.DrainGroup(t.Context(), admin, drained.Name, nil)
			requireSuccess(t, err)
			for index, storeName := range client.GetStoreNames() {
				if drained.HasStore(storeName) {
					cluster.StopStore(index)
					continue
				}
				cluster.WaitUntil("the client knows of the removal", func() bool {
					_, err := client.GetStatus(t.Context(), storeName)
					return err == nil && len(client.GetGroups()) == 1
				})
			}
			markDrainEnded()
			if !<-isFound {
				t.Fatal("the answer lacks the stream")
			}
		})
	}
}
