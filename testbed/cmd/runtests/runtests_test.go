package main

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestEachTestIsInOneShardOfItsTier(t *testing.T) {
	durations := durationTable{{"internal/a", "TestSlow"}: 100, {"internal/a", otherTests}: 1}
	names := []string{"TestFirst", "TestSlow", "TestTimingOfStart"}
	for index := range 40 {
		names = append(names, fmt.Sprint("TestNew", index))
	}
	var divided []string
	for _, s := range divideTests("internal/a", names, durations) {
		divided = append(divided, s.testNames...)
		if isTiming := slices.Contains(s.testNames, "TestTimingOfStart"); isTiming != (s.tier == tierTiming) ||
			(isTiming || s.estimatedSeconds > shardSeconds) && len(s.testNames) != 1 {
			t.Errorf("unexpected shard %+v", s)
		}
	}
	if slices.Sort(divided); !slices.Equal(divided, slices.Sorted(slices.Values(names))) {
		t.Errorf("the shards have %v, expected %v", divided, names)
	}
}

func TestQueueReturnsTheLongestShardFirst(t *testing.T) {
	var q queue
	for _, seconds := range []float64{2, 9, 1, 9, 5} {
		q.push(&shard{estimatedSeconds: seconds})
	}
	var actual []float64
	for s := q.popLongest(); s != nil; s = q.popLongest() {
		actual = append(actual, s.estimatedSeconds)
	}
	if expected := []float64{9, 9, 5, 2, 1}; !slices.Equal(actual, expected) {
		t.Errorf("the order is %v, expected %v", actual, expected)
	}
}

func TestBatchesSeparateRaceDetectionAndEqualNames(t *testing.T) {
	actual := groupPackages([]string{"internal/a", "internal/b/a", "internal/c", "test/d"}, false)
	expected := []*batch{
		{[]string{"internal/a", "internal/c"}, true}, {[]string{"internal/b/a"}, true}, {[]string{"test/d"}, false},
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the batches are %+v, expected %+v", actual, expected)
	}
}

func TestFormattedDurationsCanBeParsed(t *testing.T) {
	actual, err := parseDurations(formatDurations(durationTable{{"a", "TestA"}: 1, {"a", "TestB"}: 2, {"a", "TestC"}: 30}))
	if expected := (durationTable{{"a", otherTests}: 1.5, {"a", "TestC"}: 30}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the table is %v with error %v, expected %v", actual, err, expected)
	}
	if _, err := parseDurations(recordedDurations); err != nil {
		t.Error(err)
	}
}

func FuzzParseDurations(f *testing.F) {
	f.Add("internal/a TestA 3\ninternal/a * 0.1\n")
	f.Fuzz(func(t *testing.T, text string) {
		if table, err := parseDurations(text); err == nil && len(table) > strings.Count(text, "\n")+1 {
			t.Errorf("%q has %d entries", text, len(table))
		}
	})
}

const outcomeVariable = "RUNTESTS_TEST_OUTCOME"

// TestShardOutcomes runs its own binary as a shard, in which outcomeVariable selects how the test ends.
func TestShardOutcomes(t *testing.T) {
	switch os.Getenv(outcomeVariable) {
	case "":
	case "subtest":
		t.Run("passing", func(t *testing.T) { t.Log("output of a passing test") })
		t.Run("failing", func(t *testing.T) { t.Parallel(); t.Error("planted failure") })
		return
	case "panic":
		go func() { panic("planted failure") }()
		select {}
	case "skip":
		t.SkipNow()
	case "exit":
		os.Exit(0)
	default:
		return
	}
	converterPath, err := runGo(t.Context(), nil, "tool", "-n", "test2json")
	if err != nil {
		t.Fatal(err)
	}
	binaryPath, _ := os.Executable()
	for _, testCase := range []struct{ outcome, testName, expectedOutput string }{
		{"pass", t.Name(), ""},
		{"skip", t.Name(), "Skipped tests:\n. " + t.Name()},
		{"pass", "TestMissing", "TestMissing did not pass"},
		{"subtest", t.Name(), "planted failure"},
		{"panic", t.Name(), "planted failure"},
		{"exit", t.Name(), "os.Exit(0)"},
	} {
		t.Setenv(outcomeVariable, testCase.outcome)
		var output strings.Builder
		r := &runner{processorCount: 2, converterPath: converterPath, report: newReport(&output)}
		s := &shard{directory: ".", binaryPath: binaryPath, tier: tierUnit, testNames: []string{testCase.testName}}
		r.report.expectShard(s)
		r.report.addResult(r.runShard(t.Context(), s))
		err := r.report.printSummary("")
		isPassing := testCase.expectedOutput == "" || testCase.outcome == "skip"
		if (err == nil) != isPassing || !strings.Contains(output.String(), testCase.expectedOutput) ||
			strings.Contains(output.String(), "output of a passing test") {
			t.Errorf("%+v: the error is %v, and the output:\n%s", testCase, err, &output)
		}
	}
}
