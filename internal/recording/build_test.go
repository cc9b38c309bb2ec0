package recording

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

func TestRecordingHasTheProcessesAndEventsThatWereSaved(t *testing.T) {
	log := eventtest.NewLog()
	shell := log.AddScript("deploy", "10.0.0.1", "sh", "deploy.sh")
	first := shell.ForkChild()
	grandchild := first.ForkChild().AddGap(event.GapOverflow, 5).ExitProcess(0)
	first.ExecProgram("python3", "apply.py").AddInput(event.CallPreempt, 0, nil).ExitProcess(2)
	second := shell.WaitChild(first).ExecProgram("bash").ForkChild().ExitProcess(0)
	shell.ExitProcess(1)

	opened := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", shell, second, grandchild, first))
	requireEqual(t, "names", listNames(opened), []string{"deploy", "deploy/1", "deploy/1/1", "deploy/2"})
	requireEqual(t, "processes", opened.ListProcesses(), log.ListProcesses())
	for index := range log.ListProcesses() {
		requireSameEvents(t, readEvents(t, opened, index), readEvents(t, log, index))
	}
}

// Whichever parts of a process each stream holds, the recording has every event that any
// stream has, once, and a gap with exact counts for everything else.
func TestSpansAndGapsCoverEveryEventOnce(t *testing.T) {
	catalog := newLocalCatalog(t)
	rapid.Check(t, func(generator *rapid.T) {
		script := eventtest.NewLog().AddScript("script", "10.0.0.1")
		for _, step := range rapid.SliceOfN(rapid.IntRange(0, 5), 0, 30).Draw(generator, "steps") {
			switch step {
			case 0:
				script.AddGap(event.GapOverflow, 3)
			case 1:
				script.AddInput(unix.SYS_GETPID, 1, nil)
			default:
				script.WritePayload(1, "text")
			}
		}
		script.ExitProcess(0)
		isSaved := make([]bool, len(script.Events))
		streams := []*recordingtest.StreamBuilder{{Name: "a"}, {Name: "b"}, {Name: "c"}}
		for _, stream := range streams {
			stream.AddScript(script)
			for range rapid.IntRange(0, 3).Draw(generator, "range count") {
				first := rapid.IntRange(0, len(isSaved)).Draw(generator, "first")
				next := min(len(isSaved), first+rapid.IntRange(0, 60).Draw(generator, "length"))
				stream.AddEvents(script, first, next, rapid.IntRange(1, 9).Draw(generator, "segment length"))
				for index := first; index < next; index++ {
					isSaved[index] = true
				}
			}
		}
		opened := openStreams(t, catalog, streams...)
		defer opened.Close()
		checkCoverage(generator, opened, script, isSaved)
	})
}

func checkCoverage(t *rapid.T, opened *Recording, script *eventtest.Process, isSaved []bool) {
	var expected, actual []event.Event
	for index, e := range script.Events {
		if isSaved[index] && e.Kind != event.KindGap {
			expected = append(expected, e)
		}
	}
	reader, _ := opened.OpenEvents(t.Context(), 0)
	events, err := drainReader(reader)
	if err != nil {
		t.Fatal(err)
	}
	var gaps []event.Gap
	var nextIndex, accessCount, savedAccessCount uint64
	for _, e := range events {
		gap, isGap := event.FindGap(&e, accessCount)
		if e.Index != nextIndex || isGap && gap.FirstAccess != accessCount+1 || e.Kind == event.KindEntry && e.Access != accessCount+1 {
			t.Fatalf("event %+v follows index %d and access %d", e, nextIndex, accessCount)
		}
		if nextIndex = e.GetNextIndex(); isGap {
			gaps, accessCount = append(gaps, gap), accessCount+uint64(max(gap.AccessCount, 0))
		} else if actual = append(actual, e); e.Kind == event.KindEntry {
			accessCount++
			savedAccessCount++
		}
	}
	process, hasEnd := opened.ListProcesses()[0], isSaved[len(isSaved)-1]
	if !reflect.DeepEqual(actual, expected) || !slices.Equal(gaps, process.Gaps) || process.AccessCount != savedAccessCount {
		t.Fatalf("read %+v with gaps %+v of process %+v, expected %+v", actual, gaps, process, expected)
	}
	if hasTail := len(gaps) > 0 && gaps[len(gaps)-1].Kind == event.GapLostTail; hasTail == hasEnd || hasEnd && accessCount != script.GetLastAccess() {
		t.Fatalf("gaps %+v and %d accesses do not match hasEnd=%v and %d accesses", gaps, accessCount, hasEnd, script.GetLastAccess())
	}
}

