package tracecheck

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"
)

// An inferred edge orders two effects, and a request can take effect before one that was sent earlier. The other gates then show
// that the send of its source followed the exit of the send of its target, so no replay can have them the other way round.
// Only such an edge may end at its gate. Between two processes, the list of accesses must also show that the gate is the reply.

// AccessLister returns the output of `dump RUN --json accessRange`.
type AccessLister func(accessRange string) ([]byte, error)

const (
	// maxOvertakingDistance is the number of accesses of each process that followsTarget examines.
	maxOvertakingDistance = 4096
	// minListedCount is the smallest number of accesses that one call of an AccessLister requests.
	minListedCount = 1 << 15
)

func (c *checker) addLateEdges() error {
	slices.SortStableFunc(c.lateEdges, func(first, second gatedEdge) int {
		return cmp.Or(cmp.Compare(first.toProcess, second.toProcess), cmp.Compare(first.toAccess, second.toAccess))
	})
	lateByProcess := make([][]edge, len(c.processes))
	for _, late := range c.lateEdges {
		lateByProcess[late.toProcess] = append(lateByProcess[late.toProcess], late.moveToGate().edge)
	}
	incoming := make([][3][]edge, len(c.processes))
	for index, current := range c.processes {
		incoming[index] = [3][]edge{current.edges, current.directEdges, lateByProcess[index]}
		for _, edges := range incoming[index] {
			slices.SortStableFunc(edges, func(first, second edge) int {
				return cmp.Compare(current.getGatePosition(first), current.getGatePosition(second))
			})
		}
	}
	for _, late := range c.lateEdges {
		isOvertaken := c.followsTarget(late, incoming)
		if isOvertaken && late.fromProcess != late.toProcess {
			reply, err := c.findReply(late)
			if err != nil {
				return err
			}
			isOvertaken = reply == late.gateAccess
		}
		if isOvertaken {
			late = late.moveToGate()
		}
		c.checkEdge(late)
	}
	return nil
}

func (e gatedEdge) moveToGate() gatedEdge {
	e.toAccess, e.holdsEntry = e.gateAccess, !e.isExitGate
	return e
}

func (p *process) getGatePosition(incoming edge) uint32 {
	return p.getPosition(incoming.toAccess, !incoming.holdsEntry)
}

// followsTarget reports whether a path of gates leads to the source of late from an entry after the exit of its target.
func (c *checker) followsTarget(late gatedEdge, incoming [][3][]edge) bool {
	target := c.processes[late.toProcess]
	reached, examined := map[uint32]uint32{late.fromProcess: late.fromAccess}, map[uint32]uint32{}
	for queue := []uint32{late.fromProcess}; len(queue) > 0; queue = queue[1:] {
		if last := reached[late.toProcess]; last != 0 && target.getPosition(last, false) > target.getPosition(late.toAccess, true) {
			return true
		}
		current, last := c.processes[queue[0]], reached[queue[0]]
		start, end := current.getPosition(max(examined[queue[0]], last-min(last, maxOvertakingDistance), 1), false), current.getPosition(last, false)
		examined[queue[0]] = last
		for _, edges := range incoming[queue[0]] {
			edges = edges[sort.Search(len(edges), func(index int) bool { return current.getGatePosition(edges[index]) >= start }):]
			for ; len(edges) > 0 && end != missingLine && current.getGatePosition(edges[0]) <= end; edges = edges[1:] {
				if source := edges[0]; source.fromAccess > reached[source.fromProcess] {
					reached[source.fromProcess], queue = source.fromAccess, append(queue, source.fromProcess)
				}
			}
		}
	}
	return false
}

// listedAccess is a row of an AccessLister.
type listedAccess struct {
	thread, peer string
	hasReceived  bool
}

type accessID struct{ process, access uint32 }

var receiveCalls = []string{"read", "readv", "recvfrom", "recvmsg", "recvmmsg"}

// findReply returns the first access up to the gate of late in which the thread of its target received from the same peer, or 0.
func (c *checker) findReply(late gatedEdge) (uint32, error) {
	if c.listAccesses == nil {
		return 0, nil
	}
	if _, isListed := c.listed[accessID{late.toProcess, late.gateAccess}]; !isListed {
		rows, err := c.listAccesses(fmt.Sprintf("%s:%d-%d", c.processes[late.toProcess].name, late.toAccess, late.gateAccess+minListedCount))
		if err != nil {
			return 0, fmt.Errorf("list of accesses: %w", err)
		}
		c.listed = map[accessID]listedAccess{}
		for row := range bytes.Lines(rows) {
			number, _ := strconv.ParseUint(string(findField(row, `"access":`)), 10, 32) // 0 for a gap
			result, _ := strconv.Atoi(string(findField(row, `"result":`)))
			hasReceived := result > 0 && slices.Contains(receiveCalls, string(findField(row, `"call":"`)))
			c.listed[accessID{late.toProcess, uint32(number)}] = listedAccess{string(findField(row, `"thread":`)), string(findField(row, `"peer":"`)), hasReceived}
		}
	}
	expected := c.listed[accessID{late.toProcess, late.toAccess}]
	if expected.peer == "" || expected.hasReceived {
		return 0, nil
	}
	expected.hasReceived = true
	for access := late.toAccess + 1; access <= late.gateAccess; access++ {
		if c.listed[accessID{late.toProcess, access}] == expected {
			return access, nil
		}
	}
	return 0, nil
}
