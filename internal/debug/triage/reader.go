package triage

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const (
	// Reading a small run is mostly round trips. A larger one needs a pack, and so cores and disk.
	runConcurrency, packConcurrency = 64, 16
	// A small run has at most these bytes and streams.
	maxSmallRunSize, maxSmallStreamCount = 512 << 10, 4
)

// reader describes the failures of many runs, which usually share their code. It is safe for concurrent use.
type reader struct {
	catalog *recording.Catalog
	// rules is empty unless the reader is that of a store.
	rules Rules
	packs *semaphore.Weighted
}

func newReader(catalog *recording.Catalog) *reader {
	return &reader{catalog: catalog, packs: semaphore.NewWeighted(packConcurrency)}
}

func computeStoredSize(run *quorum.Run) (size uint64) {
	for _, stream := range run.Streams {
		size += stream.Size
	}
	return size
}

func isSmall(run *quorum.Run) bool {
	return computeStoredSize(run) <= maxSmallRunSize && len(run.Streams) <= maxSmallStreamCount
}

// describeLog reads the failed scripts that are not among known.
func (r *reader) describeLog(ctx context.Context, log event.Log, known []Failure) ([]Failure, error) {
	getEngine := sync.OnceValues(func() (*inspect.Engine, error) {
		return inspect.NewEngine(ctx, log, display.Formatter{})
	})
	added, err := r.rules.describeMatches(ctx, log, known, getEngine)
	if err != nil {
		return nil, err
	}
	isUndescribed := newUndescribedTest(known)
	for index, process := range log.ListProcesses() {
		if isUndescribed(process) {
			engine, err := getEngine()
			if err != nil {
				return nil, err
			}
			failure, err := describeScript(ctx, engine, index)
			if err != nil {
				return nil, err
			}
			added = append(added, failure)
		}
	}
	return added, nil
}

// describeRecording is describeLog for a run of any size, or an import.
func (r *reader) describeRecording(ctx context.Context, run *recording.RunStatus, known []Failure) ([]Failure, error) {
	if err := r.packs.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.packs.Release(1)
	opening := recording.WithSharedSeal(ctx, recording.SealRequirements{EndsAtFailure: len(r.rules) == 0})
	opened, err := r.catalog.OpenListedRun(opening, run)
	if err != nil {
		return nil, err
	}
	added, err := r.describeLog(ctx, opened, known)
	return added, errors.Join(err, opened.Close())
}

// describeStoredRun decodes a small run in memory. That needs all of it in one log, since any script may identify a
// secret.
func (r *reader) describeStoredRun(ctx context.Context, run *quorum.Run, known []Failure) (added []Failure, _ error) {
	if !r.rules.mayApplyTo(run) {
		r = &reader{catalog: r.catalog, packs: r.packs}
	}
	errNeedsPack := errors.New("the run is not in one log")
	if isSmall(run) {
		err := r.catalog.VisitStreamGroups(ctx, run, true, func(group recording.StreamGroup) (err error) {
			if group.Log == nil || len(group.Manifest.Streams) < len(run.Streams) {
				return errNeedsPack
			}
			added, err = r.describeLog(ctx, group.Log, known)
			status := recording.DescribeRun(run) // the log shows a process whose host is lost as running
			for index := 0; index < len(added) && status.IsSealed && !status.IsRunning; index++ {
				added[index].isProvisional = false
			}
			return err
		})
		if !errors.Is(err, errNeedsPack) {
			return added, err
		}
	}
	return r.describeRecording(ctx, &recording.RunStatus{Name: run.Name}, known)
}

// DescribeRuns saves a record for each failed script of the named runs that has none, and applies rules. It goes on
// after an error.
func DescribeRuns(ctx context.Context, catalog *recording.Catalog, rules Rules, runNames []string) error {
	client, failures := catalog.GetOptions().Client, newReader(catalog)
	failures.rules = rules
	runs, err := fetchRuns(ctx, client, slices.Clone(runNames), recording.FailurePrefix)
	if err != nil {
		return err
	}
	errs := make([]error, len(runNames))
	err = parallel.RunWithLimit(ctx, len(runNames), runConcurrency, func(ctx context.Context, index int) error {
		if run := runs[runNames[index]]; run != nil {
			added, err := failures.describeStoredRun(ctx, run, listSavedFailures(run))
			// The mark comes first, since a saved failure is not added again.
			if errs[index] = markMatchedRun(ctx, catalog, run.Name, added); errs[index] == nil {
				errs[index] = errors.Join(err, saveFailures(ctx, client, added))
			}
		}
		return nil
	})
	return errors.Join(append(errs, err)...)
}
