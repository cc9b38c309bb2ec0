package version

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestBuildIDFollowsTheSource(t *testing.T) {
	directory := t.TempDir()
	buildProgram := func(body string) string {
		if err := os.WriteFile(filepath.Join(directory, "main.go"), []byte("package main\nfunc main() {"+body+"}\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		command := exec.CommandContext(t.Context(), "go", "build", "-o", "program", "main.go")
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return readBuildID(filepath.Join(directory, "program"))
	}
	first, changed, reverted := buildProgram("println(1)"), buildProgram("println(2)"), buildProgram("println(1)")
	if first == changed || first != reverted {
		t.Errorf("build IDs are %s, %s after a change and %s after reverting it", first, changed, reverted)
	}
	if source := filepath.Join(directory, "main.go"); readBuildID(source) == readBuildID(source) { //nolint:staticcheck // the result is random
		t.Error("a file without a build ID has a repeatable one")
	}
}
