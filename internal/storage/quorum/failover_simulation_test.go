package quorum_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/membership"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store/storetest"
)

var failoverScheduleCount = flag.Int("failover-schedules", 6, "number of schedules of TestFailoverSimulation")

// failoverSimulation loses groups and sites, and then drains a group, while scripts are saved, listed and removed.
type failoverSimulation struct {
	*groupSimulation
	isDrained, isStopping atomic.Bool

	stateMutex  sync.Mutex
	saved       map[[2]string]quorum.Position // by run and stream
	removedRuns []string
	saveTimes   map[string]time.Time // the last of each long run
	violation   error
}

func (s *failoverSimulation) newAdmin(name string) *quorum.Client {
	groups := []quorum.Group{s.getGroup(0), s.getGroup(1), s.getGroup(2)}
	return s.newGroupClient(groups, s.newDialer(pki.Principal{Name: name, Role: pki.RoleAdmin}), false)
}

func (s *failoverSimulation) changeState(change func()) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	change()
}

func (s *failoverSimulation) isRunning() bool { return s.ctx.Err() == nil && !s.isStopping.Load() }

// saveLongScript is an agent's stream, which goes on under a new name after each failover.
func (s *failoverSimulation) saveLongScript(run string) {
	for client, streamIndex := s.newAdmin(run), 0; s.isRunning(); streamIndex++ {
		name := fmt.Sprint("stream", streamIndex)
		writer, _ := client.OpenFailoverStream(run, name)
		for writer.SaveBlobs(s.ctx, name+"/", []quorum.Blob{newBlob([]byte(run + name))}) != nil &&
			s.isRunning() && writer.GetContext().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		for ; s.isRunning(); time.Sleep(300 * time.Millisecond) {
			end, err := writer.Append(simulatedSegments[0])
			if err != nil || writer.WaitUntilSaved(s.ctx, end.Length) != nil {
				break
			}
			s.changeState(func() { s.saved[[2]string{run, name}], s.saveTimes[run] = end, time.Now() })
		}
		writer.Close()
	}
}

// removeRuns removes each run some time after it was saved, so that the drain may copy it in between.
func (s *failoverSimulation) removeRuns() {
	for client, index := s.newAdmin("remover"), 0; s.isRunning(); index++ {
		run := fmt.Sprint("removed", index)
		writer, _ := client.OpenUniqueStream(run, "stream")
		_, _ = writer.Append(simulatedSegments[0]) // WaitUntilSaved reports an error
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		err := writer.WaitUntilSaved(ctx, 1)
		cancel()
		writer.Close()
		if time.Sleep(time.Second); err == nil && client.Remove(s.ctx, run) == nil {
			s.changeState(func() { s.removedRuns = append(s.removedRuns, run) })
		}
	}
}

// checkListing compares a listing with what was promised before it. Only one that says so may lack a stream.
func (s *failoverSimulation) checkListing(client *quorum.Client) (runs []*quorum.Run, isVerified bool) {
	var saved map[[2]string]quorum.Position
	var removedRuns []string
	s.changeState(func() { saved, removedRuns = maps.Clone(s.saved), slices.Clone(s.removedRuns) })
	runs, isVerified, _ = client.ListRuns(s.ctx) // it is not verified after an error
	for _, run := range runs {
		for _, stream := range run.Streams {
			if key := [2]string{run.Name, stream.Name}; stream.Length >= saved[key].Length {
				delete(saved, key)
			}
		}
		if isVerified && s.isStopping.Load() && slices.Contains(removedRuns, run.Name) {
			s.changeState(func() { s.violation = fmt.Errorf("the removed run %s is listed", run.Name) })
		}
	}
	if isVerified && len(saved) > 0 {
		s.changeState(func() { s.violation = fmt.Errorf("a verified listing lacks %v", saved) })
	}
	return runs, isVerified
}

// runUntil fails if isDone does not hold within timeout of simulated time.
func (s *failoverSimulation) runUntil(description string, timeout time.Duration, hasFaults bool, isDone func() bool) (err error) {
	for deadline := time.Now().Add(timeout); !isDone() && err == nil; s.runStep(hasFaults) {
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v waiting until %s", timeout, description)
		}
		if hasFaults && s.random.IntN(300) == 0 {
			s.injectGroupFault()
			s.startStores(s.stores)
		}
		s.changeState(func() { err = s.violation })
	}
	return err
}

func (s *failoverSimulation) startStores(nodes []*simulatedStore) {
	synctest.Wait()
	for _, node := range nodes {
		s.startGroupStore(slices.Index(s.stores, node))
	}
}

func (s *failoverSimulation) cutPower(nodes []*simulatedStore) {
	synctest.Wait()
	for _, node := range nodes {
		s.killStore(node, "power loss", node.disk.CloneAfterPowerLoss(s.random, s.random.Float64()))
	}
}

func (s *failoverSimulation) waitUntilHealthy() error {
	return s.runUntil("all stores are healthy", time.Minute, false, func() bool {
		return !slices.ContainsFunc(s.stores, func(node *simulatedStore) bool {
			process := node.process.Load()
			return process == nil || !process.GetStatus().IsCaughtUp || process.GetStatus().IsJoining
		})
	})
}

const longRunCount = 4

