package driver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// ExampleRun is one execution of an example's run.sh.
type ExampleRun struct {
	Scripts   map[string]Result // by script name
	HasFailed bool
}

// RunExample runs the example in directory. environment names its servers and,
// if it includes GetExampleEnvironment, has the scripts recorded.
func RunExample(ctx context.Context, directory string, environment []string) (ExampleRun, error) {
	logDirectory, err := os.MkdirTemp("", "reprise-example-")
	if err != nil {
		return ExampleRun{}, err
	}
	defer os.RemoveAll(logDirectory)
	command := Command{
		Arguments:   []string{filepath.Join(directory, "run.sh")},
		Environment: append([]string{"LOG_DIRECTORY=" + logDirectory}, environment...),
	}
	result, err := command.Run(ctx)
	if err != nil {
		return ExampleRun{}, err
	}
	if result.Stderr != "" {
		return ExampleRun{}, fmt.Errorf("%s: %s", command, result.Stderr)
	}
	run := ExampleRun{Scripts: map[string]Result{}, HasFailed: result.ExitStatus != 0}
	statusPaths, err := filepath.Glob(filepath.Join(logDirectory, "*.status"))
	for _, statusPath := range statusPaths {
		name := strings.TrimSuffix(filepath.Base(statusPath), ".status")
		script, outputError := readOutput(logDirectory, name)
		status, readError := os.ReadFile(statusPath)
		var parseError error
		script.ExitStatus, parseError = strconv.Atoi(strings.TrimSpace(string(status)))
		if script.ExitStatus >= exitRecordFailure {
			// The scripts never exit with these statuses, so this is not the example's bug.
			parseError = fmt.Errorf("script %s exited with %d: %s", name, script.ExitStatus, script.Stderr)
		}
		run.Scripts[name], err = script, errors.Join(err, outputError, readError, parseError)
	}
	return run, err
}
