package faultcheck

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Scenario is a set of faults and what they may cost. All nodes recover between two faults.
type Scenario struct {
	Name        string
	Expectation Expectation
	NeedsRoot   bool
	IsUpgrade   bool // the fleet starts with Trial.OldBinary

	agentSettings                string
	extraGroupCount, workerCount int
	smallRuns                    *SmallRuns // nil leaves out the retention verdict
	hasInventory                 bool
	listFaults                   func(*injector) []fault
}

type step = func() error

type fault struct {
	description string
	steps       []step
}

func newFault(description string, steps ...step) fault { return fault{description, steps} }

func permitGaps(kinds ...string) Expectation { return Expectation{PermittedGaps: kinds} }

var expiringRuns = &SmallRuns{IsExpiring: true, hasNeighbors: true}

// lostTail is what a destroyed host may lose. Trial.Run adds the outage that has preceded that.
var lostTail = Expectation{LostHosts: map[string]time.Duration{localHost: 250 * time.Millisecond}, isSavedInOrder: true}

// Scenarios are the faults that one machine can inject.
var Scenarios = []Scenario{
	{Name: "store", listFaults: listStoreFaults},
	{Name: "full-store", NeedsRoot: true, listFaults: listFullStoreFaults},
	{Name: "outage", listFaults: listOutageFaults},
	{Name: "agent", Expectation: permitGaps(gapRefused), listFaults: listAgentFaults},
	{Name: "overlapping", Expectation: permitGaps(gapRefused), listFaults: listOverlappingFaults},
	{Name: "full-disks", Expectation: permitGaps(gapRefused), NeedsRoot: true, listFaults: listFullDiskFaults},
	{Name: "overflow", Expectation: permitGaps(gapRefused, gapOverflow), agentSettings: `ring_quota = "1MiB"`, listFaults: listOverflowFaults},
	{Name: "full-rings", Expectation: permitGaps(gapRefused, gapOverflow), NeedsRoot: true, listFaults: listFullRingFaults},
	{Name: "lost-spool", Expectation: permitGaps(gapRefused, gapDataLoss, gapLostTail), listFaults: listLostSpoolFaults},
	{Name: "lost-host", Expectation: lostTail, listFaults: listLostHostFaults},
	{Name: "lost-host-in-outage", Expectation: lostTail, listFaults: listLostHostInOutageFaults},
	{Name: "two-groups", Expectation: permitGaps(gapRefused), extraGroupCount: 1, workerCount: 3, listFaults: listTwoGroupFaults},
	{Name: "retention", Expectation: permitGaps(gapRefused), smallRuns: expiringRuns, listFaults: listRetentionFaults},
	{Name: "add-group", Expectation: permitGaps(gapRefused), smallRuns: expiringRuns, listFaults: listAddGroupFaults},
	{Name: "edit-groups", Expectation: permitGaps(gapRefused), smallRuns: expiringRuns, listFaults: listEditGroupFaults},
	{Name: "early-expiry", smallRuns: &SmallRuns{}, listFaults: listEarlyExpiryFaults},
	{Name: "removal", listFaults: listRemovalFaults},
	{Name: "archive", Expectation: permitGaps(gapRefused), smallRuns: expiringRuns, hasInventory: true, listFaults: listArchiveFaults},
	{Name: "upgrade", Expectation: permitGaps(gapRefused), IsUpgrade: true, smallRuns: &SmallRuns{}, listFaults: listUpgradeFaults},
	{Name: "upgrade-expiring", Expectation: permitGaps(gapRefused), IsUpgrade: true, extraGroupCount: 1, smallRuns: &SmallRuns{IsExpiring: true}, listFaults: listUpgradeFaults},
	{Name: "upgrade-archive", Expectation: permitGaps(gapRefused), IsUpgrade: true, smallRuns: &SmallRuns{}, hasInventory: true, listFaults: listUpgradeArchiveFaults},
}

func listStoreFaults(i *injector) (faults []fault) {
	for _, store := range i.stores {
		faults = append(faults,
			newFault("kill "+store.name, store.kill, i.wait),
			newFault("freeze "+store.name, store.freeze, i.wait, store.resume),
			newFault("wipe "+store.name, store.kill, i.eraseDisk(store)),
			newFault("roll back "+store.name, store.kill, i.backUpDisk(store), i.recoverNodes, i.wait, store.kill, i.restoreDisk(store)),
			newFault("corrupt stopped "+store.name, store.kill, i.corruptDisk(store)),
			newFault("corrupt running "+store.name, i.corruptDisk(store), i.wait))
	}
	return faults
}

