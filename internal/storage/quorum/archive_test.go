package quorum_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

const archivedRunCount = 20

// archiveFixture is a group that has archived its runs, each of which has a stream, a record and a blob.
type archiveFixture struct {
	*storetest.Cluster
	t       *testing.T
	client  *quorum.Client
	streams map[string]quorum.StreamRange
	// listedCount counts the objects in the pages of changes that the stores have got from their peers.
	listedCount atomic.Int64
}

type countingConnection struct {
	storerpc.Connection
	listedCount *atomic.Int64
}

func (c countingConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	c.Connection.Send(request, func(response *storerpc.Response, err error) {
		if err == nil && request.Method == storerpc.MethodListChanges {
			c.listedCount.Add(int64(len(response.Objects)))
		}
		onResponse(response, err)
	})
}

func getRunContent(run string) []byte { return []byte("the content of " + run + ".") }

func newArchiveFixture(t *testing.T) *archiveFixture {
	t.Parallel()
	f := &archiveFixture{t: t, streams: map[string]quorum.StreamRange{}}
	f.Cluster = storetest.StartGroups(t, 1, func(_ int, options *store.Options) {
		options.ArchiveCount, options.CheckpointInterval, options.ScrubInterval = 1, 100*time.Millisecond, 100*time.Millisecond
		options.Dialer = func(peer quorum.Endpoint) storerpc.Connection {
			return countingConnection{storerpc.NewDialer(options.Identity, nil)(peer), &f.listedCount}
		}
	})
	f.client = f.NewClient(pki.RoleAdmin)
	for index := range archivedRunCount {
		f.saveRun(fmt.Sprint("run", index))
	}
	f.WaitUntilReplicated()
	f.WaitUntil("the stores have no object files", func() bool {
		return len(slices.Concat(f.findFiles(0, "objects-*"), f.findFiles(1, "objects-*"), f.findFiles(2, "objects-*"))) == 0
	})
	return f
}

func (f *archiveFixture) saveRun(run string) {
	f.streams[run], _ = saveSegments(f.t, f.client, run, "stream", quorum.Position{}, generateSegments(3, 100))
	requireSuccess(f.t, f.client.PutRecord(f.t.Context(), run, "record", getRunContent(run)))
	requireSuccess(f.t, f.client.SaveBlobs(f.t.Context(), run, "owner", []quorum.Blob{newBlob([]byte("shared")), newBlob(getRunContent(run))}))
}

func (f *archiveFixture) findFiles(index int, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(f.GetDirectory(index), directory, "*"))
	requireSuccess(f.t, err)
	return paths
}

// requireRuns waits until each store by itself serves exactly the runs in f.streams.
func (f *archiveFixture) requireRuns() {
	f.t.Helper()
	f.WaitUntilReplicated()
	for index := range quorum.GroupSize {
		client := restrictToStore(f.t, f.client, index)
		f.WaitUntil(fmt.Sprint("store ", index, " serves all runs"), func() bool {
			runs, _, err := client.ListRuns(f.t.Context(), "")
			for _, run := range runs {
				_, streamErr := readSegments(f.t, client, f.streams[run.Name])
				err = errors.Join(err, streamErr, client.ReadBlob(f.t.Context(), newBlob(getRunContent(run.Name)).Hash, io.Discard))
				if len(run.Streams) != 1 || len(run.Records) != 1 || !bytes.Equal(run.Records[0].Data, getRunContent(run.Name)) {
					return false
				}
			}
			return err == nil && len(runs) == len(f.streams) && f.GetStatus(index).DamagedCount == 0
		})
	}
}

func TestRestartComparesOnlyWhatHasChanged(t *testing.T) {
	f := newArchiveFixture(t)
	f.StopStore(0)
	f.saveRun("missed")
	f.listedCount.Store(0)
	f.StartStore(0)
	f.requireRuns()
	// Each of six pairs of stores may list the four objects of the run a few times. All runs would be 80 for each pair.
	if count := f.listedCount.Load(); count >= 4*archivedRunCount {
		t.Errorf("the stores listed %d objects to each other, expected about 24", count)
	}
}

