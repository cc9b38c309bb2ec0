package explain

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/display"
	"reprise/internal/model/event/eventtest"
)

func TestHistoryDecodesOnlyTheSectionsOfItsKey(t *testing.T) {
	const roundCount = 200
	log := eventtest.NewLog()
	writer, reader := inspecttest.AddClient(log, "writer"), inspecttest.AddClient(log, "reader")
	for round := range roundCount {
		key := "hot"
		if round%90 == 10 {
			key = "rare"
		}
		writer.WriteKey(key, fmt.Sprint(round))
		reader.ReadKey(key, fmt.Sprint(round))
	}
	undivided := newTestExplainer(t, log)
	periods := causal.PeriodOptions{Step: 50 * time.Millisecond, Margin: 20 * time.Millisecond, MinEventCount: 1, MinRunEventCount: 1}
	index := inspecttest.RequireValue(causal.Open(t.Context(), log, causal.Options{Periods: periods}))
	defer index.Close()
	divided := New(inspect.NewAnalyzer(inspecttest.RequireValue(inspect.NewEngine(t.Context(), log,
		display.Formatter{PayloadLimit: 60})), index))
	for _, options := range []HistoryOptions{{Key: "rare"}, {Key: "hot", Limit: 15}} {
		options.Processes = []int{0, 1}
		listRequests := func(explainer *Explainer) (lines []string) {
			for _, entry := range inspecttest.RequireValue(explainer.ListHistory(t.Context(), options)) {
				lines = append(lines, fmt.Sprint(entry.Process, entry.Access, entry.Request))
			}
			return lines
		}
		inspecttest.RequireLines(t, listRequests(divided), listRequests(undivided)...)
		var decodedCount atomic.Int64
		countRequest := func(*inspect.DecodedRequest) { decodedCount.Add(1) }
		loader := historyLoader{divided, options, options.Processes, nil, inspect.NewKeyMatcher(options.Key), countRequest}
		requests, _, err := loader.loadHistory(t.Context())
		if err != nil || len(requests) == 0 || decodedCount.Load() > roundCount/2 {
			t.Errorf("%d of %d requests were decoded for key %s; the error is %v", decodedCount.Load(), 2*roundCount, options.Key, err)
		}
	}
}
