package export_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/archive"
	"reprise/internal/recording/export"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/store/storetest"
	"reprise/testbed/require"
)

func requireError(t testing.TB, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one with %q", err, expectedText)
	}
}

func requireEqual[T any](t testing.TB, description string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is\n%+v, expected\n%+v", description, actual, expected)
	}
}

type fixture struct {
	*recordingtest.Cluster
	t testing.TB
}

func startFixture(t testing.TB) fixture {
	return fixture{recordingtest.NewCluster(t, storetest.Start(t)), t}
}

// newCatalog returns a catalog with an empty cache, as on another host.
func (f fixture) newCatalog() *recording.Catalog {
	return recording.NewCatalog(recording.Options{Client: f.Client, CacheDirectory: f.t.TempDir(), CacheSize: 1 << 30})
}

func newLocalCatalog(t testing.TB) *recording.Catalog {
	return recording.NewCatalog(recording.Options{CacheDirectory: t.TempDir(), CacheSize: 1 << 30, ImportDirectory: t.TempDir(), ClientError: errors.New("no stores")})
}

func TestEveryStoreExportsTheSameBytesOnItsOwn(t *testing.T) {
	f := startFixture(t)
	f.StopStore(2)
	f.SaveRun("run", 1)
	var expected bytes.Buffer
	_, err := export.Write(t.Context(), f.newCatalog(), "run", export.Options{}, &expected)
	require.NoError(t, err)
	_, reports, err := f.newCatalog().VerifyRecording(t.Context(), "run")
	require.NoError(t, err)
	requireEqual(t, "whether each copy is intact", []bool{reports[0].Err == nil, reports[1].Err == nil, reports[2].Err == nil}, []bool{true, true, false})

	directory, storeNames := t.TempDir(), f.Client.GetStoreNames()
	_, err = export.WriteFile(t.Context(), f.newCatalog(), "run", export.Options{StoreName: storeNames[2]}, filepath.Join(directory, "export"))
	requireError(t, err, storeNames[2])
	files, _ := os.ReadDir(directory)
	requireEqual(t, "file count after a failed export", len(files), 0)

	f.StartStore(2)
	for index, storeName := range storeNames {
		f.WaitUntilReplicated()
		f.StopStore((index + 1) % 3)
		f.StopStore((index + 2) % 3)
		var actual bytes.Buffer
		_, err := export.Write(t.Context(), f.newCatalog(), "run", export.Options{StoreName: storeName}, &actual)
		require.NoError(t, err)
		requireEqual(t, "export from "+storeName, actual.Bytes(), expected.Bytes())
		f.StartStore((index + 1) % 3)
		f.StartStore((index + 2) % 3)
	}
}

// exportTestRun returns the export file of two scripts, the second of which has a gap and a child.
func exportTestRun(t testing.TB) (script *eventtest.Process, content []byte) {
	f, log := startFixture(t), eventtest.NewLog()
	script = recordingtest.NewScript(log, "script", 1, 1)
	other := log.AddScript("other", "10.0.0.2").AddGap(event.GapOverflow, 2)
	f.SaveStream("test", recordingtest.NewStream("a", script))
	f.SaveStream("test", recordingtest.NewStream("b", other, other.ForkChild()))
	var output bytes.Buffer
	result, err := export.Write(t.Context(), f.newCatalog(), "test", export.Options{}, &output)
	require.NoError(t, err)
	requireEqual(t, "size", result.FileSize, int64(output.Len()))
	return script, output.Bytes()
}

