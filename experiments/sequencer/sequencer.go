package main

import (
	"context"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/recording"
	"reprise/internal/replay"
	"reprise/internal/replay/worker/placement"
)

// noBarrier is the barrier of a process whose gates are all open. That of 0 holds every event.
const noBarrier = math.MaxUint64

// encodeBarrier names the event at which a process must stop.
func encodeBarrier(access uint64, phase causal.Phase) uint64 { return access<<1 | uint64(phase) }

type sequencer struct {
	mutex         sync.Mutex
	gates         [][]plan.Gate
	enteredCounts []uint32
	waiters       [][]uint32 // by awaited process
	links         []*link    // by process
}

// moveBarrier skips the open gates of a process, and sends it the first closed one.
func (s *sequencer) moveBarrier(process uint32) {
	gates, barrier := s.gates[process], uint64(noBarrier)
	for len(gates) > 0 && s.enteredCounts[gates[0].Process] >= gates[0].EnteredAccess {
		gates = gates[1:]
	}
	if s.gates[process] = gates; len(gates) > 0 {
		s.waiters[gates[0].Process], barrier = append(s.waiters[gates[0].Process], process), encodeBarrier(uint64(gates[0].Access), gates[0].Phase)
	}
	s.links[process].queueMessage(process, barrier)
}

func (s *sequencer) setCounter(process uint32, enteredCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	waiters := s.waiters[process]
	s.enteredCounts[process], s.waiters[process] = uint32(enteredCount), waiters[:0]
	for _, waiter := range waiters { // each adds at most itself to the list again
		if uint64(s.gates[waiter][0].EnteredAccess) <= enteredCount {
			s.moveBarrier(waiter)
		} else {
			s.waiters[process] = append(s.waiters[process], waiter)
		}
	}
}

func buildPlan(ctx context.Context, opened *recording.Recording, pattern string, workerCount int) (*plan.Plan, [][]int, error) {
	cacheDirectory, err := opened.GetCacheDirectory()
	if err != nil {
		return nil, nil, err
	}
	index, err := causal.Open(ctx, opened, causal.Options{CacheDirectory: cacheDirectory, Runs: opened.Runs})
	if err != nil {
		return nil, nil, err
	}
	defer index.Close()
	selected, err := recording.SelectProcesses(opened.ListProcesses(), []string{pattern})
	if err != nil {
		return nil, nil, err
	}
	selected = replay.ExpandSelection(opened.ListProcesses(), selected)
	gatePlan, err := plan.BuildPlan(ctx, index, selected, true)
	return gatePlan, placement.NewSequence(opened.ListProcesses(), selected, index.CountEdgesTo).DivideScripts(workerCount), err
}

func runSequencer(ctx context.Context, opened *recording.Recording, pattern, address string, workerCount int, polls bool) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	gatePlan, shares, err := buildPlan(ctx, opened, pattern, workerCount)
	if err != nil {
		return err
	}
	processCount := len(gatePlan.Gates)
	s := &sequencer{gates: gatePlan.Gates, enteredCounts: make([]uint32, processCount), waiters: make([][]uint32, processCount), links: make([]*link, processCount)}
	links := make([]*link, len(shares))
	for ordinal := range shares {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		if links[ordinal], err = newLink(connection, polls); err != nil {
			return err
		}
	}
	startTime := time.Now()
	for ordinal, share := range shares {
		for _, process := range share {
			s.links[process] = links[ordinal]
			links[ordinal].queueMessage(uint32(process), 0)
		}
		links[ordinal].endStage()
		for _, process := range share {
			s.moveBarrier(uint32(process))
		}
	}
	flushAll := func() {
		for _, current := range links {
			current.flush()
		}
	}
	flushAll()
	var group errgroup.Group
	for _, current := range links {
		group.Go(func() error {
			defer current.endStage()
			return current.receiveStage(s.setCounter, flushAll)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("sequencer: reproduced on %d workers in %.2f s\n", len(shares), time.Since(startTime).Seconds())
	return nil
}
