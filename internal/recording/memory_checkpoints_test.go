package recording

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/storage/quorum"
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

func TestPeriodicCheckpointsAreThinnedOut(t *testing.T) {
	const stepCount, failureStep, stepsPerBase = 3000, 777, 500
	run, steps := &quorum.Run{}, map[string]int{}
	getHash := func(step int) [sha256.Size]byte { return sha256.Sum256(fmt.Append(nil, step)) }
	for step := range stepCount {
		var added quorum.Object
		var baseID uint64
		if baseHash := getHash(step - step%stepsPerBase); step%stepsPerBase > 0 {
			baseID = binary.BigEndian.Uint64(baseHash[:])
		}
		added.Name = memoryPrefix + "script/version/tag-" +
			fmt.Sprintf(memoryNameFormat, time.Duration(step)*time.Minute, 0, getHash(step), baseID, 0, step != failureStep)
		run.Derived, steps[added.Name] = append(run.Derived, added), step
		thinned := selectThinnedCheckpoints(run)
		run.Derived = slices.DeleteFunc(run.Derived, func(listed quorum.Object) bool {
			return slices.ContainsFunc(thinned, func(other quorum.Object) bool { return other.Name == listed.Name })
		})
	}
	var kept []int
	for _, listed := range run.Derived {
		kept = append(kept, steps[listed.Name])
	}
	if len(kept) > 30 || !slices.Contains(kept, failureStep) || !slices.Contains(kept, stepCount-1) {
		t.Fatalf("the steps %v are kept, expected at most 30 with %d and the last", kept, failureStep)
	}
	for index, step := range kept {
		if !slices.Contains(kept, step-step%stepsPerBase) || index > 0 && step-kept[index-1] > 4*(stepCount-step) {
			t.Errorf("step %d of %v lacks its base, or follows too long an interval", step, kept)
		}
	}
}
