package cli

import (
	"context"
	"errors"

	"reprise/internal/debug/crossrun"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/recording"
)

// newFinder returns a finder of the starts in catalog. own may be nil.
func newFinder(catalog *recording.Catalog, own *recording.Recording, formatter display.Formatter) (*crossrun.Finder, error) {
	inference, err := loadInferenceConfig()
	return &crossrun.Finder{Catalog: catalog, Own: own, Config: inference, Formatter: formatter}, err
}

// openWithFinder calls open with a new finder, which it closes if that fails.
func openWithFinder[T any](own *recording.Recording, formatter display.Formatter, open func(*crossrun.Finder) (*T, error)) (*T, error) {
	finder, err := newFinder(own.GetCatalog(), own, formatter)
	if err != nil {
		return nil, err
	}
	opened, err := open(finder)
	if err != nil {
		return nil, errors.Join(err, finder.Close())
	}
	return opened, nil
}

// connectOtherRuns lets the analyzer of own open the starts of other runs.
func connectOtherRuns(analyzer *inspect.Analyzer, own *recording.Recording, formatter display.Formatter) {
	analyzer.OpenOverlappingRuns = func(ctx context.Context, overlap inspect.Overlap) (*inspect.CombinedRuns, error) {
		return openWithFinder(own, formatter, func(finder *crossrun.Finder) (*inspect.CombinedRuns, error) {
			return finder.OpenCausalSet(ctx, overlap)
		})
	}
	analyzer.OpenPassingStarts = func(ctx context.Context, processIndex, maxCount int) (*inspect.PassingStarts, error) {
		return openWithFinder(own, formatter, func(finder *crossrun.Finder) (*inspect.PassingStarts, error) {
			return finder.OpenPassingStarts(ctx, processIndex, maxCount)
		})
	}
}
