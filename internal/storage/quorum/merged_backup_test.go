package quorum_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/storerpc"
)

func TestPinnedRunOutlastsTheMergeOfABackupThatHasRemovedIt(t *testing.T) {
	t.Parallel()
	for name, keepRun := range map[string]func(*restoreFixture) error{
		"pin":         func(f *restoreFixture) error { return f.client.Pin(f.t.Context(), "run") },
		"combination": func(f *restoreFixture) error { return f.client.PutRecord(f.t.Context(), "run", "seal1/id/kept", nil) },
	} {
		t.Run(name, func(t *testing.T) { checkMergeOfRemoval(t, keepRun) })
	}
}

func checkMergeOfRemoval(t *testing.T, keepRun func(*restoreFixture) error) {
	t.Parallel()
	f, segments := newRestoreFixture(t, 1), generateSegments(2, 10)
	stream, _ := saveSegments(t, f.client, "run", "stream", quorum.Position{}, segments)
	blob := newBlob([]byte("code"))
	requireSuccess(t, f.client.SaveBlobs(t.Context(), "run", "stream/", []quorum.Blob{blob}))
	f.saveRun("run")
	earlier := f.createBackups()
	requireSuccess(t, f.client.Remove(t.Context(), "run"))
	f.saveRun("later")
	later := f.createBackups()
	f.restoreBackups(earlier)
	f.restartGroup(time.Hour)
	requireSuccess(t, keepRun(f))
	wasPinned := getRun(t, f.client, "run").IsPinned
	f.WaitUntilReplicated()
	f.restoreBackups(later[:1])
	f.restartGroup(time.Hour)
	options := store.BackupOptions{Directory: t.TempDir(), Group: f.Groups[0], StoreName: "store2", Dialer: f.client.DialStore, Verifier: f.client.GetSigner()}
	_, err := store.WriteBackup(t.Context(), options)
	requireSuccess(t, err)
	requireSuccess(t, f.client.CopyPastTombstones(t.Context(), getRun(t, f.client, "run"), "store1"))
	for _, isRestored := range []bool{false, true} {
		if isRestored {
			f.restoreGroupFrom(options.Directory)
		}
		f.WaitUntilReplicated()
		for index := range quorum.GroupSize {
			requireSegments(t, restrictToStore(t, f.client, index), stream, segments)
			requireSuccess(t, restrictToStore(t, f.client, index).ReadBlob(t.Context(), blob.Hash, io.Discard))
		}
		requireRunNames(t, f.Cluster, f.client, "later", "run")
		if isPinned := getRun(t, f.client, "run").IsPinned; isPinned != wasPinned {
			t.Errorf("IsPinned is %v, expected %v", isPinned, wasPinned)
		}
	}
}

func TestBackupIgnoresARemovalThatBothPeersRefuse(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveRun("run")
	data := object.AppendRemoval(nil, object.NewRemoval(getRun(t, f.client, "run").Records[0].Info)) // a merged tombstone has no signature
	entry, _ := object.EncodeEntry(quorum.Position{}, object.Entry{Data: data, IsFinal: true})
	connection := f.client.DialStore(f.Groups[0].Stores[0])
	defer connection.Close()
	_, err := storerpc.Call(t.Context(), connection, &storerpc.Request{Method: storerpc.MethodAppend, Key: object.GetTombstoneKey(data), Payload: [][]byte{entry}})
	requireSuccess(t, err)
	directory, _, err := f.writeBackup(nil)
	requireSuccess(t, err)
	f.restoreGroupFrom(directory)
	requireRunNames(t, f.Cluster, f.client, "run")
}