func TestDamagedArchiveIsRestored(t *testing.T) {
	t.Parallel()
	rewrite := func(modify func([]byte) []byte) func(string) error {
		return func(path string) error {
			content, err := os.ReadFile(path)
			if err != nil || len(content) == 0 {
				return err
			}
			return os.WriteFile(path, modify(content), 0o600)
		}
	}
	flipBits := rewrite(func(content []byte) []byte {
		for offset := 0; offset < len(content); offset += 997 {
			content[offset] ^= 4
		}
		return content
	})
	for name, testCase := range map[string]struct {
		storeCount int
		damage     map[string]func(path string) error
	}{
		"all indexes are damaged":       {3, map[string]func(string) error{"index": flipBits}},
		"all indexes are deleted":       {3, map[string]func(string) error{"index": os.Remove}},
		"bundles are damaged":           {1, map[string]func(string) error{"bundles": flipBits}},
		"bundles are cut":               {1, map[string]func(string) error{"bundles": rewrite(func(content []byte) []byte { return content[:len(content)/2] })}},
		"bundles are deleted":           {1, map[string]func(string) error{"bundles": os.Remove}},
		"bundles and index are damaged": {1, map[string]func(string) error{"bundles": flipBits, "index": flipBits}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newArchiveFixture(t)
			requireSuccess(t, f.client.Remove(t.Context(), "run0"))
			delete(f.streams, "run0")
			for index := range testCase.storeCount {
				f.StopStore(index)
				for directory, damage := range testCase.damage {
					for _, path := range f.findFiles(index, directory) {
						requireSuccess(t, damage(path))
					}
				}
			}
			for index := range testCase.storeCount {
				f.StartStore(index)
			}
			f.requireRuns()
		})
	}
}

func TestLostFileAndOldBackupAreRestoredDespiteTheCursors(t *testing.T) {
	f := newArchiveFixture(t)
	backup := t.TempDir()
	f.StopStore(1)
	requireSuccess(t, os.CopyFS(backup, os.DirFS(f.GetDirectory(1))))
	f.StartStore(1)
	f.saveRun("later")
	requireSuccess(t, f.client.Pin(t.Context(), "later")) // a pin stays a file
	f.requireRuns()
	// After a catch-up the cursors are past the pin, and the stop commits them.
	f.StopStore(0)
	f.StartStore(0)
	f.WaitUntilCaughtUp()
	f.StopStore(0)
	for _, path := range f.findFiles(0, "objects-*") {
		requireSuccess(t, os.Remove(path))
	}
	f.StartStore(0)
	f.WaitUntilCaughtUp()
	f.EraseStore(1)
	requireSuccess(t, os.CopyFS(f.GetDirectory(1), os.DirFS(backup)))
	f.StartStore(1)
	f.WaitUntilCaughtUp()
	for index := range 2 {
		if run := getRun(t, restrictToStore(t, f.client, index), "later"); !run.IsPinned || len(run.Streams) != 1 {
			t.Errorf("store %d is caught up and has %+v, expected the stream and the pin", index, run)
		}
	}
}

func TestArchivedStreamGrowsAndRemovedRunsLeaveNothing(t *testing.T) {
	f := newArchiveFixture(t)
	end := getRun(t, f.client, "run1").Streams[0].Position
	f.streams["run1"], _ = saveSegments(t, f.client, "run1", "stream", end, generateSegments(2, 200))
	f.requireRuns()
	requireError(t, f.client.PutRecord(t.Context(), "run1", "record", []byte("other")), quorum.ErrConflict)
	for _, kept := range []string{"run1", ""} {
		for run := range f.streams {
			if run != kept {
				requireSuccess(t, f.client.Remove(t.Context(), run))
				delete(f.streams, run)
			}
		}
		f.requireRuns()
		f.WaitUntil("the bundles have only what is kept", func() bool {
			return !slices.ContainsFunc(f.findFiles(0, "bundles"), func(path string) bool {
				content, _ := os.ReadFile(path) // it may have been deleted
				return kept == "" || bytes.Count(content, []byte("the content of")) != bytes.Count(content, getRunContent(kept))
			})
		})
		if err := restrictToStore(t, f.client, 0).ReadBlob(t.Context(), newBlob([]byte("shared")).Hash, io.Discard); errors.Is(err, quorum.ErrNotFound) != (kept == "") {
			t.Errorf("with the run %q, reading the shared blob gave %v", kept, err)
		}
	}
}

func TestFirstReleaseCannotStartOnAnArchive(t *testing.T) {
	f := newArchiveFixture(t)
	f.StopStore(0)
	if file, err := os.OpenFile(filepath.Join(f.GetDirectory(0), "store.lock"), os.O_RDWR|os.O_CREATE, 0o600); err == nil { // as that release does
		t.Errorf("%s can be opened", file.Name())
	}
	f.StartStore(0)
	f.requireRuns()
}
