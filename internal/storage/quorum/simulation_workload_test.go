package quorum_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// The workload writes keptRun, and lets a pin race the expiry of oldRun, which
// may be interrupted and cancelled. A later script races the expiry of reusedRun.
const (
	keptRun   = "kept"
	oldRun    = "old"
	reusedRun = "reused"

	expirerName = "client3" // runs expireOldRun
)

var (
	errDataLoss = errors.New("saved data is lost")

	simulatedSegments = generateSegments(12, 30)
	sharedBlob        = newBlob([]byte("used by both runs"))
	reusedBlob        = newBlob([]byte("used by both scripts of the reused run"))
	oldBlob           = newBlob([]byte("used only by the old run"))
)

// history is what the clients have been told.
type history struct {
	changeCount       int
	runningCount      int
	savedLength       uint64
	savedRecords      []string // each is its own data
	isSharedBlobSaved bool
	isOldRunSaved     bool
	isPinned          bool
	isExpiryStarted   bool
	isExpired         bool
	isCancelStarted   bool // before the expiry succeeded; a paused one cannot know that its run was copied
	isReusedRunSaved  bool
	isReusedBlobSaved bool // for the later script
}

func (s *simulation) updateHistory(update func(*history)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.history)
	s.history.changeCount++
}

// getHistory waits until all goroutines block and returns the history.
func (s *simulation) getHistory() history {
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.history
}

func (s *simulation) newClient(dialer storerpc.Dialer, signer storerpc.Signer) *quorum.Client {
	client, err := quorum.NewClient(quorum.Config{Groups: []quorum.Group{s.group}, Dialer: dialer, Signer: signer})
	if err != nil {
		panic(err)
	}
	if s.quorumRule != nil {
		client.SetQuorumRule(s.quorumRule)
	}
	return client
}

// actor is one client with its own connections and random numbers.
type actor struct {
	*simulation
	client *quorum.Client
	random *rand.Rand
}

func (a actor) pause() { time.Sleep(time.Millisecond << a.random.IntN(9)) }

// retry repeats an operation until it succeeds or fails with one of finalErrors.
func (a actor) retry(operation func() error, finalErrors ...error) bool {
	for a.ctx.Err() == nil {
		a.pause()
		err := operation()
		if err == nil || slices.ContainsFunc(finalErrors, func(final error) bool { return errors.Is(err, final) }) {
			return err == nil
		}
	}
	return false
}

func (s *simulation) startWorkload() {
	for index, run := range []func(actor){actor.writeStream, actor.writeRecords, actor.sealRun, actor.expireOldRun, actor.pinOldRun, actor.expireReusedRun, actor.reuseRun} {
		started := s.newActor(index)
		s.startActor(func() { run(started) })
	}
}

func (s *simulation) newActor(index int) actor {
	caller := pki.Principal{Name: fmt.Sprint("client", index), Role: pki.RoleAdmin}
	return actor{simulation: s, random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), client: s.newClient(s.newDialer(caller), simulatedSigner(caller))}
}

// startActor calls run concurrently. The simulation converges only after it has returned.
func (s *simulation) startActor(run func()) {
	s.updateHistory(func(h *history) { h.runningCount++ })
	s.tasks.Go(func() {
		run()
		s.updateHistory(func(h *history) { h.runningCount-- })
	})
}

// writeStream is an agent that sometimes restarts and resends from an earlier saved position.
func (a actor) writeStream() {
	var start quorum.Position
	for start.Length < uint64(len(simulatedSegments)) && a.ctx.Err() == nil {
		writer, _ := a.client.OpenStream(keptRun, "stream", start)
		var end quorum.Position
		other, _ := a.client.OpenStream(keptRun+"-too", fmt.Sprint(a.random.Uint64()), quorum.Position{}) // shares the requests
		for _, segment := range simulatedSegments[start.Length:][:1+a.random.IntN(len(simulatedSegments)-int(start.Length))] {
			_, _ = other.Append(segment)
			end, _ = writer.Append(segment)
			if a.random.IntN(2) == 0 {
				a.pause()
			}
		}
		timeout := 10 * time.Millisecond << a.random.IntN(10)
		if a.random.IntN(2) == 0 {
			timeout = time.Hour // a restart would hide a writer that has stalled
		}
		ctx, cancel := context.WithTimeout(a.ctx, timeout)
		for length := start.Length + 1; length <= end.Length && writer.WaitUntilSaved(ctx, length) == nil; length++ {
			a.updateHistory(func(h *history) { h.savedLength = max(h.savedLength, length) })
		}
		cancel()
		writer.Close()
		other.Close()
		if a.random.IntN(4) > 0 {
			start, _ = writer.GetSaved()
		}
	}
}

