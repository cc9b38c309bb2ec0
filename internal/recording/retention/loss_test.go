package retention

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/recording/related"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// saveUnlabeledLink saves content as an agent of version 0.1.0 does, and returns its hash.
func (f *fixture) saveUnlabeledLink(run string, content []byte) quorum.Hash {
	f.t.Helper()
	blob := quorum.Blob{Hash: sha256.Sum256(content), Open: quorum.NewBytesContent(content)}
	requireNoError(f.t, f.client.SaveBlobs(f.ctx, run, "owner", []quorum.Blob{blob}))
	return blob.Hash
}

func TestStartThatSpansTheUpgradeKeepsItsUnlabeledLinks(t *testing.T) {
	f := startFixture(t)
	f.saveScript("cron", "job", 0, -24*time.Hour)
	unusedHash := f.saveUnlabeledLink("cron", []byte("code of the start that expires"))
	f.advanceClocks(24 * time.Hour)

	log, library := eventtest.NewLog(), []byte("library that was mapped before the upgrade")
	script := recordingtest.MapFile(log, log.AddScript("job", "10.0.0.1"), library).ExitProcess(1)
	usedHash := f.saveUnlabeledLink("cron", library)
	f.SaveStream("cron", recordingtest.NewStream("spanning", script)) // with a labeled link
	f.expireRuns()

	requireEqual(t, "scripts", f.listScripts(f.newCatalog(), "cron"), []string{"job"})
	f.WaitUntil("the unused blob is deleted", func() bool { return f.client.ReadBlob(f.ctx, unusedHash, io.Discard) != nil })
	f.WaitUntilReplicated()
	requireNoError(t, f.client.ReadBlob(f.ctx, usedHash, io.Discard))
}

// saveWrongTombstone sends an administrator's tombstone without a signature, which takes effect on one store and does not replicate.
func (f *fixture) saveWrongTombstone(data []byte) {
	connection := f.NewDialer(f.IssueIdentity("faulty", pki.RoleAdmin))(f.Groups[0].Stores[0])
	defer connection.Close()
	entry, _ := object.EncodeEntry(quorum.Position{}, object.Entry{Data: data, IsFinal: true})
	_, err := storerpc.Call(f.ctx, connection, &storerpc.Request{Method: storerpc.MethodAppend, Key: object.GetTombstoneKey(data), Payload: [][]byte{entry}})
	requireNoError(f.t, err)
}

func TestWrongTombstoneOfOneStoreReleasesNothing(t *testing.T) {
	f := startFixture(t)
	f.saveScript("failed", "job", 1, 0, "10.0.0.9:6379")
	f.saveScript("neighbor", "job", 0, 0, "10.0.0.9:6379")
	f.saveScript("pinned", "job", 0, 0)
	f.saveScript("passed", "job", 0, 0)
	requireNoError(t, f.newCatalog().PinRun(f.ctx, "pinned"))
	f.runMaintenance()
	f.advanceClocks(2 * testRetention)

	var data []byte
	for name, kind := range map[string]object.Kind{"failed": object.KindStream, "pinned": object.KindPin} {
		run, err := f.client.GetRun(f.ctx, name)
		requireNoError(t, err)
		for _, listed := range run.ListObjects() {
			if listed.Kind == kind {
				data = object.AppendRemoval(data, object.NewRemoval(listed.Info))
			}
		}
	}
	f.saveWrongTombstone(data)

	requireNoError(t, f.runPasses(f.maintainers))
	for range 8 { // each listing takes the two stores that answer first
		f.requireRuns("failed", "neighbor", "pinned")
	}
}

func TestEveryFailedStartOfAReusedNameKeepsItsNeighbors(t *testing.T) {
	f := startFixture(t)
	f.saveScript("writer", "job", 0, 0, "10.0.0.9:6379")
	f.saveScript("cron", "job", 1, 0, "10.0.0.9:6379")
	f.advanceClocks(time.Hour)
	for index := range 20 {
		f.saveScript("cron", "job", 1, time.Hour+time.Duration(index)*time.Second, "10.0.0.9:6379")
	}
	f.runMaintenance()
	f.expireRuns()
	f.requireRuns("cron", "writer")
	statuses, err := ListRuns(f.ctx, f.newCatalog(), recording.Filter{RunPattern: "writer"})
	requireNoError(t, err)
	requireEqual(t, "what keeps the writer", statuses[0].KeptFor, []string{"cron"})
}

