package faultcheck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/testbed/driver"
)

const (
	// minIndexedRunCount is the number of runs from which stores answer a filtered ls from their index.
	minIndexedRunCount = 2000
	inventoryRunCount  = 2200
	shardCount         = 16
	// archivedPayloadCount runs have a payload that must leave the bundles after rm.
	archivedPayloadCount = 4
)

// inventory is many failed runs, of which some come and go during the faults. Each filtered ls is compared with the confirmed commands.
type inventory struct {
	*removalLoad
	lister driver.Client

	// Only one goroutine at a time uses the remaining fields, once fill has returned.
	fates           [shardCount]map[string]fate
	nextIndex       int
	payloadMarkers  map[string][]byte
	listingCount    int
	listingFailures []string
}

func getShardLabel(shard int) string { return fmt.Sprint("shard=", shard) }

func getShardPrefix(shard int) string { return fmt.Sprintf("inventory-%02d-", shard) }

// recordRun returns fateKept once the stores have confirmed all of the run.
func (v *inventory) recordRun(ctx context.Context, index int, needsSeal bool) (run string, result fate) {
	run = fmt.Sprint(getShardPrefix(index%shardCount), index)
	recorded, err := v.GetHost().NewCommand("record", "--required", "--run", run, "--name", "script", "--label", getShardLabel(index%shardCount),
		"--", "sh", "-c", "echo $0; exit 1", run).Run(ctx)
	if err != nil || recorded.ExitStatus != 1 {
		return run, fateUnknown
	}
	if needsSeal {
		if recording, err := v.Admin.Seal(ctx, run); err != nil || recording.GapCount > 0 {
			return run, fateUnknown
		}
	}
	return run, fateKept
}

// fill records the first runs, and returns when they are saved.
func (v *inventory) fill(ctx context.Context) error {
	v.payloadMarkers = map[string][]byte{}
	for index := range archivedPayloadCount {
		run, marker := fmt.Sprint("archived-payload", index), newMarker()
		if err := v.recordPayload(ctx, run, readPayload, marker, smallPayloadSize, smallPayloadSize); err != nil {
			return err
		}
		v.payloadMarkers[run] = marker
	}
	for shard := range v.fates {
		v.fates[shard] = map[string]fate{}
	}
	var mutex sync.Mutex
	var records errgroup.Group
	records.SetLimit(8)
	for ; v.nextIndex < inventoryRunCount; v.nextIndex++ {
		index := v.nextIndex
		records.Go(func() error {
			run, result := v.recordRun(ctx, index, false)
			mutex.Lock()
			defer mutex.Unlock()
			v.fates[index%shardCount][run] = result
			return ctx.Err()
		})
	}
	return errors.Join(records.Wait(), v.WaitUntilSaved(ctx))
}

// measureFiles returns the total size of the files in a subdirectory of a store's data directory.
func measureFiles(store *node, directory string) (size int64) {
	entries, _ := os.ReadDir(filepath.Join(store.getDataDirectory(), store.name, directory)) // it may not exist yet
	for _, entry := range entries {
		if information, err := entry.Info(); err == nil {
			size += information.Size()
		}
	}
	return size
}

func (f *Fleet) waitUntilConverted(ctx context.Context) error {
	return waitUntilSuccess(ctx, func(context.Context) error {
		return applyToNodes(f.stores, func(store *node) error {
			if measureFiles(store, "bundles") == 0 || measureFiles(store, "runs/index") == 0 {
				return fmt.Errorf("%s has no bundle, or no index of the runs", store.name)
			}
			return nil
		})
	})
}

// runUntilDone adds a run, removes one and lists their shard, again and again until runContext ends.
func (v *inventory) runUntilDone(ctx, runContext context.Context, seed uint64) {
	for random := rand.New(rand.NewPCG(seed, 0)); sleepUnlessDone(runContext, smallRunInterval); v.nextIndex++ {
		shard := v.nextIndex % shardCount
		fates := v.fates[shard]
		runs := slices.Sorted(maps.Keys(fates))
		if victim := runs[random.IntN(len(runs))]; fates[victim] == fateKept {
			fates[victim] = fateUnknown
			if _, err := v.Admin.NewCommand("rm", victim).RunSuccessfully(ctx); err == nil {
				fates[victim] = fateRemoved
			}
		}
		run, result := v.recordRun(ctx, v.nextIndex, true)
		fates[run] = result
		_ = v.checkListing(ctx, shard, random.IntN(2) == 0) // a fault may make ls fail
	}
}

// checkListing notes each run that ls wrongly shows or omits. It returns an error if ls fails or warns.
func (v *inventory) checkListing(ctx context.Context, shard int, isByLabel bool) error {
	arguments := []string{"ls", "--json", "--runs", getShardPrefix(shard) + "*"}
	if isByLabel {
		arguments = []string{"ls", "--json", "--label", getShardLabel(shard)}
	}
	result, err := v.lister.NewCommand(arguments...).RunSuccessfully(ctx)
	if err != nil || result.Stderr != "" {
		return errors.Join(err, fmt.Errorf("%q printed %q", arguments, result.Stderr))
	}
	listed, err := driver.DecodeLines[listedRun](result.Stdout)
	if err != nil {
		return err
	}
	v.listingCount++
	for run, expected := range v.fates[shard] {
		if isListed := slices.Contains(listed, listedRun{run}); expected != fateUnknown && isListed != (expected == fateKept) {
			v.listingFailures = append(v.listingFailures, fmt.Sprintf("%s %q: run %s: listed is %t, expected it to be %s",
				time.Now().Format(time.RFC3339Nano), arguments, run, isListed, expected))
		}
	}
	return nil
}

