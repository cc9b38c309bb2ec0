package triage

// A start counts once in a group, but a worker may repeat its error for weeks. Further records have the time of its
// latest match, so that the group is listed by that time, and is reopened.

import (
	"context"
	"slices"
	"time"

	"reprise/internal/storage/quorum"
)

// While a script runs, its latest match is saved once in 1/recurrenceDivisor of the time since its first, within these
// bounds.
const minRecurrenceInterval, maxRecurrenceInterval, recurrenceDivisor = time.Minute, time.Hour, 16

// matchID identifies the write of a line within one start.
type matchID struct {
	stepID, process string
	access          uint64
}

func (f *Failure) getMatchID() matchID { return matchID{f.StepID, getProcessPath(f.Process), f.Access} }

func (f *Failure) getLastTime() time.Time {
	if f.LastTime.After(f.Time) {
		return f.LastTime
	}
	return f.Time
}

// addRecurrences sets the LastTime of each of failures that has some among recurrences.
func addRecurrences(failures, recurrences []Failure) {
	for _, later := range recurrences {
		index := slices.IndexFunc(failures, func(first Failure) bool { return first.getSubject() == later.getSubject() })
		if index >= 0 && later.Time.After(failures[index].getLastTime()) {
			failures[index].LastTime, failures[index].lastMatch = later.Time, later.getMatchID()
		}
	}
}

// saveRecurrences saves those of latest, each the last match of its subject, that add something to the first matches.
func saveRecurrences(ctx context.Context, client *quorum.Client, firstMatches, latest []Failure) error {
	var due []Failure
	for _, later := range latest {
		index := slices.IndexFunc(firstMatches, func(first Failure) bool { return first.getSubject() == later.getSubject() })
		if index < 0 {
			continue
		}
		first := &firstMatches[index]
		if id := later.getMatchID(); id == first.getMatchID() || id == first.lastMatch {
			continue
		}
		interval := min(max(later.Time.Sub(first.Time)/recurrenceDivisor, minRecurrenceInterval), maxRecurrenceInterval)
		if later.isRunning && later.Time.Sub(first.getLastTime()) < interval {
			if known, err := fetchHistory(ctx, client, later.Group); err != nil {
				return err
			} else if first.getLastTime().After(known.resolvedTime) || !later.Time.After(known.resolvedTime) {
				continue
			}
		}
		later.Message, later.Location, later.isRecurrence = "", "", true // they lack the secrets of the other scripts
		due = append(due, later)
	}
	return saveFailures(ctx, client, due)
}
