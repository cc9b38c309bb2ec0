package quorum_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/recording/retention"
	"reprise/internal/storage/quorum"
)

// saveClientRun saves a run of one script that connects to peers.
func saveClientRun(a actor, run string, exitCode int, peers ...string) {
	script := eventtest.NewLog().AddScript(run, "10.0.0.1")
	for _, peer := range peers {
		script.ConnectSocket(3, "10.0.0.1:40000", peer)
	}
	script.Script.Processor = "processor" // an agent of release 0.1.0 set none
	saveEvents(a, run, &recordingtest.StreamBuilder{Name: "first"}, script.ExitProcess(exitCode), 0, len(script.Events), "job")
}

// recordListing adds what a listing shows to listedDeadlines, and returns the number of runs that it shows as kept for another.
func (s *retentionSimulation) recordListing(a actor, catalog *recording.Catalog) (keptCount int) {
	startTime := time.Now()
	statuses, _ := retention.ListRuns(a.ctx, catalog, recording.Filter{}) // a failed listing shows nothing
	// A store's answer does not say when it measured an age.
	tolerance := time.Second + time.Since(startTime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, status := range statuses {
		deadline := status.ExpiryTime.Add(-tolerance)
		if s.isFull && slices.Equal(status.KeptFor, []string{removedRun}) {
			s.keptUntilRemoval = append(s.keptUntilRemoval, status.Name)
		} else if len(status.KeptFor) > 0 {
			deadline, keptCount = time.Now().AddDate(1, 0, 0), keptCount+1
		}
		if status.Name != removedRun && deadline.After(s.listedDeadlines[status.Name]) {
			s.listedDeadlines[status.Name] = deadline
		}
	}
	return keptCount
}

// getDeadlinesLocked returns, for each listed run, the time before which it must not be removed.
func (s *retentionSimulation) getDeadlinesLocked() map[string]time.Time {
	deadlines := maps.Clone(s.listedDeadlines)
	if !s.hasRemovalStarted.Load() {
		for _, name := range s.keptUntilRemoval {
			deadlines[name] = time.Now().AddDate(1, 0, 0)
		}
	}
	return deadlines
}

// listWhileRunsArrive lists the runs repeatedly. A failure has as many neighbors as it can select,
// and then gets others that rank before those.
func (s *retentionSimulation) listWhileRunsArrive(a actor) {
	const database, device, neighborCount, lateCount = "10.0.1.1:5432", "10.0.1.2:22", 64, 4
	s.mutex.Lock()
	s.listedDeadlines = map[string]time.Time{}
	s.mutex.Unlock()
	catalog := s.newCatalog(pki.Principal{Name: "lister", Role: pki.RoleReader}, simulatedRetention)
	saveClientRun(a, "incident", 1, database, device)
	for index := range neighborCount {
		saveClientRun(a, fmt.Sprint("database", index), 0, database)
	}
	a.retry(func() error {
		if s.recordListing(a, catalog) < neighborCount {
			return errors.New("the listing is not verified")
		}
		return nil
	})
	for index := range lateCount {
		saveClientRun(a, fmt.Sprint("device", index), 0, device)
		saveClientRun(a, fmt.Sprint("surplus", index), 0, database)
		s.recordListing(a, catalog)
		_ = retry.SleepFor(a.ctx, time.Duration(a.random.Int64N(int64(simulatedRetention/2)))) // the next operation ends with the context too
	}
	// A store with a wrong clock may hold any run that used the database.
	saveClientRun(a, "unrelated", 0)
	s.setNameCheck(func(checker *quorum.Client) error { return checkStreams(s.ctx, checker, "unrelated") })
}

// checkSafety has the invariant: no run is removed earlier than any listing has shown.
func TestListedRetentionSimulation(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, runSchedules(t, *retentionScheduleCount/6, func(index int) error {
		return runRetentionSchedule(getSelectedSeed(index), directory, (*retentionSimulation).listWhileRunsArrive)
	}))
}
