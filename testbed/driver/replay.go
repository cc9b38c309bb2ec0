package driver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Exit statuses of `reprise replay`.
const (
	ExitReproduced = 0
	ExitDiverged   = 1
	ExitUsage      = 2
	ExitGap        = 3
	ExitFailure    = 4
)

// exitRecordFailure is the lowest exit status that `reprise record` itself uses.
const exitRecordFailure = 125

// Replay is the outcome of `reprise replay`.
type Replay struct {
	Result
	Report          ReplayReport // zero if the command printed none
	OutputDirectory string
}

// Replay replays run and keeps the scripts' output in outputDirectory. A
// divergence, a gap or another nonzero exit status is not an error.
func (c Client) Replay(ctx context.Context, run, outputDirectory string, flags ...string) (Replay, error) {
	command := c.NewCommand(append([]string{"replay", run, "--json", "--output-directory", outputDirectory}, flags...)...)
	result, err := command.Run(ctx)
	replay := Replay{Result: result, OutputDirectory: outputDirectory}
	if err != nil {
		return replay, err
	}
	lines, err := DecodeLines[ReplayReport](result.Stdout)
	if err != nil {
		return replay, fmt.Errorf("%s: %w", command, err)
	}
	if len(lines) > 0 {
		replay.Report = lines[len(lines)-1]
	}
	return replay, nil
}

// ReadScriptResult returns the output and exit status of the replayed script name.
func (r Replay) ReadScriptResult(name string) (Result, error) {
	result, err := readOutput(r.OutputDirectory, name)
	if err != nil {
		return result, err
	}
	index := slices.IndexFunc(r.Report.Processes, func(process Process) bool { return process.Name == name })
	if index < 0 || r.Report.Processes[index].ExitStatus == nil {
		return result, fmt.Errorf("the replay report has no exit status for script %q", name)
	}
	result.ExitStatus = *r.Report.Processes[index].ExitStatus
	return result, nil
}

// readOutput reads NAME.stdout and NAME.stderr in directory. A missing file is empty output.
func readOutput(directory, name string) (Result, error) {
	var result Result
	for extension, stream := range map[string]*string{".stdout": &result.Stdout, ".stderr": &result.Stderr} {
		contents, err := os.ReadFile(filepath.Join(directory, name+extension))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return result, err
		}
		*stream = string(contents)
	}
	return result, nil
}

// CheckScript returns an error unless the replay reproduced the recording, and
// script name had the same output and exit status as in expected.
func (r Replay) CheckScript(name string, expected Result) error {
	if r.ExitStatus != ExitReproduced || r.Report.Status != "reproduced" {
		return fmt.Errorf("replay exited with %d: %s", r.ExitStatus, r.Describe())
	}
	actual, err := r.ReadScriptResult(name)
	switch {
	case err != nil:
		return err
	case actual.ExitStatus != expected.ExitStatus:
		return fmt.Errorf("%s: exit status is %d, expected %d", name, actual.ExitStatus, expected.ExitStatus)
	case actual.Stdout != expected.Stdout:
		return describeDifference(name+": standard output", actual.Stdout, expected.Stdout)
	case actual.Stderr != expected.Stderr:
		return describeDifference(name+": standard error", actual.Stderr, expected.Stderr)
	}
	return nil
}

// Describe returns the replay's status, divergence and diagnostics on one line.
func (r Replay) Describe() string {
	description := fmt.Sprintf("status %q", r.Report.Status)
	if divergence := r.Report.Divergence; divergence != nil {
		description += fmt.Sprintf(", divergence %.600q", fmt.Sprintf("%+v", *divergence))
	}
	return fmt.Sprintf("%s, standard error %.4000q", description, strings.TrimSpace(r.Stderr))
}

func describeDifference(stream, actual, expected string) error {
	offset := 0
	for offset < min(len(actual), len(expected)) && actual[offset] == expected[offset] {
		offset++
	}
	lineOffset := strings.LastIndexByte(actual[:offset], '\n') + 1
	return fmt.Errorf("%s differs at byte %d: actual %.200q, expected %.200q", stream, offset, actual[lineOffset:], expected[lineOffset:])
}
