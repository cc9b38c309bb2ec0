package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

const revokedSerial = "1234"

// runPromise is what the clients of one run have been told.
type runPromise struct {
	streamNames []string
	hasBlob     bool
	isMarked    bool
	isPinned    bool
	// isDue lets the expirer remove the run, unless it is pinned or marked, or has a stream named "failing".
	isDue bool
	// mayBeRemoved is set while a pin races an expiry, and from the start of a removal.
	mayBeRemoved bool
	isRemoved    bool
}

type groupPromises struct {
	runs         map[string]runPromise
	runningCount int
	isRevoked    bool
	violation    error // that a client of the workload has found
}

func (s *groupSimulation) updatePromises(update func(*groupPromises)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.promises)
}

func (s *groupSimulation) getPromises() (promised groupPromises) {
	s.updatePromises(func(current *groupPromises) {
		promised = *current
		promised.runs = maps.Clone(current.runs)
	})
	return promised
}

// groupActor makes each attempt of an operation with a new client and another file.
type groupActor struct {
	*groupSimulation
	name   string
	random *rand.Rand
}

func (a groupActor) newActor() actor {
	dialer := a.newDialer(pki.Principal{Name: a.name, Role: pki.RoleAdmin})
	client := a.newGroupClient(a.drawFile(a.random, 0), dialer)
	if a.partialCount != nil {
		client = client.AllowAbsentGroups()
	}
	return actor{simulation: a.simulation, random: a.random, client: client}
}

func (a groupActor) retryWithNewFile(operation func(*quorum.Client) error, finalErrors ...error) bool {
	return a.newActor().retry(func() error { return operation(a.newActor().client) }, finalErrors...)
}

func (a groupActor) promiseRun(update func(*runPromise)) {
	a.updatePromises(func(promised *groupPromises) {
		run := promised.runs[a.name]
		update(&run)
		promised.runs[a.name] = run
	})
}

func (s *groupSimulation) startGroupWorkload() {
	s.promises.runs = map[string]runPromise{}
	s.agent = s.newGroupClient([]quorum.Group{s.getGroup(0)},
		s.newDialer(pki.Principal{Name: "agent", Role: pki.RoleAgent}))
	startActor := func(name string, run func(groupActor)) {
		started := groupActor{s, name, rand.New(rand.NewPCG(s.random.Uint64(), 0))}
		s.updatePromises(func(promised *groupPromises) { promised.runningCount++ })
		s.tasks.Go(func() {
			run(started)
			s.updatePromises(func(promised *groupPromises) { promised.runningCount-- })
		})
	}
	for index, finishRun := range slices.Repeat([]func(groupActor){groupActor.failRun, groupActor.markRun, groupActor.pinRun, groupActor.removeRun}, 2) {
		startActor(fmt.Sprint("run", index), func(a groupActor) { a.recordRun(finishRun) })
	}
	startActor("revoker", groupActor.revokeSerial)
	startActor("adder", groupActor.addGroups)
	startActor("expirer", groupActor.expireRuns)
	s.tasks.Go(s.probeStores)
}

// probeStores is the agent's clock probe, from which it learns of groups.
func (s *groupSimulation) probeStores() {
	for ; s.ctx.Err() == nil; time.Sleep(time.Second) {
		for _, endpoint := range s.getGroup(0).Stores {
			_, _ = s.agent.GetStatus(s.ctx, endpoint.Name)
		}
	}
}

// addGroups is 'cluster add-group', which dies when its list has reached one store.
func (a groupActor) addGroups() {
	for ; a.ctx.Err() == nil && !a.isHealed.Load(); time.Sleep(time.Second) {
		list, isReplicated, err := a.newActor().client.FetchGroupList(a.ctx)
		if err == nil && !isReplicated && len(list.Groups) > 1 {
			data, stores := list.Encode(), list.Groups[a.random.IntN(len(list.Groups))].Stores
			entry, _ := object.EncodeEntry(object.Position{}, object.Entry{Data: data, IsFinal: true})
			if endpoint := stores[a.random.IntN(len(stores))]; !a.isOldStore(endpoint.Name) {
				connection := a.newDialer(pki.Principal{Name: a.name, Role: pki.RoleAdmin})(endpoint)
				_, _ = storerpc.Call(a.ctx, connection, &storerpc.Request{Method: storerpc.MethodAppend, Key: storerpc.GetGroupListKey(data), Payload: [][]byte{entry}})
			}
		}
	}
}

func (a groupActor) revokeSerial() {
	isRevoked := a.retryWithNewFile(func(client *quorum.Client) error { return client.Revoke(a.ctx, revokedSerial) })
	a.updatePromises(func(promised *groupPromises) { promised.isRevoked = isRevoked })
}

