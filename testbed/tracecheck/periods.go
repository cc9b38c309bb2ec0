package tracecheck

import (
	"cmp"
	"strconv"
)

// A long run is replayed one period after the other. If a request is sent in one period and answered in a later one, an
// edge that the reply shows cannot hold the send, so it may end at its gate. That gate must be the exit of a part of
// the reply. An edge cannot just claim such a boundary: in the trace, the targets of all edges must keep to their
// periods, and that gate must follow all those of the send's period.

// tracedEvent has a line of 0 if there is none.
type tracedEvent struct {
	owner        *process
	access, line uint32
	isExit       bool
}

// periodLines has the first event that is known not to precede a period, and the last entry that lies in it.
type periodLines struct{ first, last tracedEvent }

// addPeriods takes the period of an edge from its line, and sets added.spansBoundary.
func (c *checker) addPeriods(line []byte, added *gatedEdge) error {
	period, err := strconv.ParseInt(cmp.Or(string(findField(line, `"to_period":`)), "0"), 10, 20)
	if err != nil || period < 0 {
		return err
	}
	to := c.processes[added.toProcess]
	c.addPeriodEvent(int(period), tracedEvent{owner: to, access: added.toAccess})
	added.spansBoundary = string(findField(line, `"spans_boundary":`)) == "true" && added.isExitGate
	if added.spansBoundary {
		c.addPeriodEvent(int(period)+1, tracedEvent{owner: to, access: added.gateAccess, isExit: true})
	}
	return nil
}

// addPeriodEvent takes an entry in a period, or an exit in that period or a later one.
func (c *checker) addPeriodEvent(period int, added tracedEvent) {
	if added.line = added.owner.lineNumbers.findLine(added.access, added.isExit); added.line == missingLine {
		return
	}
	c.periods = append(c.periods, make([]periodLines, max(period+1-len(c.periods), 0))...)
	lines := &c.periods[period]
	if lines.first.line == 0 || added.line < lines.first.line {
		lines.first = added
	}
	if !added.isExit && added.line > lines.last.line {
		lines.last = added
	}
}

func (c *checker) checkPeriods() {
	var last tracedEvent
	for period, lines := range c.periods {
		if first := lines.first; first.line != 0 && first.line < last.line {
			c.addViolation("%s does not precede %s, which is the first of period %d",
				describeEvent(last.owner, last.access, false), describeEvent(first.owner, first.access, first.isExit), period)
		}
		if lines.last.line > last.line {
			last = lines.last
		}
	}
}
