package agent

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

func TestCaveatIsNotCountedAsAGap(t *testing.T) {
	registry := prometheus.NewRegistry()
	counters := newMetrics(nil, 0)
	registry.MustRegister(counters.gaps)
	counters.countRange(&segment.Range{Gaps: []segment.Gap{
		{Gap: event.Gap{Kind: event.GapUnsupportedCall, Detail: "ioctl(3) may be incomplete"}},
		{Gap: event.Gap{Kind: event.GapUnsupportedCall}},
	}})
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	count := 0.0
	for _, series := range families[0].GetMetric() {
		count += series.GetCounter().GetValue()
	}
	if count != 1 {
		t.Errorf("the count of gaps is %v, expected 1", count)
	}
}
