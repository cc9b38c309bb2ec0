package recording

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// WatchedRun is the present state of a run that goes on or has failed.
type WatchedRun struct {
	Name    string
	Scripts []WatchedScript
}

// WatchedScript summarizes a script with its descendants.
type WatchedScript struct {
	ID                   event.ScriptID
	AccessCount          uint64
	ProcessCount         int
	HasFailed, IsRunning bool
	// MaxDuration lies between its start and the last segment of its streams.
	MaxDuration time.Duration
	// CheckpointWork is the checkpoint.Entry.Work of its last checkpoint.
	CheckpointWork time.Duration
}

// Watcher finds the long runs that go on or have failed, without sealing them. It reads each segment header once.
type Watcher struct {
	catalog           *Catalog
	since             time.Time
	minDuration       time.Duration
	checkpointVersion string
	runs              map[string]*watchState
}

type watchState struct {
	firstTime time.Time
	// input is the HashRun of the last report.
	input   Hash
	scanner *runScanner
}

// NewWatcher returns a watcher of the runs that last at least minDuration, and did not end before since.
func (c *Catalog) NewWatcher(since time.Time, minDuration time.Duration, checkpointVersion string) *Watcher {
	return &Watcher{catalog: c, since: since, minDuration: minDuration, checkpointVersion: checkpointVersion}
}

// PollRuns passes the runs that have changed since the last call to report, concurrently.
func (w *Watcher) PollRuns(ctx context.Context, report func(WatchedRun)) error {
	// A run is found by its end on the clock of its host, which may be behind, and may have been in a spool.
	const maxReportDelay = 5 * time.Minute
	now, previous := time.Now(), w.runs
	w.runs = map[string]*watchState{}
	getState := func(name string) *watchState {
		if w.runs[name] = previous[name]; w.runs[name] == nil {
			w.runs[name] = &watchState{firstTime: now}
		}
		return w.runs[name]
	}
	result, err := w.catalog.searchRuns(ctx, Search{Filter: Filter{OnlyFailed: true, Since: w.since}})
	if err != nil {
		w.runs = previous
		return err
	}
	// Most runs end within minDuration, and are then indexed. They are not even listed.
	result.Names = slices.DeleteFunc(result.Names, func(name string) bool {
		state := getState(name)
		return !result.IsRunIndexed(name) && now.Sub(state.firstTime) < w.minDuration
	})
	var failures []error
	err = w.catalog.scanResult(ctx, result, ListedPrefixes, func(runs []*quorum.Run, _ bool) {
		states, runErrors := make([]*watchState, len(runs)), make([]error, len(runs))
		for index, run := range runs {
			states[index] = getState(run.Name)
		}
		_ = forEach(ctx, len(runs), func(ctx context.Context, index int) error { // one unreadable run must not hide the others
			runErrors[index] = w.examineRun(ctx, runs[index], states[index], report)
			return nil
		})
		failures = append(failures, errors.Join(runErrors...))
	})
	if err != nil {
		w.runs = previous
		return err
	}
	if since := now.Add(-maxReportDelay); since.After(w.since) {
		w.since = since
	}
	return errors.Join(failures...)
}

func (w *Watcher) examineRun(ctx context.Context, run *quorum.Run, state *watchState, report func(WatchedRun)) error {
	input := HashRun(run)
	if len(run.Streams) == 0 || input == state.input {
		return nil
	}
	var manifest *Manifest
	switch status := DescribeRun(run); {
	case !status.IsSealed && time.Since(state.firstTime) < w.minDuration:
		return nil
	case !status.IsSealed:
		if state.scanner == nil {
			state.scanner = &runScanner{client: w.catalog.client}
		}
		if err := state.scanner.scanRun(ctx, run); err != nil {
			state.scanner = nil
			return err
		}
		scans := slices.DeleteFunc(state.scanner.listScans(), func(scan *streamScan) bool { return !hasStream(run, scan.Stream.Name) })
		manifest = buildManifest(&scanSet{scans: scans, runs: []runState{{name: run.Name, isVerified: true}}, isLive: isAlwaysLive})
	case !status.HasFailed || status.EndTime.Before(w.since) || status.EndTime.Sub(status.StartTime) < w.minDuration:
		state.input, state.scanner = input, nil
		return nil
	default:
		sealed, err := w.catalog.fetchManifest(ctx, event.Hash(status.Recording))
		if err != nil {
			return err
		}
		manifest, state.scanner = sealed.Manifest, nil
	}
	state.input = input
	report(WatchedRun{run.Name, w.summarizeScripts(manifest, newCheckpointTable(run))})
	return nil
}

func (w *Watcher) summarizeScripts(manifest *Manifest, checkpoints checkpointTable) []WatchedScript {
	scripts := make([]WatchedScript, len(manifest.Scripts))
	for index := range scripts {
		scripts[index].ID = manifest.Scripts[index].ID
		for _, stored := range checkpoints[getMemoryPrefix(&manifest.Scripts[index], w.checkpointVersion)] {
			scripts[index].CheckpointWork = stored.Work
		}
	}
	for index := range manifest.Processes {
		process := &manifest.Processes[index]
		script, startTime := &scripts[process.Script], manifest.Scripts[process.Script].StartTime
		script.AccessCount, script.ProcessCount = script.AccessCount+process.AccessCount, script.ProcessCount+1
		script.HasFailed = script.HasFailed || process.Parent == event.NoParent && process.WaitStatus > 0
		for _, gap := range process.Gaps {
			script.IsRunning = script.IsRunning || gap.Kind == event.GapStillRunning
		}
		for _, span := range process.Spans {
			script.MaxDuration = max(script.MaxDuration, time.Unix(0, manifest.Streams[span.Stream].LastTime).Sub(startTime))
		}
	}
	return scripts
}
