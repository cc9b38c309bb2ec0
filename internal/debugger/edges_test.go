package debugger

import (
	"fmt"
	"testing"

	"reprise/internal/causal"
	"reprise/internal/event/eventtest"
)

func TestReadEdgesKeepsTheOrderOfTheIndex(t *testing.T) {
	const clientCount, writeCount = 3, 20_000 // more edges than the queues hold
	log := eventtest.NewLog()
	var clients []client
	for index := range clientCount {
		clients = append(clients, addClient(log, fmt.Sprint("client-", index)))
	}
	for index := range writeCount {
		clients[index%clientCount].writeKey("k", fmt.Sprint(index))
	}
	analyzer := newTestAnalyzer(t, log)
	isSelected := func(edge *causal.Edge) bool { return edge.To.Process != 1 }
	var actual, expected []string
	for edge, err := range analyzer.index.ReadEdges() {
		if isSelected(&edge) {
			expected = append(expected, fmt.Sprint(edge.From, edge.To, err))
		}
	}
	for edge, err := range analyzer.ReadEdges(t.Context(), isSelected) {
		actual = append(actual, fmt.Sprint(edge.From, edge.To, err))
	}
	if len(expected) < writeCount/2 {
		t.Fatalf("the index has %d selected edges, expected at least %d", len(expected), writeCount/2)
	}
	requireLines(t, actual, expected...)
	for _, err := range analyzer.ReadEdges(t.Context(), isSelected) {
		if err != nil {
			t.Error(err)
		}
		break // returns only if the blocked readers end
	}
}
