package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

func TestMergedDelaysAreWeightedByAccess(t *testing.T) {
	const hosts = `{"access_count": 900, "seconds": {"10": {"20": 0, "40": 900, "100": 900, "2147483647": 900}}}
{"access_count": 100, "seconds": {"12": {"20": 0, "40": 0, "100": 100, "2147483647": 100}}}
`
	var output strings.Builder
	if err := mergeReports(strings.NewReader(hosts), &output); err != nil {
		t.Fatal(err)
	}
	var merged mergedReport
	if err := json.Unmarshal([]byte(output.String()), &merged); err != nil {
		t.Fatal(err)
	}
	actual := []float64{float64(merged.AccessCount), merged.MedianDelayMS, merged.P99DelayMS, merged.MaxDelayMS}
	if expected := []float64{1000, 31, 94, 100}; !slices.Equal(actual, expected) {
		t.Errorf("access count, p50, p99 and maximum are %v, expected %v", actual, expected)
	}
	if expected := []int{900, 0, 100}; !slices.Equal(merged.SavedCounts, expected) {
		t.Errorf("saved counts are %v, expected %v", merged.SavedCounts, expected)
	}
}
