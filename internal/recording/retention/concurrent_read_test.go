package retention

import (
	"path/filepath"
	"sync"
	"testing"
	"time"

	"reprise/internal/recording"
	"reprise/internal/recording/export"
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
