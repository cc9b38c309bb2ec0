package access_test

import (
	"fmt"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

// The lost accesses may have connected descriptor 3 to another server.
func TestPeerIsUnknownAfterLostEvents(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("p", "10.0.0.1").ConnectSocket(3, "10.0.0.1:4000", "10.0.0.2:6379").AddGap(event.GapDataLoss, 3).SendPayload(3, "PING\r\n")
	items := listItems(t, log, 0)
	var err error
	for _, item := range items {
		if made := item.Access; made != nil && made.IsSend() && !made.GetPeer().IsZero() {
			err = fmt.Errorf("the send keeps the peer %v", made.GetPeer())
		}
	}
	knownissue.ExpectFailure(t, "lost-reconnection-keeps-peer", "keeps the peer", err)
}
