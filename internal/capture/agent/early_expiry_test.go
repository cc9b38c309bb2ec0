package agent

import (
	"testing"
	"time"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func TestStreamsAllowEarlyExpiryOnceTwoStoresOfAGroupAreUpgraded(t *testing.T) {
	names := []string{"a1", "a2", "a3", "b1", "b2", "b3"}
	prober := clockProber{results: map[string]probeResult{}}
	var uploads uploader
	for _, name := range []string{"a3", "b1", "b2"} {
		prober.addResult(name, probeResult{status: quorum.Status{MinRetention: time.Hour}})
		uploads.allowsEarlyExpiry.Store(prober.hasMinRetention(names))
		streamName := storerpc.GetOwnerPrefix("e-host") + uploads.newStreamName()
		if actual, expected := storerpc.AllowsEarlyExpiry(streamName), name == "b2"; actual != expected {
			t.Errorf("after the upgrade of %s, AllowsEarlyExpiry(%q) is %v, expected %v", name, streamName, actual, expected)
		}
	}
}
