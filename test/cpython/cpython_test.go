package cpython

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
)

var (
	isFull        = flag.Bool("full", false, "run every case instead of a quick subset")
	moduleTimeout = flag.Duration("module-timeout", 15*time.Minute, "timeout of one run of one module")
)

// quickPatterns maps each module to the regrtest pattern of its quick subset.
var quickPatterns = map[string]string{
	"test_asyncio":    "*.test_streams.StreamTests.test_open*",
	"test_select":     "test_select_mutated",
	"test_selectors":  "test_selector",
	"test_signal":     "WakeupSocketSignalTests",
	"test_socket":     "BasicTCPTest",
	"test_ssl":        "test_echo",
	"test_subprocess": "test_stdout*",
	"test_threading":  "EventTests",
}

// expectedGaps has the kind of gap at which the replay of a whole module may halt.
var expectedGaps = map[string]string{
	"test_asyncio":    "overflow",      // its TLS cases produce 600 MB of ciphertext faster than a busy machine saves it
	"test_subprocess": "still_running", // some cases leave a process running
}

// The tests bind to wildcard addresses and connect to public ones, so each run gets a
// network namespace with only a loopback interface. test_socket queries /dev/vsock when it is imported.
var namespacePrefix = []string{"/usr/bin/unshare", "--map-root-user", "--net", "--mount", "/bin/sh", "-c",
	`/bin/ip link set lo up && { [ ! -e /dev/vsock ] || /bin/mount --no-mtab --bind /dev/null /dev/vsock; } && exec "$@"`, "sh"}

func TestRecordedCasesPass(t *testing.T) {
	cluster := testcluster.Start(t)
	client := driver.Client{Binary: cluster.Binary, Home: cluster.Home}
	for _, module := range slices.Sorted(maps.Keys(quickPatterns)) {
		t.Run(module, func(t *testing.T) {
			t.Parallel()
			native, recorded := runModule(t, module, nil), runModule(t, module, &client)
			passedCount := 0
			for name, nativeCase := range native {
				recordedCase, hasRun := recorded[name]
				switch {
				case !nativeCase.hasPassed():
				case hasRun && recordedCase.hasPassed():
					passedCount++
				default:
					t.Errorf("%s passes natively; recorded, it has run: %t, with results %+v", name, hasRun, recordedCase.Results)
				}
			}
			t.Logf("%d of %d cases pass both natively and recorded", passedCount, len(native))
			if passedCount == 0 {
				t.Error("no case passed")
			}
		})
	}
}

// testCase is a testcase element of regrtest's JUnit report.
type testCase struct {
	Name    string `xml:"name,attr"`
	Results []struct {
		XMLName xml.Name
		Text    string `xml:",chardata"`
	} `xml:",any"`
}

func (c testCase) hasPassed() bool {
	for _, result := range c.Results {
		if slices.Contains([]string{"failure", "error", "skipped"}, result.XMLName.Local) {
			return false
		}
	}
	return true
}

// runModule returns the cases of module by name. It records them unless client is nil.
func runModule(t *testing.T, module string, client *driver.Client) map[string]testCase {
	t.Helper()
	directory := t.TempDir()
	reportPath := filepath.Join(directory, "report.xml")
	// A network namespace does not confine AF_VSOCK. On a kernel without UDP-Lite, its cases crash regrtest.
	command := driver.Command{Directory: directory, Environment: []string{"HOME=" + directory}, Arguments: []string{
		"/usr/bin/python3", "-m", "test", module, "--ignore", "*VSOCK*", "--ignore", "*UDPLITE*",
		"--junit-xml", reportPath, "--timeout", strconv.Itoa(int(moduleTimeout.Seconds())),
	}}
	if !*isFull {
		command.Arguments = append(command.Arguments, "--match", quickPatterns[module])
	}
	if client != nil {
		command = client.NewRecordCommand(module, module, command)
	}
	command.Arguments = slices.Concat(namespacePrefix, command.Arguments)
	ctx, cancel := context.WithTimeout(t.Context(), *moduleTimeout+time.Minute)
	defer cancel()
	result, err := command.Run(ctx)
	content, readErr := os.ReadFile(reportPath)
	if err != nil || readErr != nil {
		t.Fatalf("%v: %v, %v\n%s%s", command, err, readErr, result.Stdout, result.Stderr)
	}
	if client != nil {
		checkReplay(t, client, module, result)
	}
	var report struct {
		Cases []testCase `xml:"testsuite>testcase"`
	}
	if err := xml.Unmarshal(content, &report); err != nil {
		t.Fatalf("parse %s: %v", reportPath, err)
	}
	cases := map[string]testCase{}
	for _, reported := range report.Cases {
		cases[reported.Name] = reported
	}
	return cases
}

// checkReplay requires a reproduction, or a halt at the module's expected gap.
func checkReplay(t *testing.T, client *driver.Client, module string, recorded driver.Result) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), *moduleTimeout)
	defer cancel()
	replay, err := client.Replay(ctx, module, t.TempDir(), "--strict")
	if err != nil {
		t.Fatal(err)
	}
	if !*isFull || replay.Report.Status != "gap" {
		if err := replay.CheckScript(module, recorded); err != nil {
			t.Error(err)
		}
		return
	}
	var summary struct {
		Gaps []struct {
			Process   string `json:"process"`
			Kind      string `json:"gap"`
			HasHalted bool   `json:"halted"`
		} `json:"gaps"`
	}
	if err := json.Unmarshal([]byte(replay.Stdout), &summary); err != nil {
		t.Fatal(err)
	}
	t.Logf("the replay halted; the gaps are %+v", summary.Gaps)
	for _, gap := range summary.Gaps {
		if gap.HasHalted && gap.Kind != expectedGaps[module] {
			t.Errorf("%s halted at a gap of kind %s, expected %q", gap.Process, gap.Kind, expectedGaps[module])
		}
	}
}
