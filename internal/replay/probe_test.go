package replay_test

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/edit"
)

func TestProbeRunsPythonWithoutDisturbingReplay(t *testing.T) {
	log, recorded := shimtest.Record(t, python, "-c", "import os, random\nvalue = random.random()\nos.write(1, b'marker ')\nprint(value)")
	isHolding := true
	session := startReplay(t, log, replay.Options{Control: func(_ int, e *event.Event) replay.Decision {
		if isHolding && e.Call == unix.SYS_WRITE {
			return replay.Hold
		}
		return replay.Proceed
	}})
	session.requireStatus(t, replay.StatusStopped)

	probe, err := session.OpenProbe(0)
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	serve := func(call *event.Event) (edit.Answer, error) {
		payload := call.Buffers.Find(event.RolePayload)
		output.Write(payload)
		return edit.Answer{Result: int64(len(payload))}, nil
	}
	code := probe.AddString("import sys\nos.write(1, f'{value} line {sys._getframe(1).f_lineno}'.encode())\nvalue = [0] * 1000000")
	for _, name := range []string{"PyGILState_Ensure", "PyRun_SimpleString"} {
		address, err := probe.FindSymbol(t.Context(), name)
		if err != nil || address == 0 {
			t.Fatalf("symbol %s is at %#x, error %v", name, address, err)
		}
		if _, err := probe.CallFunction(serve, address, code); err != nil {
			t.Fatal(err)
		}
	}
	probe.Close()
	if expected := strings.Fields(recorded.Stdout)[1] + " line 3"; output.String() != expected {
		t.Errorf("the probe printed %q, expected %q", output.String(), expected)
	}

	isHolding = false
	if replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)); replayed != recorded {
		t.Errorf("replayed %+v, recorded %+v", replayed, recorded)
	}
}
