package retention

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
)

// saveDividedRuns saves passing runs whose events are in two streams, so that some have each half in each group.
func (f *fixture) saveDividedRuns(runCount int) {
	for index := range runCount {
		name := fmt.Sprint("run", index)
		script := recordingtest.NewScript(eventtest.NewLog(), name, 3, 0)
		count := len(script.Events)
		f.SaveStream(name, (&recordingtest.StreamBuilder{Name: "head"}).AddScript(script).AddEvents(script, 0, count/2, count))
		f.SaveStream(name, (&recordingtest.StreamBuilder{Name: "tail"}).AddScript(script).AddEvents(script, count/2, count, count))
	}
}

func TestNothingIsLostCompleteOrRemovedWhileAGroupIsAbsent(t *testing.T) {
	const runCount, absence = 24, `group "group2" may hold data and does not answer`
	f := startGroups(t, 2)
	f.saveDividedRuns(runCount)
	f.advanceClocks(testRetention + time.Minute)
	objectCounts := f.countObjects()
	for index := range quorum.GroupSize {
		f.StopStore(quorum.GroupSize + index)
	}
	var notices strings.Builder
	options := f.newCatalog().GetOptions()
	options.Client, options.Notify = f.client.AllowAbsentGroups(), func(message string) { notices.WriteString(message) }
	catalog := recording.NewCatalog(options)

	statuses, err := ListRuns(f.ctx, catalog, recording.Filter{})
	requireNoError(t, err)
	requireEqual(t, "whether the listing names the group", strings.Contains(notices.String(), absence), true)
	isListed, gapCounts := map[string]bool{}, map[int]bool{}
	for _, status := range statuses {
		if isListed[status.Name] = true; !status.IsPartial || status.HasSucceeded || status.IsFailed() || status.IsRunning || status.HasLostEvents {
			t.Errorf("run %s is listed as %+v, expected an unknown state", status.Name, status)
		}
		gapCount := 0
		for _, process := range f.openRecording(catalog, status.Name).ListProcesses() {
			for _, gap := range process.Gaps {
				requireEqual(t, "kind of a gap", gap.Kind, event.GapUnverified)
				gapCount++
			}
		}
		gapCounts[gapCount] = true
	}
	requireEqual(t, "gap counts of whole and of divided scripts", gapCounts, map[int]bool{1: true, 2: true})
	for name := range objectCounts {
		if !isListed[name] {
			_, err := catalog.OpenRecording(f.ctx, name)
			requireError(t, err, absence)
		}
		requireError(t, catalog.RemoveRun(f.ctx, name, true), absence)
		requireError(t, catalog.PinRun(f.ctx, name), absence)
	}
	_ = f.runPasses(f.maintainers[:quorum.GroupSize]) // they fail without the group

	for index := range quorum.GroupSize {
		f.StartStore(quorum.GroupSize + index)
	}
	f.WaitUntilCaughtUp()
	requireEqual(t, "objects after the outage", f.countObjects(), objectCounts)
	// A listing that only one store of the group has answered is not partial, but warns that it is unverified.
	f.WaitUntil("the same catalog lists all runs without a warning", func() bool {
		notices.Reset()
		statuses, err = ListRuns(f.ctx, catalog, recording.Filter{})
		return err == nil && len(statuses) == runCount && !statuses[0].IsPartial && notices.Len() == 0
	})
	for _, status := range statuses {
		requireEqual(t, "whether run "+status.Name+" has succeeded without a gap", status.HasSucceeded && status.GapCount == 0, true)
	}
}

func TestRunOpensWhileOnlyAnAbsentGroupHasItsCode(t *testing.T) {
	const runCount = 16 // so that some have their events in the first group, and their links in the second
	f := startGroups(t, 2)
	for index := range runCount {
		name, log := fmt.Sprint("run", index), eventtest.NewLog()
		script := recordingtest.MapFile(log, log.AddScript(name, "10.0.0.1"), []byte(name)).ExitProcess(0)
		code := quorum.Blob{Hash: sha256.Sum256([]byte(name)), Open: quorum.NewBytesContent([]byte(name))}
		requireNoError(t, f.client.SaveBlobs(f.ctx, name, "first/code", []quorum.Blob{code}))
		f.SaveStream(name, recordingtest.NewStream("first", script))
	}
	for index := range quorum.GroupSize {
		f.StopStore(quorum.GroupSize + index)
	}
	options := f.newCatalog().GetOptions()
	options.Client, options.Notify = f.client.AllowAbsentGroups(), func(string) {}
	catalog := recording.NewCatalog(options)
	statuses, err := ListRuns(f.ctx, catalog, recording.Filter{})
	requireNoError(t, err)
	gapCounts := map[int]bool{}
	for _, status := range statuses {
		content, err := catalog.OpenContent(f.ctx, status.Name, "")
		requireNoError(t, err)
		for _, hash := range content.Manifest.Blobs {
			_, err := content.ReadBlob(f.ctx, event.Hash(hash))
			requireNoError(t, err)
		}
		content.Close()
		for _, process := range f.openRecording(catalog, status.Name).ListProcesses() {
			for _, gap := range process.Gaps {
				requireEqual(t, "kind of a gap", gap.Kind, event.GapUnverified)
			}
			if process.Name == status.Name {
				gapCounts[len(process.Gaps)] = true
			}
		}
	}
	requireEqual(t, "gap counts of scripts with and without their code", gapCounts, map[int]bool{0: true, 1: true})
}
