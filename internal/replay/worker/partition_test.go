package worker

import (
	"context"
	"errors"
	"testing"

	"reprise/internal/fleet/pki"
)

func TestWorkerThatPeersCannotReachIsDropped(t *testing.T) {
	workers := []*remoteWorker{{address: "a:1"}, {address: "b:1"}, {address: "b:11"}}
	wasPartitioned := map[*remoteWorker]bool{}
	selectWorker := func(text string) *workerError {
		return selectPartitioned(workers, &workerError{workers[0], reportedError(text)}, wasPartitioned)
	}
	if dropped := selectWorker("the recording is damaged"); dropped != nil {
		t.Errorf("%v is taken for a partition", dropped)
	}
	// The text is also that of earlier releases.
	if dropped := selectWorker("cannot send counters to worker b:11: timeout").worker; dropped != workers[2] {
		t.Errorf("%s is dropped, expected the unreachable b:11", dropped.address)
	}
	if dropped := selectWorker("cannot send counters to worker b:1: timeout").worker; dropped != workers[0] {
		t.Errorf("%s is dropped, expected a:1, which reaches neither", dropped.address)
	}
}

func TestWorkerThatCannotReachTheStoresIsDropped(t *testing.T) {
	fleet := startFleet(t, recordScripts(t, "second", "first"), func(server *Server) {
		server.IsRevoked = func(context.Context, pki.Principal) (bool, error) { return false, errors.New("no quorum") }
	})
	fleet.UsesAllWorkers = false
	requireOrderedReplay(t, fleet)
}
