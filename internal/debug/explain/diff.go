package explain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// Difference is a key whose requests were ordered or answered differently in two runs.
type Difference struct {
	// Key is raw. It has # for each identifier if the runs used different ones.
	Key string `json:"key"`
	// IsCause marks the key of the explanation of a run's failure.
	IsCause bool `json:"cause"`
	// First and Second are each run's requests from shortly before the difference.
	First  []*Step `json:"first"`
	Second []*Step `json:"second"`
}

// Comparison is how two runs differ.
type Comparison struct {
	// Statuses describes the scripts that ended differently or ran only once.
	Statuses []string `json:"statuses"`
	// Differences has the cause of a failure first, and the others in order of time.
	Differences []Difference `json:"differences"`
	Caveats     []string     `json:"caveats"`
}

// diffSide is one run of a comparison.
type diffSide struct {
	*Explainer
	explanation *Explanation // nil if the run passed
	// notes holds those of the steps of the cause.
	notes  map[causal.AccessID]string
	groups map[string][]*request
}

// CompareRuns compares the order and outcome of the requests on each key, and ignores
// values, identifiers and times. If scripts is not empty, only the scripts with those names are read.
func CompareRuns(ctx context.Context, first, second *Explainer, scripts []string) (*Comparison, error) {
	sides := [2]*diffSide{{Explainer: first}, {Explainer: second}}
	comparison := &Comparison{Statuses: compareStatuses(first.Engine, second.Engine), Differences: []Difference{}, Caveats: []string{}}
	isRestricted := len(scripts) == 0 && (!first.isSmall() || !second.isSmall())
	if err := forEachSide(ctx, sides, (*diffSide).loadExplanation); err != nil {
		return nil, err
	}
	for _, side := range sides {
		if isRestricted && side.explanation != nil {
			scripts = append(scripts, side.explanation.Scripts...)
		}
	}
	if isRestricted && len(scripts) == 0 {
		return nil, fmt.Errorf("the runs have over %d events and neither failed: select the scripts to compare with -p", maxScanEventCount)
	} else if isRestricted {
		comparison.Caveats = append(comparison.Caveats, "Only the scripts that explain the failure were compared; -p selects others.")
	}
	if err := forEachSide(ctx, sides, func(side *diffSide, ctx context.Context) error { return side.loadGroups(ctx, scripts) }); err != nil {
		return nil, err
	}
	firstSteps, secondSteps := sides[0].groupSteps(sides[1]), sides[1].groupSteps(sides[0])
	keys := slices.AppendSeq(slices.Collect(maps.Keys(firstSteps)), maps.Keys(secondSteps))
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		if difference := compareSteps(sides, firstSteps[key], secondSteps[key]); difference != nil {
			difference.Key = key
			comparison.Differences = append(comparison.Differences, *difference)
		}
	}
	slices.SortStableFunc(comparison.Differences, compareRelevance)
	return comparison, nil
}

func forEachSide(ctx context.Context, sides [2]*diffSide, load func(*diffSide, context.Context) error) error {
	_, err := parallel.MapSlice(ctx, sides[:], func(ctx context.Context, side *diffSide) (struct{}, error) { return struct{}{}, load(side, ctx) })
	return err
}

func (s *diffSide) loadExplanation(ctx context.Context) (err error) {
	if s.explanation, err = s.ExplainFailure(ctx); errors.Is(err, ErrNoFailure) {
		return nil
	} else if err != nil || s.explanation.Cause == nil || s.explanation.Cause.Confidence == Unconfirmed {
		return err
	}
	s.notes = map[causal.AccessID]string{}
	for _, step := range s.explanation.Steps {
		s.notes[step.ID] = step.Note
	}
	return nil
}

func compareRelevance(a, b Difference) int {
	switch {
	case a.IsCause != b.IsCause && a.IsCause:
		return -1
	case a.IsCause != b.IsCause:
		return 1
	case len(a.First) == 0 || len(b.First) == 0:
		return cmp.Compare(len(b.First), len(a.First))
	default:
		return a.First[0].Time.Compare(b.First[0].Time)
	}
}

func compareStatuses(first, second *inspect.Engine) []string {
	statusesByName := map[string]*[2]string{}
	for side, engine := range []*inspect.Engine{first, second} {
		for index, process := range engine.Processes {
			if name := engine.GetProcessName(index); engine.GetScriptIndex(index) == index {
				statusesByName[name] = cmp.Or(statusesByName[name], &[2]string{"did not run", "did not run"})
				statusesByName[name][side] = inspect.FormatEnd(process.WaitStatus)
			}
		}
	}
	descriptions := []string{}
	for _, name := range slices.Sorted(maps.Keys(statusesByName)) {
		if statuses := statusesByName[name]; statuses[0] != statuses[1] {
			descriptions = append(descriptions, fmt.Sprintf("%s %s in the first run and %s in the second", name, statuses[0], statuses[1]))
		}
	}
	return descriptions
}

func (s *diffSide) loadGroups(ctx context.Context, scripts []string) error {
	var processIndexes []int
	for index := range s.Processes {
		if len(scripts) == 0 || slices.Contains(scripts, s.Processes[s.GetScriptIndex(index)].Name) {
			processIndexes = append(processIndexes, index)
		}
	}
	requests, err := s.loadRequests(ctx, processIndexes, 0, func(*inspect.DecodedRequest) bool { return true })
	if err != nil {
		return err
	}
	graph, err := s.newConflictGraph(ctx, requests)
	if err != nil {
		return err
	}
	s.groups = map[string][]*request{}
	for _, current := range graph.requests {
		for _, key := range graph.listGroupKeys(current) {
			s.groups[key] = append(s.groups[key], current)
		}
	}
	return nil
}

