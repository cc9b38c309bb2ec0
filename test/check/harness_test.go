// Package check_test runs `reprise check` and `reprise explore` on real scripts and services. Each script in testdata has a bug, and
// true and false fixes that its line VARIANT selects.
package check_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/require"
	"reprise/testbed/services"
)

var runsAllVariants = flag.Bool("all-variants", false, "also check the slow bugs, and every variant instead of the first of each verdict")
var repeatCount = flag.Int("repeats", 1, "check each variant this `number` of times")
var searchTimeout = flag.Duration("search-timeout", 20*time.Minute, "the --timeout of each check")

const (
	fixed        = "fixed"
	stillFails   = "still_fails"
	inconclusive = "inconclusive"
	notExercised = "race_not_exercised"
)

type report struct {
	Verdict      string   `json:"verdict"`
	AttemptCount int      `json:"attempt_count"`
	Scope        string   `json:"scope"`
	FailingRun   string   `json:"failing_run"`
	Scripts      []string `json:"scripts"`
	Notes        []string `json:"notes"`
	EditedFiles  []string `json:"edited_files"`
}

// service has shell commands, in which $0 is the port and $1 the directory of the scripts.
type service struct{ prepare, serve, probe string }

// fixture is a recorded service, a scratch service and a copy of testdata. Its shell commands find the port in $PORT.
type fixture struct {
	*testcluster.Cluster
	directory, recordedPort, scratchPort string
	maxPause                             time.Duration
}

var requireNoError = require.NoError

func newFixture(t *testing.T, started service) *fixture {
	t.Helper()
	directory, err := os.MkdirTemp("", "check-test-") // servers that run as another user read it
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	requireNoError(t, os.Chmod(directory, 0o755))
	requireNoError(t, os.CopyFS(directory, os.DirFS("testdata")))
	f := &fixture{Cluster: testcluster.Start(t, testcluster.LongAdmissionTimeout), directory: directory, maxPause: time.Second / 4}
	f.runShell(t, "", started.prepare)
	if started.serve != "" {
		f.recordedPort, f.scratchPort = f.startService(t, started), f.startService(t, started)
	}
	return f
}

func (f *fixture) startService(t *testing.T, started service) (port string) {
	t.Helper()
	set, err := services.Start(t.Context())
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, set.Stop()) })
	port, err = set.StartProgram(t.Context(), services.Program{Name: "service", GetCommands: func(port string) (server, probe []string) {
		return []string{"bash", "-c", started.serve, port, f.directory}, []string{"bash", "-c", started.probe, port, f.directory}
	}})
	requireNoError(t, err)
	return port
}

// newPortCommand has a longer timeout than NewProgramCommand, which would end a search before its --timeout.
func (f *fixture) newPortCommand(t *testing.T, port, program string, arguments ...string) *exec.Cmd {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), *searchTimeout+time.Minute)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Env, command.WaitDelay = f.directory, f.GetEnvironment(), time.Minute
	command.Env = append(command.Env, "PORT="+port, "PYTHONDONTWRITEBYTECODE=1", "no_proxy=*", "PATH=/usr/bin:/bin:"+filepath.Dir(f.Binary))
	return command
}

func (f *fixture) runShell(t *testing.T, port, text string) string {
	t.Helper()
	return testcluster.RequireOutput(t, f.newPortCommand(t, port, "bash", "-ec", text))
}

// recordTogether records the commands as the scripts a, b and so on, each with the agent of the next of homes.
func (f *fixture) recordTogether(t *testing.T, run string, homes []string, commands ...string) (err error) {
	t.Helper()
	var started []*exec.Cmd
	for index, text := range commands {
		arguments := append(
			[]string{"record", "--required", "--run", run, "--name", string(rune('a' + index)), "--"},
			strings.Fields(text)...)
		command := f.newPortCommand(t, f.recordedPort, f.Binary, arguments...)
		command.Env, command.Stderr = append(command.Env, "REPRISE_HOME="+homes[index%len(homes)]), t.Output()
		requireNoError(t, command.Start())
		started = append(started, command)
	}
	for _, command := range started {
		err = errors.Join(err, command.Wait())
	}
	return err
}

