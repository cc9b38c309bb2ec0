package audit

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"reprise/internal/base/glob"
)

// Query selects events. Zero fields select all.
type Query struct {
	// RunPattern is a glob.
	RunPattern string    `json:"run_pattern,omitempty"`
	Caller     string    `json:"caller,omitempty"`
	Since      time.Time `json:"since,omitzero"`
	Until      time.Time `json:"until,omitzero"`
	// Cursor is the Next of the previous page.
	Cursor Cursor `json:"cursor,omitzero"`
}

// Cursor is the first file that a page may have.
type Cursor struct {
	Series int `json:"series"`
	Number int `json:"number"`
}

// Page has the selected events of one file.
type Page struct {
	Events []Event `json:"events"`
	// TruncationTime, unless it is zero, is the time before which events of this series have been deleted for space.
	TruncationTime time.Time `json:"truncation_time,omitzero"`
	// HasWriteError says that the files lack events which the store holds in memory.
	HasWriteError bool `json:"write_error,omitempty"`
	// Next is nil for the last page.
	Next *Cursor `json:"next,omitempty"`
}

func (q *Query) matchesEvent(event *Event) bool {
	if event.Time.Before(q.Since) {
		return false
	}
	matchesRun := q.RunPattern == "" || q.RunPattern == event.Run ||
		event.Run != "" && glob.MatchText(q.RunPattern, event.Run)
	return event.Action == ActionOverflow ||
		matchesRun && (q.Caller == "" || q.Caller == event.Caller) && (q.Until.IsZero() || !event.Time.After(q.Until))
}

// ReadPage first writes the queued events.
func (l *Log) ReadPage(query Query) (page Page, _ error) {
	if query.Cursor.Series < 0 || query.Cursor.Series >= len(l.series) {
		return page, fmt.Errorf("the cursor has the series %d, expected less than %d", query.Cursor.Series, len(l.series))
	}
	l.writeQueued()
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	source := &l.series[query.Cursor.Series]
	numbers, err := source.listNumbers()
	index, _ := slices.BinarySearch(numbers, query.Cursor.Number)
	if index+1 < len(numbers) {
		page.Next = &Cursor{query.Cursor.Series, numbers[index+1]}
	} else if query.Cursor.Series+1 < len(l.series) {
		page.Next = &Cursor{Series: query.Cursor.Series + 1}
	}
	if page.HasWriteError = source.hasFailed; index == len(numbers) {
		return page, err
	}
	content, readErr := os.ReadFile(source.getPath(numbers[index]))
	events := parseEvents(content)
	if numbers[index] > query.Cursor.Number && len(events) > 0 {
		page.TruncationTime = events[0].Time
	}
	page.Events = slices.DeleteFunc(events, func(event Event) bool { return !query.matchesEvent(&event) })
	return page, errors.Join(err, readErr)
}

// StoredEvent is an event and the stores that have logged it.
type StoredEvent struct {
	Event
	Stores []string `json:"stores"`
}

// MergeEvents returns the events of all stores in order of time. The same action of one certificate on one run is
// returned once for the stores that have logged it within a minute.
func MergeEvents(eventsByStore map[string][]Event) (merged []StoredEvent) {
	var all []StoredEvent
	for store, events := range eventsByStore {
		for _, event := range events {
			all = append(all, StoredEvent{event, []string{store}})
		}
	}
	slices.SortStableFunc(all, func(a, b StoredEvent) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Stores[0], b.Stores[0]))
	})
	openIndexes := map[string][]int{}
	for _, next := range all {
		key := fmt.Sprintf("%q %q %q %v", next.Serial, next.Action, next.Run, next.ObjectCounts)
		indexes := slices.DeleteFunc(openIndexes[key], func(index int) bool {
			return next.Time.Sub(merged[index].Time) > time.Minute
		})
		lacksStore := func(index int) bool { return !slices.Contains(merged[index].Stores, next.Stores[0]) }
		if position := slices.IndexFunc(indexes, lacksStore); position >= 0 && next.Action != ActionOverflow {
			first := &merged[indexes[position]]
			first.Stores = slices.Sorted(slices.Values(append(first.Stores, next.Stores[0])))
		} else {
			indexes, merged = append(indexes, len(merged)), append(merged, next)
		}
		openIndexes[key] = indexes
	}
	return merged
}
