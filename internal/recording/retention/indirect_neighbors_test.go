package retention

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/recording/related"
	"reprise/testbed/knownissue"
)

func TestLoopbackAndHostAddressAreOnePeer(t *testing.T) {
	for name, exitCode := range map[string]int{"the local client has passed": 0, "the local client has failed": 1} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.saveScript("local", "job", exitCode, 0, "127.0.0.1:6379", "127.0.0.1:53") // its host is 10.0.0.1
			remote := eventtest.NewLog().AddScript("job", "10.0.0.2").ConnectSocket(3, "10.0.0.2:40000", "10.0.0.1:6379")
			f.SaveStream("remote", recordingtest.NewStream("first", remote.ExitProcess(1-exitCode)))
			f.saveScript("other-host", "job", 0, 0, "10.0.0.8:6379")
			f.saveScript("other-port", "job", 0, 0, "127.0.0.1:6380", "10.0.0.1:53")
			f.saveScript("other-loopback", "job", 0, 0, "127.0.0.2:6379")
			f.expireRuns()
			f.requireRuns("local", "remote")
		})
	}
}

func TestDebianHostAddressIsTheLoopbackPeer(t *testing.T) {
	f := startFixture(t)
	f.saveScript("failed", "job", 1, 0, "127.0.0.1:6379")
	f.saveScript("neighbor", "job", 0, 0, "127.0.1.1:6379")
	f.saveScript("unrelated", "job", 0, 0, "127.0.1.1:6380")
	f.expireRuns()
	f.requireRuns("failed", "neighbor")
}

func TestConnectWithTheSizeOfSockaddrStorageHasAPeer(t *testing.T) {
	const sockaddrStorageSize = 128
	f := startFixture(t)
	sockaddr := make([]byte, sockaddrStorageSize)
	copy(sockaddr, eventtest.EncodeAddress("10.0.0.9:6379"))
	script := eventtest.NewLog().AddScript("job", "10.0.0.1").EnterAccess(unix.SYS_CONNECT, eventtest.NewBuffers(event.RolePeerAddress, sockaddr), 3)
	f.SaveStream("failed", recordingtest.NewStream("first", script.ExitAccess(0, nil).ExitProcess(1)))
	f.saveScript("neighbor", "job", 0, 0, "10.0.0.9:6379")
	requireEqual(t, "runs with the peer", f.listRunNames(f.newCatalog(), recording.Filter{Peers: []string{":6379"}}), []string{"failed", "neighbor"})
	f.expireRuns()
	f.requireRuns("failed", "neighbor")
}

func TestCommandLineThatAnEarlierReleaseTruncatedIsNoRepetition(t *testing.T) {
	f := startFixture(t)
	for index, exitCode := range []int{0, 0, 1} {
		clockOffset := time.Duration(index) * 5 * time.Hour
		script := eventtest.NewLog().AddScript("netctl", "10.0.0.1")
		_, _ = rand.Read(script.Script.ID[:])
		script.Key.Script, script.Script.StartTime = script.Script.ID, script.Script.StartTime.Add(clockOffset)
		script.Script.Argv = []string{strings.Repeat("x", 16<<10) + "..."}
		script.ExitProcess(exitCode)
		for eventIndex := range script.Events {
			script.Events[eventIndex].Time += int64(clockOffset)
		}
		stream := &recordingtest.StreamBuilder{Name: rand.Text(), Time: recordingtest.EndTime.Add(clockOffset)}
		f.SaveStream("rollout", stream.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events)))
		f.advanceClocks(5 * time.Hour)
	}
	f.expireRuns()
	requireEqual(t, "script count", len(f.listScripts(f.newCatalog(), "rollout")), 3)
}

// saveLostScript saves the start of a script that connects to peer and fails. saveTail saves the rest.
func (f *fixture) saveLostScript(run, peer string) (saveTail func()) {
	script := eventtest.NewLog().AddScript("job", "10.0.0.1")
	savedCount := len(script.Events)
	script.ConnectSocket(3, "10.0.0.1:40000", peer).ExitProcess(1)
	head := &recordingtest.StreamBuilder{Name: "head", Time: recordingtest.EndTime}
	f.SaveStream(run, head.AddScript(script).AddEvents(script, 0, savedCount, savedCount))
	return func() {
		tail := &recordingtest.StreamBuilder{Name: "tail", Time: recordingtest.EndTime}
		f.SaveStream(run, tail.AddEvents(script, savedCount, len(script.Events), len(script.Events)))
	}
}

