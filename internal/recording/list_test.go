package recording

import (
	"encoding/json"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

func TestListingDescribesRunsThatNobodySealed(t *testing.T) {
	f := startFixture(t)
	log := eventtest.NewLog()
	f.SaveStream("passed", recordingtest.NewStream("first", recordingtest.NewScript(log, "passed", 1, 0)))
	f.SaveStream("failed", recordingtest.NewStream("first", recordingtest.NewScript(log, "failed", 1, 3)))
	f.SaveStream("unfinished", recordingtest.NewStream("first", log.AddScript("unfinished", "10.0.0.1").AddGap(event.GapOverflow, 1)))
	statuses, err := f.newCatalog().ListRuns(f.ctx, Filter{})
	requireNoError(t, err)
	var rows []string
	for _, status := range statuses {
		rows = append(rows, fmt.Sprintf("%s failed=%v gaps=%d sealed=%v", status.Name, status.IsFailed(), status.GapCount, status.IsSealed))
	}
	requireEqual(t, "rows", rows, []string{
		"unfinished failed=false gaps=2 sealed=false", "failed failed=true gaps=0 sealed=true", "passed failed=false gaps=0 sealed=true",
	})
	requireEqual(t, "names", listNames(f.openRecording(f.newCatalog(), statuses[1].Recording.String())), []string{"failed"})
}

func TestFilters(t *testing.T) {
	f := startFixture(t)
	log := eventtest.NewLog()
	scanner := log.AddScript("scanner", "edge-1.example.net")
	scanner.Script.Labels = map[string]string{"ticket": "CHG-1", "team": "core"}
	for index := range 2 * maxSummaryPeerCount {
		scanner.ConnectSocket(3, "10.0.0.1:40000", fmt.Sprintf("10.1.0.%d:22", index))
	}
	f.SaveStream("cron/scan", recordingtest.NewStream("first", scanner.SetTime(30*time.Second).ExitProcess(0)))
	f.SaveStream("deploy", recordingtest.NewStream("first", recordingtest.NewScript(log, "deploy", 1, 1)))

	catalog, scan, deploy := f.newCatalog(), []string{"cron/scan"}, []string{"deploy"}
	for _, testCase := range []struct {
		filter   Filter
		expected []string
	}{
		{Filter{RunPattern: "cr*"}, scan},
		{Filter{OnlyFailed: true}, deploy},
		{Filter{HostPattern: "EDGE-1"}, scan},
		{Filter{HostPattern: "edge-*.example.net"}, scan},
		{Filter{HostPattern: "edge"}, nil},
		{Filter{Labels: []string{"ticket=CHG-1", "team"}}, scan},
		{Filter{Labels: []string{"ticket=CHG-1", "team=edge"}}, nil},
		{Filter{Peers: []string{"10.1.0.99"}}, scan},
		{Filter{Peers: []string{"10.1.0.99:23", "10.1.0.200"}}, nil},
		{Filter{Peers: []string{":6379"}}, deploy},
		{Filter{Peers: []string{"10.0.0.0/24"}}, deploy},
		{Filter{Until: eventtest.StartTime.Add(time.Second)}, scan},
		{Filter{Since: recordingtest.EndTime}, []string{"cron/scan", "deploy"}},
		{Filter{Since: recordingtest.EndTime.Add(time.Second)}, nil},
	} {
		requireEqual(t, fmt.Sprintf("result of %+v", testCase.filter), f.listRunNames(catalog, testCase.filter), testCase.expected)
	}
}

func TestCombinedRuns(t *testing.T) {
	f := startFixture(t)
	log, catalog := eventtest.NewLog(), f.newCatalog()
	for _, run := range []string{"cron-1", "cron-2", "manual"} {
		f.SaveStream(run, recordingtest.NewStream("first", recordingtest.NewScript(log, "sync", 1, 0)))
	}
	combined, err := catalog.CombineRuns(f.ctx, "incident", Filter{RunPattern: "cron-*"})
	requireNoError(t, err)
	opened := f.openRecording(f.newCatalog(), "incident")
	requireEqual(t, "ID", Hash(opened.ID), combined.Recording)
	requireEqual(t, "names", listNames(opened), []string{"sync", "sync-2"})
	requireEqual(t, "names of one run", listNames(f.openRecording(catalog, "cron-1")), []string{"sync"})

	withRun, err := catalog.CombineRuns(f.ctx, "manual", Filter{RunPattern: "cron-2"})
	requireNoError(t, err)
	requireEqual(t, "runs", f.openRecording(f.newCatalog(), FormatID(withRun.Recording)).Runs, []string{"cron-2", "manual"})
	_, err = catalog.CombineRuns(f.ctx, "", Filter{RunPattern: "none-*"})
	requireError(t, err, "matches the selection")

	requireError(t, catalog.RemoveRun(f.ctx, combined.Recording.String(), false), "combines 2 runs")
	requireNoError(t, catalog.RemoveRun(f.ctx, "cron-1", false))
	_, err = catalog.OpenRecording(f.ctx, "incident")
	requireError(t, err, `its run "cron-1" has expired or been removed`)
	requireNoError(t, catalog.RemoveRun(f.ctx, "incident", false))
	requireEqual(t, "runs", f.listRunNames(catalog, Filter{}), []string{"cron-2", "manual"})
}

func TestListingCompletesASummaryOfVersion0(t *testing.T) {
	f := startFixture(t)
	script := eventtest.NewLog().AddScript("script", "10.0.0.1")
	child := script.ForkChild()
	child.EnterAccess(unix.SYS_EXECVE, nil).AddInput(event.CallUnrecordedExec, 0, nil).EndProcess(0)
	f.SaveStream("run", recordingtest.NewStream("first", script.AddGap(event.GapDataLoss, 1).ExitProcess(0), child))
	current, err := f.newCatalog().SealRun(f.ctx, "run")
	requireNoError(t, err)
	requireEqual(t, "unrecorded count and incompleteness", []any{current.UnrecordedCount, current.IsIncomplete}, []any{1, true})

	old := current
	old.Version, old.UnrecordedCount, old.IsIncomplete = 0, 0, false
	encoded, err := json.Marshal(old)
	requireNoError(t, err)
	run, err := f.client.GetRun(f.ctx, "run")
	requireNoError(t, err)
	requireNoError(t, f.client.RemoveObjects(f.ctx, run.Records))
	requireNoError(t, f.client.PutRecord(f.ctx, "run", summaryPrefix+old.Recording.String(), encoded))
	statuses, err := f.newCatalog().ListRuns(f.ctx, Filter{})
	requireNoError(t, err)
	requireEqual(t, "summary", statuses[0].Summary, current)
}

func TestRunIsListedIfAStartExpiresDuringTheListing(t *testing.T) {
	f, log := startFixture(t), eventtest.NewLog()
	for _, name := range []string{"first", "second"} {
		f.SaveStream("cron", recordingtest.NewStream(name, recordingtest.NewScript(log, name, 1, 0)))
	}
	run, err := f.client.GetRun(f.ctx, "cron")
	requireNoError(t, err)
	requireNoError(t, f.client.RemoveObjects(f.ctx, run.Streams[:1]))
	f.WaitUntilReplicated()
	status, err := f.newCatalog().getCurrentStatus(f.ctx, run, new(atomic.Bool))
	requireNoError(t, err)
	requireEqual(t, "script count", status.ScriptCount, 1)
}
