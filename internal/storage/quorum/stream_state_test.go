package quorum_test

import (
	"context"
	"strings"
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

func requireStreamState(t *testing.T, client *quorum.Client, run string, expected quorum.StreamState) {
	t.Helper()
	if state, err := client.GetStreamState(t.Context(), run, "stream"); err != nil || state != expected {
		t.Errorf("the stream of run %s has the state %d and the error %v, expected %d", run, state, err, expected)
	}
}

func TestStreamIsPresentAfterItsCopyPastATombstone(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	saveSegments(t, f.client, "run", "stream", quorum.Position{}, generateSegments(1, 10))
	f.saveRun("run")
	earlier := f.createBackups()
	requireSuccess(t, f.client.Remove(t.Context(), "run"))
	f.WaitUntilReplicated()
	later := f.createBackups()
	f.restoreBackups(earlier)
	f.restartGroup(time.Hour)
	requireSuccess(t, f.client.Pin(t.Context(), "run"))
	f.WaitUntilReplicated()
	f.restoreBackups(later[:1])
	f.restartGroup(time.Hour)
	f.WaitUntilReplicated()
	requireStreamState(t, f.client, "run", quorum.StreamPresent)
	requireSuccess(t, f.client.Remove(t.Context(), "run"))
	requireStreamState(t, f.client, "run", quorum.StreamRemoved)
}

func TestRestoredStreamIsPresentDespiteTheTombstoneOfAnotherGroup(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 2)
	runs := strings.Split("abcdefghijklmnop", "")
	for _, run := range runs {
		saveSegments(t, f.client, run, "stream", quorum.Position{}, generateSegments(1, 10))
		f.saveRun(run)
	}
	backups := f.createBackups()
	for _, run := range runs {
		requireSuccess(t, f.client.Remove(t.Context(), run))
		requireStreamState(t, f.client, run, quorum.StreamRemoved)
	}
	f.WaitUntilReplicated()
	f.restoreBackups(backups)
	f.restartGroup(time.Hour)
	for _, run := range runs {
		expected := quorum.StreamRemoved
		if len(getRun(t, f.client, run).Streams) > 0 {
			expected = quorum.StreamPresent
		}
		requireStreamState(t, f.client, run, expected)
	}
}

// The other two stores refuse such a tombstone if it came with a merged backup, and the run is pinned.
func TestTombstoneOnOneStoreDoesNotShowThatAStreamIsRemoved(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	saveSegments(t, f.client, "run", "stream", quorum.Position{}, generateSegments(1, 10))
	f.saveRun("run")
	earlier := f.createBackups()
	requireSuccess(t, f.client.Remove(t.Context(), "run"))
	f.WaitUntilReplicated()
	f.restoreBackups(earlier[:2]) // they stay stopped
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if isRemoved, err := f.client.IsStreamRemoved(ctx, "run", "stream"); isRemoved || err == nil {
		t.Errorf("IsStreamRemoved is %t with the error %v, expected false with an error", isRemoved, err)
	}
}
