package retention

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

func TestUnpinOfACombinationLeavesOtherPins(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	for _, run := range []string{"a", "ab", "ac", "a-own", "b", "c"} {
		f.saveScript(run, "job", 0, 0)
	}
	f.combineRuns("first", "a*")
	f.combineRuns("second", "*b")
	f.combineRuns("duplicate", "*b")
	id := f.combineRuns("", "*c").Recording.String()
	for _, name := range []string{"first", "second", "duplicate", id, "a-own"} {
		requireNoError(t, catalog.PinRun(f.ctx, name))
	}
	requireNoError(t, errors.Join(catalog.UnpinRun(f.ctx, "first"), catalog.UnpinRun(f.ctx, "duplicate")))
	f.expireRuns()
	f.requireRuns("a-own", "ab", "ac", "b", "c", "duplicate", "second")
	requireNoError(t, errors.Join(catalog.UnpinRun(f.ctx, "second"), catalog.UnpinRun(f.ctx, id)))
	f.runMaintenance()
	f.requireRuns("a-own")
}

func TestUnpinOfACombinationLeavesUntaggedPinsOfAnother(t *testing.T) {
	f := startFixture(t)
	for _, run := range []string{"a", "ab", "b"} {
		f.saveScript(run, "job", 0, 0)
	}
	f.combineRuns("first", "a*")
	f.combineRuns("second", "*b")
	for _, name := range []string{"first", "a", "ab", "second", "ab", "b"} {
		requireNoError(t, f.client.Pin(f.ctx, name))
	}
	requireNoError(t, f.newCatalog().UnpinRun(f.ctx, "first"))
	f.expireRuns()
	f.requireRuns("ab", "b", "second")
	requireNoError(t, f.newCatalog().UnpinRun(f.ctx, "second"))
	f.runMaintenance()
	f.requireRuns()
}

// newInterceptedClient returns an administrator's client whose requests pass through isDropped.
func (f *fixture) newInterceptedClient(isDropped func(*storerpc.Request) bool) *quorum.Client {
	identity := f.IssueIdentity("intercepted", pki.RoleAdmin)
	return f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: identity, Timeout: storetest.Timeout, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return requestFilter{f.NewDialer(identity)(endpoint), isDropped}
	}})
}

func TestMarkLeavesAConcurrentPin(t *testing.T) {
	f := startFixture(t)
	f.saveScript("run", "job", 0, 0)
	catalog := f.newCatalog()
	pinOnce := sync.OnceValue(func() error { return catalog.PinRun(f.ctx, "run") })
	client := f.newInterceptedClient(func(request *storerpc.Request) bool {
		return request.Method == storerpc.MethodAppend && request.Key.Kind == object.KindRecord && pinOnce() != nil
	})
	requireNoError(t, recording.NewCatalog(recording.Options{Client: client, CacheDirectory: t.TempDir()}).MarkFailed(f.ctx, "run"))
	requireError(t, catalog.RemoveRun(f.ctx, "run", false), "is pinned")
}

func TestImportDoesNotReplaceARunOnUnreachableStores(t *testing.T) {
	f := startFixture(t)
	f.saveScript("run", "job", 0, 0)
	summary, err := f.newCatalog().SealRun(f.ctx, "run")
	requireNoError(t, err)
	var notices []string
	options := recording.Options{
		Client: f.newInterceptedClient(func(*storerpc.Request) bool { return true }), CacheDirectory: t.TempDir(), ImportDirectory: t.TempDir(),
		Notify: func(message string) { notices = append(notices, message) },
	}
	catalog := recording.NewCatalog(options)
	requireNoError(t, catalog.AddImport(&summary, func(*os.File) error { return nil }))
	_, sealErr := catalog.SealRun(f.ctx, "run")
	_, _, verifyErr := catalog.VerifyRecording(f.ctx, "run")
	for _, err := range []error{catalog.PinRun(f.ctx, "run"), catalog.MarkFailed(f.ctx, "run"), catalog.UnpinRun(f.ctx, "run"), catalog.RemoveRun(f.ctx, "run", false), sealErr, verifyErr} {
		requireError(t, err, "the stores may have that run too")
	}
	paths, _ := filepath.Glob(filepath.Join(options.ImportDirectory, "*"))
	requireEqual(t, "number of files of the import", len(paths), 2)
	_, _ = catalog.OpenRecording(f.ctx, "run") // the imported file is empty
	requireEqual(t, "whether a reader is warned", slices.ContainsFunc(notices, func(notice string) bool { return strings.Contains(notice, "may lack what the stores have") }), true)
}

