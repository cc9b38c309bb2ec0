package recording

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
)

func TestEveryStoreExportsTheSameBytesOnItsOwn(t *testing.T) {
	f := startFixture(t)
	f.StopStore(2)
	f.SaveRun("run", 1)
	var expected bytes.Buffer
	_, err := f.newCatalog().ExportRecording(f.ctx, "run", ExportOptions{}, &expected)
	requireNoError(t, err)
	_, reports, err := f.newCatalog().VerifyRecording(f.ctx, "run")
	requireNoError(t, err)
	requireEqual(t, "whether each copy is intact", []bool{reports[0].Err == nil, reports[1].Err == nil, reports[2].Err == nil}, []bool{true, true, false})

	directory, storeNames := t.TempDir(), f.client.GetStoreNames()
	_, err = f.newCatalog().ExportToFile(f.ctx, "run", ExportOptions{StoreName: storeNames[2]}, filepath.Join(directory, "export"))
	requireError(t, err, storeNames[2])
	files, _ := os.ReadDir(directory)
	requireEqual(t, "file count after a failed export", len(files), 0)

	f.StartStore(2)
	for index, storeName := range storeNames {
		f.WaitUntilReplicated()
		f.StopStore((index + 1) % 3)
		f.StopStore((index + 2) % 3)
		var actual bytes.Buffer
		_, err := f.newCatalog().ExportRecording(f.ctx, "run", ExportOptions{StoreName: storeName}, &actual)
		requireNoError(t, err)
		requireEqual(t, "export from "+storeName, actual.Bytes(), expected.Bytes())
		f.StartStore((index + 1) % 3)
		f.StartStore((index + 2) % 3)
	}
}

func newTestSource() (*eventtest.Process, *memorySource) {
	log := eventtest.NewLog()
	script := recordingtest.NewScript(log, "script", 1, 1)
	other := log.AddScript("other", "10.0.0.2").AddGap(event.GapOverflow, 2)
	return script, &memorySource{streams: []*recordingtest.StreamBuilder{recordingtest.NewStream("a", script), recordingtest.NewStream("b", other, other.ForkChild())}, blobs: log}
}

func encodeArchive(t testing.TB, manifest *sealedManifest, source source) []byte {
	var output bytes.Buffer
	size, err := writeArchive(context.Background(), &output, manifest, source)
	requireNoError(t, err)
	requireEqual(t, "size", size, int64(output.Len()))
	return output.Bytes()
}

func writeTestFile(t testing.TB, content []byte) string {
	path := filepath.Join(t.TempDir(), "export")
	requireNoError(t, os.WriteFile(path, content, privateFileMode))
	return path
}

func TestImportNeedsNoStores(t *testing.T) {
	script, source := newTestSource()
	content, catalog := encodeArchive(t, source.sealSource(t), source), newLocalCatalog(t)
	path := writeTestFile(t, content)
	requireScript := func(name string) {
		t.Helper()
		opened, err := catalog.OpenRecording(t.Context(), name)
		requireNoError(t, err)
		defer opened.Close()
		requireSameEvents(t, readEvents(t, opened, 0), script.Events)
		code, err := opened.ReadBlob(t.Context(), sha256.Sum256([]byte(recordingtest.Code)))
		requireNoError(t, err)
		requireEqual(t, "code", string(code), recordingtest.Code)
	}
	requireScript(path)
	summary, err := catalog.ImportFile(t.Context(), path)
	requireNoError(t, errors.Join(err, os.Remove(path), os.RemoveAll(catalog.cache.GetDirectory())))
	requireScript("test")
	requireScript(FormatID(summary.Recording))

	var exported bytes.Buffer
	_, err = catalog.ExportRecording(t.Context(), "test", ExportOptions{}, &exported)
	requireNoError(t, errors.Join(err, catalog.PinRun(t.Context(), "test"), catalog.MarkFailed(t.Context(), "test")))
	requireEqual(t, "export of the import", exported.Bytes(), content)
	statuses, err := catalog.ListRuns(t.Context(), Filter{})
	requireNoError(t, err)
	requireEqual(t, "listing", statuses, []RunStatus{{Name: "test", Summary: summary, IsSealed: true, IsMarked: true, IsImported: true}})

	requireNoError(t, catalog.RemoveRun(t.Context(), "test", false))
	files, _ := os.ReadDir(string(catalog.imports))
	requireEqual(t, "file count after removal", len(files), 0)
}

