package retention

import (
	"os"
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

// expiringWriter calls expire before each write.
type expiringWriter struct {
	content []byte
	expire  func()
}

func (w *expiringWriter) Write(chunk []byte) (int, error) {
	w.expire()
	w.content = append(w.content, chunk...)
	return len(chunk), nil
}

func TestExportToAPipeOutlastsTheExpiryOfARepetition(t *testing.T) {
	for name, expectedCount := range map[string]int{"before the output": 1, "during the output": 2} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.saveScript("cron", "job", 0, 0)
			f.advanceClocks(5 * time.Hour)
			f.saveScript("cron", "job", 1, 5*time.Hour)
			output := &expiringWriter{expire: sync.OnceFunc(func() {
				f.expireRuns()
				f.WaitUntilReplicated()
			})}
			var options export.Options
			if expectedCount == 1 {
				options.Inspect = func(*recording.Recording, error) { output.expire() }
			}
			result, err := export.Write(f.ctx, f.newCatalog(), "cron", options, output)
			requireNoError(t, err)
			requireEqual(t, "size", result.FileSize, int64(len(output.content)))
			path := filepath.Join(t.TempDir(), "export")
			requireNoError(t, os.WriteFile(path, output.content, 0o600))
			requireEqual(t, "script count", len(f.listScripts(f.newCatalog(), path)), expectedCount)
		})
	}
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