// listGroupKeys returns the keys under which a request is compared. A read of a key that another component copies
// belongs to the original, and a failed request without a key to its component.
func (g *conflictGraph) listGroupKeys(subject *request) (keys []string) {
	if !subject.isFile && !g.IsHidden[subject.channelID] {
		return nil
	} else if len(subject.operations) == 0 && subject.outcome != protocol.OutcomeAcknowledged {
		return []string{subject.channel}
	}
	for _, own := range subject.operations {
		key := own.target
		if own.isRead() && len(g.writesByTarget[key][own.channelID]) == 0 {
			key = cmp.Or(findLast(g.listCopies(own), own.hasObserved), own).target
		}
		if own.Extent != protocol.ExtentDescendants && !own.IsIndirect && !own.isBookkeeping() && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// groupSteps returns the requests of each key. Keys that the other run lacks are grouped
// under their name without identifiers.
func (s *diffSide) groupSteps(other *diffSide) map[string][]*request {
	identifier := regexp.MustCompile(`[[:alnum:]]*[0-9][[:alnum:]]*`)
	keys := slices.SortedFunc(maps.Keys(s.groups), func(a, b string) int {
		return cmp.Or(s.groups[a][0].sendTime.Compare(s.groups[b][0].sendTime), cmp.Compare(a, b))
	})
	requestsByKey := map[string][]*request{}
	for _, key := range keys {
		name := key
		if other.groups[key] == nil {
			name = identifier.ReplaceAllString(key, "#")
		}
		requestsByKey[name] = append(requestsByKey[name], s.groups[key]...)
	}
	return requestsByKey
}

// requestLabel is what is compared of a request.
type requestLabel struct {
	script     string
	outcome    protocol.Outcome
	isMutation bool
}

// phase is one mutation, or the reads between two mutations, whose order does not matter.
type phase struct {
	// labels is sorted, and has no duplicates.
	labels []requestLabel
	// start and end are indexes into the requests of the key.
	start, end int
}

func (s *diffSide) splitPhases(requests []*request) []phase {
	var phases []phase
	for start, end := 0, 1; start < len(requests); start, end = end, end+1 {
		for !requests[start].hasMutation() && end < len(requests) && !requests[end].hasMutation() {
			end++
		}
		var labels []requestLabel
		for _, request := range requests[start:end] {
			labels = append(labels, requestLabel{s.Processes[s.GetScriptIndex(request.id.Process)].Name, request.outcome, request.hasMutation()})
		}
		slices.SortFunc(labels, func(a, b requestLabel) int {
			return cmp.Or(cmp.Compare(a.script, b.script), cmp.Compare(a.outcome, b.outcome))
		})
		phases = append(phases, phase{slices.Compact(labels), start, end})
	}
	return phases
}

// compareSteps returns the requests around the first phase that differs, or nil.
func compareSteps(sides [2]*diffSide, firstRequests, secondRequests []*request) *Difference {
	const contextCount, maxStepCount = 2, 8
	requests := [2][]*request{firstRequests, secondRequests}
	phases := [2][]phase{sides[0].splitPhases(firstRequests), sides[1].splitPhases(secondRequests)}
	equalCount := 0
	for equalCount < min(len(phases[0]), len(phases[1])) && slices.Equal(phases[0][equalCount].labels, phases[1][equalCount].labels) {
		equalCount++
	}
	if equalCount == max(len(phases[0]), len(phases[1])) {
		return nil
	}
	difference, steps := &Difference{}, [2][]*Step{{}, {}}
	for index, side := range sides {
		start := len(requests[index])
		if equalCount < len(phases[index]) {
			start = phases[index][equalCount].start
		}
		for position, request := range requests[index] {
			note := side.notes[request.getAccessID()]
			difference.IsCause = difference.IsCause || note != ""
			if position >= start-contextCount && len(steps[index]) < maxStepCount {
				steps[index] = append(steps[index], side.newRequestStep(request, note))
			}
		}
	}
	difference.First, difference.Second = steps[0], steps[1]
	return difference
}

// WriteComparison writes a comparison as human-readable text, with at most limit differences.
func (e *Explainer) WriteComparison(output io.Writer, comparison *Comparison, runNames [2]string, limit int) error {
	for _, status := range comparison.Statuses {
		fmt.Fprintln(output, status)
	}
	if len(comparison.Differences) == 0 {
		fmt.Fprintln(output, "The requests on every key have the same order and outcomes.")
	}
	for index, difference := range comparison.Differences {
		if index == limit && limit > 0 {
			fmt.Fprintf(output, "\n%s; --limit 0 shows all.\n", display.FormatCount(len(comparison.Differences)-limit, "more key differs", "more keys differ"))
			break
		}
		suffix := map[bool]string{true: " (probable cause of the failure)"}[difference.IsCause]
		fmt.Fprintf(output, "\nThe requests on %s differ%s:\n", e.Formatter.FormatText(difference.Key), suffix)
		for side, steps := range [][]*Step{difference.First, difference.Second} {
			fmt.Fprintf(output, "  %s:%s\n", display.Escape(runNames[side]), map[bool]string{true: " none"}[len(steps) == 0])
			table := display.NewTable(output)
			for _, step := range steps {
				table.AddRow("  ", step.FormatLocation(), step.FormatText())
			}
			if err := table.Flush(); err != nil {
				return err
			}
		}
	}
	writeCaveats(output, comparison.Caveats)
	return nil
}
