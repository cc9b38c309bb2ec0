package experiment

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/replay/counterfactual"
)

// TrialRunner replays one process with changed inputs.
type TrialRunner interface {
	RunTrial(ctx context.Context, trial *counterfactual.Trial) (*counterfactual.Result, error)
	Close() error
}

// TrialPreparer is a TrialRunner that can replay several processes at once, each up to the access at which its next
// trial starts.
type TrialPreparer interface {
	PrepareTrials(ctx context.Context, startAccesses map[int]uint64)
}

// prepareTrials replays the writer of a cycle and the reader of its result in parallel. Their trials then run in turn.
func (t *Tester) prepareTrials(ctx context.Context, found *finding.Finding) {
	const minEventCount = 20_000 // a shorter replay is too quick to wait for
	preparer, isPreparer := ctx.Value(runnerKey{}).(TrialPreparer)
	if !isPreparer || found.Final == nil || found.Stale == nil || found.Fault != nil ||
		t.Processes[found.Stale.ID.Process].EventCount < minEventCount {
		return
	}
	startAccesses := map[int]uint64{}
	for _, start := range []causal.AccessID{found.GetTrialStart(), found.Stale.GetStart()} {
		startAccesses[start.Process] = t.getStartAccess(start)
	}
	t.mutex.Unlock()
	defer t.mutex.Lock()
	preparer.PrepareTrials(ctx, startAccesses)
}

// getStartAccess returns the access from which a trial runs that changes start.
func (t *Tester) getStartAccess(start causal.AccessID) uint64 {
	const maxStartDistance = 8192
	if common := t.commonStarts[start.Process]; common != 0 && common < start.Number && start.Number-common < maxStartDistance {
		return common
	}
	return start.Number
}

// trialOutcome is the result of following one change through the processes that it reaches.
type trialOutcome struct {
	effect finding.Effect
	// isComplete means that every consequence was followed, so that what is not listed stayed as recorded.
	isComplete bool
	// hasUnfollowedInput means that an environment, a pipe or the state of a file kept its recorded content, although the change reached
	// it.
	hasUnfollowedInput bool
	// hasTakenNewPath means that a process made a new request or failed anew, as it may on a reply that was rewritten badly.
	hasTakenNewPath bool
	// isBlocked means that a process of the failure waited for input that the recording lacks.
	isBlocked bool
	// isErrorIgnored means that the reported error was gone, and the script failed with the same status and no new output.
	isErrorIgnored bool
	// skipped holds the recorded accesses that were not made, and writes those that were made with other bytes.
	skipped []causal.AccessID
	writes  []finding.ChangedWrite
	// newRequests holds the first requests that only Trial.Respond could answer.
	newRequests []newRequest
}

// comparison is a trial beside its control.
type comparison struct{ control, result *counterfactual.Result }

// runWithControl returns nil unless the trial without changes ends as the recording does.
func (t *Tester) runWithControl(ctx context.Context, trial counterfactual.Trial) *comparison {
	trial.StartAccess = t.getStartAccess(causal.AccessID{Process: trial.Process, Number: trial.StartAccess})
	key, processIndex := fmt.Sprint(trial.Process, trial.StartAccess, trial.Descendants), getLastProcess(&trial)
	if trial.Respond == nil {
		trial.Respond = t.answerRequest
	}
	control, isKnown := t.controls[key]
	if !isKnown {
		control = t.runTrial(ctx, counterfactual.Trial{Process: trial.Process, StartAccess: trial.StartAccess,
			Descendants: trial.Descendants, Respond: t.answerRequest})
		status := unix.WaitStatus(t.Processes[processIndex].WaitStatus)
		if control != nil && t.isReporter(processIndex) {
			if !(&comparison{result: control}).hasPrinted(t.getReportedLine()) {
				t.TrialProblem, control = "a replay without any change did not write the message", nil
			}
		} else if control != nil && (control.HasExited && control.ExitCode != status.ExitStatus() ||
			t.IsInChain(processIndex) && (!control.HasExited && control.Arguments == nil || t.hasOtherError(processIndex, control))) {
			t.TrialProblem, control = "a replay without any change did not end as recorded, so none with a change could be trusted", nil
		}
		t.controls[key] = control
	}
	if control == nil {
		return nil
	}
	isChangeRequired := len(trial.Streams)+len(trial.Files) > 0 && len(trial.WaitStatuses)+len(trial.Descendants) == 0
	if result := t.runTrial(ctx, trial); result != nil && (result.AppliedCount > 0 || !isChangeRequired) {
		return &comparison{control, result}
	}
	return nil
}

// hasOtherError reports whether a control printed an error that its process did not. Every exception gives the same exit status.
func (t *Tester) hasOtherError(processIndex int, control *counterfactual.Result) bool {
	lines := t.FindTrace(processIndex).Lines
	isRecorded := func(line inspect.OutputLine) bool {
		return counterfactual.IsSimilar(line.Payload, getLastLine(control))
	}
	return len(bytes.TrimSpace(control.Stderr)) > 0 && !slices.ContainsFunc(lines, isRecorded) &&
		(len(lines) == 0 || !(&comparison{result: control}).hasPrinted(lines[len(lines)-1].Payload))
}

// getLastProcess returns the process whose result a trial gives.
func getLastProcess(trial *counterfactual.Trial) int {
	return append([]int{trial.Process}, trial.Descendants...)[len(trial.Descendants)]
}

