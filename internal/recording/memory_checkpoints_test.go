package recording

import (
	"math"
	"testing"
	"time"

	"reprise/internal/capture/checkpoint"
)

func TestCheckpointThatIsSavedAfterRemovalIsGarbageUnderAReusedName(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	run.saveEvents(func() int { return 60 })
	removed := run.openRecording(run.newCatalog(), growingRunName)
	requireNoError(t, run.newCatalog().RemoveRun(run.ctx, growingRunName, false))
	run.SaveRun(growingRunName, 1)
	kept := run.openRecording(run.newCatalog(), growingRunName)
	for _, opened := range []*Recording{removed, kept} {
		requireNoError(t, opened.SaveCheckpoint(run.ctx, &opened.manifest.Scripts[0], "version", checkpoint.Entry{Time: 7}, []byte(opened.ID.String())))
	}
	listed, err := run.client.GetRun(run.ctx, growingRunName)
	requireNoError(t, err)
	garbage, err := run.newCatalog().SelectGarbage(run.ctx, listed, nil)
	requireNoError(t, err)
	requireEqual(t, "garbage count", len(garbage), 1)
	requireNoError(t, run.client.RemoveObjects(run.ctx, garbage))
	content, err := run.openRecording(run.newCatalog(), growingRunName).ReadCheckpoint(run.ctx, &kept.manifest.Scripts[0], "version",
		checkpoint.NewEntry(7, []byte(kept.ID.String())))
	requireNoError(t, err)
	requireEqual(t, "remaining checkpoint", string(content), kept.ID.String())
}

func TestCheckpointsOfAnotherBuildAreMentioned(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	run.saveEvents(func() int { return 60 })
	countNotices := func(savedVersion string) (count int) {
		opened := run.openRecording(run.newCatalog(), growingRunName)
		script := &opened.manifest.Scripts[0]
		requireNoError(t, opened.SaveCheckpoint(run.ctx, script, savedVersion, checkpoint.Entry{Time: 7}, []byte("state")))
		opened = run.openRecording(run.newCatalog(), growingRunName)
		opened.catalog.options.Notify = func(string) { count++ }
		opened.ListCheckpoints(script, "own")
		opened.ListCheckpoints(script, "own-halt")
		return count
	}
	requireEqual(t, "notices for a note", countNotices("other-halt"), 0)
	requireEqual(t, "notices for another build", countNotices("other"), 1)
	requireEqual(t, "notices for both builds", countNotices("own"), 0)
}

func TestRecentRecordingIsOpenedInsteadOfANewOne(t *testing.T) {
	t.Parallel()
	run := newGrowingRun(t)
	run.saveEvents(func() int { return 60 })
	first := run.openRecording(run.newCatalog(), growingRunName)
	run.saveEvents(func() int { return 60 })
	for _, maxAge := range []time.Duration{math.MaxInt64, 0} {
		opened, err := run.newCatalog().OpenRecentRecording(run.ctx, growingRunName, maxAge)
		requireNoError(t, err)
		requireEqual(t, "the recording is the first", opened.ID == first.ID, maxAge > 0)
		requireNoError(t, opened.Close())
	}
}
