package store

import (
	"testing"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

func TestCatchUpNeedsTheTombstoneThatReplacedAListedOne(t *testing.T) {
	own, peerView := storerpc.View{Own: 1}, storerpc.View{Own: 2, Peers: [2]uint64{1}}
	isLacking := func(object.Info) bool { return true }
	var b backlog
	listTombstone := func(data string) {
		listed := storerpc.Listed{Info: object.Info{Key: object.GetTombstoneKey([]byte(data))}}
		b.acceptPage(own, &storerpc.Response{View: peerView, Objects: []storerpc.Listed{listed}}, isLacking)
	}
	listTombstone("small")
	items := b.takeDue(phaseRemovals, nil, time.Now())
	items[0].isAbandoned = true
	if b.dropSatisfied(items, isLacking); b.isComplete() {
		t.Error("catch-up is complete without either tombstone")
	}
	if listTombstone("merged"); b.isComplete() {
		t.Error("catch-up is complete without the merged tombstone")
	}
}
