package graph

import (
	"context"
	"slices"

	"reprise/internal/debug/inspect"
)

// Start holds the last requests to peers of one start of a script.
type Start struct {
	*Graph
	// Name identifies the start for the user, and Script is the index of its first process.
	Name   string
	Script int
	// Requests are those of Graph, or those of one iteration of a loop.
	Requests []*Request
}

// ReadStart reads the last processes of the script that begins with the process script.
func (r *Reader) ReadStart(ctx context.Context, name string, script int) (*Start, error) {
	const maxProcessCount, maxRequestCount = 4 * maxAncestorCount, 4 * MaxObservationCount
	processIndexes := slices.DeleteFunc(r.ListProcessIndexes(), func(index int) bool {
		return r.GetScriptIndex(index) != script
	})
	processIndexes = slices.Delete(processIndexes, 1, max(len(processIndexes)-maxProcessCount, 1))
	requests, err := r.LoadRequests(ctx, processIndexes, maxRequestCount, func(decoded *inspect.DecodedRequest) bool {
		return !decoded.Connection.Channel.IsFile
	})
	if err != nil {
		return nil, err
	}
	graph, err := r.NewGraph(ctx, requests)
	if err != nil {
		return nil, err
	}
	return &Start{Graph: graph, Name: name, Script: script, Requests: graph.Requests}, nil
}

// CountScriptEvents returns the number of events of the processes of script.
func (r *Reader) CountScriptEvents(script int) (eventCount uint64) {
	for index := range r.Processes {
		if r.GetScriptIndex(index) == script {
			eventCount += r.Processes[index].EventCount
		}
	}
	return eventCount
}
