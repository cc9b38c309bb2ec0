package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/testbed/driver"
)

// requireError checks the exit status of a reprise command, and that its message contains expectedText.
func (f fixture) requireError(expectedStatus int, expectedText string, arguments ...string) {
	f.Helper()
	result := f.runCommand(f.client.NewCommand(arguments...))
	if result.ExitStatus != expectedStatus || !strings.Contains(result.Stderr, expectedText) || result.Stdout != "" {
		f.Errorf("reprise %v exited with %d, standard output %q and standard error %q; expected %d and an error that contains %q",
			arguments, result.ExitStatus, result.Stdout, result.Stderr, expectedStatus, expectedText)
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.recordScript("known", f.newScript("date"))
	directory := t.TempDir()

	for _, command := range []string{"seal", "ps", "dump", "edges", "replay", "verify"} {
		f.requireError(driver.ExitFailure, "absent-run", command, "absent-run")
	}
	f.requireError(driver.ExitFailure, "absent-run", "export", "absent-run", "-o", filepath.Join(directory, "export"))
	f.requireError(driver.ExitFailure, "absent-file", "import", filepath.Join(directory, "absent-file"))
	f.requireError(driver.ExitUsage, "absent-command", "absent-command")
	f.requireError(driver.ExitUsage, "--absent-flag", "replay", "known", "--absent-flag")
	f.requireError(driver.ExitUsage, "absent-script", "replay", "known", "-p", "absent-script")
	f.requireError(driver.ExitUsage, "reprise: ", "replay")

	notExecutable := filepath.Join(directory, "not-executable")
	f.requireNoError(os.WriteFile(notExecutable, []byte("#!/bin/sh\n"), 0o644))
	f.requireError(125, "command", "record")
	f.requireError(125, "--absent-flag", "record", "--absent-flag", "--", "true")
	f.requireError(126, notExecutable, "record", "--", notExecutable)
	f.requireError(127, "absent-program", "record", "--", "absent-program")
	f.requireError(7, "message", "record", "--", "sh", "-c", "echo message >&2; exit 7")
}

func TestDamagedExportIsRefused(t *testing.T) {
	t.Parallel()
	source := newFixture(t)
	recorded := source.recordScript("exported", source.newScript("date", "+%N"))
	intactPath := filepath.Join(t.TempDir(), "intact.reprise")
	source.requireSuccess(source.client.NewCommand("export", "exported", "-o", intactPath))
	intact := source.readFile(intactPath)
	flipBit := func(offset int) string {
		return intact[:offset] + string([]byte{intact[offset] ^ 1}) + intact[offset+1:]
	}

	f := newFixture(t)
	for name, contents := range map[string]string{
		"empty":     "",
		"header":    flipBit(0),
		"middle":    flipBit(len(intact) / 2),
		"last-byte": flipBit(len(intact) - 1),
		"truncated": intact[:len(intact)-1],
		"extended":  intact + "x",
	} {
		path := filepath.Join(t.TempDir(), name+".reprise")
		f.requireNoError(os.WriteFile(path, []byte(contents), 0o600))
		f.requireError(driver.ExitFailure, path, "import", path)
	}
	if runs := queryRows[map[string]any](f, "ls"); len(runs) != 0 {
		t.Errorf("the damaged files created runs %v, expected none", runs)
	}
	f.requireSuccess(f.client.NewCommand("import", intactPath))
	f.requireReproduction("exported", recorded)
}
