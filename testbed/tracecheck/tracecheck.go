// Package tracecheck checks the output of `replay --trace` against that of `edges --json`, in
// linear time. It shares no code with the product.
//
// Every edge that is not rejected, and every path of edges whose inner processes are not in
// the trace, must lead from an earlier entry to a later exit. So must an edge to the gate that
// it names, which alone counts if the source was entered only because the target had exited; see overtaking.go.
// It also does if a boundary of the periods lies between the send of the target and the source; see periods.go.
// An access that never returns, such as exit_group, must be gated at its entry, and `dump` must list it without a result.
// Scripts must be replayed from their start to their end, except for CheckPartialTrace.
//
// A process enters its accesses in the order of their numbers, but with threads they can exit in any order. A path
// passes through a process only from an exit to a later entry. A second trace, of the threaded processes, gives
// that order, and the checked trace must agree with it. Any other process is assumed to have one thread.
package tracecheck

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"strconv"
)

// Verdict is the result of a check.
type Verdict struct {
	LineCount, EdgeCount int
	// DirectCount and IndirectCount count the edges into traced processes that were compared.
	// An indirect one starts in a process that is not traced, and stands for every path to it.
	DirectCount, IndirectCount int
	// OutsideCount counts the edges that were not compared, since the second trace is partial and lacks an end.
	OutsideCount int
	// BoundaryCounts counts, by rule and confidence, the edges that were compared at a reply because of a boundary.
	BoundaryCounts map[string]int
	ViolationCount int
	// Violations describes the first maxViolationCount.
	Violations []Violation
}

// missingLine is the line number of an event that the trace lacks.
const missingLine = math.MaxUint32

// accessLines has the line numbers of the entry and the exit of each access of one process in one trace.
type accessLines []uint32

func getEventIndex(access uint32, isExit bool) int {
	if isExit {
		return 2*int(access) - 1
	}
	return 2*int(access) - 2
}

func (l accessLines) findLine(access uint32, isExit bool) uint32 {
	index := getEventIndex(access, isExit)
	if index < 0 || index >= len(l) {
		return missingLine
	}
	return l[index]
}

// addLine reports whether the line is the next entry, or the only exit of an access that was entered.
func (l *accessLines) addLine(access uint32, isExit bool, lineNumber uint32) (isValid bool) {
	switch index := getEventIndex(access, isExit); {
	case !isExit && index == len(*l):
		*l = append(*l, lineNumber, missingLine)
	case isExit && index >= 0 && index < len(*l) && (*l)[index] == missingLine:
		(*l)[index] = lineNumber
	default:
		return false
	}
	return true
}

type process struct {
	name string
	// lineNumbers is empty if the process is not traced, and orderLines if the second trace lacks it.
	lineNumbers, orderLines accessLines
	// edges end in this process. Those between two traced processes are checked at once, and kept in directEdges.
	edges, directEdges []edge
	// latestLines has, for each evaluated edge, the last traced entry with a path to it or to an earlier edge.
	latestLines []uint32
	// firstLine is that of the first traced event, and firstPosition its getPosition.
	firstLine, firstPosition uint32
	// hasTracedEntry and hasOrderEntry say that the trace and the second trace have had an entry.
	hasTracedEntry, hasOrderEntry bool
}

// skipAccesses lets a partial trace start at any access. Until its first entry it may have the exits of earlier ones.
func (l *accessLines) skipAccesses(access uint32, isExit bool, hasEntry *bool) (hasSkipped bool) {
	for !*hasEntry && len(*l) < getEventIndex(access, isExit) {
		*l, hasSkipped = append(*l, missingLine, missingLine), true
	}
	*hasEntry = *hasEntry || !isExit
	return hasSkipped
}

// isOutsideOrder reports whether an edge starts before a partial second trace, or ends outside it.
// The order of the threads is unknown there.
func (c *checker) isOutsideOrder(checked gatedEdge) bool {
	from, to := c.processes[checked.fromProcess].orderLines, c.processes[checked.toProcess].orderLines
	isSkipped := getEventIndex(checked.fromAccess, false) < len(from) &&
		from.findLine(checked.fromAccess, false) == missingLine
	return c.isOrderPartial && (isSkipped || len(to) > 0 && to.findLine(checked.toAccess, true) == missingLine)
}

// isUntraced reports whether an event is of a process that is not traced, or precedes the start of a partial trace.
func (p *process) isUntraced(access uint32, isExit bool) bool {
	return len(p.lineNumbers) == 0 || p.getPosition(access, isExit) < p.firstPosition
}

