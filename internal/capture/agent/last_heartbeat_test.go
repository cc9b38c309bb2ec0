package agent

import (
	"testing"
	"time"

	"reprise/internal/capture/ring"
	"reprise/internal/storage/store/storetest"
)

func TestNoHeartbeatFollowsTheLastEndOfARun(t *testing.T) {
	a := newUploadingAgent(t.Context(), t, storetest.StartGroups(t, 1, nil))
	r := a.getRun("run")
	// This is the state between the release of the last End and the removal of the script.
	r.scripts[&script{run: r, processes: map[*ring.Process]*process{}}] = true
	expected := r.lastFlushTime
	if a.writeHeartbeats(time.Now().Add(time.Hour)); !r.lastFlushTime.Equal(expected) {
		t.Error("the run has a heartbeat after its last End, which outdates its final recording")
	}
}
