package retention

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/model/resource"
	"reprise/internal/recording/recordingtest"
)

// fileScript is one start of a script that opens one file.
type fileScript struct {
	run, path string
	openFlags int
	exitCode  int
	offset    time.Duration
	// isLegacy gives it the registration and the segment header of an agent of release 0.1.0.
	isLegacy bool
}

func (f *fixture) saveFileScript(options fileScript) {
	f.t.Helper()
	script := eventtest.NewLog().AddScript("job", "10.0.0.1")
	_, _ = rand.Read(script.Script.ID[:])
	script.Key.Script, script.Script.StartTime = script.Script.ID, script.Script.StartTime.Add(options.offset)
	if !options.isLegacy {
		script.Script.Processor = "processor"
	}
	script.OpenFile(3, options.path, options.openFlags).ExitProcess(options.exitCode)
	var encoder segment.RangeEncoder
	encoder.Reset(script.Key, 0)
	for index := range script.Events {
		encoder.Append(&script.Events[index])
	}
	stream := &recordingtest.StreamBuilder{Name: rand.Text(), Time: recordingtest.EndTime.Add(options.offset)}
	stream.AddSegment(segment.Metadata{Scripts: []event.Script{*script.Script}}, &encoder)
	for index := 0; options.isLegacy && index < len(script.Events); index++ {
		for use := range resource.ListUses(&script.Events[index]) { // readers skip an unknown address family
			stream.Segments[0].Metadata = bytes.ReplaceAll(stream.Segments[0].Metadata, []byte(use.Encode()), []byte("\xfe"+use.Encode()[1:]))
		}
	}
	f.SaveStream(options.run, stream)
}

func TestFileNeighborIsKeptWhicheverReleaseRecordedIt(t *testing.T) {
	for name, isFailureLegacy := range map[string]bool{"legacy failure": true, "current failure": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.saveFileScript(fileScript{run: "failed", path: "/site/vlans", exitCode: 1, isLegacy: isFailureLegacy})
			f.saveFileScript(fileScript{run: "legacy-writer", path: "/site/vlans", openFlags: unix.O_WRONLY, isLegacy: true})
			f.saveFileScript(fileScript{run: "current-writer", path: "/site/vlans", openFlags: unix.O_WRONLY})
			f.saveFileScript(fileScript{run: "legacy-reader", path: "/site/vlans", isLegacy: true})
			f.saveFileScript(fileScript{run: "unrelated", path: "/site/routes", openFlags: unix.O_WRONLY, isLegacy: true})
			for range 2 { // the second listing uses the index
				for run, expected := range map[string][]string{"legacy-writer": {"failed"}, "current-writer": {"failed"}, "unrelated": nil} {
					requireEqual(t, "what keeps "+run, f.getListedStatus(run).KeptFor, expected)
				}
				f.runMaintenance()
			}
			f.expireRuns()
			f.requireRuns("current-writer", "failed", "legacy-writer")
		})
	}
}

func TestLegacyRepetitionThatSharedAFileIsKept(t *testing.T) {
	f := startFixture(t)
	f.saveFileScript(fileScript{run: "cron", path: "/site/vlans", openFlags: unix.O_WRONLY, offset: -3 * time.Hour, isLegacy: true})
	f.advanceClocks(3 * time.Hour)
	f.saveFileScript(fileScript{run: "cron", path: "/site/vlans", openFlags: unix.O_WRONLY, isLegacy: true})
	f.saveFileScript(fileScript{run: "failed", path: "/site/vlans", exitCode: 1, isLegacy: true})
	f.expireRuns()
	f.requireRuns("cron", "failed")
	status := f.getListedStatus("cron")
	requireEqual(t, "script count and end time", []any{status.ScriptCount, status.EndTime.Equal(recordingtest.EndTime)}, []any{1, true})
}

// The manifest of the first starts is a delta of one that goes with the later starts.
func TestSummaryThatOutlivesItsManifestIsCompleted(t *testing.T) {
	const keptCount, laterCount = 6, 10
	f := startFixture(t)
	for index := range keptCount + laterCount {
		if index == keptCount {
			f.saveScript("cron-check", "check", 1, 0)
			f.combineRuns("incident", "cron*")
			f.advanceClocks(24 * time.Hour)
		}
		offset := time.Duration(index)*time.Second + time.Duration(min(index/keptCount, 1))*24*time.Hour
		f.saveFileScript(fileScript{run: "cron", path: "/site/vlans", offset: offset, isLegacy: true})
		_, err := f.newCatalog().SealRun(f.ctx, "cron")
		requireNoError(t, err)
	}
	f.runMaintenance()
	f.expireRuns()
	requireEqual(t, "script count", f.getListedStatus("cron").ScriptCount, keptCount)
}