func TestBackupHasARemovalThatItsIsolatedStoreLacks(t *testing.T) {
	t.Parallel()
	f := newIsolationFixture(t, false)
	f.isIsolated.Store(false)
	f.StartStore(2)
	f.WaitUntilCaughtUp()
	f.isIsolated.Store(true)
	identity := f.IssueIdentity("admin", pki.RoleAdmin)
	dialer := storerpc.NewDialer(identity, nil)
	remover := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Identity: identity, Timeout: time.Minute, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		return failingConnection{dialer(endpoint), func(*storerpc.Request) error { return map[string]error{"store3": io.ErrClosedPipe}[endpoint.Name] }}
	}})
	requireSuccess(t, errors.Join(remover.Remove(t.Context(), "run"), remover.PutRecord(t.Context(), "kept", "record", nil)))
	options := store.BackupOptions{Directory: t.TempDir(), Group: f.Groups[0], StoreName: "store3", Dialer: dialer, Verifier: identity}
	_, err := store.WriteBackup(t.Context(), options)
	requireSuccess(t, err)
	f.isIsolated.Store(false)
	(&restoreFixture{Cluster: f.Cluster, t: t}).restoreGroupFrom(options.Directory)
	requireRunNames(t, f.Cluster, f.valid, "kept")
}

func TestStoreRefusesTheSnapshotOfAnotherGroup(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 2)
	stores := f.Groups[1].Stores
	options := store.Options{Name: stores[0].Name, Directory: f.createBackups()[0], Groups: f.Groups, Peers: stores[1:]}
	options.Identity = f.IssueIdentity(options.Name, pki.RoleStore)
	_, err := store.Open(options)
	requireErrorText(t, err, `is a backup of group "group1"`)
}

func TestStoreWarnsOfABackupWithoutTheFilesInItsRoot(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	directory, _, err := f.writeBackup(nil)
	requireSuccess(t, errors.Join(err, os.Remove(filepath.Join(directory, "backup.json")), os.Remove(filepath.Join(directory, "backup.started"))))
	f.restoreGroupFrom(directory)
	if warning := f.GetStatus(0).CopyWarning; !strings.Contains(warning, "not copied in full") {
		t.Errorf("the warning is %q", warning)
	}
}

// damageLargestObject changes a byte in the middle of the largest file in the subdirectories of directory.
func damageLargestObject(t *testing.T, directory string) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(directory, "*", "*"))
	readFile := func(path string) []byte {
		content, _ := os.ReadFile(path) // a directory counts as empty
		return content
	}
	path := slices.MaxFunc(paths, func(a, b string) int { return len(readFile(a)) - len(readFile(b)) })
	content := readFile(path)
	content[len(content)/2]++
	requireSuccess(t, os.WriteFile(path, content, 0o600))
}

func TestRestoreReportsADamagedQuarantine(t *testing.T) {
	t.Parallel()
	f := newRestoreFixture(t, 1)
	f.saveWholeRun("run", 5<<20)
	backups := f.createBackups()
	f.removeAndForget("run")
	f.restoreBackups(backups[:1])
	f.StartStore(0)
	f.waitUntilQuarantined("store1/run")
	f.WaitUntilCaughtUp()
	damageLargestObject(t, filepath.Join(f.GetDirectory(0), "quarantine"))
	requireErrorText(t, f.client.RestoreQuarantined(t.Context(), "store1", "run"), "only the intact part")
	requireRunNames(t, f.Cluster, f.client, "run")
}

func TestNoOtherGroupAnswersForTheBlobOfOneStore(t *testing.T) {
	t.Parallel()
	f, blob := newRestoreFixture(t, 2), newBlob([]byte("code"))
	for _, run := range strings.Fields("a b c d e f g h") { // both groups get it
		requireSuccess(t, f.client.SaveBlobs(t.Context(), run, "stream/", []quorum.Blob{blob}))
	}
	for _, name := range []string{"store1", "store4"} {
		client := f.NewConfiguredClient(quorum.Config{Groups: f.Groups, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
			return failingConnection{f.client.DialStore(endpoint), func(*storerpc.Request) error { return map[string]error{name: io.ErrUnexpectedEOF}[endpoint.Name] }}
		}})
		restricted, err := client.WithStore(name)
		requireSuccess(t, err)
		requireError(t, restricted.ReadBlob(t.Context(), blob.Hash, io.Discard), io.ErrUnexpectedEOF)
	}
}
