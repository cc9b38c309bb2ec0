package quorum_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// slowDiskConnection delays every response except a status by more than two failover timeouts.
type slowDiskConnection struct{ storerpc.Connection }

func (c slowDiskConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Method == storerpc.MethodGetStatus {
		c.Connection.Send(request, onResponse)
		return
	}
	c.Connection.Send(request, func(response *storerpc.Response, err error) {
		time.AfterFunc(2500*time.Millisecond, func() { onResponse(response, err) })
	})
}

func TestStreamIsSavedIfAllGroupsAreSlow(t *testing.T) {
	t.Parallel()
	const groupCount = 2
	cluster := storetest.StartGroups(t, groupCount, nil)
	identity := cluster.IssueIdentity("agent", pki.RoleAgent)
	dial := storerpc.NewDialer(identity, nil)
	client := cluster.NewConfiguredClient(quorum.Config{Groups: cluster.Groups, Identity: identity, Timeout: storetest.Timeout,
		Dialer: func(endpoint quorum.Endpoint) storerpc.Connection { return slowDiskConnection{dial(endpoint)} }})
	for index := range groupCount {
		writer, err := client.OpenFailoverStream("run", fmt.Sprint("stream", index))
		requireSuccess(t, err)
		_, err = writer.Append(simulatedSegments[0])
		requireSuccess(t, err)
		err = writer.WaitUntilSaved(t.Context(), 1)
		writer.Close()
		if !errors.Is(err, quorum.ErrGroupUnavailable) {
			requireSuccess(t, err)
			return
		}
	}
	t.Errorf("the writer has left a slow group %d times, expected it to stay in the last one", groupCount)
}