func TestNameOfAnAbsentRunRemovesNoRecordingWithThatIDPrefix(t *testing.T) {
	f := startFixture(t)
	f.saveScript("other", "job", 1, 0)
	catalog := f.newCatalog()
	summary, err := catalog.SealRun(f.ctx, "other")
	requireNoError(t, err)
	id := recording.FormatID(summary.Recording)
	requireError(t, catalog.RemoveRun(f.ctx, id[:4], true), "at least 12 digits")
	requireError(t, catalog.UnpinRun(f.ctx, id[:4]), "at least 12 digits")
	requireNoError(t, catalog.RemoveRun(f.ctx, id, false))
	f.requireRuns()
}

func TestUnpinOfACombinationWithdrawsThePinsOfAReadersMark(t *testing.T) {
	f := startFixture(t)
	f.saveRuns(2, 0)
	f.combineRuns("incident", "run*")
	requireNoError(t, recording.NewCatalog(recording.Options{Client: f.NewClient(pki.RoleReader), CacheDirectory: t.TempDir()}).MarkFailed(f.ctx, "incident"))
	catalog := f.newCatalog()
	requireNoError(t, errors.Join(catalog.UnpinRun(f.ctx, "incident"), catalog.RemoveRun(f.ctx, "incident", false), catalog.RemoveRun(f.ctx, "run00", false)))
	f.expireRuns()
	f.requireRuns("run01")
}

func TestCommandsOnOneCombinationLeaveAnotherOfTheSameRuns(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	f.saveScript("job-a", "first", 0, 0)
	var ids []string
	for index, name := range []string{"scratch", "", "scratch", "incident"} {
		f.saveScript("job-b", strings.Repeat("x", index+1), 0, time.Duration(index)*time.Second)
		ids = append(ids, f.combineRuns(name, "job-*").Recording.String())
	}
	requireNoError(t, errors.Join(catalog.PinRun(f.ctx, ids[2]), catalog.RemoveRun(f.ctx, "incident", false), catalog.RemoveRun(f.ctx, "scratch", false)))
	for index, id := range ids {
		_, err := f.newCatalog().SealRun(f.ctx, id)
		requireEqual(t, "whether a recording exists", err == nil, index == 1 || index == 2)
	}
	f.combineRuns("incident", "job-*")
	requireNoError(t, errors.Join(catalog.PinRun(f.ctx, "incident"), catalog.UnpinRun(f.ctx, ids[2])))
	f.expireRuns()
	f.requireRuns("incident", "job-a", "job-b")
}

func TestUnpinOfANewCombinationLeavesUntaggedPins(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	for _, name := range f.saveRuns(2, 0) {
		requireNoError(t, f.client.Pin(f.ctx, name))
	}
	for _, name := range []string{"comparison", f.combineRuns("comparison", "run*").Recording.String()} {
		requireNoError(t, errors.Join(catalog.PinRun(f.ctx, name), catalog.UnpinRun(f.ctx, name)))
	}
	f.expireRuns()
	f.requireRuns("comparison", "run00", "run01")
}

func TestUnpinOfACombinationThatHasLostARun(t *testing.T) {
	f := startFixture(t)
	catalog, names := f.newCatalog(), f.saveRuns(3, 0)
	f.combineRuns("incident", "run*")
	requireNoError(t, errors.Join(catalog.PinRun(f.ctx, "incident"), catalog.PinRun(f.ctx, names[2]), catalog.RemoveRun(f.ctx, names[0], true)))
	f.runMaintenance()
	requireNoError(t, catalog.UnpinRun(f.ctx, "incident"))
	f.expireRuns()
	f.requireRuns(names[2])
}

