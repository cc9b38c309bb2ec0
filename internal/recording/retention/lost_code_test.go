package retention

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

const library = "a library that only one script maps"

func (f *fixture) saveBlob(client *quorum.Client, run, streamName, content string) {
	f.t.Helper()
	blob := quorum.Blob{Hash: sha256.Sum256([]byte(content)), Open: quorum.NewBytesContent([]byte(content))}
	requireNoError(f.t, client.SaveBlobs(f.ctx, run, streamName+"/", []quorum.Blob{blob}))
}

// saveScriptWithoutLibrary saves a script that maps library in three streams, as after two restarts of its agent. Each links only the other code.
func (f *fixture) saveScriptWithoutLibrary() {
	f.t.Helper()
	log := eventtest.NewLog()
	script := recordingtest.MapFile(log, log.AddScript("damaged", "10.0.0.1"), []byte(recordingtest.Code))
	recordingtest.MapFile(log, script, []byte(library)).WritePayload(1, "output").ExitProcess(0)
	for _, name := range []string{"first", "second", "third"} {
		f.SaveStream("run", recordingtest.NewStream(name, script))
	}
	f.SaveStream("run", recordingtest.NewStream("other", recordingtest.NewScript(log, "intact", 1, 0)))
}

// requireGapCounts reads all of the run, and compares the gaps of each process that has any.
func (f *fixture) requireGapCounts(expected map[string]int) {
	f.t.Helper()
	opened, actual := f.openRecording(f.newCatalog(), "run"), map[string]int{}
	for index, process := range opened.ListProcesses() {
		reader, err := opened.OpenEvents(f.ctx, index)
		requireNoError(f.t, err)
		for events, err := reader.ReadBatch(); !errors.Is(err, io.EOF); events, err = reader.ReadBatch() {
			requireNoError(f.t, err)
			for _, e := range events {
				if e.Kind == event.KindGap {
					actual[process.Name]++
				}
			}
		}
		requireNoError(f.t, reader.Close())
	}
	requireEqual(f.t, "gap counts", actual, expected)
	_, reports, err := f.newCatalog().VerifyRecording(f.ctx, "run")
	for _, report := range reports {
		err = errors.Join(err, report.Err)
	}
	requireNoError(f.t, err)
	requireEqual(f.t, "whether the run is listed as lost", f.getListedStatus("run").HasLostData, len(expected) > 0)
}

func TestCodeThatNoStoreHasIsAGapUntilItReturns(t *testing.T) {
	for groupCount := 1; groupCount <= 2; groupCount++ {
		t.Run(fmt.Sprint(groupCount, " groups"), func(t *testing.T) {
			f := startGroups(t, groupCount)
			f.saveScriptWithoutLibrary()
			f.requireGapCounts(map[string]int{"damaged": 1, "data_loss": 1})
			f.saveBlob(f.client, "run", "first", library)
			f.requireGapCounts(map[string]int{})
		})
	}
}

func TestStoresFindCodeThatIsLostAfterTheSeal(t *testing.T) {
	f := startFixture(t)
	f.saveScriptWithoutLibrary()
	for range 2 {
		f.saveBlob(f.client, "run", "first", library)
		f.runMaintenance()
		status := f.getListedStatus("run")
		requireEqual(t, "whether the run is sealed and complete", status.IsSealed && status.IsClean(), true)

		run, err := f.client.GetRun(f.ctx, "run")
		requireNoError(t, err)
		hash := sha256.Sum256([]byte(library))
		isOther := func(listed quorum.Object) bool {
			return listed.Name != quorum.GetLinkName("first/", []quorum.Hash{hash})
		}
		requireNoError(t, f.client.RemoveObjects(f.ctx, slices.DeleteFunc(run.ListObjects(), isOther)))
		f.WaitUntil("the library is deleted", func() bool { return f.client.ReadBlob(f.ctx, hash, io.Discard) != nil })
		f.runMaintenance()
		requireEqual(t, "gap count", f.getListedStatus("run").GapCount, 2)
	}
}

func TestCodeThatOnlyAnotherRunLinksOutlastsThatRun(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("other", 0)
	f.saveBlob(f.client, "other", "first", library)
	f.saveBlob(f.client, "other", "first", "unused")
	f.saveScriptWithoutLibrary()
	f.requireGapCounts(map[string]int{"data_loss": 1})
	requireNoError(t, f.client.Remove(f.ctx, "other"))
	f.WaitUntil("the unused blob is deleted", func() bool { return f.client.ReadBlob(f.ctx, sha256.Sum256([]byte("unused")), io.Discard) != nil })
	f.requireGapCounts(map[string]int{"data_loss": 1})
}

