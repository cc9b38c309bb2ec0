package retention

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
	"reprise/testbed/knownissue"
)

func TestCombinationOutlastsAnEmptyRebuildBeforeTheRestore(t *testing.T) {
	for name, testCase := range map[string]struct {
		isInBackup bool
		pattern    string
	}{
		"sealed before the backup": {true, "job%d-*"},
		"sealed after the backup":  {false, "job%d-*"},
		"one run":                  {false, "job%d-failed"},
	} {
		t.Run(name, func(t *testing.T) {
			const combinationCount = 2 * lossRunCount // so that both runs of some are entirely in the second group, and their name is not
			f := startGroups(t, 2, disableArchive)
			combineRuns := func() {
				for index := range combinationCount {
					f.combineRuns(fmt.Sprint("incident", index), fmt.Sprintf(testCase.pattern, index))
				}
			}
			for index := range combinationCount {
				for exitCode, suffix := range []string{"passed", "failed"} {
					f.saveStartAsAgent(f.client, fmt.Sprintf("job%d-%s", index, suffix), "first", exitCode, 0, false)
				}
			}
			if testCase.isInBackup {
				combineRuns()
			}
			backups := f.backUpSecondGroup()
			if !testCase.isInBackup {
				f.replaceSecondGroup(backups)
				combineRuns()
				f.WaitUntilReplicated()
			}
			f.replaceSecondGroup(nil)
			deleted := f.listObjectKeys()
			_ = f.runPasses(f.maintainers) // some manifests are lost
			actual := f.listObjectKeys()
			maps.DeleteFunc(deleted, func(key object.Key, _ bool) bool { return actual[key] })
			requireEqual(t, "deleted objects", slices.Collect(maps.Keys(deleted)), nil)
			f.replaceSecondGroup(backups)
			if strings.HasSuffix(testCase.pattern, "*") {
				f.expireRuns()
				requireEqual(t, "passing run count", len(f.listRunNames(f.newCatalog(), recording.Filter{RunPattern: "*-passed"})), combinationCount)
			}
		})
	}
}

// listRunsWithoutFailureOrGap returns the names of the runs that are listed as succeeded.
func (f *fixture) listRunsWithoutFailureOrGap() (names []string) {
	f.t.Helper()
	statuses, err := f.newCatalog().ListRuns(f.ctx, recording.Filter{})
	requireNoError(f.t, err)
	for _, status := range statuses {
		if status.HasSucceeded && status.GapCount == 0 {
			names = append(names, status.Name)
		}
	}
	return names
}

func TestRestoreOfOneGroupHidesNoRefusal(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, true)
	}
	f.runMaintenance()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	script := *eventtest.NewLog().AddScript("refused", "10.0.0.1").Script
	script.ID[0]++
	refusal := (&recordingtest.StreamBuilder{}).AddSegment(segment.Metadata{Refusals: []segment.Refusal{{Script: script, Reason: "the agent is down"}}})
	for index := range lossRunCount {
		writer, err := f.client.OpenRegistrationStream(fmt.Sprint("run", index), storerpc.RefusalStreamPrefix+"0123")
		requireNoError(t, err)
		_, err = writer.Append(refusal.Segments[0])
		requireNoError(t, err)
		requireNoError(t, writer.WaitUntilSaved(f.ctx, 1))
		writer.Close()
	}
	f.runMaintenance()
	f.replaceSecondGroup(backups)
	requireEqual(t, "succeeded runs", f.listRunsWithoutFailureOrGap(), nil)
}

func TestRestoreOfOneGroupHidesNoLaterScriptOfAStream(t *testing.T) {
	f, log := startGroups(t, 2, disableArchive), eventtest.NewLog()
	passed, failed := recordingtest.NewScript(log, "passed", 0, 0), recordingtest.NewScript(log, "failed", 0, 1)
	for index := range lossRunCount {
		f.SaveStream(fmt.Sprint("run", index), recordingtest.NewStream("shared", passed))
	}
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	for index := range lossRunCount {
		f.SaveStream(fmt.Sprint("run", index), recordingtest.NewStream("shared", passed, failed))
	}
	f.runMaintenance()
	f.replaceSecondGroup(backups)
	var checkErr error
	if names := f.listRunsWithoutFailureOrGap(); len(names) > 0 {
		checkErr = fmt.Errorf("the failed runs %q are listed as succeeded", names)
	}
	knownissue.ExpectFailure(t, "restore-hides-later-script-of-shared-stream", "are listed as succeeded", checkErr)
}