type edge struct {
	fromProcess, fromAccess, toAccess uint32
	// holdsEntry says that the gate is the entry of toAccess.
	holdsEntry bool
	// ordersEffects is false for a recorded edge, and for one of accessRules.
	ordersEffects bool
	// label indexes checker.labels.
	label uint16
}

// gatedEdge has a gateAccess of 0 if it names no gate.
type gatedEdge struct {
	edge
	toProcess, gateAccess uint32
	isExitGate            bool
	// spansBoundary says that toAccess was entered before the period of the source; see periods.go.
	spansBoundary bool
}

// getPosition returns a number that orders the entries and exits of the process.
func (p *process) getPosition(access uint32, isExit bool) uint32 {
	if len(p.orderLines) > 0 {
		return p.orderLines.findLine(access, isExit)
	}
	return uint32(getEventIndex(access, isExit))
}

// needsExit is false if the target of incoming is gated at its entry, and has an exit neither in a trace nor in the recording.
func (c *checker) needsExit(to *process, incoming edge) bool {
	return !incoming.holdsEntry || min(to.lineNumbers.findLine(incoming.toAccess, true), to.orderLines.findLine(incoming.toAccess, true)) != missingLine ||
		!c.findAccess(accessID{c.indexes[to.name], incoming.toAccess}).neverReturns
}

type checker struct {
	Verdict
	indexes   map[string]uint32
	processes []*process
	// lateEdges do not claim to hold the exit of their targets.
	lateEdges    []gatedEdge
	listAccesses AccessLister
	usesReplies  bool
	// pages has pageSize accesses by the first of them.
	pages     map[accessID][]listedAccess
	listError error

	// labels has the distinct labels of internLabel, and labelIndexes is its inverse.
	labels       []string
	labelIndexes map[string]uint16

	periods []periodLines

	orderLineCount uint32
	// isOrderPartial says that the second trace is of `replay --from` too.
	isPartial, isOrderPartial bool
}

// CheckTrace returns an error only for unreadable input. orderTraces are traces of the threaded
// processes. No process may be in two of them.
func CheckTrace(trace, edges io.Reader, orderTraces ...io.Reader) (Verdict, error) {
	return CheckTraceWithReplies(nil, trace, edges, orderTraces...)
}

// CheckTraceWithResults is like CheckTrace, but with listAccesses it can accept an edge to an access that never returns.
func CheckTraceWithResults(listAccesses AccessLister, trace, edges io.Reader) (Verdict, error) {
	return (&checker{listAccesses: listAccesses}).checkTrace(trace, edges)
}

// CheckTraceWithReplies is like CheckTraceWithResults, but can also accept a request that another process has overtaken.
func CheckTraceWithReplies(listAccesses AccessLister, trace, edges io.Reader, orderTraces ...io.Reader) (Verdict, error) {
	return (&checker{listAccesses: listAccesses, usesReplies: true}).checkTrace(trace, edges, orderTraces...)
}

// CheckPartialTrace is CheckTraceWithReplies for `replay --from`, where each process has one contiguous part of its events.
// A path also passes through the skipped events of a process, and one that ends among them must precede its first traced event.
func CheckPartialTrace(listAccesses AccessLister, trace, edges io.Reader, orderTraces ...io.Reader) (Verdict, error) {
	return (&checker{listAccesses: listAccesses, usesReplies: true, isPartial: true}).checkTrace(trace, edges, orderTraces...)
}

func (c *checker) checkTrace(trace, edges io.Reader, orderTraces ...io.Reader) (Verdict, error) {
	if err := c.readInputs(trace, edges, orderTraces); err != nil {
		return Verdict{}, err
	}
	err := c.checkPaths()
	return c.Verdict, cmp.Or(c.listError, err)
}

// readInputs checks all but the paths.
func (c *checker) readInputs(trace, edges io.Reader, orderTraces []io.Reader) error {
	c.indexes, c.labelIndexes = map[string]uint32{}, map[string]uint16{}
	if err := forEachLine(io.MultiReader(orderTraces...), c.addOrderLine); err != nil {
		return fmt.Errorf("trace of threaded processes: %w", err)
	}
	if err := forEachLine(trace, c.addTraceLine); err != nil {
		return fmt.Errorf("trace: %w", err)
	}
	for _, traced := range c.processes {
		c.checkProcessOrder(traced)
	}
	if err := forEachLine(edges, c.addEdge); err != nil {
		return fmt.Errorf("edges: %w", err)
	}
	c.checkPeriods()
	c.addLateEdges()
	return nil
}

func forEachLine(input io.Reader, handle func(line []byte) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 1<<20), 1<<26)
	for scanner.Scan() {
		if err := handle(scanner.Bytes()); err != nil {
			return fmt.Errorf("line %.200q: %w", scanner.Bytes(), err)
		}
	}
	return scanner.Err()
}

