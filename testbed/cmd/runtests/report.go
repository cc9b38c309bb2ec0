package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"
)

type packageKey struct {
	directory string
	tier      tier
}

// total sums the results of the shards of a package or a tier.
type total struct {
	first, last                        *result // by start time and by end time
	seconds, processorSeconds          float64
	pendingCount, shardCount, runCount int
	hasFailed                          bool
}

func (t *total) add(r *result) {
	if t.first == nil || r.startTime.Before(t.first.startTime) {
		t.first = r
	}
	t.last, t.seconds = r, t.seconds+r.endTime.Sub(r.startTime).Seconds()
	t.pendingCount, t.shardCount, t.runCount = t.pendingCount-1, t.shardCount+1, t.runCount+len(r.testNames)
	t.processorSeconds += r.processorSeconds
	t.hasFailed = t.hasFailed || r.err != nil
}

// report prints each failure at once, each package when its last shard has ended, and then a summary.
type report struct {
	mutex         sync.Mutex
	output        io.Writer
	startTime     time.Time
	packages      map[packageKey]*total
	tiers         map[tier]*total
	testDurations durationTable
	failures      []string
	skipped       []string
}

func newReport(output io.Writer) *report {
	return &report{
		output: output, startTime: time.Now(),
		packages: map[packageKey]*total{}, tiers: map[tier]*total{}, testDurations: durationTable{},
	}
}

func getTotal[Key comparable](totals map[Key]*total, key Key) *total {
	if totals[key] == nil {
		totals[key] = new(total)
	}
	return totals[key]
}

func (r *report) printf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.output, format, arguments...)
}

func (r *report) expectShard(s *shard) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getTotal(r.packages, packageKey{s.directory, s.tier}).pendingCount++
}

func (r *report) addResult(outcome *result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, seconds := range outcome.testSeconds {
		r.testDurations[testKey{outcome.directory, name}] = seconds
	}
	for _, name := range outcome.skippedTests {
		r.skipped = append(r.skipped, outcome.directory+" "+name)
	}
	if outcome.err != nil {
		fmt.Fprintf(r.output, "%s%v\nFAIL\t%s, in the shard %s\n",
			outcome.failureOutput, outcome.err, outcome.directory, strings.Join(outcome.testNames, "|"))
		failure := strings.Join(outcome.failedTests, " ")
		if failure == "" {
			failure = strings.ReplaceAll(outcome.err.Error(), "\n", "; ")
		}
		r.failures = append(r.failures, outcome.directory+": "+failure)
	}
	getTotal(r.tiers, outcome.tier).add(outcome)
	t := getTotal(r.packages, packageKey{outcome.directory, outcome.tier})
	if t.add(outcome); t.pendingCount == 0 {
		r.printTotal(fmt.Sprintf("%-6s %s", outcome.tier, outcome.directory), t, "")
	}
}

func (r *report) printTotal(name string, t *total, suffix string) {
	status := "ok"
	if t.hasFailed {
		status = "FAIL"
	}
	fmt.Fprintf(r.output, "%-4s %-46s %4d tests in %3d shards take %5.0f s and %5.0f CPU s, from %3.0f to %3.0f s%s\n",
		status, name, t.runCount, t.shardCount, t.seconds, t.processorSeconds,
		t.first.startTime.Sub(r.startTime).Seconds(), t.last.endTime.Sub(r.startTime).Seconds(), suffix)
}

// printSummary returns an error if a shard has failed, or if none has run. durations is the result of formatDurations.
func (r *report) printSummary(durations string) error {
	fmt.Fprintf(r.output, "\nSeconds of the slow tests, and the mean of the others:\n%s\n", durations)
	if slices.Sort(r.skipped); len(r.skipped) > 0 {
		fmt.Fprintf(r.output, "Skipped tests:\n%s\n\n", strings.Join(slices.Compact(r.skipped), "\n"))
	}
	for _, name := range allTiers {
		if t := r.tiers[name]; t != nil {
			busyFraction := 1 - t.last.endTimes.getIdleFractionSince(t.first.startTimes)
			r.printTotal("tier "+string(name), t, fmt.Sprintf(", processors %.0f%% busy", 100*busyFraction))
		}
	}
	switch {
	case len(r.failures) > 0:
		return fmt.Errorf("these tests failed:\n%s", strings.Join(r.failures, "\n"))
	case len(r.tiers) == 0:
		return errors.New("no test has run")
	}
	return nil
}
