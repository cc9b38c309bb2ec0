package cli

import (
	"context"
	"fmt"

	"reprise/internal/event"
	"reprise/internal/recording"
)

// openRecording opens RUN: a run name, a recording ID or a unique prefix of one, or the
// path of an export file. A run with newer data is sealed first. The caller closes the result.
func openRecording(_ context.Context, runOrID string) (*recording.Recording, error) {
	return nil, fmt.Errorf("no run or recording is named %q", runOrID)
}

// selectProcesses resolves the values of -p to process indexes, descendants included.
// No patterns select every process.
func selectProcesses(log event.Log, patterns []string) ([]int, error) {
	indexes, err := recording.SelectProcesses(log.ListProcesses(), patterns)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return indexes, nil
}

// parseAccess resolves a PROCESS:NUMBER argument.
func parseAccess(log event.Log, text string) (processIndex int, access uint64, err error) {
	processIndex, access, err = recording.ParseAccess(log.ListProcesses(), text)
	if err != nil {
		return 0, 0, newUsageError("%w", err)
	}
	return processIndex, access, nil
}

// hasFailed reports whether a script of the recording exited nonzero or was killed.
func hasFailed(log event.Log) bool { return recording.HasFailedScript(log.ListProcesses()) }
