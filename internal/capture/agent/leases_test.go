package agent_test

import (
	"slices"
	"testing"
	"time"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func TestSleepingScriptHasALeaseInsteadOfHeartbeats(t *testing.T) {
	const name = "job-20270101-000000-abcdef"
	h := startHarness(t)
	s, reader := h.admitScript(name), h.dialStores(config.ClientName)
	s.writeRequests(1)
	testcluster.WaitUntil(t, "a stream has a lease and has not grown for two seconds", func() bool {
		run, err := reader.GetRun(t.Context(), name)
		h.requireNoError(err)
		ages, _ := run.GetListedAges()
		return slices.ContainsFunc(run.Streams, func(stream quorum.Object) bool {
			return stream.HasLease(storerpc.LeaseDuration) && ages.Saved[stream.Name] > 2*time.Second
		})
	})
	s.writeRequests(1)
	h.finishScript(s)
}