func TestNeighborLimitAppliesToEachFailedStartAndSparesReusedNames(t *testing.T) {
	newRun := func(name string, startHour, endHour int) related.Entry {
		return related.Entry{RunStatus: &recording.RunStatus{Name: name, Summary: recording.Summary{
			StartTime: eventtest.StartTime.Add(time.Duration(startHour) * time.Hour), EndTime: eventtest.StartTime.Add(time.Duration(endHour) * time.Hour),
			HasSucceeded: true, HasRepeatedScript: startHour != endHour, Peers: []string{"10.0.0.9:5432"},
		}}}
	}
	failed := newRun("failed", 0, 10)
	failed.HasSucceeded, failed.HasFailed = false, true
	failed.Failures = []recording.Interval{{Start: failed.StartTime, End: failed.StartTime}, {Start: failed.EndTime, End: failed.EndTime}}
	runs := []related.Entry{failed, newRun("cron", -100, 100)}
	for index := range maxNeighborCount {
		runs = append(runs, newRun(fmt.Sprint("early", index), 0, 0), newRun(fmt.Sprint("late", index), 10, 10))
	}
	requireEqual(t, "neighbor count", len(testPolicy.findNeighbors(runs)), len(runs)-1)
}

func TestServerAndClientScriptsAreNeighbors(t *testing.T) {
	f := startFixture(t)
	for index, name := range []string{"passed-server", "failed-server", "unrelated-server"} {
		address := fmt.Sprint("127.0.0.1:", 8000+index)
		server := eventtest.NewLog().AddScript("server", "10.0.0.1").ListenSocket(3, fmt.Sprint("0.0.0.0:", 8000+index))
		f.SaveStream(name, recordingtest.NewStream("first", server.AcceptConnection(3, 4, address, "127.0.0.1:40000").ExitProcess(index%2)))
	}
	f.saveScript("failed-client", "client", 1, 0, "127.0.0.1:8000")
	f.saveScript("passed-client", "client", 0, 0, "127.0.0.1:8001")
	f.expireRuns()
	f.requireRuns("failed-client", "failed-server", "passed-client", "passed-server")
}

func TestUnreadableFailedRunDelaysExpiry(t *testing.T) {
	f := startFixture(t)
	peers := []string{"10.9.0.1:22"} // it sorts last, so the summary lacks it
	for index := range 100 {
		peers = append(peers, fmt.Sprintf("10.1.0.%d:22", index))
	}
	f.saveScript("failed", "job", 1, 0, peers...)
	f.saveScript("neighbor", "job", 0, 0, peers[0])
	f.saveScript("passed", "job", 0, 0)
	f.runMaintenance()
	f.advanceClocks(2 * testRetention)
	f.areBlobsUnreadable.Store(true)
	failure := f.runPasses(f.maintainers)
	f.areBlobsUnreadable.Store(false)
	f.runMaintenance()
	f.requireRuns("failed", "neighbor")
	requireError(t, failure, "injected")
}

func TestCombinationWithALostRunKeepsItsRuns(t *testing.T) {
	f := startFixture(t)
	f.saveScript("job-passed", "job", 0, 0)
	f.SaveStream("job-lost", recordingtest.NewStream("first", eventtest.NewLog().AddScript("lost", "10.0.0.1")))
	f.combineRuns("incident", "job-*")
	f.expireRuns()
	f.requireRuns("incident", "job-lost", "job-passed")
}

func TestPinnedCombinationIsRemovedOnlyByForce(t *testing.T) {
	f := startFixture(t)
	catalog := f.newCatalog()
	f.saveRuns(2, 0)
	id := f.combineRuns("incident", "run*").Recording
	requireNoError(t, catalog.PinRun(f.ctx, "incident"))
	requireError(t, catalog.RemoveRun(f.ctx, "incident", false), "is pinned")
	f.openRecording(f.newCatalog(), id.String())
	requireNoError(t, catalog.RemoveRun(f.ctx, "incident", true))
	f.requireRuns("run00", "run01")
}

func TestNoDiskIsEmptiedAfterLongOutagesOrClockJumps(t *testing.T) {
	for name, indexes := range map[string][]int{"one store": {0}, "two stores": {0, 1}, "all stores": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.saveScript("failed", "job", 1, 0, "10.0.0.9:6379")
			f.saveScript("neighbor", "job", 0, 0, "10.0.0.9:6379")
			// Catch-up would restore the objects of an emptied disk, but not this file.
			getMarkerPath := func(index int) string { return filepath.Join(f.GetDirectory(index), "objects-0", "marker") }
			for index := range quorum.GroupSize {
				requireNoError(t, os.WriteFile(getMarkerPath(index), nil, 0o600))
			}
			for range 6 {
				f.advanceClocks(180*24*time.Hour, indexes...)
			}
			f.runMaintenance()
			f.requireRuns("failed", "neighbor")
			for index := range quorum.GroupSize {
				_, err := os.Stat(getMarkerPath(index))
				requireNoError(t, err)
			}
		})
	}
}

