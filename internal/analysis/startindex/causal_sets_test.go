package startindex

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
	"reprise/internal/recording/recordingtest"
)

// listRandomReads returns count commands that compress badly and depend on no writer.
func listRandomReads(count int) (commands []string) {
	for range count {
		commands = append(commands, "GET "+rand.Text())
	}
	return commands
}

// saveSharedStream saves scripts as an agent does that has started them together.
func (f *fixture) saveSharedStream(run string, scripts ...*eventtest.Process) {
	stream := &recordingtest.StreamBuilder{Name: rand.Text(), Time: scripts[0].Script.StartTime.Add(10 * time.Second)}
	for _, script := range scripts {
		stream.AddScript(script).AddEvents(script, 0, len(script.Events), 100)
	}
	f.SaveStream(run, stream)
}

// saveWriters returns the sorted names of count runs, each of which has written the key with its name.
func (f *fixture) saveWriters(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("writer%02d", index))
		f.saveScript(names[index], newScript(0, "SET "+names[index]+" 1").ExitProcess(0))
	}
	return names
}

func TestEachFailureOfALargeRunHoldsItsWriter(t *testing.T) {
	f := newFixture(t, 1).startIndexers(3)
	writers := f.saveWriters(20)
	f.saveScript("bystander", newScript(time.Hour, "SET other 1").ExitProcess(0))
	scripts := []*eventtest.Process{newScript(time.Hour, listRandomReads(largeCommandCount)...).ExitProcess(0)}
	for _, key := range writers {
		scripts = append(scripts, newScript(time.Hour, "GET "+key).ExitProcess(1))
	}
	f.waitForIndex()
	f.saveSharedStream("failed", scripts...)
	f.requireHeldRuns(writers...)
}

func TestFailureHoldsTheWriterOfWhatItsStepHasRead(t *testing.T) {
	for name, isStepLate := range map[string]bool{"saved together": false, "saved after the script's end": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1).startIndexers(3)
			writers := f.saveWriters(1)
			script, step := newScript(time.Hour, "GET other").ExitProcess(1), newScript(time.Hour, "GET "+writers[0])
			step.Script.Caller, step.Script.Name = script.Script.ID, "job.step"
			f.waitForIndex()
			if f.saveScript("failed", script); isStepLate {
				f.requireHeldRuns()
			}
			f.saveScript("failed", step.ExitProcess(0))
			f.requireHeldRuns(writers...)
		})
	}
}

// saveChainThroughALargeRun saves a value that passes from "origin" through the large run "copier" to "failed".
func (f *fixture) saveChainThroughALargeRun() {
	f.saveScript("origin", newScript(0, "SET source 1").ExitProcess(0))
	copier := newScript(time.Hour, append(listRandomReads(largeCommandCount), "GET source", "SET copy 1")...)
	f.saveScript("copier", copier.ExitProcess(0))
	f.waitForIndex()
	f.saveScript("failed", newScript(2*time.Hour, "GET copy").ExitProcess(1))
}

func TestFailureHoldsTheWriterBehindALargeRun(t *testing.T) {
	f := newFixture(t, 1).startIndexers(3)
	f.saveChainThroughALargeRun()
	f.requireHeldRuns("copier", "origin")
}

func TestSelectionThatCannotDecodeALargeRunKeepsMore(t *testing.T) {
	f := newFixture(t, 1)
	f.crashesSelections = true
	f.startIndexers(3).saveScript("bystander", newScript(0, "SET other 1").ExitProcess(0))
	f.saveChainThroughALargeRun()
	f.requireHeldRuns("bystander", "copier", "origin")
}

func TestSelectionThatCannotDecodeALargeFailureKeepsTheWriterOfItsFile(t *testing.T) {
	f := newFixture(t, 1)
	f.crashesSelections = true
	writer := eventtest.NewLog().AddScript("writer", "10.0.0.1").SetTime(time.Duration(eventtest.StartTime.UnixNano()))
	writer.Script.Processor = "processor"
	writer.OpenFile(4, "/srv/state/vlan", unix.O_WRONLY|unix.O_TRUNC).WritePayload(4, "bad")
	f.startIndexers(3).saveScript("writer", writer.ExitProcess(0))
	f.waitForIndex()
	failed := newScript(time.Hour, listRandomReads(largeCommandCount)...).OpenFile(4, "/srv/state/vlan", unix.O_RDONLY)
	f.saveScript("failed", failed.ReadPayload(4, "bad").ExitProcess(1))
	f.requireHeldRuns("writer")
}

func TestMarkHoldsTheWritersOfAllScripts(t *testing.T) {
	f := newFixture(t, 1)
	f.largeRunSize = 0
	writers := f.startIndexers(3).saveWriters(20)
	for index, key := range writers {
		f.saveScript("marked", newScript(time.Hour+time.Duration(index)*time.Second, "GET "+key).ExitProcess(0))
	}
	f.waitForIndex()
	requireNoError(t, f.newCatalog().MarkStoredRun(t.Context(), "marked"))
	f.WaitUntilReplicated()
	f.requireHeldRuns(writers...)
}

func TestFailureThatHasReadThousandsOfKeysHoldsTheWriterThatItNames(t *testing.T) {
	f := newFixture(t, 1).startIndexers(3)
	f.saveScript("writer", newScript(0, "SET uplink 1").ExitProcess(0))
	for index := range 40 { // which a selection by the peer prefers
		f.saveScript(fmt.Sprint("later", index), newScript(time.Minute, "SET other 1").ExitProcess(0))
	}
	f.waitForIndex()
	audit := newScript(time.Hour, append([]string{"GET uplink"}, listRandomReads(activity.MaxUseCount+100)...)...)
	audit.Script.Descriptors = []event.Inherited{{Descriptor: unix.Stderr, Mode: unix.S_IFIFO, Path: "pipe:[1]"}}
	f.saveScript("failed", audit.WritePayload(unix.Stderr, "the value of uplink is wrong\n").ExitProcess(1))
	if f.waitForHolds(); !slices.Contains(f.listHeldRuns(), "writer") {
		t.Errorf("the held runs are %q, expected the writer among them", f.listHeldRuns())
	}
}

