package retention

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/testbed/knownissue"
)

func TestPinsAndMarksOutlastTheLossOfAnotherGroup(t *testing.T) {
	f := startGroups(t, 2)
	for index := range 10 {
		pinned, marked, unpinned := fmt.Sprint("pinned", index), fmt.Sprint("marked", index), fmt.Sprint("unpinned", index)
		for _, name := range []string{pinned, marked, unpinned} {
			f.saveScript(name, "job", 0, 0)
		}
		catalog := f.newCatalog()
		requireNoError(t, catalog.PinRun(f.ctx, pinned))
		requireNoError(t, catalog.MarkFailed(f.ctx, marked))
		requireNoError(t, catalog.PinRun(f.ctx, unpinned))
		requireNoError(t, catalog.UnpinRun(f.ctx, unpinned))
	}
	for _, changeStore := range []func(index int){f.EraseStore, f.StartStore} {
		for index := range quorum.GroupSize {
			changeStore(quorum.GroupSize + index)
		}
	}
	f.WaitUntilCaughtUp()
	requireNoError(t, f.client.ScanRuns(f.ctx, nil, func(runs []*quorum.Run, _ bool) {
		for _, run := range runs {
			status := recording.DescribeRun(run)
			if len(run.Streams) > 0 && (status.IsPinned != strings.HasPrefix(run.Name, "pinned") || status.IsMarked != strings.HasPrefix(run.Name, "marked")) {
				t.Errorf("run %s has IsPinned %t and IsMarked %t", run.Name, status.IsPinned, status.IsMarked)
			}
		}
	}))
}

// replaceSecondGroup restarts its stores with copies of the directories in backups, or empty if that is nil.
func (f *fixture) replaceSecondGroup(backups []string) {
	f.t.Helper()
	for index := range quorum.GroupSize {
		f.EraseStore(quorum.GroupSize + index)
	}
	for index := range quorum.GroupSize {
		if backups != nil {
			f.RestoreStore(quorum.GroupSize+index, backups[index])
		}
		f.StartStore(quorum.GroupSize + index)
	}
	f.WaitUntilCaughtUp()
}

func (f *fixture) backUpSecondGroup() (backups []string) {
	f.t.Helper()
	f.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		f.StopStore(quorum.GroupSize + index)
		backups = append(backups, f.CopyStore(quorum.GroupSize+index))
	}
	return backups
}

// saveRunsInTwoGroups saves enough runs for each placement of a run and its stream, and combines each with the next.
func (f *fixture) saveRunsInTwoGroups(isSealed bool) {
	f.t.Helper()
	for index := range 32 {
		f.SaveRun(fmt.Sprintf("run%d-%d", index/2, index%2), 1)
	}
	for index := 0; isSealed && index < 16; index++ {
		f.combineRuns(fmt.Sprint("incident", index), fmt.Sprintf("run%d-*", index))
		requireNoError(f.t, f.newCatalog().PinRun(f.ctx, fmt.Sprintf("run%d-0", index)))
	}
}

func TestRestoreAfterAnEmptyRebuildFindsAllOfEachRun(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed ", isSealed), func(t *testing.T) {
			f := startGroups(t, 2)
			f.saveRunsInTwoGroups(isSealed)
			listNames := func() map[string]bool {
				names := map[string]bool{}
				requireNoError(t, f.client.ScanRuns(f.ctx, nil, func(runs []*quorum.Run, _ bool) {
					for _, run := range runs {
						for _, listed := range run.ListObjects() {
							names[run.Name+" "+listed.Name] = true
						}
					}
				}))
				return names
			}
			expected, backups := listNames(), f.backUpSecondGroup()
			f.replaceSecondGroup(nil)
			_ = f.runPasses(f.maintainers) // some manifests are lost
			f.replaceSecondGroup(backups)
			actual := listNames()
			maps.DeleteFunc(expected, func(name string, _ bool) bool { return actual[name] })
			requireEqual(t, "deleted objects", slices.Sorted(maps.Keys(expected)), nil)
		})
	}
}

