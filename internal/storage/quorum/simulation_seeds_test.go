package quorum_test

import "testing"

// Each of these seeds has shown a fault of the stores or of the simulation.
func TestRetentionSimulationWithSeedsThatHaveFailed(t *testing.T) {
	directory, seeds := t.TempDir(), []int{15, 41, 61, 281, 1100, 2108, 1200431}
	requireSuccess(t, runSchedules(t, len(seeds), func(index int) error { return runRetentionSchedule(seeds[index-1], directory, nil) }))
}
