package replay_test

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/capture/checkpoint"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// memoryStore is a checkpoint.Store for one script, with the contents by their times.
type memoryStore map[int64][]byte

func (s memoryStore) listTimes() []int64 { return slices.Sorted(maps.Keys(s)) }

func (s memoryStore) ListCheckpoints(*event.Script, string) (entries []checkpoint.Entry) {
	for _, time := range s.listTimes() {
		entry := checkpoint.NewEntry(time, s[time])
		if decoded, err := checkpoint.Decode(s[time]); err == nil {
			entry.BaseID = decoded.BaseID
		}
		entries = append(entries, entry)
	}
	return entries
}

func (s memoryStore) ReadCheckpoint(_ context.Context, _ *event.Script, _ string, entry checkpoint.Entry) ([]byte, error) {
	return s[entry.Time], nil
}

func (s memoryStore) SaveCheckpoint(_ context.Context, _ *event.Script, _ string, entry checkpoint.Entry, content []byte) error {
	s[entry.Time] = content
	return nil
}

func saveCheckpoints(t *testing.T, log event.Log, store memoryStore, interval uint64) {
	t.Helper()
	checkpointer := replay.Checkpointer{Log: log, Store: store, Verifier: "test", Report: func(replay.SavedCheckpoint) error { return nil }}
	requireNoError(t, checkpointer.SaveCheckpoints(t.Context(), replay.ExpandSelection(log.ListProcesses(), []int{0}), interval))
}

// findOrigin takes a recorded time, which the log of a test also has as its wall time.
func findOrigin(t *testing.T, log event.Log, store memoryStore, recordedTime int64) *replay.Origin {
	t.Helper()
	origin, err := replay.FindOrigin(t.Context(), log, store, replay.ExpandSelection(log.ListProcesses(), []int{0}), time.Unix(0, recordedTime))
	requireNoError(t, err)
	return origin
}

func countAccesses(log event.Log) (count uint64) {
	for _, process := range log.ListProcesses() {
		count += process.AccessCount
	}
	return count
}

// isEndOf reports whether part ends whole, after the lines of the writes that were in progress at a checkpoint. No script has more than three.
func isEndOf(whole, part string) bool {
	for range 3 {
		line, rest, _ := strings.Cut(part, "\n")
		if strings.HasSuffix(whole, part) || !strings.Contains(whole, line+"\n") {
			break
		}
		part = rest
	}
	return strings.HasSuffix(whole, part)
}

func TestEachCheckpointReplaysToTheEnd(t *testing.T) {
	for name, script := range statefulScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, recorded := shimtest.Record(t, python, "-I", "-S", "-c", script)
			store := memoryStore{}
			saveCheckpoints(t, log, store, countAccesses(log)/3+1)
			firstCount := len(store)
			saveCheckpoints(t, log, store, countAccesses(log)/8) // from a restored process
			if firstCount == 0 || len(store) == firstCount {
				t.Fatalf("%d checkpoints were saved, and then %d more", firstCount, len(store)-firstCount)
			}
			dense := memoryStore{}
			saveCheckpoints(t, log, dense, 8)
			saveCheckpoints(t, log, dense, 2)
			if maps.Copy(store, dense); len(store) < 4 {
				t.Fatalf("%d checkpoints were saved, expected at least 4", len(store))
			}
			previous := recorded
			for ordinal, savedTime := range store.listTimes() {
				origin := findOrigin(t, log, store, savedTime)
				session := startReplay(t, log, replay.Options{Origin: origin, RunsAhead: ordinal%2 == 1})
				result := session.requireStatus(t, replay.StatusReproduced)
				replayed := session.getOutcome(result)
				if origin.Times[0] != savedTime || result.Processes[0].SkippedCount == 0 || replayed.WaitStatus != recorded.WaitStatus ||
					!isEndOf(previous.Stdout, replayed.Stdout) || !isEndOf(previous.Stderr, replayed.Stderr) || ordinal == 0 && replayed.Stdout == "" {
					t.Fatalf("checkpoint %d skipped %d accesses and replayed %+v, expected the end of %+v", ordinal, result.Processes[0].SkippedCount, replayed, previous)
				}
				previous = replayed
			}
		})
	}
}

