package quorum_test

// This simulation adds the real maintainers, seals and publishers to the stores. One store has a wrong clock,
// a wrong setting or a bug, while any of them may crash or lose its disk, and rm races each kind of writer.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/cache"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/recording/retention"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

var retentionScheduleCount = flag.Int("retention-schedules", 12, "number of schedules in TestRetentionSimulation")

const (
	simulatedRetention   = 30 * time.Second
	simulatedEpochLength = 6 * time.Second
	clockJump            = 5 * 24 * time.Hour

	passedRun   = "passed"
	failedRun   = "failed"
	neighborRun = "neighbor"
	removedRun  = "removed"
)

// storeFault is what is wrong with one store.
type storeFault int

const (
	faultShortRetention storeFault = iota
	faultLongRetention
	faultClockAhead
	faultClockBehind
	faultProposesAnything // it signs and sends tombstones for everything, and approves every proposal
	faultHasWrongTombstone
	storeFaultCount
)

// racingWrites select, by the name of an object of removedRun, the write that rm overtakes.
var racingWrites = []string{"/manifest/", "seal1/", "/pack/", "pack1/", "derived1/", quorum.GetLinkName("first/late", []quorum.Hash{lateBlob.Hash})}

var lateBlob = newBlob([]byte("a payload that the agent saves late"))

// sequel is what follows rm.
type sequel int

const (
	sequelNone sequel = iota
	sequelScriptContinues
	sequelNameIsReused
	sequelWitnessIsLost // one store has missed the removal, and another is rolled back
	sequelCount
)

type retentionSimulation struct {
	*simulation
	directory   string
	fault       storeFault
	faulty      *simulatedStore
	jumpTime    time.Time
	racingWrite string
	sequel      sequel
	// isFull makes each store report that it is 95% full. simulatedRetention is then the minimum retention.
	isFull  bool
	oldDisk *storetest.MemoryDisk // of the first store, before rm
	// writeStarted is closed by the racing write, which then waits for removalEnded.
	writeStarted, removalEnded chan struct{}
	markWriteStarted           func()

	// simulation.mutex protects the remaining fields.
	startTimes map[string]time.Time // of the first write to each run that has been saved
	isRemoved  bool
	// checkNames is set by the actor of simulation_names_test.go, when it ends.
	checkNames func(*quorum.Client) error
	// listedDeadlines has, for each run that a listing has shown, the time before which it must not be removed.
	listedDeadlines map[string]time.Time
	// keptUntilRemoval has the runs that a listing has shown as kept only for removedRun, whose rm releases them.
	keptUntilRemoval  []string
	hasRemovalStarted atomic.Bool
}

func (s *retentionSimulation) getClockOffset(storeName string) time.Duration {
	if storeName != s.faulty.name || time.Now().Before(s.jumpTime) {
		return 0
	}
	return map[storeFault]time.Duration{faultClockAhead: clockJump, faultClockBehind: -clockJump}[s.fault]
}

// faultyConnection holds back the racing write, and shows ages as the store's clock would.
type faultyConnection struct {
	storerpc.Connection
	simulation *retentionSimulation
	storeName  string
}

func (c faultyConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	s := c.simulation
	switch {
	case request.Method == storerpc.MethodAppend && request.Key.Run == removedRun && strings.Contains(request.Key.Name, s.racingWrite):
		s.markWriteStarted()
		go func() {
			<-s.removalEnded
			c.Connection.Send(request, onResponse)
		}()
	case request.Method == storerpc.MethodGetStreamAges:
		c.Connection.Send(request, func(response *storerpc.Response, err error) {
			var ages []storerpc.StreamAge
			if err == nil && json.Unmarshal(response.Payload, &ages) == nil {
				for index := range ages {
					ages[index].Age = max(ages[index].Age+s.getClockOffset(c.storeName), 0)
				}
				response.Payload, _ = json.Marshal(ages)
			}
			onResponse(response, err)
		})
	case request.Method == storerpc.MethodGetStatus && s.isFull:
		c.Connection.Send(request, reportLackOfSpace(onResponse))
	default:
		c.Connection.Send(request, onResponse)
	}
}

