package experiment

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/replay/counterfactual"
	"reprise/internal/replay/counterfactual/reply"
)

// The result of another order often cannot be computed, and a script may have no passing start. Whether the failure depends on an
// input can still be found, by replaying the script with other values in it.

// probeInputs returns a finding for each of the last inputs with another value of which the failure goes away.
func (t *Tester) probeInputs(ctx context.Context) []*finding.Finding {
	inputCount := 6
	if t.Processes[t.Failure.GetOrigin().ID.Process].EventCount > graph.MaxQuickEventCount {
		inputCount = 2
	}
	// Some other value of a constant input ends nearly every failure, but the script passes with this one.
	reads := slices.DeleteFunc(t.ListInputs(inputCount), func(read *graph.Operation) bool {
		return read.IsEncrypted || 2*t.Baseline.CountEqualResults(read.Request) > t.Baseline.GetStartCount()
	})
	t.ReportProgress("testing " + display.FormatCount(len(reads), "input", "inputs") + " by replay")
	findings := make([]*finding.Finding, len(reads))
	t.runSeries(ctx, len(reads), func(ctx context.Context, index int) {
		findings[index] = t.probeInput(ctx, reads[index], t.listExpectedValues(ctx, slices.Concat(reads[index:], reads[:index])))
	})
	return slices.DeleteFunc(findings, func(found *finding.Finding) bool { return found == nil })
}

// probeInput tries the replies of passing starts and then mutations of read, until the script passes. It may return nil.
func (t *Tester) probeInput(ctx context.Context, read *graph.Operation, dictionary []string) *finding.Finding {
	const maxTrialCount = 64
	changes := t.listPassingChanges(read.Request)
	for _, mutation := range reply.FindFormat(read.ProtocolName).ListMutations(read.Received, dictionary) {
		change := newChange(read.Request, newReplyChange(read.Request, read.Received, mutation.Reply))
		if read.IsFile {
			change.Changes = counterfactual.Changes{Files: []counterfactual.FileChange{{Path: read.Operations[0].Target,
				Content: mutation.Reply}}}
		}
		// A binary reply of another size would shift the later ones.
		isValid := len(mutation.Reply) == len(read.Received) || len(mutation.Reply) > 0 && !t.hasUnknownFraming(read.Request)
		if isValid && (read.Received != nil || read.Value.State == protocol.StateKnown && read.IsFile) && len(changes) < maxTrialCount {
			changes = append(changes, change)
		}
	}
	var best *finding.Finding
	for _, change := range changes {
		switch outcome := t.runChange(ctx, change); {
		case ctx.Err() != nil:
			return best
		case outcome.effect == finding.EffectPassed && !t.hasEndedEarly(read, &outcome):
			return t.newTestedInput(read, change, &outcome)
		// A script that cannot parse a reply may wait for the rest of it, or ask again.
		case outcome.effect == finding.EffectAvoided && best == nil && !read.IsFile &&
			slices.ContainsFunc(outcome.newRequests, func(added newRequest) bool { return !bytes.Equal(added.sent, read.Sent) }):
			best = t.newTestedInput(read, change, &outcome)
		}
	}
	return best
}

func (t *Tester) newTestedInput(read *graph.Operation, change fact.Change, outcome *trialOutcome) *finding.Finding {
	found := t.NewInputFinding(read)
	found.SetTrial(finding.MutationTrial, outcome.effect, outcome.replay)
	found.BestChanges, found.Skipped, found.Writes = &change, outcome.skipped, outcome.writes
	return found
}

// hasEndedEarly reports whether a trial of read left out a query to another peer. A value that ends the script avoids any failure.
func (t *Tester) hasEndedEarly(read *graph.Operation, outcome *trialOutcome) bool {
	return slices.ContainsFunc(t.Observations, func(later *graph.Request) bool {
		return slices.Contains(outcome.skipped, later.GetAccessID()) && !later.IsFile && later.ChannelID != read.ChannelID &&
			!later.HasMutation() && (later.ReplyAccess == 0 || t.IsSubstantial(later))
	})
}

// getComparisonPattern matches a literal with which a line of code compares something.
var getComparisonPattern = graph.CompileLazily(
	`(?:[=!<>]=|[<>]|\b(?:eq|ne|in|ge|le|gt|lt))\s*[(\[]*\s*b?(?:"([^"\\$\n]{1,64})"|'([^'\\\n]{1,64})'|([0-9]{1,15})\b)|= ([\w-]+) \]`)

// listExpectedValues returns what the script may have expected of the first of reads: the quotations of its message,
// the values of the keys of reads, and the literals with which its code compares.
func (t *Tester) listExpectedValues(ctx context.Context, reads []*graph.Operation) []string {
	const maxValueCount, maxKnownCount, maxValueSize = 24, 3, 4096
	values := t.Failure.ListQuotations()
	for _, read := range reads {
		before, _ := t.ListNeighbors(read)
		for _, other := range append(slices.Clip(before[max(len(before)-maxKnownCount, 0):]), read) {
			values = append(values, strings.TrimSpace(string(other.Value.Bytes)))
		}
	}
	files, _ := t.LoadScriptFiles(ctx, t.Failure.ID.Process) // the code only suggests values for trials
	for _, file := range files {
		values = append(values, t.listLiterals(file, reads[0])...)
	}
	isSeen := map[string]bool{"": true}
	values = slices.DeleteFunc(values, func(value string) bool {
		defer func() { isSeen[value] = true }()
		return isSeen[value] || len(value) > maxValueSize
	})
	return values[:min(len(values), maxValueCount)]
}

// listLiterals returns the compared literals of file, nearest first after a line that names the key of read or before one that failed.
func (t *Tester) listLiterals(file *inspect.CodeFile, read *graph.Operation) (literals []string) {
	keyWords := slices.DeleteFunc(graph.SplitLetterWords(read.Target), func(word string) bool { return len(word) < 3 })
	lines, distances, keyDistance := strings.Split(string(file.Content), "\n"), map[string]int{}, graph.MaxSearchDistance
	for index, line := range lines {
		keyDistance++
		if len(keyWords) > 0 && slices.Contains(graph.SplitLetterWords(line), keyWords[len(keyWords)-1]) {
			keyDistance = 1
		}
		for _, match := range getComparisonPattern().FindAllStringSubmatch(line, -1) {
			literal, distance := strings.Join(match[1:], ""), keyDistance
			hasMessage := strings.Contains(strings.Join(lines[index:min(index+2, len(lines))], ""), strings.TrimSpace(t.Failure.Summary))
			if hasMessage || strings.Contains(t.Failure.Recent, fmt.Sprintf("%s\", line %d,", path.Base(file.Path), index+1)) {
				distance = min(distance, 2)
			}
			distances[literal] = min(distance, cmp.Or(distances[literal], distance))
		}
	}
	return slices.SortedFunc(maps.Keys(distances), func(first, second string) int {
		return cmp.Or(distances[first]-distances[second], cmp.Compare(first, second))
	})
}