// findField returns the first value of a JSON key, which has no escapes. It stands in for
// encoding/json, which would take ten minutes for the 300 million lines of a full-size run.
func findField(line []byte, prefix string) []byte {
	_, rest, _ := bytes.Cut(line, []byte(prefix))
	for index, character := range rest {
		if character == '"' || character == ',' || character == '}' {
			return rest[:index]
		}
	}
	return nil
}

func (c *checker) findProcess(name []byte) uint32 {
	index, isKnown := c.indexes[string(name)]
	if !isKnown {
		index = uint32(len(c.processes))
		c.indexes[string(name)], c.processes = index, append(c.processes, &process{name: string(name)})
	}
	return index
}

func (c *checker) parseAccess(text []byte) (processIndex, access uint32, err error) {
	separator := bytes.LastIndexByte(text, ':')
	number, err := strconv.ParseUint(string(text[separator+1:]), 10, 32)
	return c.findProcess(text[:max(0, separator)]), uint32(number), err
}

func (c *checker) parseTraceLine(line []byte) (owner *process, access uint32, isExit bool, err error) {
	processIndex := c.findProcess(findField(line, `"process":"`))
	number, err := strconv.ParseUint(string(findField(line, `"access":`)), 10, 32)
	return c.processes[processIndex], uint32(number), string(findField(line, `"phase":"`)) == "exit", err
}

func (c *checker) addTraceLine(line []byte) error {
	c.LineCount++
	owner, access, isExit, err := c.parseTraceLine(line)
	if c.isPartial && err == nil {
		if owner.firstLine == 0 {
			owner.firstLine, owner.firstPosition = uint32(c.LineCount), owner.getPosition(access, isExit)
		}
		owner.lineNumbers.skipAccesses(access, isExit, &owner.hasTracedEntry)
	}
	if !owner.lineNumbers.addLine(access, isExit, uint32(c.LineCount)) {
		c.addViolation("line %d, %s, is out of order after %d entries of its process", c.LineCount, line, len(owner.lineNumbers)/2)
	}
	return err
}

func (c *checker) addOrderLine(line []byte) error {
	c.orderLineCount++
	owner, access, isExit, err := c.parseTraceLine(line)
	if c.isPartial && err == nil && owner.orderLines.skipAccesses(access, isExit, &owner.hasOrderEntry) {
		c.isOrderPartial = true
	}
	if err == nil && !owner.orderLines.addLine(access, isExit, c.orderLineCount) {
		return errors.New("it is out of order in its process")
	}
	return err
}

// listEvents returns the indexes of the events that the trace has, in its order.
func (l accessLines) listEvents() (indexes []int) {
	for index, line := range l {
		if line != missingLine {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(l[a], l[b]) })
	return indexes
}

// checkProcessOrder requires that the events of a process are a prefix of those in the second trace, or else that they alternate.
func (c *checker) checkProcessOrder(current *process) {
	expected, skippedCount := current.orderLines.listEvents(), int(current.firstPosition)
	if len(expected) > 0 { // firstPosition is then a line of the second trace
		skippedCount = sort.Search(len(expected), func(index int) bool { return current.orderLines[expected[index]] >= current.firstPosition })
	}
	for position, index := range current.lineNumbers.listEvents() {
		position += skippedCount
		if len(expected) == 0 && index != position || len(expected) > 0 && (position >= len(expected) || index != expected[position]) {
			c.addViolation("line %d is not event %d of %s", current.lineNumbers[index], position+1, current.name)
			return
		}
	}
}

// requireOrder takes the last edge of the path from earlierLine, which ends in later.
func (c *checker) requireOrder(earlierLine uint32, last edge, later *process, access uint32, isExit bool) {
	laterLine := later.lineNumbers.findLine(access, isExit)
	if laterLine == missingLine && !c.isPartial || earlierLine > laterLine {
		c.addPathViolation(earlierLine, last, later, describeEvent(later, access, isExit))
	}
}