func listFullStoreFaults(i *injector) (faults []fault) {
	for _, store := range i.stores {
		faults = append(faults,
			newFault("fill "+store.name, fillDisks(store), i.wait, freeDisks(store)),
			newFault("restart full "+store.name, fillDisks(store), i.wait, store.kill, store.start, i.wait, freeDisks(store)))
	}
	return faults
}

func listOutageFaults(i *injector) []fault {
	first, second, third := i.stores[0], i.stores[1], i.stores[2]
	return []fault{
		newFault("kill all stores", i.killStores, i.wait),
		newFault("freeze all stores", first.freeze, second.freeze, third.freeze, i.wait, i.wait, first.resume, second.resume, third.resume),
		newFault("kill one store and freeze another", first.kill, second.freeze, i.wait, i.wait, second.resume),
		newFault("kill all stores and wipe one", i.killStores, i.eraseDisk(third), i.wait),
		newFault("wipe one store while another is down", first.kill, i.wait, i.recoverNodes, second.kill, third.kill, i.eraseDisk(third), third.start, i.wait),
	}
}

func listAgentFaults(i *injector) []fault {
	agent := i.agent
	return []fault{
		newFault("kill the agent", agent.kill, i.wait),
		newFault("kill the agent and restart it at once", agent.kill),
		newFault("kill the agent as it resumes", agent.kill, i.wait, i.recoverNodes, agent.kill),
		newFault("freeze the agent", agent.freeze, i.wait, agent.resume),
		newFault("kill the agent while it spools", i.killStores, i.wait, agent.kill, agent.start, i.wait, agent.kill),
		newFault("restore an old spool", i.killStores, i.wait, agent.kill, i.backUpDisk(agent), i.recoverNodes, i.wait, agent.kill, i.addBackup(agent)),
	}
}

// listOverlappingFaults kills, freezes and restarts random nodes in quick succession, with no
// wait for their recovery. One store also loses its disk at each of its restarts.
func listOverlappingFaults(i *injector) (faults []fault) {
	for _, victim := range i.stores {
		var steps []step
		for range 20 {
			node := i.listNodes()[i.random.IntN(len(i.stores)+1)]
			actions := []step{node.kill, node.start}
			if i.random.IntN(3) == 0 {
				actions = []step{node.freeze, i.waitBriefly, node.resume}
			} else if node == victim {
				actions = []step{node.kill, i.eraseDisk(node), node.start}
			}
			steps = append(append(steps, actions...), i.waitBriefly)
		}
		faults = append(faults, newFault("restart random nodes and wipe "+victim.name, steps...))
	}
	return faults
}

func listFullDiskFaults(i *injector) []fault {
	agent := i.agent
	return []fault{
		newFault("fill all stores", fillDisks(i.stores...), i.wait, i.wait, freeDisks(i.stores...)),
		newFault("fill the spool's disk", fillDisks(agent), i.wait, agent.kill, agent.start, i.wait, freeDisks(agent)),
		newFault("fill the spool's disk with all stores down", fillDisks(agent), i.killStores, i.wait, i.wait, freeDisks(agent)),
		newFault("kill the agent with a full spool", i.killStores, i.wait, fillDisks(agent), i.wait, agent.kill, agent.start, i.wait, freeDisks(agent)),
	}
}

func listOverflowFaults(i *injector) []fault {
	agent := i.agent
	return []fault{
		newFault("freeze the agent with all stores down", agent.freeze, i.killStores, i.wait, i.wait, i.wait, agent.resume),
		newFault("kill every node", agent.kill, i.killStores, i.wait, i.wait, i.wait),
	}
}

func listFullRingFaults(i *injector) []fault {
	agent := i.agent
	fillRings := func() error { return fillFileSystem(i.ringDirectory) }
	freeRings := func() error { return os.Remove(getFillerPath(i.ringDirectory)) }
	return []fault{
		newFault("fill the rings' tmpfs", fillRings, i.wait, freeRings),
		newFault("fill the rings' tmpfs and freeze the agent", fillRings, agent.freeze, i.wait, i.wait, agent.resume, i.wait, freeRings),
		newFault("fill the rings' tmpfs and restart the agent", fillRings, agent.kill, i.wait, agent.start, i.wait, freeRings),
	}
}

func listLostSpoolFaults(i *injector) []fault {
	agent := i.agent
	return []fault{
		newFault("wipe the spool", i.killStores, i.wait, agent.kill, i.eraseDisk(agent)),
		newFault("corrupt the spool", i.killStores, i.wait, agent.kill, i.corruptDisk(agent)),
	}
}