func TestLinkWaitsForTheStreamOfALongUpload(t *testing.T) {
	f := startFixture(t)
	f.saveBlob(f.client, "run", "first", library)
	f.runMaintenance()
	requireEqual(t, "objects during the upload", f.countObjects(), map[string]int{"run": 1})
	for _, maintainer := range f.maintainers {
		maintainer.getTime = func() time.Time { return time.Now().Add(uploadTimeout) }
	}
	f.runMaintenance()
	requireEqual(t, "objects after the timeout", f.countObjects(), map[string]int{})
}

func TestLinkWithoutAStreamExpiresWithTheLastStartOfItsAgent(t *testing.T) {
	f := startGroups(t, 2)
	agent := f.NewAgentClient("host1")
	f.saveBlob(agent, "cron", "before-restart", library)
	f.saveStartAsAgent(agent, "cron", "after-restart", 0, 0, true)
	f.advanceClocks(testRetention + time.Hour)
	f.saveStartAsAgent(f.NewAgentClient("host2"), "cron", "later", 0, testRetention+time.Hour, true)
	f.runMaintenance()
	requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "cron"), []string{"job"})
}

func TestRestoreOfOneGroupMakesNoExpiredRunLost(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 0, 0, true)
	}
	f.listRunNames(f.newCatalog(), recording.Filter{})
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	f.expireRuns()
	f.requireRuns()
	f.replaceSecondGroup(backups)
	f.expireRuns()
	if len(f.listRunNames(f.newCatalog(), recording.Filter{})) == 0 {
		t.Fatal("no partial run waits for the restore of the other group")
	}
	f.expireRevivedStarts()
	f.requireRuns()
}

func (f *fixture) expireRevivedStarts() {
	f.t.Helper()
	for _, maintainer := range f.maintainers {
		maintainer.getTime = func() time.Time { return time.Now().Add(testRetention) }
	}
	f.runMaintenance()
}

func TestRemovedFailureStaysAfterTheRestoreOfOneGroup(t *testing.T) {
	f := startGroups(t, 2, disableArchive)
	for index := range lossRunCount {
		f.saveStartAsAgent(f.client, fmt.Sprint("run", index), "first", 1, 0, false)
	}
	f.runMaintenance()
	backups := f.backUpSecondGroup()
	f.replaceSecondGroup(backups)
	for index := range lossRunCount {
		requireNoError(t, f.newCatalog().RemoveRun(f.ctx, fmt.Sprint("run", index), false))
	}
	f.replaceSecondGroup(backups)
	restored := f.listRunNames(f.newCatalog(), recording.Filter{})
	if len(restored) == 0 {
		t.Fatal("no run is restored")
	}
	f.expireRuns()
	f.expireRevivedStarts()
	f.requireRuns(restored...)
}

func TestVerificationStartsOverIfARepetitionExpires(t *testing.T) {
	f := startFixture(t)
	f.saveStartAsAgent(f.client, "cron", "expiring", 0, 0, false)
	f.advanceClocks(testRetention + time.Hour)
	f.saveStartAsAgent(f.client, "cron", "later", 1, testRetention+time.Hour, false)
	f.requireRuns("cron")
	expireOnce := sync.OnceValue(func() error { return f.runPasses(f.maintainers) })
	identity := f.IssueIdentity("reader", pki.RoleReader)
	client := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: identity, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return requestFilter{f.NewDialer(identity)(endpoint), func(request *storerpc.Request) bool {
			return request.Method == storerpc.MethodRead && request.Key.Kind == object.KindStream && expireOnce() != nil
		}}
	}})
	summary, reports, err := recording.NewCatalog(recording.Options{Client: client, CacheDirectory: t.TempDir()}).VerifyRecording(f.ctx, "cron")
	for _, report := range reports {
		err = errors.Join(err, report.Err)
	}
	requireNoError(t, err)
	requireEqual(t, "script count", summary.ScriptCount, 1)
}

func TestStoresFindLinksThatAreLostAfterTheSeal(t *testing.T) {
	f := startGroups(t, 2)
	f.SaveRun("run", 0)
	f.saveBlob(f.client, "other", "first", recordingtest.Code)
	f.requireRuns("run")
	run, err := f.client.GetRun(f.ctx, "run")
	requireNoError(t, err)
	requireNoError(t, f.client.RemoveObjects(f.ctx, slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool { return listed.GetLabel() != "first" })))
	f.runMaintenance()
	requireEqual(t, "whether the run is listed as lost", f.getListedStatus("run").HasLostData, true)
}

func TestListingThatLacksAStreamShowsNoLoss(t *testing.T) {
	f := startGroups(t, 2)
	f.saveBlob(f.client, "run", "first", library)
	stale, err := f.client.GetRun(f.ctx, "run")
	requireNoError(t, err)
	f.SaveRun("run", 0)
	isLost, err := f.newCatalog().HasLostStreams(f.ctx, stale)
	requireNoError(t, err)
	requireEqual(t, "whether the run has lost streams", isLost, false)
}
