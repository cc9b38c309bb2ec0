package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

// failingConnection fails each request for which beforeSend returns an error.
type failingConnection struct {
	storerpc.Connection
	beforeSend func(*storerpc.Request) error
}

func (c failingConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if err := c.beforeSend(request); err != nil {
		go onResponse(nil, err)
		return
	}
	c.Connection.Send(request, onResponse)
}

func (f *restoreFixture) writeBackup(beforeRead func() error) (directory string, manifest store.BackupManifest, err error) {
	options := store.BackupOptions{Directory: f.t.TempDir(), Group: f.Groups[0], StoreName: "store1"}
	options.Dialer = func(endpoint quorum.Endpoint) storerpc.Connection {
		return failingConnection{f.client.DialStore(endpoint), func(request *storerpc.Request) error {
			if request.Method != storerpc.MethodRead || beforeRead == nil {
				return nil
			}
			return beforeRead()
		}}
	}
	manifest, err = store.WriteBackup(f.t.Context(), options)
	return options.Directory, manifest, err
}

func (f *restoreFixture) restoreGroupFrom(directory string) {
	f.stopGroup()
	f.restoreBackups([]string{directory, directory, directory})
	f.restartGroup(time.Hour)
}

// writeDependentObjects repeats three steps, of which each refers to the previous one:
// a blob, a segment, and a record that replaces the last.
func writeDependentObjects(ctx context.Context, client *quorum.Client, run string, savedCount *atomic.Uint64) error {
	writer, err := client.OpenStream(run, "stream", quorum.Position{})
	if err != nil {
		return err
	}
	defer writer.Close()
	for count := uint64(1); ; count++ {
		blob := newBlob(append(generateBytes(0, int(count%3)*100_000), fmt.Sprint(run, " ", count)...))
		if err := client.SaveBlobs(ctx, run, "stream/", []quorum.Blob{blob}); err != nil {
			return err
		}
		_, err := writer.Append(quorum.Segment{Data: blob.Hash[:]})
		if err := errors.Join(err, writer.WaitUntilSaved(ctx, count)); err != nil {
			return err
		}
		previous, err := client.GetRun(ctx, run)
		if err := errors.Join(err, client.PutRecord(ctx, run, fmt.Sprintf("%09d", count), nil)); err != nil {
			return err
		}
		savedCount.Store(count)
		if err := client.RemoveObjects(ctx, previous.Records); err != nil {
			return err
		}
	}
}

func TestBackupUnderLoadIsConsistentAndHasAllThatWasSaved(t *testing.T) {
	t.Parallel()
	f := &restoreFixture{t: t, Cluster: storetest.StartGroups(t, 1, func(_ int, options *store.Options) {
		options.ArchiveCount, options.CheckpointInterval, options.TombstoneMergeCount = 1, 20*time.Millisecond, 2
	})}
	f.client = f.NewClient(pki.RoleAdmin)
	requireWhole := f.saveWholeRun("pinned", 5<<20)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	writers, ctx := errgroup.WithContext(ctx)
	var savedCounts [8]atomic.Uint64
	var expectedCounts []uint64
	for index := range savedCounts {
		writers.Go(func() error {
			return writeDependentObjects(ctx, f.client, fmt.Sprint("run", index), &savedCounts[index])
		})
	}
	for index := range savedCounts {
		f.WaitUntil("the writer has saved objects", func() bool { return savedCounts[index].Load() >= 5 || ctx.Err() != nil })
	}
	requireSuccess(t, context.Cause(ctx))
	for index := range savedCounts {
		expectedCounts = append(expectedCounts, savedCounts[index].Load())
	}
	directory, manifest, err := f.writeBackup(nil)
	cancel()
	requireError(t, writers.Wait(), context.Canceled)
	requireSuccess(t, err)
	f.client.Close() // no request of a writer may reach the restored stores
	f.client = f.NewClient(pki.RoleAdmin)
	f.restoreGroupFrom(directory)
	requireWhole()
	if warning := f.GetStatus(0).CopyWarning; !manifest.IsVerified || warning != "" {
		t.Errorf("the manifest is %+v and the warning %q", manifest, warning)
	}
	for index, expectedCount := range expectedCounts {
		run := getRun(t, f.client, fmt.Sprint("run", index))
		if len(run.Streams) != 1 || len(run.Records) == 0 {
			t.Fatalf("run %s has %d streams and %d records", run.Name, len(run.Streams), len(run.Records))
		}
		lastName := run.Records[len(run.Records)-1].Name
		if lastName < fmt.Sprintf("%09d", expectedCount) || lastName > fmt.Sprintf("%09d", run.Streams[0].Length) {
			t.Errorf("run %s has the record %s and %d segments, and %d were saved",
				run.Name, lastName, run.Streams[0].Length, expectedCount)
		}
		segments, err := readSegments(t, f.client, run.Streams[0].GetRange())
		requireSuccess(t, err)
		for _, segment := range segments {
			requireSuccess(t, f.client.ReadBlob(t.Context(), quorum.Hash(segment.Data), io.Discard))
		}
	}
}