func (c *checker) addEdge(line []byte) error {
	if string(findField(line, `"rejected":`)) == "true" {
		return nil
	}
	fromIndex, fromAccess, fromErr := c.parseAccess(findField(line, `"from":"`))
	toIndex, toAccess, toErr := c.parseAccess(findField(line, `"to":"`))
	c.EdgeCount++
	added, gateErr := gatedEdge{edge: edge{fromProcess: fromIndex, fromAccess: fromAccess, toAccess: toAccess}, toProcess: toIndex}, error(nil)
	if gate := findField(line, `"gate":"`); len(gate) > 0 {
		_, added.gateAccess, gateErr = c.parseAccess(gate)
		added.isExitGate = string(findField(line, `"gate_phase":"`)) == "exit"
		added.holdsEntry = added.gateAccess == toAccess && !added.isExitGate
	}
	isInferred := string(findField(line, `"origin":"`)) != "recorded"
	added.ordersEffects = isInferred && !slices.Contains(accessRules, string(findField(line, `"rule":"`)))
	added.label = c.internLabel(line, added)
	periodErr := c.addPeriods(line, &added)
	if c.isOutsideOrder(added) {
		c.OutsideCount++
	} else if added.gateAccess > toAccess && isInferred {
		c.lateEdges = append(c.lateEdges, added)
	} else {
		c.checkEdge(added)
	}
	return cmp.Or(fromErr, toErr, gateErr, periodErr)
}

// checkEdge compares an edge between two traced processes, and keeps any other for checkPaths.
func (c *checker) checkEdge(checked gatedEdge) {
	from, to := c.processes[checked.fromProcess], c.processes[checked.toProcess]
	if from.isUntraced(checked.fromAccess, false) || to.isUntraced(checked.toAccess, true) {
		if len(to.orderLines) > 0 && to.getPosition(checked.toAccess, c.needsExit(to, checked.edge)) == missingLine { // no path would continue from it
			c.addViolation("the second trace lacks the exit of %s:%d", to.name, checked.toAccess)
		}
		to.edges = append(to.edges, checked.edge)
		return
	}
	c.DirectCount++
	to.directEdges = append(to.directEdges, checked.edge)
	fromLine := from.lineNumbers.findLine(checked.fromAccess, false)
	c.requireOrder(fromLine, checked.edge, to, checked.toAccess, c.needsExit(to, checked.edge))
	if checked.gateAccess != 0 {
		c.requireOrder(fromLine, checked.edge, to, checked.gateAccess, checked.isExitGate)
	}
}

// findLatestLine returns the last traced entry with a path to the start of an edge, if that is known yet.
func (c *checker) findLatestLine(start edge) (line uint32, isKnown bool) {
	from := c.processes[start.fromProcess]
	if !from.isUntraced(start.fromAccess, false) {
		return from.lineNumbers.findLine(start.fromAccess, false), true
	}
	evaluatedCount := len(from.latestLines)
	endsAfterStart := func(index int) bool {
		return from.getPosition(from.edges[index].toAccess, true) > from.getPosition(start.fromAccess, false)
	}
	if evaluatedCount < len(from.edges) && !endsAfterStart(evaluatedCount) {
		return 0, false
	}
	if count := sort.Search(evaluatedCount, endsAfterStart); count > 0 {
		line = from.latestLines[count-1]
	}
	return line, true
}

func (c *checker) checkPaths() error {
	for _, current := range c.processes {
		slices.SortStableFunc(current.edges, func(first, second edge) int {
			return cmp.Compare(current.getPosition(first.toAccess, true), current.getPosition(second.toAccess, true))
		})
	}
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, current := range c.processes {
			hasProgress = c.evaluateEdges(current) || hasProgress
		}
	}
	for _, current := range c.processes {
		if len(current.latestLines) < len(current.edges) {
			return fmt.Errorf("the edges that are not rejected form a cycle: %v", c.listCycle(current))
		}
	}
	return nil
}

// listCycle goes back along the first edge of each process that could not be evaluated.
func (c *checker) listCycle(current *process) (cycle []string) {
	var visited []*process
	for !slices.Contains(visited, current) {
		blocked := current.edges[len(current.latestLines)]
		from := c.processes[blocked.fromProcess]
		cycle = append(cycle, fmt.Sprintf("%s:%d->%s:%d", from.name, blocked.fromAccess, current.name, blocked.toAccess))
		visited, current = append(visited, current), from
	}
	return cycle[slices.Index(visited, current):]
}

func (c *checker) evaluateEdges(current *process) (hasProgress bool) {
	for count := len(current.latestLines); count < len(current.edges); count++ {
		line, isKnown := c.findLatestLine(current.edges[count])
		if !isKnown {
			break
		}
		if last := current.edges[count]; len(current.lineNumbers) > 0 && line > 0 {
			c.IndirectCount++
			if current.isUntraced(last.toAccess, true) && line > current.firstLine {
				c.addPathViolation(line, last, current,
					fmt.Sprintf("the first traced event of %s (line %d)", current.name, current.firstLine))
			}
			c.requireOrder(line, last, current, last.toAccess, c.needsExit(current, last))
		}
		if count > 0 {
			line = max(line, current.latestLines[count-1])
		}
		current.latestLines, hasProgress = append(current.latestLines, line), true
	}
	return hasProgress
}
