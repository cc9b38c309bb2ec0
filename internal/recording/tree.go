package recording

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

// maxProcessNameLength bounds hierarchical names, which grow with every generation of a
// daemon that forks and exits repeatedly. Deeper processes are named SCRIPT/#NUMBER.
const maxProcessNameLength = 1024

// processNode is a process of one script that has events, or that a fork event announces.
type processNode struct {
	processScan
	number uint32
	// fork is the parent's event that created the process, as far as it is known.
	fork     segment.Fork
	parent   uint32
	children []*processNode
	// isLost says that the child ran unrecorded, because its script's ring was full.
	isLost bool
}

// treeScan is what one stream says about one process of a script.
type treeScan struct {
	*processScan
	number      uint32
	streamIndex int
}

// processTree derives the processes of one script.
type processTree struct {
	scriptIndex    int
	script         event.Script
	name           string
	agents         map[string]bool // the owners of its streams
	scans          []treeScan      // in order of stream
	nodes          map[uint32]*processNode
	unusedNodes    []processNode
	lostChildCount uint32
	// wholeGap, unless it is nil, says why the script has no events at all.
	wholeGap *event.Gap
	// tailGap is the gap of each process that has no end.
	tailGap event.Gap
	// isUnverified says that a store which did not answer may have the events that no stream has.
	isUnverified bool
}

func (t *processTree) getNode(number uint32) *processNode {
	node := t.nodes[number]
	if node == nil {
		if len(t.unusedNodes) == 0 {
			t.unusedNodes = make([]processNode, max(len(t.scans)-len(t.nodes), 1))
		}
		node, t.unusedNodes = &t.unusedNodes[0], t.unusedNodes[1:]
		node.number, t.nodes[number] = number, node
	}
	return node
}

// linkNodes adds the expected children and attaches every node to its parent.
func (t *processTree) linkNodes() {
	t.getNode(event.RootProcess).fork.PID = t.script.PID
	unusedNumber := uint32(math.MaxUint32)
	numbers := slices.Sorted(maps.Keys(t.nodes))
	for _, number := range numbers {
		node := t.nodes[number]
		node.removeDuplicates()
		if start := node.Start; start != nil {
			// A child that was killed before its first instruction does not know its fork.
			node.parent, node.fork.Access, node.fork.PID = start.Parent, cmp.Or(start.ForkAccess, node.fork.Access), start.PID
		}
		for _, fork := range node.Forks {
			isLost := fork.Number == 0
			if isLost {
				fork.Number = unusedNumber
				unusedNumber--
				t.lostChildCount -= min(t.lostChildCount, 1)
			}
			if fork.Number > number {
				child := t.getNode(fork.Number)
				child.parent, child.fork, child.isLost = number, fork, isLost
			}
		}
	}
	if len(numbers) < len(t.nodes) {
		numbers = slices.Sorted(maps.Keys(t.nodes))
	}
	for _, number := range numbers {
		if node := t.nodes[number]; number != event.RootProcess {
			// Numbers are assigned in the order of forks, so this also excludes cycles.
			if node.parent >= number || node.parent == 0 || t.nodes[node.parent] == nil {
				node.parent, node.fork.Access = event.RootProcess, 0
			}
			t.nodes[node.parent].children = append(t.nodes[node.parent].children, node)
		}
	}
}

// listProcesses returns the script's processes, each directly before its descendants. Their parents are indexes into the result.
func (t *processTree) listProcesses() []ProcessEntry {
	root := ProcessEntry{Name: t.name, Script: t.scriptIndex, Number: event.RootProcess, Parent: event.NoParent,
		PID: t.script.PID, Argv: t.script.Argv, WaitStatus: event.UnknownStatus}
	if t.wholeGap != nil {
		root.Gaps = []GapEntry{newWholeProcessGap(t.wholeGap.Kind, t.wholeGap.Detail)}
		return []ProcessEntry{root}
	}
	t.nodes = make(map[uint32]*processNode, len(t.scans))
	defer func() { t.nodes, t.unusedNodes = nil, nil }() // the trees of a manifest would together hold all
	for _, scan := range t.scans {
		t.getNode(scan.number).addScan(scan.processScan, scan.streamIndex)
	}
	t.linkNodes()
	processes := t.appendSubtree(make([]ProcessEntry, 0, len(t.nodes)), t.nodes[event.RootProcess], root)
	if root.Gaps = t.listLostChildGaps(processes); len(root.Gaps) > 0 {
		root.Name, root.Parent, root.Number, root.PID, root.Argv = t.name+"/lost", 0, 0, 0, nil
		processes = append(processes, root)
	}
	return processes
}

// overflowReason names both causes, since the stored events do not distinguish them.
const overflowReason = "because its script had reached script_quota or filled its ring"

