package recording

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// LongRun is a run that goes on, as a listing shows it.
type LongRun struct {
	Name string
	// StreamSizes has the bytes of each stream by its name.
	StreamSizes map[string]uint64
}

// scanLongRuns visits the runs that have not ended, may be older than minAge, and that isListed selects. It reads no segment.
func (c *Catalog) scanLongRuns(ctx context.Context, minAge time.Duration, isListed func(name string) bool, visit func(*quorum.Run)) error {
	const maxClockError = time.Minute
	now := time.Now()
	result := c.searchRuns(ctx, Search{Filter: Filter{Since: now.Add(-maxClockError), Until: now.Add(-minAge)}})
	result.Names = slices.DeleteFunc(result.Names, func(name string) bool { return !isListed(name) })
	return c.scanResult(ctx, result, ListedPrefixes, func(runs []*quorum.Run, _ bool) {
		for _, run := range runs {
			if status := DescribeRun(run); len(run.Streams) > 0 && (!status.IsSealed || status.IsRunning) {
				visit(run)
			}
		}
	})
}

// ListLongRuns returns the runs that have not ended, and may be older than minAge. Where the stores have
// an index, isListed receives the name of each candidate, and can spare the listing of those that end soon.
func (c *Catalog) ListLongRuns(ctx context.Context, minAge time.Duration, isListed func(name string) bool) (runs []LongRun, err error) {
	err = c.scanLongRuns(ctx, minAge, isListed, func(run *quorum.Run) {
		added := LongRun{Name: run.Name, StreamSizes: map[string]uint64{}}
		for _, stream := range run.Streams {
			added.StreamSizes[stream.Name] = stream.Size
		}
		runs = append(runs, added)
	})
	return runs, err
}

// OpenRecentRecording opens the latest recording of a run that goes on, if that is at most maxAge old, and otherwise a
// new one. Each further recording would be work for the run's follower.
func (c *Catalog) OpenRecentRecording(ctx context.Context, name string, maxAge time.Duration) (*Recording, error) {
	run, err := c.client.GetRun(ctx, name)
	if err != nil {
		return nil, err
	}
	if history, _ := listHistory(run); len(history) > 0 {
		latest := history[len(history)-1]
		if time.Since(latest.EndTime).Abs() < maxAge {
			if opened, err := c.OpenRecording(ctx, latest.Recording.String()); err == nil &&
				opened.ID == event.Hash(latest.Recording) {
				return opened, nil
			} else if err == nil {
				_ = opened.Close() // a run has that name
			}
		}
	}
	return c.OpenListedRun(ctx, &RunStatus{Name: name})
}

// RunContent is the content of an object of a run.
type RunContent struct {
	Run     string
	Content []byte
}

// ReadLastCheckpoints returns the number of scripts in the runs that go on that have a checkpoint
// of version, and the last one of at most maxCount of them.
func (c *Catalog) ReadLastCheckpoints(ctx context.Context, version string, maxCount int) (contents []RunContent, scriptCount int, err error) {
	var last []storedCheckpoint
	err = c.scanLongRuns(ctx, 0, func(string) bool { return true }, func(run *quorum.Run) {
		for prefix, stored := range newCheckpointTable(run) {
			if path.Base(prefix) == version {
				last = append(last, stored[len(stored)-1])
			}
		}
	})
	slices.SortFunc(last, func(first, second storedCheckpoint) int {
		return strings.Compare(first.object.Run+first.object.Name, second.object.Run+second.object.Name)
	})
	for _, stored := range last[:min(len(last), maxCount)] {
		content, readErr := c.readCheckpoint(ctx, &stored)
		if err = errors.Join(err, readErr); readErr == nil {
			contents = append(contents, RunContent{stored.object.Run, content})
		}
	}
	return contents, len(last), err
}
