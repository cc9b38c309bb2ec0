package triage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"reprise/internal/analysis/summarize"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const (
	// Reading a small run is mostly round trips. A larger one needs a pack, and so cores and disk.
	runConcurrency, packConcurrency = 32, 16
	// A small run has at most these bytes and streams. It may still decode to too much for memory.
	maxSmallRunSize, maxSmallStreamCount = 512 << 10, 16
	// probeTimeout bounds the wait for the status of a store.
	probeTimeout = time.Second
)

// listedPrefixes are those of the records whose data this package needs.
var listedPrefixes = slices.Concat(recording.ListedPrefixes, []string{recording.FailurePrefix})

// reader describes the failures of many runs, which usually share their code. It is safe for concurrent use.
type reader struct {
	catalog *recording.Catalog
	// packs is nil if the reader may not open any.
	packs *semaphore.Weighted

	referencesOnce sync.Once
	references     summarize.References
}

func newReader(catalog *recording.Catalog) *reader {
	return &reader{catalog: catalog, packs: semaphore.NewWeighted(packConcurrency)}
}

func computeStoredSize(streams []quorum.Object) (size uint64) {
	for _, stream := range streams {
		size += stream.Size
	}
	return size
}

func countSegments(streams []quorum.Object) (count uint64) {
	for _, stream := range streams {
		count += stream.Length
	}
	return count
}

func isSmall(run *quorum.Run) bool {
	return computeStoredSize(run.Streams) <= maxSmallRunSize && len(run.Streams) <= maxSmallStreamCount
}

// describeLog reads the failed scripts that are not among known. Unless isVerified is set, log may lack saved events.
func describeLog(ctx context.Context, log event.Log, known []Failure, isVerified bool) (added []Failure, _ error) {
	getEngine := sync.OnceValues(func() (*inspect.Engine, error) {
		return inspect.NewEngine(ctx, log, display.Formatter{})
	})
	processes, isUndescribed := log.ListProcesses(), newUndescribedTest(known)
	tree := event.NewProcessTree(processes)
	for _, index := range tree.ListScripts() {
		if !isUndescribed(&processes[index]) {
			continue
		}
		engine, err := getEngine()
		if err != nil {
			return nil, err
		}
		failure, err := describeScript(ctx, engine, tree, index)
		if err != nil {
			return nil, err
		}
		failure.isProvisional = failure.isProvisional || !isVerified &&
			slices.ContainsFunc(tree.ListFamily(index), func(member int) bool { return mayLackEvents(&processes[member]) })
		added = append(added, failure)
	}
	return added, nil
}

// correctTimes replaces the times of failures in log, which are by their hosts' clocks, with those of the stores.
func (r *reader) correctTimes(ctx context.Context, log event.Log, failures []Failure) {
	if len(failures) == 0 {
		return
	}
	r.referencesOnce.Do(func() {
		r.references = summarize.FetchReferences(ctx, r.catalog.GetOptions().Client, probeTimeout)
	})
	for index := range failures {
		failure := &failures[index]
		failure.Time = failure.Time.Add(summarize.ComputeClockOffset(log, failure.script, failure.Time, r.references))
	}
}

func (r *reader) visitPack(
	ctx context.Context, open func() (*recording.Recording, error), visit func(event.Log) error,
) error {
	if r.packs == nil {
		return recording.ErrNotInMemory
	} else if err := r.packs.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.packs.Release(1)
	opened, err := open()
	if err != nil {
		return err
	}
	return errors.Join(visit(opened), opened.Close())
}

// visitLog passes the streams of run to visit: decoded in memory if they fit, and otherwise the result of openPack.
func (r *reader) visitLog(
	ctx context.Context, run *quorum.Run, openPack func() (*recording.Recording, error), visit func(event.Log) error,
) error {
	if isSmall(run) && len(run.Streams) > 0 {
		if log, err := r.catalog.DecodeStreams(ctx, run); err == nil {
			return visit(log)
		} else if !errors.Is(err, recording.ErrNotInMemory) {
			return err
		}
	}
	return r.visitPack(ctx, openPack, visit)
}

