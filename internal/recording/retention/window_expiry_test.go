package retention

import (
	"crypto/sha256"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

func TestWindowsOfAnOldFailureExpireUnlessItIsPinned(t *testing.T) {
	f := startWithoutArchive(t)
	getRun := func(name string) *quorum.Run {
		run, err := f.client.GetRun(f.ctx, name)
		requireNoError(t, err)
		return run
	}
	for _, name := range []string{"failed", "pinned"} {
		f.saveScript(name, "job", 1, 0)
		tag := recording.FormatID(recording.Hash(sha256.Sum256([]byte(getRun(name).Streams[0].Name))))
		requireNoError(t, f.client.PutDerived(f.ctx, name, "window1/1.A.B/"+tag+"-C", quorum.NewBytesContent([]byte("blocks"))))
	}
	requireNoError(t, f.client.Pin(f.ctx, "pinned"))
	countWindowsAfter := func(duration time.Duration) [2]int {
		f.advanceClocks(duration)
		f.runMaintenance()
		return [2]int{len(recording.ListWindows(getRun("failed"))), len(recording.ListWindows(getRun("pinned")))}
	}
	requireEqual(t, "window counts an hour early", countWindowsAfter(recording.WindowRetention-time.Hour), [2]int{1, 1})
	requireEqual(t, "window counts an hour late", countWindowsAfter(2*time.Hour), [2]int{0, 1})
	requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "failed"), []string{"job"})
}