func (s *retentionSimulation) newCatalog(caller pki.Principal, retentionPeriod time.Duration) *recording.Catalog {
	dialer := s.newDialer(caller)
	client := s.newClient(func(endpoint quorum.Endpoint) storerpc.Connection {
		return faultyConnection{dialer(endpoint), s, endpoint.Name}
	}, simulatedSigner(caller))
	directory, _ := os.MkdirTemp(s.directory, "") // the cache reports a failure
	options := recording.Options{Client: client, CacheDirectory: directory, Retention: retentionPeriod, LargeRunSize: 1}
	if s.isFull && retentionPeriod == simulatedRetention {
		options.Retention, options.MinRetention = fullRetention, simulatedRetention
	}
	return recording.NewCatalog(options)
}

func (s *retentionSimulation) startMaintainer(ctx context.Context, options *store.Options) {
	name, isFaulty, retentionPeriod := options.Name, options.Name == s.faulty.name, simulatedRetention
	if isFaulty {
		retentionPeriod = cmp.Or(map[storeFault]time.Duration{faultShortRetention: time.Millisecond, faultLongRetention: clockJump}[s.fault], retentionPeriod)
	}
	catalog := s.newCatalog(pki.Principal{Name: name, Role: pki.RoleStore}, retentionPeriod)
	maintainer := retention.NewMaintainer(catalog, retention.Options{
		StoreName: name, Logger: slog.New(slog.DiscardHandler), GetTime: func() time.Time { return time.Now().Add(s.getClockOffset(name)) },
		Deriver: &recording.Deriver{ListNames: func([]string) []string { return []string{"index"} }, BuildFiles: func(_ context.Context, id event.Hash) error {
			directory := cache.New(catalog.GetOptions().CacheDirectory, 0).GetRecordingDirectory(id)
			return os.WriteFile(filepath.Join(directory, "derived", "index"), id[:], 0o600)
		}},
	})
	options.EpochLength = simulatedEpochLength
	if s.sequel == sequelScriptContinues || s.sequel == sequelNameIsReused { // the tombstones have to outlast the faults
		options.EpochLength *= 4
	}
	if isFaulty && s.fault == faultClockAhead {
		options.EpochLength = time.Second
	}
	options.CheckRemoval, options.ScrubInterval = maintainer.CheckRemoval, 20*time.Second
	s.tasks.Go(func() { maintainer.RunPasses(ctx) })
	if isFaulty && s.fault == faultProposesAnything {
		options.CheckRemoval = func(context.Context, string, []object.Removal) error { return nil }
		s.tasks.Go(func() { removeEverything(ctx, catalog.GetOptions().Client) })
	}
}

// removeEverything is the bug of faultProposesAnything.
func removeEverything(ctx context.Context, client *quorum.Client) {
	for retry.SleepFor(ctx, 7*time.Second) == nil {
		for _, name := range []string{passedRun, failedRun, neighborRun} {
			if run, err := client.GetRun(ctx, name); err == nil && len(run.Streams) > 0 {
				_ = client.RemoveObjects(ctx, run.SelectData())
				_ = client.RemoveGarbage(ctx, name, run.Streams)
			}
		}
	}
}

func newSimulatedScript(name string, exitCode int, peer string) *eventtest.Process {
	return eventtest.NewLog().AddScript(name, "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", peer).ExitProcess(exitCode)
}

// saveEvents saves script.Events[first:next] as an agent does: the stream comes before its link, which names code.
func saveEvents(a actor, run string, stream *recordingtest.StreamBuilder, script *eventtest.Process, first, next int, code string) bool {
	stream.AddScript(script).AddEvents(script, first, next, next)
	return a.retry(func() error {
		writer, _ := a.client.OpenUniqueStream(run, stream.Name)
		defer writer.Close()
		for _, segment := range stream.Segments {
			_, _ = writer.Append(segment) // WaitUntilSaved reports an error
		}
		return writer.WaitUntilSaved(a.ctx, uint64(len(stream.Segments)))
	}, quorum.ErrRemoved) && a.retry(func() error {
		return a.client.SaveBlobs(a.ctx, run, stream.Name+"/", []quorum.Blob{newBlob([]byte(code))})
	})
}