func TestWrongTombstoneReleasesNothingWhileASecondStoreIsDown(t *testing.T) {
	f := startFixture(t)
	f.saveScript("failed", "job", 1, 0, "10.0.0.9:6379")
	f.saveScript("neighbor", "job", 0, 0, "10.0.0.9:6379")
	f.runMaintenance()
	f.advanceClocks(2 * testRetention)
	run, err := f.client.GetRun(f.ctx, "failed")
	requireNoError(t, err)
	f.saveWrongTombstone(object.AppendRemoval(nil, object.NewRemoval(run.Streams[0].Info)))
	f.StopStore(2)
	for range 3 {
		for _, maintainer := range f.maintainers[:2] {
			_, _ = maintainer.runPass(f.ctx) // what matters is what it leaves
		}
	}
	if runs, isVerified, err := f.client.ListRuns(f.ctx); err != nil || isVerified || len(runs) != 2 || len(runs[0].Streams) != 1 {
		t.Errorf("listing has %d runs (verified %t, error %v), expected both and no verification", len(runs), isVerified, err)
	}
	f.StartStore(2)
	f.WaitUntilCaughtUp()
	f.requireRuns("failed", "neighbor")
}

func TestRunsThatShareAFileOrDatagramsAreNeighbors(t *testing.T) {
	f := startFixture(t)
	newScript := func() *eventtest.Process {
		return eventtest.NewLog().AddScript("job", "10.0.0.1").OpenFile(9, "/etc/hosts", 0).OpenFile(8, "/dev/null", unix.O_WRONLY)
	}
	renamed := eventtest.NewBuffers(event.RolePath, "new.tmp").Append(event.RolePath, []byte("inventory.json"))
	for name, script := range map[string]*eventtest.Process{
		"failed-reader":      newScript().OpenFile(3, "/var/run/state", unix.O_RDONLY).OpenFile(4, "/srv/inventory.json", unix.O_RDONLY),
		"passed-writer":      newScript().OpenFile(3, "/run/state", unix.O_WRONLY),
		"passed-renamer":     newScript().EnterAccess(unix.SYS_RENAME, renamed).ExitAccess(0, nil),
		"unrelated-reader":   newScript().OpenFile(3, "/run/state", unix.O_RDONLY),
		"unrelated-writer":   newScript().OpenFile(3, "/srv/state", unix.O_WRONLY),
		"failed-lister":      newScript().OpenFile(3, "/var/spool/jobs", unix.O_DIRECTORY),
		"passed-creator":     newScript().OpenFile(3, "/var/spool/jobs/17", unix.O_WRONLY|unix.O_CREAT),
		"failed-writer":      newScript().OpenFile(3, "/tmp/lock", unix.O_RDWR),
		"passed-checker":     newScript().AddInput(unix.SYS_NEWFSTATAT, 0, eventtest.NewBuffers(event.RolePath, "/tmp/lock")),
		"failed-receiver":    newScript().BindDatagramSocket(3, "0.0.0.0:514").ReceiveDatagram(3, "10.0.0.2:40000", "up"),
		"passed-sender":      newScript().BindDatagramSocket(3, "0.0.0.0:0").SendDatagram(3, "10.0.0.1:514", "up"),
		"unrelated-sender":   newScript().BindDatagramSocket(3, "0.0.0.0:0").SendDatagram(3, "10.0.0.1:162", "up"),
		"failed-sender":      newScript().BindDatagramSocket(3, "0.0.0.0:0").SendDatagram(3, "10.0.0.3:9000", "up"),
		"passed-receiver":    newScript().BindDatagramSocket(3, "10.0.0.3:9000"),
		"unrelated-receiver": newScript().BindDatagramSocket(3, "10.0.0.3:9001"),
	} {
		f.SaveStream(name, recordingtest.NewStream("first", script.ExitProcess(strings.Count(name, "failed"))))
	}
	f.expireRuns()
	f.requireRuns("failed-lister", "failed-reader", "failed-receiver", "failed-sender", "failed-writer",
		"passed-checker", "passed-creator", "passed-receiver", "passed-renamer", "passed-sender", "passed-writer")
}

func TestRedirectedOutputIsAWriteThatConflictsWithNoOtherRedirection(t *testing.T) {
	f := startFixture(t)
	newScript := func(outputPath string) *eventtest.Process {
		script := eventtest.NewLog().AddScript("job", "10.0.0.1")
		script.Script.Descriptors = []event.Inherited{{Descriptor: 1, Mode: unix.S_IFREG, Path: outputPath}}
		return script
	}
	f.SaveStream("failed", recordingtest.NewStream("first", newScript("/var/log/jobs").OpenFile(3, "/srv/report", unix.O_RDONLY).ExitProcess(1)))
	f.SaveStream("producer", recordingtest.NewStream("first", newScript("/srv/report").ExitProcess(0)))
	f.SaveStream("unrelated", recordingtest.NewStream("first", newScript("/var/log/jobs").ExitProcess(0)))
	f.expireRuns()
	f.requireRuns("failed", "producer")
}
