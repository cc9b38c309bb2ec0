package plan_test

import (
	"slices"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event/eventtest"
)

// Package causal checks the plans of random graphs. This is the smallest graph whose order passes through a third process.
func TestOrderPassesThroughUnselectedProcess(t *testing.T) {
	log := eventtest.NewLog()
	first, relay, last := log.AddScript("first", "10.0.0.1"), log.AddScript("relay", "10.0.0.1"), log.AddScript("last", "10.0.0.1")
	relay.ListenSocket(3, "10.0.0.1:7000")
	last.ListenSocket(3, "10.0.0.1:7001")
	first.ConnectSocket(4, "10.0.0.1:50000", "10.0.0.1:7000")
	relay.AcceptConnection(3, 4, "10.0.0.1:7000", "10.0.0.1:50000").ConnectSocket(5, "10.0.0.1:50001", "10.0.0.1:7001")
	last.AcceptConnection(3, 4, "10.0.0.1:7001", "10.0.0.1:50001")
	index, err := causal.Open(t.Context(), log, causal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer index.Close()
	selected := []int{0, 2}
	expected := []plan.Gate{{Access: uint32(last.GetLastAccess()), Phase: causal.PhaseExit, Process: 0, EnteredAccess: uint32(first.GetLastAccess())}}
	built, err := plan.BuildPlan(t.Context(), index, selected, true)
	if err != nil || !slices.Equal(built.Gates[2], expected) {
		t.Errorf("BuildPlan returned %+v and %v, expected the gates %+v", built, err, expected)
	}
	sampled, fraction, err := plan.SampleGates(t.Context(), index, selected, true, 1)
	if err != nil || fraction != 1 || !slices.Equal(sampled[2], expected) {
		t.Errorf("SampleGates returned %+v, %v and %v, expected the gates %+v", sampled, fraction, err, expected)
	}
	connect, listen := causal.AccessID{Process: 0, Number: first.GetLastAccess()}, causal.AccessID{Process: 2, Number: 1}
	if isOrdered, err := plan.NewRecordedOrder(index).IsOrdered(t.Context(), connect, listen); isOrdered || err != nil {
		t.Errorf("IsOrdered(%v, %v) returned %t and %v, expected false", connect, listen, isOrdered, err)
	}
}
