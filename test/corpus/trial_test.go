package corpus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"reprise/testbed/driver"
)

const scriptName = "script"

type outcome string

const (
	reproduced   outcome = "reproduced"
	halted       outcome = "halted"        // replay reported a divergence or a gap
	mismatched   outcome = "mismatched"    // replay reported success with other output or exit status
	hung         outcome = "hung"          // replay exceeded the timeout
	replayFailed outcome = "replay error"  // any other failure of seal or replay
	recordFailed outcome = "script failed" // the recorded script hung or had an unexpected exit status
)

var outcomes = []outcome{reproduced, halted, mismatched, hung, replayFailed, recordFailed}

// trial is one execution of a script and its replay.
type trial struct {
	script    script
	run       string
	directory string // holds the recorded and the replayed output
	recorded  driver.Result
	outcome   outcome // empty until known
	failure   error
}

func newTrial(script script, index int, parentDirectory string) *trial {
	run := fmt.Sprintf("%s-%d", strings.ReplaceAll(strings.TrimSuffix(script.name, filepath.Ext(script.name)), "/", "-"), index)
	return &trial{script: script, run: run, directory: filepath.Join(parentDirectory, run)}
}

// commandRunner runs the command of a trial, natively or recorded.
type commandRunner func(context.Context, *trial, driver.Command) (driver.Result, error)

// execute runs the script and then deletes its working directory, so that a replay cannot read the data files.
func (tr *trial) execute(ctx context.Context, runCommand commandRunner, environment []string) {
	workingDirectory, err := os.MkdirTemp("", "reprise-work-") // short enough for the paths of Unix sockets
	command := driver.Command{
		Arguments:   tr.script.arguments,
		Directory:   workingDirectory,
		Environment: append([]string{"HOME=" + workingDirectory, "TMPDIR=" + workingDirectory}, environment...),
	}
	if err = errors.Join(err, os.MkdirAll(tr.directory, 0o755)); err == nil {
		tr.recorded, err = runCommand(ctx, tr, command)
	}
	if err == nil && tr.recorded.ExitStatus != tr.script.expectedExitStatus {
		err = fmt.Errorf("exit status %d, expected %d; standard error ends with %q",
			tr.recorded.ExitStatus, tr.script.expectedExitStatus, tr.recorded.Stderr[max(0, len(tr.recorded.Stderr)-600):])
	}
	err = errors.Join(err, os.RemoveAll(workingDirectory), tr.saveResult("recorded", tr.recorded))
	if err != nil {
		tr.outcome, tr.failure = recordFailed, err
	}
}

func (tr *trial) replay(ctx context.Context, client driver.Client) {
	replay, err := client.Replay(ctx, tr.run, tr.directory)
	tr.failure = errors.Join(err, tr.saveResult("reprise-replay", replay.Result))
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		tr.outcome = hung
		return
	case tr.failure != nil:
		tr.outcome = replayFailed
		return
	}
	tr.failure = replay.CheckScript(scriptName, tr.recorded)
	switch {
	case tr.failure == nil:
		tr.outcome = reproduced
	case replay.ExitStatus == driver.ExitReproduced && replay.Report.Status != "partial":
		tr.outcome = mismatched
	case replay.Report.Status == "diverged" || replay.Report.Status == "gap" || replay.Report.Status == "partial":
		tr.outcome = halted
	default:
		tr.outcome = replayFailed
	}
}

func (tr *trial) saveResult(name string, result driver.Result) error {
	return errors.Join(
		os.WriteFile(filepath.Join(tr.directory, name+".stdout"), []byte(result.Stdout), 0o600),
		os.WriteFile(filepath.Join(tr.directory, name+".stderr"), []byte(result.Stderr), 0o600))
}
