package causal_test

import (
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

// A gap stands for most of the accesses, which count toward the limit like saved ones.
func TestUndividedIndexOfABillionAccesses(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("daemon", "10.0.0.1").CloseDescriptor(0).AddGap(event.GapOverflow, 1<<30).CloseDescriptor(1)
	index, err := causal.Open(t.Context(), log, causal.Options{})
	if err == nil {
		err = index.Close()
	}
	knownissue.ExpectFailure(t, "billion-accesses-cannot-be-indexed", "exceeds the limit of 1073741823", err)
}
