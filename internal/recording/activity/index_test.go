package activity

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event"
)

const testPeer = "10.0.0.9:6379"

var firstTime = NewTime(time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC))

func pickInterval(random *rand.Rand, since Time) Interval {
	pickDuration := func() time.Duration {
		return time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(29)))
	}
	start := since.Add(pickDuration())
	return Interval{start, start.Add(pickDuration())}
}

func newRandomSummary(random *rand.Rand, number, useCount int) *Summary {
	summary := &Summary{Start: Start{
		Script: event.ScriptID{byte(number), byte(number >> 8)}, Run: fmt.Sprint("run", number), Name: "job",
		Host: fmt.Sprint("host",
			number%2),
		Labels: []string{"team=a"}, Lifetime: pickInterval(random, firstTime), Outcome: OutcomePassed,
		ClockOffset: -time.Hour,
	}, MessageTokens: []uint32{random.Uint32()}}
	summary.ID = NewStartID(summary.Lifetime.Start, summary.Script)
	for index := range useCount {
		use := Use{Peer: testPeer, Namespace: 7, Target: fmt.Sprint("key\x00", index),
			Interval: pickInterval(random, summary.Lifetime.Start)}
		use.WriteTime, use.Fields, use.WrittenFields, use.Tokens = use.End, AllFields, 1<<random.IntN(2),
			[]uint32{uint32(number)}
		summary.Uses, summary.Lifetime = append(summary.Uses, use), summary.Lifetime.Join(use.Interval)
	}
	return summary
}

func newRandomIndex(random *rand.Rand, startCount, useCount int) (index Index, summaries []*Summary) {
	index = NewMemoryIndex()
	for number := range startCount {
		summaries = append(summaries, newRandomSummary(random, number, useCount))
		index.ReplaceSummary(nil, summaries[number])
	}
	return index, summaries
}

func selectRows(summaries []*Summary, isMatch func(*Use) bool) (rows []Row) {
	for _, summary := range summaries {
		for _, use := range summary.Uses {
			if isMatch(&use) {
				rows = append(rows, Row{summary.ID, use})
			}
		}
	}
	return sortRows(rows)
}

func runQuery(t testing.TB, source Source, query Query) *Result {
	t.Helper()
	result, err := source.RunQuery(t.Context(), &query)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestLookupReturnsWhatFilteringAllUsesReturns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	index, summaries := newRandomIndex(random, 400, 2)
	for range 200 {
		lookup := Lookup{Term: NewWriteTerm("key\x001", testPeer), Interval: pickInterval(random, firstTime), Limit: 1000,
			Fields: 1}
		expected := selectRows(summaries, func(use *Use) bool {
			return use.Target == "key\x001" && use.Overlaps(lookup.Interval) && use.WrittenFields == 1
		})
		limited := lookup
		limited.Limit, limited.NeedsCount = 3, true
		matches := runQuery(t, index, Query{Lookups: []Lookup{lookup, limited}}).Matches
		if !reflect.DeepEqual(matches[0].Rows, expected) {
			t.Fatalf("%+v has %d rows, expected %d", lookup, len(matches[0].Rows), len(expected))
		}
		latest := expected[:min(len(expected), limited.Limit)]
		if matches[1].Count != len(expected) || len(latest) > 0 && !reflect.DeepEqual(matches[1].Rows[:len(latest)], latest) {
			t.Fatalf("%+v has %+v, expected the latest of %d rows", limited, matches[1], len(expected))
		}
	}
}

func TestTokenFindsARowBeyondTheLimit(t *testing.T) {
	index, summaries := newRandomIndex(rand.New(rand.NewPCG(2, 2)), 300, 1)
	lookup := Lookup{Term: NewClassTerm(7, 0), Interval: Interval{End: MaxTime}, Tokens: []uint32{123}}
	if rows := runQuery(t, index, Query{Lookups: []Lookup{lookup}}).Matches[0].Rows; len(rows) != 1 ||
		rows[0].ID != summaries[123].ID {
		t.Errorf("the rows are %+v, expected that of start 123", rows)
	}
}

func TestPagesOfAScanOfTwoIndexesHaveEachUseOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	sources := Sources{NewMemoryIndex(), NewMemoryIndex()}
	var summaries []*Summary
	for number := range 90 {
		summaries = append(summaries, newRandomSummary(random, number, 1500))
		for index := range summaries[number].Uses {
			summaries[number].Uses[index].Namespace = 0 // which halves the rows
		}
		sources[min(number%8, 1)].(Index).ReplaceSummary(nil, summaries[number])
	}
	for _, interval := range []Interval{{firstTime, MaxTime}, {firstTime.Add(time.Minute), firstTime.Add(time.Hour)}} {
		var actual []Row
		scan, pageCount := Scan{Interval: interval, Substrings: []string{"key"}}, 0
		for ; pageCount == 0 || scan.Before != ""; pageCount++ {
			result := runQuery(t, sources, Query{Scan: &scan})
			actual, scan.Before = append(actual, result.ScannedRows...), result.ScanEnd
		}
		slices.SortFunc(actual, compareRows)
		if expected := selectRows(summaries, func(use *Use) bool { return use.Overlaps(interval) }); pageCount < 2 ||
			!reflect.DeepEqual(actual, expected) {
			t.Errorf("%d pages of %v have %d rows, expected several pages with %d", pageCount, interval, len(actual),
				len(expected))
		}
	}
}

func TestRemovedSummaryLeavesNoEntry(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	index, summaries := newRandomIndex(random, 1, 5)
	grown := newRandomSummary(random, 0, 9)
	grown.ID, grown.Uses[0].Flags = summaries[0].ID, FlagImplied
	index.ReplaceSummary(summaries[0], grown)
	grown.Uses = append(grown.Uses[1:], grown.Uses[0])
	stored, err := index.FindSummary(grown.ID)
	if err != nil || !reflect.DeepEqual(stored, grown) {
		t.Fatalf("the summary is %+v and %v, expected %+v", stored, err, grown)
	}
	index.ReplaceSummary(stored, nil)
	_ = index.Tree.Scan("", "", func(key, _ string) bool {
		t.Errorf("the key %q remains", key)
		return true
	})
}

func FuzzDecodeSummary(f *testing.F) {
	seed := newRandomSummary(rand.New(rand.NewPCG(6, 6)), 1, 3)
	f.Add(seed.Encode())
	f.Fuzz(func(t *testing.T, encoded string) {
		summary, err := DecodeSummary(seed.ID, encoded)
		if err != nil {
			return
		}
		index := NewMemoryIndex()
		index.ReplaceSummary(nil, summary)
		runQuery(t, index, Query{Lookups: []Lookup{{MaxTermCount: 9, Interval: Interval{End: MaxTime}, Limit: 9}},
			Scan: &Scan{Interval: summary.Lifetime}})
	})
}

func FuzzRunQuery(f *testing.F) {
	index, summaries := newRandomIndex(rand.New(rand.NewPCG(7, 7)), 5, 2)
	seed, _ := EncodeMessage(&Query{
		Lookups: []Lookup{{Term: "w", MaxTermCount: 2, Interval: Interval{End: MaxTime}, Limit: 2, LaterLimit: 1,
			Tokens: []uint32{1}}},
		Fetches: []Fetch{{summaries[0].ID, MaxTime, 1}}, Scan: &Scan{Interval: Interval{End: MaxTime}},
	})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if query, err := DecodeMessage[Query](encoded); err == nil {
			runQuery(t, index, *query)
		}
	})
}
