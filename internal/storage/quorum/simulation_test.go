package quorum_test

// The simulation runs the real stores and clients in a synctest bubble, on
// simulated disks and a simulated network. A seeded scheduler decides when each
// message arrives, each sync completes and each fault happens. Goroutines that
// one event wakes still run in the Go runtime's order, so a seed repeats a
// schedule closely but not always exactly.

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

var (
	scheduleCount  = flag.Int("schedules", 60, "number of schedules in TestSimulation")
	firstSeed      = flag.Int("first-seed", 1, "seed of the first schedule, to divide a long run among processes")
	simulationSeed = flag.Int("seed", -1, "repeat only this seed in TestSimulation, and print the trace of a failure")
)

// firstArchivingSeed starts the seeds with which the stores use their archives. The others leave too few objects for that.
const firstArchivingSeed = 1_200_000

// mutation weakens the protocol.
type mutation struct {
	quorumRule  func(first, second storerpc.View) bool
	ignoresSync bool
}

type simulation struct {
	mutation
	ctx                context.Context
	random             *rand.Rand
	group              quorum.Group
	stores             []*simulatedStore
	rates              map[string]float64
	failureProbability float64
	directSyncSize     int
	tombstoneDelay     time.Duration // of the client that expires oldRun
	// copyStarted, unless it is nil, holds back those tombstones until a pin's copy of oldRun has begun.
	copyStarted     chan struct{}
	markCopyStarted func()
	// isUnfenced makes the stores accept every tombstone, since no promise may depend on a refusal.
	isUnfenced bool
	// configureStore, if set, adjusts the options of a store that runs until ctx ends.
	configureStore func(ctx context.Context, options *store.Options)
	// checkpointInterval, unless it is 0, makes the stores archive every object that they can, that often.
	checkpointInterval time.Duration
	// isIsolating concentrates confirmations and data loss on the first store.
	isIsolating bool
	tasks       sync.WaitGroup
	trace       []string
	// lossyStore has lost data, and no other may until it has caught up.
	lossyStore  *simulatedStore
	isCorrupted bool // lossyStore may have damage that it has not found

	mutex   sync.Mutex
	events  []pendingEvent
	history history
}

type simulatedStore struct {
	name    string
	disk    *storetest.MemoryDisk
	backup  *storetest.MemoryDisk
	process atomic.Pointer[store.Store] // nil while stopped or starting
	kill    context.CancelFunc          // nil while stopped
}

