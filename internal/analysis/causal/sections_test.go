package causal_test

import (
	"errors"
	"fmt"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
)

func describeRequest(request *traffic.Request) string {
	text := fmt.Sprint(request.ID, request.Connection.Number, request.Connection.Channel.Name, request.Send.First, request.Send.Start,
		request.Reply.Last, request.Outcome, request.Pairing, request.FollowsPrompt, request.Transaction, request.GetSummary())
	for _, operation := range request.Operations {
		text += fmt.Sprint(operation.Kind, operation.FormatTarget(), operation.Value)
	}
	return text
}

// requireSectionsOfProcess compares each section by itself with a decoding from the start.
// It returns the access of each request, by number.
func requireSectionsOfProcess(t testing.TB, index *causal.Index, processIndex int) map[uint32]uint64 {
	t.Helper()
	var expected, actual []string
	accesses := map[uint32]uint64{}
	err := index.GetResolver().ReadRequests(t.Context(), processIndex, traffic.Handler{OnRequest: func(request *traffic.Request) {
		expected, accesses[request.ID.Number] = append(expected, describeRequest(request)), request.GetAccess()
	}})
	for _, section := range index.ListSections(processIndex) {
		isSelected := func(other causal.Section) bool { return other == section }
		err = errors.Join(err, index.ReadSections(t.Context(), processIndex, isSelected, func(request *traffic.Request) {
			actual = append(actual, describeRequest(request))
			if number := request.GetAccess(); number != 0 && (number < section.FirstAccess || number > section.LastAccess) {
				t.Errorf("section %+v has a request at access %d", section, number)
			}
		}))
	}
	if err != nil || len(actual) != len(expected) {
		t.Errorf("the sections of process %d have %d requests and the error %v, expected %d", processIndex, len(actual), err, len(expected))
	}
	for position := range min(len(actual), len(expected)) {
		if actual[position] != expected[position] {
			t.Errorf("a section has the request\n%s, expected\n%s", actual[position], expected[position])
			break
		}
	}
	return accesses
}

// requireSections also checks that the requests which edges name are those of their accesses.
func requireSections(t testing.TB, index *causal.Index) {
	t.Helper()
	accesses := make([]map[uint32]uint64, index.CountProcesses())
	parallel.RunForEach(len(accesses), func(processIndex int) { accesses[processIndex] = requireSectionsOfProcess(t, index, processIndex) })
	for edge, err := range index.ReadEdges() {
		for id, named := range map[traffic.RequestID]causal.AccessID{edge.FromRequest: edge.From, edge.ToRequest: edge.To} {
			// The edge of a token may name another send or receive of an undecoded request.
			if actual := accesses[id.Process][id.Number]; err != nil ||
				id.Number != 0 && actual != named.Number && edge.Evidence.Basis != infer.BasisToken {
				t.Fatalf("edge %+v names request %v, which is at access %d; the error is %v", edge, id, actual, err)
			}
		}
	}
}
