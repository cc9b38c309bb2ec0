package retention

import (
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

func TestSupersededRecordingPassesVerification(t *testing.T) {
	f := startFixture(t)
	var ids []string
	for index := range 14 {
		f.saveScript("cron", "job", 0, time.Duration(index)*time.Minute)
		summary, err := f.newCatalog().SealRun(f.ctx, "cron")
		requireNoError(t, err)
		ids = append(ids, summary.Recording.String())
	}
	f.runMaintenance()
	hash, _ := object.ParseHash(ids[4])
	f.WaitUntil("the manifest is deleted", func() bool { return f.client.ReadBlob(f.ctx, hash, io.Discard) != nil })
	_, reports, err := f.newCatalog().VerifyRecording(f.ctx, ids[4])
	requireNoError(t, err)
	requireEqual(t, "report count", len(reports), quorum.GroupSize)
	for _, report := range reports {
		requireNoError(t, report.Err)
	}
}

func TestExpiryOfOneStartLeavesTheCheckpointsOfAnother(t *testing.T) {
	f := startFixture(t)
	for range 8 { // one of them probably has the run's first stream
		f.saveScript("cron", "job", 0, 0)
	}
	f.advanceClocks(24 * time.Hour)
	f.saveScript("cron", "job", 1, 24*time.Hour)
	opened := f.openRecording(f.newCatalog(), "cron")
	expired, failed := opened.ListProcesses()[0].Script, opened.ListProcesses()[8].Script
	requireNoError(t, errors.Join(opened.SaveCheckpoint(f.ctx, expired, "shim", checkpoint.Entry{Time: 1}, []byte("memory")), opened.SaveCheckpoint(f.ctx, failed, "shim", checkpoint.Entry{Time: 2}, []byte("memory"))))
	f.expireRuns()
	opened = f.openRecording(f.newCatalog(), "cron")
	requireEqual(t, "checkpoints", append(opened.ListCheckpoints(expired, "shim"), opened.ListCheckpoints(failed, "shim")...), []checkpoint.Entry{checkpoint.NewEntry(2, []byte("memory"))})
}

func TestExpiryOfALaterStartLeavesNoAnnouncementWithoutItsWindows(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("cron", 0)
	id := f.openRecording(f.newCatalog(), "cron").ID.String()
	window := "window1/follower/" + recording.FormatID(recording.Hash(sha256.Sum256([]byte("first")))) + "-1"
	requireNoError(t, errors.Join(f.newCatalog().PinRun(f.ctx, id), f.client.PutDerived(f.ctx, "cron", window, quorum.NewBytesContent([]byte("index"))),
		f.client.PutRecord(f.ctx, "cron", "derived1/"+id+"/index/hash", nil)))
	f.advanceClocks(24 * time.Hour)
	f.saveScript("cron", "cron", 0, 24*time.Hour)
	f.expireRuns()
	requireEqual(t, "recording", f.openRecording(f.newCatalog(), "cron").ID.String(), id)
	run, err := f.client.GetRun(f.ctx, "cron")
	requireNoError(t, err)
	isAnnounced := slices.ContainsFunc(run.Records, func(record quorum.Object) bool { return strings.HasPrefix(record.Name, "derived1/") })
	requireEqual(t, "whether the index is announced", isAnnounced, len(recording.ListWindows(run)) > 0)
}
