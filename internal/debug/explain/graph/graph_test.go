package graph

import (
	"bytes"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
)

func TestExitStatusIsJoinedWithItsCommand(t *testing.T) {
	newCommand := func(access uint64) *Request {
		return &Request{FirstAccess: access, isSSHChannel: true, IsOpaque: true, Outcome: protocol.OutcomeAcknowledged,
			Text: protocol.Summary{Sent: "cp a b", Received: "no such file"}}
	}
	status := &Request{FirstAccess: 9, isExitStatus: true, Outcome: protocol.OutcomeFailed, Text: protocol.Summary{Received: "exit status 1"}}
	joined := joinExitStatuses([]*Request{newCommand(5), status, newCommand(9)})
	if len(joined) != 2 || joined[0].IsFailed() || !joined[1].IsFailed() || joined[1].Summary != "cp a b -> exit status 1: no such file" {
		t.Errorf("the result has %d requests and ends with %+v, expected 2 of which the second failed", len(joined), joined[len(joined)-1])
	}
	if count := len(joinExitStatuses([]*Request{newCommand(9), status, newCommand(9)})); count != 3 {
		t.Errorf("two commands of one access and a status became %d requests, expected 3", count)
	}
}

func TestComparisonsOfConditionsAreBounded(t *testing.T) {
	var graph Graph
	index := newNamespaceIndex()
	for position := range MaxSearchDistance {
		index.wide = append(index.wide,
			&Operation{Request: &Request{Position: position}, Operation: protocol.Operation{Constraints: []protocol.Constraint{{Column: "id"}}}})
	}
	subject := index.wide[MaxSearchDistance/2]
	for range maxWideCount / MaxSearchDistance {
		if count := len(graph.listWideCandidates(index, subject)); count != MaxSearchDistance || graph.SearchLimits != 0 {
			t.Fatalf("within the budget there are %d candidates and the limits %b", count, graph.SearchLimits)
		}
	}
	if count := len(graph.listWideCandidates(index, subject)); count != 2*MaxObservationCount || graph.SearchLimits != LimitOperations {
		t.Errorf("beyond the budget there are %d candidates and the limits %b", count, graph.SearchLimits)
	}
}

func TestExtractTextDividesFieldsByTheirLengths(t *testing.T) {
	for message, expected := range map[string]string{
		"\x02\x04\x00\x05sw12spine":                    "sw12 spine",
		"\x04\x17cn=ams-sw43525,dc=fleet0&0$":          "cn=ams-sw43525,dc=fleet 0&0$", // the tag and the length add up too
		"\x02\x04\x00!sw12" + strings.Repeat("x", '!'): "sw12 " + strings.Repeat("x", '!'),
	} {
		if actual := string(ExtractText([]byte(message))); actual != expected {
			t.Errorf("the text of %q is %q, expected %q", message, actual, expected)
		}
	}
}

func FuzzExtractText(f *testing.F) {
	f.Add([]byte("\x02\x04\x00\x05sw12spine"))
	f.Fuzz(func(t *testing.T, message []byte) {
		for field := range bytes.FieldsSeq(ExtractText(message)) {
			if !bytes.Contains(message, field) {
				t.Errorf("%q lacks its field %q", message, field)
			}
		}
	})
}
