package corpus

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// formatRates returns a table of outcome counts, with one row per script.
func formatRates(trials []*trial) string {
	trialsByScript := map[string][]*trial{}
	for _, trial := range trials {
		trialsByScript[trial.script.name] = append(trialsByScript[trial.script.name], trial)
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "script\trecordings\t")
	for _, outcome := range outcomes {
		fmt.Fprintf(table, "%s\t", outcome)
	}
	fmt.Fprintln(table, "rate\t")
	writeRow := func(label string, trials []*trial) {
		counts := countOutcomes(trials)
		fmt.Fprintf(table, "%s\t%d\t", label, len(trials))
		for _, outcome := range outcomes {
			fmt.Fprintf(table, "%d\t", counts[outcome])
		}
		fmt.Fprintf(table, "%.2f%%\t\n", 100*float64(counts[reproduced])/float64(len(trials)))
	}
	for _, name := range slices.Sorted(maps.Keys(trialsByScript)) {
		writeRow(name, trialsByScript[name])
	}
	writeRow("total", trials)
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}

// formatFailures returns the first failure of each script and outcome, with the number like it.
func formatFailures(trials []*trial) string {
	groups := map[string][]*trial{}
	for _, trial := range trials {
		if trial.failure != nil {
			key := fmt.Sprintf("%s: %s", trial.script.name, trial.outcome)
			groups[key] = append(groups[key], trial)
		}
	}
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		first := groups[key][0]
		fmt.Fprintf(&text, "%s %d times, first in run %s\n    %v\n", key, len(groups[key]), first.run, first.failure)
	}
	return text.String()
}

func countOutcomes(trials []*trial) map[outcome]int {
	counts := map[outcome]int{}
	for _, trial := range trials {
		counts[trial.outcome]++
	}
	return counts
}