func TestRemainsOfALostRunLeaveTheQueueAndCanBeRemoved(t *testing.T) {
	f := startGroups(t, 2)
	f.saveRunsInTwoGroups(false)
	var log bytes.Buffer
	logger, startTime := slog.New(slog.NewTextHandler(&log, nil)), time.Now()
	stopClocks := func() { // on a slow machine lossDelay would end during the passes
		for _, maintainer := range f.maintainers {
			maintainer.logger, maintainer.getTime = logger, func() time.Time { return startTime }
		}
	}
	stopClocks()
	f.runMaintenance()
	f.replaceSecondGroup(nil)
	stopClocks()
	f.runMaintenance()
	requireEqual(t, "whether a store has logged a loss before lossDelay", strings.Contains(log.String(), "no group has the events"), false)
	log.Reset()
	for _, maintainer := range f.maintainers {
		maintainer.getTime = func() time.Time { return time.Now().Add(2 * lossDelay) }
	}
	f.runMaintenance()
	queued, _ := f.maintainers[0].index.Load().listQueue("", 100)
	requireEqual(t, "queued runs", queued, nil)
	counts := f.countObjects()
	listed := f.listRunNames(f.newCatalog(), recording.Filter{})
	if len(listed) >= len(counts) {
		t.Fatalf("%d of the %d runs with objects are listed, expected some without streams", len(listed), len(counts))
	}
	countLostRuns := func() (total int) {
		for _, maintainer := range f.maintainers {
			_, count := maintainer.ListLostRuns()
			total += count
		}
		return total
	}
	requireEqual(t, "reported runs", countLostRuns(), len(counts)-len(listed))
	for name := range counts {
		requireEqual(t, "whether a store has logged run "+name, strings.Contains(log.String(), "run="+name+"\n"), !slices.Contains(listed, name))
		requireNoError(t, f.newCatalog().RemoveRun(f.ctx, name, true))
	}
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
	f.runMaintenance()
	requireEqual(t, "reported runs", countLostRuns(), 0)
}

func TestWriterThatRacesARemovalInTwoGroupsLeavesNothing(t *testing.T) {
	f := startGroups(t, 2)
	for index := range 8 {
		name := fmt.Sprint("run", index)
		f.SaveRun(name, 1)
		var removalErr error
		writer := f.startWriter(func() { removalErr = f.client.Remove(f.ctx, name) })
		_, err := recording.NewCatalog(recording.Options{Client: writer, CacheDirectory: t.TempDir()}).SealRun(f.ctx, name)
		requireNoError(t, errors.Join(err, removalErr))
		late := []byte(name)
		requireNoError(t, f.client.SaveBlobs(f.ctx, name, "first/", []quorum.Blob{{Hash: sha256.Sum256(late), Open: quorum.NewBytesContent(late)}}))
	}
	f.runMaintenance()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}

func TestCombinationInTwoGroupsGoesWithItsRuns(t *testing.T) {
	f := startGroups(t, 2)
	for index := range 4 {
		for _, suffix := range []string{"a", "b"} {
			f.saveScript(fmt.Sprint("run", index, suffix), "job", 0, 0)
		}
		f.combineRuns(fmt.Sprint("incident", index), fmt.Sprint("run", index, "*"))
	}
	for _, name := range []string{"run0a", "run1a", "run1b"} {
		requireNoError(t, f.newCatalog().RemoveRun(f.ctx, name, false))
	}
	f.runMaintenance()
	f.requireRuns("incident2", "incident3", "run0b", "run2a", "run2b", "run3a", "run3b")
	f.expireRuns()
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}

func TestCodeOfALostPassingRunExpires(t *testing.T) {
	f := startGroups(t, 2)
	for index := range 32 {
		f.SaveRun(fmt.Sprintf("run%d-%d", index/2, index%2), 0)
	}
	f.WaitUntilReplicated()
	f.replaceSecondGroup(nil)
	runs, _, err := f.client.ListRuns(f.ctx)
	requireNoError(t, err)
	var withoutHomeGroup []string // these may have had another script; all others must expire
	isLink := func(listed quorum.Object) bool { return listed.Kind == object.KindLink }
	for _, run := range runs {
		if len(run.Streams) > 0 && !slices.ContainsFunc(run.ListObjects(), isLink) {
			withoutHomeGroup = append(withoutHomeGroup, run.Name)
		}
	}
	f.expireRuns()
	f.requireRuns(withoutHomeGroup...)
	f.requireNoPassingRun()
	counts := f.countObjects()
	for _, name := range f.listRunNames(f.newCatalog(), recording.Filter{}) {
		delete(counts, name)
	}
	if len(counts) > 0 {
		err = fmt.Errorf("%d runs still have objects", len(counts))
	}
	knownissue.ExpectFailure(t, "lost-passing-runs-never-expire", "still have objects", err)
}

func TestNeighborOutlastsTheLossOfTheGroupOfItsFailure(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	var expected []string
	for index := range lossRunCount {
		peer, failed, neighbor := fmt.Sprintf("10.0.1.%d:22", index), fmt.Sprint("failed", index), fmt.Sprint("neighbor", index)
		for name, exitCode := range map[string]int{failed: 1, neighbor: 0} {
			script := eventtest.NewLog().AddScript("job", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", peer).ExitProcess(exitCode)
			f.SaveStream(name, recordingtest.NewStream("first", script))
		}
		expected = append(expected, failed, neighbor)
	}
	f.runMaintenance()
	for _, maintainer := range f.maintainers {
		maintainer.getTime = func() time.Time { return time.Now().Add(3 * maxOverlapMargin) }
	}
	f.runMaintenance()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(nil)
	f.expireRuns()
	f.replaceSecondGroup(backups)
	f.requireRuns(slices.Sorted(slices.Values(expected))...)
}
