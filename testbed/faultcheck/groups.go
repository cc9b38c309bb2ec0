package faultcheck

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// This file has the faults of whole groups and sites. Site N has the Nth store of each group. None of them may cost a gap or a refusal.

func applyStep(nodes []*node, action func(*node) error) step {
	return func() error { return applyToNodes(nodes, action) }
}

// waitForFailover outlasts the time in which streams must have moved, however short the other faults are.
func (i *injector) waitForFailover() error {
	sleepUnlessDone(i.ctx, 2*time.Second)
	return i.wait()
}

// listFailoverFaults stops each group in turn. A group that has returned is used again once the agent has probed it.
func listFailoverFaults(i *injector) (faults []fault) {
	for group := range slices.Chunk(i.stores, 3) {
		name := " of the group of " + group[0].name
		kill, freeze, resume := applyStep(group, (*node).kill), applyStep(group, (*node).freeze), applyStep(group, (*node).resume)
		faults = append(faults,
			newFault("kill all stores"+name, kill, i.waitForFailover, i.recoverNodes, i.waitForFailover),
			newFault("freeze all stores"+name, freeze, i.waitForFailover, resume, i.waitForFailover),
			newFault("kill one store and freeze another"+name, group[0].kill, group[1].freeze, i.waitForFailover, group[1].resume,
				i.recoverNodes, i.waitForFailover))
	}
	return faults
}

func listLostSiteFaults(i *injector) (faults []fault) {
	for index := range 3 {
		var site []*node
		for group := range slices.Chunk(i.stores, 3) {
			site = append(site, group[index])
		}
		erase := applyStep(site, func(store *node) error { return i.eraseDisk(store)() })
		faults = append(faults,
			newFault("destroy the site of "+site[0].name, applyStep(site, (*node).kill), erase, i.waitForFailover),
			newFault("cut off the site of "+site[0].name, applyStep(site, (*node).freeze),
				i.waitForFailover, applyStep(site, (*node).resume)))
	}
	return faults
}

// listDrainFaults removes two of three groups, so that most data moves at least once.
func listDrainFaults(i *injector) []fault {
	return []fault{newFault("drain two groups while stores crash",
		i.waitForExpiry, i.drainFirstGroup("group1"), i.waitForExpiry, i.drainFirstGroup("group2"), i.waitForExpiry)}
}

// drainFirstGroup kills the command repeatedly, and a random store each time, before it lets the command finish. It then
// destroys the group.
func (i *injector) drainFirstGroup(name string) step {
	const crashCount = 6
	return func() error {
		command := i.Admin.NewCommand("cluster", "remove-group", name)
		for range crashCount {
			ctx, cancel := context.WithTimeout(i.ctx, time.Duration(i.random.Int64N(int64(i.duration/8))))
			_, _ = command.Run(ctx) // it is killed at the timeout
			cancel()
			if err := runSteps([]step{i.stores[i.random.IntN(len(i.stores))].kill, i.recoverNodes}); err != nil {
				return err
			}
		}
		if _, err := command.RunSuccessfully(i.ctx); err != nil {
			return fmt.Errorf("remove %s: %w", name, err)
		}
		removed := i.stores[:3]
		i.stores = i.stores[3:]
		return applyToNodes(removed, (*node).kill)
	}
}
