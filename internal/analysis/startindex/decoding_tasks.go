package startindex

// A decoding task selects a causal set as why does, from the events of the failed script and of the large runs that it
// depends on. That takes a child process and can take minutes, so it has a queue of its own. Expiry waits for it.
// A task that cannot read those events keeps the starts that used the same peers instead, so that it always ends.

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
	"reprise/internal/storage/tempspace"
)

const (
	// decodingBatchLength tasks share the runs that the child process opens.
	decodingBatchLength = 64
	maxUnreadableCount  = 3
	// maxDecodingBacklog bounds how long a queue that keeps growing delays expiry.
	maxDecodingBacklog = 6 * time.Hour
	// minDecodingSize is a quarter of the space that a store leaves free.
	minDecodingSize = 64 << 20
)

// NewDecodingBudget returns the ChildExaminer.Budget of a store whose disk has getFreeBytes. A cause cannot be computed
// again, so the files ignore the quota. They may take minDecodingSize, or all but twice that of the disk.
func NewDecodingBudget(catalog *recording.Catalog, getFreeBytes func() uint64) *tempspace.Budget {
	const reservedBytes = 2 * minDecodingSize
	// A Budget cancels a task whose usedBytes exceed the result.
	return tempspace.NewBudget(getDecodingDirectory(catalog), func(usedBytes uint64) uint64 {
		totalBytes := usedBytes + getFreeBytes()
		return max(totalBytes-min(reservedBytes, totalBytes), reservedBytes-min(usedBytes, reservedBytes))
	})
}

var errUnreadable = errors.New("the events of a run could not be read")

func (x *Indexer) runDecodingTasks(ctx context.Context) error {
	tasks := x.takeDueTasks(decodingTaskPrefix, decodingBatchLength)
	if len(tasks) == 0 {
		return nil
	}
	// The tasks that a scan has found have no due time.
	isOverdue := time.Since(getLater(tasks[0].dueTime, x.openTime)) > maxDecodingBacklog
	if isOverdue || x.StartExaminer == nil {
		for _, t := range tasks {
			t.err = errUnreadable
		}
	} else {
		x.selectInChild(ctx, tasks)
	}
	runStarts := x.listRunStarts(tasks)
	for _, t := range tasks {
		if errors.Is(t.err, errUnreadable) && ctx.Err() == nil && (x.countUnreadable(t) >= maxUnreadableCount || isOverdue) {
			x.Logger.Warn("a failed script keeps other starts only by their peers", "run", t.summary.Run, "error", t.err)
			t.err = x.selectByPeers(ctx, t, runStarts[t.summary.Run])
		}
	}
	if x.saveHolds(ctx, tasks); ctx.Err() != nil {
		return ctx.Err()
	}
	return cmp.Or(x.finishTasks(tasks), errMoreWork)
}

// countUnreadable increases and returns the unreadableCount of t.
func (x *Indexer) countUnreadable(t *task) int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	attempt := x.taskAttempts[t.key]
	attempt.unreadableCount++
	x.taskAttempts[t.key] = attempt
	return attempt.unreadableCount
}

// selectInChild sets the holds and the error of each of tasks.
func (x *Indexer) selectInChild(ctx context.Context, tasks []*task) {
	request := &Request{RunStarts: x.listRunStarts(tasks)}
	for _, t := range tasks {
		request.Subjects = append(request.Subjects, t.summary)
	}
	examining, cancel := stall.WithTimeout(ctx, slowTimeout)
	defer cancel()
	response, err := x.StartExaminer.Examine(examining, request)
	if err != nil {
		_ = os.RemoveAll(getDecodingDirectory(x.Catalog)) // a child that was killed has left it
	}
	if half := len(tasks) / 2; err != nil && half > 0 && ctx.Err() == nil {
		x.selectInChild(ctx, tasks[:half])
		x.selectInChild(ctx, tasks[half:])
		return
	}
	for index, t := range tasks {
		if err != nil {
			t.err = errors.Join(errUnreadable, err)
			continue
		}
		report := &response.Selections[index]
		switch x.addMembers(t, report.Members); {
		case slices.Contains(report.Omissions, activity.OmissionNoAnswer):
			t.err = errIncomplete
		case report.Error != "":
			t.err = errors.Join(errUnreadable, errors.New(report.Error))
		case slices.Contains(report.Omissions, activity.OmissionUnreadable):
			t.err = errUnreadable
		}
	}
}

// selectByPeers adds the holds for the uses that the index has of t's script, and of each coarse member, which it takes
// for failed too. runStarts are those of t's run.
func (x *Indexer) selectByPeers(ctx context.Context, t *task, runStarts []activity.StartID) error {
	source, options := &lagRecorder{Source: causes.Stores{Client: x.client}}, newHoldOptions(t.summary.Run, runStarts)
	subject := *t.summary
	for _, group := range x.loadRunState(subject.Run).Groups {
		if subject.IsCoarse && slices.Contains(group.StartIDs, subject.ID) {
			subject.Uses = cmp.Or(x.loadSummary(group.StartIDs[0]), t.summary).Uses // which has those of the group
		}
	}
	options.Until = subject.GetOpenLifetime().End
	selection, err := causes.Select(ctx, source, &subject, options)
	if err != nil {
		return err
	}
	x.addMembers(t, selection.Members)
	var query activity.Query
	for _, member := range selection.Members {
		if member.NeedsDecoding {
			fetch := activity.Fetch{ID: member.ID, Until: options.Until, MaxUseCount: activity.MaxUseCount}
			query.Fetches = append(query.Fetches, fetch)
		}
	}
	result, err := source.RunQuery(ctx, &query)
	if err != nil {
		return err
	}
	for _, coarse := range result.Summaries {
		if selection, err = causes.Select(ctx, source, coarse, options); err != nil {
			return err
		}
		x.addMembers(t, selection.Members)
	}
	if source.isLagging {
		return errIncomplete
	}
	return nil
}
