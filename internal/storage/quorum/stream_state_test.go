package quorum_test

import (
	"testing"
	"time"

	"reprise/internal/storage/quorum"
)

// An agent asks this before it resends a spool file.
func TestOldSpoolLearnsThatARemovalMayBeForgotten(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	for _, run := range []string{"kept", "removed"} {
		saveSegments(t, f.client, run, "stream", quorum.Position{}, generateSegments(1, 10))
		f.saveRun(run)
	}
	requireForgotten := func(since time.Time, epochs quorum.Epochs, expected bool) {
		t.Helper()
		if actual, err := f.client.MayHaveForgotten(t.Context(), since, epochs); err != nil || actual != expected {
			t.Errorf("MayHaveForgotten(%v, %v) is %t with the error %v, expected %t", since, epochs, actual, err, expected)
		}
	}
	requireForgotten(time.Now().AddDate(0, 0, -28), nil, true)
	epochs := f.client.GetEpochs()
	requireForgotten(time.Now(), epochs, false)
	f.removeAndForget("removed")
	requireForgotten(time.Now(), epochs, true)
	for run, expected := range map[string]bool{"kept": true, "removed": false} {
		if state, err := f.client.GetStreamState(t.Context(), run, "stream"); err != nil || (state == quorum.StreamPresent) != expected {
			t.Errorf("the stream of run %s has the state %d and the error %v", run, state, err)
		}
	}
}
