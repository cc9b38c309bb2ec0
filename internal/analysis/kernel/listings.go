package kernel

import (
	"cmp"
	"slices"
	"sort"

	"reprise/internal/analysis/infer"
)

// A listing of /proc, as by ps and pgrep, shows which processes exist. The recording does not say which of them the
// script looked for, so the listing follows every start and end on its host that no earlier listing has shown to it.

// processChange is the start or the end of a process.
type processChange struct {
	time    int64
	process uint32
	isEnd   bool
}

// shownChanges says that from time on, a process follows the first count changes of its PID namespace.
type shownChanges struct {
	time  int64
	count int
}

type listingPass struct {
	*processPass
	// waitTimes has, by child, the first wait of its parent.
	waitTimes map[uint32]int64
	shown     map[uint32][]shownChanges
}

// getEndTime returns the time of the last Entry of a process, or of the fatal kill if that is later.
func (m *processPass) getEndTime(process uint32) int64 {
	if ended := m.deaths[process]; ended != nil {
		return max(m.scans[process].lastEntry.time, ended.kill.time)
	}
	return m.scans[process].lastEntry.time
}

// getStart returns the access from which a process has its own name.
func (m *processPass) getStart(process uint32) accessTime {
	start := cmp.Or(m.scans[process].lifecycle.firstExec, accessTime{time: m.scans[process].span.firstTime, access: 1})
	start.process = process
	return start
}

func (m *processPass) matchListings() {
	var listings []processMessage
	for index := range m.scans {
		listings = append(listings, m.scans[index].lifecycle.listings...)
	}
	if len(listings) == 0 {
		return
	}
	matcher, byNamespace := listingPass{m, map[uint32]int64{}, map[uint32][]shownChanges{}}, map[pidNamespace][]processChange{}
	for index, namespace := range m.namespaces {
		process, scan := uint32(index), m.scans[index]
		if scan.lastEntry.access == 0 {
			continue
		}
		if byNamespace[namespace] = append(byNamespace[namespace], processChange{m.getStart(process).time, process, false}); scan.lifecycle.hasEnded {
			byNamespace[namespace] = append(byNamespace[namespace], processChange{m.getEndTime(process), process, true})
		}
		for _, wait := range slices.Backward(scan.lifecycle.waits) {
			if child, isFound := m.findProcess(wait); isFound && m.Processes[child].Parent == index && index < int(child) {
				matcher.waitTimes[child] = wait.time
			}
		}
	}
	for _, changes := range byNamespace {
		slices.SortStableFunc(changes, func(first, second processChange) int { return cmp.Compare(first.time, second.time) })
	}
	slices.SortStableFunc(listings, func(first, second processMessage) int { return cmp.Compare(first.time, second.time) })
	for _, listing := range listings {
		changes := byNamespace[m.namespaces[listing.process]]
		count := sort.Search(len(changes), func(index int) bool { return changes[index].time > listing.time })
		matcher.matchListing(listing.accessTime, changes[min(matcher.countShownChanges(listing.accessTime), count):count])
		matcher.addShownChanges(listing.process, shownChanges{listing.time, count})
	}
}

// countShownChanges returns the number of changes that an access follows through the listings before it.
func (m *listingPass) countShownChanges(current accessTime) int {
	for _, shown := range slices.Backward(m.shown[current.process]) {
		if shown.time <= current.time {
			return shown.count
		}
	}
	if parent := m.Processes[current.process].Parent; parent >= 0 && parent < int(current.process) && m.namespaces[parent] == m.namespaces[current.process] {
		return m.countShownChanges(accessTime{time: m.scans[current.process].span.firstTime, process: uint32(parent)})
	}
	return 0
}

// addShownChanges also passes shown on to the ancestors that wait for the process.
func (m *listingPass) addShownChanges(process uint32, shown shownChanges) {
	m.shown[process] = append(m.shown[process], shown)
	if waitTime, isAwaited := m.waitTimes[process]; isAwaited && m.namespaces[m.Processes[process].Parent] == m.namespaces[process] {
		m.addShownChanges(uint32(m.Processes[process].Parent), shownChanges{waitTime, shown.count})
	}
}

// matchListing leaves out the changes that a later one implies, and those that fork and wait order within the script.
func (m *listingPass) matchListing(listing accessTime, changes []processChange) {
	hasEnded := func(process uint32) bool {
		return m.scans[process].lifecycle.hasEnded && m.getEndTime(process) <= listing.time
	}
	addEdge := func(rule infer.Rule, from accessTime) {
		m.addAccessEdge(0, from, listing, infer.Edge{Label: m.label, Rule: rule, Confidence: infer.Likely, IsToCheck: true})
	}
	for index, edgeCount := len(changes)-1, 0; index >= 0 && edgeCount < maxSignalSourceCount; index-- {
		process := changes[index].process
		_, isAwaited := m.waitTimes[process]
		switch isOwn := m.Processes[process].Key.Script == m.Processes[listing.process].Key.Script; {
		case changes[index].isEnd && (!isAwaited || !hasEnded(uint32(m.Processes[process].Parent)) && (!isOwn || m.waitTimes[process] > listing.time)):
			addEdge(infer.RuleExitCheck, m.scans[process].lastEntry)
			edgeCount++
		case !changes[index].isEnd && !isOwn && !hasEnded(process):
			addEdge(infer.RuleStartListing, m.getStart(process))
			edgeCount++
		}
	}
}
