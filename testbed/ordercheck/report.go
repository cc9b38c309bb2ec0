package ordercheck

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const countsHeader = "PROVEN\tLIKELY\tGUESS\tUNSEEN\tWRITE-READ\tWRITE-WRITE\tREAD-WRITE\tSTALE READ-WRITE\tALL"

func (c *Counts) formatCells() string {
	var cells []string
	for _, count := range c.Edges {
		cells = append(cells, fmt.Sprintf("%d/%d", count.Wrong, count.Total))
	}
	var all OrderingCounts
	for _, count := range c.Orderings {
		all = OrderingCounts{all.Total + count.Total, all.Found + count.Found, all.FoundWithoutGuesses + count.FoundWithoutGuesses}
	}
	for _, count := range append(c.Orderings[:], all) {
		cell := "-"
		if total := float64(count.Total); total > 0 {
			cell = fmt.Sprintf("%.2f%% (%.1f%%) of %d", 100*float64(count.Found)/total, 100*float64(count.FoundWithoutGuesses)/total, count.Total)
		}
		cells = append(cells, cell)
	}
	return strings.Join(cells, "\t")
}

// PrintSummary writes one line for each score.
func PrintSummary(output io.Writer, scores []*Score) {
	fmt.Fprintln(output, "Edges are wrong/all. Orderings are the share found (without guesses). CONFLICTING counts the wrong edges whose\n"+
		"requests do not commute, and UNKNOWN those without a truth, both by grade, and then the conflicting pairs without one.")
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "WORKLOAD\tLOAD\tREQUESTS\t"+countsHeader+"\tCONFLICTING\tUNKNOWN\tREJECTED\tLIVE")
	checkCount := 0
	for _, score := range scores {
		checkCount += score.CheckCount
		var live []string
		for _, result := range slices.Sorted(maps.Keys(score.LiveResults)) {
			live = append(live, fmt.Sprintf("%d %s", score.LiveResults[result], result))
		}
		edges := score.Edges
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%d,%d,%d\t%d,%d,%d; %d\t%d\t%s\n", score.Workload, score.Load, score.RequestCount, score.formatCells(),
			edges[0].WrongConflicting, edges[1].WrongConflicting, edges[2].WrongConflicting,
			edges[0].Unknown, edges[1].Unknown, edges[2].Unknown, score.UnknownPairCount, score.RejectedCount, strings.Join(live, ", "))
	}
	table.Flush()
	fmt.Fprintf(output, "The true order explains all %d values that were compared with it.\n", checkCount)
}

// PrintKinds writes the figures of each kind of statement. An edge counts for the kinds of both ends.
func (s *Score) PrintKinds(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s, %s\t%s\n", s.Workload, s.Load, countsHeader)
	for _, kind := range slices.Sorted(maps.Keys(s.Kinds)) {
		fmt.Fprintf(table, "  %s\t%s\n", kind, s.Kinds[kind].formatCells())
	}
	table.Flush()
}

// PrintExamples writes the examples. The requests of each are in the order that was claimed or missed.
func (s *Score) PrintExamples(output io.Writer) {
	for _, category := range slices.Sorted(maps.Keys(s.Examples)) {
		fmt.Fprintf(output, "%s, %s: %s\n    %s\n", s.Workload, s.Load, category, strings.Join(s.Examples[category], "\n    "))
	}
}