func listLostHostFaults(i *injector) []fault {
	return []fault{newFault("destroy the host", i.wait, i.destroyHost)}
}

// listLostHostInOutageFaults destroys the only copy of the scripts that have started since the stores were killed.
func listLostHostInOutageFaults(i *injector) []fault {
	return []fault{newFault("kill all stores and destroy the host", func() error {
		defer func(startTime time.Time) { i.lostOutageDuration = time.Since(startTime) }(time.Now())
		return runSteps([]step{i.killStores, i.wait, i.wait, i.destroyHost})
	})}
}

func (i *injector) destroyHost() error {
	killScripts := func() error { i.killScripts(); return nil }
	eraseRings := func() error { return eraseDirectory(i.ringDirectory) }
	return runSteps([]step{i.agent.freeze, killScripts, i.agent.kill, eraseRings, i.eraseDisk(i.agent)})
}

// listTwoGroupFaults restarts the agent with each fault, because each start's stream may go to the other group.
func listTwoGroupFaults(i *injector) (faults []fault) {
	agent := i.agent
	for index := range 3 {
		first, second := i.stores[index], i.stores[3+index]
		names := first.name + " and " + second.name
		faults = append(faults,
			newFault("wipe "+names, first.kill, second.kill, i.eraseDisk(first), i.eraseDisk(second), agent.kill, agent.start, i.wait),
			newFault("freeze "+names, first.freeze, second.freeze, agent.kill, agent.start, i.wait, first.resume, second.resume))
	}
	for group := range slices.Chunk(i.stores, 3) {
		killGroup := func() error { return applyToNodes(group, (*node).kill) }
		faults = append(faults, newFault("kill the group of "+group[0].name, killGroup, i.wait, agent.kill, agent.start, i.wait, i.wait))
	}
	return faults
}

// listRetentionFaults keeps a store away for long enough that it misses removals and expiries.
func listRetentionFaults(i *injector) (faults []fault) {
	for _, store := range i.stores {
		faults = append(faults,
			newFault("roll back "+store.name, store.kill, i.backUpDisk(store), i.recoverNodes, i.waitForExpiry, store.kill, i.restoreDisk(store)),
			newFault("freeze "+store.name, store.freeze, i.waitForExpiry, store.resume),
			newFault("wipe "+store.name, store.kill, i.eraseDisk(store)),
			newFault("kill all stores", i.killStores, i.waitBriefly))
	}
	return append(faults, newFault("restore an old spool", i.killStores, i.wait, i.agent.kill, i.backUpDisk(i.agent), i.recoverNodes, i.waitForExpiry, i.agent.kill, i.addBackup(i.agent)))
}

func (i *injector) waitForExpiry() error { return runSteps(slices.Repeat([]step{i.wait}, 5)) }

func (i *injector) killStores() error { return applyToNodes(i.stores, (*node).kill) }

func (i *injector) eraseDisk(n *node) step {
	return func() error { return eraseDirectory(n.getDataDirectory()) }
}

// corruptDisk has its own generator, so that the number of files does not change later faults.
func (i *injector) corruptDisk(n *node) step {
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	return func() error { return corruptDirectory(n.getDataDirectory(), random) }
}

func getBackupDirectory(n *node) string { return filepath.Join(n.Home, "backup") }

func (i *injector) backUpDisk(n *node) step {
	return func() error { return copyDirectory(i.ctx, n.getDataDirectory(), getBackupDirectory(n)) }
}

// addBackup copies the backup over the present files.
func (i *injector) addBackup(n *node) step {
	return func() error { return copyDirectory(i.ctx, getBackupDirectory(n), n.getDataDirectory()) }
}

func (i *injector) restoreDisk(n *node) step {
	return func() error { return runSteps([]step{i.eraseDisk(n), i.addBackup(n)}) }
}

func fillDisks(nodes ...*node) step {
	return func() error {
		return applyToNodes(nodes, func(n *node) error { return fillFileSystem(n.getDataDirectory()) })
	}
}

func freeDisks(nodes ...*node) step {
	return func() error {
		return applyToNodes(nodes, func(n *node) error { return os.Remove(getFillerPath(n.getDataDirectory())) })
	}
}

// FindScenario reports false if no scenario has that name.
func FindScenario(name string) (Scenario, bool) {
	index := slices.IndexFunc(Scenarios, func(scenario Scenario) bool { return scenario.Name == name })
	if index < 0 {
		return Scenario{}, false
	}
	return Scenarios[index], true
}
