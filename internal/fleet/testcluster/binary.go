package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// BinaryVariable names a prebuilt reprise binary for the tests to use.
const BinaryVariable = "REPRISE_TEST_BINARY"

var findRepositoryRootOnce = sync.OnceValues(func() (string, error) {
	modulePath, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(modulePath))), err
})

var buildBinaryOnce = sync.OnceValues(buildBinary)

// GetRepositoryRoot returns the directory that holds go.mod.
func GetRepositoryRoot(t testing.TB) string {
	t.Helper()
	root, err := findRepositoryRootOnce()
	if err != nil {
		t.Fatalf("find the repository root: %v", err)
	}
	return root
}

// GetBinary returns the absolute path of the reprise binary. Unless BinaryVariable is
// set, the first call builds bin/reprise.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinaryOnce()
	if err != nil {
		t.Fatalf("build reprise: %v", err)
	}
	// The go command caches test results by the files that the test examined.
	if _, err := os.Stat(path); err != nil {
		t.Fatal(err)
	}
	return path
}

func buildBinary() (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return filepath.Abs(path)
	}
	root, err := findRepositoryRootOnce()
	if err != nil {
		return "", err
	}
	// The test processes of several packages build concurrently.
	lock, err := os.Open(filepath.Join(root, "Makefile"))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	if output, err := exec.Command("make", "-C", root, "build").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return filepath.Join(root, "bin", "reprise"), nil
}
