package sandbox

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

func TestFindingEveryHostIDListsTheProcessesOnce(t *testing.T) {
	started, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	defer started.Close()
	var innerIDs []int
	for doorbell := started.Arena.GetDoorbell(0); len(innerIDs) < 5; {
		channel, err := started.Arena.Allocate(doorbell)
		if err == nil {
			err = started.StartProcess(channel)
		}
		if err == nil {
			channel.SendSystemCall(unix.SYS_GETTID)
			err = channel.Await(doorbell, &event.Event{}, time.Minute)
		}
		if err != nil {
			t.Fatal(err)
		}
		innerIDs = append(innerIDs, channel.GetProcessID())
	}
	started.listProcesses(nil)
	expected := started.hostIDs
	if len(expected) == 0 {
		t.Skip("the kernel lacks CONFIG_PROC_CHILDREN")
	}
	// As after the reuse of PIDs.
	started.hostIDs, started.innerIDs = map[int]int{innerIDs[0]: expected[innerIDs[1]]}, map[int]int{expected[innerIDs[0]]: innerIDs[1]}
	const markerID = -1
	for index, innerID := range innerIDs {
		if hostID := started.FindHostID(innerID); hostID == 0 || hostID != expected[innerID] {
			t.Errorf("process %d has the host PID %d, expected %d", innerID, hostID, expected[innerID])
		}
		if index == 0 {
			started.hostIDs[markerID] = 1
		}
	}
	if started.FindHostID(0) != 0 || started.hostIDs[markerID] == 0 {
		t.Error("the processes were listed again")
	}
}
