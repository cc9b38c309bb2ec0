package cli

import (
	"context"
	"errors"
	"fmt"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/crossrun"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
)

// newFinder returns a finder of the starts in catalog. own may be nil.
func newFinder(
	catalog *recording.Catalog, own *recording.Recording, formatter display.Formatter,
) (*crossrun.Finder, error) {
	inference, err := loadInferenceConfig()
	return &crossrun.Finder{Catalog: catalog, Own: own, Config: inference, Formatter: formatter}, err
}

// openCausalSet implements inspect.Analyzer.OpenCausalSet for the recording own, which has the causal index ownIndex.
func openCausalSet(
	ctx context.Context, own *recording.Recording, ownIndex *causal.Index, formatter display.Formatter,
	subject inspect.CausalSubject,
) (*inspect.CombinedRuns, error) {
	finder, err := newFinder(own.GetCatalog(), own, formatter)
	if err != nil {
		return nil, err
	}
	finder.OwnIndex = ownIndex
	combined, err := finder.OpenCausalSet(ctx, subject)
	if err != nil || combined.Analyzer == nil {
		err = errors.Join(err, finder.Close())
	}
	return combined, err
}

// openPassingStarts implements inspect.Analyzer.OpenPassingStarts for the recording own.
func openPassingStarts(
	ctx context.Context, own *recording.Recording, formatter display.Formatter, processIndex, maxCount int,
) (*inspect.PassingStarts, error) {
	finder, err := newFinder(own.GetCatalog(), own, formatter)
	if err != nil {
		return nil, err
	}
	passing, err := finder.OpenPassingStarts(ctx, processIndex, maxCount)
	if err != nil {
		return nil, errors.Join(err, finder.Close())
	}
	return passing, nil
}

// openExportedCauses only warns of an error, since the run itself can still be exported.
func openExportedCauses(ctx context.Context, finder *crossrun.Finder, own *recording.Recording) []recording.Part {
	finder.Own = own
	finder.Config, _ = loadInferenceConfig() // without a valid one, protocols are detected
	parts, err := finder.OpenExportedParts(ctx, graph.MaxScanEventCount)
	omissions := finder.GetOmissions().Without(activity.OmissionExpired, activity.OmissionUnrecorded)
	if err != nil {
		printNotice(fmt.Sprintf("the file may lack scripts of other runs: %v", err))
	} else if len(omissions) > 0 {
		printNotice("the file may lack scripts of other runs: " + omissions.String())
	}
	if len(parts) > 0 {
		printNotice(fmt.Sprintf("including %s of other runs that may explain the failure; --causes=false omits them",
			display.FormatCount(len(parts), "script", "scripts")))
	}
	return parts
}