func writeTestFile(t testing.TB, content []byte) string {
	path := filepath.Join(t.TempDir(), "export")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// requireEvents checks the first process, which must fit in one batch.
func requireEvents(t *testing.T, opened *recording.Recording, expected []event.Event) {
	t.Helper()
	reader, err := opened.OpenEvents(t.Context(), 0)
	require.NoError(t, err)
	defer reader.Close()
	events, err := reader.ReadBatch()
	require.NoError(t, err)
	requireEqual(t, "events", events, expected)
	_, err = reader.ReadBatch()
	requireEqual(t, "error after the events", err, io.EOF)
}

func TestImportNeedsNoStores(t *testing.T) {
	script, content := exportTestRun(t)
	catalog, path := newLocalCatalog(t), writeTestFile(t, content)
	requireScript := func(name string) {
		t.Helper()
		opened, err := catalog.OpenRecording(t.Context(), name)
		require.NoError(t, err)
		defer opened.Close()
		requireEvents(t, opened, script.Events)
		code, err := opened.ReadBlob(t.Context(), sha256.Sum256([]byte(recordingtest.Code)))
		require.NoError(t, err)
		requireEqual(t, "code", string(code), recordingtest.Code)
	}
	requireScript(path)
	summary, err := export.Import(t.Context(), catalog, path)
	require.NoError(t, errors.Join(err, os.Remove(path), os.RemoveAll(catalog.GetOptions().CacheDirectory)))
	requireScript("test")
	requireScript(recording.FormatID(summary.Recording))

	var exported bytes.Buffer
	_, err = export.Write(t.Context(), catalog, "test", export.Options{}, &exported)
	require.NoError(t, errors.Join(err, catalog.PinRun(t.Context(), "test"), catalog.MarkFailed(t.Context(), "test")))
	requireEqual(t, "export of the import", exported.Bytes(), content)
	statuses, err := catalog.ListRuns(t.Context(), recording.Filter{})
	require.NoError(t, err)
	requireEqual(t, "listing", statuses, []recording.RunStatus{{Name: "test", Summary: summary, IsSealed: true, IsMarked: true, IsPinned: true, IsImported: true}})

	if err := catalog.RemoveRun(t.Context(), "test", false); err == nil {
		t.Fatal("a pinned import was removed without force")
	}
	require.NoError(t, catalog.RemoveRun(t.Context(), "test", true))
	files, _ := os.ReadDir(catalog.GetOptions().ImportDirectory)
	requireEqual(t, "file count after removal", len(files), 0)
}

// rewriteFile saves content at path, checks it as an export file, and returns its export.
func rewriteFile(t testing.TB, catalog *recording.Catalog, path string, content []byte) ([]byte, error) {
	require.NoError(t, os.WriteFile(path, content, 0o600))
	opened, err := catalog.OpenFileContent(t.Context(), path)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	var output bytes.Buffer
	_, err = archive.Write(t.Context(), &output, opened.ListContents(), opened)
	require.NoError(t, err)
	return output.Bytes(), nil
}

func TestEveryChangeToAnExportFileIsDetected(t *testing.T) {
	_, content := exportTestRun(t)
	catalog, path := newLocalCatalog(t), writeTestFile(t, nil)
	checkArchive := func(content []byte) error {
		_, err := rewriteFile(t, catalog, path, content)
		return err
	}
	require.NoError(t, checkArchive(content))
	requireError(t, checkArchive(append(slices.Clone(content), 0)), "1 bytes follow its end")
	for offset := range content {
		content[offset] ^= 1 << (offset % 8)
		if checkArchive(content) == nil || checkArchive(content[:offset]) == nil {
			t.Fatalf("a change or truncation at byte %d was accepted", offset)
		}
		content[offset] ^= 1 << (offset % 8)
	}
}

func TestImportRefusesInconsistentManifests(t *testing.T) {
	_, content := exportTestRun(t)
	original, err := newLocalCatalog(t).OpenFileContent(t.Context(), writeTestFile(t, content))
	require.NoError(t, err)
	defer original.Close()
	for expectedText, change := range map[string]func(*recording.Manifest){
		"this program reads version": func(m *recording.Manifest) { m.Version += 3 },
		"names no run":               func(m *recording.Manifest) { m.Runs = nil },
		`name "../x" is invalid`:     func(m *recording.Manifest) { m.Processes[2].Name = "../x" },
		"two processes are named":    func(m *recording.Manifest) { m.Processes[1].Name = m.Processes[0].Name },
		"is not an earlier process":  func(m *recording.Manifest) { m.Processes[0].Parent = 0 },
		"script 9 does not exist":    func(m *recording.Manifest) { m.Processes[0].Script = 9 },
		"in no stream":               func(m *recording.Manifest) { m.Processes[0].Spans[0].Stream = 2 },
		"do not match its spans":     func(m *recording.Manifest) { m.Processes[0].AccessCount = 1 << 60 },
		"exactly one span or gap":    func(m *recording.Manifest) { m.Processes[1].Gaps = nil },
		"is not in the stream":       func(m *recording.Manifest) { m.Processes[0].Spans[0].Stream = 1 },
		"more than":                  func(m *recording.Manifest) { m.Peers = []string{strings.Repeat("{", 1<<17)} },
	} {
		var manifest recording.Manifest
		contents := original.ListContents()
		require.NoError(t, json.Unmarshal(contents.Manifest, &manifest))
		change(&manifest)
		contents.Manifest, err = json.Marshal(manifest)
		require.NoError(t, err)
		var forged bytes.Buffer
		_, err = archive.Write(t.Context(), &forged, contents, original)
		require.NoError(t, err)
		catalog := newLocalCatalog(t)
		_, err = export.Import(t.Context(), catalog, writeTestFile(t, forged.Bytes()))
		requireError(t, err, expectedText)
		files, _ := os.ReadDir(catalog.GetOptions().ImportDirectory)
		requireEqual(t, "file count after a refused import", len(files), 0)
	}
}

func FuzzArchive(f *testing.F) {
	_, seed := exportTestRun(f)
	f.Add(seed)
	catalog, path := newLocalCatalog(f), writeTestFile(f, nil)
	f.Fuzz(func(t *testing.T, content []byte) {
		if rewritten, err := rewriteFile(t, catalog, path, content); err == nil {
			requireEqual(t, "export of an accepted file", rewritten, content)
		}
	})
}

func TestExportToAFileEqualsExportToAStream(t *testing.T) {
	f, log := startFixture(t), eventtest.NewLog()
	for index := range 64 {
		f.SaveStream("run", recordingtest.NewStream(fmt.Sprint("host-", index), recordingtest.NewScript(log, "script", index, 0)))
	}
	var expected bytes.Buffer
	_, err := export.Write(t.Context(), f.newCatalog(), "run", export.Options{}, &expected)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "export")
	_, err = export.WriteFile(t.Context(), f.newCatalog(), "run", export.Options{}, path)
	require.NoError(t, err)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	if !bytes.Equal(actual, expected.Bytes()) {
		t.Errorf("the file of %d bytes differs from the stream of %d", len(actual), expected.Len())
	}
}