// startSecondHost returns the home of another agent of the cluster.
func (f *fixture) startSecondHost(t *testing.T) string {
	t.Helper()
	home, configuration := filepath.Join(f.directory, "host"), f.LoadConfig()
	settings := fmt.Sprintf("version = 1\ncertificate_directory = %q\n[agent]\nhost = 'second'\nadmission_timeout = '1m'\n"+
		"socket_path = 'agent.sock'\n[[groups]]\nname = %q\n", configuration.CertificateDirectory, configuration.Groups[0].Name)
	for _, store := range configuration.Groups[0].Stores {
		settings += fmt.Sprintf("[[groups.stores]]\nname = %q\naddress = %q\n", store.Name, store.Address)
	}
	requireNoError(t, os.Mkdir(home, 0o700))
	requireNoError(t, os.WriteFile(filepath.Join(home, "reprise.toml"), []byte(settings), 0o600))
	agent := testcluster.NewAt(t, home).NewCommand("agent")
	agent.Stderr = t.Output()
	requireNoError(t, agent.Start())
	t.Cleanup(func() { _, _ = agent.Process.Kill(), agent.Wait() })
	testcluster.WaitUntil(t, "the second agent records", func() bool {
		probe := f.NewCommand("record", "--required", "--", "true")
		probe.Env = append(probe.Env, "REPRISE_HOME="+home)
		return probe.Run() == nil
	})
	return home
}

// writeVariant returns the recorded code with one of its variants selected. A number in its name becomes MAX_TRIES,
// which the variant lock_with_computed_tries does not state.
func (f *fixture) writeVariant(t *testing.T, run, variant string) (directory string) {
	t.Helper()
	directory = t.TempDir()
	type writtenFile struct{ Path string }
	for _, file := range testcluster.DecodeJSONLines[writtenFile](t, f.RequireSuccess("source", run, "-o", directory, "--json")) {
		path := filepath.Join(directory, file.Path)
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		if number := regexp.MustCompile(`\d+`).FindString(variant); number != "" {
			content = []byte(strings.Replace(string(content), "MAX_TRIES = 0", "MAX_TRIES = "+number, 1))
		} else if variant == "lock_with_computed_tries" {
			content = []byte(strings.Replace(string(content), "MAX_TRIES = 0", "MAX_TRIES = int(60 / 0.05)", 1))
		}
		requireNoError(
			t,
			os.WriteFile(path, regexp.MustCompile(`(VARIANT ?= ?)"bug"`).ReplaceAll(content, []byte(`$1"`+variant+`"`)), 0o600),
		)
	}
	return directory
}

// listRoutes leads each peer to the scratch service. On several hosts a loopback address is several peers.
func (f *fixture) listRoutes(t *testing.T, run string) (flags []string) {
	t.Helper()
	type peer struct{ Peer string }
	for _, listed := range testcluster.DecodeJSONLines[peer](t, f.RequireSuccess("peers", run, "--json")) {
		flags = append(flags, "--live="+listed.Peer+"=127.0.0.1:"+f.scratchPort)
	}
	return flags
}

