package retention

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
	"reprise/testbed/knownissue"
)

// The state is that after the loss of all three groups and the restore of the first.
func TestNeighborStaysWhileTwoGroupsAreEmpty(t *testing.T) {
	requireNoError(t, checkNeighborsWithTwoEmptyGroups(t, 0))
}

// The first group has kept its disks, so its stores have known the runs for longer than a restore may take.
func TestSurvivingGroupKeepsNeighborWhileTwoAreEmpty(t *testing.T) {
	knownissue.ExpectIntermittentFailure(t, "surviving-group-expires-race-neighbor", "have expired", checkNeighborsWithTwoEmptyGroups(t, maxRestoreDuration))
}

// checkNeighborsWithTwoEmptyGroups checks again after elapsed, unless that is 0.
func checkNeighborsWithTwoEmptyGroups(t *testing.T, elapsed time.Duration) error {
	const failureCount = 32 // so that the first group has all of some neighbor, and nothing of its failure
	f := startGroups(t, 3, disableArchive)
	for index := range failureCount {
		for prefix, exitCode := range map[string]int{"failed": 1, "neighbor": 0} {
			script := eventtest.NewLog().AddScript("job", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", fmt.Sprintf("10.0.1.%d:22", index)).ExitProcess(exitCode)
			f.SaveStream(fmt.Sprint(prefix, index), recordingtest.NewStream("first", script))
		}
	}
	f.runMaintenance()
	for _, maintainer := range f.maintainers {
		maintainer.getTime = func() time.Time { return time.Now().Add(3 * maxOverlapMargin) }
	}
	f.runMaintenance()
	f.WaitUntilReplicated()
	for _, changeStore := range []func(index int){f.EraseStore, f.StartStore} {
		for index := range 2 * quorum.GroupSize {
			changeStore(quorum.GroupSize + index)
		}
	}
	f.WaitUntilCaughtUp()
	listNeighbors := func() []string { return f.listRunNames(f.newCatalog(), recording.Filter{RunPattern: "neighbor*"}) }
	expired := listNeighbors()
	f.expireRuns()
	if elapsed > 0 {
		for _, maintainer := range f.maintainers {
			maintainer.getTime = func() time.Time { return time.Now().Add(elapsed) }
		}
		f.runMaintenance()
	}
	remaining := listNeighbors()
	if expired = slices.DeleteFunc(expired, func(name string) bool { return slices.Contains(remaining, name) }); len(expired) > 0 {
		return fmt.Errorf("the neighbors %q have expired", expired)
	}
	return nil
}
