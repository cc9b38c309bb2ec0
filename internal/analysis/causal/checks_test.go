package causal_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestPollWithoutAccessesSurroundsTheChange(t *testing.T) {
	s, poller, writer := newScriptPair()
	path := eventtest.NewBuffers(event.RolePath, "/d/flag")
	s.nameAccess("before", poller.PollDescriptor(0, unix.POLLIN, 0))
	poller.AddInput(unix.SYS_ACCESS, -int(unix.ENOENT), path)
	s.nameAccess("create", writer.EnterAccess(unix.SYS_MKDIR, path).ExitAccess(0, nil))
	s.nameAccess("after", poller.AddInput(unix.SYS_ACCESS, 0, path).PollDescriptor(0, unix.POLLIN, 0))
	s.requireEdges(t, "before -> create read_write likely", "create -> after write_read likely")
	if edge := s.findEdge(t, "create", "after"); edge.GatePhase != causal.PhaseEntry || edge.GateAccess != edge.To.Number {
		t.Errorf("the edge is %+v, expected a gate at the Entry of its target", edge)
	}
}
