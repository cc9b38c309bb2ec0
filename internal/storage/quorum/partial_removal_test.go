package quorum_test

import (
	"slices"
	"testing"

	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// expiringConnection is a store that lists its streams, and receives the tombstone of the whole run right afterwards.
type expiringConnection struct {
	incarnation uint64
	streamNames []string
}

func (*expiringConnection) Close() {}

func (c *expiringConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	response := storerpc.Response{View: storerpc.View{Own: c.incarnation}, IsCaughtUp: true}
	if request.Method == storerpc.MethodFindRemoved {
		response.Payload = slices.Concat(request.Payload...)
	}
	for _, name := range c.streamNames {
		info := object.Info{Key: object.Key{Run: "run", Kind: object.KindStream, Name: name}}
		info.Position = info.Advance(object.Entry{Data: []byte(name)})
		response.Objects = append(response.Objects, storerpc.Listed{Info: info})
	}
	go onResponse(&response, nil)
}

// A full store lacks some objects of a run. With only its registration, a run looks running, and later lost.
func TestListingShowsNoPartOfARunThatExpiresMeanwhile(t *testing.T) {
	connections := map[string]*expiringConnection{
		"A": {10, []string{"registration"}},
		"B": {20, []string{"events", "registration"}},
		"C": {30, []string{"links", "registration"}},
	}
	client, err := quorum.NewClient(quorum.Config{
		Groups: []quorum.Group{{Stores: []quorum.Endpoint{{Name: "A"}, {Name: "B"}, {Name: "C"}}}},
		Dialer: func(endpoint quorum.Endpoint) storerpc.Connection { return connections[endpoint.Name] },
	})
	requireSuccess(t, err)
	if run := getRun(t, client, "run"); len(run.Streams) != 0 || !run.IsVerified {
		t.Errorf("the streams are %v and IsVerified is %t, expected none and true", run.Streams, run.IsVerified)
	}
}
