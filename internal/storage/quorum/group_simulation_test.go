package quorum_test

// This simulation adds two groups to a first one, at the same time and under faults, with the scheduler
// of simulation_test.go. Each start of a store and each client draws its own configuration file, which
// may lack groups, order them differently, or list one that does not exist.

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/membership"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/store"
	"reprise/internal/storage/store/storetest"
	"reprise/internal/storage/storerpc"
)

var groupScheduleCount = flag.Int("group-schedules", 12, "number of schedules in TestGroupSimulation")

// secondGroupMode is the state of the second group until the faults end.
type secondGroupMode int

const (
	secondGroupJoins      secondGroupMode = iota
	secondGroupLacksFirst                 // the files of all its stores list no other group
	secondGroupIsOld                      // its stores run release 0.1.0, and hold data from the start
)

const simulatedGroupCount = 3

var missingGroup = newSimulatedGroup(simulatedGroupCount)

type groupSimulation struct {
	*simulation
	partialCount *atomic.Int64 // see runGroupSchedule
	mode         secondGroupMode
	isHealed     atomic.Bool // the faults have ended, and two stores of the last group have moved
	// These three have an element for each group. See simulation.lossyStore.
	startedGroups [simulatedGroupCount]atomic.Bool
	lossyStores   [simulatedGroupCount]*simulatedStore
	joinedGroups  [simulatedGroupCount]bool
	promises      groupPromises // protected by simulation.mutex
	// agent keeps running with a file that lists only the first group.
	agent *quorum.Client
}

func newSimulatedGroup(index int) quorum.Group {
	group := quorum.Group{Name: fmt.Sprint("group", index+1)}
	for _, letter := range []string{"A", "B", "C"} {
		group.Stores = append(group.Stores, quorum.Endpoint{Name: fmt.Sprint(letter, index+1), Address: "original"})
	}
	return group
}

// getGroup returns a group with the addresses at which its stores listen now.
func (s *groupSimulation) getGroup(index int) quorum.Group {
	group := newSimulatedGroup(index)
	if index == simulatedGroupCount-1 && s.isHealed.Load() {
		group.Stores[0].Address, group.Stores[1].Address = "moved", "moved"
	}
	return group
}

// drawFile returns the required groups and a random subset of the others, in a random order.
// A group that has not started is rare in it, since every listing then fails.
func (s *groupSimulation) drawFile(random *rand.Rand, required ...int) (groups []quorum.Group) {
	for _, index := range random.Perm(simulatedGroupCount) {
		if slices.Contains(required, index) || random.IntN(2) == 0 && (s.startedGroups[index].Load() || random.IntN(16) == 0) {
			group := s.getGroup(index)
			random.Shuffle(quorum.GroupSize, func(i, j int) { group.Stores[i], group.Stores[j] = group.Stores[j], group.Stores[i] })
			groups = append(groups, group)
		}
	}
	return groups
}

func (s *groupSimulation) drawStoreFile(storeIndex int) []quorum.Group {
	groupIndex := storeIndex / quorum.GroupSize
	switch {
	case s.mode == secondGroupIsOld: // the files are the only record of that group
		return s.drawFile(s.random, 0, 1, groupIndex)
	case s.isHealed.Load():
		return s.drawFile(s.random, 0, groupIndex)
	case s.mode == secondGroupLacksFirst && groupIndex == 1, storeIndex%quorum.GroupSize == 0 && s.random.IntN(2) == 0:
		return []quorum.Group{s.getGroup(groupIndex)}
	case s.random.IntN(30) == 0:
		return append(s.drawFile(s.random, 0, groupIndex), missingGroup)
	}
	return s.drawFile(s.random, 0, groupIndex)
}

func (s *groupSimulation) isOldStore(name string) bool {
	return s.mode == secondGroupIsOld && !s.isHealed.Load() && s.getGroup(1).HasStore(name)
}