func TestSavedEventsReplaceAnotherStreamsGap(t *testing.T) {
	complete := eventtest.NewLog().AddScript("script", "10.0.0.1").WritePayload(1, "a").WritePayload(1, "b").WritePayload(1, "c").ExitProcess(0)
	incomplete := eventtest.NewLog().AddScript("script", "10.0.0.1").AddGap(event.GapOverflow, 3).ExitProcess(0)
	partial := (&recordingtest.StreamBuilder{Name: "b"}).AddEvents(complete, 5, 7, 1)

	opened := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", incomplete), partial)
	requireEqual(t, "gaps", opened.ListProcesses()[0].Gaps, []event.Gap{
		{Kind: event.GapOverflow, EventIndex: 3, FirstAccess: 2, AccessCount: 1},
		{Kind: event.GapOverflow, EventIndex: 7, FirstAccess: 4, AccessCount: 1},
	})
	requireSameEvents(t, readEvents(t, opened, 0)[4:6], complete.Events[5:7])
}

func listGapKinds(log event.Log) map[string][]event.GapKind {
	kinds := map[string][]event.GapKind{}
	for _, process := range log.ListProcesses() {
		for _, gap := range process.Gaps {
			kinds[process.Name] = append(kinds[process.Name], gap.Kind)
		}
	}
	return kinds
}

func TestEveryMissingProcessIsAGap(t *testing.T) {
	log := eventtest.NewLog()
	parent := log.AddScript("parent", "10.0.0.1")
	parent.WaitChild(parent.ForkChild().ExitProcess(7))
	parent.EnterAccess(unix.SYS_FORK, nil).ExitAccess(4242, nil).ExitProcess(0)
	silent, refused := log.AddScript("silent", "10.0.0.1"), log.AddScript("refused", "10.0.0.1")
	unregistered := log.AddScript("other", "10.0.0.1").ExitProcess(0)
	stream := recordingtest.NewStream("a", parent).AddScript(silent).AddScript(refused).AddEvents(unregistered, 1, len(unregistered.Events), 9).AddSegment(segment.Metadata{
		Refusals:     []segment.Refusal{{Script: *refused.Script, Reason: "no quorum"}},
		LostChildren: []segment.LostChildren{{Script: parent.Key.Script, Count: 3}},
	})

	opened := openStreams(t, newLocalCatalog(t), stream)
	requireEqual(t, "gaps", listGapKinds(opened), map[string][]event.GapKind{
		"parent/1": {event.GapLostTail}, "parent/2": {event.GapOverflow}, "parent/lost": {event.GapOverflow},
		"silent": {event.GapLostTail}, "refused": {event.GapRefused}, "unregistered": {event.GapDataLoss},
	})
	processes := opened.ListProcesses()
	requireEqual(t, "status of the child that its parent waited for", processes[findProcess(processes, "parent/1")].WaitStatus, 7<<8)
	requireEqual(t, "Recorded of the refused script", processes[findProcess(processes, "refused")].Recorded, false)
	requireEqual(t, "HasFailedScript", HasFailedScript(processes), false)
	for index, process := range processes {
		if len(process.Gaps) > 0 {
			gap, _ := event.FindGap(&readEvents(t, opened, index)[0], 0)
			requireEqual(t, "first event of "+process.Name, gap, process.Gaps[0])
		}
	}
}

func TestWaitBelongsToTheLatestChildWithItsPID(t *testing.T) {
	parent := eventtest.NewLog().AddScript("parent", "10.0.0.1")
	for number := range byte(2) {
		parent.EnterAccess(unix.SYS_FORK, nil).ExitAccess(77, eventtest.NewBuffers(event.RoleChild, []byte{2 + number, 0, 0, 0}))
		parent.EnterAccess(unix.SYS_WAIT4, nil, -1, 1).ExitAccess(77, eventtest.NewBuffers(event.RoleStruct, []byte{0, 1 + number, 0, 0}))
	}
	processes := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", parent)).ListProcesses()
	requireEqual(t, "wait statuses", []int64{processes[1].WaitStatus, processes[2].WaitStatus}, []int64{1 << 8, 2 << 8})
}

func TestOnlyScriptsThatAreKnownToHaveFailedCount(t *testing.T) {
	for name, testCase := range map[string]struct {
		endScript               func(*eventtest.Process)
		hasFailed, hasSucceeded bool
	}{
		"exit 0":         {func(p *eventtest.Process) { p.ExitProcess(0) }, false, true},
		"exit 1":         {func(p *eventtest.Process) { p.ExitProcess(1) }, true, false},
		"signal":         {func(p *eventtest.Process) { p.EndProcess(int64(unix.SIGTERM)) }, true, false},
		"unknown signal": {func(p *eventtest.Process) { p.EndProcess(event.UnknownStatus) }, true, false},
		"lost host":      {func(*eventtest.Process) {}, false, false},
		"unrecorded program": {func(p *eventtest.Process) {
			p.EnterAccess(unix.SYS_EXECVE, nil).AddInput(event.CallUnrecordedExec, 0, nil).EndProcess(event.UnknownStatus)
		}, false, false},
	} {
		script := eventtest.NewLog().AddScript("script", "10.0.0.1")
		child := script.ForkChild().ExitProcess(9)
		testCase.endScript(script)
		summary := (&memorySource{streams: []*recordingtest.StreamBuilder{recordingtest.NewStream("a", script, child)}}).sealSource(t).computeSummary()
		requireEqual(t, name+": failed and succeeded", []bool{summary.HasFailed, summary.HasSucceeded}, []bool{testCase.hasFailed, testCase.hasSucceeded})
	}
}

