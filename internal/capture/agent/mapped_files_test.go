package agent

import (
	"errors"
	"os"
	"testing"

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
