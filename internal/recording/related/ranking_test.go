package related

import (
	"slices"
	"testing"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/model/resource"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
)

func TestGuessRanksAfterEveryKnownMatch(t *testing.T) {
	failure := recording.Summary{Peers: []string{database, "/run/a/socket"}}
	query := Query{Footprint: NewFootprint(&failure),
		Intervals: []recording.Interval{{Start: eventtest.StartTime, End: recordingtest.EndTime}}}
	runs := []recording.RunStatus{newRun("a gap", 0), newRun("b socket name", 0, "/run/b/socket"), newRun("c database", 0, database), newRun("d database", 0, database), newRun("e many files", 0)}
	runs[0].Resources, runs[4].Resources = []resource.Use{resource.Unknown}, []resource.Use{resource.Any}
	ranking := NewRanking(&query, len(runs))
	for index := range runs {
		entry := Entry{RunStatus: &runs[index]}
		if keys := query.MatchEntry(entry); len(keys) > 0 {
			ranking.AddMatch(entry, keys)
		}
	}
	var names []string
	for _, entry := range ranking.ListBest() {
		names = append(names, entry.Name)
	}
	if expected := []string{"e many files", "c database", "d database", "b socket name", "a gap"}; !slices.Equal(names, expected) {
		t.Errorf("the order is %q, expected %q", names, expected)
	}
}