func (a actor) writeRecords() {
	for index := range 4 {
		name := fmt.Sprint("record", index)
		if a.retry(func() error { return a.client.PutRecord(a.ctx, keptRun, name, []byte(name)) }) {
			a.updateHistory(func(h *history) { h.savedRecords = append(h.savedRecords, name) })
		}
	}
	if a.retry(func() error { return a.client.SaveBlobs(a.ctx, keptRun, "owner", []quorum.Blob{sharedBlob}) }) {
		a.updateHistory(func(h *history) { h.isSharedBlobSaved = true })
	}
}

// sealRun takes snapshots as sealing does. After Repair, all that they show counts as saved.
func (a actor) sealRun() {
	for range 4 {
		a.pause()
		run, err := a.client.GetRun(a.ctx, keptRun)
		if err != nil || a.client.Repair(a.ctx, run) != nil {
			continue
		}
		a.updateHistory(func(h *history) {
			for _, stream := range run.Streams {
				h.savedLength = max(h.savedLength, stream.Length)
			}
			for _, record := range run.Records {
				h.savedRecords = append(h.savedRecords, record.Name)
			}
		})
	}
}

func (a actor) expireOldRun() {
	if !a.retry(func() error { return a.client.SaveBlobs(a.ctx, oldRun, "owner", []quorum.Blob{sharedBlob, oldBlob}) }) ||
		!a.retry(func() error { return a.client.PutRecord(a.ctx, oldRun, "record", []byte("record")) }) ||
		!a.retry(func() error { return a.saveStream(oldRun, "stream") }) {
		return
	}
	a.updateHistory(func(h *history) { h.isOldRunSaved = true })
	isExpired := a.retry(func() error {
		a.updateHistory(func(h *history) { h.isExpiryStarted = true })
		run, err := a.client.GetRun(a.ctx, oldRun)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(a.ctx, 20*time.Millisecond<<a.random.IntN(12))
		defer cancel()
		return a.client.ExpireRun(ctx, run)
	}, quorum.ErrPinned)
	a.updateHistory(func(h *history) { h.isExpired = isExpired })
}

func (a actor) pinOldRun() {
	a.retry(func() error {
		a.mutex.Lock()
		isSaved := a.history.isOldRunSaved
		a.mutex.Unlock()
		if !isSaved {
			return errSimulatedFailure
		}
		ctx, cancel := context.WithCancel(a.ctx)
		defer cancel()
		a.tasks.Go(func() { a.cancelExpiries(ctx) })
		err := a.client.Pin(a.ctx, oldRun)
		a.updateHistory(func(h *history) { h.isPinned = err == nil })
		return err
	}, quorum.ErrExpiring, quorum.ErrNotFound)
	a.retry(func() error { // the maintainer goes on after the pin has given up
		run, err := a.client.GetRun(a.ctx, oldRun)
		if err != nil || !run.IsVerified || run.HasInterruptedExpiry() {
			return cmp.Or(err, a.resolveIntents(a.ctx, run), errSimulatedFailure)
		}
		return nil
	})
}

func (a actor) resolveIntents(ctx context.Context, run *quorum.Run) error {
	if run == nil || !run.IsVerified || !run.HasInterruptedExpiry() {
		return nil
	}
	a.updateHistory(func(h *history) { h.isCancelStarted = h.isCancelStarted || !h.isExpired })
	return a.client.ResolveIntents(ctx, run)
}

// cancelExpiries is the maintainer of oldRun.
func (a actor) cancelExpiries(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		run, _ := a.client.GetRun(ctx, oldRun)
		_ = a.resolveIntents(ctx, run)
	}
}

// saveStream saves a stream of two segments.
func (a actor) saveStream(run, name string) error {
	writer, _ := a.client.OpenStream(run, name, quorum.Position{})
	defer writer.Close()
	for _, segment := range simulatedSegments[:2] {
		_, _ = writer.Append(segment) // WaitUntilSaved reports an error
	}
	return writer.WaitUntilSaved(a.ctx, 2)
}

// saveScript registers a script in reusedRun and then saves its code, as an agent does.
func (a actor) saveScript(name string) bool {
	return a.retry(func() error { return a.saveStream(reusedRun, name) }) &&
		a.retry(func() error { return a.client.SaveBlobs(a.ctx, reusedRun, name, []quorum.Blob{reusedBlob}) })
}

func (a actor) expireReusedRun() {
	var run *quorum.Run
	if a.saveScript("earlier") && a.retry(func() (err error) {
		run, err = a.client.GetRun(a.ctx, reusedRun)
		return err
	}) {
		a.updateHistory(func(h *history) { h.isReusedRunSaved = true })
		_ = a.client.ExpireRun(a.ctx, run)
	}
}

func (a actor) reuseRun() {
	isSaved := a.retry(func() error {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if !a.history.isReusedRunSaved {
			return errSimulatedFailure
		}
		return nil
	}) && a.saveScript("later")
	a.updateHistory(func(h *history) { h.isReusedBlobSaved = isSaved })
}

