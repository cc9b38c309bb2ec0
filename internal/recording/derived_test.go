package recording

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestDerivedFileIsPublishedOnceAndFetchedByChunk(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("failed", 1)
	f.SaveRun("passed", 0)
	content := make([]byte, 3*derivedChunkSize+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	catalog, buildCount, buildErr := f.newCatalog(), 0, errors.New("out of memory")
	catalog.largeRunSize = 0
	deriver := &Deriver{
		ListNames: func([]string) []string { return []string{"index"} },
		BuildFiles: func(_ context.Context, id event.Hash) error {
			buildCount++
			return errors.Join(buildErr, os.WriteFile(filepath.Join(catalog.cache.GetRecordingDirectory(id), "derived", "index"), content, 0o600))
		},
	}
	publisher := NewPublisher(catalog, deriver, slog.New(slog.DiscardHandler))
	requireNoError(t, f.sealAndPublish(publisher, "passed", eventtest.StartTime))
	if err := f.sealAndPublish(publisher, "failed", eventtest.StartTime); !errors.Is(err, buildErr) {
		t.Fatalf("error is %v, expected %v", err, buildErr)
	}
	requireNoError(t, f.sealAndPublish(publisher, "failed", eventtest.StartTime))
	requireEqual(t, "builds before the retry interval", buildCount, 1)
	buildErr = nil
	for range 2 {
		requireNoError(t, f.sealAndPublish(publisher, "failed", eventtest.StartTime.Add(deriveRetryInterval)))
	}
	requireEqual(t, "builds", buildCount, 2)

	catalog = f.newCatalog()
	for run, name := range map[string]string{"failed": "other", "passed": "index"} {
		if _, err := f.openRecording(catalog, run).OpenPublishedFile(f.ctx, name); !errors.Is(err, errNotPublished) {
			t.Errorf("file %s of run %s: error is %v, expected %v", name, run, err, errNotPublished)
		}
	}
	opened := f.openRecording(catalog, "failed")
	published, err := opened.OpenPublishedFile(f.ctx, "index")
	requireNoError(t, err)
	_, err = published.ReadAt(make([]byte, 2), derivedChunkSize-1)
	requireNoError(t, err)
	file, _, _ := published.Outer()
	for index, hash := range file.(*publishedFile).Chunks {
		_, err := os.Stat(catalog.cache.GetBlobPath(hash))
		requireEqual(t, "whether a chunk was fetched", err == nil, index < 2)
		requireNoError(t, os.WriteFile(catalog.cache.GetBlobPath(hash), make([]byte, derivedChunkSize), 0o600))
	}
	published, err = opened.OpenPublishedFile(f.ctx, "index")
	requireNoError(t, err)
	if fetched, err := io.ReadAll(published); err != nil || !bytes.Equal(fetched, content) {
		t.Errorf("the content read through a damaged cache differs, with error %v", err)
	}
}
