package retention

import (
	"testing"

	"reprise/testbed/knownissue"
)

func TestPassingRunsMakeRoomInFullStores(t *testing.T) {
	f := startFixture(t)
	f.saveRuns(12, 0)
	f.runMaintenance()
	status, err := f.client.GetStatus(f.ctx, f.client.GetStoreNames()[0])
	requireNoError(t, err)
	f.quota = status.StoredBytes * 3 / 4
	f.advanceClocks(testRetention / 2)
	f.runMaintenance()
	knownissue.ExpectFailure(t, "full-stores-keep-passing-runs", "no quorum", f.client.CheckWritable(f.ctx))
}