// requireVerdict runs check or explore.
func (f *fixture) requireVerdict(t *testing.T, expected string, arguments ...string) report {
	t.Helper()
	arguments = slices.Concat(arguments[:1],
		[]string{"--max-pause=" + f.maxPause.String(), "--json", "-v", "--timeout=" + searchTimeout.String()}, arguments[1:])
	startTime := time.Now()
	result := testcluster.CaptureResult(t, f.newPortCommand(t, f.scratchPort, f.Binary, arguments...))
	lines := testcluster.DecodeJSONLines[report](t, result.Stdout)
	expectedStatus := map[string]int{stillFails: 1, "failure_found": 1, inconclusive: 3, notExercised: 3}[expected]
	if len(lines) == 0 || lines[len(lines)-1].Verdict != expected || result.ExitStatus != expectedStatus {
		t.Fatalf(
			"exit status %d, expected %s:\n%s%s",
			result.ExitStatus,
			expected,
			result.Stdout[max(len(result.Stdout)-3000, 0):],
			result.Stderr,
		)
	}
	last := lines[len(lines)-1]
	t.Logf("%s after %d attempts in %.1f s: %s", last.Verdict, last.AttemptCount, time.Since(startTime).Seconds(), last.Scope)
	return last
}

// bug is scripts that fail together, which only assertion detects.
type bug struct {
	service          service
	commands         []string
	setup, assertion string
	// recordedSetup replaces setup for the recording, unless it is empty.
	recordedSetup string
	usesTwoHosts  bool
	maxPause      time.Duration
	// assumptions are the values of --assume that the true fixes need, separated by spaces.
	assumptions string
	// variants has the names for each verdict, separated by spaces.
	variants map[string]string
}

// recordFailure repeats the scripts until they overlap, which their sleeps make likely.
func (b *bug) recordFailure(t *testing.T, f *fixture) (run string) {
	t.Helper()
	homes, setup := []string{f.Home}, b.setup
	if b.usesTwoHosts {
		homes = append(homes, f.startSecondHost(t))
	}
	if b.recordedSetup != "" {
		setup = b.recordedSetup
	}
	for number := range 20 {
		run = fmt.Sprint("incident-", number)
		f.runShell(t, f.recordedPort, setup)
		if err := f.recordTogether(t, run, homes, b.commands...); err != nil { // on a busy machine, a script can exceed its own timeout
			t.Logf("%s is not the expected failure: %v", run, err)
		} else if f.newPortCommand(t, f.recordedPort, "sh", "-c", b.assertion).Run() != nil {
			return run
		}
	}
	t.Fatal("in no run did the scripts pass and the assertion fail")
	return ""
}

func (b *bug) listArguments(t *testing.T, f *fixture, run, variant string) []string {
	t.Helper()
	arguments := []string{"check", run, "--source", f.writeVariant(t, run, variant), "--setup", b.setup, "--assert", b.assertion}
	for assumption := range strings.FieldsSeq(b.assumptions) {
		arguments = append(arguments, "--assume", assumption)
	}
	return append(arguments, f.listRoutes(t, run)...)
}

// checkBugs includes the bugs named slowNames only with -all-variants.
func checkBugs(t *testing.T, bugs map[string]bug, slowNames ...string) {
	for name, tested := range bugs {
		if *runsAllVariants || !slices.Contains(slowNames, name) {
			t.Run(name, tested.checkVariants)
		}
	}
}

func (b *bug) checkVariants(t *testing.T) {
	t.Parallel()
	f := newFixture(t, b.service)
	f.maxPause = max(f.maxPause, b.maxPause)
	run := b.recordFailure(t, f)
	for _, verdict := range []string{fixed, stillFails, inconclusive} {
		for index, variant := range strings.Fields(b.variants[verdict]) {
			if index > 0 && !*runsAllVariants {
				break
			}
			t.Run(variant, func(t *testing.T) {
				arguments := b.listArguments(t, f, run, variant)
				for range *repeatCount - 1 {
					f.requireVerdict(t, verdict, arguments...)
				}
				result := f.requireVerdict(t, verdict, arguments...)
				failsSerially := slices.ContainsFunc(
					result.Notes,
					func(note string) bool { return strings.Contains(note, "one after the other") },
				)
				if failsSerially || (result.FailingRun != "") != (verdict == stillFails) {
					t.Errorf("failing run %q, notes %q", result.FailingRun, result.Notes)
				}
			})
		}
	}
}
