package recording

import (
	"fmt"
	"sync/atomic"
	"testing"

	"reprise/internal/capture/segment"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/knownissue"
)

// payloadCounter adds the size of each response's payload to byteCount.
type payloadCounter struct {
	storerpc.Connection
	byteCount *atomic.Int64
}

func (c payloadCounter) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	c.Connection.Send(request, func(response *storerpc.Response, err error) {
		if response != nil {
			c.byteCount.Add(int64(len(response.Payload)))
		}
		onResponse(response, err)
	})
}

// measureFailureListing returns the bytes that the second of two listings reads for an idle script.
func measureFailureListing(t *testing.T, heartbeatCount int) int64 {
	f := startFixture(t)
	stream := recordingtest.NewStream("first", eventtest.NewLog().AddScript("idle", "10.0.0.1").WritePayload(1, "start"))
	for range heartbeatCount {
		stream.AddSegment(segment.Metadata{})
	}
	f.SaveStream("idle", stream)
	f.WaitUntilReplicated()
	var byteCount atomic.Int64
	identity := f.IssueIdentity("engineer", pki.RoleAdmin)
	dial := f.NewDialer(identity)
	f.client = f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: identity,
		Dialer: func(endpoint storerpc.Endpoint) storerpc.Connection {
			return payloadCounter{dial(endpoint), &byteCount}
		}})
	catalog := f.newCatalog()
	for range 2 {
		byteCount.Store(0)
		requireEqual(t, "failed runs", len(f.listRunNames(catalog, Filter{OnlyFailed: true})), 0)
	}
	return byteCount.Load()
}

func TestListingOfFailuresRereadsNoHeartbeat(t *testing.T) {
	const heartbeatsPerMinute = 120
	var err error
	early, late := measureFailureListing(t, heartbeatsPerMinute), measureFailureListing(t, 30*heartbeatsPerMinute)
	if late > 2*early {
		err = fmt.Errorf("the listing grows with the age of a run: %d bytes after 1 minute, %d after 30", early, late)
	}
	knownissue.ExpectFailure(t, "listings-reread-running-runs", "grows with the age", err)
}
