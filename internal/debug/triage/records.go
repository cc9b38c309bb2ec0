package triage

// This file saves failures as records of their run, and reads them.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/masking"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const (
	// ruleSuffix and the group follow the script's ID in the name of the record of a match.
	ruleSuffix = "+rule"
	// pendingSuffix does so for a record that only stands in until the complete one is saved. It sorts after that one,
	// which release 0.5.0 therefore prefers.
	pendingSuffix = "~pending"
	// recurrenceSuffix does so for a record with the time of a later match.
	recurrenceSuffix = "~recurrence"
)

// failureRecord is the stored form of a Failure.
type failureRecord struct {
	Failure
	// PatternHashes and SegmentCount identify the custom patterns and the segments by which its texts were masked.
	PatternHashes []uint32 `json:"pattern_hashes,omitempty"`
	SegmentCount  uint64   `json:"segment_count,omitempty"`
}

// getSubject identifies the failure within its run.
func (f *Failure) getSubject() string {
	if f.Status == statusMatched {
		return f.ScriptID + ruleSuffix + f.Group
	}
	return f.ScriptID
}

// saveFailures opens each group before it saves the failure, so that a crash between the two loses no report.
func saveFailures(ctx context.Context, client *quorum.Client, failures []Failure) error {
	slices.SortFunc(failures, func(a, b Failure) int { return a.Time.Compare(b.Time) })
	var now time.Time
	for _, failure := range failures {
		if failure.isProvisional {
			continue
		} else if now.IsZero() {
			_, now = fetchStoreTimes(ctx, client)
		}
		if failure.Time.After(now) { // or resolving its group would hide later failures
			failure.Time = now.UTC()
		}
		subject := failure.getSubject()
		if failure.isPending {
			subject = failure.ScriptID + pendingSuffix + strings.TrimPrefix(subject, failure.ScriptID)
		} else if failure.isRecurrence {
			subject = failure.ScriptID + recurrenceSuffix
		}
		encoded, err := json.Marshal(failureRecord{failure, masking.ListCustomPatternHashes(), failure.segmentCount})
		if err == nil {
			err = openGroup(ctx, client, &failure, now)
		}
		if err == nil {
			name := fmt.Sprintf("%s%s/%s/%.8x", recording.FailurePrefix, subject, failure.Group, sha256.Sum256(encoded))
			err = client.PutRecord(ctx, failure.Run, name, encoded)
		}
		if err != nil {
			return fmt.Errorf("save the failure of %s in run %q: %w", failure.Script, failure.Run, err)
		}
	}
	return nil
}

// listSavedFailures returns one failure for each subject, which is pending only if there is no other. It skips
// malformed records, whose scripts are then read again.
func listSavedFailures(run *quorum.Run) (failures []Failure) {
	patternHashes := masking.ListCustomPatternHashes()
	var recurrences []Failure
	for _, stored := range run.Records {
		var record failureRecord
		name, isFailure := recording.ParseFailureName(stored.Name)
		if !isFailure || json.Unmarshal(stored.Data, &record) != nil || !isGroupID(record.Group) {
			continue
		} else if name.Suffix == recurrenceSuffix {
			recurrences = append(recurrences, record.Failure)
			continue
		}
		record.Run, record.segmentCount = run.Name, record.SegmentCount
		record.isPending = strings.HasPrefix(name.Suffix, pendingSuffix)
		record.lacksPatterns = record.Message+record.Location != "" &&
			slices.ContainsFunc(patternHashes, func(hash uint32) bool { return !slices.Contains(record.PatternHashes, hash) })
		failures = append(failures, record.Failure)
	}
	failures = removeRepeatedSubjects(failures)
	addRecurrences(failures, recurrences)
	return failures
}

// removeRepeatedSubjects keeps the first failure of each subject.
func removeRepeatedSubjects(failures []Failure) []Failure {
	isListed := map[string]bool{}
	return slices.DeleteFunc(failures, func(failure Failure) (isRepeated bool) {
		isRepeated, isListed[failure.getSubject()] = isListed[failure.getSubject()], true
		return isRepeated
	})
}

// FetchFailure returns the saved failure of a script in a group, or nil.
func FetchFailure(ctx context.Context, client *quorum.Client, runName, scriptID, group string) (*Failure, error) {
	run, err := client.GetRun(ctx, runName)
	if err != nil {
		return nil, err
	}
	return findFailure(run, scriptID, group), nil
}

func findFailure(run *quorum.Run, scriptID, group string) *Failure {
	for _, failure := range listSavedFailures(run) {
		if failure.ScriptID == scriptID && failure.Group == group {
			return &failure
		}
	}
	return nil
}

// collectScriptIDs returns the IDs of the scripts whose record in run has a recording.FailureName with suffix.
func collectScriptIDs(run *quorum.Run, suffix string) map[string]bool {
	hasRecord := map[string]bool{}
	for _, name := range recording.ListFailureNames(run) {
		if name.Suffix == suffix {
			hasRecord[name.ScriptID] = true
		}
	}
	return hasRecord
}

// newUndescribedTest returns a test for the first process of a failed script of which known has no complete failure.
func newUndescribedTest(known []Failure) func(*event.Process) bool {
	isKnown := map[string]bool{}
	for _, failure := range known {
		isKnown[failure.getSubject()] = !failure.isPending
	}
	return func(process *event.Process) bool {
		return process.IsFailedScript() && !isKnown[process.Script.ID.String()]
	}
}