const markedScript = `
import os
mark = bytearray(b"recorded" * 2)
mark[0:2] = b"RE"
for count in range(200): os.write(1, b"%d\n" % count)
os.write(1, mark)`

func TestAlteredCheckpointDiverges(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, python, "-I", "-S", "-c", markedScript)
	store := memoryStore{}
	saveCheckpoints(t, log, store, countAccesses(log)/2)
	savedTime := slices.Max(store.listTimes())
	saved, err := checkpoint.Decode(store[savedTime])
	requireNoError(t, err)
	process := saved.Processes[0]
	for _, chunk := range process.Chunks {
		content, err := chunk.Decompress(nil)
		requireNoError(t, err)
		if offset := strings.Index(string(content), "REcordedrecorded"); offset >= 0 {
			process.Chunks = append(process.Chunks, checkpoint.NewChunk(chunk.Address+uint64(offset), []byte("XX")))
		}
	}
	store[savedTime] = saved.Encode()
	session := startReplay(t, log, replay.Options{Origin: findOrigin(t, log, store, savedTime)})
	divergence := session.requireStatus(t, replay.StatusDiverged).Divergence
	if payload := string(divergence.Actual.Buffers.Find(event.RolePayload)); payload != "XXcordedrecorded" {
		t.Errorf("the differing call sent %q", payload)
	}
}

func TestCheckpointsReferToFilesAndToTheirBase(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, python, "-I", "-S", "-c", markedScript)
	store := memoryStore{}
	saveCheckpoints(t, log, store, 30)
	entries := store.ListCheckpoints(nil, "")
	last := entries[len(entries)-1]
	base := entries[slices.IndexFunc(entries, func(entry checkpoint.Entry) bool { return entry.ID == last.BaseID })]
	program, err := os.Stat(python)
	if requireNoError(t, err); base.Size > program.Size()/4 || last.Size > base.Size/4 {
		t.Errorf("the program has %d bytes, the base %d and the delta %d, expected at most a quarter each", program.Size(), base.Size, last.Size)
	}
	if names, followsGap := findOrigin(t, log, store, last.Time).ListVerifiers(log.ListProcesses(), 0); !slices.Equal(names, []string{"test"}) || followsGap {
		t.Errorf("the verifiers are %q and followsGap is %t, expected one and false", names, followsGap)
	}
	delete(store, base.Time)
	origin := findOrigin(t, log, store, last.Time)
	if origin.Times[0] >= base.Time || len(origin.Warnings) == 0 {
		t.Errorf("without the base at %d the origin is at %d, with the warnings %v", base.Time, origin.Times[0], origin.Warnings)
	}
	startReplay(t, log, replay.Options{Origin: origin}).requireStatus(t, replay.StatusReproduced)
}

func TestDamagedCheckpointFallsBackToAnEarlierOne(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, python, "-I", "-S", "-c", markedScript)
	store := memoryStore{}
	saveCheckpoints(t, log, store, countAccesses(log)/4)
	times := store.listTimes()
	last := times[len(times)-1]
	store[last] = store[last][:len(store[last])/2]
	origin := findOrigin(t, log, store, last)
	if origin.Times[0] != times[len(times)-2] || len(origin.Warnings) != 1 {
		t.Fatalf("the origin is at %d of %v, with the warnings %v", origin.Times[0], times, origin.Warnings)
	}
	startReplay(t, log, replay.Options{Origin: origin}).requireStatus(t, replay.StatusReproduced)
}