// checkRuns lists each shard once more, and reads all its runs from each store.
func (v *inventory) checkRuns(ctx context.Context, verdict *Verdict) error {
	faultListingCount := v.listingCount
	for shard := range shardCount {
		if err := errors.Join(v.checkListing(ctx, shard, true), v.checkListing(ctx, shard, false)); err != nil {
			return err
		}
	}
	for _, failure := range v.listingFailures {
		verdict.addViolation(Listing, "%s", failure)
	}
	for _, arguments := range [][]string{{"seal", "whole-inventory", "--runs", "inventory-*"}, {"verify", "whole-inventory"}} {
		if _, err := v.Admin.NewCommand(arguments...).RunSuccessfully(ctx); err != nil {
			verdict.addViolation(Durability, "%v", err)
		}
	}
	counts := map[fate]int{}
	for _, fates := range v.fates {
		for _, result := range fates {
			counts[result]++
		}
	}
	if counts[fateKept] < minIndexedRunCount {
		verdict.addViolation(Listing, "%d runs are confirmed, expected at least %d", counts[fateKept], minIndexedRunCount)
	}
	verdict.setEvidence(Listing, "runs %v, %d listings during the faults", counts, faultListingCount)
	return nil
}

// listArchiveFaults reaches the code that small stores and short runs never use. Each fault fails if it has not.
func listArchiveFaults(i *injector) []fault {
	first, second, third := i.stores[0], i.stores[1], i.stores[2]
	killAllWhileArchiving := func() error {
		var kills errgroup.Group
		for _, store := range i.stores {
			kills.Go(func() error { return runSteps([]step{i.waitForArchiving(store), store.kill}) })
		}
		return kills.Wait()
	}
	removePayloads := func() (err error) {
		for run, marker := range i.inventory.payloadMarkers {
			err = errors.Join(err, i.removals.waitUntilStored(i.ctx, run, marker), i.removals.removeRun(i.ctx, run, marker))
		}
		return err
	}
	faults := []fault{
		newFault("kill each store as it archives", killAllWhileArchiving, i.wait),
		newFault("wipe "+first.name+" and kill it as it archives", first.kill, i.eraseDisk(first), first.start, i.waitForArchiving(first), first.kill),
		newFault("roll back "+second.name+" across archiving and rm", second.kill, i.backUpDisk(second), i.recoverNodes, removePayloads,
			i.waitForArchiving(second), i.waitForExpiry, second.kill, i.restoreDisk(second)),
		newFault("corrupt stopped "+third.name, third.kill, i.corruptDisk(third)),
		newFault("kill every node", i.agent.kill, i.killStores, i.wait),
	}
	for index := range faults {
		faults[index].steps = append([]step{i.waitUntilAllPathsUsed}, faults[index].steps...)
	}
	return faults
}

// listUpgradeArchiveFaults upgrades the clients first, and kills each store again and again while it converts the old release's files.
func listUpgradeArchiveFaults(i *injector) []fault {
	install := func(name string) step { return func() error { return i.installBinary(name) } }
	steps := []step{i.waitForExpiry, install("admin"), install("reader"), install("lister"), i.waitForExpiry}
	for _, store := range i.stores {
		steps = append(steps, install(store.name), store.kill, store.start, i.waitForArchiving(store), store.kill,
			store.start, i.waitBriefly, store.kill, store.start, i.wait, store.kill, i.recoverNodes, i.wait)
	}
	steps = append(steps, install(i.agent.name), i.agent.kill, i.recoverNodes, i.waitUntilAllPathsUsed, i.stores[0].kill, i.eraseDisk(i.stores[0]))
	return []fault{newFault("upgrade every node, with crashes", steps...)}
}

// waitForArchiving returns as soon as the store's bundles have grown, which is before it has committed their index.
func (i *injector) waitForArchiving(store *node) step {
	return func() error {
		ctx, cancel := context.WithTimeout(i.ctx, recoveryTimeout)
		defer cancel()
		for previousSize := measureFiles(store, "bundles"); sleepUnlessDone(ctx, time.Millisecond); {
			size := measureFiles(store, "bundles")
			if size > previousSize {
				return nil
			}
			previousSize = size
		}
		return fmt.Errorf("%s has archived nothing within %v", store.name, recoveryTimeout)
	}
}

// waitUntilAllPathsUsed waits until the running agent has chained a segment, a running store has answered a search, and a follower has saved a window.
func (i *injector) waitUntilAllPathsUsed() error {
	isPositive := func(name string) func(string) bool {
		return func(metrics string) bool {
			return strings.Contains(metrics, "\n"+name+" ") && !strings.Contains(metrics, "\n"+name+" 0\n")
		}
	}
	err := errors.Join(i.waitUntilConverted(i.ctx), i.agent.waitUntil(i.ctx, "/metrics", isPositive("reprise_agent_chained_segments_total")))
	if err != nil {
		return err
	}
	return waitUntilSuccess(i.ctx, func(ctx context.Context) error {
		var hasSearched bool
		for _, store := range i.stores {
			err := store.waitUntil(ctx, "/metrics", func(metrics string) bool {
				hasSearched = hasSearched || isPositive("reprise_store_searches_total")(metrics)
				return true
			})
			if err != nil {
				return err
			}
		}
		if !hasSearched {
			return errors.New("no store has answered a search")
		}
		return i.removals.waitUntilStored(ctx, runName+"'s follower", []byte("window1/"))
	})
}
