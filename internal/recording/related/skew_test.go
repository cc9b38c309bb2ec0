package related

import (
	"testing"
	"time"

	"reprise/internal/recording"
)

func TestSearchCorrectsTheClockOfEachHost(t *testing.T) {
	search := newSearch()
	search.MeasureSkew = func(_, host string) time.Duration { return map[string]time.Duration{"fast": -10 * time.Minute}[host] }
	var runs []recording.RunStatus
	for _, host := range []string{"fast", "right"} {
		instant := search.Period.End.Add(10 * time.Minute)
		runs = append(runs, recording.RunStatus{Name: host, Summary: recording.Summary{StartTime: instant, EndTime: instant, Hosts: []string{host}}})
	}
	if selected := search.selectSkewedRuns(runs); len(selected) != 1 || selected[0].Name != "fast" {
		t.Errorf("the selected runs are %+v, expected only that of the fast host", selected)
	}
}
