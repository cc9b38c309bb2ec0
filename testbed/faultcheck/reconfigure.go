package faultcheck

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise/testbed/driver"
)

// This file has the faults that change a node's configuration, clock or binary.

// listAddGroupFaults adds two groups with the command. Only the administrator's file ever lists them all.
func listAddGroupFaults(i *injector) []fault {
	first, agent := i.stores[0], i.agent
	return []fault{
		newFault("add a group while nodes crash, and wipe an old store", i.waitForExpiry, i.addGroupWithCrashes, i.recoverNodes,
			first.kill, i.eraseDisk(first), agent.kill, i.recoverNodes, i.waitForExpiry),
		newFault("add a group while nodes crash, and restore an earlier disk", first.kill, i.backUpDisk(first), i.recoverNodes, i.addGroupWithCrashes, i.recoverNodes,
			i.killStores, agent.kill, i.restoreDisk(first), i.recoverNodes, i.waitForExpiry),
	}
}

// addGroupWithCrashes kills the command again and again, and a random node each time, before it lets the command finish.
func (i *injector) addGroupWithCrashes() (err error) {
	const crashCount = 8
	arguments := append([]string{"cluster", "add-group", "-o", i.options.Directory}, i.appendStores(3)...)
	// The command writes the homes and then times out, because their stores are not running.
	if result, err := i.Admin.NewCommand(append(arguments, "--timeout", "1ms")...).Run(i.ctx); err != nil || result.ExitStatus != 4 {
		return errors.Join(err, fmt.Errorf("add-group exited with %d, expected 4: %s", result.ExitStatus, result.Stderr))
	}
	for _, store := range i.stores[len(i.stores)-3:] {
		if store.Client, err = i.newClient(store.name); err != nil {
			return err
		}
		if err := errors.Join(i.configureNode(store), store.start()); err != nil {
			return err
		}
	}
	for range crashCount {
		ctx, cancel := context.WithTimeout(i.ctx, time.Duration(i.random.Int64N(int64(i.duration/4))))
		_, _ = i.Admin.NewCommand(arguments...).Run(ctx) // it is killed at the timeout
		cancel()
		victim := i.listNodes()[i.random.IntN(len(i.stores)+1)]
		if err := runSteps([]step{victim.kill, victim.start}); err != nil {
			return err
		}
	}
	_, err = i.Admin.NewCommand(append(arguments, "--timeout", recoveryTimeout.String())...).RunSuccessfully(i.ctx)
	return err
}

// listEditGroupFaults adds a group as release 0.1.0 did, and leaves the files of the old stores and the reader stale.
func listEditGroupFaults(i *injector) []fault {
	return []fault{newFault("add a group by hand", i.waitForExpiry, i.addGroupByHand, i.waitForExpiry, i.waitForExpiry, i.killStores, i.recoverNodes, i.waitForExpiry)}
}

// addGroupByHand gives the new table to the administrator and the new stores, and once those are ready to the agent.
func (i *injector) addGroupByHand() (err error) {
	i.appendStores(3)
	stores := i.stores[len(i.stores)-3:]
	table := fmt.Sprintf("[[groups]]\nname = \"group%d\"\nstores = [\n", len(i.stores)/3)
	for _, store := range stores {
		table += fmt.Sprintf("{name = %q, address = %q},\n", store.name, store.address)
	}
	addTable := func(client driver.Client) error { return appendSettings(client, "%s]", table) }
	if err := addTable(i.Admin); err != nil { // the homes that it issues get its file
		return err
	}
	for _, store := range stores {
		if store.Client, err = i.IssueHome(i.ctx, "store", store.name); err != nil {
			return err
		}
		if err := i.configureNode(store); err != nil {
			return err
		}
	}
	if err := i.recoverNodes(); err != nil {
		return err
	}
	return errors.Join(addTable(i.agent.Client), i.agent.kill(), i.recoverNodes())
}

// listEarlyExpiryFaults makes one store at a time consider every run expired. No clock of this machine may change,
// so the times of a stopped store's files move instead, as they seem to after a jump of its clock.
func listEarlyExpiryFaults(i *injector) (faults []fault) {
	// A store seals a run about 10 s after its end and then proposes its expiry, however short the other faults are.
	waitForProposals := func() error { sleepUnlessDone(i.ctx, 16*time.Second); return i.ctx.Err() }
	const shortRetention, day = "retention = \"1s\"\n", 24 * time.Hour
	for index, store := range i.stores {
		shorten := func() error { return appendSettings(store.Client, "%s", shortRetention) }
		restore := func() error { return deleteSetting(store.Client, shortRetention) }
		shiftTimes := func(offset time.Duration) step {
			return func() error { return shiftFileTimes(store.getDataDirectory(), offset) }
		}
		peer := i.stores[(index+1)%len(i.stores)]
		faults = append(faults,
			newFault("shorten the retention of "+store.name+" and move its clock forward", store.kill, shorten, shiftTimes(-40*day), i.recoverNodes, waitForProposals,
				peer.kill, i.eraseDisk(peer), i.recoverNodes, i.wait, store.kill, restore, shiftTimes(40*day)))
	}
	return faults
}

func deleteSetting(client driver.Client, line string) error {
	path := filepath.Join(client.Home, "reprise.toml")
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(strings.Replace(string(contents), line, "", 1)), 0o600)
}

// shiftFileTimes adds offset to the modification time of every file in directory.
func shiftFileTimes(directory string, offset time.Duration) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		information, err := entry.Info()
		if err != nil {
			return err
		}
		return os.Chtimes(path, time.Time{}, information.ModTime().Add(offset))
	})
}

// listUpgradeFaults follows the documented order, after the old release has stored runs of every kind.
// At the end each group's first store is wiped, so that it copies the old release's data from upgraded peers.
func listUpgradeFaults(i *injector) []fault {
	install := func(name string) step { return func() error { return i.installBinary(name) } }
	steps := []step{i.waitForExpiry, i.waitForExpiry, i.waitForExpiry}
	for _, node := range i.listNodes() {
		steps = append(steps, install(node.name), i.wait, node.kill, i.recoverNodes, i.wait, i.wait)
	}
	steps = append(steps, install("admin"), install("reader"), i.waitForExpiry)
	for group := range slices.Chunk(i.stores, 3) {
		steps = append(steps, group[0].kill, i.eraseDisk(group[0]))
	}
	return []fault{newFault("upgrade every node", steps...)}
}

// installBinary makes the later commands of home name run the new binary.
func (f *Fleet) installBinary(name string) error {
	path := filepath.Join(f.options.Directory, name+".binary")
	if err := os.Symlink(f.options.Binary, path+".new"); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