func TestExportKeepsASymbolicLink(t *testing.T) {
	f, directory := startFixture(t), t.TempDir()
	f.SaveStream("run", recordingtest.NewStream("host", recordingtest.NewScript(eventtest.NewLog(), "script", 0, 0)))
	link, target := filepath.Join(directory, "link"), filepath.Join(directory, "target")
	require.NoError(t, os.Symlink("target", link))
	if _, err := export.WriteFile(t.Context(), f.newCatalog(), "run", export.Options{}, link); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the error for a dangling link is %v", err)
	}
	require.NoError(t, os.WriteFile(target, nil, 0o644))
	result, err := export.WriteFile(t.Context(), f.newCatalog(), "run", export.Options{}, link)
	require.NoError(t, err)
	_, err = os.Readlink(link)
	require.NoError(t, err)
	status, err := os.Stat(target)
	require.NoError(t, err)
	if status.Size() != result.FileSize || status.Mode() != 0o600 {
		t.Errorf("the target has %d bytes and mode %v, expected %d private bytes", status.Size(), status.Mode(), result.FileSize)
	}
}

func TestSubsetOfAChainedStreamHasOnlyItsScript(t *testing.T) {
	f, log := startFixture(t), eventtest.NewLog()
	omitted, kept := recordingtest.NewScript(log, "omitted", 20, 0), recordingtest.NewScript(log, "kept", 20, 0)
	f.SaveStream("run", recordingtest.NewStream("host", omitted, kept))
	path := filepath.Join(t.TempDir(), "export")
	_, err := export.WriteFile(t.Context(), f.newCatalog(), "run", export.Options{Patterns: []string{"kept"}}, path)
	require.NoError(t, err)
	opened, err := newLocalCatalog(t).OpenRecording(t.Context(), path)
	require.NoError(t, err)
	defer opened.Close()
	requireEqual(t, "process count", len(opened.ListProcesses()), 1)
	requireEvents(t, opened, kept.Events)
}
