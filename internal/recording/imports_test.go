package recording

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestImportsWithOneRunName(t *testing.T) {
	var notices []string
	catalog := NewCatalog(Options{
		CacheDirectory: t.TempDir(), ImportDirectory: t.TempDir(), HasCluster: true, ClientError: errors.New("no certificate"),
		Notify: func(message string) { notices = append(notices, message) },
	})
	older := Summary{Recording: Hash{1}, Runs: []string{"nightly"}, SegmentCount: 9, EndTime: time.Unix(1, 0)}
	newer := Summary{Recording: Hash{2}, Runs: []string{"nightly"}, SegmentCount: 3, EndTime: time.Unix(2, 0)}
	for _, summary := range []*Summary{&older, &newer} {
		requireNoError(t, catalog.AddImport(summary, func(*os.File) error { return nil }))
	}
	t.Run("the name means the latest", func(t *testing.T) {
		found, err := catalog.lookUpTarget(t.Context(), "nightly")
		requireNoError(t, err)
		requireEqual(t, "ID and notice count", []any{found.getID(), len(notices)}, []any{newer.Recording, 1})
	})
	t.Run("a user without a certificate removes one by its ID", func(t *testing.T) {
		requireEqual(t, "whether a pin by name fails", catalog.PinRun(t.Context(), "nightly") != nil, true)
		requireNoError(t, catalog.RemoveRun(t.Context(), FormatID(older.Recording), false))
		summaries, err := catalog.imports.listSummaries()
		requireNoError(t, err)
		requireEqual(t, "import count", len(summaries), 1)
	})
}
