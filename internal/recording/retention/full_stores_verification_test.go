package retention

import (
	"testing"
)

func TestIntactRunPassesVerificationOnFullStores(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("run", 1)
	f.quota = 1
	f.advanceClocks(0)
	_, err := f.newCatalog().SealRun(f.ctx, "run")
	requireError(t, err, "not saved")
	_, reports, err := f.newCatalog().VerifyRecording(f.ctx, "run")
	requireNoError(t, err)
	for _, report := range reports {
		requireNoError(t, report.Err)
	}
}
