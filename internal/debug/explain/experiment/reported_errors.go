package experiment

import (
	"bytes"
	"slices"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/replay/counterfactual"
)

// A worker reports an error and goes on, so its exit status says nothing. Its trials stop after that part of its loop,
// and count as a failed exit if they report any error there. Without one they get past the failure, which confirms no
// cause.

func (t *Tester) canRunTrials() bool {
	return t.newRunner != nil && (t.IsFailedExit(t.Failure.ID) || t.Failure.IsReported)
}

// isReporter reports whether the failure is a message of the process processIndex.
func (t *Tester) isReporter(processIndex int) bool {
	return t.Failure.IsReported && processIndex == t.Failure.ID.Process
}

func (t *Tester) getReportedLine() []byte {
	lines := t.Failure.Chain[0].Lines
	return lines[len(lines)-1].Payload
}

// convertReportToExit returns result as the exit status 1, with the output up to its last error, or as no exit.
func (t *Tester) convertReportToExit(result *counterfactual.Result) *counterfactual.Result {
	converted := *result
	converted.HasExited, converted.ExitCode, converted.Stdout, converted.Stderr = false, 0, nil, nil
	if result.HasExited && result.ExitCode != 0 {
		converted.HasExited, converted.ExitCode = true, 1
	}
	for _, output := range [][]byte{result.Stdout, result.Stderr} {
		size := 0
		for line := range bytes.Lines(output) {
			if size += len(line); graph.ReportsError(line) || counterfactual.IsSimilar(t.getReportedLine(), line) {
				converted.HasExited, converted.ExitCode, converted.Stderr = true, 1, slices.Clip(output[:size])
			}
		}
	}
	return &converted
}