// newChecker returns a client that reaches every store at once, except the excluded one.
func (s *simulation) newChecker(excluded *simulatedStore) *quorum.Client {
	checker := s.newClient(func(endpoint quorum.Endpoint) storerpc.Connection {
		if target := s.findStore(endpoint.Name); target != excluded {
			return immediateConnection{target}
		}
		return immediateConnection{}
	}, nil)
	// The scheduler delivers nothing while its checker waits, so a long wait would be an outage of the whole network.
	checker.SetDisputeTimeout(time.Millisecond)
	return checker
}

// checkListings holds every verified listing that is possible now against the history.
func (s *simulation) checkListings(promised history) error {
	for _, excluded := range append([]*simulatedStore{nil}, s.stores...) {
		checker := s.newChecker(excluded)
		if runs, isVerified, err := checker.ListRuns(s.ctx, ""); err == nil && isVerified {
			if err := checkRuns(runs, promised); err != nil {
				return err
			}
		}
		if promised.isReusedBlobSaved && errors.Is(checker.ReadBlob(s.ctx, reusedBlob.Hash, io.Discard), quorum.ErrNotFound) {
			return fmt.Errorf("%w: the code of the later script is reported absent", errDataLoss)
		}
		if promised.isSharedBlobSaved && errors.Is(checker.ReadBlob(s.ctx, sharedBlob.Hash, io.Discard), quorum.ErrNotFound) {
			return fmt.Errorf("%w: the shared blob is reported absent", errDataLoss)
		}
	}
	return nil
}

func checkRuns(runs []*quorum.Run, promised history) error {
	named := map[string]*quorum.Run{keptRun: {}, oldRun: {}}
	for _, run := range runs {
		named[run.Name] = run
	}
	var length uint64
	for _, stream := range named[keptRun].Streams {
		length = stream.Length
	}
	if length < promised.savedLength {
		return fmt.Errorf("%w: stream has %d segments, expected %d", errDataLoss, length, promised.savedLength)
	}
	for _, name := range promised.savedRecords {
		if !slices.ContainsFunc(named[keptRun].Records, func(record quorum.Object) bool { return string(record.Data) == name }) {
			return fmt.Errorf("%w: %s is absent", errDataLoss, name)
		}
	}
	switch old := named[oldRun]; {
	case promised.isPinned && (len(old.Records) == 0 || len(old.Streams) == 0 || old.Streams[0].Length != 2 || !old.IsPinned):
		return fmt.Errorf("%w: a confirmed pin lost to expiry", errDataLoss)
	case promised.isOldRunSaved && !promised.isExpiryStarted && old.IsEmpty():
		return fmt.Errorf("%w: the old run is absent", errDataLoss)
	case promised.isExpired && !old.IsEmpty() && (!promised.isCancelStarted || !old.IsPinned):
		return errors.New("an expired run came back")
	}
	return nil
}

// waitForConvergence runs without faults until the workload ends and each store by itself serves everything.
func (s *simulation) waitForConvergence() (err error) {
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); {
		for range 50 {
			s.runStep(false)
		}
		promised := s.getHistory()
		if err := s.checkListings(promised); err != nil {
			return err
		}
		if err = s.checkConvergence(promised); err == nil {
			return nil
		}
	}
	return fmt.Errorf("no convergence without faults: %w", err)
}

func (s *simulation) checkConvergence(promised history) error {
	if promised.runningCount > 0 {
		return fmt.Errorf("clients are still running: %+v", promised)
	}
	for _, node := range s.stores {
		if err := s.checkStore(node, promised); err != nil {
			return fmt.Errorf("store %s: %w", node.name, err)
		}
	}
	return nil
}

func (s *simulation) checkStore(node *simulatedStore, promised history) error {
	checker, _ := s.newChecker(nil).WithStore(node.name)
	if status, err := checker.GetStatus(s.ctx, node.name); err != nil || !status.IsCaughtUp || status.DamagedCount > 0 {
		return errors.Join(err, fmt.Errorf("status is %+v", status))
	}
	runs, _, err := checker.ListRuns(s.ctx, "")
	if err == nil {
		err = checkRuns(runs, promised)
	}
	if err != nil {
		return err
	}
	err = checker.ReadStream(s.ctx, runs[0].Streams[0].GetRange(), func(segment quorum.Segment, end quorum.Position) error {
		if !bytes.Equal(segment.Data, simulatedSegments[end.Length-1].Data) {
			return fmt.Errorf("segment %d has other bytes", end.Length-1)
		}
		return nil
	})
	oldBlobErr := checker.ReadBlob(s.ctx, oldBlob.Hash, io.Discard)
	switch {
	case promised.isExpired && !promised.isCancelStarted && !errors.Is(oldBlobErr, quorum.ErrNotFound):
		return errors.New("the expired run's blob is still stored")
	case promised.isPinned && oldBlobErr != nil:
		return oldBlobErr
	}
	return errors.Join(err, checker.ReadBlob(s.ctx, sharedBlob.Hash, io.Discard))
}
