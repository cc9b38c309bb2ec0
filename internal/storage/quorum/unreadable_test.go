package quorum_test

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

func TestFileWithADamagedHeaderDoesNotOutliveItsRun(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	findFiles := func(text string) []string {
		output, _ := exec.CommandContext(t.Context(), "grep", "-rl", text, f.GetDirectory(0)).Output()
		return strings.Fields(string(output))
	}
	for _, run := range []string{"kept", "removed"} {
		requireSuccess(t, f.client.PutRecord(t.Context(), run, "record", []byte("payload-"+run)))
	}
	f.WaitUntilReplicated()
	f.StopStore(0)
	for _, path := range findFiles("payload-") {
		content, err := os.ReadFile(path)
		clear(content[:8])
		requireSuccess(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
	}
	requireSuccess(t, f.client.Remove(t.Context(), "removed"))
	f.StartStore(0)
	f.WaitUntil("the payload is deleted", func() bool { return len(findFiles("payload-removed")) == 0 })
	f.WaitUntilCaughtUp()
	if f.StopStore(0); len(findFiles("payload-kept")) != 1 {
		t.Error("the store has not restored the other file")
	}
}

func TestChangesAreIncompleteIfOnlyAStoreWithAResetCursorHasThem(t *testing.T) {
	t.Parallel()
	f, cursors := newRestoreFixture(t, 1), quorum.ChangeCursors{}
	_, _, err := f.client.ReadChangedRuns(t.Context(), cursors, storetest.Timeout)
	f.StopStore(2)
	requireSuccess(t, errors.Join(err, f.client.PutRecord(t.Context(), "run", "record", nil)))
	for _, hasThirdStore := range []bool{false, true} {
		if hasThirdStore {
			f.StartStore(2)
			f.WaitUntilCaughtUp()
		}
		reset := quorum.ChangeCursors{"store2": cursors["store2"], "store3": cursors["store3"]}
		runs, isComplete, err := f.client.ReadChangedRuns(t.Context(), reset, 0)
		if requireSuccess(t, err); isComplete && (!hasThirdStore || !slices.Contains(runs, "run")) {
			t.Errorf("the runs %q count as complete; the third store answers: %t", runs, hasThirdStore)
		}
	}
}
