package indexfile

import (
	"fmt"
	"testing"

	"reprise/internal/analysis/protocol"
)

func summarizeOperations(operations ...*protocol.Operation) KeySummary {
	var listed []byte
	for _, operation := range operations {
		listed = appendText(listed, AppendFootprint(nil, 7, operation))
	}
	footprints, _ := EncodeKeyIndex([][]byte{listed})
	return SummarizeKeys(footprints)
}

func TestKeySummaryHasEveryPartOfATargetAndNoOtherFamily(t *testing.T) {
	row := &protocol.Operation{Kind: protocol.KindWrite, Namespace: []byte("fleet.Ports"), KeyColumns: "id",
		Key: []byte("id=12"), Field: []byte("owner")}
	operations := []*protocol.Operation{row}
	for number := range 50_000 {
		operations = append(operations, &protocol.Operation{Kind: protocol.KindWrite, Key: fmt.Append(nil, "route:", number)})
	}
	summary, target := summarizeOperations(operations...), row.FormatTarget()
	for start := range target {
		for end := start; end <= len(target); end++ {
			if !summary.MayHaveText(target[start:end]) {
				t.Errorf("the summary lacks %q", target[start:end])
			}
		}
	}
	if summary.MayHaveText("trunks") || summary.MayHaveUnknownKeys() || summary.MayChangeRange() {
		t.Error("the summary has a family of keys or a kind of footprint that was not added")
	}
	if !summary.MayWriteUnnamedKey(7, row.Namespace) || summary.MayWriteUnnamedKey(8, row.Namespace) ||
		summary.MayWriteUnnamedKey(7, []byte("fleet.sites")) {
		t.Error("expected a write to the rows of only one table of one channel")
	}
}

func TestKeySummaryHasWideFootprints(t *testing.T) {
	flush := &protocol.Operation{Kind: protocol.KindDelete, Extent: protocol.ExtentComponent}
	for name, summary := range map[string]KeySummary{"wide": summarizeOperations(flush, nil), "missing": nil} {
		if !summary.MayChangeRange() || !summary.MayHaveUnknownKeys() || !summary.MayWriteUnnamedKey(7, []byte("any")) {
			t.Errorf("the %s summary excludes a write to any key", name)
		}
	}
}
