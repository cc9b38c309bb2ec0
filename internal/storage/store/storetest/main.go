package storetest

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// RunWithFilesInMemory is m.Run with TMPDIR on a tmpfs, if the machine has a large one. It is for the
// packages that start many stores and test something above them. Package quorum keeps the real disk.
func RunWithFilesInMemory(m *testing.M) (exitCode int) {
	const parent, minFreeBytes = "/dev/shm", 4 << 30
	var status unix.Statfs_t
	if unix.Statfs(parent, &status) == nil && status.Bavail*uint64(status.Bsize) >= minFreeBytes {
		if directory, err := os.MkdirTemp(parent, "reprise-test-"); err == nil {
			defer os.RemoveAll(directory)
			_ = os.Setenv("TMPDIR", directory) // the name is valid
		}
	}
	return m.Run()
}
