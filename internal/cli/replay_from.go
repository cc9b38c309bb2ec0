package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/fleet/config"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/replay"
)

// fromFailure is the value of --from that selects a cut before a failure. A suffix such as "-2m" gives its distance.
const fromFailure = "failure"

// replayStart is the value of --from. The zero value is the beginning.
type replayStart struct {
	isFailure bool
	margin    time.Duration
	time      time.Time
}

func parseReplayStart(text string) (start replayStart, err error) {
	suffix, isFailure := strings.CutPrefix(strings.ToLower(strings.TrimSpace(text)), fromFailure)
	if !isFailure {
		if start.time, _, err = parseTime(text, time.Now()); err != nil {
			return start, newUsageError("--from is not %q: %w", fromFailure, err)
		}
		return start, nil
	}
	margin := config.Duration{Duration: replay.DefaultFailureMargin}
	if duration, hasDash := strings.CutPrefix(suffix, "-"); suffix != "" && (!hasDash || margin.UnmarshalText([]byte(duration)) != nil || margin.Duration <= 0) {
		return start, newUsageError(`--from is %q, expected %q or a form such as "%[2]s-2m"`, text, fromFailure)
	}
	return replayStart{isFailure: true, margin: margin.Duration}, nil
}

func (s replayStart) isBeginning() bool { return !s.isFailure && s.time.IsZero() }

// findOrigin returns nil for the beginning. With a nil store it uses no checkpoint from an earlier replay.
func (s replayStart) findOrigin(ctx context.Context, opened *recording.Recording, store checkpoint.Store, selected []int) (origin *replay.Origin, err error) {
	switch {
	case s.isFailure:
		origin, err = replay.FindFailureCut(ctx, opened, store, selected, s.margin)
	case !s.time.IsZero():
		origin, err = replay.FindOrigin(ctx, opened, store, selected, s.time)
	}
	if errors.Is(err, replay.ErrNoFailure) {
		return nil, newUsageError("--from %s: %w; leave the flag out, or give a time", fromFailure, err)
	}
	return origin, err
}

// listOriginNotices says why checkpoints are not used.
func (s replayStart) listOriginNotices(origin *replay.Origin) (notices []string) {
	if origin == nil {
		return nil
	}
	for _, warning := range origin.Warnings {
		notices = append(notices, warning.Error())
	}
	if !s.isFailure && len(origin.Times) == 0 {
		notices = append(notices, fmt.Sprintf("no checkpoint precedes %s, so the replay starts at the beginning; see 'reprise checkpoint'", s.time.Format(time.RFC3339)))
	}
	return notices
}

// checkCutSelection returns a usage error if a replay from a cut has matched only because it ran no script.
func checkCutSelection(processes []event.Process, origin *replay.Origin, result *replay.Result) error {
	hasRun := func(status replay.ProcessStatus) bool {
		isScript := processes[status.Process].Parent == event.NoParent
		return isScript && status.EnteredCount > 0 && !origin.HasEndedBeforeCut(status.Process)
	}
	isSuccess := result.Status == replay.StatusReproduced || result.Status == replay.StatusStopped ||
		result.Status == replay.StatusPartial
	if origin == nil || origin.Cut == nil || !isSuccess || slices.ContainsFunc(result.Processes, hasRun) {
		return nil
	}
	return newUsageError("--from %s: no selected script ran in the %.1f s before the failure of %s; leave the flag out, or select that script",
		fromFailure, origin.Cut.Distance.Seconds(), processes[origin.Cut.FailedScript].Name)
}

// mayBlameCheckpoints reports whether a replay has failed before its cut, and so before it has shown anything, after it restored a checkpoint.
func mayBlameCheckpoints(origin *replay.Origin, result *replay.Result, err error) bool {
	return origin != nil && origin.Cut != nil && origin.HasSavedCheckpoints() && (errors.Is(err, replay.ErrRestore) || err == nil && result.IsBeforeCut)
}