// visitRun is visitLog for a whole run, any script of which may identify a secret.
func (r *reader) visitRun(ctx context.Context, run *quorum.Run, visit func(event.Log) error) error {
	return r.visitLog(ctx, run, func() (*recording.Recording, error) {
		return r.catalog.OpenListedRun(ctx, &recording.RunStatus{Name: run.Name})
	}, visit)
}

func (r *reader) describeImport(ctx context.Context, status *recording.RunStatus) (added []Failure, _ error) {
	open := func() (*recording.Recording, error) { return r.catalog.OpenListedRun(ctx, status) }
	err := r.visitPack(ctx, open, func(log event.Log) (err error) {
		added, err = describeLog(ctx, log, nil, true)
		return err
	})
	return added, err
}

// describeStoredRun is describeLog for run.
func (r *reader) describeStoredRun(ctx context.Context, run *quorum.Run, known []Failure) (added []Failure, _ error) {
	ctx = recording.WithSharedSeal(ctx, recording.SealRequirements{EndsAtFailure: true})
	err := r.visitRun(ctx, run, func(log event.Log) (err error) {
		added, err = describeLog(ctx, log, known, run.IsVerified)
		r.correctTimes(ctx, log, added)
		return err
	})
	// A log in memory shows a process whose host is lost as running.
	isFinal := run.IsVerified && recording.DescribeRun(run).IsSealed
	for index := range added {
		added[index].isProvisional = added[index].isProvisional && !isFinal
		added[index].segmentCount = countSegments(run.Streams)
	}
	return added, err
}

// saveNewFailures saves a record for each failed script of run that has none.
func (r *reader) saveNewFailures(ctx context.Context, run *quorum.Run) error {
	known := listSavedFailures(run)
	if !isSmall(run) { // someone else may have read them since the request
		scripts, err := r.catalog.NewScriptLister().ListScripts(ctx, run)
		if err != nil || len(selectUndescribed(scripts, known)) == 0 {
			return err
		}
	}
	added, err := r.describeStoredRun(ctx, run, known)
	return errors.Join(err, saveFailures(ctx, r.catalog.GetOptions().Client, added))
}

func selectUndescribed(scripts []recording.ListedScript, known []Failure) []recording.ListedScript {
	isUndescribed := newUndescribedTest(known)
	return slices.DeleteFunc(slices.Clone(scripts), func(script recording.ListedScript) bool {
		return !isUndescribed(&script.Process)
	})
}

// Request is the work of one call of DescribeRuns.
type Request struct {
	RunNames []string
	// IsSearch applies the rules, and otherwise the failed scripts are read.
	IsSearch bool
	// ScriptIDs, unless it is empty, limits a search to these scripts.
	ScriptIDs []string
	// IsBatch fails a run that needs a pack, which would delay the others.
	IsBatch bool
}

// DescribeRuns saves a record for each failure of the runs of request that has none. It returns the error of each run.
func DescribeRuns(ctx context.Context, catalog *recording.Catalog, rules Rules, request Request) ([]error, error) {
	source := newReader(catalog)
	if request.IsBatch {
		source.packs = nil
	}
	runs, err := fetchRuns(ctx, catalog.GetOptions().Client, slices.Clone(request.RunNames), listedPrefixes...)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(runs)), func(run *quorum.Run) bool { return !run.IsVerified }) {
		catalog.GetOptions().Client.ProbeStores(ctx, probeTimeout) // so that the records go to a group that is up
	}
	errs := make([]error, len(request.RunNames))
	return errs, parallel.RunWithLimit(ctx, len(errs), runConcurrency, func(ctx context.Context, index int) error {
		switch run := runs[request.RunNames[index]]; {
		case run == nil || len(run.Streams) == 0:
		case request.IsSearch:
			errs[index] = source.searchRun(ctx, run, rules, request.ScriptIDs)
		default:
			errs[index] = source.saveNewFailures(ctx, run)
		}
		return nil
	})
}
