package inspect_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func TestVisitEdgesKeepsTheOrderOfTheIndex(t *testing.T) {
	const clientCount, writeCount = 3, 20_000 // more edges than the queues hold
	log := eventtest.NewLog()
	var clients []inspecttest.Client
	for index := range clientCount {
		clients = append(clients, inspecttest.AddClient(log, fmt.Sprint("client-", index)))
	}
	for index := range writeCount {
		clients[index%clientCount].WriteKey("k"+strings.Repeat("2", index%10/9), fmt.Sprint(index))
	}
	analyzer := inspecttest.NewAnalyzer(t, log)
	options := inspect.EdgeOptions{Processes: []int{1}, Key: "k"}
	var actual, expected []string
	for edge, err := range analyzer.Index.ReadEdges() {
		if edge.Key == "k" && (edge.From.Process == 1 || edge.To.Process == 1) {
			expected = append(expected, fmt.Sprint(edge.From, edge.To, err))
		}
	}
	if err := analyzer.VisitEdges(t.Context(), options, func(edge causal.Edge) error {
		actual = append(actual, fmt.Sprint(edge.From, edge.To, nil))
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	if len(expected) < writeCount/2 {
		t.Fatalf("the index has %d selected edges, expected at least %d", len(expected), writeCount/2)
	}
	inspecttest.RequireLines(t, actual, expected...)
	// This returns only if the blocked producers end.
	if err := analyzer.VisitEdges(t.Context(), options, func(causal.Edge) error { return io.ErrShortWrite }); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("error %v, expected that of the visitor", err)
	}
}
