package indexfile

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/infer"
)

func TestPutUvarintAtEveryLength(t *testing.T) {
	for shift := range 33 {
		for _, value := range []uint32{1<<shift - 1, 1 << shift} {
			output := make([]byte, 9)
			if actual := output[1:putUvarint(output, 1, value)]; !slices.Equal(actual, binary.AppendUvarint(nil, uint64(value))) {
				t.Errorf("%d is encoded as %x", value, actual)
			}
		}
	}
}

// Every value that has a name must fit its field of the header.
func TestHeaderKeepsEveryRuleAndBasis(t *testing.T) {
	for basis := infer.BasisOffset; (infer.Evidence{Basis: basis}).String() != ""; basis++ {
		for rule := infer.RuleSendReceive; !strings.HasPrefix(rule.String(), "rule_"); rule++ {
			var stored StoredEdge
			stored.SetEdge(&infer.Edge{Rule: rule, Confidence: infer.Recorded, Basis: basis}, 1, 0)
			if h := stored.Header; h.GetRule() != rule || h.GetConfidence() != infer.Recorded || h.GetBasis() != basis || h&(EdgeNearGapFlag|EdgeToEffectFlag) != 0 {
				t.Errorf("rule %d and basis %d give the header %#x", rule, basis, h)
			}
		}
	}
}

func TestEachRuleFitsTheEdgeHeader(t *testing.T) {
	if name := infer.Rule(1 << confidenceShift).String(); name != fmt.Sprint("rule_", 1<<confidenceShift) {
		t.Errorf("the rule %s needs a larger confidenceShift", name)
	}
}