// The parent is inside its read at the checkpoint, so the Exit is replayed although the Entry is not.
func TestCallInProgressAtACheckpointWaitsForItsGate(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; pipe my $reader, my $writer;
		if (fork) { sysread $reader, my $byte, 1; wait; exit }
		select undef, undef, undef, 0.01 until do { open my $status, "<", "/proc/" . getppid . "/stat"; <$status> =~ /\) S/ };
		syswrite $null, "x" for 1 .. 3000; syswrite $writer, "x"`)
	findLastAccess := func(process int, call event.Call) (access uint32) {
		for _, e := range log.Events[process] {
			if e.Kind == event.KindEntry && e.Call == call {
				access = uint32(e.Access)
			}
		}
		return access
	}
	store := memoryStore{}
	saveCheckpoints(t, log, store, countAccesses(log)/3)
	origin := findOrigin(t, log, store, slices.Max(store.listTimes()))
	gate := plan.Gate{Access: findLastAccess(0, unix.SYS_READ), Phase: causal.PhaseExit, Process: 1, EnteredAccess: findLastAccess(1, unix.SYS_WRITE)}
	passedGate := plan.Gate{Access: gate.Access - 1, Phase: causal.PhaseExit, Process: 1}
	forEachMode(t, func(t *testing.T, options replay.Options) {
		options.Origin, options.Plan = origin, &plan.Plan{Gates: [][]plan.Gate{{passedGate, gate}, nil}}
		options.Control = func(process int, e *event.Event) replay.Decision {
			if process == 1 && e.Access == uint64(gate.EnteredAccess) {
				return replay.Hold
			}
			return replay.Proceed
		}
		if parent := startReplay(t, log, options).requireStatus(t, replay.StatusStopped).Processes[0]; parent.State != replay.StateWaiting || parent.Gate != gate {
			t.Errorf("the parent is %+v, expected it to wait at %+v", parent, gate)
		}
		options.Control = nil
		startReplay(t, log, options).requireStatus(t, replay.StatusReproduced)
	})
}

const joinedThreadScript = `
import os, threading
thread = threading.Thread(target=os.getppid); thread.start(); thread.join()
for count in range(1000): os.write(1, b"x")`

func TestCompetingThreadsAreReportedAfterACheckpoint(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, python, "-I", "-S", "-c", joinedThreadScript)
	store := memoryStore{}
	saveCheckpoints(t, log, store, countAccesses(log)/3)
	origin := findOrigin(t, log, store, slices.Max(store.listTimes()))
	if !startReplay(t, log, replay.Options{Origin: origin}).requireStatus(t, replay.StatusReproduced).Processes[0].HasCompetingThreads {
		t.Error("HasCompetingThreads is false after a restore, expected true")
	}
	position := findEvent(t, log.Events[0], event.KindEntry, unix.SYS_WRITE)
	log.Events[0] = slices.Insert(log.Events[0], position, event.Event{Kind: event.KindInput, Call: event.CallCheckpoint, Index: log.Events[0][position].Index})
	if !startReplay(t, log, replay.Options{}).requireStatus(t, replay.StatusReproduced).Processes[0].HasCompetingThreads {
		t.Error("HasCompetingThreads is false after the event of a checkpoint, expected true")
	}
}

// runningLog is an earlier recording of a run.
type runningLog struct {
	*shimtest.Log
	processes []event.Process
}

func (l runningLog) ListProcesses() []event.Process { return l.processes }

// truncateLog keeps the first eventCounts events of each process.
func truncateLog(log *shimtest.Log, eventCounts ...int) runningLog {
	truncated := runningLog{new(*log), slices.Clone(log.ListProcesses())}
	truncated.Events = nil
	for index, count := range eventCounts {
		truncated.Events = append(truncated.Events, log.Events[index][:count])
		truncated.processes[index].EventCount = uint64(count)
		truncated.processes[index].Gaps = []event.Gap{{Kind: event.GapStillRunning, EventIndex: uint64(count), AccessCount: event.UnknownCount}}
	}
	return truncated
}

func TestCheckpointOfRunningScriptHasItsBlockedProcess(t *testing.T) {
	t.Parallel()
	log, recorded := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; if (fork) { wait; print "failed"; exit 1 }
		select undef, undef, undef, 0.01 until do { open my $status, "<", "/proc/" . getppid . "/stat"; <$status> =~ /\) S/ };
		syswrite $null, "x" for 1 .. 3000`)
	waitIndex := findEvent(t, log.Events[0], event.KindEntry, unix.SYS_WAIT4)
	for _, parentEventCount := range []int{waitIndex + 1, waitIndex} { // inside the call, and before it
		store := memoryStore{}
		saveCheckpoints(t, truncateLog(log, parentEventCount, len(log.Events[1])-100), store, countAccesses(log)/3)
		savedTime := slices.Max(store.listTimes())
		session := startReplay(t, log, replay.Options{Origin: findOrigin(t, log, store, savedTime)})
		if result := session.requireStatus(t, replay.StatusReproduced); result.Processes[0].SkippedCount == 0 || session.getOutcome(result) != recorded {
			t.Errorf("the replay skipped %d accesses and gave %+v, expected a checkpoint and %+v", result.Processes[0].SkippedCount, session.getOutcome(result), recorded)
		}
		// An earlier release saved such a checkpoint without the parent.
		saved, err := checkpoint.Decode(store[savedTime])
		requireNoError(t, err)
		saved.Processes = saved.Processes[1:]
		startReplay(t, log, replay.Options{Origin: findOrigin(t, log, memoryStore{savedTime: saved.Encode()}, savedTime)}).requireStatus(t, replay.StatusReproduced)
	}
}

