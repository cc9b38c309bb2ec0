package main

import (
	"slices"
	"strings"
)

// tier says how a test is compiled, and what may run beside it.
type tier string

const (
	tierUnit   tier = "unit"   // product code runs in the test's process, under the race detector
	tierBinary tier = "binary" // product code runs in bin/reprise, which has no race detector
	tierIdle   tier = "idle"   // the planted failures need idle processors
	tierTiming tier = "timing" // a duration is compared with a bound, so nothing else runs
)

var allTiers = []tier{tierUnit, tierBinary, tierIdle, tierTiming}

// timingPrefix puts a test of any package into tierTiming.
const timingPrefix = "TestTiming"

// idlePackageFlags has the packages of tierIdle, each with the flag that enables its tests.
var idlePackageFlags = map[string]string{"test/reproducers": "-reproducers", "test/workloads": "-workloads"}

// timingTests are in tierTiming although their names lack timingPrefix.
var timingTests = []string{"TestHungDiskWithoutAgentDoesNotDelayCommandAtTheProcessLimit"}

// getPackageTier returns the tier of the package in directory, which is relative to the repository's root.
func getPackageTier(directory string) tier {
	switch {
	case idlePackageFlags[directory] != "":
		return tierIdle
	case strings.HasPrefix(directory, "test/"):
		return tierBinary
	}
	return tierUnit
}

func getTestTier(directory, testName string) tier {
	if strings.HasPrefix(testName, timingPrefix) || slices.Contains(timingTests, testName) {
		return tierTiming
	}
	return getPackageTier(directory)
}
