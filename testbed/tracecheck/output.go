package tracecheck

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
)

// The default replay writes no trace, since it orders whole periods and levels, and runs pieces of scripts at once.
// All that it shows is its output. That is checked like the trace of one more process, with one access for each line,
// and an edge in each direction between that access and the write of the line.

const outputProcessName = "(output)"

// loggedLine is a line of `logs --json`.
type loggedLine struct {
	Process, Stream string
	Access          uint32
	Payload         []byte
}

// CheckOutput requires that no line of output, the standard output of a replay of several scripts, precedes a line from
// whose write a path leads to its own. logs is the output of `logs --json`. It compares the lines that their script has
// printed only once, in writes that consist of whole lines. Verdict.LineCount is their number.
func CheckOutput(listAccesses AccessLister, output, logs, edges io.Reader, orderTraces ...io.Reader) (Verdict, error) {
	c := &checker{listAccesses: listAccesses, usesReplies: true}
	if err := c.readInputs(strings.NewReader(""), edges, orderTraces); err != nil {
		return Verdict{}, err
	}
	writes, err := c.readLoggedLines(logs)
	if err != nil {
		return Verdict{}, fmt.Errorf("logs: %w", err)
	}
	outputIndex := c.findProcess([]byte(outputProcessName))
	shown, label := c.processes[outputIndex], uint16(len(c.labels))
	c.labels = append(c.labels, "the line of a write")
	err = forEachLine(output, func(line []byte) error {
		write, isKnown := writes[string(line)]
		if !isKnown {
			return nil
		}
		c.LineCount++
		number, writer := uint32(c.LineCount), c.processes[write.process]
		shown.lineNumbers = append(shown.lineNumbers, number, number)
		shown.edges = append(shown.edges,
			edge{fromProcess: write.process, fromAccess: write.access, toAccess: number, label: label})
		writer.edges = append(writer.edges,
			edge{fromProcess: outputIndex, fromAccess: number, toAccess: write.access, label: label})
		return nil
	})
	if err != nil {
		return Verdict{}, fmt.Errorf("output: %w", err)
	}
	err = c.checkPaths()
	return c.Verdict, cmp.Or(c.listError, err)
}

// readLoggedLines returns the writes of the comparable lines, by the text that a replay shows for them.
func (c *checker) readLoggedLines(logs io.Reader) (map[string]accessID, error) {
	writes, textCounts, sizes := map[string]accessID{}, map[string]int{}, map[accessID]int{}
	err := forEachLine(logs, func(row []byte) error {
		var line loggedLine
		if err := json.Unmarshal(row, &line); err != nil || line.Stream != "stdout" {
			return err
		}
		script, _, _ := strings.Cut(line.Process, "/")
		text := fmt.Sprintf("[%s] %s", script, bytes.TrimRight(line.Payload, "\r\n"))
		write := accessID{c.findProcess([]byte(line.Process)), line.Access}
		writes[text], textCounts[text], sizes[write] = write, textCounts[text]+1, sizes[write]+len(line.Payload)
		return nil
	})
	for text, write := range writes {
		if textCounts[text] > 1 || c.findAccess(write).sentSize != sizes[write] {
			delete(writes, text)
		}
	}
	return writes, err
}
