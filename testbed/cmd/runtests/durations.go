package main

import (
	"cmp"
	_ "embed"
	"fmt"
	"slices"
	"strings"
)

const durationsPath = "testbed/cmd/runtests/durations.txt"

// recordedDurations has lines of the form DIRECTORY TEST SECONDS. An outdated line costs only time.
//
//go:embed durations.txt
var recordedDurations string

const (
	// otherTests, as the name of a test, gives the mean duration of the package's tests that have no line.
	otherTests = "*"
	// slowSeconds is the duration from which a test has its own line, and -short omits it.
	slowSeconds = 3
	// unknownSeconds is the estimate for a test of a package that has no line.
	unknownSeconds = 2
	// shardSeconds is the estimated duration of a full shard.
	shardSeconds = 15
)

type testKey struct{ directory, name string }

// durationTable has seconds.
type durationTable map[testKey]float64

func parseDurations(text string) (durationTable, error) {
	table := durationTable{}
	for line := range strings.Lines(text) {
		var key testKey
		var seconds float64
		if _, err := fmt.Sscan(line, &key.directory, &key.name, &seconds); err != nil {
			return nil, fmt.Errorf("%s: line %q: %w", durationsPath, line, err)
		}
		table[key] = seconds
	}
	return table, nil
}

// formatDurations returns the text of durations.txt for measured.
func formatDurations(measured durationTable) string {
	var lines []string
	quickSums, quickCounts := map[string]float64{}, map[string]float64{}
	for key, seconds := range measured {
		if seconds >= slowSeconds {
			lines = append(lines, fmt.Sprintf("%s %s %.0f\n", key.directory, key.name, seconds))
		} else {
			quickSums[key.directory] += seconds
			quickCounts[key.directory]++
		}
	}
	for directory, sum := range quickSums {
		lines = append(lines, fmt.Sprintf("%s %s %.1f\n", directory, otherTests, max(sum/quickCounts[directory], 0.1)))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

func (t durationTable) estimateSeconds(directory, name string) float64 {
	return cmp.Or(t[testKey{directory, name}], t[testKey{directory, otherTests}], unknownSeconds)
}

func (t durationTable) isSlow(directory, name string) bool {
	return t.estimateSeconds(directory, name) >= slowSeconds
}

// shard is the tests of one package and tier that one process runs.
type shard struct {
	directory, binaryPath string
	tier                  tier
	testNames             []string
	estimatedSeconds      float64
}

// divideTests puts each of names into one shard. A shard exceeds shardSeconds only if it has a single test.
func divideTests(directory string, names []string, durations durationTable) (shards []*shard) {
	openShards := map[tier]*shard{}
	for _, name := range names {
		seconds, testTier := durations.estimateSeconds(directory, name), getTestTier(directory, name)
		s := openShards[testTier]
		if s == nil || s.estimatedSeconds+seconds > shardSeconds {
			s = &shard{directory: directory, tier: testTier}
			if shards = append(shards, s); seconds < shardSeconds/2 {
				openShards[testTier] = s
			}
		}
		s.testNames, s.estimatedSeconds = append(s.testNames, name), s.estimatedSeconds+seconds
	}
	return shards
}
