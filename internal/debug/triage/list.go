package triage

import (
	"context"
	"fmt"
	"slices"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/base/stall"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// The values of Failure.Status for a script that has no exit status other than 0.
const (
	statusMarked   = "marked as failed"
	statusLostHost = "lost its host"
	statusLostData = "lost data in the stores"
)

// Lister finds the failures of listed runs. It reads those that no store has read yet.
type Lister struct {
	Catalog *recording.Catalog
	// ReadTimeout, unless it is 0, bounds the time for that in the stores.
	ReadTimeout time.Duration
	// ShownGroup, unless it is empty, is a prefix of the IDs of the groups whose every failure needs its texts.
	ShownGroup string
	// Notify receives a warning for each run whose failures lack their messages.
	Notify func(message string)
}

func (l *Lister) limitReadTime(ctx context.Context) (context.Context, context.CancelFunc) {
	if l.ReadTimeout == 0 {
		return context.WithCancel(ctx)
	}
	return stall.WithTimeout(ctx, l.ReadTimeout)
}

// listFailures returns the failures of each of statuses, in order of time. A combination has none of its own.
// They are shown only after maskShownFailures.
func (l *Lister) listFailures(ctx context.Context, statuses []recording.RunStatus) ([][]Failure, error) {
	runs, err := l.fetchRuns(ctx, statuses)
	if err != nil {
		return nil, err
	}
	readContext, cancel := l.limitReadTime(ctx)
	defer cancel()
	failures, source := make([][]Failure, len(statuses)), newReader(l.Catalog)
	return failures, parallel.RunWithLimit(
		ctx,
		len(statuses),
		runConcurrency,
		func(ctx context.Context, index int) (err error) {
			switch status := &statuses[index]; {
			case !status.IsFailed() || status.IsAlias:
			case status.IsImported:
				failures[index], err = source.describeImport(ctx, status)
			case runs[status.Name] != nil:
				failures[index], err = source.listStoredFailures(ctx, readContext, status, runs[status.Name])
			}
			if err != nil && ctx.Err() == nil { // one unreadable run must not hide the others
				l.Notify(fmt.Sprintf("the message of run %q has not been read: %v", statuses[index].Name, err))
			}
			slices.SortFunc(failures[index], func(a, b Failure) int { return a.Time.Compare(b.Time) })
			return ctx.Err()
		},
	)
}

func (l *Lister) fetchRuns(ctx context.Context, statuses []recording.RunStatus) (map[string]*quorum.Run, error) {
	var names []string
	for index := range statuses {
		if status := &statuses[index]; status.IsFailed() && !status.IsAlias && !status.IsImported {
			names = append(names, status.Name)
		}
	}
	return fetchRuns(ctx, l.Catalog.GetOptions().Client, names, listedPrefixes...)
}

// fetchRuns lists the named runs with the data of the records that have one of recordPrefixes.
func fetchRuns(
	ctx context.Context,
	client *quorum.Client,
	names []string,
	recordPrefixes ...string,
) (map[string]*quorum.Run, error) {
	runs := map[string]*quorum.Run{}
	if len(names) == 0 || client == nil {
		return runs, nil
	}
	slices.Sort(names)
	return runs, client.ScanNamedRuns(ctx, slices.Compact(names), recordPrefixes, func(listed []*quorum.Run, _ bool) {
		for _, run := range listed {
			runs[run.Name] = run
		}
	})
}

// listStoredFailures also returns failures with an error: those that could not be read have no message.
func (r *reader) listStoredFailures(
	ctx, readContext context.Context,
	status *recording.RunStatus,
	run *quorum.Run,
) ([]Failure, error) {
	failures := listSavedFailures(run)
	for index := range failures { // a large run is not read again for that
		failure := &failures[index]
		failure.lacksSegments = isSmall(run) && failure.segmentCount != 0 && failure.Message != "" &&
			failure.segmentCount < countSegments(run.Streams)
	}
	if status.ScriptCount == 1 && len(failures) > 0 && isSettled(status, failures) || len(run.Streams) == 0 {
		return failures, nil
	}
	lister := r.catalog.NewScriptLister()
	listScripts := lister.ListScripts
	if status.HasLostHost {
		listScripts = lister.ListScriptsWithLostTails
	}
	scripts, err := listScripts(ctx, run)
	if err != nil {
		return failures, err
	}
	if len(selectUndescribed(scripts, failures)) > 0 {
		var added []Failure
		added, err = r.describeStoredRun(readContext, run, failures)
		_ = saveFailures(readContext, r.catalog.GetOptions().Client, added) // a store does it otherwise
		failures = append(added, failures...)
	}
	failures = removeRepeatedSubjects(failures)
	return removeRepeatedSubjects(append(failures, listUnreadFailures(status, scripts, failures)...)), err
}

// isSettled reports whether failures, which are those of a run of one script, include that of its exit status.
func isSettled(status *recording.RunStatus, failures []Failure) bool {
	return !status.HasFailed || slices.ContainsFunc(failures, func(failure Failure) bool {
		return failure.Status != statusMatched && !failure.isPending
	})
}

// listUnreadFailures returns the failures of a run beyond known. Marks and losses are never saved, since a host may
// return.
func listUnreadFailures(
	status *recording.RunStatus, scripts []recording.ListedScript, known []Failure,
) (failures []Failure) {
	isUndescribed := newUndescribedTest(known)
	for _, root := range scripts {
		hasLostTail := slices.ContainsFunc(root.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapLostTail })
		switch {
		case isUndescribed(&root.Process):
			failures = append(failures, newUnreadFailure(&root))
		case !root.HasFailed() && hasLostTail:
			failures = append(failures, newFailure(root.Script, statusLostHost, root.LastTime))
		}
	}
	if len(known)+len(failures) > 0 || len(scripts) == 0 {
		return failures
	}
	reason := statusLostHost
	if status.IsMarked {
		reason = statusMarked
	} else if status.HasLostData {
		reason = statusLostData
	}
	first := max(slices.IndexFunc(scripts, func(root recording.ListedScript) bool { return root.WaitStatus != 0 }), 0)
	return []Failure{newFailure(scripts[first].Script, reason, status.EndTime)}
}
