package quorum

import (
	"errors"
	"testing"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// sendSegments sends each of count segments to the first two stores in its own request.
func sendSegments(count int) (w *window, attempts [2][]attempt) {
	w = &window{isQuorum: isQuorum}
	for range count {
		encoded, end := object.EncodeEntry(w.getEnd(), Segment{})
		w.entries = append(w.entries, windowEntry{encoded: encoded, end: end})
		for index := range attempts {
			_, _, sent := w.takeRequest(index)
			attempts[index] = append(attempts[index], sent)
		}
	}
	return w, attempts
}

func newConfirmation(own, peer uint64) *storerpc.Response {
	return &storerpc.Response{View: storerpc.View{Own: own, Peers: [2]uint64{peer}}}
}

func TestConfirmationsMayArriveOutOfOrder(t *testing.T) {
	w, attempts := sendSegments(2)
	_, _ = w.handleOutcome(attempts[0][1], newConfirmation(1, 2), nil)
	_, _ = w.handleOutcome(attempts[0][0], newConfirmation(1, 2), nil)
	_, _ = w.handleOutcome(attempts[1][1], newConfirmation(2, 1), nil)
	if w.saved.Length != 2 {
		t.Errorf("saved length is %d, expected 2", w.saved.Length)
	}
}

func TestConfirmationOfASupersededIncarnationIsRenewed(t *testing.T) {
	w, attempts := sendSegments(1)
	_, _ = w.handleOutcome(attempts[0][0], newConfirmation(1, 2), nil)
	paused, _ := w.handleOutcome(attempts[1][0], newConfirmation(2, 3), nil)
	if w.saved.Length != 0 || len(paused) != 2 {
		t.Fatalf("saved length is %d and stores %v are paused, expected 0 and both", w.saved.Length, paused)
	}
	w.resumeReplica(0)
	_, _, probe := w.takeRequest(0)
	if _, _ = w.handleOutcome(probe, newConfirmation(3, 2), nil); w.saved.Length != 1 {
		t.Errorf("saved length is %d after the new incarnation confirmed, expected 1", w.saved.Length)
	}
}

func TestLossIsDetectedAlsoAtAStoreThatConfirmedEverything(t *testing.T) {
	w, attempts := sendSegments(2)
	_, _ = w.handleOutcome(attempts[1][0], newConfirmation(2, 1), nil)
	for _, sent := range attempts[0] {
		_, _ = w.handleOutcome(sent, newConfirmation(1, 2), nil)
	}
	w.trimEntries(0)
	lost := &storerpc.Response{IsCaughtUp: true}
	_, _ = w.handleOutcome(attempts[1][1], lost, storerpc.CodeBehind)
	var fatal error
	for _, index := range []int{2, 0} {
		if !w.hasRequest(index) {
			t.Fatalf("store %d is not asked", index)
		}
		_, _, sent := w.takeRequest(index)
		_, fatal = w.handleOutcome(sent, lost, storerpc.CodeBehind)
	}
	if !errors.Is(fatal, ErrStreamLost) {
		t.Errorf("the writer ends with %v, expected ErrStreamLost", fatal)
	}
}