func TestLostScriptKeepsConcurrentRunsUntilItsEventsArrive(t *testing.T) {
	f := startFixture(t)
	saveTail := f.saveLostScript("lost", "10.0.0.9:6379")
	f.saveScript("earlier", "job", 0, -time.Second, "10.0.0.8:6379")
	f.saveScript("neighbor", "job", 0, time.Second, "10.0.0.9:6379")
	f.saveScript("unrelated", "job", 0, time.Second, "10.0.0.8:6379")
	f.advanceClocks(3 * time.Hour)
	f.saveScript("later", "job", 0, 3*time.Hour, "10.0.0.8:6379")
	f.expireRuns()
	f.getListedStatus("unrelated") // a listing saves holds
	f.requireRuns("lost", "neighbor", "unrelated")
	saveTail()
	f.expireRuns()
	f.requireRuns("lost", "neighbor")
}

func TestRunThatStartsDuringAnOutageIsKeptForALostScript(t *testing.T) {
	f := startFixture(t)
	f.saveLostScript("lost", "10.0.0.9:6379") // the stores cannot tell how long it runs on
	f.advanceClocks(3 * time.Hour)
	f.saveScript("neighbor", "job", 0, 3*time.Hour, "10.0.0.9:6379")
	f.expireRuns()
	var err error
	if !slices.Contains(f.listRunNames(f.newCatalog(), recording.Filter{}), "neighbor") {
		err = errors.New("the neighbor has expired")
	}
	knownissue.ExpectFailure(t, "long-outage-expires-later-neighbor", "the neighbor has expired", err)
}

func TestLostScriptKeepsABoundedNumberOfUnrelatedRuns(t *testing.T) {
	f := startFixture(t)
	f.usesSpareSpace = true
	f.saveLostScript("lost", "10.0.0.9:6379")
	for index := range maxNeighborCount + 3 {
		f.saveScript(fmt.Sprint("unrelated", index), "job", 0, time.Second)
	}
	f.expireRuns()
	requireEqual(t, "run count", len(f.listRunNames(f.newCatalog(), recording.Filter{})), maxNeighborCount+1)
}

// saveDatedJob saves five starts with dated names. The first overlaps the tail of saveLostScript.
func (f *fixture) saveDatedJob(run string, peers ...string) {
	const interval = testRetention / 2
	for index := range 5 {
		f.saveScript(run, fmt.Sprint("backup-2027-01-0", index+1), 0, time.Second+time.Duration(index)*interval, peers...)
		f.advanceClocks(interval)
	}
}

func TestLostScriptDoesNotStopTheExpiryOfADatedJob(t *testing.T) {
	for name, repetitionCount := range map[string]int{"only dated names": 0, "also a repeated name": 2} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.saveLostScript("lost", "10.0.0.9:6379")
			f.saveDatedJob("backup")
			for range repetitionCount {
				f.saveScript("backup", "check", 0, 5*testRetention/2)
			}
			f.runMaintenance()
			if scripts := f.listScripts(f.newCatalog(), "backup"); slices.Contains(scripts, "backup-2027-01-02") {
				t.Errorf("scripts is %v, expected backup-2027-01-02 to have expired", scripts)
			}
		})
	}
}

func TestNeighborWithDatedNamesIsKeptForALostScript(t *testing.T) {
	f := startFixture(t)
	f.saveLostScript("lost", "10.0.0.9:6379")
	f.saveDatedJob("neighbor", "10.0.0.9:6379")
	f.expireRuns()
	var err error
	if !slices.Contains(f.listRunNames(f.newCatalog(), recording.Filter{}), "neighbor") {
		err = errors.New("the neighbor has expired")
	}
	knownissue.ExpectFailure(t, "lost-script-expires-dated-neighbor", "the neighbor has expired", err)
}

func TestNeighborOfALostScriptIsKeptWhileItsBacklogArrives(t *testing.T) {
	f := startFixture(t)
	f.saveLostScript("lost", "10.0.0.9:6379")
	f.saveScript("neighbor", "job", 0, time.Second, "10.0.0.9:6379")
	f.expireRuns()
	f.getListedStatus("neighbor") // a listing saves holds
	lost, neighbor := f.getListedStatus("lost").RunStatus, f.getListedStatus("neighbor").RunStatus
	isKept := func() bool {
		runs := []related.Entry{{RunStatus: &lost}, {RunStatus: &neighbor}}
		_, isSelected := testPolicy.findNeighbors(runs)["neighbor"]
		return isSelected || len(neighbor.Holds) > 0
	}
	requireEqual(t, "isKept while the script is lost", isKept(), true)
	// This is the status after each late segment. A real segment gives it for only 5 seconds, so the test would depend on timing.
	lost.IsRunning, lost.HasLostHost, lost.LostEnds = true, false, nil
	var err error
	if !isKept() {
		err = errors.New("nothing keeps the neighbor")
	}
	knownissue.ExpectFailure(t, "slow-backlog-expires-neighbor-of-lost-script", "nothing keeps the neighbor", err)
}