// versionedConnection adds addresses and release 0.1.0 to a connection of the simulation.
type versionedConnection struct {
	storerpc.Connection
	simulation *groupSimulation
	endpoint   quorum.Endpoint
}

func (c versionedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	switch {
	case !slices.Contains(c.simulation.getGroup(simulatedGroupCount-1).Stores, c.endpoint) && newSimulatedGroup(simulatedGroupCount-1).HasStore(c.endpoint.Name):
		go onResponse(nil, errSimulatedFailure)
	case c.simulation.isOldStore(c.endpoint.Name) && (request.Key.Kind == object.KindGroupList || request.Method == storerpc.MethodListRevocations):
		go onResponse(&storerpc.Response{Code: storerpc.CodeDenied}, nil)
	default:
		c.Connection.Send(request, onResponse)
	}
}

func (s *groupSimulation) newGroupClient(groups []quorum.Group, dialer storerpc.Dialer) *quorum.Client {
	client, err := quorum.NewClient(quorum.Config{Groups: groups, Signer: simulatedSigner{Name: "admin", Role: pki.RoleAdmin}, Dialer: func(endpoint quorum.Endpoint) storerpc.Connection {
		if missingGroup.HasStore(endpoint.Name) {
			return immediateConnection{}
		}
		return versionedConnection{dialer(endpoint), s, endpoint}
	}})
	if err != nil {
		panic(err)
	}
	return client
}

