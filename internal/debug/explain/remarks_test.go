package explain

import (
	"strings"
	"testing"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

func TestRemarkOnAStepOfAnotherRunHasItsLinks(t *testing.T) {
	link := inspect.Link{From: "sync@ticket-11:333", Origin: "inferred", Evidence: "answered earlier"}
	explanation := Explanation{OtherRunSteps: []*graph.Step{
		{Process: "sync@ticket-12", Access: 340, Text: "SET k 1", After: []inspect.Link{link}},
	}}
	expected := "SET k 1; after sync@ticket-11:333 (" + link.FormatReason() + ")"
	if remarks := explanation.ListRemarks("audit"); len(remarks) != 1 || !strings.HasSuffix(remarks[0], expected) {
		t.Errorf("the remarks are %q, expected one that ends with %q", remarks, expected)
	}
}