func TestScriptNamesAreUniqueAndSafeInPaths(t *testing.T) {
	log := eventtest.NewLog()
	var scripts []*eventtest.Process
	for _, name := range []string{"sync", "sync", "sync-2", "sync", "../etc/x", "..", "a\x1b[0m"} {
		scripts = append(scripts, log.AddScript(name, "10.0.0.1").ExitProcess(0))
	}
	requireEqual(t, "names", listNames(openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", scripts...))),
		[]string{"sync", "sync-3", "sync-2", "sync-4", ".._etc_x", "script", "a_[0m"})
}

func TestNamesOfLongForkChainsAreBounded(t *testing.T) {
	processes := []*eventtest.Process{eventtest.NewLog().AddScript("daemon", "10.0.0.1")}
	for range maxProcessNameLength {
		processes = append(processes, processes[len(processes)-1].ForkChild())
	}
	manifest := (&memorySource{streams: []*recordingtest.StreamBuilder{recordingtest.NewStream("a", processes...)}}).sealSource(t)
	requireEqual(t, "process count", len(manifest.Processes), len(processes))
	for _, process := range manifest.Processes {
		if len(process.Name) > maxProcessNameLength || !strings.HasPrefix(process.Name, "daemon") {
			t.Fatalf("process %d is named %q", process.Number, process.Name)
		}
	}
}

func TestManifestListsABoundedNumberOfImpliedGaps(t *testing.T) {
	script := eventtest.NewLog().AddScript("script", "10.0.0.1")
	for range 3 * maxImpliedGapCount {
		script.AddInput(event.CallPreempt, 0, nil)
	}
	opened := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", script.ExitProcess(0)))
	requireEqual(t, "gap count", len(opened.ListProcesses()[0].Gaps), maxImpliedGapCount+1)
	requireSameEvents(t, readEvents(t, opened, 0), script.Events)
}

func TestPreemptionsAreCaveatsAndHideNoOtherGap(t *testing.T) {
	script := eventtest.NewLog().AddScript("script", "10.0.0.1")
	for range 3 * maxImpliedGapCount {
		script.AddInput(event.CallPreempt, 0, nil)
	}
	script.AddInput(event.CallUnsupported, 0, nil)
	process := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", script.ExitProcess(0))).ListProcesses()[0]
	requireEqual(t, "caveat count", process.CountCaveats(), maxImpliedGapCount)
	requireEqual(t, "gaps except preemptions", process.ListGapsExceptPreemptions(), process.Gaps[maxImpliedGapCount:])
	requireEqual(t, "kind of the last gap", process.Gaps[maxImpliedGapCount].Kind, event.GapUnsupportedCall)
}

func TestManifestIsDeterministic(t *testing.T) {
	log := eventtest.NewLog()
	var processes []*eventtest.Process
	for range 20 {
		script := recordingtest.NewScript(log, "same", 1, 0)
		script.Script.StartTime = eventtest.StartTime
		processes = append(processes, script, script.ForkChild(), script.ForkChild())
	}
	source := &memorySource{streams: []*recordingtest.StreamBuilder{recordingtest.NewStream("a", processes...), recordingtest.NewStream("b", processes[:30]...)}}
	expected := source.sealSource(t).id
	for range 10 {
		requireEqual(t, "ID", source.sealSource(t).id, expected)
	}
}

func TestChildInsideLostEventsIsAGap(t *testing.T) {
	script := eventtest.NewLog().AddScript("script", "10.0.0.1")
	firstLostIndex := len(script.Events)
	script.WaitChild(script.ForkChild().ExitProcess(0))
	nextSavedIndex := len(script.Events)
	script.ExitProcess(0)
	stream := (&recordingtest.StreamBuilder{Name: "a"}).AddScript(script).AddEvents(script, 0, firstLostIndex, 10).AddEvents(script, nextSavedIndex, len(script.Events), 10)
	opened := openStreams(t, newLocalCatalog(t), stream)
	requireEqual(t, "names", listNames(opened), []string{"script", "script/lost"})
	gaps := opened.ListProcesses()[1].Gaps
	if len(gaps) != 1 || gaps[0].Kind != event.GapDataLoss || gaps[0].AccessCount != event.UnknownCount {
		t.Errorf("script/lost has the gaps %+v, expected one data_loss of unknown size", gaps)
	}
}
