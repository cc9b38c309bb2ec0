package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"reprise/testbed/driver"
	"reprise/testbed/faultcheck"
	"reprise/testbed/require"
	"reprise/testbed/slots"
)

// buildCheck builds the check without the race detector, which would slow its decoding of dumps and watch no product code.
func buildCheck(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "faultcheck")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, "reprise/testbed/cmd/faultcheck").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v: %s", err, output)
	}
	return path
}

// scenarioSlots bounds the scenarios that run at once. Each uses two to three processors, and its
// scripts keep their rate when it is starved, so a saturated machine has more data to judge and takes longer in all.
var scenarioSlots = make(chan struct{}, max(runtime.NumCPU()/6, 1))

// runScenario leaves timing unjudged, and admits scripts however slow the machine is.
func runScenario(t *testing.T, checkPath, binary, scenario string, faultCount int) driver.Result {
	t.Helper()
	scenarioSlots <- struct{}{}
	defer func() { <-scenarioSlots }()
	slots.Acquire(t)
	directory, err := os.MkdirTemp("", "") // t.TempDir is too long for the agent's socket
	require.NoError(t, err)
	t.Cleanup(func() {
		if !t.Failed() { // the check prints the directory of its evidence
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	arguments := strings.Fields("-seed 1 -scripts 2 -pause 5ms -filler 40 -launch-interval 300ms -fault-duration 600ms -admission-timeout 1m -timing=false")
	result, err := driver.Command{Environment: []string{"TMPDIR=" + directory},
		Arguments: slices.Concat([]string{checkPath, "local", "-reprise", binary, "-faults", strconv.Itoa(faultCount)}, arguments, []string{scenario}),
	}.Run(t.Context())
	require.NoError(t, err)
	t.Log(result.Stdout, result.Stderr)
	return result
}

// longScenarioFaultCounts limits the scenarios of which one fault takes 10 s or more. The upgrades need an earlier release.
var longScenarioFaultCounts = map[string]int{"add-group": 1, "archive": 0, "removal": 1, "early-expiry": 0, "edit-groups": 0, "upgrade": 0, "upgrade-archive": 0, "upgrade-expiring": 0}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	checkPath := buildCheck(t)
	for _, scenario := range faultcheck.Scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			if scenario.NeedsRoot && !faultcheck.CanMount(t.TempDir()) {
				t.Skip("this user may not mount a tmpfs")
			}
			faultCount, isLong := longScenarioFaultCounts[scenario.Name]
			if !isLong {
				faultCount = 3
			} else if faultCount == 0 {
				t.Skip("run it with 'faultcheck local'")
			}
			if result := runScenario(t, checkPath, binaryPath, scenario.Name, faultCount); result.ExitStatus != 0 {
				t.Errorf("the check's exit status is %d, expected 0", result.ExitStatus)
			}
		})
	}
}

// omitFirstScript removes the first script from a listing of processes that has lost_host, which must not excuse it.
const omitFirstScript = `rows=$("$reprise" "$@") || exit; ` +
	`case "$rows" in *lost_host*) echo "$rows" | sed '0,/"process":"host\./{//d}';; *) echo "$rows";; esac`

// Each mutant is the real binary behind a shell script that falsifies one command.
func TestCheckDetectsMutants(t *testing.T) {
	t.Parallel()
	checkPath := buildCheck(t)
	for _, mutant := range []struct {
		name, pattern, command string
		expected               faultcheck.Promise
	}{
		{"HidesGaps", "dump*", `"$reprise" "$@" | sed '/"gap"/d'`, faultcheck.Tail},
		{"DropsAnAccess", "dump*", `"$reprise" "$@" | sed 5d`, faultcheck.Accounting},
		{"OmitsAScript", "ps*", omitFirstScript, faultcheck.Accounting},
		{"StoreLostItsData", "export*store2", "exit 4", faultcheck.Durability},
		{"StoreReturnsOtherBytes", "export*store2", `"$reprise" "$@" && echo >>"$4"`, faultcheck.Identical},
		{"ReplayPassesTheGap", "replay*", `"$reprise" "$@"; exit 0`, faultcheck.Replay},
		{"MislabelsInferredEdges", "edges*", `"$reprise" "$@" | sed 's/"inferred"/"recorded"/'`, faultcheck.Order},
		{"ReplayIgnoresEdges", "replay*--trace*", `"$reprise" "$@"; status=$?; sort -s -t, -k1,1 -o "$7" "$7"; exit $status`, faultcheck.Order},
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
			require.NoError(t, err)
			result := runScenario(t, checkPath, path, "lost-host", 1)
			if result.ExitStatus == 0 || !regexp.MustCompile(fmt.Sprint(mutant.expected, " +FAILED")).MatchString(result.Stdout) {
				t.Errorf("the check found no violation of %s", mutant.expected)
			}
		})
	}
}
