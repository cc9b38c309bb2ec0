package recording

import (
	"testing"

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