func TestRunningScriptWithAComputingProcessGetsNoCheckpoint(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; pipe my $reader, my $writer;
		my $child = fork or do { syswrite $writer, "x"; 1 while 1 };
		sysread $reader, my $byte, 1;
		select undef, undef, undef, 0.01 until do { open my $status, "<", "/proc/$child/stat"; (split " ", <$status>)[13] > 5 };
		syswrite $null, "x" for 1 .. 30000; kill 9, $child; wait`)
	store := memoryStore{}
	saveCheckpoints(t, truncateLog(log, len(log.Events[0])-100, findEvent(t, log.Events[1], event.KindExit, unix.SYS_WRITE)+1), store, countAccesses(log)/3)
	if len(store) > 0 {
		t.Errorf("%d checkpoints were saved without the child", len(store))
	}
}

// The second script has no checkpoint, and precedes the part of the first that is skipped.
func TestRestoredProcessWaitsForThePredecessorsOfItsSkippedPart(t *testing.T) {
	t.Parallel()
	recorded, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; syswrite $null, "x" for 1 .. 3000`)
	store := memoryStore{}
	saveCheckpoints(t, recorded, store, countAccesses(recorded)/3)
	origin := findOrigin(t, recorded, store, slices.Min(store.listTimes()))
	forEachMode(t, func(t *testing.T, options replay.Options) {
		options.Log, options.Selected = repeatedLog{recorded, slices.Repeat(recorded.ListProcesses(), 2)}, []int{0, 1}
		options.Origin, options.Plan = origin, &plan.Plan{Gates: [][]plan.Gate{{{Access: 5, Process: 1, EnteredAccess: 9}}, nil}}
		options.Control = func(process int, e *event.Event) replay.Decision {
			if process == 1 && e.Access == 9 {
				return replay.Hold
			}
			return replay.Proceed
		}
		for _, expected := range []replay.State{replay.StateWaiting, replay.StateEnded} {
			session, err := replay.Start(options)
			requireNoError(t, err)
			result, err := session.Run(t.Context())
			requireNoError(t, errors.Join(err, session.Close()))
			if options.Control = nil; result.Processes[0].State != expected {
				t.Errorf("the restored process is %+v, expected the state %d", result.Processes[0], expected)
			}
		}
	})
}
