package tracecheck

import (
	"cmp"
	"strconv"
)

// A long run is replayed one period after the other, so the source of an edge cannot hold a send of an earlier period.
// Only such an edge may end at its gate, which must be the exit of a part of the reply. No edge can just claim that
// boundary: in the trace, both ends of every edge must keep to their periods, and that gate must not precede the period
// of the source.

// tracedEvent has a line of 0 if there is none.
type tracedEvent struct {
	owner        *process
	access, line uint32
	isExit       bool
}

// periodLines has the first event that is known not to precede a period, and the last entry that lies in it.
type periodLines struct{ first, last tracedEvent }

// addPeriods takes the periods of the ends of an edge from its line, and sets added.spansBoundary.
func (c *checker) addPeriods(line []byte, added *gatedEdge) error {
	fromPeriod, fromErr := strconv.ParseInt(cmp.Or(string(findField(line, `"from_period":`)), "0"), 10, 20)
	toPeriod, toErr := strconv.ParseInt(cmp.Or(string(findField(line, `"to_period":`)), "0"), 10, 20)
	if err := cmp.Or(fromErr, toErr); err != nil || toPeriod < 0 {
		return err
	}
	to := c.processes[added.toProcess]
	c.addPeriodEvent(int(toPeriod), tracedEvent{owner: to, access: added.toAccess})
	if fromPeriod >= 0 {
		c.addPeriodEvent(int(fromPeriod), tracedEvent{owner: c.processes[added.fromProcess], access: added.fromAccess})
	}
	if added.spansBoundary = fromPeriod > toPeriod && added.isExitGate; added.spansBoundary {
		c.addPeriodEvent(int(fromPeriod), tracedEvent{owner: to, access: added.gateAccess, isExit: true})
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
		if first := lines.first; first.line != 0 && first.line <= last.line {
			c.addViolation("%s does not precede %s, which is the first of period %d",
				describeEvent(last.owner, last.access, false), describeEvent(first.owner, first.access, first.isExit), period)
		}
		if lines.last.line > last.line {
			last = lines.last
		}
	}
}