func TestBackupFollowsAnObjectThatIsReplacedAfterItsListing(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("run")
	var mutex sync.Mutex
	replacementCount := 0
	directory, _, err := f.writeBackup(func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if replacementCount == 12 { // more than the reads of three listings
			return nil
		}
		replacementCount++
		previous, err := f.client.GetRun(t.Context(), "run")
		if err != nil {
			return err
		}
		err = f.client.PutRecord(t.Context(), "run", fmt.Sprint(replacementCount), nil)
		return errors.Join(err, f.client.RemoveObjects(t.Context(), previous.Records))
	})
	requireSuccess(t, err)
	f.restoreGroupFrom(directory)
	requireRunNames(t, f.Cluster, f.client, "run")
}

func TestBackupOfALaggingStoreHasWhatItsPeersSaved(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("early")
	f.StopStore(0)
	f.quota = 1
	f.StartStore(0)
	f.WaitUntilCaughtUp()
	f.quota = 0
	requireSuccess(t, f.client.PutRecord(t.Context(), "late", "record", nil))
	directory, _, err := f.writeBackup(nil)
	requireSuccess(t, err)
	f.StopStore(1)
	f.StopStore(2)
	if _, manifest, err := f.writeBackup(nil); err != nil || manifest.IsVerified {
		t.Errorf("without a peer the manifest is %+v and the error %v, expected an unverified backup", manifest, err)
	}
	f.EraseStore(0)
	f.StartStore(0)
	_, _, err = f.writeBackup(nil)
	requireErrorText(t, err, "has not caught up")
	f.restoreGroupFrom(directory)
	requireRunNames(t, f.Cluster, f.client, "early", "late")
}

func TestOldBackupOfTheCommandRevivesNothing(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("kept")
	f.saveRun("removed")
	f.restartGroup(time.Hour)
	directory, _, err := f.writeBackup(nil)
	requireSuccess(t, err)
	f.removeAndForget("removed")
	for _, restore := range []func([]string){f.restoreBackups, f.extractInPlace} {
		restore([]string{directory})
		f.StartStore(0)
		requireRunNames(t, f.Cluster, f.client, "kept")
		f.waitUntilQuarantined("store1/removed")
	}
}

func TestStoreWarnsOfACopyThatMayBeIncomplete(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("run")
	stopped, running := f.createBackups()[0], t.TempDir()
	f.copyDirectory(stopped, running)
	marker, err := os.ReadFile(filepath.Join(f.GetDirectory(0), "running"))
	requireSuccess(t, errors.Join(err, os.WriteFile(filepath.Join(running, "running"), marker, 0o600)))
	interrupted, _, err := f.writeBackup(func() error { return io.ErrUnexpectedEOF })
	requireError(t, err, io.ErrUnexpectedEOF)
	truncated, _, err := f.writeBackup(nil)
	paths, _ := filepath.Glob(filepath.Join(truncated, "objects-*", "*"))
	requireSuccess(t, errors.Join(err, os.Remove(paths[0])))
	warnings := map[string]string{stopped: "", running: "not been stopped", interrupted: "not finished", truncated: "missing"}
	whole, _, err := f.writeBackup(nil)
	requireSuccess(t, err)
	parent := t.TempDir()
	f.copyDirectory(whole, filepath.Join(parent, "group1"))
	warnings[parent] = `subdirectory "group1"`
	for directory, expected := range warnings {
		f.restoreBackups([]string{directory})
		f.StartStore(0)
		if actual := f.GetStatus(0).CopyWarning; !strings.Contains(actual, expected) || expected == "" && actual != "" {
			t.Errorf("the warning is %q, expected %q", actual, expected)
		}
		requireRunNames(t, f.Cluster, f.client, "run")
	}
}

