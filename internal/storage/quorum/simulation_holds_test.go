package quorum_test

// In each retention simulation the real indexers save holds under the faults. Here a hold also races with the expiry of its run.

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/startindex"
	"reprise/internal/base/retry"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/causes"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
)

// startIndexer runs the index of the starts beside a store, and returns the retention.Options.GetHoldTime of that store.
func (s *retentionSimulation) startIndexer(
	ctx context.Context, options *store.Options, catalog *recording.Catalog,
) func(context.Context) time.Time {
	indexerCatalog := s.newCatalog(pki.Principal{Name: options.Name, Role: pki.RoleStore}, simulatedRetention)
	client, examiner := catalog.GetOptions().Client, &startindex.LocalExaminer{Catalog: indexerCatalog}
	indexer := startindex.New(startindex.Options{
		Catalog: indexerCatalog, StoreName: options.Name, GroupStoreNames: client.GetStoreNames(), Logger: slog.New(slog.DiscardHandler),
		Examiner: examiner, SlowExaminer: examiner, StartExaminer: examiner,
	})
	options.SearchStarts = func(ctx context.Context, _ pki.Principal, query []byte) ([]byte, error) {
		return indexer.AnswerQuery(ctx, query, nil)
	}
	s.tasks.Go(func() { indexer.RunPasses(ctx) })
	clock, storeName := &causes.HoldClock{Stores: causes.Stores{Client: client}}, options.Name
	return func(ctx context.Context) time.Time { return clock.GetHoldTime(ctx).Add(s.getClockOffset(storeName)) }
}

// saveRedisRun saves a run of one script that starts offset after eventtest.StartTime, sends command and receives reply.
func saveRedisRun(a actor, run string, offset time.Duration, command, reply string, exitCode int) bool {
	script := eventtest.NewLog().AddScript(run, "10.0.0.1")
	copy(script.Script.ID[:], run)
	script.Key.Script, script.Script.StartTime, script.Script.Processor = script.Script.ID, eventtest.StartTime.Add(offset), "processor"
	request := fmt.Sprintf("*%d\r\n", len(strings.Fields(command)))
	for word := range strings.FieldsSeq(command) {
		request += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
	}
	peer := "10.0.1.1:6379"
	if run == failedRun || run == neighborRun {
		peer = "10.0.2.1:6379" // or failedRun would hold the writers of other failures as users of its peer
	}
	script.SetTime(time.Duration(script.Script.StartTime.UnixNano())).ConnectSocket(3, "10.0.0.1:40000", peer)
	script.SendPayload(3, request).ReceivePayload(3, reply).ExitProcess(exitCode)
	stream := &recordingtest.StreamBuilder{Name: "first", Time: script.Script.StartTime.Add(time.Second)}
	return saveEvents(a, run, stream, script, 0, len(script.Events), run)
}

// saveFailureAndWriter saves failedRun, which reads a value of neighborRun. Only the indexers' hold keeps the latter.
func (s *retentionSimulation) saveFailureAndWriter(a actor) bool {
	saveRun := func(name string, offset time.Duration, command, reply string, exitCode int) bool {
		startTime := time.Now()
		isSaved := saveRedisRun(a, name, offset, command, reply, exitCode)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.startTimes[name] = startTime
		return isSaved
	}
	return saveRun(failedRun, 2*time.Second, "GET mtu", "$1\r\n2\r\n", 1) && saveRun(neighborRun, 0, "SET mtu 2", "+OK\r\n", 0)
}

// failBeforeWriterExpires saves a failure so shortly before its writer is due that only the hold time can keep that.
func (s *retentionSimulation) failBeforeWriterExpires(a actor) {
	const writer, bystander = "writer" + generatedSuffix, "bystander" + generatedSuffix
	startTime := time.Now()
	saveRedisRun(a, writer, 0, "SET key 1", "+OK\r\n", 0)
	saveClientRun(a, bystander, 0)
	_ = retry.SleepFor(a.ctx, simulatedRetention-time.Since(startTime)-100*time.Millisecond) // the next operation ends with the context too
	isSaved := saveRedisRun(a, "audit"+generatedSuffix, time.Since(startTime), "GET key", "$1\r\n1\r\n", 1)
	if isSaved && time.Since(startTime) < simulatedRetention {
		s.mutex.Lock()
		s.listedDeadlines = map[string]time.Time{writer: time.Now().AddDate(1, 0, 0)}
		s.mutex.Unlock()
	}
	s.setNameCheck(func(checker *quorum.Client) error { return checkStreams(s.ctx, checker, bystander) })
}

// holdDuringExpiries adds holds to runs that are due. Each run may expire, unless a listing has shown its hold.
func (s *retentionSimulation) holdDuringExpiries(a actor) {
	const runCount, holdInterval = 24, 250 * time.Millisecond
	s.mutex.Lock()
	s.listedDeadlines = map[string]time.Time{}
	s.mutex.Unlock()
	catalog := s.newCatalog(pki.Principal{Name: "lister", Role: pki.RoleReader}, simulatedRetention)
	saveClientRun(a, "incident", 1)
	for index := range runCount {
		saveClientRun(a, fmt.Sprint("due", index, generatedSuffix), 0)
	}
	_ = retry.SleepFor(a.ctx, simulatedRetention) // the next operation ends with the context too
	hold := recording.Hold{Owner: []byte("incident"), OwnerEndTime: recordingtest.EndTime,
		Intervals: []recording.Interval{{End: recordingtest.EndTime}}}
	for index := range runCount {
		select {
		case <-s.expiryStarted: // no time passes during an expiry, so the remaining holds overlap it
		case <-time.After(holdInterval):
		}
		_ = catalog.AddHolds(a.ctx, fmt.Sprint("due", index, generatedSuffix), []recording.Hold{hold}) // only the listing promises anything
		s.recordListing(a, catalog)
	}
	saveClientRun(a, "unrelated", 0)
	s.setNameCheck(func(checker *quorum.Client) error { return checkStreams(s.ctx, checker, "unrelated") })
}

func TestCausalSetSimulation(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, runSchedules(t, *retentionScheduleCount/2, func(index int) error {
		return runRetentionSchedule(getSelectedSeed(index), directory, (*retentionSimulation).failBeforeWriterExpires)
	}))
}

func TestLateHoldSimulation(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, runSchedules(t, *retentionScheduleCount/4, func(index int) error {
		return runRetentionSchedule(getSelectedSeed(index), directory, (*retentionSimulation).holdDuringExpiries)
	}))
}