func TestScriptsOfTheFailedRunDisplaceNoWriter(t *testing.T) {
	f := newFixture(t, 1)
	f.largeRunSize = 0
	writers := f.startIndexers(3).saveWriters(1)
	commands := []string{"GET " + writers[0]}
	for index := range causes.MaxMemberCount + 6 {
		commands = append(commands, fmt.Sprint("GET shared", index))
		f.saveScript("failed", newScript(time.Hour, fmt.Sprint("SET shared", index, " 1")).ExitProcess(0))
	}
	f.waitForIndex()
	f.saveScript("failed", newScript(time.Hour, commands...).ExitProcess(1))
	f.requireHeldRuns(writers...)
}

func TestRepeatedEndReplacesNoSummary(t *testing.T) {
	f := newFixture(t, 1).startIndexers(3)
	script := newScript(0, "SET key 1").ExitProcess(0)
	f.saveScript("run", script)
	f.waitForIndex()
	repeated := (&recordingtest.StreamBuilder{Name: "repeated"}).AddScript(script)
	f.SaveStream("run", repeated.AddEvents(script, len(script.Events)-1, len(script.Events), 1))
	f.WaitUntilReplicated()
	if f.waitForIndex(); f.countWriters("key") != 1 {
		t.Errorf("the key has %d writers, expected 1", f.countWriters("key"))
	}
}

func TestLateEventsOfALostScriptSelectItsCausesAgain(t *testing.T) {
	f := newFixture(t, 1).startIndexers(3)
	writers := f.saveWriters(1)
	script := newScript(time.Hour, "GET other", "GET "+writers[0]).ExitProcess(1)
	splitIndex := len(script.Events) - 6
	first, late := &recordingtest.StreamBuilder{Name: "first"}, &recordingtest.StreamBuilder{Name: "late"}
	f.SaveStream("failed", first.AddScript(script).AddEvents(script, 0, splitIndex, 9))
	_, err := f.newCatalog().SealRun(t.Context(), "failed")
	requireNoError(t, err)
	f.WaitUntilReplicated()
	f.requireHeldRuns()
	f.SaveStream("failed", late.AddEvents(script, splitIndex, len(script.Events), 9))
	f.WaitUntilReplicated()
	f.requireHeldRuns(writers...)
}

func TestRunThatCrashesTheDecoderMakesNoOtherRunCoarse(t *testing.T) {
	f := newFixture(t, 1)
	f.crashingRun = "crashing"
	f.saveScript("crashing", newScript(0, "GET other").ExitProcess(0))
	f.saveWriters(8)
	f.startIndexers(1)
	x := f.indexers[0].Load()
	var crashedRuns []string
	f.WaitUntil("the first crash is counted", func() bool {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		for name, run := range x.queue.waiting {
			if run.crashCount > 0 {
				crashedRuns = append(crashedRuns, name)
			}
		}
		return len(crashedRuns) > 0
	})
	if !slices.Equal(crashedRuns, []string{"crashing"}) {
		t.Errorf("a crash is counted for %q, expected only the run that has caused it", crashedRuns)
	}
}

func TestQueryDoesNotMissANewPeerOfALargeRunningRun(t *testing.T) {
	f := newFixture(t, 1).startIndexers(3)
	for range maxQuickStreamCount + 1 {
		f.saveScript("growing", newScript(0, "GET other"))
	}
	f.waitForIndex()
	for index := range f.indexers {
		x := f.indexers[index].Load()
		x.mutex.Lock()
		state := x.loadRunState("growing")
		state.IsLarge, state.Duration = true, time.Hour // so that it is not read again
		x.tree.Load().Set(runPrefix+"growing", state.encode())
		x.mutex.Unlock()
	}
	f.saveScript("growing", newScript(0, "SET key 1").ExitProcess(0))
	f.WaitUntilReplicated()
	query := activity.Query{MaxWait: maxQueryWait, NeedsGrowingRuns: true}
	if omissions := f.runQuery(query).Omissions; f.countWriters("key") == 0 && len(omissions) == 0 {
		t.Error("the index lacks the write, and the answer has no omission")
	}
	query.KnownRuns = []string{"growing"}
	f.WaitUntil("the caller's own run is no omission", func() bool { return len(f.runQuery(query).Omissions) == 0 })
}

func TestWriterThatASilentHostDeliversLateIsHeld(t *testing.T) {
	f := newFixture(t, 1)
	f.retention = time.Second
	f.isHostSilent.Store(true)
	f.startIndexers(3).saveScript("failed", newScript(time.Since(eventtest.StartTime), "GET key").ExitProcess(1))
	for index := range f.indexers {
		x := f.indexers[index].Load()
		f.WaitUntil("the last regular selection is done", func() (isLate bool) {
			x.scanDueKeys(taskPrefix, time.Now().Add(time.Hour), func(_ string, _ time.Time, rest string) bool {
				isLate = strings.HasPrefix(rest, string(stageLate))
				return isLate
			})
			return isLate
		})
	}
	f.saveScript("writer", newScript(0, "SET key 1").ExitProcess(0))
	f.isHostSilent.Store(false)
	f.WaitUntil("the writer is held", func() bool { return slices.Contains(f.listHeldRuns(), "writer") })
}
