package retention

import (
	"path/filepath"
	"sync"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/export"
	"reprise/internal/storage/storerpc"
)

func TestExportOfAKeptRunOutlastsTheExpiryOfARepetition(t *testing.T) {
	f := startFixture(t)
	f.saveScript("cron", "job", 0, 0)
	f.advanceClocks(5 * time.Hour)
	f.saveScript("cron", "job", 1, 5*time.Hour)
	expireOnce := sync.OnceFunc(func() {
		f.expireRuns()
		f.WaitUntilReplicated()
	})
	options := export.Options{Inspect: func(*recording.Recording, error) { expireOnce() }}
	result, err := export.WriteFile(f.ctx, f.newCatalog(), "cron", options, filepath.Join(t.TempDir(), "export"))
	requireNoError(t, err)
	requireEqual(t, "script count and failure", []any{result.ScriptCount, result.HasFailed}, []any{1, true})
}

func TestRemovalBetweenAListingAndAReadFailsNoPass(t *testing.T) {
	f := startFixture(t)
	f.saveScript("run", "job", 0, 0)
	removeOnce := sync.OnceValue(func() error { return f.client.Remove(f.ctx, "run") })
	f.isRequestDropped.Store(new(func(_ string, request *storerpc.Request) bool {
		if request.Method == storerpc.MethodReadMetadata && removeOnce() == nil {
			f.WaitUntilReplicated()
		}
		return false
	}))
	f.runMaintenance()
	requireNoError(t, removeOnce())
	requireEqual(t, "objects", f.countObjects(), map[string]int{})
}
