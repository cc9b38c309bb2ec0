package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// binaryPath is the reprise binary under test.
var binaryPath string

func TestMain(m *testing.M) {
	if err := findBinary(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	m.Run()
}

// findBinary builds bin/reprise unless REPRISE_TEST_BINARY names a prebuilt one.
func findBinary() (err error) {
	path := os.Getenv("REPRISE_TEST_BINARY")
	if path == "" {
		path = "../../bin/reprise"
		// The tests of other packages build under the same lock.
		if output, err := exec.Command("flock", "../../Makefile", "make", "-C", "../..", "build").CombinedOutput(); err != nil {
			return fmt.Errorf("make build: %w: %s", err, output)
		}
	}
	binaryPath, err = filepath.Abs(path)
	return err
}
