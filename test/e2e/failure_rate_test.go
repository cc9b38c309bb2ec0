package e2e

import (
	"flag"
	"fmt"
	"math"
	"testing"
)

var failureRateRunCount = flag.Int("failure-rate-runs", 0, "number of runs of each example, with and again without recording; 0 skips TestFailureRates")

// proportion is a rate with its 95% Wilson score interval.
type proportion struct{ rate, lowerBound, upperBound float64 }

func estimateProportion(failureCount, runCount int) proportion {
	const z = 1.96
	count := float64(runCount)
	rate := float64(failureCount) / count
	center := rate + z*z/(2*count)
	margin := z * math.Sqrt(rate*(1-rate)/count+z*z/(4*count*count))
	return proportion{rate, (center - margin) / (1 + z*z/count), (center + margin) / (1 + z*z/count)}
}

func (p proportion) String() string {
	return fmt.Sprintf("%.1f%% (%.1f to %.1f)", 100*p.rate, 100*p.lowerBound, 100*p.upperBound)
}

func TestEstimateProportion(t *testing.T) {
	if actual, expected := estimateProportion(10, 100).String(), "10.0% (5.5 to 17.4)"; actual != expected {
		t.Errorf("10 of 100 is %s, expected %s", actual, expected)
	}
}

// Recording must not hide a bug. Native and recorded runs alternate, so both see the same load.
func TestFailureRates(t *testing.T) {
	runCount := *failureRateRunCount
	if runCount == 0 {
		t.Skip("pass -failure-rate-runs 2000")
	}
	f := newExampleFixture(t)
	for _, example := range examples {
		f.runSubtest(example.name, func(f fixture) {
			var failureCounts [2]int
			for index, run := range f.runExamples(example, createRunNames(example, 1, 2*runCount), func(index int) bool { return index%2 == 1 }) {
				if run.HasFailed {
					failureCounts[index%2]++
				}
			}
			native, recorded := estimateProportion(failureCounts[0], runCount), estimateProportion(failureCounts[1], runCount)
			f.Logf("%s: failure rate over %d runs: native %s, recorded %s", example.name, runCount, native, recorded)
			if recorded.upperBound < native.lowerBound {
				f.Error("the interval of the recorded runs is entirely below that of the native runs")
			}
		})
	}
}
