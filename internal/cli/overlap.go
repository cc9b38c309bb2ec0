package cli

import (
	"context"
	"errors"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/fleet/config"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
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
	if combined.Runs, combined.SkippedRuns, err = listOverlappingRuns(ctx, catalog, own, overlap); err != nil || len(combined.Runs) == 0 {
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

// listOverlappingRuns returns the runs that fit within the size limit, those that share a peer first, and the first of the others.
func listOverlappingRuns(ctx context.Context, catalog *recording.Catalog, own *recording.Recording, overlap inspect.Overlap) (names, skipped []string, err error) {
	const maxRunCount, eventsPerAccess = 32, 3
	var filters []recording.Filter
	if len(overlap.Peers) > 0 {
		filters = append(filters, recording.Filter{Since: overlap.Start, Until: overlap.End, Peers: overlap.Peers})
	}
	if overlap.Host != "" {
		filters = append(filters, recording.Filter{Since: overlap.Start, Until: overlap.End, HostPattern: overlap.Host})
	}
	accessCount := own.GetSummary().AccessCount
	for _, filter := range filters {
		runs, err := catalog.ListRuns(ctx, filter)
		if err != nil && !errors.Is(err, config.ErrNotConfigured) {
			return nil, nil, err
		}
		for _, run := range runs {
			switch {
			case run.IsAlias || slices.Contains(own.Runs, run.Name) || slices.Contains(names, run.Name) || len(run.Runs) > 1:
			case len(names) < maxRunCount && (accessCount+run.AccessCount)*eventsPerAccess <= overlap.MaxEventCount:
				names, accessCount = append(names, run.Name), accessCount+run.AccessCount
			case len(skipped) < maxRunCount && !slices.Contains(skipped, run.Name):
				skipped = append(skipped, run.Name)
			}
		}
	}
	return names, skipped, nil
}
