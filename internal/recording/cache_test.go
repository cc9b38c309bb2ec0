package recording

import (
	"io/fs"
	"path/filepath"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

func TestCacheIsPrivate(t *testing.T) {
	root := filepath.Join(t.TempDir(), "cache")
	opened := openStreams(t, NewCatalog(Options{CacheDirectory: root}), recordingtest.NewStream("a", recordingtest.NewScript(eventtest.NewLog(), "script", 1, 0)))
	_, err := opened.GetCacheDirectory()
	requireNoError(t, err)
	opened.catalog.cache.AddBlob(event.Hash{}, nil)
	requireNoError(t, filepath.Walk(root, func(path string, status fs.FileInfo, err error) error {
		if err == nil && status.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, status.Mode())
		}
		return err
	}))
}
