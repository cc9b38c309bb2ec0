// Package neighbors keeps the promises of releases up to 0.2.0, which kept with each failure the 64 runs that overlapped it and shared
// a peer or a file. Those releases saved no holds, so the stores apply their rule once to each failure that they sealed.
// Later failures keep their causal sets instead (package causes).
package neighbors

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/model/resource"
	"reprise/internal/recording"
	"reprise/internal/recording/lifetimes"
	"reprise/internal/storage/quorum"
)

const runConcurrency = 32

// policy is a retention period.
type policy struct{ retention time.Duration }

// getStep returns how far from a failure the other starts of its run kept neighbors too.
func (p policy) getStep() time.Duration { return min(p.retention/72, recording.MaxNearbyStartDistance) }

func (p policy) getOverlapMargin() time.Duration { return min(p.getStep(), time.Minute) }

// Listing is all runs, as the rule needs them. It is safe for concurrent use.
type Listing struct {
	policy
	catalog *recording.Catalog
	byName  map[string]lifetimes.Entry
	index   lifetimes.MemoryIndex

	mutex sync.Mutex
	// isComplete has the runs that have all their peers and resources.
	isComplete map[string]bool
}

// ListRuns lists all runs and asks the stores for the age of each, since a host with a wrong clock overlapped others only by that.
func ListRuns(ctx context.Context, catalog *recording.Catalog) (*Listing, error) {
	statuses, err := catalog.ListRuns(ctx, recording.Filter{})
	if err != nil {
		return nil, err
	}
	statuses = slices.DeleteFunc(statuses, func(status recording.RunStatus) bool { return status.IsAlias || status.IsImported })
	runs := make([]lifetimes.Entry, len(statuses))
	err = parallel.RunWithLimit(ctx, len(runs), runConcurrency, func(ctx context.Context, index int) error {
		ages, err := catalog.GetOptions().Client.GetStreamAges(ctx, &quorum.Run{Name: statuses[index].Name})
		runs[index].RunStatus = &statuses[index]
		if len(ages.Highest) > 0 {
			runs[index].ClockOffset = time.Since(statuses[index].EndTime) - slices.Min(slices.Collect(maps.Values(ages.Highest)))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	listing := &Listing{
		policy: policy{cmp.Or(catalog.GetOptions().Retention, 72*time.Hour)}, catalog: catalog, byName: map[string]lifetimes.Entry{},
		index: lifetimes.NewMemoryIndex(runs), isComplete: map[string]bool{},
	}
	for _, run := range runs {
		listing.byName[run.Name] = run
	}
	return listing, nil
}

// HasRun reports whether the listing has the run name.
func (l *Listing) HasRun(name string) bool { return l.byName[name].RunStatus != nil }

// completeRuns takes a run whose manifest is lost for one that has shared something with every other.
func (l *Listing) completeRuns(ctx context.Context, runs map[string]lifetimes.Entry) error {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(runs)), func(name string) bool { return l.isComplete[name] })
	err := parallel.RunWithLimit(ctx, len(names), runConcurrency, func(ctx context.Context, index int) error {
		status := runs[names[index]].RunStatus
		if !status.IsTruncated() && !status.MayLackResources() {
			return nil
		}
		err := l.catalog.CompleteStatus(ctx, status)
		if errors.Is(err, quorum.ErrNotFound) {
			status.Failures, status.Resources, err = nil, []resource.Use{resource.Any}, nil
		}
		return err
	})
	for _, name := range names {
		l.isComplete[name] = err == nil
	}
	return err
}

func (l *Listing) loadFailures(ctx context.Context, owner lifetimes.Entry) ([]*failure, error) {
	if err := l.completeRuns(ctx, map[string]lifetimes.Entry{owner.Name: owner}); err != nil {
		return nil, err
	}
	if owner.NeedsMarkTimes() {
		run, err := l.catalog.GetOptions().Client.GetRun(ctx, owner.Name)
		if err == nil {
			owner.MarkTimes, err = l.catalog.GetMarkTimes(ctx, run)
		}
		if err != nil {
			return nil, err
		}
	}
	return l.listFailures(owner), nil
}

// ListHolds returns the holds of the failed or running run ownerName, by the name of the neighbor that they keep.
func (l *Listing) ListHolds(ctx context.Context, ownerName string) (map[string][]recording.Hold, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	owner := l.byName[ownerName]
	if owner.RunStatus == nil || !hasFailures(owner.RunStatus) {
		return nil, nil
	}
	failures, err := l.loadFailures(ctx, owner)
	overlapping := map[string]lifetimes.Entry{}
	for _, f := range failures {
		for _, interval := range f.Intervals {
			_ = l.index.ScanInterval(interval.Widen(f.Margin), func(run lifetimes.Entry) { overlapping[run.Name] = run }) // it never fails
		}
	}
	if err == nil {
		err = l.completeRuns(ctx, overlapping)
	}
	holds := map[string][]recording.Hold{}
	for _, f := range failures {
		for _, name := range f.listNeighbors(l.index) {
			holds[name] = append(holds[name], recording.Hold{Owner: []byte(ownerName), OwnerEndTime: owner.EndTime, Intervals: f.Intervals})
		}
	}
	return holds, err
}

// ListPeriods returns the periods in which the run ownerName, which the listing has, keeps neighbors.
func (l *Listing) ListPeriods(ctx context.Context, ownerName string) (periods []recording.Interval, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	failures, err := l.loadFailures(ctx, l.byName[ownerName])
	for _, f := range failures {
		periods = append(periods, f.Intervals...)
	}
	return periods, err
}