func (t *Tester) runTrial(ctx context.Context, trial counterfactual.Trial) *counterfactual.Result {
	// Only the replays run in parallel. The analysis, which Respond is part of, holds the mutex.
	respond := trial.Respond
	trial.Respond = func(peerAddress string, sent []byte) []byte {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return respond(peerAddress, sent)
	}
	isReporter := t.isReporter(trial.Process) && len(trial.Descendants) == 0
	if isReporter {
		trial.End = counterfactual.TrialEnd{Access: t.Failure.Access, Thread: t.Failure.Chain[0].Last.Access.Entry.Thread}
	}
	t.mutex.Unlock()
	result, err := ctx.Value(runnerKey{}).(TrialRunner).RunTrial(ctx, &trial)
	t.mutex.Lock()
	if err != nil {
		t.TrialProblem = t.Formatter.FormatText(err.Error())
	} else if isReporter {
		return t.convertReportToExit(result)
	}
	return result
}

// runnerKey is the context key of the TrialRunner of a series.
type runnerKey struct{}

// runSeries calls runTrials for the indexes [0, count) in parallel. Each call has a runner of its own, and so should go forward through
// each process.
func (t *Tester) runSeries(ctx context.Context, count int, runTrials func(ctx context.Context, index int)) {
	const maxRunnerCount = 8
	_ = parallel.RunWithLimit(ctx, count, min(maxRunnerCount, runtime.GOMAXPROCS(0)), func(ctx context.Context, index int) error {
		runner := t.newRunner(t.Analyzer)
		t.mutex.Lock()
		runTrials(context.WithValue(ctx, runnerKey{}, runner), index)
		t.mutex.Unlock()
		_ = runner.Close() // its results are complete
		return nil
	})
	if ctx.Err() != nil {
		t.TrialProblem = "the time for experiments ran out"
	}
}

// listChangedWrites returns the writes that differ from those of the control.
func (c *comparison) listChangedWrites() []counterfactual.Write {
	return slices.DeleteFunc(slices.Clone(c.result.Writes), func(write counterfactual.Write) bool {
		return slices.ContainsFunc(c.control.Writes, func(other counterfactual.Write) bool {
			return slices.Equal(write.Accesses, other.Accesses) && bytes.Equal(write.New, other.New)
		})
	})
}

func (c *comparison) listSkipped() []uint64 {
	return slices.DeleteFunc(slices.Clone(c.result.Skipped), func(number uint64) bool { return slices.Contains(c.control.Skipped, number) })
}

func (c *comparison) hasSkippedCall(number uint64) bool {
	_, isSkipped := slices.BinarySearch(c.result.SkippedCalls, number)
	return isSkipped && !slices.Contains(c.control.SkippedCalls, number)
}

func getLastLine(result *counterfactual.Result) []byte {
	output := bytes.TrimSpace(result.Stderr)
	if len(output) == 0 {
		output = bytes.TrimSpace(result.Stdout)
	}
	return output[bytes.LastIndexByte(output, '\n')+1:]
}

// findFailingFrame returns the innermost frame of a Python traceback that is not in a library, or nil.
func findFailingFrame(result *counterfactual.Result) (frame []byte) {
	for line := range bytes.Lines(result.Stderr) {
		if path, isFrame := bytes.CutPrefix(line, []byte(`  File "`)); isFrame && path[0] != '<' && !inspect.IsLibraryPath(string(path)) {
			frame = line
		}
	}
	return frame
}

// hasPrinted reports whether the trial printed a line that resembles the given one. An empty one is a silent failure, which any other
// resembles.
func (c *comparison) hasPrinted(expected []byte) bool {
	for line := range bytes.Lines(slices.Concat(c.result.Stderr, c.result.Stdout)) {
		if len(expected) > 0 && counterfactual.IsSimilar(expected, line) {
			return true
		}
	}
	return len(expected) == 0 && c.result.HasExited
}

// failsWithoutNewOutput reports whether the trial failed with the exit code of the control, and printed only lines that the control
// printed too.
func (c *comparison) failsWithoutNewOutput() bool {
	known := slices.Concat(c.control.Stderr, c.control.Stdout)
	for line := range bytes.Lines(c.result.Stderr) {
		if !bytes.Contains(known, line) {
			return false
		}
	}
	return c.control.HasExited && c.result.HasExited && c.result.ExitCode == c.control.ExitCode &&
		c.result.NewSendCount <= c.control.NewSendCount+1
}

// GetEffect compares the ends of a process that failed. injected holds the bytes that the change introduced.
func (c *comparison) getEffect(injected []byte) finding.Effect {
	expected, actual := getLastLine(c.control), getLastLine(c.result)
	lacksModule := bytes.HasPrefix(actual, []byte("ModuleNotFoundError")) // the recording has only those that were imported
	switch {
	case c.result.HasExited && c.result.ExitCode == 0:
		return finding.EffectPassed
	case !c.control.HasExited:
		return finding.EffectUnknown
	case (!c.result.HasExited || c.result.NewSendCount > c.control.NewSendCount || lacksModule) && !c.hasPrinted(expected):
		return finding.EffectAvoided
	case !c.result.HasExited || c.result.ExitCode != c.control.ExitCode:
		return finding.EffectUnknown
	}
	frame := findFailingFrame(c.control)
	isAtSameLine := frame != nil && bytes.Equal(frame, findFailingFrame(c.result)) &&
		graph.RemoveDigits(string(expected)) != graph.RemoveDigits(string(actual))
	if !counterfactual.IsSimilar(expected, actual) {
		return map[bool]finding.Effect{true: finding.EffectLine}[isAtSameLine]
	}
	for _, token := range graph.ListTokens(actual) {
		if !graph.ContainsWord(string(expected), token) && graph.ContainsWord(string(injected), token) {
			return finding.EffectMessage
		}
	}
	if isAtSameLine {
		return finding.EffectLine
	}
	return finding.EffectNone
}
