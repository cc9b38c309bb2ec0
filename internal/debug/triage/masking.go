package triage

// A saved failure was masked with the patterns and the secrets that were known when it was read. This file masks it
// again before it is shown, if there may be others by now.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

// MaskTexts masks Message and Location with formatter, which knows the secrets of the whole run.
func (f *Failure) MaskTexts(formatter *display.Formatter) {
	f.SetMaskedTexts(formatter.MaskSummaries(f.Message), formatter.MaskText(f.Location))
}

// SetMaskedTexts takes the result of MaskTexts in another process.
func (f *Failure) SetMaskedTexts(message, location string) {
	f.Message, f.Location, f.lacksPatterns, f.lacksSegments = message, location, false, false
}

func (f *Failure) withholdTexts() {
	f.SetMaskedTexts("", "")
	f.IsUnread = true
}

func (f *Failure) needsMasking() bool { return f.lacksPatterns || f.lacksSegments }

// maskFailures calls MaskTexts for failures of run.
func (r *reader) maskFailures(ctx context.Context, run *quorum.Run, failures []*Failure) error {
	// A shared seal has all events up to the last exit of a failed script, but may end before a match.
	if !slices.ContainsFunc(failures, func(failure *Failure) bool { return failure.Status == statusMatched }) {
		ctx = recording.WithSharedSeal(ctx, recording.SealRequirements{EndsAtFailure: true})
	}
	return r.visitRun(ctx, run, func(log event.Log) error {
		engine, err := inspect.NewEngine(ctx, log, display.Formatter{})
		for index := 0; index < len(failures) && err == nil; index++ {
			failures[index].MaskTexts(&engine.Formatter)
			failures[index].segmentCount = countSegments(run.Streams)
		}
		return err
	})
}

// maskShownFailures masks again those of shown that need it. It withholds the texts of those whose run is unreadable.
func (l *Lister) maskShownFailures(ctx context.Context, shown []*Failure) error {
	failuresByRun := map[string][]*Failure{}
	for _, failure := range shown {
		if failure.needsMasking() {
			failuresByRun[failure.Run] = append(failuresByRun[failure.Run], failure)
		}
	}
	names := slices.Collect(maps.Keys(failuresByRun))
	runs, err := fetchRuns(ctx, l.Catalog.GetOptions().Client, names, listedPrefixes...)
	if err != nil {
		return err
	}
	readContext, cancel := l.limitReadTime(ctx)
	defer cancel()
	source := newReader(l.Catalog)
	return parallel.RunWithLimit(ctx, len(names), runConcurrency, func(ctx context.Context, index int) error {
		failures := failuresByRun[names[index]]
		if err := source.maskFailures(readContext, runs[names[index]], failures); err != nil && ctx.Err() == nil {
			l.Notify(fmt.Sprintf("the message of run %q is withheld, since its secrets are not known: %v", names[index], err))
			for _, failure := range failures {
				failure.withholdTexts()
			}
		}
		return ctx.Err()
	})
}
