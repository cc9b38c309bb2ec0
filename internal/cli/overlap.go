package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/access"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/recording/related"
)

// openOverlappingRuns opens a recording together with the other runs of the catalog that overlap selects, and indexes them in memory.
func openOverlappingRuns(ctx context.Context, own *recording.Recording, formatter display.Formatter, overlap inspect.Overlap) (_ *inspect.CombinedRuns, err error) {
	catalog, closeCatalog, err := openCatalog()
	if err != nil {
		return nil, err
	}
	closers := []func() error{func() error { closeCatalog(); return nil }}
	combined := &inspect.CombinedRuns{Close: func() (err error) {
		for _, closer := range slices.Backward(closers) {
			err = errors.Join(err, closer())
		}
		return err
	}}
	defer func() {
		if combined.Analyzer == nil {
			err = errors.Join(err, combined.Close())
		}
	}()
	search := newRelatedSearch(own, overlap)
	if overlap.ChecksClocks {
		search.MeasureSkew = func(run, host string) time.Duration {
			skew, err := measureClockSkew(ctx, catalog, own, run, host)
			if err != nil {
				combined.Omissions = append(combined.Omissions, fmt.Sprintf("the clock of %s could not be checked: %v", host, err))
			}
			return skew
		}
	}
	found, err := related.FindRuns(ctx, catalog, search)
	combined.Runs, combined.SkippedRuns = found.Runs, found.SkippedRuns
	for _, omission := range found.Omissions {
		combined.Omissions = append(combined.Omissions, string(omission))
	}
	if err != nil || len(combined.Runs) == 0 {
		return combined, err
	}
	var others []event.Log
	for _, name := range combined.Runs {
		opened, err := catalog.OpenRecording(ctx, name)
		if err != nil {
			return nil, err
		}
		others, closers = append(others, opened), append(closers, opened.Close)
	}
	log, options := inspect.CombineLogs(own, others...), causal.Options{Runs: slices.Concat(own.Runs, combined.Runs)}
	if options.Config, err = loadInferenceConfig(); err != nil {
		return nil, err
	}
	engine, err := inspect.NewEngine(ctx, log, formatter)
	if err != nil {
		return nil, err
	}
	index, err := causal.Open(ctx, log, options)
	if err != nil {
		return nil, err
	}
	combined.Analyzer, closers = inspect.NewAnalyzer(engine, index), append(closers, index.Close)
	return combined, nil
}

// measureClockSkew returns by how much the clock of the first host of own was ahead of that of host in run.
func measureClockSkew(ctx context.Context, catalog *recording.Catalog, own *recording.Recording, run, host string) (skew time.Duration, _ error) {
	base := own.ListProcesses()[0].Script
	if host == base.Host {
		return 0, nil
	}
	other, err := catalog.OpenRecording(ctx, run)
	if err != nil {
		return 0, err
	}
	processes := other.ListProcesses()
	if index := slices.IndexFunc(processes, func(process event.Process) bool { return process.Script.Host == host }); index >= 0 {
		_, skew = access.NewAlignedClock(other.ListClockSamples(processes[index].Script.BootID), own.ListClockSamples(base.BootID))
	}
	return skew, other.Close()
}

func newRelatedSearch(own *recording.Recording, overlap inspect.Overlap) related.Search {
	const maxRunCount, eventsPerAccess = 32, 3
	maxAccessCount := overlap.MaxEventCount / eventsPerAccess
	return related.Search{
		Period: recording.Interval{Start: overlap.Start, End: overlap.End}, Peers: overlap.Peers, Host: overlap.Host,
		Resources: own.GetSummary().Resources, ExcludedRuns: own.Runs,
		MaxRunCount: maxRunCount, MaxAccessCount: maxAccessCount - min(own.GetSummary().AccessCount, maxAccessCount),
	}
}
