package quorum_test

// With these seeds the stores of the retention simulation are almost full. A schedule is shorter than fullRetention,
// so only an early expiry can remove passedRun.

import (
	"encoding/json"
	"testing"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

const (
	firstFullSeed = 1_100_000
	fullRetention = 10 * time.Minute
)

func reportLackOfSpace(onResponse func(*storerpc.Response, error)) func(*storerpc.Response, error) {
	return func(response *storerpc.Response, err error) {
		var status storerpc.Status
		if err == nil && json.Unmarshal(response.Payload, &status) == nil {
			status.DerivedSpace.NeedsExpiry = true
			response.Payload, _ = json.Marshal(status)
		}
		onResponse(response, err)
	}
}

func (s *retentionSimulation) newFirstStream() *recordingtest.StreamBuilder {
	if s.isFull {
		return &recordingtest.StreamBuilder{Name: storerpc.EarlyExpiryPrefix + "first"}
	}
	return &recordingtest.StreamBuilder{Name: "first"}
}

func (s *retentionSimulation) requireKeptUntil(name string, deadline time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listedDeadlines[name] = deadline
}

// keepRunsInFullStores saves a run for each reason to keep one that saveKeptRuns lacks, and then lists all runs.
func (s *retentionSimulation) keepRunsInFullStores(a actor) {
	s.mutex.Lock()
	s.listedDeadlines = map[string]time.Time{}
	s.mutex.Unlock()
	catalog := s.newCatalog(pki.Principal{Name: "keeper", Role: pki.RoleReader}, simulatedRetention)
	startTime, farFuture := time.Now(), time.Now().AddDate(1, 0, 0)
	saveScript := func(name string, stream *recordingtest.StreamBuilder, hasEnded bool) {
		script := eventtest.NewLog().AddScript(name, "10.0.0.1")
		if script.Script.Processor = "processor"; hasEnded {
			script.ExitProcess(0)
		}
		saveEvents(a, name, stream, script, 0, len(script.Events), "job")
	}
	saveScript("earlier-agent", &recordingtest.StreamBuilder{Name: "first"}, true)
	s.requireKeptUntil("earlier-agent", startTime.Add(fullRetention))
	saveScript("running", s.newFirstStream(), false)
	s.requireKeptUntil("running", farFuture)
	saveScript("pinned", s.newFirstStream(), true)
	if a.retry(func() error { return catalog.PinRun(a.ctx, "pinned") }, recording.ErrNotFound) {
		s.requireKeptUntil("pinned", farFuture)
	}
	saveScript("marked", s.newFirstStream(), true)
	if a.retry(func() error { return catalog.MarkFailed(a.ctx, "marked") }, recording.ErrNotFound) {
		s.requireKeptUntil("marked", farFuture)
	}
	startTime = time.Now()
	saveScript("listed", s.newFirstStream(), true)
	s.requireKeptUntil("listed", startTime.Add(simulatedRetention))
	for range 4 {
		s.recordListing(a, catalog)
		_ = retry.SleepFor(a.ctx, time.Duration(a.random.Int64N(int64(simulatedRetention/2)))) // a listing ends with ctx too
	}
	s.setNameCheck(func(checker *quorum.Client) error { return checkStreams(s.ctx, checker, "listed") })
}

func TestEarlyExpirySimulation(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, runSchedules(t, *retentionScheduleCount/2, func(index int) error {
		seed := firstFullSeed + getSelectedSeed(index)%firstFullSeed
		return runRetentionSchedule(seed, directory, (*retentionSimulation).keepRunsInFullStores)
	}))
}
