package retention

import (
	"fmt"
	"maps"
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

func TestRunThatOverlappedAFailureIsKeptAndReleasedWithIt(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	f.saveScript("earlier", "job", 0, -3*time.Hour, "10.0.0.9:6379")
	f.advanceClocks(3 * time.Hour)
	f.saveScript("failed", "job", 1, 0, "10.0.0.9:6379", "10.0.0.53:53")
	f.saveScript("writer", "job", 0, 0, "10.0.0.9:6379")
	f.saveScript("slow-clock", "job", 0, -100*time.Hour, "10.0.0.9:6379")
	f.saveScript("unrelated", "job", 0, 0, "10.0.0.8:6379", "10.0.0.53:53")
	statuses, err := ListRuns(f.ctx, catalog, recording.Filter{RunPattern: "writer"})
	requireNoError(t, err)
	requireEqual(t, "what keeps the run, and its expiry time", []any{statuses[0].KeptFor, statuses[0].ExpiryTime}, []any{[]string{"failed"}, time.Time{}})
	requireEqual(t, "what keeps the run of the slow host", f.getListedStatus("slow-clock").KeptFor, []string{"failed"})
	f.expireRuns()
	f.requireRuns("failed", "slow-clock", "writer")
	requireNoError(t, catalog.RemoveRun(f.ctx, "failed", false))
	f.runMaintenance()
	f.requireRuns()
}

func TestNeighborsAreBoundedAndPreferARarePeer(t *testing.T) {
	newRun := func(name string, endOffset time.Duration, peers ...string) related.Entry {
		summary := recording.Summary{StartTime: eventtest.StartTime, EndTime: recordingtest.EndTime.Add(endOffset), HasSucceeded: true, Peers: peers}
		return related.Entry{RunStatus: &recording.RunStatus{Name: name, Summary: summary}}
	}
	failed := newRun("failed", 0, "10.0.0.9:5432", "10.1.0.1:22", "127.0.0.1:6379", "/var/run/nscd/socket")
	failed.HasSucceeded, failed.HasFailed = false, true
	runs := []related.Entry{failed, newRun("device", time.Hour, "10.1.0.1:161"),
		newRun("other service", 0, "127.0.0.1:6380", "/var/run/nscd/socket")}
	expected := []string{"device"}
	for index := range 3 * maxNeighborCount {
		if runs = append(runs, newRun(fmt.Sprintf("run%03d", index), time.Duration(index)*time.Second, "10.0.0.9:5432")); index < maxNeighborCount-1 {
			expected = append(expected, runs[len(runs)-1].Name)
		}
	}
	requireEqual(t, "neighbors", slices.Sorted(maps.Keys(testPolicy.findNeighbors(runs))), expected)

	failed.HasFailed, failed.IsRunning = false, true
	requireEqual(t, "neighbors of a run that may still fail",
		slices.Sorted(maps.Keys(testPolicy.findNeighbors(runs[:3]))), expected[:1])
}

// All streams have about the same age, as after the replacement of all disks.
func TestCopiedRunsDisplaceNoNeighbor(t *testing.T) {
	f := startWithoutArchive(t)
	f.saveScript("writer", "job", 0, -30*time.Second, "10.0.0.9:6379")
	f.advanceClocks(30 * time.Second)
	f.saveScript("failed", "job", 1, 0, "10.0.0.9:6379")
	for index := range maxNeighborCount {
		f.saveScript(fmt.Sprint("unrelated", index), "job", 0, -10*time.Hour, "10.0.0.9:6379")
	}
	f.saveScript("passed", "job", 0, 0)
	f.expireRuns()
	if names := f.listRunNames(f.newCatalog(), recording.Filter{}); !slices.Contains(names, "writer") || slices.Contains(names, "passed") {
		t.Errorf(`the runs are %q, expected "writer" and not "passed"`, names)
	}
}

func TestOldestCopyGivesTheClockOffset(t *testing.T) {
	f := startFixture(t)
	f.saveScript("unrelated", "job", 0, -10*time.Hour, "10.0.0.9:6379")
	f.advanceClocks(10*time.Hour, 2) // the other two stores have new disks
	f.saveScript("failed", "job", 1, 0, "10.0.0.9:6379")
	f.expireRuns()
	f.requireRuns("failed")
}

func TestRunsThatShareADirectoryThroughRelativePathsAreNeighbors(t *testing.T) {
	f := startFixture(t)
	newScript := func(directory string) *eventtest.Process {
		script := eventtest.NewLog().AddScript(strings.ReplaceAll(directory, "/", "job-"), "10.0.0.1")
		script.Script.WorkingDirectory = directory
		return script
	}
	for name, script := range map[string]*eventtest.Process{
		"failed-lister":    newScript("/a").OpenFile(3, "/srv/queue", unix.O_DIRECTORY),
		"passed-find":      newScript("/b").OpenFile(3, "/srv/queue", unix.O_DIRECTORY).EnterAccess(unix.SYS_UNLINKAT, eventtest.NewBuffers(event.RolePath, "job-17")).ExitAccess(0, nil),
		"passed-creator":   newScript("/srv/queue").OpenFile(3, "job-18", unix.O_WRONLY|unix.O_CREAT),
		"unrelated-writer": newScript("/c").OpenFile(3, "output", unix.O_WRONLY|unix.O_CREAT),
		"unrelated-server": newScript("/srv/queue").ListenSocket(3, "0.0.0.0:8000"),
		"failed-glob":      newScript("/srv/inbox").OpenFile(3, ".", unix.O_DIRECTORY),
		"passed-sender":    newScript("/d").OpenFile(3, "/srv/inbox/1", unix.O_WRONLY|unix.O_CREAT),
		"failed-console":   newScript("/e").OpenFile(3, "/dev/ttyUSB0", unix.O_RDWR).OpenFile(4, "/usr/local/etc/devices", 0).OpenFile(5, "/dev/tty", unix.O_RDWR),
		"passed-console":   newScript("/f").OpenFile(3, "/dev/ttyUSB0", unix.O_RDWR),
		"passed-editor":    newScript("/g").OpenFile(3, "/usr/local/etc/devices", unix.O_WRONLY),
		"unrelated-prompt": newScript("/h").OpenFile(3, "/dev/tty", unix.O_RDWR),
	} {
		f.SaveStream(name, recordingtest.NewStream("first", script.ExitProcess(strings.Count(name, "failed"))))
	}
	f.expireRuns()
	f.requireRuns("failed-console", "failed-glob", "failed-lister", "passed-console", "passed-creator", "passed-editor", "passed-find", "passed-sender")
}

func TestRunsThatNameOnePeerDifferentlyAreNeighbors(t *testing.T) {
	f := startFixture(t)
	f.saveScript("failed", "job", 1, 0, "/run/redis.sock", "127.0.0.1:5432")
	for name, peer := range map[string]string{
		"passed-link": "/var/run/redis.sock", "passed-ipv6": "[::1]:5432", "unrelated-socket": "/run/other.sock", "unrelated-port": "[::1]:5433", "unrelated-address": "127.0.0.2:5432",
	} {
		f.saveScript(name, "job", 0, 0, peer)
	}
	f.expireRuns()
	f.requireRuns("failed", "passed-ipv6", "passed-link")
}

func TestRunThatChangedAParentDirectoryIsANeighborAndDisplacesNone(t *testing.T) {
	f := startWithoutArchive(t)
	saveRun := func(name string, exitCode int, addCalls func(*eventtest.Process) *eventtest.Process) {
		f.SaveStream(name, recordingtest.NewStream("first", addCalls(eventtest.NewLog().AddScript(name, "10.0.0.1")).ExitProcess(exitCode)))
	}
	saveRun("failed", 1, func(script *eventtest.Process) *eventtest.Process {
		return script.OpenFile(3, "/site/current/vlans", 0)
	})
	saveRun("writer", 0, func(script *eventtest.Process) *eventtest.Process {
		return script.OpenFile(3, "/site/current/vlans", unix.O_WRONLY)
	})
	expected := []string{"failed", "writer"}
	for index := range maxNeighborCount + 1 {
		name, directory := fmt.Sprintf("remover%02d", index), "/site/current"
		if index == 0 {
			directory = "/site/other"
		} else if index < maxNeighborCount {
			expected = append(expected, name)
		}
		saveRun(name, 0, func(script *eventtest.Process) *eventtest.Process {
			return script.EnterAccess(unix.SYS_UNLINKAT, eventtest.NewBuffers(event.RolePath, directory)).ExitAccess(0, nil)
		})
	}
	for range 2 { // the second listing uses the index
		for name, expected := range map[string][]string{"remover00": nil, "remover01": nil, "remover64": {"failed"}} {
			requireEqual(t, "what does not keep "+name, f.getListedStatus(name).NotKeptFor, expected)
		}
		f.runMaintenance()
	}
	f.expireRuns()
	f.requireRuns(slices.Sorted(slices.Values(expected))...)
}

func TestMarkKeepsTheNeighborsThatAreDueInTheSamePass(t *testing.T) {
	f := startWithoutArchive(t)
	var names []string
	for index := range runConcurrency + 8 { // so that a pass reaches the last run after it has finished others
		names = append(names, fmt.Sprintf("run%02d", index))
		f.saveScript(names[index], "job", 0, 0, "10.0.0.9:6379")
		requireNoError(t, f.client.Pin(f.ctx, names[index]))
	}
	f.expireRuns()
	requireNoError(t, f.newCatalog().MarkFailed(f.ctx, names[len(names)-1]))
	for _, name := range names {
		requireNoError(t, f.client.Unpin(f.ctx, name))
	}
	f.runMaintenance()
	f.requireRuns(names...)
}

// Without an original copy, the stores cannot tell an earlier run from one whose host had a slow clock.
func TestThreeNewDisksKeepNoUnrelatedRun(t *testing.T) {
	f := startFixture(t)
	f.saveScript("unrelated", "job", 0, -10*time.Hour, "10.0.0.9:6379")
	f.saveScript("passed", "job", 0, -10*time.Hour)
	f.advanceClocks(10 * time.Hour)
	f.saveScript("failed", "job", 1, 0, "10.0.0.9:6379")
	for index := range f.maintainers {
		f.WaitUntilReplicated()
		f.EraseStore(index)
		f.StartStore(index)
	}
	f.expireRuns()
	var err error
	if names := f.listRunNames(f.newCatalog(), recording.Filter{}); !slices.Equal(names, []string{"failed"}) {
		err = fmt.Errorf("the runs are %v", names)
	}
	knownissue.ExpectFailure(t, "three-new-disks-keep-unrelated-runs", "the runs are [failed unrelated]", err)
}

func TestOtherSocketsOfOneFileNameDisplaceNoNeighbor(t *testing.T) {
	f := startWithoutArchive(t)
	f.saveScript("failed", "job", 1, 0, "/run/router/bird.ctl")
	f.saveScript("writer", "job", 0, -30*time.Second, "/run/router/bird.ctl")
	for index := range maxNeighborCount {
		f.saveScript(fmt.Sprint("other", index), "job", 0, 0, fmt.Sprintf("/run/router%d/bird.ctl", index))
	}
	f.expireRuns()
	requireEqual(t, "remaining neighbor", f.listRunNames(f.newCatalog(), recording.Filter{RunPattern: "writer"}), []string{"writer"})
}

const writerCount = maxNeighborCount + 6

func (f *fixture) saveFailureAndWriters() {
	f.t.Helper()
	f.saveScript("failed", "job", 1, 0, "10.0.0.9:6379")
	for index := range writerCount {
		f.saveScript(fmt.Sprint("writer", index), "job", 0, 0, "10.0.0.9:6379")
	}
}

func TestHalfFullStoresKeepAllRelatedRuns(t *testing.T) {
	f := startWithoutArchive(t)
	f.saveFailureAndWriters()
	f.expireRuns()
	var err error
	if count := len(f.countObjects()) - 1; count < writerCount {
		err = fmt.Errorf("only %d of %d writers are kept", count, writerCount)
	}
	knownissue.ExpectFailure(t, "failure-keeps-only-64-neighbors", "writers are kept", err)
}

func TestFailureKeepsAllRelatedRunsUntilTwoStoresAreHalfFull(t *testing.T) {
	f := startWithoutArchive(t)
	f.usesSpareSpace = true
	f.saveFailureAndWriters()
	f.saveScript("unrelated", "job", 0, 0, "10.0.0.8:6379")
	f.expireRuns()
	requireEqual(t, "run count", len(f.countObjects()), 1+writerCount)
	status, err := f.client.GetStatus(f.ctx, f.client.GetStoreNames()[0])
	requireNoError(t, err)
	f.quota = status.StoredBytes * 3 / 2
	for index, expectedCount := range []int{1 + writerCount, 1 + maxNeighborCount} {
		f.StopStore(index)
		f.StartStore(index)
		f.WaitUntilCaughtUp()
		for _, maintainer := range f.maintainers {
			maintainer.index.Load().changeState(func(state *indexState) { state.NextScanTime = time.Time{} })
			_, err := maintainer.runPass(f.ctx)
			requireNoError(t, err)
		}
		f.runMaintenance()
		requireEqual(t, fmt.Sprint("run count after a quota on store ", index), len(f.countObjects()), expectedCount)
	}
}