// listLostChildGaps returns the gaps that stand for descendants of which neither the fork nor an event is saved.
func (t *processTree) listLostChildGaps(processes []ProcessEntry) (gaps []GapEntry) {
	if t.lostChildCount > 0 {
		// The forks of these children lie in gaps, or happened in other unrecorded children.
		detail := fmt.Sprintf("%d descendants ran unrecorded %s", t.lostChildCount, overflowReason)
		gaps = append(gaps, newWholeProcessGap(event.GapOverflow, detail))
	}
	mayHideFork := func(gap GapEntry) bool { return gap.Kind == event.GapDataLoss && gap.AccessCount != 0 }
	if slices.ContainsFunc(processes, func(process ProcessEntry) bool { return slices.ContainsFunc(process.Gaps, mayHideFork) }) {
		gaps = append(gaps, newWholeProcessGap(event.GapDataLoss, "any descendants that were forked in the lost events and have no saved events"))
	}
	return gaps
}

func newWholeProcessGap(kind event.GapKind, detail string) GapEntry {
	return GapEntry{Gap: event.Gap{Kind: kind, FirstAccess: 1, AccessCount: event.UnknownCount, Detail: detail}}
}

// appendSubtree completes and appends process, which has what it inherits, and then its descendants.
func (t *processTree) appendSubtree(processes []ProcessEntry, node *processNode, process ProcessEntry) []ProcessEntry {
	inheritedArgv, observedStatus := process.Argv, process.WaitStatus
	tailGap := t.tailGap
	if node.isLost {
		tailGap = event.Gap{Kind: event.GapOverflow, Detail: "the process ran unrecorded " + overflowReason}
	}
	mergeEvents(&process, &node.processScan, tailGap, t.isUnverified)
	if process.WaitStatus == event.UnknownStatus {
		process.WaitStatus = observedStatus
	}
	program := programState{argv: inheritedArgv, execs: node.Execs}
	process.PID = node.fork.PID
	process.Argv = program.advance(math.MaxUint64)
	process.Recorded = !program.isUnrecorded && !node.isLost
	processIndex := len(processes)
	processes = append(processes, process)
	if len(node.children) == 0 {
		return processes
	}

	program = programState{argv: inheritedArgv, execs: node.Execs}
	statuses := findChildStatuses(node)
	ordinal := uint32(0)
	for _, child := range sortChildren(node.children) {
		ordinal++
		if child.Start != nil {
			ordinal = max(ordinal, child.Start.Ordinal)
		}
		entry := ProcessEntry{Name: process.Name + "/" + strconv.Itoa(int(ordinal)), Script: t.scriptIndex,
			Number: child.number, Parent: processIndex, ForkAccess: child.fork.Access, WaitStatus: event.UnknownStatus}
		if len(entry.Name) > maxProcessNameLength {
			entry.Name = fmt.Sprintf("%s/#%d", t.name, child.number)
		}
		// A fork without an Exit, as when the parent died in vfork, is the parent's last access.
		entry.Argv = program.advance(cmp.Or(child.fork.EventIndex, math.MaxUint64))
		if status, wasObserved := statuses[child.number]; wasObserved {
			entry.WaitStatus = status
		}
		processes = t.appendSubtree(processes, child, entry)
	}
	return processes
}

// sortChildren orders children by their fork. Those whose parent is unknown come last.
func sortChildren(children []*processNode) []*processNode {
	slices.SortStableFunc(children, func(a, b *processNode) int {
		return cmp.Compare(cmp.Or(a.fork.Access, math.MaxUint64), cmp.Or(b.fork.Access, math.MaxUint64))
	})
	return children
}

// findChildStatuses returns, by process number, the wait statuses that parent observed. A
// PID may be reused, so each wait belongs to the latest earlier fork that returned its PID.
func findChildStatuses(parent *processNode) map[uint32]int64 {
	statuses, numbers := make(map[uint32]int64, len(parent.Waits)), map[uint32]uint32{}
	children := slices.SortedStableFunc(slices.Values(parent.children), func(a, b *processNode) int {
		return cmp.Compare(a.fork.EventIndex, b.fork.EventIndex)
	})
	for _, wait := range parent.Waits {
		for ; len(children) > 0 && children[0].fork.EventIndex < wait.EventIndex; children = children[1:] {
			numbers[children[0].fork.PID] = children[0].number
		}
		if number, isChild := numbers[wait.PID]; isChild {
			statuses[number] = wait.WaitStatus
			delete(numbers, wait.PID)
		}
	}
	return statuses
}

// programState follows the execs of one process.
type programState struct {
	argv, enteredArgv []string
	isUnrecorded      bool
	execs             []segment.Exec // not yet applied
}

// advance applies the execs before eventIndex and returns the argv of the running program.
func (p *programState) advance(eventIndex uint64) []string {
	for ; len(p.execs) > 0 && p.execs[0].EventIndex < eventIndex; p.execs = p.execs[1:] {
		switch p.execs[0].Phase {
		case segment.ExecEntered:
			p.enteredArgv = p.execs[0].Argv
		case segment.ExecUnrecorded:
			p.isUnrecorded = true
		case segment.ExecSucceeded:
			p.argv, p.isUnrecorded = p.enteredArgv, false
		case segment.ExecFailed:
			p.isUnrecorded = false
		}
	}
	if p.isUnrecorded {
		return p.enteredArgv
	}
	return p.argv
}