// saveScript gives each attempt a new stream, as an agent does.
func (a groupActor) saveScript(prefix string) bool {
	time.Sleep(time.Duration(a.random.IntN(3000)) * time.Millisecond)
	return a.retryWithNewFile(func(client *quorum.Client) error {
		name := fmt.Sprint(prefix, a.random.Uint32())
		writer, _ := client.OpenUniqueStream(a.name, name)
		defer writer.Close()
		_, _ = writer.Append(simulatedSegments[0]) // WaitUntilSaved reports an error
		ctx, cancel := context.WithTimeout(a.ctx, 2*time.Second)
		defer cancel()
		err := writer.WaitUntilSaved(ctx, 1)
		if err == nil {
			a.promiseRun(func(run *runPromise) { run.streamNames = append(slices.Clip(run.streamNames), name) })
		}
		return err
	})
}

func (a groupActor) recordRun(finishRun func(groupActor)) {
	if a.saveScript("passing") && a.retryWithNewFile(func(client *quorum.Client) error {
		return client.SaveBlobs(a.ctx, a.name, "owner", []quorum.Blob{newBlob([]byte(a.name))})
	}) {
		a.promiseRun(func(run *runPromise) { run.hasBlob = true })
		time.Sleep(time.Duration(a.random.IntN(3000)) * time.Millisecond)
		finishRun(a)
	}
}

func (a groupActor) failRun() {
	isSaved := a.saveScript("failing")
	a.promiseRun(func(run *runPromise) { run.isDue = isSaved })
}

func (a groupActor) markRun() {
	isSaved := a.retryWithNewFile(func(client *quorum.Client) error {
		return client.PutRecord(a.ctx, a.name, "mark", nil)
	})
	a.promiseRun(func(run *runPromise) { run.isMarked, run.isDue = isSaved, isSaved })
}

func (a groupActor) pinRun() {
	isRacing := a.random.IntN(2) == 0
	a.promiseRun(func(run *runPromise) { run.isDue, run.mayBeRemoved = isRacing, isRacing })
	if a.retryWithNewFile(func(client *quorum.Client) error { return client.Pin(a.ctx, a.name) },
		quorum.ErrExpiring, quorum.ErrNotFound) {
		a.promiseRun(func(run *runPromise) { run.isPinned, run.isDue, run.mayBeRemoved = true, true, false })
	}
}

func (a groupActor) removeRun() {
	if a.saveScript("passing") {
		a.promiseRun(func(run *runPromise) { run.mayBeRemoved = true })
		isRemoved := a.retryWithNewFile(func(client *quorum.Client) error { return client.Remove(a.ctx, a.name) },
			quorum.ErrNotFound)
		a.promiseRun(func(run *runPromise) { run.isRemoved = isRemoved })
	}
}

// expireRuns is the maintenance of a store. It also checks its listings, which overlap the other clients' operations.
func (a groupActor) expireRuns() {
	for ; a.ctx.Err() == nil && !a.isHealed.Load(); time.Sleep(500 * time.Millisecond) {
		promised, client := a.getPromises(), a.newActor().client
		runs, isVerified, err := client.ListRuns(a.ctx)
		if a.checkPartialListing(client, runs, isVerified); err != nil || !isVerified {
			continue
		}
		if err := checkGroupListing(runs, promised, a.getPromises()); err != nil {
			a.updatePromises(func(promised *groupPromises) { promised.violation = err })
		}
		for _, run := range runs {
			hasFailed := slices.ContainsFunc(run.Streams, func(stream quorum.Object) bool { return strings.HasPrefix(stream.Name, "failing") })
			if promised.runs[run.Name].isDue && !hasFailed && len(run.Records) == 0 {
				_ = client.ExpireRun(a.ctx, run)
			}
		}
	}
}

// checkGroupListing holds a verified listing against the promises before and after it.
func checkGroupListing(runs []*quorum.Run, before, after groupPromises) error {
	for name, promised := range before.runs {
		run := &quorum.Run{}
		if index := slices.IndexFunc(runs, func(run *quorum.Run) bool { return run.Name == name }); index >= 0 {
			run = runs[index]
		}
		isKept := !promised.mayBeRemoved && !after.runs[name].mayBeRemoved
		for _, streamName := range promised.streamNames {
			isListed := slices.ContainsFunc(run.Streams, func(stream quorum.Object) bool { return stream.Name == streamName })
			if isKept && !isListed {
				return fmt.Errorf("%w: run %s lacks stream %s", errDataLoss, name, streamName)
			} else if promised.isRemoved && isListed {
				return fmt.Errorf("removed run %s has stream %s", name, streamName)
			}
		}
		if promised.isPinned && !run.IsPinned || promised.isMarked && len(run.Records) == 0 {
			return fmt.Errorf("%w: run %s lacks its pin or mark", errDataLoss, name)
		}
	}
	return nil
}

// newStaleChecker returns a client that reaches every store at once, except the excluded one.
func (s *groupSimulation) newStaleChecker(groupIndex int, excluded *simulatedStore) *quorum.Client {
	return s.newGroupClient([]quorum.Group{s.getGroup(groupIndex)}, func(endpoint quorum.Endpoint) storerpc.Connection {
		if target := s.findStore(endpoint.Name); target != excluded {
			return immediateConnection{target}
		}
		return immediateConnection{}
	})
}