func checkArchive(content []byte) error {
	parsed, err := parseArchive("test", bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	return parsed.verifyContent(context.Background())
}

func TestEveryChangeToAnExportFileIsDetected(t *testing.T) {
	_, source := newTestSource()
	content := encodeArchive(t, source.sealSource(t), source)
	requireNoError(t, checkArchive(content))
	requireError(t, checkArchive(append(slices.Clone(content), 0)), "1 bytes follow its end")
	for offset := range content {
		content[offset] ^= 1 << (offset % 8)
		if checkArchive(content) == nil || checkArchive(content[:offset]) == nil {
			t.Fatalf("a change or truncation at byte %d was accepted", offset)
		}
		content[offset] ^= 1 << (offset % 8)
	}
}

// forgeManifest gives arbitrary bytes the hash that an export file needs.
func forgeManifest(manifest *Manifest, encoded []byte) *sealedManifest {
	return &sealedManifest{Manifest: manifest, id: sha256.Sum256(encoded), encoded: encoded}
}

func TestImportRefusesInconsistentManifests(t *testing.T) {
	_, source := newTestSource()
	for expectedText, change := range map[string]func(*Manifest){
		"this program reads version": func(m *Manifest) { m.Version++ },
		"names no run":               func(m *Manifest) { m.Runs = nil },
		`name "../x" is invalid`:     func(m *Manifest) { m.Processes[2].Name = "../x" },
		"two processes are named":    func(m *Manifest) { m.Processes[1].Name = m.Processes[0].Name },
		"is not an earlier process":  func(m *Manifest) { m.Processes[0].Parent = 0 },
		"script 9 does not exist":    func(m *Manifest) { m.Processes[0].Script = 9 },
		"in no stream":               func(m *Manifest) { m.Processes[0].Spans[0].Stream = 2 },
		"do not match its spans":     func(m *Manifest) { m.Processes[0].AccessCount = 1 << 60 },
		"exactly one span or gap":    func(m *Manifest) { m.Processes[1].Gaps = nil },
		"is not in the stream":       func(m *Manifest) { m.Processes[0].Spans[0].Stream = 1 },
		"more than":                  func(m *Manifest) { m.Peers = []string{strings.Repeat("{", 1<<17)} },
	} {
		manifest := source.sealSource(t).Manifest
		change(manifest)
		encoded, err := json.Marshal(manifest)
		requireNoError(t, err)
		catalog := newLocalCatalog(t)
		_, err = catalog.ImportFile(t.Context(), writeTestFile(t, encodeArchive(t, forgeManifest(manifest, encoded), source)))
		requireError(t, err, expectedText)
		files, _ := os.ReadDir(string(catalog.imports))
		requireEqual(t, "file count after a refused import", len(files), 0)
	}
}

// readEverything opens a recording and reads it to the end, unless it is refused.
func readEverything(t *testing.T, found *resolved) {
	opened, err := newLocalCatalog(t).openResolved(t.Context(), found)
	if err != nil {
		return
	}
	defer opened.Close()
	for index, process := range opened.ListProcesses() {
		nextIndex := uint64(0)
		for _, e := range readEvents(t, opened, index) {
			nextIndex = max(nextIndex, e.GetNextIndex())
		}
		if nextIndex < process.EventCount {
			t.Fatalf("process %s ended at event %d of %d", process.Name, nextIndex, process.EventCount)
		}
	}
}

func FuzzArchive(f *testing.F) {
	_, source := newTestSource()
	f.Add(encodeArchive(f, source.sealSource(f), source))
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := parseArchive("test", bytes.NewReader(content), int64(len(content))); err == nil && parsed.verifyContent(t.Context()) == nil {
			requireEqual(t, "export of an accepted file", encodeArchive(t, parsed.manifest, parsed), content)
		}
	})
}

// A forger can compute hashes, so these two targets start behind them.
func FuzzManifest(f *testing.F) {
	_, source := newTestSource()
	f.Add(source.sealSource(f).encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if manifest, err := parseManifest(encoded); err == nil && len(manifest.Streams) <= len(source.streams) {
			readEverything(t, &resolved{manifest: manifest, source: source})
		}
	})
}

// Whatever an agent has saved, sealing gives a valid manifest.
func FuzzSealSegment(f *testing.F) {
	_, original := newTestSource()
	for _, stream := range original.streams {
		for _, stored := range stream.Segments {
			f.Add(slices.Concat(stored.Metadata, stored.Data))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		stored := quorum.Segment{Data: encoded}
		if _, err := segment.DecodeHeader(encoded); err == nil {
			source := &memorySource{streams: append(slices.Clone(original.streams), &recordingtest.StreamBuilder{Name: "c", Segments: []quorum.Segment{stored}})}
			readEverything(t, &resolved{manifest: source.sealSource(t), source: source})
		}
	})
}

func TestExportToAFileEqualsExportToAStream(t *testing.T) {
	f, log := startFixture(t), eventtest.NewLog()
	for index := range 2 * runConcurrency {
		f.SaveStream("run", recordingtest.NewStream(fmt.Sprint("host-", index), recordingtest.NewScript(log, "script", index, 0)))
	}
	var expected bytes.Buffer
	_, err := f.newCatalog().ExportRecording(f.ctx, "run", ExportOptions{}, &expected)
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "export")
	_, err = f.newCatalog().ExportToFile(f.ctx, "run", ExportOptions{}, path)
	requireNoError(t, err)
	actual, err := os.ReadFile(path)
	requireNoError(t, err)
	if !bytes.Equal(actual, expected.Bytes()) {
		t.Errorf("the file of %d bytes differs from the stream of %d", len(actual), expected.Len())
	}
}
