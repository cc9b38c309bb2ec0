package replay_test

import (
	"errors"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/plan"
	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

func TestProcessThatTheMachineKillsIsNoDivergence(t *testing.T) {
	t.Parallel()
	log, _ := shimtest.Record(t, "perl", "-e", `syswrite STDOUT, "x" for 1 .. 100`)
	decision := replay.Hold
	session, err := replay.Start(replay.Options{Log: log, Selected: []int{0}, Plan: &plan.Plan{Gates: make([][]plan.Gate, 1)}, Control: func(_ int, e *event.Event) replay.Decision {
		if e.Call == unix.SYS_WRITE {
			return decision
		}
		return replay.Proceed
	}})
	requireNoError(t, err)
	defer session.Close()
	_, err = session.Run(t.Context())
	if pid := session.FindHostID(0); pid <= 0 {
		t.Fatalf("the process is not found after the error %v", err)
	} else {
		requireNoError(t, errors.Join(err, unix.Kill(pid, unix.SIGKILL)))
	}
	decision = replay.Proceed
	if result, err := session.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "the machine has killed") {
		t.Errorf("the result is %+v with the error %v, expected an error that names the kill", result, err)
	}
}