func TestMarkerThatAPowerLossHasDamagedIsNoCopy(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	path := filepath.Join(f.GetDirectory(0), "running")
	marker, err := os.ReadFile(path)
	requireSuccess(t, errors.Join(err, os.Link(path, path+".link")))
	for _, content := range [][]byte{marker, make([]byte, len(marker)), marker[:len(marker)/2]} {
		f.StopStore(0)
		requireSuccess(t, errors.Join(os.Link(path+".link", path), os.WriteFile(path, content, 0o600)))
		f.StartStore(0)
		if warning := f.GetStatus(0).CopyWarning; warning != "" {
			t.Fatalf("the marker %q causes the warning %q", content, warning)
		}
	}
}

func TestStoreRefusesTheBackupOfAnotherGroup(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 2)
	directory, _, err := f.writeBackup(nil)
	requireSuccess(t, err)
	stores := f.Groups[1].Stores
	options := store.Options{Name: stores[0].Name, Directory: directory, Groups: f.Groups, Peers: stores[1:]}
	options.Identity = f.IssueIdentity(options.Name, pki.RoleStore)
	for range 2 { // a service manager starts it again
		_, err = store.Open(options)
		requireErrorText(t, err, `is a backup of group "group1"`)
	}
}

func TestWarningOfADamagedOrUnverifiedBackupOutlastsARestart(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("run")
	damaged, _, err := f.writeBackup(nil)
	requireSuccess(t, err)
	paths, _ := filepath.Glob(filepath.Join(damaged, "objects-*", "*[0-9a-f][0-9a-f][0-9a-f]"))
	content, err := os.ReadFile(paths[0])
	requireSuccess(t, err)
	content[len(content)-1]++
	requireSuccess(t, os.WriteFile(paths[0], content, 0o600))
	f.StopStore(1)
	f.StopStore(2)
	unverified, _, err := f.writeBackup(nil)
	grandparent := t.TempDir()
	requireSuccess(t, errors.Join(err, os.CopyFS(filepath.Join(grandparent, "monday", "group1"), os.DirFS(unverified))))
	for directory, expected := range map[string]string{damaged: "is damaged", unverified: "not compared", grandparent: "monday/group1"} {
		f.restoreBackups([]string{directory})
		for range 2 {
			f.StartStore(0)
			if actual := f.GetStatus(0).CopyWarning; !strings.Contains(actual, expected) {
				t.Errorf("the warning is %q, expected %q", actual, expected)
			}
			f.StopStore(0)
		}
	}
}

func TestStoreRefusesTheBackupOfAGroupThatItsFileLacks(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 2)
	directory, _, err := f.writeBackup(nil)
	requireSuccess(t, err)
	stores := f.Groups[1].Stores
	options := store.Options{Name: stores[0].Name, Directory: directory, Groups: f.Groups[1:], FormerGroups: f.Groups, Peers: stores[1:]}
	options.Identity = f.IssueIdentity(options.Name, pki.RoleStore)
	_, err = store.Open(options)
	requireErrorText(t, err, `is a backup of group "group1"`)

	options.Directory, options.FormerGroups = t.TempDir(), nil
	_, err = store.WriteBackup(t.Context(), store.BackupOptions{Directory: options.Directory, Group: f.Groups[0], FleetGroups: f.Groups, Dialer: f.client.DialStore})
	requireSuccess(t, err)
	_, err = store.Open(options)
	requireErrorText(t, err, `is a backup of group "group1"`)
}

// readDroppingConnection never answers the first read of a backup.
type readDroppingConnection struct {
	storerpc.Connection
	hasDropped *atomic.Bool
}

func (c readDroppingConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if request.Method != storerpc.MethodRead || c.hasDropped.Swap(true) {
		c.Connection.Send(request, onResponse)
	}
}

func TestBackupRepeatsASlowReadWhileTheStoreAnswersOthers(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	requireWhole := f.saveUnpinnedRun("run")
	var hasDropped atomic.Bool
	options := store.BackupOptions{Directory: t.TempDir(), Group: f.Groups[0], Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return readDroppingConnection{f.client.DialStore(endpoint), &hasDropped}
	}}
	_, err := store.WriteBackup(t.Context(), options)
	requireSuccess(t, err)
	f.restoreGroupFrom(options.Directory)
	requireWhole()
}
