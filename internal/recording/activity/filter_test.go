package activity

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestFilteredAnswerIsThatOfAnIndexWithoutTheHiddenStarts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	whole, summaries := newRandomIndex(random, 200, 4)
	isVisible := func(start *Start) (bool, error) { return start.Host == "host0", nil }
	visible, interval := NewMemoryIndex(), Interval{firstTime, MaxTime}
	query := &Query{Scan: &Scan{Interval: interval}}
	for number, summary := range summaries {
		if isIncluded, _ := isVisible(&summary.Start); isIncluded {
			visible.ReplaceSummary(nil, summary)
		}
		query.Fetches = append(query.Fetches, Fetch{ID: summary.ID, Until: MaxTime, MaxUseCount: 2})
		for _, term := range summary.Uses[number%4].listTerms() {
			query.Lookups = append(query.Lookups,
				Lookup{Term: term, Interval: interval, Limit: number % 3, Tokens: []uint32{uint32(number)}, NeedsCount: true},
				Lookup{Term: term[:len(term)-1], MaxTermCount: 2, Interval: interval, Limit: 1})
		}
	}
	actual, actualErr := whole.RunQuery(t.Context(), query.WithFilter(isVisible))
	expected, err := visible.RunQuery(t.Context(), query)
	if actualErr != nil || err != nil || len(expected.Summaries) != len(summaries)/2 || len(expected.ScannedRows) == 0 {
		t.Fatalf("errors are %v and %v, and the expected result is %+v", actualErr, err, expected)
	}
	expected.Omissions = append(Omissions{OmissionHidden}, expected.Omissions...)
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the filtered result differs; its omissions are %v, and it has %d summaries",
			actual.Omissions, len(actual.Summaries))
	}
}
