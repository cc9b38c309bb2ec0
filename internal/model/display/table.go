package display

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// maxBufferedRowCount bounds the memory of a table. A longer one is aligned in parts.
const maxBufferedRowCount = 4096

// Table aligns columns. It escapes every cell.
type Table struct {
	writer   *tabwriter.Writer
	buffer   *bufio.Writer // tabwriter writes each cell by itself
	rowCount int
	err      error
}

// NewTable starts a table, with a header row if there are column names.
func NewTable(output io.Writer, columnNames ...string) *Table {
	const columnPadding = 2
	buffer := bufio.NewWriter(output)
	table := &Table{buffer: buffer, writer: tabwriter.NewWriter(buffer, 0, 0, columnPadding, ' ', 0)}
	if len(columnNames) > 0 {
		table.writeRow(columnNames)
	}
	return table
}

// AddRow adds one row. Cells are formatted as by fmt.Sprint.
func (t *Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = Escape(fmt.Sprint(cell))
	}
	t.writeRow(texts)
}

func (t *Table) writeRow(texts []string) {
	_, err := io.WriteString(t.writer, strings.TrimRight(strings.Join(texts, "\t"), "\t")+"\n")
	if t.rowCount++; err == nil && t.rowCount%maxBufferedRowCount == 0 {
		err = t.Flush()
	}
	t.err = cmp.Or(t.err, err)
}

// Flush writes the rest of the table, and returns the first error of any write.
func (t *Table) Flush() error { return cmp.Or(t.err, t.writer.Flush(), t.buffer.Flush()) }