func (s *failoverSimulation) waitUntilSaving(timeout time.Duration) error {
	startTime := time.Now().Add(500 * time.Millisecond) // an earlier confirmation may have been under way
	return s.runUntil("each script has saved a segment", timeout, false, func() (isDone bool) {
		s.changeState(func() {
			isDone = len(s.saveTimes) == longRunCount && !slices.ContainsFunc(slices.Collect(maps.Values(s.saveTimes)), startTime.After)
		})
		return isDone
	})
}

func (s *failoverSimulation) loseGroupOrSite() error {
	index := s.random.IntN(quorum.GroupSize)
	nodes := s.stores[index*quorum.GroupSize:][:2+s.random.IntN(2)]
	if s.random.IntN(3) == 0 {
		nodes = []*simulatedStore{s.stores[index], s.stores[quorum.GroupSize+index], s.stores[2*quorum.GroupSize+index]}
	}
	s.cutPower(nodes)
	if err := s.waitUntilSaving(2 * time.Second); err != nil {
		return err
	}
	s.startStores(nodes)
	return s.waitUntilHealthy()
}

func (s *failoverSimulation) drainAndCheck() error {
	index, faultEndTime := s.random.IntN(simulatedGroupCount), time.Now().Add(time.Duration(s.random.IntN(20))*time.Second)
	s.tasks.Go(func() {
		for ; s.ctx.Err() == nil && !s.isDrained.Load(); time.Sleep(time.Second) {
			_, err := membership.DrainGroup(s.ctx, s.newAdmin("drainer"), s.getGroup(index).Name, nil)
			s.isDrained.Store(err == nil)
		}
	})
	if err := cmp.Or(s.runUntil("the faults end", time.Hour, true,
		func() bool { return time.Now().After(faultEndTime) || s.isDrained.Load() }),
		s.waitUntilHealthy(), s.runUntil("the group is drained", 5*time.Minute, false, s.isDrained.Load)); err != nil {
		return err
	}
	s.cutPower(s.stores[index*quorum.GroupSize:][:quorum.GroupSize])
	if err := s.waitUntilSaving(5 * time.Second); err != nil {
		return err
	}
	s.isStopping.Store(true)
	results := make(chan error, 1)
	s.tasks.Go(func() { results <- s.readEverything() })
	if err := s.runUntil("everything is read", 5*time.Minute, false, func() bool { return len(results) > 0 }); err != nil {
		return err
	}
	return errors.Join(<-results, s.violation)
}

func (s *failoverSimulation) readEverything() (err error) {
	client := s.newAdmin("checker")
	if _, isVerified := s.checkListing(client); !isVerified {
		return errors.New("a listing still needs the drained group")
	}
	var saved map[[2]string]quorum.Position
	s.changeState(func() { saved = maps.Clone(s.saved) })
	for key, end := range saved {
		selected := quorum.StreamRange{Run: key[0], Name: key[1], Length: end.Length, Head: end.Head}
		err = errors.Join(err, client.ReadStream(s.ctx, selected, func(quorum.Segment, quorum.Position) error { return nil }),
			client.ReadBlob(s.ctx, newBlob([]byte(key[0]+key[1])).Hash, io.Discard))
	}
	return err
}

func runFailoverSchedule(seed int) (err error) {
	ctx, cancel := context.WithCancel(context.Background())
	network := &simulation{ctx: ctx, random: rand.New(rand.NewPCG(uint64(seed), 2)), rates: map[string]float64{}, failureProbability: 0.01}
	s := &failoverSimulation{
		groupSimulation: &groupSimulation{simulation: network, mode: secondGroupJoins},
		saved:           map[[2]string]quorum.Position{}, saveTimes: map[string]time.Time{},
	}
	for index := range simulatedGroupCount {
		s.startedGroups[index].Store(true)
		for _, endpoint := range newSimulatedGroup(index).Stores {
			s.stores = append(s.stores, &simulatedStore{name: endpoint.Name,
				disk: storetest.NewMemoryDisk(), backup: storetest.NewMemoryDisk()})
		}
	}
	defer func() {
		cancel()
		s.waitForTasks()
		if err != nil {
			err = fmt.Errorf("%sseed %d: %w", strings.Join(append(s.trace, ""), "\n"), seed, err)
		}
	}()
	s.isHealed.Store(true) // no file names a group that does not exist
	s.startStores(s.stores)
	if err := s.waitUntilHealthy(); err != nil {
		return err
	}
	for index := range longRunCount {
		s.tasks.Go(func() { s.saveLongScript(fmt.Sprint("long", seed, "-", index)) })
	}
	s.tasks.Go(s.removeRuns)
	s.tasks.Go(func() {
		for client := s.newAdmin("lister"); s.isRunning(); time.Sleep(700 * time.Millisecond) {
			s.checkListing(client)
		}
	})
	for _, runPhase := range []func() error{s.loseGroupOrSite, s.loseGroupOrSite, s.loseGroupOrSite, s.drainAndCheck} {
		if err := runPhase(); err != nil {
			return err
		}
	}
	return nil
}

func TestFailoverSimulation(t *testing.T) {
	t.Parallel()
	for index := 0; index < *failoverScheduleCount && !t.Failed(); index++ {
		synctest.Test(t, func(t *testing.T) { requireSuccess(t, runFailoverSchedule(*firstSeed+index)) })
	}
}
