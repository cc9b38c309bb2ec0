package quorum_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// scriptedConnection answers each request with the next response, and repeats the last.
type scriptedConnection struct {
	mutex     sync.Mutex
	responses []storerpc.Response
}

func (*scriptedConnection) Close() {}

func (c *scriptedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response := c.responses[0]
	c.responses = c.responses[min(1, len(c.responses)-1):]
	if request.Method == storerpc.MethodRead {
		response.Code = map[bool]storerpc.Code{true: storerpc.CodeAbsent, false: storerpc.CodeUnknown}[response.IsCaughtUp]
	}
	go onResponse(&response, nil)
}

// newScriptedClient returns a client of three empty stores. Only C is caught up, and A answers with the given incarnations.
func newScriptedClient(t *testing.T, incarnations []uint64) *quorum.Client {
	connections := map[string]*scriptedConnection{
		"A": {},
		"B": {responses: []storerpc.Response{{View: storerpc.View{Own: 20}}}},
		"C": {responses: []storerpc.Response{{View: storerpc.View{Own: 30}, IsCaughtUp: true}}},
	}
	for _, incarnation := range incarnations {
		connections["A"].responses = append(connections["A"].responses, storerpc.Response{View: storerpc.View{Own: incarnation}})
	}
	client, err := quorum.NewClient(quorum.Config{
		Groups: []quorum.Group{{Stores: []quorum.Endpoint{{Name: "A"}, {Name: "B"}, {Name: "C"}}}},
		Dialer: func(endpoint quorum.Endpoint) storerpc.Connection { return connections[endpoint.Name] },
	})
	requireSuccess(t, err)
	return client
}

// Two disks that are lost in turn can both answer one request as empty.
func TestThreeAnswersProveAbsenceOnlyFromConcurrentIncarnations(t *testing.T) {
	for _, incarnations := range [][]uint64{{10}, {10, 11}} {
		isExpected := len(incarnations) == 1
		if run := getRun(t, newScriptedClient(t, incarnations), "run"); run.IsVerified != isExpected {
			t.Errorf("incarnations %v: IsVerified is %t, expected %t", incarnations, run.IsVerified, isExpected)
		}
		if _, err := newScriptedClient(t, incarnations).GetRecord(t.Context(), "run", "record"); errors.Is(err, quorum.ErrNotFound) != isExpected {
			t.Errorf("incarnations %v: error is %v, expected ErrNotFound: %t", incarnations, err, isExpected)
		}
	}
}

// An errgroup cancels its context with the error of another call.
func TestCauseOfACancellationIsNoAnswer(t *testing.T) {
	f := newFaultFixture(t)
	for index := range quorum.GroupSize {
		f.FreezeStore(index)
	}
	for _, cause := range []error{quorum.ErrNotFound, quorum.ErrRemoved} {
		ctx, cancel := context.WithCancelCause(t.Context())
		cancel(cause)
		_, readErr := f.client.GetRecord(ctx, "run", "record")
		for _, err := range []error{readErr, f.client.PutRecord(ctx, "run", "record", nil)} {
			if errors.Is(err, cause) || !errors.Is(err, context.Canceled) {
				t.Errorf("error is %v, expected only %v", err, context.Canceled)
			}
		}
	}
}

func TestWriterFailsWhenAllDisksAreLost(t *testing.T) {
	f := newFaultFixture(t)
	f.appendSegments(3, 100)
	for index := range quorum.GroupSize {
		f.EraseStore(index)
	}
	f.startStores()
	writer, err := f.client.OpenStream("run", "stream", f.end)
	requireSuccess(t, err)
	end, err := writer.Append(f.segments[0])
	requireSuccess(t, err)
	requireError(t, writer.WaitUntilSaved(t.Context(), end.Length), quorum.ErrStreamLost)
}
