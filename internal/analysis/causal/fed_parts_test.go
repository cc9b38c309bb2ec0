package causal_test

import (
	"fmt"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
)

// Only the barriers between windows make timing edges between decoded requests.
func TestLargeFedComponentIsDivided(t *testing.T) {
	s := newScenario()
	p, q, _ := s.addClients()
	p.addCommand("", 0, 5, "SET device:mtu 1500", okReply)
	s.addClient("feeder", "10.0.0.1", "10.0.0.200:23").addExchange("feed", 10, 15, "set mtu 9000\n", "ok\n")
	p.addCommand("read", 20, 25, "GET device:mtu", encodeBulk("9000"))
	for index := range 4000 {
		[]client{p, q}[index%2].addCommand("", 30+10*index, 35+10*index, fmt.Sprint("SET key", index, " 1"), okReply)
	}
	hasRule := map[infer.Rule]bool{}
	for _, edge := range listEdges(t, openIndexWithOptions(t, s.Log, causal.Options{PartSize: 100})) {
		hasRule[edge.Rule] = true
	}
	if !hasRule[infer.RuleTwoHops] || !hasRule[infer.RuleTiming] {
		t.Errorf("the rules are %v, expected two_hops and timing", hasRule)
	}
}
