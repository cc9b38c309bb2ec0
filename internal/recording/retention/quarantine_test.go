package retention

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// quarantineFirstGroup leaves the only copy of that group's runs in the quarantine of store1, whose peers are epochs ahead without them.
func (f *fixture) quarantineFirstGroup() {
	f.t.Helper()
	f.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		f.StopStore(index)
	}
	requireNoError(f.t, os.RemoveAll(filepath.Join(f.GetDirectory(0), "lineage")))
	for index := 1; index < quorum.GroupSize; index++ {
		paths, _ := filepath.Glob(filepath.Join(f.GetDirectory(index), "objects-*"))
		for _, path := range paths {
			requireNoError(f.t, os.RemoveAll(path))
		}
		requireNoError(f.t, os.WriteFile(filepath.Join(f.GetDirectory(index), "epochs", "00000000000000000009"), nil, 0o600))
	}
	for index := range quorum.GroupSize {
		f.StartStore(index)
	}
	f.WaitUntil("store1 has a quarantine", func() bool { return f.GetStatus(0).HasQuarantine })
	f.WaitUntilCaughtUp()
}

func (f *fixture) listQuarantinedNames() (names []string) {
	f.t.Helper()
	runs, err := f.client.ListQuarantined(f.ctx)
	requireNoError(f.t, err)
	for _, run := range runs {
		names = append(names, run.Run)
	}
	return names
}

func TestPinInAQuarantineIsOverriddenOnlyByForce(t *testing.T) {
	f := startFixture(t)
	f.saveScript("nightly", "job", 0, 0)
	requireNoError(t, f.newCatalog().PinRun(f.ctx, "nightly"))
	f.quarantineFirstGroup()
	f.saveScript("nightly", "job", 0, 0)
	requireError(t, f.newCatalog().RemoveRun(f.ctx, "nightly", false), "pinned in the quarantine")

	f.WaitUntilReplicated()
	requireNoError(t, f.client.Remove(f.ctx, "nightly")) // as by a client that cannot reach store1, or of an earlier release
	f.WaitUntilReplicated()
	requireEqual(t, "quarantined runs", f.listQuarantinedNames(), []string{"nightly"})

	f.saveScript("nightly", "job", 0, 0)
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "nightly", true))
	requireEqual(t, "quarantined runs", f.listQuarantinedNames(), nil)
}

func TestRemovalDeletesQuarantinedPartsInEveryGroup(t *testing.T) {
	f := startGroups(t, 2)
	for index := range lossRunCount {
		f.SaveRun(fmt.Sprint("run", index), 0)
	}
	f.quarantineFirstGroup()
	for _, name := range f.listQuarantinedNames() {
		f.saveStartAsAgent(f.client, name, "later", 0, 0, false)
		requireNoError(t, f.newCatalog().RemoveRun(f.ctx, name, false))
	}
	requireEqual(t, "quarantined runs", f.listQuarantinedNames(), nil)
}

func TestCombinationCanBeRestoredBeforeItsRuns(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("push-a", 0)
	f.SaveRun("push-b", 1)
	f.combineRuns("incident", "push-*")
	f.quarantineFirstGroup()
	for _, name := range f.listQuarantinedNames() {
		requireNoError(t, f.client.RestoreQuarantined(f.ctx, "store1", name))
		f.runMaintenance()
	}
	f.requireRuns("incident", "push-a", "push-b")
}

func TestPinsAndMarksHoldAfterTheRestoreOfAnEarlierBackup(t *testing.T) {
	f := startGroups(t, 2)
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, false)
	}
	expected, backups := f.listRunNames(f.newCatalog(), recording.Filter{}), f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	for index, name := range expected {
		keepRun := f.newCatalog().PinRun
		if index%2 == 0 {
			keepRun = f.newCatalog().MarkFailed
		}
		requireNoError(t, keepRun(f.ctx, name))
	}
	f.replaceSecondGroup(nil)
	_ = f.runPasses(f.maintainers) // some manifests are lost
	f.replaceSecondGroup(backups)
	f.expireRuns()
	f.requireRuns(expected...)
}
