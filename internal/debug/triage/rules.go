package triage

import (
	"context"
	"regexp"
	"slices"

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
	// ruleSuffix follows the script's ID in the name of the record of such a failure.
	ruleSuffix = "+rule"
	// maxRuleRunSize bounds the stored bytes of a run to which rules apply, since each search reads all of it.
	maxRuleRunSize = 256 << 20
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

// isSearched reports whether process is the first of a script that has a rule and has not failed by its status.
func (r Rules) isSearched(process event.Process) bool {
	return process.Parent == event.NoParent && process.WaitStatus <= 0 && len(r.listPatterns(process.Script.Name)) > 0
}

func (r Rules) mayApplyTo(run *quorum.Run) bool {
	return len(r) > 0 && computeStoredSize(run) <= maxRuleRunSize
}

// describeMatches returns a failure for each group of matching lines of each script that known lacks.
// It calls getMaskingEngine only if some line matches.
func (r Rules) describeMatches(
	ctx context.Context, log event.Log, known []Failure, getMaskingEngine func() (*inspect.Engine, error),
) (added []Failure, _ error) {
	if !slices.ContainsFunc(log.ListProcesses(), r.isSearched) {
		return nil, nil
	}
	engine, err := inspect.NewEngine(ctx, log, display.Formatter{Reveal: true})
	if err != nil {
		return nil, err
	}
	groupsByScript := map[string][]string{}
	for _, failure := range known {
		groupsByScript[failure.ScriptID] = append(groupsByScript[failure.ScriptID], failure.Group)
	}
	for index := range engine.Processes {
		root := engine.Processes[engine.GetScriptIndex(index)]
		if !r.isSearched(root) {
			continue
		}
		matches, err := message.FindMatches(ctx, engine, index, r.listPatterns(root.Script.Name))
		if err != nil {
			return nil, err
		}
		for _, match := range matches {
			masking, err := getMaskingEngine()
			if err != nil {
				return nil, err
			}
			failure := newFailure(root.Script, statusMatched, match.Line.Time)
			failure.Process, failure.Access = engine.Processes[index].Name, match.Line.LastAccess
			failure.setMessages(masking, root.Script, []message.Message{match})
			groups := groupsByScript[failure.ScriptID]
			if !slices.Contains(groups, failure.Group) && len(groups) < maxMatchCount {
				groupsByScript[failure.ScriptID], added = append(groups, failure.Group), append(added, failure)
			}
		}
	}
	return added, nil
}

// markMatchedRun marks the run runName as failed if one of added has matched a rule.
func markMatchedRun(ctx context.Context, catalog *recording.Catalog, runName string, added []Failure) error {
	if !slices.ContainsFunc(added, func(failure Failure) bool { return failure.Status == statusMatched }) {
		return nil
	}
	return catalog.MarkStoredRun(ctx, runName)
}
