package replay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

func findEvent(t *testing.T, events []event.Event, kind event.Kind, call event.Call) int {
	t.Helper()
	index := slices.IndexFunc(events, func(e event.Event) bool { return e.Kind == kind && e.Call == call })
	if index < 0 {
		t.Fatalf("no event has kind %d and call %v", kind, call)
	}
	return index
}

func TestChangedByteHaltsBeforeLaterOutput(t *testing.T) {
	forEachMode(t, func(t *testing.T, options replay.Options) {
		for role, size := range map[event.Role]string{event.RolePayload: "100", event.RolePayloadRest: "100000"} {
			log, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; syswrite $null, "x" x shift; print "later"`, size)
			kind := map[event.Role]event.Kind{event.RolePayload: event.KindEntry, event.RolePayloadRest: event.KindExit}[role]
			changed := &log.Events[0][findEvent(t, log.Events[0], kind, unix.SYS_WRITE)]
			changed.Buffers.Find(role)[50] = 'y'

			session := startReplay(t, log, options)
			result := session.requireStatus(t, replay.StatusDiverged)
			if result.Divergence.Access != changed.Access || session.getOutcome(result).Stdout != "" {
				t.Errorf("diverged at access %d after output %q, expected access %d and none", result.Divergence.Access, session.getOutcome(result).Stdout, changed.Access)
			}
		}
	})
}

func TestRecordedErrorIsInjected(t *testing.T) {
	forEachMode(t, func(t *testing.T, options replay.Options) {
		log, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; syswrite $null, "x" or exit 7`)
		log.Events[0][findEvent(t, log.Events[0], event.KindExit, unix.SYS_WRITE)].Result = -int64(unix.ECONNRESET)
		log.Events[0][findEvent(t, log.Events[0], event.KindEntry, unix.SYS_EXIT_GROUP)].Arguments[0] = 7
		startReplay(t, log, options).requireStatus(t, replay.StatusReproduced)
	})
}

func TestGapHaltsAfterEarlierOutput(t *testing.T) {
	forEachMode(t, func(t *testing.T, options replay.Options) {
		for _, statement := range []string{`ctypes.CDLL(None).syscall(329, 0, 0, 0, -1)`,
			`os.sendfile(1, os.open("/proc/version", os.O_RDONLY), 0, 4)`} {
			log, _ := shimtest.Record(t, python, "-uc", "import ctypes, os; print('before'); "+statement+"; print('after')")
			session := startReplay(t, log, options)
			result := session.requireStatus(t, replay.StatusGap)
			if output := session.getOutcome(result).Stdout; output != "before\n" || result.Processes[0].Gap.Kind != event.GapUnsupportedCall {
				t.Errorf("%s halted at %+v after output %q", statement, result.Processes[0].Gap, output)
			}
			if listed := log.ListProcesses()[0].Gaps; len(listed) != 1 || listed[0] != result.Processes[0].Gap {
				t.Errorf("%s halted at %+v, but its recording lists the gaps %+v", statement, result.Processes[0].Gap, listed)
			}
		}
	})
}

func TestCyclicGatesAreReportedAsStall(t *testing.T) {
	forEachMode(t, func(t *testing.T, options replay.Options) {
		log, _ := shimtest.Record(t, "bash", "-c", "/bin/true; :")
		parent, child := log.ListProcesses()[0], log.ListProcesses()[1]
		gatePlan := &plan.Plan{Gates: [][]plan.Gate{
			{{Access: uint32(parent.AccessCount - 1), Process: 1, EnteredAccess: uint32(child.AccessCount)}},
			{{Access: 1, Process: 0, EnteredAccess: uint32(parent.AccessCount), IsInferred: true}},
		}}
		options.Plan = gatePlan
		_, err := startReplay(t, log, options).Run(t.Context())
		if err == nil || !strings.Contains(err.Error(), "script/1:1 waits for script:") || !strings.Contains(err.Error(), "(inferred)") {
			t.Errorf("error is %v, expected a report of who waits for what", err)
		}
	})
}

func TestUntilStopsAfterAccess(t *testing.T) {
	forEachMode(t, func(t *testing.T, options replay.Options) {
		log, _ := shimtest.Record(t, "perl", "-e", `syswrite STDOUT, $_ for 1 .. 3`)
		access := log.Events[0][findEvent(t, log.Events[0], event.KindEntry, unix.SYS_WRITE)].Access + 1
		options.Control = (&replay.Until{Access: access}).DecideEvent
		session := startReplay(t, log, options)
		result := session.requireStatus(t, replay.StatusStopped)
		if output := session.getOutcome(result).Stdout; output != "12" || result.Processes[0].EnteredCount != access {
			t.Errorf("stopped after access %d with output %q, expected access %d and 12", result.Processes[0].EnteredCount, output, access)
		}
	})
}

func TestSpinningScriptIsReported(t *testing.T) {
	log, _ := shimtest.Record(t, "perl", "-e", `open my $null, ">", "/dev/null"; syswrite $null, "x" or do { 1 while 1 }`)
	failed := &log.Events[0][findEvent(t, log.Events[0], event.KindExit, unix.SYS_WRITE)]
	failed.Result = -int64(unix.EIO)
	for index := range log.Events[0] {
		log.Events[0][index].Time = 0 // the timeout grows with the recorded time
	}
	divergence := startReplay(t, log, replay.Options{StallTimeout: time.Second}).requireStatus(t, replay.StatusDiverged).Divergence
	if divergence.Access != failed.Access+1 || divergence.Reason != "the process made no call for 1s" {
		t.Errorf("the divergence is %q, expected a stall after access %d", divergence, failed.Access)
	}
}

func TestTimeoutIncludesTheRecordedTimeBeforeManyUntimedCalls(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, python, "-I", "-S", "-c", `
import os, time
start_time = time.process_time(); sum(range(10 ** 7))
iteration_count = int(2.5 * 10 ** 7 / (time.process_time() - start_time))
os.write(1, b"computing"); sum(range(iteration_count))
for _ in range(3000): os.stat("/")`)
	startReplay(t, log, replay.Options{StallTimeout: time.Second}).requireStatus(t, replay.StatusReproduced)
}
