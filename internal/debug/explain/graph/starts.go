package graph

import (
	"context"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/recording"
)

// Start holds the last requests and errors of one start of a script.
type Start struct {
	*Graph
	// Name identifies the start for the user, and Script is its first process.
	Name   string
	Script int
	Errors []FailedCall
}

// ReadStart reads the last processes of the script that begins with the process script.
func (r *Reader) ReadStart(ctx context.Context, name string, script int) (*Start, error) {
	const maxProcessCount, maxRequestCount = 4 * maxAncestorCount, 4 * MaxObservationCount
	processIndexes := slices.DeleteFunc(r.ListProcessIndexes(), func(index int) bool { return r.GetScriptIndex(index) != script })
	processIndexes = slices.Delete(processIndexes, 1, max(len(processIndexes)-maxProcessCount, 1))
	requests, err := r.LoadRequests(ctx, processIndexes, maxRequestCount, func(*inspect.DecodedRequest) bool { return true })
	if err != nil {
		return nil, err
	}
	start := &Start{Name: name, Script: script}
	for _, index := range processIndexes {
		trace, err := r.readTrace(ctx, causal.AccessID{Process: index, Number: recording.GetLastAccess(&r.Processes[index])})
		if err != nil {
			return nil, err
		}
		start.Errors = append(start.Errors, trace.Errors...)
	}
	start.Graph, err = r.BuildGraphWithFiles(ctx, requests, 0)
	return start, err
}

// CountScriptEvents returns the number of events of the processes of a script.
func (r *Reader) CountScriptEvents(script int) (eventCount uint64) {
	for index := range r.Processes {
		if r.GetScriptIndex(index) == script {
			eventCount += r.Processes[index].EventCount
		}
	}
	return eventCount
}
