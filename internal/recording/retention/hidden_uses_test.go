package retention

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/launch"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/storerpc"
)

func encodeSocketAddress(text string) []byte {
	address := netip.MustParseAddrPort(text)
	sockaddr := append([]byte{unix.AF_INET, 0, byte(address.Port() >> 8), byte(address.Port())}, address.Addr().AsSlice()...)
	return append(sockaddr, make([]byte, 8)...)
}

func TestPeerWithoutARecordedConnectRelatesRuns(t *testing.T) {
	f := startFixture(t)
	inheriting := eventtest.NewLog().AddScript("job", "10.0.0.1")
	inheriting.Script.Descriptors = []event.Inherited{{Descriptor: 3, Mode: unix.S_IFSOCK, RemoteAddress: encodeSocketAddress("10.0.0.8:6379")}}
	state := event.Buffers(nil).Append(event.RoleRemoteAddress, encodeSocketAddress("10.0.0.9:6379"))
	resumed := eventtest.NewLog().AddScript("job", "10.0.0.1").AddInput(event.CallDescriptorState, 0, state, 3)
	f.SaveStream("inheriting", recordingtest.NewStream("first", inheriting.ExitProcess(1)))
	f.SaveStream("resumed", recordingtest.NewStream("first", resumed.ExitProcess(1)))
	f.saveScript("writer8", "job", 0, 0, "10.0.0.8:6379")
	f.saveScript("writer9", "job", 0, 0, "10.0.0.9:6379")
	f.saveScript("unrelated", "job", 0, 0, "10.0.0.7:22")
	expected := []string{"inheriting", "resumed", "writer8", "writer9"}
	requireEqual(t, "runs with the peers", f.listRunNames(f.newCatalog(), recording.Filter{Peers: []string{":6379"}}), expected)
	f.expireRuns()
	f.requireRuns(expected...)
}

func TestRunWithAnOverflowMayHaveUsedAnything(t *testing.T) {
	for name, exitCode := range map[string]int{"it has passed": 0, "it has failed": 1} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			script := eventtest.NewLog().AddScript("job", "10.0.0.1").AddGap(event.GapOverflow, 10)
			f.SaveStream("overflowed", recordingtest.NewStream("first", script.ExitProcess(exitCode)))
			f.saveScript("other", "job", 1-exitCode, 0, "10.0.0.9:6379")
			f.expireRuns()
			f.requireRuns("other", "overflowed")
		})
	}
}

func TestNoRankedRunExpiresWhileHoldsCannotBeSaved(t *testing.T) {
	f := startFixture(t)
	f.saveScript("failed", "job", 1, 0, "10.0.0.9:6379")
	f.saveScript("neighbor", "job", 0, 0, "10.0.0.9:6379")
	f.runMaintenance()
	f.isRequestDropped.Store(new(func(string, *storerpc.Request) bool { return true }))
	maintainer := f.maintainers[0]
	current := maintainer.index.Load()
	requireError(t, maintainer.saveRelatedHolds(f.ctx, current, current.findEntry("neighbor")), "no quorum")
	f.isRequestDropped.Store(nil)
	requireNoError(t, maintainer.saveRelatedHolds(f.ctx, current, current.findEntry("neighbor")))
	run, err := f.client.GetRun(f.ctx, "neighbor")
	requireNoError(t, err)
	requireEqual(t, "number of hold records", len(recording.ListHoldRecords(run)), 1)
}

func TestLockOfAnInheritedFileRelatesRuns(t *testing.T) {
	f := startFixture(t)
	saveRun := func(name, path string, exitCode int) {
		script := eventtest.NewLog().AddScript("job", "10.0.0.1")
		script.Script.Descriptors = []event.Inherited{{Descriptor: 1, Mode: unix.S_IFREG, Path: "/var/log/jobs"}, {Descriptor: 9, Mode: unix.S_IFREG, Path: path}}
		f.SaveStream(name, recordingtest.NewStream("first", script.LockFile(9, unix.LOCK_EX).ExitProcess(exitCode)))
	}
	saveRun("failed", "/run/job.lock", 1)
	saveRun("holder", "/run/job.lock", 0)
	saveRun("unrelated", "/run/other.lock", 0)
	f.expireRuns()
	f.requireRuns("failed", "holder")
}

// inheritFile returns the description that record gives of path, opened with flags, as the descriptor number.
func inheritFile(t *testing.T, number int, path string, flags int) []event.Inherited {
	t.Helper()
	opened, err := unix.Open(path, flags, 0o600)
	requireNoError(t, err)
	defer unix.Close(opened)
	descriptors := slices.DeleteFunc(launch.ListInherited(), func(inherited event.Inherited) bool { return inherited.Descriptor != opened })
	descriptors[0].Descriptor = number
	return descriptors
}

func TestAccessModeOfAnInheritedFileRelatesRuns(t *testing.T) {
	f := startFixture(t)
	directory := t.TempDir()
	requireNoError(t, os.Mkdir(filepath.Join(directory, "queue"), 0o700))
	saveRun := func(run string, number int, name string, flags int) {
		script := eventtest.NewLog().AddScript("job", "10.0.0.1")
		script.Script.Descriptors = inheritFile(t, number, filepath.Join(directory, name), flags)
		f.SaveStream(run, recordingtest.NewStream("first", script.ExitProcess(strings.Count(run, "failed"))))
	}
	saveRun("passed-output", 1, "rows", unix.O_WRONLY|unix.O_CREAT)
	saveRun("passed-input", 0, "rows", unix.O_RDWR)
	saveRun("failed-reader", 3, "rows", unix.O_RDONLY)
	saveRun("unrelated-reader", 4, "rows", unix.O_RDONLY)
	saveRun("failed-logger", 3, "log", unix.O_WRONLY|unix.O_CREAT)
	saveRun("unrelated-logger", 3, "log", unix.O_WRONLY)
	saveRun("failed-lister", 3, "queue", unix.O_RDONLY)
	saveRun("passed-sender", 1, "queue/job", unix.O_WRONLY|unix.O_CREAT)
	f.expireRuns()
	f.requireRuns("failed-lister", "failed-logger", "failed-reader", "passed-input", "passed-output", "passed-sender")
}
