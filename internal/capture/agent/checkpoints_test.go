package agent

import (
	"testing"
	"time"

	"reprise/internal/capture/ring"
)

func TestProcessThatIsAboutToPollGetsTheCheckpointRequest(t *testing.T) {
	const pollInterval = 2 * time.Second
	a, owner, startTime := &Agent{}, &script{processes: map[*ring.Process]*process{}}, time.Now()
	var siblings [2]*process
	for index := range siblings {
		added := &process{script: owner, source: &ring.Process{Number: uint32(index + 1)}}
		added.checkpoint = checkpointState{dueTime: startTime.Add(time.Duration(1-index) * time.Hour), isDisplaced: true}
		for count := range 2 {
			added.checkpoint.noteActivity(startTime.Add(time.Duration(2*count+index)*pollInterval/2), uint64(count+1))
		}
		siblings[index], owner.processes[added.source] = added, added
	}
	now := startTime.Add(2*pollInterval - checkpointSpacing/2)
	if a.mayRequestCheckpoint(siblings[1], 1, now) {
		t.Error("process 2 displaces the request of process 1, which is about to poll")
	}
	if siblings[1].checkpoint.requestTime = now; !a.mayRequestCheckpoint(siblings[0], 2, now) {
		t.Error("process 1 is about to poll, and does not displace the request of process 2")
	}
}
