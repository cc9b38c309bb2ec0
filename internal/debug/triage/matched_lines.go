package triage

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// maxExitDistance bounds the accesses between a line and an exit that counts as the same failure.
const maxExitDistance = 32

// ListMatchedLines returns the accesses of processes whose output the stores have matched with a Rule, earliest first.
// It returns none if client is nil.
func ListMatchedLines(
	ctx context.Context, client *quorum.Client, processes []event.Process,
) ([]causal.AccessID, error) {
	var runNames []string
	for index := range processes {
		if processes[index].Parent == event.NoParent {
			runNames = append(runNames, processes[index].Script.Run)
		}
	}
	runs, err := fetchRuns(ctx, client, runNames, recording.FailurePrefix)
	if err != nil {
		return nil, err
	}
	var failures []Failure
	for _, run := range runs {
		failures = append(failures, listSavedFailures(run)...)
	}
	slices.SortFunc(failures, func(a, b Failure) int { return a.Time.Compare(b.Time) })
	var accesses []causal.AccessID
	for index := range failures {
		if id, isFound := failures[index].FindMatchedLine(processes); isFound {
			accesses = append(accesses, id)
		}
	}
	return accesses, nil
}

// getProcessPath omits the name of the script, which depends on the others in its recording.
func getProcessPath(processName string) string {
	_, path, _ := strings.Cut(processName, "/")
	return path
}

// FindMatchedLine returns the access that wrote the line of f, if f has matched a Rule and processes has that access.
// If its process failed right after that, as in `job | tee`, it returns the end of the process, which replays can test.
func (f *Failure) FindMatchedLine(processes []event.Process) (id causal.AccessID, isFound bool) {
	if f.Access == 0 {
		return id, false
	}
	expectedPath := getProcessPath(f.Process)
	index := slices.IndexFunc(processes, func(process event.Process) bool {
		return getProcessPath(process.Name) == expectedPath && process.Script.ID.String() == cmp.Or(f.StepID, f.ScriptID)
	})
	if index < 0 {
		return id, false
	}
	lastAccess := recording.GetLastAccess(&processes[index])
	if processes[index].HasFailed() && lastAccess <= f.Access+maxExitDistance {
		return causal.AccessID{Process: index, Number: lastAccess}, true
	}
	return causal.AccessID{Process: index, Number: f.Access}, f.Access <= lastAccess
}
