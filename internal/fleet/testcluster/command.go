package testcluster

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/config"
)

// commandTimeout turns a hang into a test failure.
const commandTimeout = 3 * time.Minute

// Result is the outcome of a command. ExitStatus is -1 if a signal ended it.
type Result struct {
	Stdout     string
	Stderr     string
	ExitStatus int
}

// GetEnvironment returns the test's environment with this home, and with the
// directory of the binary first in PATH.
func (c *Cluster) GetEnvironment() []string {
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "REPRISE_") })

	return append(environment, config.HomeVariable+"="+c.Home, "PATH="+filepath.Dir(c.Binary)+":"+os.Getenv("PATH"))
}

// NewCommand prepares reprise with the given arguments.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	return c.NewProgramCommand(c.Binary, arguments...)
}

// NewProgramCommand prepares any program, in the environment of GetEnvironment.
// The process is killed after a timeout and at the end of the test.
func (c *Cluster) NewProgramCommand(program string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	c.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, arguments...)
	command.Env = c.GetEnvironment()
	command.WaitDelay = 10 * time.Second
	return command
}

// RunCommand runs reprise and returns its result, whatever the exit status.
func (c *Cluster) RunCommand(arguments ...string) Result {
	c.t.Helper()
	return CaptureResult(c.t, c.NewCommand(arguments...))
}

// RequireSuccess runs reprise and returns its standard output. A nonzero exit status fails the test.
func (c *Cluster) RequireSuccess(arguments ...string) string {
	c.t.Helper()
	return RequireOutput(c.t, c.NewCommand(arguments...))
}

// CaptureResult runs a prepared command. It may be called from any goroutine.
func CaptureResult(t testing.TB, command *exec.Cmd) Result {
	t.Helper()
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	if _, isExitError := errors.AsType[*exec.ExitError](err); err != nil && !isExitError {
		t.Errorf("%s: %v", command, err)
	}
	result := Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitStatus: command.ProcessState.ExitCode()}
	mustBeWhole := slices.Contains(command.Args, "replay") && !slices.Contains(command.Args, AllowPartial)
	if mustBeWhole && result.isPartialReplay() {
		t.Errorf("%s is a partial replay, expected a whole one or the flag %s: %+v", command, AllowPartial, result)
	}
	return result
}

// AllowPartial is the default of replay. Without this flag a partial replay fails the test, since its exit status
// and output are those of a whole one, and would hide a gap in a child.
const AllowPartial = "--strict=false"

func (r Result) isPartialReplay() bool {
	return r.ExitStatus == 0 &&
		(strings.Contains(r.Stderr, "the recording answered for it") || strings.Contains(r.Stdout, `"status":"partial"`))
}

// RequireOutput runs a prepared command and returns its standard output. A nonzero exit status fails the test.
func RequireOutput(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	result := CaptureResult(t, command)
	if result.ExitStatus != 0 {
		t.Fatalf("%s: %v\nstdout:\n%s\nstderr:\n%s", command, command.ProcessState, result.Stdout, result.Stderr)
	}
	return result.Stdout
}

// DecodeJSONLines parses the output of a command that ran with --json.
func DecodeJSONLines[T any](t testing.TB, output string) []T {
	t.Helper()
	var values []T
	for line := range strings.Lines(output) {
		var value T
		if err := json.Unmarshal([]byte(line), &value); err != nil {
			t.Fatalf("invalid JSON line %q: %v", line, err)
		}
		values = append(values, value)
	}
	return values
}

// WaitUntil polls condition until it is true. A timeout fails the test.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
