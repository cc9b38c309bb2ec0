package agent

import (
	"context"
	"fmt"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

func TestRecoveredSpoolIsSentWhileAGroupIsDown(t *testing.T) {
	for groupCount := 2; groupCount <= 3; groupCount++ {
		t.Run(fmt.Sprint(groupCount), func(t *testing.T) {
			storetest.Simulate(t, func(t *testing.T) { checkActionsWithDownGroup(t, groupCount) })
		})
	}
}

func checkActionsWithDownGroup(t *testing.T, groupCount int) {
	const runCount = 24 // so that each group has the stream of some
	cluster := storetest.StartGroups(t, groupCount, nil)
	u, admin := &uploader{stores: cluster.NewClient(pki.RoleAgent)}, cluster.NewClient(pki.RoleAdmin)
	runs := u.saveOrigins(t, runCount)
	for _, run := range runs[:runCount/2] {
		if err := admin.Remove(t.Context(), run); err != nil {
			t.Fatal(err)
		}
	}
	for index := range quorum.GroupSize {
		cluster.StopStore(index)
		u.stores.SetStoreDown(cluster.Groups[0].Stores[index].Name, true)
	}
	for index, run := range append(runs, "unknown") {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		file := &spoolFile{isRecovered: true, origin: "origin", writeTime: time.Now()}
		action, err := (&stream{uploader: u, run: run}).selectSpoolAction(ctx, file)
		cancel()
		if isSent, isRemoved := err == nil && action == spoolSend, index < runCount/2; isSent == isRemoved {
			t.Errorf("the file of %s (removed: %v) has the action %d and the error %v", run, isRemoved, action, err)
		}
	}
}

func TestOldFileOfAScriptThatNoStoreKnewIsNotHeld(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		s := &stream{uploader: &uploader{stores: storetest.StartGroups(t, 1, nil).NewClient(pki.RoleAgent)}, run: "run"}
		for isUnsaved, expected := range map[bool]spoolAction{false: spoolHold, true: spoolSend} {
			file := &spoolFile{isRecovered: true}
			file.setContent(&spoolContent{Run: "run", Origin: "origin", HasUnsavedRegistration: isUnsaved}, 0)
			if actual := s.waitForSpoolAction(t.Context(), file); actual != expected {
				t.Errorf("with an unsaved registration (%v) the action is %d, expected %d", isUnsaved, actual, expected)
			}
		}
	})
}