func TestUnpinOfACombinationThatWasSealedAgainWithOtherRuns(t *testing.T) {
	f := startFixture(t)
	f.saveRuns(3, 0)
	f.combineRuns("incident", "run*")
	requireNoError(t, f.newCatalog().PinRun(f.ctx, "incident"))
	f.combineRuns("incident", "run0[12]")
	requireNoError(t, f.newCatalog().UnpinRun(f.ctx, "incident"))
	f.expireRuns()
	f.requireRuns()
}

func TestWithdrawingALaterPinLeavesAnEarlierPinnedRecording(t *testing.T) {
	for name, keepRun := range map[string]func(*recording.Catalog, context.Context, string) error{
		"pin": (*recording.Catalog).PinRun, "mark": (*recording.Catalog).MarkFailed,
	} {
		t.Run(name, func(t *testing.T) {
			const keptCount = 6
			f := startWithoutArchive(t)
			var keptID string
			for index := range keptCount + 10 {
				f.saveScript("cron", "job", 0, time.Duration(index)*time.Second+time.Duration(min(index/keptCount, 1))*24*time.Hour)
				summary, err := f.newCatalog().SealRun(f.ctx, "cron")
				if requireNoError(t, err); index == keptCount-1 {
					keptID = summary.Recording.String()
					requireNoError(t, keepRun(f.newCatalog(), f.ctx, keptID))
				}
			}
			laterName := "cron"
			if name == "pin" { // unpinning the run would withdraw both
				laterName = "incident"
				f.saveScript("cron-check", "check", 0, 24*time.Hour)
				f.combineRuns(laterName, "cron*")
			}
			requireNoError(t, f.newCatalog().PinRun(f.ctx, laterName))
			f.runMaintenance() // replaces manifests by deltas
			f.saveScript("cron", "report", 0, 48*time.Hour)
			requireNoError(t, f.newCatalog().UnpinRun(f.ctx, laterName))
			f.expireRuns()
			run, err := f.client.GetRun(f.ctx, "cron")
			requireNoError(t, err)
			hash, _ := object.ParseHash(keptID)
			requireEqual(t, "whether the manifest is linked", run.HasLink(quorum.GetLinkName(keptID+"/manifest/", []quorum.Hash{hash})), true)
			requireEqual(t, "script counts", []int{len(f.listScripts(f.newCatalog(), "cron")), len(f.listScripts(f.newCatalog(), keptID))}, []int{keptCount + 1, keptCount})
		})
	}
}

func TestForcedRemovalOfACombinationWithdrawsOnlyItsPins(t *testing.T) {
	f := startFixture(t)
	f.saveScript("job1", "job", 0, 0)
	f.saveScript("job2", "job", 0, 0)
	f.combineRuns("incident", "job*")
	requireNoError(t, f.newCatalog().PinRun(f.ctx, "incident"))
	requireNoError(t, f.newCatalog().PinRun(f.ctx, "job2"))
	requireNoError(t, f.newCatalog().RemoveRun(f.ctx, "incident", true))
	f.expireRuns()
	f.requireRuns("job2")
}

func TestCombinationHasRepetitionsOnlyIfOneOfItsRunsHas(t *testing.T) {
	f := startFixture(t)
	f.saveScript("job1", "job", 0, 0)
	f.saveScript("job2", "job", 0, 0)
	f.combineRuns("incident", "job*")
	requireEqual(t, "HasRepeatedScript", f.getListedStatus("incident").HasRepeatedScript, false)
	f.saveScript("job2", "job", 0, time.Hour)
	requireEqual(t, "HasRepeatedScript", f.getListedStatus("incident").HasRepeatedScript, true)
}

func TestPinnedCombinationKeepsTheRunsOfALaterSeal(t *testing.T) {
	f := startFixture(t)
	f.saveRuns(3, 0)
	f.combineRuns("incident", "run0[01]")
	requireNoError(t, f.newCatalog().PinRun(f.ctx, "incident"))
	f.combineRuns("incident", "run*")
	f.expireRuns()
	f.requireRuns("incident", "run00", "run01", "run02")
	requireNoError(t, f.newCatalog().UnpinRun(f.ctx, "incident"))
	f.expireRuns()
	f.requireRuns()
}
