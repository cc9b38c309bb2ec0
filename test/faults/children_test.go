package faults

import (
	"syscall"
	"testing"

	"reprise/testbed/driver"
	"reprise/testbed/faultcheck"
	"reprise/testbed/require"
	"reprise/testbed/slots"
)

// The agent is frozen, so the ring fills while the host stays up.
func TestChildrenOfAFullRingAreOverflowGaps(t *testing.T) {
	t.Parallel()
	slots.Acquire(t)
	fleet, err := faultcheck.StartFleet(t.Context(), faultcheck.FleetOptions{Binary: binaryPath, Directory: t.TempDir(),
		AgentSettings: "admission_timeout = \"1m\"\nring_quota = \"1MiB\""})
	t.Cleanup(func() { require.NoError(t, fleet.Close()) })
	require.NoError(t, err)
	recordAfterSignal(t, fleet, "forks", "for i in $(seq 100); do /bin/true; done", syscall.SIGSTOP, fleet.GetAgentPID())
	require.NoError(t, syscall.Kill(fleet.GetAgentPID(), syscall.SIGCONT))
	require.NoError(t, fleet.WaitUntilSaved(t.Context()))

	rows, err := driver.Query[driver.DumpRow](t.Context(), fleet.Admin, "dump", "forks")
	require.NoError(t, err)
	gapCounts := map[string]int{}
	for _, row := range rows {
		if row.Gap != "" {
			gapCounts[row.Gap]++
		}
	}
	if len(gapCounts) != 1 || gapCounts["overflow"] == 0 {
		t.Errorf("gaps are %v, expected only overflow", gapCounts)
	}
	if result := runReprise(t, fleet.Admin, "replay", "forks", "--strict"); result.ExitStatus != driver.ExitGap {
		t.Errorf("replay: %+v, expected exit status %d", result, driver.ExitGap)
	}
}
