package replay

import (
	"slices"
	"testing"
)

// machineModel returns the sample of a replay that has reserved some cores.
type machineModel func(reservedCount int) loadSample

func listDecisions(model machineModel, sampleCount int) (coreCounts []int) {
	var policy reservationPolicy
	for reservedCount := 0; len(coreCounts) < sampleCount; coreCounts = append(coreCounts, reservedCount) {
		sample := model(reservedCount)
		sample.reservedCount = reservedCount
		reservedCount = policy.chooseCoreCount(sample)
	}
	return coreCounts
}

// newMachineModel has 32 cores, of which other programs use busyCount.
func newMachineModel(liveCount, busyCount int) machineModel {
	return func(reservedCount int) loadSample {
		return loadSample{
			accessRate: float64(100_000 * (1 + reservedCount)), stallRate: 20_000, liveCount: liveCount, coreLimit: 28,
			idleCoreCount: float64(max(0, 32-busyCount-reservedCount)),
		}
	}
}

func changeModel(model machineModel, change func(*loadSample)) machineModel {
	return func(reservedCount int) loadSample {
		sample := model(reservedCount)
		change(&sample)
		return sample
	}
}

func TestReservationConverges(t *testing.T) {
	for name, test := range map[string]struct {
		model         machineModel
		expectedCount int
	}{
		"a core for each script and the poller": {newMachineModel(10, 0), 11},
		"one script":                            {newMachineModel(1, 0), 2},
		"more scripts than cores":               {newMachineModel(400, 0), 28},
		"half of the cores are busy":            {newMachineModel(400, 16), 15},
		"all cores are busy":                    {newMachineModel(10, 32), 0},
		"few stalls":                            {changeModel(newMachineModel(10, 0), func(sample *loadSample) { sample.stallRate = 100 }), 0},
		"five replays":                          {changeModel(newMachineModel(10, 0), func(sample *loadSample) { sample.coreLimit = 5 }), 5},
		"two cores":                             {changeModel(newMachineModel(10, 0), func(sample *loadSample) { sample.coreLimit = 1 }), 0},
	} {
		t.Run(name, func(t *testing.T) {
			if coreCounts := listDecisions(test.model, 100); slices.ContainsFunc(coreCounts[20:], func(count int) bool { return count != test.expectedCount }) {
				t.Errorf("reserved %v, expected to stay at %d", coreCounts, test.expectedCount)
			}
		})
	}
}

func TestReservationGrowsWhenOtherLoadEnds(t *testing.T) {
	sampleCount := 0
	coreCounts := listDecisions(func(reservedCount int) loadSample {
		if sampleCount++; sampleCount < 20 {
			return newMachineModel(400, 24)(reservedCount)
		}
		return newMachineModel(400, 0)(reservedCount)
	}, 40)
	if coreCounts[18] > 7 || coreCounts[39] != 28 {
		t.Errorf("reserved %v, expected at most 7 and then 28", coreCounts)
	}
}

// A hypervisor, or a program that is pinned to the same cores, leaves idle time elsewhere.
func TestSlowerReservationIsRetriedRarely(t *testing.T) {
	coreCounts := listDecisions(func(reservedCount int) loadSample {
		sample := newMachineModel(10, 0)(reservedCount)
		sample.accessRate = 100_000 / float64(1+reservedCount)
		return sample
	}, 1000)
	if reservedCount := len(slices.DeleteFunc(coreCounts, func(count int) bool { return count == 0 })); reservedCount > 60 {
		t.Errorf("reserved cores in %d of 1000 samples, expected at most 60", reservedCount)
	}
}
