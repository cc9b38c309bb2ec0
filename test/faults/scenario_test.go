package faults

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise/testbed/faultcheck"
)

// runScenario leaves timing unjudged, and admits scripts however slow the machine is.
func runScenario(t *testing.T, binary string, scenario faultcheck.Scenario, faultCount int) *faultcheck.Verdict {
	t.Helper()
	if scenario.NeedsRoot && !faultcheck.CanMount(t.TempDir()) {
		t.Skip("this user may not mount a tmpfs")
	}
	verdict, err := faultcheck.Trial{
		Binary: binary, Directory: t.TempDir(), Seed: 1, Log: t.Output(),
		Load:       faultcheck.Load{ScriptCount: 2, Pause: 5 * time.Millisecond, FillerSize: 40, LaunchInterval: 300 * time.Millisecond},
		FaultCount: faultCount, FaultDuration: 600 * time.Millisecond, AdmissionTimeout: time.Minute,
	}.Run(t.Context(), scenario)
	requireNoError(t, err)
	verdict.Print(t.Output())
	return verdict
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	for _, scenario := range faultcheck.Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			if verdict := runScenario(t, binaryPath, scenario, 3); len(verdict.Violations) > 0 {
				t.Error("a promise was violated")
			}
		})
	}
}

// Each mutant is the real binary behind a shell script that falsifies one command.
func TestCheckDetectsMutants(t *testing.T) {
	t.Parallel()
	scenario, _ := faultcheck.FindScenario("lost-host")
	for _, mutant := range []struct {
		name, pattern, command string
		expected               faultcheck.Promise
	}{
		{"HidesGaps", "dump*", `"$reprise" "$@" | grep -v '"gap"'`, faultcheck.Tail},
		{"DropsAnAccess", "dump*", `"$reprise" "$@" | sed 5d`, faultcheck.Accounting},
		{"StoreLostItsData", "export*store2", "exit 4", faultcheck.Durability},
		{"StoreReturnsOtherBytes", "export*store2", `"$reprise" "$@" && echo >>"$4"`, faultcheck.Identical},
		{"ReplayPassesTheGap", "replay*", `"$reprise" "$@"; exit 0`, faultcheck.Replay},
	} {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "reprise")
			script := strings.NewReplacer("BINARY", binaryPath, "PATTERN", mutant.pattern, "COMMAND", mutant.command).Replace(
				"#!/bin/sh\nreprise='BINARY'\ncase \"$*\" in PATTERN) COMMAND;; *) exec \"$reprise\" \"$@\";; esac\n")
			// A descriptor that is open for writing during another test's fork would cause ETXTBSY.
			syscall.ForkLock.RLock()
			err := os.WriteFile(path, []byte(script), 0o700)
			syscall.ForkLock.RUnlock()
			requireNoError(t, err)
			if verdict := runScenario(t, path, scenario, 1); len(verdict.Violations[mutant.expected]) == 0 {
				t.Errorf("the check found no violation of %s", mutant.expected)
			}
		})
	}
}
