package triage

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/glob"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/message"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const (
	// statusMatched is the Failure.Status of a script whose output has matched a Rule.
	statusMatched = "matched a failure rule"
	// maxMatchCount bounds the groups that the output of one start opens.
	maxMatchCount = 32
)

// Rule makes a start a failure if it writes a line that matches Output, whatever its exit status.
type Rule struct {
	// Script is a glob of script names, or empty for all.
	Script string
	Output *regexp.Regexp
}

// Rules are alternatives.
type Rules []Rule

func (r Rules) listPatterns(scriptName string) (patterns []*regexp.Regexp) {
	for _, rule := range r {
		if rule.Script == "" || rule.Script == scriptName || glob.MatchText(rule.Script, scriptName) {
			patterns = append(patterns, rule.Output)
		}
	}
	return patterns
}

// isSearched reports whether a script has a rule, for its name or that of a step, and has not failed by its status.
func (r Rules) isSearched(family recording.ScriptFamily) bool {
	return !family.Roots[0].IsFailedScript() &&
		slices.ContainsFunc(family.Roots, func(root event.Process) bool { return len(r.listPatterns(root.Script.Name)) > 0 })
}

// describeMatches returns a failure for each group of matching lines of each script that known lacks, and the last
// match of each group of each script.
func (r Rules) describeMatches(
	ctx context.Context, log event.Log, known []Failure,
) (added, latest []Failure, _ error) {
	engine, err := inspect.NewEngine(ctx, log, display.Formatter{Reveal: true})
	if err != nil {
		return nil, nil, err
	}
	getMaskingEngine := sync.OnceValues(func() (*inspect.Engine, error) {
		return inspect.NewEngine(ctx, log, display.Formatter{})
	})
	groupsByScript := map[string][]string{}
	for _, failure := range known {
		if !failure.isPending {
			groupsByScript[failure.ScriptID] = append(groupsByScript[failure.ScriptID], failure.Group)
		}
	}
	tree, latestBySubject := event.NewProcessTree(engine.Processes), map[string]Failure{}
	for index := range engine.Processes {
		process, root := &engine.Processes[index], &engine.Processes[tree.GetScriptIndex(index)]
		patterns, scriptID, stepID := r.listPatterns(root.Script.Name), root.Script.ID.String(), ""
		if process.Script.ID != root.Script.ID {
			patterns, stepID = append(patterns, r.listPatterns(process.Script.Name)...), process.Script.ID.String()
		}
		if len(patterns) == 0 || root.IsFailedScript() {
			continue
		}
		var maskingErr error
		err := message.VisitMatches(ctx, engine, index, patterns, func(match message.Message) {
			var masking *inspect.Engine
			if masking, maskingErr = getMaskingEngine(); maskingErr != nil {
				return
			}
			failure, groups := newFailure(root.Script, statusMatched, match.Line.Time), groupsByScript[scriptID]
			failure.Process, failure.Access, failure.StepID = process.Name, match.Line.LastAccess, stepID
			failure.isRunning = recording.GetOutcome(root) == recording.OutcomeUnknown
			if failure.setMessages(masking, root.Script, []message.Message{match}); !slices.Contains(groups, failure.Group) {
				if len(groups) >= maxMatchCount {
					return
				}
				groupsByScript[scriptID], added = append(groups, failure.Group), append(added, failure)
			}
			if subject := failure.getSubject(); !failure.Time.Before(latestBySubject[subject].Time) {
				latestBySubject[subject] = failure
			}
		})
		if err := cmp.Or(err, maskingErr); err != nil {
			return nil, nil, err
		}
	}
	return added, slices.Collect(maps.Values(latestBySubject)), nil
}

// selectStreams returns run with only the streams of the scripts that are searched, and are among any scriptIDs.
func (r *reader) selectStreams(
	ctx context.Context, run *quorum.Run, rules Rules, scriptIDs []string,
) (*quorum.Run, error) {
	if isSmall(run) {
		return run, nil
	}
	families, err := r.catalog.NewScriptLister().ListFamilies(ctx, run)
	isSelected := map[string]bool{}
	for _, family := range families {
		isRequested := len(scriptIDs) == 0 || slices.Contains(scriptIDs, family.Roots[0].Script.ID.String())
		for index := 0; index < len(family.Streams) && isRequested && rules.isSearched(family); index++ {
			isSelected[family.Streams[index].Name] = true
		}
	}
	selected := *run
	selected.Streams = slices.DeleteFunc(slices.Clone(run.Streams), func(stream quorum.Object) bool {
		return !isSelected[stream.Name]
	})
	return &selected, err
}

// searchRun applies rules to scripts of run, and saves the matches.
func (r *reader) searchRun(ctx context.Context, run *quorum.Run, rules Rules, scriptIDs []string) error {
	selected, err := r.selectStreams(ctx, run, rules, scriptIDs)
	if err != nil || len(selected.Streams) == 0 {
		return err
	}
	var added, latest []Failure
	known := listSavedFailures(run)
	openPack := func() (*recording.Recording, error) { return r.catalog.OpenStreams(ctx, selected) }
	err = r.visitLog(ctx, selected, openPack, func(log event.Log) (err error) {
		added, latest, err = rules.describeMatches(ctx, log, known)
		r.correctTimes(ctx, log, added)
		r.correctTimes(ctx, log, latest)
		return err
	})
	if err == nil && len(added) > 0 {
		err = r.saveMatches(ctx, run, added, len(selected.Streams) == len(run.Streams))
	}
	if err != nil {
		return err
	}
	return saveRecurrences(ctx, r.catalog.GetOptions().Client, slices.Concat(added, known), latest)
}

// saveMatches marks run and saves added. Unless isWhole says that they were masked with the secrets of all its scripts,
// it reads those first. A match that cannot be completed in time is saved as pending, and so reported.
func (r *reader) saveMatches(ctx context.Context, run *quorum.Run, added []Failure, isWhole bool) (err error) {
	client := r.catalog.GetOptions().Client
	pending, masked := slices.Clone(added), make([]*Failure, len(added))
	for index := range added {
		added[index].segmentCount, masked[index] = countSegments(run.Streams), &added[index]
		if pending[index].isPending = true; !isWhole {
			pending[index].withholdTexts()
		}
	}
	savePending := sync.OnceValue(func() error { return saveFailures(ctx, client, pending) })
	defer time.AfterFunc(maxReportDelay/2, func() { _ = savePending() }).Stop() // an error below repeats its result
	// The mark comes first, since a complete failure is not added again.
	if err = r.catalog.MarkStoredRun(ctx, run.Name); err == nil && !isWhole {
		err = r.maskFailures(ctx, run, masked)
	}
	if err != nil {
		return errors.Join(err, savePending())
	}
	return saveFailures(ctx, client, added)
}
