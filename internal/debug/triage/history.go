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
	// openedKind has the time of the first failure, or of the first after a resolution, or of a later one while the
	// group awaits its report. "/" and the script's ID follow. The data is its run.
	openedKind = "opened"
	// resolvedKind acknowledges all failures up to its time.
	resolvedKind = "resolved"
	// reportedKind says that a webhook has accepted the report. It has the time of the resolution that the reported
	// failure followed, or 0.
	reportedKind = "reported"
	// loggedKind says that a store has logged and counted that report, but has not delivered it. It has the same time.
	loggedKind = "logged"
)

const (
	// newGroupAge is how long a group is new, and how long after its latest opening it is reported. So the backlog of an
	// upgrade is not.
	newGroupAge = 24 * time.Hour
	// A group that awaits its report notes its first maxOpeningCount failures, since someone may remove their runs.
	// After that it notes one in each half of newGroupAge.
	maxOpeningCount = 8
)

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
	openings             []opening
	isReported, isLogged bool
}

func getRecordName(kind string, recordTime time.Time) string {
	return fmt.Sprintf("%s/%019d", kind, recordTime.UnixNano())
}

func parseHistory(run *quorum.Run) history {
	parsed, reportedTime, loggedTime := history{resolvedTime: time.Unix(0, 0)}, time.Time{}, time.Time{}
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
		case fields[0] == loggedKind:
			loggedTime = recordTime
		}
	}
	parsed.isReported, parsed.isLogged = reportedTime.Equal(parsed.resolvedTime), loggedTime.Equal(parsed.resolvedTime)
	parsed.openings = slices.DeleteFunc(
		parsed.openings,
		func(opened opening) bool { return !opened.time.After(parsed.resolvedTime) },
	)
	return parsed
}

func (h *history) wasResolved() bool { return h.resolvedTime.UnixNano() != 0 }

func (h *history) needsReport(now time.Time) bool {
	return !h.isReported && len(h.openings) > 0 && now.Sub(h.openings[len(h.openings)-1].time) < newGroupAge
}

func (h *history) needsOpening(failureTime time.Time) bool {
	// Failures are not read in order. Within this time a herd of them adds no record each.
	const tolerance = time.Minute
	count := len(h.openings)
	switch {
	case !failureTime.After(h.resolvedTime):
		return false
	case count == 0 || h.openings[0].time.Sub(failureTime) >= tolerance:
		return true
	default:
		return !h.isReported && (count < maxOpeningCount || failureTime.Sub(h.openings[count-1].time) > newGroupAge/2)
	}
}

func fetchHistory(ctx context.Context, client *quorum.Client, group string) (history, error) {
	run, err := client.GetRun(ctx, recording.FailureGroupPrefix+group)
	if err != nil {
		return history{}, err
	}
	return parseHistory(run), nil
}

// openGroup notes a failure that is the first of its group or the first since that was resolved, or that its report
// may need.
func openGroup(ctx context.Context, client *quorum.Client, failure *Failure, now time.Time) error {
	known, err := fetchHistory(ctx, client, failure.Group)
	if err != nil {
		return err
	}
	times := []time.Time{failure.Time}
	// A failure whose host was cut off, or has a slow clock, is reported by the time at which the stores received it.
	if now.Sub(failure.Time) > newGroupAge/2 && failure.Time.After(known.resolvedTime) && known.needsOpening(now) {
		if isRecent, err := hasRecentSegment(ctx, client, failure.Run); err != nil {
			return err
		} else if isRecent {
			times = append(times, now)
		}
	}
	for _, openingTime := range times {
		if name := getRecordName(openedKind, openingTime) + "/" + failure.ScriptID; known.needsOpening(openingTime) {
			if err := client.PutRecord(ctx, recording.FailureGroupPrefix+failure.Group, name, []byte(failure.Run)); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasRecentSegment reports whether a stream of the named run has grown within newGroupAge, by the stores' clocks.
func hasRecentSegment(ctx context.Context, client *quorum.Client, runName string) (bool, error) {
	run, err := client.GetRun(ctx, runName)
	if err != nil || !run.IsVerified {
		return true, err
	}
	ages, err := client.GetStreamAges(ctx, run)
	isRecent := func(stream quorum.Object) bool { return ages.Highest[stream.Name] < newGroupAge }
	return slices.ContainsFunc(run.Streams, isRecent), err
}

// ResolveGroup acknowledges all failures that a group has had so far. A later one reopens it.
func ResolveGroup(ctx context.Context, client *quorum.Client, group *Group) error {
	// The time of the last failure may be slightly ahead.
	now, _ := fetchStoreTimes(ctx, client)
	resolvedTime := slices.MaxFunc([]time.Time{now, group.LastTime}, time.Time.Compare)
	return client.PutRecord(ctx, recording.FailureGroupPrefix+group.ID, getRecordName(resolvedKind, resolvedTime), nil)
}