func (s *simulation) tracef(format string, arguments ...any) {
	if *simulationSeed >= 0 {
		s.trace = append(s.trace, time.Now().Format("05.000 ")+fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) findStore(name string) *simulatedStore {
	return s.stores[slices.IndexFunc(s.stores, func(node *simulatedStore) bool { return node.name == name })]
}

// scheduleSyncs makes each sync of the store's disk an event.
func (s *simulation) scheduleSyncs(node *simulatedStore) {
	node.disk.IgnoresSync = s.ignoresSync
	node.disk.BeforeSync = func(path string) error {
		result := make(chan bool, 1)
		s.addEvent(node.name+" disk", path, func(hasFailed bool) { result <- hasFailed })
		if <-result {
			return errSimulatedFailure
		}
		return nil
	}
}

func (s *simulation) startStore(node *simulatedStore) {
	if node.kill != nil {
		return
	}
	s.tracef("start %s", node.name)
	ctx, cancel := context.WithCancel(s.ctx)
	node.kill = cancel
	s.scheduleSyncs(node)
	options := store.Options{
		Name: node.name, Disk: node.disk, Dialer: s.newDialer(pki.Principal{Name: node.name, Role: pki.RoleStore}),
		Peers:          slices.DeleteFunc(slices.Clone(s.group.Stores), func(e quorum.Endpoint) bool { return e.Name == node.name }),
		DirectSyncSize: s.directSyncSize, ScrubInterval: 2 * time.Second, TombstoneMergeCount: 2,
		Signer: simulatedSigner{Name: node.name, Role: pki.RoleStore},
	}
	if s.checkpointInterval > 0 {
		options.ArchiveCount, options.LargeTombstoneSize, options.CheckpointInterval = 1, 150, s.checkpointInterval
	}
	if s.configureStore != nil {
		s.configureStore(ctx, &options)
	}
	s.tasks.Go(func() {
		process, err := store.Open(options)
		if err != nil {
			panic(err)
		}
		if ctx.Err() == nil {
			node.process.Store(process)
		}
		process.Run(ctx)
	})
}

// killStore stops a store. Its goroutines wind down on the old disk, and the next process gets nextDisk.
func (s *simulation) killStore(node *simulatedStore, reason string, nextDisk *storetest.MemoryDisk) {
	s.tracef("%s of %s", reason, node.name)
	node.process.Store(nil)
	if node.disk = nextDisk; node.kill != nil {
		node.kill()
		node.kill = nil
	}
}

func (s *simulation) injectFault() {
	synctest.Wait()
	if lossy := s.lossyStore; lossy != nil && !s.isCorrupted {
		if process := lossy.process.Load(); process != nil && process.GetStatus().IsCaughtUp {
			s.lossyStore = nil
		}
	}
	node := s.stores[s.random.IntN(len(s.stores))]
	choice := s.random.IntN(12)
	if s.isIsolating && s.random.IntN(4) > 0 {
		node, choice = s.stores[0], 3+s.random.IntN(3)
	}
	mayLoseData := s.lossyStore == nil || s.lossyStore == node
	switch {
	case choice == 0:
		s.killStore(node, "crash", node.disk.Clone())
	case choice == 1:
		s.killStore(node, "power loss", node.disk.CloneAfterPowerLoss(s.random, s.random.Float64()))
	case choice == 2:
		for _, node := range s.stores {
			s.killStore(node, "power loss", node.disk.CloneAfterPowerLoss(s.random, s.random.Float64()))
		}
	case choice <= 4 && mayLoseData:
		s.lossyStore = node
		s.killStore(node, "wipe", storetest.NewMemoryDisk())
	case choice == 5 && mayLoseData:
		s.lossyStore = node
		s.killStore(node, "rollback", node.backup.Clone())
	case choice == 6 && mayLoseData:
		s.tracef("corruption of %s", node.name)
		s.lossyStore, s.isCorrupted = node, true
		node.disk.CorruptFile(s.random)
	case choice == 7:
		s.tracef("full disk of %s", node.name)
		node.disk.SetFull(true)
	case choice == 8:
		node.backup = node.disk.CloneAfterPowerLoss(s.random, 1)
	default:
		clear(s.rates)
	}
}

func (s *simulation) healStore(node *simulatedStore, mayStayFull bool) {
	synctest.Wait()
	if !mayStayFull || s.random.IntN(2) == 0 {
		node.disk.SetFull(false)
	}
	s.startStore(node)
}

// newSimulation returns stores that have not started, and a function that ends them and adds the trace to *err.
func newSimulation(seed int, weakened mutation) (s *simulation, finish func(err *error)) {
	ctx, cancel := context.WithCancel(context.Background())
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	s = &simulation{
		mutation: weakened, ctx: ctx, random: random, rates: map[string]float64{}, isIsolating: seed%4 == 0, isUnfenced: seed%3 != 0,
		failureProbability: []float64{0, 0.005, 0.03}[random.IntN(3)], directSyncSize: []int{1, 150, 1 << 20}[random.IntN(3)],
		tombstoneDelay: []time.Duration{0, 0, 300 * time.Millisecond, 3 * time.Second}[random.IntN(4)],
	}
	if seed >= firstArchivingSeed {
		s.checkpointInterval = []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second}[seed/12%3]
	}
	for _, name := range []string{"A", "B", "C"} {
		s.stores = append(s.stores, &simulatedStore{name: name, disk: storetest.NewMemoryDisk(), backup: storetest.NewMemoryDisk()})
		s.group.Stores = append(s.group.Stores, quorum.Endpoint{Name: name})
	}
	return s, func(err *error) {
		cancel()
		s.waitForTasks()
		if *err != nil {
			*err = fmt.Errorf("%sseed %d: %w", strings.Join(append(s.trace, ""), "\n"), seed, *err)
		}
	}
}

// runSchedule returns the first broken promise. It must run in a bubble.
func runSchedule(seed int, weakened mutation) (err error) {
	s, finish := newSimulation(seed, weakened)
	defer finish(&err)
	random := s.random
	if seed%5 == 0 {
		s.copyStarted, s.tombstoneDelay = make(chan struct{}), 3*time.Second
		s.markCopyStarted = sync.OnceFunc(func() { close(s.copyStarted) })
	}
	for _, node := range s.stores {
		s.startStore(node)
	}
	s.startWorkload()
	checkedCount := 0
	faultInterval := 30 << random.IntN(4)
	for range 200 + random.IntN(800) {
		s.runStep(true)
		hasFault := random.IntN(faultInterval) == 0
		if hasFault {
			s.injectFault()
		}
		if random.IntN(8) == 0 {
			s.healStore(s.stores[random.IntN(len(s.stores))], true)
		}
		if promised := s.getHistory(); hasFault || random.IntN(100) == 0 || promised.changeCount > checkedCount {
			if err := s.checkListings(promised); err != nil {
				return err
			}
			checkedCount = promised.changeCount
		}
	}
	for _, node := range s.stores {
		s.healStore(node, false)
	}
	return s.waitForConvergence()
}

func (s *simulation) waitForTasks() {
	var isDone atomic.Bool
	go func() {
		s.tasks.Wait()
		isDone.Store(true)
	}()
	for !isDone.Load() {
		s.runStep(false)
	}
	time.Sleep(time.Minute) // virtual; ends the backoff of abandoned retries, and downloads that outlive their caller
}

// findViolation runs schedules concurrently until one breaks a promise. A weakened protocol
// breaks others besides errDataLoss, and the search then goes on.
func findViolation(t *testing.T, count int, getSeed func(index int) int, weakened mutation) error {
	isWeakened := weakened.quorumRule != nil || weakened.ignoresSync
	return runSchedules(t, count, func(index int) error {
		if err := runSchedule(getSeed(index), weakened); !isWeakened || errors.Is(err, errDataLoss) {
			return err
		}
		return nil
	})
}

// runSchedules calls run in a bubble for the indexes from 1 to count, until one fails.
func runSchedules(t *testing.T, count int, run func(index int) error) error {
	var nextIndex atomic.Int64
	var violation atomic.Pointer[error]
	t.Run("schedules", func(t *testing.T) {
		for range min(runtime.GOMAXPROCS(0), 4) {
			t.Run("worker", func(t *testing.T) {
				t.Parallel()
				for index := int(nextIndex.Add(1)); index <= count && violation.Load() == nil; index = int(nextIndex.Add(1)) {
					synctest.Test(t, func(*testing.T) {
						if err := run(index); err != nil {
							violation.CompareAndSwap(nil, &err)
						}
					})
				}
			})
		}
	})
	if err := violation.Load(); err != nil {
		return *err
	}
	return nil
}

func getSelectedSeed(index int) int {
	if *simulationSeed >= 0 {
		return *simulationSeed
	}
	return *firstSeed + index - 1
}

func TestSimulation(t *testing.T) {
	requireSuccess(t, findViolation(t, *scheduleCount, getSelectedSeed, mutation{}))
}

func getArchivingSeed(index int) int {
	return getSelectedSeed(index)%firstArchivingSeed + firstArchivingSeed
}

func TestArchiveSimulation(t *testing.T) {
	requireSuccess(t, findViolation(t, *scheduleCount*2/3, getArchivingSeed, mutation{}))
}

func TestSimulationDetectsWeakenedProtocols(t *testing.T) {
	for name, weakened := range map[string]mutation{
		"quorum of one":        {quorumRule: func(first, second storerpc.View) bool { return first.Own != 0 || second.Own != 0 }},
		"fsync skipped":        {ignoresSync: true},
		"incarnations ignored": {quorumRule: func(first, second storerpc.View) bool { return first.Own != 0 && second.Own != 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			err := findViolation(t, 5000, func(index int) int { return 4 * index }, weakened)
			requireError(t, err, errDataLoss)
			t.Log(err)
		})
	}
}
