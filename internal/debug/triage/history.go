package triage

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// The records of a group are named KIND/TIME, where TIME is Unix nanoseconds. None has a message, since `rm` would not
// remove it.
const (
	// openedKind has the time of the first failure, or of the first after a resolution. "/" and the script's ID follow.
	// The data is its run.
	openedKind = "opened"
	// resolvedKind acknowledges all failures up to its time.
	resolvedKind = "resolved"
	// reportedKind has the time of the resolution that a reported failure followed, or 0.
	reportedKind = "reported"
)

// newGroupAge is how long a group is new. A group that began earlier, as before an upgrade, is not reported.
const newGroupAge = 24 * time.Hour

// State is that of a group.
type State string

// The states.
const (
	StateNew      State = "new"
	StateReopened State = "reopened"
	StateOpen     State = "open"
	StateResolved State = "resolved"
)

type opening struct {
	time          time.Time
	run, scriptID string
}

// history is what the stores know of one group.
type history struct {
	// firstTime is zero if the group was never opened.
	firstTime time.Time
	// resolvedTime is the Unix epoch if it was never resolved.
	resolvedTime time.Time
	// openings follow resolvedTime, in order.
	openings   []opening
	isReported bool
}

func getRecordName(kind string, recordTime time.Time) string {
	return fmt.Sprintf("%s/%019d", kind, recordTime.UnixNano())
}

func parseHistory(run *quorum.Run) history {
	parsed, reportedTime := history{resolvedTime: time.Unix(0, 0)}, time.Time{}
	for _, record := range run.Records {
		fields := append(strings.Split(record.Name, "/"), "", "")
		nanoseconds, err := strconv.ParseInt(fields[1], 10, 64)
		switch recordTime := time.Unix(0, nanoseconds).UTC(); {
		case err != nil:
		case fields[0] == openedKind:
			parsed.openings = append(parsed.openings, opening{recordTime, string(record.Data), fields[2]})
			parsed.firstTime = parsed.openings[0].time
		case fields[0] == resolvedKind:
			parsed.resolvedTime = recordTime
		case fields[0] == reportedKind:
			reportedTime = recordTime
		}
	}
	parsed.isReported = reportedTime.Equal(parsed.resolvedTime)
	parsed.openings = slices.DeleteFunc(
		parsed.openings,
		func(opened opening) bool { return !opened.time.After(parsed.resolvedTime) },
	)
	return parsed
}

func (h *history) wasResolved() bool { return h.resolvedTime.UnixNano() != 0 }

func (h *history) needsReport(now time.Time) bool {
	return !h.isReported && len(h.openings) > 0 && now.Sub(h.openings[0].time) < newGroupAge
}

// openGroup notes a failure that is the first of its group, or the first since that was resolved.
func openGroup(ctx context.Context, client *quorum.Client, failure *Failure) error {
	// Failures are not read in order. Within this time a herd of them adds no record each.
	const tolerance = time.Minute
	run, err := client.GetRun(ctx, recording.FailureGroupPrefix+failure.Group)
	if err != nil {
		return err
	}
	known := parseHistory(run)
	if !failure.Time.After(known.resolvedTime) ||
		len(known.openings) > 0 && known.openings[0].time.Sub(failure.Time) < tolerance {
		return nil
	}
	return client.PutRecord(
		ctx,
		run.Name,
		getRecordName(openedKind, failure.Time)+"/"+failure.ScriptID,
		[]byte(failure.Run),
	)
}

// ResolveGroup acknowledges all failures that a group has had so far. A later one reopens it.
func ResolveGroup(ctx context.Context, client *quorum.Client, group *Group) error {
	// The clock of the last failure's host may be ahead.
	resolvedTime := slices.MaxFunc([]time.Time{time.Now(), group.LastTime}, time.Time.Compare)
	return client.PutRecord(ctx, recording.FailureGroupPrefix+group.ID, getRecordName(resolvedKind, resolvedTime), nil)
}
