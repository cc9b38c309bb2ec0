package agent

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

func TestOnlyTheCompiledVersionOfAModuleIsSaved(t *testing.T) {
	const content = "value = 1\n"
	directory, compileTime := t.TempDir(), time.Unix(1_700_000_000, 0)
	sourcePath := filepath.Join(directory, "settings.py")
	key := moduleKey{
		bytecodeFile: bytecodeFile{path: filepath.Join(directory, "__pycache__", "settings.cpython-311.opt-1.pyc")},
		header:       bytecodeHeader{SourceTime: uint32(compileTime.Unix()), SourceSize: uint32(len(content))},
	}
	for _, testCase := range []struct {
		content, expected string
		modified          time.Time
	}{{content, content, compileTime}, {"value = 2\n", "", compileTime.Add(time.Second)}, {"value = 10\n", "", compileTime}} {
		if err := os.WriteFile(sourcePath, []byte(testCase.content), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := os.Chtimes(sourcePath, testCase.modified, testCase.modified); err != nil {
			t.Fatal(err)
		}
		if actual := string(readModule("/", event.ListModulePaths(key.path)[0], key)); actual != testCase.expected {
			t.Errorf("the source %q of %v was saved as %q, expected %q", testCase.content, testCase.modified, actual, testCase.expected)
		}
	}
}

func TestSourcesOfInstalledModulesAreNotLookedUp(t *testing.T) {
	for directory, isExpected := range map[string]bool{
		"/opt/net": true, "/usr/lib/python3.11": false, "/opt/venv/lib64/python3.9/site-packages/redis": false,
	} {
		var tracker moduleTracker
		path := event.Buffers(nil).Append(event.RolePath, []byte(directory+"/__pycache__/a.cpython-311.pyc"))
		tracker.applyEvent(&event.Event{Kind: event.KindEntry, Call: unix.SYS_OPENAT, Access: 1, Buffers: path})
		if isTracked := tracker.opened.path != ""; isTracked != isExpected {
			t.Errorf("a module in %s is tracked: %t, expected %t", directory, isTracked, isExpected)
		}
	}
}

func TestLostModuleSourceIsNoGap(t *testing.T) {
	hash, payload := event.Hash{1}, event.Buffers(nil).Append(event.RolePayload, []byte("bytecode"))
	read := event.Event{Kind: event.KindExit, Buffers: payload.Append(event.RoleModuleSource|event.RoleReference, hash[:])}
	if kept := removeLostReferences(read, 0, map[event.Hash]bool{hash: true}); string(kept.Buffers) != string(payload) {
		t.Errorf("the read became %+v, expected it to keep only its payload", kept)
	}
}
