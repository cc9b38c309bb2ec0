package recording

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/archive"
	"reprise/internal/recording/recordingtest"
)

// deletingSource deletes a directory whenever a stream is read.
type deletingSource struct {
	archive.Source
	directory string
}

func (s deletingSource) ReadStream(ctx context.Context, streamIndex int, visit archive.SegmentVisitor) error {
	if err := os.RemoveAll(s.directory); err != nil {
		return err
	}
	return s.Source.ReadStream(ctx, streamIndex, visit)
}

func TestCacheMayBeDeletedWhileAPackIsBuilt(t *testing.T) {
	t.Parallel()
	script, catalog := recordingtest.NewScript(eventtest.NewLog(), "job", 3, 0), newLocalCatalog(t)
	source := &memorySource{streams: []*recordingtest.StreamBuilder{recordingtest.NewStream("first", script)}}
	opened, err := catalog.openResolved(t.Context(), &resolved{manifest: source.sealSource(t), source: deletingSource{source, catalog.cache.GetDirectory()}})
	requireNoError(t, err)
	defer opened.Close()
	_, err = opened.replacePack(t.Context(), opened.pack.Load())
	requireNoError(t, err)
	requireSameEvents(t, readEvents(t, opened, 0), script.Events)
}

func TestRemovalLeavesNothingOfTheRunInTheCache(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.SaveRun("removed", 1)
	f.SaveRun("other", 0)
	storeCatalog, catalog := f.newCatalog(), f.newCatalog()
	storeCatalog.largeRunSize = 1
	requireNoError(t, f.sealAndPublish(NewPublisher(storeCatalog, nil, slog.New(slog.DiscardHandler)), "removed", time.Now()))
	opened := f.openRecording(catalog, "removed")
	readEvents(t, opened, 0)
	_, err := opened.ReadBlob(f.ctx, event.Hash(opened.manifest.Blobs[0]))
	requireNoError(t, err)
	requireNoError(t, opened.Close())
	otherID := f.openRecording(catalog, "other").ID
	requireNoError(t, catalog.RemoveRun(f.ctx, "removed", false))
	paths, _ := filepath.Glob(filepath.Join(catalog.cache.GetDirectory(), "*", "*"))
	requireEqual(t, "cache entries", paths, []string{catalog.cache.GetBlobPath(otherID), catalog.cache.GetRecordingDirectory(otherID)})
}
