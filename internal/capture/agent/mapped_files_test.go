package agent

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"testing"
	"weak"

	"golang.org/x/sys/unix"
)

func TestBlobOutlivesItsFileOnAnotherMount(t *testing.T) {
	file, err := os.CreateTemp("/dev/shm", "program")
	if err != nil {
		t.Fatal(err)
	}
	var cache fileCache
	var status unix.Stat_t
	setupErr := errors.Join(file.Truncate(1<<20), file.Close(), unix.Stat(file.Name(), &status))
	found, err := cache.getBlob(file.Name(), getFileVersion(&status), credentials{UID: uint32(os.Geteuid())})
	if err := errors.Join(setupErr, err, os.Remove(file.Name())); err != nil {
		t.Fatal(err)
	}
	if err := found.verify(); err != nil {
		t.Errorf("the blob of the deleted file is unreadable: %v", err)
	}
}

func TestRenamedOrDeletedFileIsFound(t *testing.T) {
	path, reader := filepath.Join(t.TempDir(), "tool"), credentials{UID: uint32(os.Geteuid())}
	var cache fileCache
	var status unix.Stat_t
	if err := errors.Join(os.WriteFile(path, []byte("code"), 0o600), unix.Stat(path, &status)); err != nil {
		t.Fatal(err)
	}
	for _, changeFile := range []func() error{func() error { return os.Rename(path, path+".old") }, func() error { return os.Remove(path + ".old") }} {
		changeErr := changeFile()
		if _, err := cache.getBlob(path, getFileVersion(&status), reader); err != nil || changeErr != nil {
			t.Fatal(err, changeErr)
		}
	}
	if _, err := cache.getBlob(path, getFileVersion(&status), credentials{UID: reader.UID + 1}); err == nil {
		t.Error("getBlob gave the file to another user")
	}
}

func TestDeletedFileIsReleasedWithinSeconds(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "tool"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	cache := fileCache{entries: map[fileVersion]*fileCacheEntry{{}: {file: file, isPermanent: true}}}
	for index, expectedCount := range []int{1, 1, 0} {
		if cache.removeDeleted(false); len(cache.entries) != expectedCount {
			t.Fatalf("check %d leaves %d entries, expected %d", index, len(cache.entries), expectedCount)
		}
		_ = os.Remove(file.Name())
	}
}

func TestDeletedFileIsClosedAfterItsLastUse(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	file, err := os.Create(filepath.Join(t.TempDir(), "tool"))
	if err != nil {
		t.Fatal(err)
	}
	_ = os.Remove(file.Name())
	cache, pointer := fileCache{entries: map[fileVersion]*fileCacheEntry{{}: {file: file}}}, weak.Make(file)
	for range 2 {
		if cache.removeDeleted(false); len(cache.entries) != 1 {
			t.Fatal("a file that may have been sent is evicted before its reference is saved")
		}
	}
	cache.removeDeleted(true)
	runtime.KeepAlive(file)
	if cache.removeDeleted(true); pointer.Value() != nil {
		t.Error("the file is not collected at the first check after its last use")
	}
}