// saveRun saves one script. The clock of its host is days behind for passedRun, and otherwise years ahead.
func (s *retentionSimulation) saveRun(a actor, name string, exitCode int, peer string) bool {
	script, stream, startTime := newSimulatedScript(name, exitCode, peer), s.newFirstStream(), time.Now()
	if name == passedRun {
		script.Script.StartTime, stream.Time = startTime.Add(-clockJump), startTime.Add(-clockJump)
	}
	isSaved := saveEvents(a, name, stream, script, 0, len(script.Events), name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startTimes[name] = startTime
	return isSaved
}

func (s *retentionSimulation) saveKeptRuns(a actor) {
	if !s.saveRun(a, failedRun, 1, "10.0.0.9:22") || !s.saveRun(a, neighborRun, 0, "10.0.0.9:22") || !s.saveRun(a, passedRun, 0, "10.0.0.8:22") || s.fault != faultHasWrongTombstone {
		return
	}
	// Only an administrator's connection can put a tombstone without signatures on one store.
	key := object.Key{Run: neighborRun, Kind: object.KindStream, Name: s.newFirstStream().Name}
	data := object.AppendRemoval(nil, object.NewRemoval(object.Info{Key: key, Position: quorum.Position{Length: 100}}))
	entry, _ := object.EncodeEntry(quorum.Position{}, object.Entry{Data: data, IsFinal: true})
	connection := s.newDialer(pki.Principal{Name: "bug", Role: pki.RoleAdmin})(quorum.Endpoint{Name: s.faulty.name})
	a.retry(func() error {
		_, err := storerpc.Call(a.ctx, connection, &storerpc.Request{Method: storerpc.MethodAppend, Key: object.GetTombstoneKey(data), Payload: [][]byte{entry}})
		return err
	})
}

// runInScheduler calls action between two steps, when it may touch the stores.
func (s *retentionSimulation) runInScheduler(description string, action func()) {
	done := make(chan struct{})
	s.addEvent(description, "", func(bool) {
		action()
		close(done)
	})
	<-done
}

func (s *retentionSimulation) removeDuringWrite(a actor) {
	markRemovalEnded := sync.OnceFunc(func() { close(s.removalEnded) })
	defer markRemovalEnded()
	script := newSimulatedScript(removedRun, 1, "10.0.0.7:22")
	savedCount := len(script.Events)
	if s.sequel == sequelScriptContinues {
		savedCount /= 2
	}
	if !saveEvents(a, removedRun, &recordingtest.StreamBuilder{Name: "first"}, script, 0, savedCount, removedRun) {
		return
	}
	writer := s.newCatalog(pki.Principal{Name: "writer", Role: pki.RoleReader}, 0)
	s.startActor(func() {
		_, _ = writer.SealRun(a.ctx, removedRun)
		_ = writer.GetOptions().Client.SaveBlobs(a.ctx, removedRun, "first/late", []quorum.Blob{lateBlob})
	})
	select {
	case <-s.writeStarted:
	case <-time.After(time.Minute):
	}
	s.runInScheduler("backup", func() {
		if s.oldDisk = s.stores[0].disk.Clone(); s.sequel == sequelWitnessIsLost {
			s.killStore(s.stores[1], "crash", s.stores[1].disk.Clone())
		}
	})
	remover := s.newCatalog(pki.Principal{Name: "remover", Role: pki.RoleAdmin}, 0)
	s.hasRemovalStarted.Store(true)
	isRemoved := a.retry(func() error { return remover.RemoveRun(a.ctx, removedRun, false) }, recording.ErrNotFound)
	s.mutex.Lock()
	s.isRemoved = isRemoved
	s.mutex.Unlock()
	markRemovalEnded()
	switch second := (&recordingtest.StreamBuilder{Name: "second"}); s.sequel {
	case sequelScriptContinues:
		saveEvents(a, removedRun, second, script, savedCount, len(script.Events), removedRun)
	case sequelNameIsReused:
		later := newSimulatedScript("later", 1, "10.0.0.7:22")
		saveEvents(a, removedRun, second, later, 0, len(later.Events), "later")
	case sequelWitnessIsLost:
		s.runInScheduler("rollback", func() {
			if s.lossyStore == nil {
				s.lossyStore = s.stores[0]
				s.killStore(s.stores[0], "rollback", s.oldDisk.Clone())
			}
		})
	default:
	}
}

// checkSafety holds every verified listing that is possible now against the promises.
func (s *retentionSimulation) checkSafety() error {
	synctest.Wait()
	s.mutex.Lock()
	startTimes, listedDeadlines, isRemoved := maps.Clone(s.startTimes), s.getDeadlinesLocked(), s.isRemoved
	s.mutex.Unlock()
	for _, excluded := range s.stores {
		checker := s.newChecker(excluded)
		runs, isVerified, err := checker.ListRuns(s.ctx)
		if err != nil || !isVerified {
			continue
		}
		hasFirstStream := func(name string) bool {
			return slices.ContainsFunc(runs, func(run *quorum.Run) bool {
				return run.Name == name && len(run.Streams) > 0 && strings.HasSuffix(run.Streams[0].Name, "first")
			})
		}
		if isRemoved && hasFirstStream(removedRun) {
			return errors.New("a removed run came back")
		}
		for name, deadline := range listedDeadlines {
			if time.Now().Before(deadline) && !hasFirstStream(name) {
				return fmt.Errorf("%w: run %q is absent %v before the time that a listing has shown", errDataLoss, name, time.Until(deadline))
			}
		}
		for name, startTime := range startTimes {
			switch {
			case name == passedRun && time.Since(startTime) >= simulatedRetention:
			case !hasFirstStream(name) || errors.Is(checker.ReadBlob(s.ctx, newBlob([]byte(name)).Hash, io.Discard), quorum.ErrNotFound):
				return fmt.Errorf("%w: run %q or its code is absent after %v", errDataLoss, name, time.Since(startTime))
			}
		}
	}
	return nil
}

// checkCollected returns nil once each store holds only the runs that are kept.
func (s *retentionSimulation) checkCollected() error {
	if s.getHistory().runningCount > 0 {
		return errors.New("clients are still running")
	}
	for _, node := range s.stores {
		checker, _ := s.newChecker(nil).WithStore(node.name)
		if err := s.checkNames(checker); err != nil {
			return fmt.Errorf("store %s: %w", node.name, err)
		}
		for _, name := range []string{passedRun, removedRun} {
			run, err := checker.GetRun(s.ctx, name)
			if err != nil {
				return err
			}
			objects, status := run.ListObjects(), recording.DescribeRun(run)
			if name == removedRun && s.sequel == sequelNameIsReused {
				if !status.IsSealed || status.ScriptCount != 1 || status.GapCount > 0 {
					return fmt.Errorf("store %s has %+v, expected only the later script", node.name, status)
				}
				objects = slices.DeleteFunc(objects, func(listed quorum.Object) bool {
					return strings.HasPrefix(listed.Name, "second") || strings.Contains(listed.Name, status.Recording.String())
				})
			}
			if len(objects) > 0 {
				return fmt.Errorf("store %s still has %s", node.name, objects[0].Key)
			}
			if checker.ReadBlob(s.ctx, newBlob([]byte(name)).Hash, io.Discard) == nil {
				return fmt.Errorf("store %s still has the code of run %q", node.name, name)
			}
		}
	}
	return nil
}

// runUntil runs without faults until deadline, or until isDone.
func (s *retentionSimulation) runUntil(deadline time.Time, isDone func() bool) error {
	for time.Now().Before(deadline) && !isDone() {
		for range 100 {
			s.runStep(false)
		}
		if err := s.checkSafety(); err != nil {
			return err
		}
	}
	return nil
}

// runRetentionSchedule returns the first broken promise. lastActor, if not nil, replaces the actor that reuses a name.
func runRetentionSchedule(seed int, directory string, lastActor func(*retentionSimulation, actor)) (err error) {
	base, finish := newSimulation(seed, mutation{})
	defer finish(&err)
	s := &retentionSimulation{
		simulation: base, directory: directory, fault: storeFault(seed) % storeFaultCount, faulty: base.stores[base.random.IntN(len(base.stores))],
		jumpTime: time.Now().Add(time.Duration(base.random.Int64N(int64(simulatedRetention / 2)))), racingWrite: racingWrites[(seed+seed/int(storeFaultCount))%len(racingWrites)],
		sequel: sequel(base.random.IntN(int(sequelCount))), writeStarted: make(chan struct{}), removalEnded: make(chan struct{}), startTimes: map[string]time.Time{},
	}
	s.isFull = seed >= firstFullSeed && seed < firstArchivingSeed
	s.markWriteStarted, s.configureStore, s.isIsolating = sync.OnceFunc(func() { close(s.writeStarted) }), s.startMaintainer, false
	if s.fault == faultHasWrongTombstone { // it has lost a copy, so no other store may
		s.lossyStore, s.isCorrupted = s.faulty, true
	}
	for _, node := range s.stores {
		s.startStore(node)
	}
	reuse := []func(actor){s.combineAndRelease, s.reuseName, s.sealRepeatedly}[base.random.IntN(3)]
	if lastActor != nil {
		reuse = func(a actor) { lastActor(s, a) }
	}
	for index, run := range []func(actor){s.saveKeptRuns, s.removeDuringWrite, reuse} {
		started := s.newActor(index)
		s.startActor(func() { run(started) })
	}
	// Maintenance takes seconds, which pass only while no message waits, so faults come in bursts.
	for endTime := time.Now().Add(simulatedRetention + 15*time.Second); time.Now().Before(endTime); {
		for range s.random.IntN(200) {
			if s.runStep(true); s.random.IntN(400) == 0 {
				s.injectFault()
			}
		}
		for _, node := range s.stores {
			if s.random.IntN(3) > 0 {
				s.healStore(node, false)
			}
		}
		if err := s.runUntil(time.Now().Add(time.Duration(s.random.Int64N(int64(6*time.Second)))), func() bool { return false }); err != nil {
			return err
		}
	}
	for _, node := range s.stores {
		s.healStore(node, false)
	}
	if err := s.runUntilPassed(s.checkCollected); err != nil || s.fault == faultHasWrongTombstone {
		return err
	}
	if err := s.runUntilPassed(s.checkForgotten); err != nil {
		return err
	}
	// The disk of one store from before rm returns.
	s.killStore(s.stores[0], "restore", s.oldDisk)
	s.healStore(s.stores[0], false)
	for range 300 {
		s.runStep(true)
		if err := s.checkSafety(); err != nil {
			return err
		}
		restored, _ := s.newChecker(nil).WithStore(s.stores[0].name)
		if run, err := restored.GetRun(s.ctx, removedRun); err == nil && len(run.Streams) > 0 && run.Streams[0].Name == "first" {
			return errors.New("the restored store lists a run whose tombstone is forgotten")
		}
	}
	return s.runUntilPassed(func() error {
		if process := s.stores[0].process.Load(); process == nil || !process.GetStatus().IsCaughtUp {
			return errors.New("the restored store has not caught up")
		}
		return s.checkCollected()
	})
}

func (s *retentionSimulation) runUntilPassed(check func() error) error {
	isPassed := func() bool {
		for _, node := range s.stores { // removeDuringWrite may crash one after the last fault
			s.healStore(node, false)
		}
		return check() == nil
	}
	return cmp.Or(s.runUntil(time.Now().Add(5*time.Minute), isPassed), check())
}

// checkForgotten returns nil once no store remembers the removal of removedRun.
func (s *retentionSimulation) checkForgotten() error {
	stream := object.NewRemoval(object.Info{Key: object.Key{Run: removedRun, Kind: object.KindStream, Name: "first"}})
	for _, node := range s.stores {
		response, err := storerpc.Call(s.ctx, immediateConnection{node}, &storerpc.Request{Method: storerpc.MethodFindRemoved, Payload: [][]byte{object.AppendRemoval(nil, stream)}})
		if err != nil || len(response.Payload) > 0 {
			return errors.Join(err, fmt.Errorf("store %s still has the tombstone of run %q", node.name, removedRun))
		}
	}
	return nil
}

func TestRetentionSimulation(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, runSchedules(t, *retentionScheduleCount, func(index int) error { return runRetentionSchedule(getSelectedSeed(index), directory, nil) }))
}

func TestArchiveRetentionSimulation(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, runSchedules(t, *retentionScheduleCount/3, func(index int) error { return runRetentionSchedule(getArchivingSeed(11+index), directory, nil) }))
}