// checkStaleClient requires that a client whose file lists one group fails or finds everything.
func (s *groupSimulation) checkStaleClient() error {
	synctest.Wait()
	promised, excluded, groupIndex := s.getPromises(), s.stores[s.random.IntN(len(s.stores))], s.random.IntN(simulatedGroupCount)
	if process := s.stores[groupIndex*quorum.GroupSize].process.Load(); process == nil || !process.HasRuns() || s.mode == secondGroupIsOld {
		groupIndex = 0 // a group that is not in use, or is old, need not know the others
	}
	if runs, isVerified, err := s.newStaleChecker(groupIndex, excluded).ListRuns(s.ctx); err == nil && isVerified {
		if err := checkGroupListing(runs, promised, s.getPromises()); err != nil {
			return fmt.Errorf("file with group%d: %w", groupIndex+1, err)
		}
	}
	for name, run := range promised.runs {
		err := s.newStaleChecker(groupIndex, excluded).ReadBlob(s.ctx, newBlob([]byte(name)).Hash, io.Discard)
		if run.hasBlob && !run.mayBeRemoved && !s.getPromises().runs[name].mayBeRemoved && errors.Is(err, quorum.ErrNotFound) {
			return fmt.Errorf("%w: the blob of run %s is reported absent", errDataLoss, name)
		}
	}
	return promised.violation
}

// checkJoinOrder requires that no new group holds data or is active while a quorum of the first group could hide it.
func (s *groupSimulation) checkJoinOrder() error {
	synctest.Wait()
	for storeIndex, node := range s.stores[quorum.GroupSize:] {
		groupIndex, process := 1+storeIndex/quorum.GroupSize, node.process.Load()
		if process == nil || s.joinedGroups[groupIndex] || s.mode == secondGroupIsOld && groupIndex == 1 {
			continue
		}
		group := s.getGroup(groupIndex)
		if s.joinedGroups[groupIndex] = process.HasRuns() || process.GetStatus().SavedGroups.FindGroup(group).IsActive; !s.joinedGroups[groupIndex] {
			continue
		}
		lackingCount := 0
		for _, witness := range s.stores[:quorum.GroupSize] {
			if process := witness.process.Load(); process != nil {
				if status := process.GetStatus(); status.IsCaughtUp && status.SavedGroups.FindGroup(group).Revision == 0 {
					lackingCount++
				}
			}
		}
		if lackingCount > 1 {
			return fmt.Errorf("store %s is in use before the first group has saved its group", node.name)
		}
	}
	return nil
}

// checkGroupConvergence returns nil once every node uses all groups at their present addresses.
func (s *groupSimulation) checkGroupConvergence() error {
	synctest.Wait()
	promised := s.getPromises()
	if promised.runningCount > 0 {
		return fmt.Errorf("%d clients are still running", promised.runningCount)
	}
	for _, node := range s.stores {
		status, err := s.callStore(node, &storerpc.Request{Method: storerpc.MethodGetStatus})
		if err != nil {
			return err
		}
		report, _ := storerpc.DecodeGroupReport(status.Payload)
		if saved := report.SavedGroups.Groups; len(saved) != simulatedGroupCount || slices.ContainsFunc(saved, func(group quorum.Group) bool { return !group.IsActive }) {
			return fmt.Errorf("store %s has saved the groups %v", node.name, saved)
		}
		if _, err := s.callStore(node, &storerpc.Request{Method: storerpc.MethodFindRevocation, Key: object.Key{Name: revokedSerial}}); err != nil {
			return fmt.Errorf("store %s lacks the revocation: %w", node.name, err)
		}
	}
	if actual := s.agent.GetStoreNames(); len(actual) != len(s.stores) {
		return fmt.Errorf("the agent writes to %v", actual)
	}
	for _, group := range s.agent.GetGroups() {
		if expected := s.getGroup(simulatedGroupCount - 1); group.IsSameGroup(expected) && slices.ContainsFunc(group.Stores, func(store quorum.Endpoint) bool { return !slices.Contains(expected.Stores, store) }) {
			return fmt.Errorf("the agent has the addresses %v, expected %v", group.Stores, expected.Stores)
		}
	}
	if _, isVerified, err := s.newStaleChecker(0, nil).ListRuns(s.ctx); err != nil || !isVerified {
		return errors.Join(errors.New("a stale client gets no verified listing"), err)
	}
	return s.checkRemovedStreams(promised)
}

// checkRemovedStreams requires that an agent with a stale file discards the spool files of a removed run.
func (s *groupSimulation) checkRemovedStreams(promised groupPromises) error {
	for name, run := range promised.runs {
		for _, streamName := range run.streamNames {
			if !run.isRemoved {
				break
			}
			if isRemoved, err := s.newStaleChecker(0, nil).IsStreamRemoved(s.ctx, name, streamName); !isRemoved {
				return errors.Join(fmt.Errorf("stream %s of run %s is not reported as removed", streamName, name), err)
			}
		}
	}
	return nil
}

func (s *groupSimulation) callStore(node *simulatedStore, request *storerpc.Request) (*storerpc.Response, error) {
	return storerpc.Call(s.ctx, immediateConnection{node}, request)
}