// startGroupStore starts a stopped store of a started group, as 'reprise store' does.
func (s *groupSimulation) startGroupStore(storeIndex int) {
	node, groupIndex := s.stores[storeIndex], storeIndex/quorum.GroupSize
	if node.kill != nil || !s.startedGroups[groupIndex].Load() {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	node.kill = cancel
	s.scheduleSyncs(node)
	options := store.Options{
		Name: node.name, Disk: node.disk, Dialer: s.newDialer(pki.Principal{Name: node.name, Role: pki.RoleStore}),
		Peers:  slices.Delete(s.getGroup(groupIndex).Stores, storeIndex%quorum.GroupSize, storeIndex%quorum.GroupSize+1),
		Signer: simulatedSigner{Name: node.name, Role: pki.RoleStore},
	}
	groups := s.drawStoreFile(storeIndex)
	s.tracef("start %s with %v", node.name, groups)
	if !s.isOldStore(node.name) {
		options.Groups = groups
	}
	client := s.newGroupClient(groups, options.Dialer)
	s.tasks.Go(func() {
		process, err := store.Open(options)
		if err != nil {
			panic(err)
		}
		if ctx.Err() == nil {
			node.process.Store(process)
		}
		s.tasks.Go(func() { membership.RunPasses(ctx, process, client, slog.New(slog.DiscardHandler)) })
		process.Run(ctx)
	})
}

func (s *groupSimulation) injectGroupFault() {
	synctest.Wait()
	storeIndex := s.random.IntN(len(s.stores))
	node, groupIndex := s.stores[storeIndex], storeIndex/quorum.GroupSize
	if lossy := s.lossyStores[groupIndex]; lossy != nil {
		if process := lossy.process.Load(); process != nil && process.GetStatus().IsCaughtUp {
			s.lossyStores[groupIndex] = nil
		}
	}
	mayLoseData := s.lossyStores[groupIndex] == nil || s.lossyStores[groupIndex] == node
	switch choice := s.random.IntN(8); {
	case choice == 0:
		s.killStore(node, "crash", node.disk.Clone())
	case choice == 1:
		for _, node := range s.stores[groupIndex*quorum.GroupSize:][:quorum.GroupSize] {
			s.killStore(node, "power loss", node.disk.CloneAfterPowerLoss(s.random, s.random.Float64()))
		}
	case choice <= 3 && mayLoseData:
		s.lossyStores[groupIndex] = node
		s.killStore(node, "wipe", storetest.NewMemoryDisk())
	case choice == 4 && mayLoseData:
		s.lossyStores[groupIndex] = node
		s.killStore(node, "rollback", node.backup.Clone())
	case choice == 5:
		node.backup = node.disk.CloneAfterPowerLoss(s.random, 1)
	default:
		clear(s.rates)
	}
}

// runPhase runs steps with or without delays, losses and faults, and checks the promises now and then.
func (s *groupSimulation) runPhase(areFaultsEnabled bool) error {
	for range 100 + s.random.IntN(500) {
		s.runStep(areFaultsEnabled)
		if areFaultsEnabled && s.random.IntN(100) == 0 {
			s.injectGroupFault()
		}
		if s.random.IntN(10) == 0 {
			synctest.Wait()
			s.startGroupStore(s.random.IntN(len(s.stores)))
		}
		if err := s.checkJoinOrder(); err != nil {
			return err
		}
		if s.random.IntN(40) == 0 {
			if err := s.checkStaleClient(); err != nil {
				return err
			}
		}
	}
	return nil
}

// runGroupSchedule returns the first broken promise. It must run in a bubble.
// If partialCount is not nil, the clients allow absent groups, and it counts the runs that they list without one.
func runGroupSchedule(seed int, partialCount *atomic.Int64) (err error) {
	ctx, cancel := context.WithCancel(context.Background())
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	s := &groupSimulation{
		simulation: &simulation{ctx: ctx, random: random, rates: map[string]float64{}, failureProbability: []float64{0, 0.005, 0.03}[random.IntN(3)]},
		mode:       []secondGroupMode{secondGroupJoins, secondGroupJoins, secondGroupLacksFirst, secondGroupIsOld}[seed%4],

		partialCount: partialCount,
	}
	for index := range simulatedGroupCount {
		for _, endpoint := range newSimulatedGroup(index).Stores {
			s.stores = append(s.stores, &simulatedStore{name: endpoint.Name, disk: storetest.NewMemoryDisk(), backup: storetest.NewMemoryDisk()})
		}
	}
	defer func() {
		cancel()
		s.waitForTasks()
		if err != nil {
			err = fmt.Errorf("%sseed %d: %w", strings.Join(append(s.trace, ""), "\n"), seed, err)
		}
	}()
	const phaseCount = 24
	startPhases := [simulatedGroupCount]int{0, 1 + random.IntN(phaseCount/2), 1 + random.IntN(phaseCount/2)}
	if s.mode == secondGroupIsOld {
		startPhases[1] = 0
	}
	for phase := range phaseCount {
		for index, startPhase := range startPhases {
			s.startedGroups[index].Store(phase >= startPhase)
		}
		if phase == 0 {
			s.startGroupWorkload()
		}
		if err := s.runPhase(phase > 0 && random.IntN(2) == 0); err != nil {
			return err
		}
	}
	return s.healAndConverge()
}

// healAndConverge upgrades every store, corrects its file, and moves two.
func (s *groupSimulation) healAndConverge() (err error) {
	synctest.Wait()
	s.isHealed.Store(true)
	for index, node := range s.stores {
		s.killStore(node, "restart", node.disk.Clone())
		s.startGroupStore(index)
	}
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); {
		if err := s.runPhase(false); err != nil {
			return err
		}
		if err = s.checkGroupConvergence(); err == nil {
			return nil
		}
	}
	return errors.Join(errors.New("no convergence without faults"), err)
}

func TestGroupSimulation(t *testing.T) {
	t.Parallel()
	const workerCount = 4
	for worker := range workerCount {
		t.Run("worker", func(workerTest *testing.T) {
			workerTest.Parallel()
			for index := worker; index < *groupScheduleCount && !t.Failed(); index += workerCount {
				seed := *firstSeed + index
				if *simulationSeed >= 0 {
					seed = *simulationSeed
				}
				synctest.Test(workerTest, func(t *testing.T) { requireSuccess(t, runGroupSchedule(seed, nil)) })
			}
		})
	}
}
