package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

var metrics = []struct {
	name     string
	format   string
	getValue func(measurement) float64
}{
	{"accesses/s saved (first start to sealed)", "%.0f", func(m measurement) float64 {
		return float64(m.recording.AccessCount) / m.sealedTime.Sub(m.recorded.StartTime).Seconds()
	}},
	{"script slowdown (recorded / native)", "%.3f", func(m measurement) float64 {
		return float64(m.recorded.LoopDuration) / float64(m.native.LoopDuration)
	}},
	{"native request loop, s", "%.3f", func(m measurement) float64 { return m.native.LoopDuration.Seconds() }},
	{"recorded request loop, s", "%.3f", func(m measurement) float64 { return m.recorded.LoopDuration.Seconds() }},
	{"last exit to sealed, s", "%.3f", func(m measurement) float64 { return m.sealedTime.Sub(m.recorded.EndTime).Seconds() }},
	{"stored bytes per access", "%.1f", func(m measurement) float64 {
		return float64(m.recording.StoredBytes) / float64(m.recording.AccessCount)
	}},
	{"replay time with indexing, s", "%.3f", func(m measurement) float64 { return m.firstReplayDuration.Seconds() }},
	{"replay time once indexed, s", "%.3f", func(m measurement) float64 { return m.secondReplayDuration.Seconds() }},
}

// printSummary prints each metric's median and range, and omits those that were not measured.
func printSummary(output io.Writer, measurements []measurement) error {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "\nmetric\tmedian\tminimum\tmaximum")
	for _, metric := range metrics {
		values := make([]float64, len(measurements))
		for index, measurement := range measurements {
			values[index] = metric.getValue(measurement)
		}
		slices.Sort(values)
		last := len(values) - 1
		if values[last] == 0 {
			continue
		}
		fmt.Fprint(table, metric.name)
		for _, value := range []float64{(values[last/2] + values[(last+1)/2]) / 2, values[0], values[last]} {
			fmt.Fprintf(table, "\t"+metric.format, value)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
