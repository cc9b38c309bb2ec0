package tracecheck

import (
	"fmt"
	"slices"
	"strings"
)

// maxViolationCount bounds Verdict.Violations.
const maxViolationCount = 10

// Violation has enough to diagnose it without the trace.
type Violation struct {
	// Description names both events with their lines, and each edge of the path between them.
	Description string
	// Accesses are the ends of the first and the last edge of that path, as PROCESS:NUMBER.
	Accesses []string
}

// addViolation adds one that has no path.
func (c *checker) addViolation(format string, arguments ...any) {
	if c.ViolationCount++; c.ViolationCount <= maxViolationCount {
		c.Violations = append(c.Violations, Violation{Description: fmt.Sprintf(format, arguments...)})
	}
}

// addPathViolation says that the entry at earlierLine has a path to laterEvent, whose last edge ends in later.
func (c *checker) addPathViolation(earlierLine uint32, last edge, later *process, laterEvent string) {
	if c.ViolationCount++; c.ViolationCount > maxViolationCount {
		return
	}
	var path, accesses []string
	for current, to := last, later; ; {
		from := c.processes[current.fromProcess]
		ends := []string{fmt.Sprintf("%s:%d", from.name, current.fromAccess), fmt.Sprintf("%s:%d", to.name, current.toAccess)}
		path = slices.Insert(path, 0, fmt.Sprintf("%s -> %s (%s)", ends[0], ends[1], c.labels[current.label]))
		isFirst := !from.isUntraced(current.fromAccess, false)
		if isFirst || len(path) == 1 {
			accesses = append(ends, accesses...)
		}
		if isFirst {
			description := fmt.Sprintf("%s does not precede %s; path: %s",
				describeEvent(from, current.fromAccess, false), laterEvent, strings.Join(path, ", "))
			c.Violations = append(c.Violations, Violation{description, slices.Compact(accesses)})
			return
		}
		// latestLines is sorted, and the first edge with earlierLine is the one that has brought it.
		index, _ := slices.BinarySearch(from.latestLines, earlierLine)
		current, to = from.edges[index], from
	}
}

func describeEvent(owner *process, access uint32, isExit bool) string {
	phase, position := "entry", "not in the trace"
	if isExit {
		phase = "exit"
	}
	if line := owner.lineNumbers.findLine(access, isExit); line != missingLine {
		position = fmt.Sprintf("line %d", line)
	}
	return fmt.Sprintf("the %s of %s:%d (%s)", phase, owner.name, access, position)
}

// internLabel returns the index of the rule, the confidence and the kind of gate of the edge in line.
func (c *checker) internLabel(line []byte, parsed gatedEdge) uint16 {
	gate := "gate at the exit"
	switch {
	case parsed.gateAccess == 0:
		gate = "no gate"
	case parsed.gateAccess != parsed.toAccess:
		gate = "gate at another access"
	case parsed.holdsEntry:
		gate = "gate at the entry"
	}
	label := append(make([]byte, 0, 128), findField(line, `"rule":"`)...)
	label = append(append(label, ", "...), findField(line, `"confidence":"`)...)
	label = append(append(label, ", "...), gate...)
	index, isKnown := c.labelIndexes[string(label)]
	if !isKnown {
		index = uint16(len(c.labels))
		c.labels, c.labelIndexes[string(label)] = append(c.labels, string(label)), index
	}
	return index
}
