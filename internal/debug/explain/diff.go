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
	"strings"
	"syscall"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// Difference is a key whose requests were ordered or answered differently in two runs.
type Difference struct {
	// Key is raw. It has # for each identifier if the runs used different ones.
	Key string `json:"key"`
	// Channel is the raw name of the component, if a run has the key on several.
	Channel string `json:"channel,omitempty"`
	// IsCause marks the key of the explanation of a run's failure.
	IsCause bool `json:"cause"`
	// First and Second are each run's requests from shortly before the difference.
	First  []*graph.Step `json:"first"`
	Second []*graph.Step `json:"second"`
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
	notes map[causal.AccessID]string
	// groups holds the first operation of each request on a key, or its last mutation there.
	groups map[groupKey][]*graph.Operation
	// changes holds the result of describeChanges for each mutation in groups.
	changes map[*graph.Operation]string
	// connects holds an operation for each connect of a stream socket, in order of time.
	connects []*graph.Operation
	// keylessCount counts the undecoded requests that are in no group.
	keylessCount int
	// hasGap means that requests of the compared processes may be missing.
	hasGap bool
	// hasKey and hasChannel hold the parts of the keys of groups.
	hasKey, hasChannel map[string]bool
}

// groupKey names a key of one component.
type groupKey struct{ key, channel string }

func compareGroupKeys(a, b groupKey) int {
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.channel, b.channel))
}

// CompareRuns compares the order and outcome of the requests on each key, and ignores
// values, identifiers and times. If scripts is not empty, only the scripts with those names are read.
func CompareRuns(ctx context.Context, first, second *Explainer, scripts []string) (*Comparison, error) {
	sides := [2]*diffSide{{Explainer: first}, {Explainer: second}}
	comparison := &Comparison{Statuses: compareStatuses(first.Engine, second.Engine), Differences: []Difference{}, Caveats: []string{}}
	isRestricted := len(scripts) == 0 && (!first.IsSmall() || !second.IsSmall())
	if err := forEachSide(ctx, sides, (*diffSide).loadExplanation); err != nil {
		return nil, err
	}
	for _, side := range sides {
		if isRestricted && side.explanation != nil {
			scripts = append(scripts, side.explanation.Scripts...)
		}
	}
	if isRestricted && len(scripts) == 0 {
		return nil, fmt.Errorf("the runs have over %d events and neither failed: select the scripts to compare with -p",
			graph.MaxScanEventCount)
	} else if isRestricted {
		comparison.Caveats = append(comparison.Caveats, "Only the scripts that explain the failure were compared; -p selects others.")
	}
	if err := forEachSide(ctx, sides, func(side *diffSide, ctx context.Context) error {
		return side.loadGroups(ctx, scripts)
	}); err != nil {
		return nil, err
	}
	addConnectGroups(sides)
	for index, ordinal := range []string{"first", "second"} {
		if sides[index].hasGap {
			comparison.Caveats = append(comparison.Caveats,
				"The "+ordinal+" run has gaps or unrecorded programs, which may hide requests; see ps.")
		}
	}
	if sides[0].keylessCount+sides[1].keylessCount > 0 {
		comparison.Caveats = append(comparison.Caveats,
			fmt.Sprintf(
				"Undecoded requests that name no key were not compared: %d in the first run and %d in the second; see history --peer.",
				sides[0].keylessCount, sides[1].keylessCount))
	}
	firstSteps, secondSteps := sides[0].groupSteps(sides[1]), sides[1].groupSteps(sides[0])
	keys := slices.AppendSeq(slices.Collect(maps.Keys(firstSteps)), maps.Keys(secondSteps))
	slices.SortFunc(keys, compareGroupKeys)
	keys = slices.Compact(keys)
	for index, key := range keys {
		if difference := compareSteps(sides, firstSteps[key], secondSteps[key]); difference != nil {
			if difference.Key = key.key; index > 0 && keys[index-1].key == key.key || index+1 < len(keys) && keys[index+1].key == key.key {
				difference.Channel = slices.Concat(difference.First, difference.Second)[0].Channel
			}
			comparison.Differences = append(comparison.Differences, *difference)
		}
	}
	slices.SortStableFunc(comparison.Differences, compareRelevance)
	return comparison, nil
}

func forEachSide(ctx context.Context, sides [2]*diffSide, load func(*diffSide, context.Context) error) error {
	_, err := parallel.MapSlice(ctx, sides[:],
		func(ctx context.Context, side *diffSide) (struct{}, error) { return struct{}{}, load(side, ctx) })
	return err
}

func (s *diffSide) loadExplanation(ctx context.Context) (err error) {
	if s.explanation, err = s.ExplainFailure(ctx); errors.Is(err, ErrNoFailure) {
		return nil
	} else if err != nil || s.explanation.Cause == nil || s.explanation.Cause.Confidence == finding.Unconfirmed {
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
	for index, process := range s.Processes {
		if len(scripts) == 0 || slices.Contains(scripts, s.Processes[s.GetScriptIndex(index)].Name) {
			processIndexes = append(processIndexes, index)
			s.hasGap = s.hasGap || !process.Recorded ||
				slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool { return gap.Kind != event.GapConcurrentThreads })
		}
	}
	requests, err := New(s.IncludeAllRequests()).LoadRequests(ctx, processIndexes, 0, func(*inspect.DecodedRequest) bool { return true })
	if err != nil {
		return err
	}
	loaded, err := s.NewGraph(ctx, requests)
	if err != nil {
		return err
	}
	if err := s.loadCallOutcomes(ctx, processIndexes, loaded.Requests); err != nil {
		return err
	}
	s.groups, s.hasKey, s.hasChannel = map[groupKey][]*graph.Operation{}, map[string]bool{}, map[string]bool{}
	s.changes = map[*graph.Operation]string{}
	for _, current := range loaded.Requests {
		operations, changesByTarget := groupOperations(loaded, current), describeChanges(current)
		for key, own := range operations {
			if own.Kind.IsMutation() {
				s.changes[own] = changesByTarget[own.Target]
			}
			s.addToGroup(key, own)
		}
		if len(operations) == 0 && current.IsOpaque && !current.IsNotification {
			s.keylessCount++
		}
	}
	return nil
}

func (s *diffSide) addToGroup(key groupKey, added *graph.Operation) {
	s.groups[key], s.hasKey[key.key], s.hasChannel[key.channel] = append(s.groups[key], added), true, true
}

// groupOperations returns the keys under which a request is compared, each with its operation. A read of a key that another component
// copies belongs to the original, and a failed request without a key to its component.
func groupOperations(g *graph.Graph, subject *graph.Request) map[groupKey]*graph.Operation {
	if len(subject.Operations) == 0 && subject.Outcome != protocol.OutcomeAcknowledged {
		return map[groupKey]*graph.Operation{{subject.Channel, subject.Channel}: graph.GetMainOperation(subject)}
	}
	operations := map[groupKey]*graph.Operation{}
	for _, own := range subject.Operations {
		key := groupKey{own.Target, own.Channel}
		if own.IsRead() && len(g.WritesByTarget[own.Target][own.ChannelID]) == 0 {
			if source := graph.FindLast(g.ListCopies(own), own.HasObserved); source != nil && source.Target != own.Target {
				key = groupKey{source.Target, source.Channel}
			}
		}
		if own.Extent != protocol.ExtentDescendants && !own.IsIndirect && !own.IsBookkeeping() &&
			(operations[key] == nil || own.Kind.IsMutation()) {
			operations[key] = own
		}
	}
	return operations
}

// isAbsentRead reports whether the operation did not find its key or file. That includes a deletion of an absent key.
func isAbsentRead(o *graph.Operation) bool {
	return o.IsRead() && o.Value.State == protocol.StateAbsent
}

// describeChanges returns, for each target, the kind of each mutation or absent read of subject, the direction of a counter
// and whether the key expires, in order and without adjacent repetitions.
func describeChanges(subject *graph.Request) map[string]string {
	changesByTarget := map[string]string{}
	for _, own := range subject.Operations {
		if (own.Kind.IsMutation() || isAbsentRead(own)) && !own.IsIndirect && !own.IsBookkeeping() {
			if change := fmt.Sprintf("(%d %d %t)", own.Kind, cmp.Compare(own.Delta, 0),
				own.Expires); !strings.HasSuffix(changesByTarget[own.Target], change) {
				changesByTarget[own.Target] += change
			}
		}
	}
	return changesByTarget
}

// groupSteps returns the requests of each key. Keys that the other run lacks are grouped under their name without
// identifiers. The components of a key that the other run lacks are numbered in order of first use.
func (s *diffSide) groupSteps(other *diffSide) map[groupKey][]*graph.Operation {
	identifier := regexp.MustCompile(`[[:alnum:]]*[0-9][[:alnum:]]*`)
	keys := slices.SortedFunc(maps.Keys(s.groups), func(a, b groupKey) int {
		return cmp.Or(s.groups[a][0].SendTime.Compare(s.groups[b][0].SendTime), compareGroupKeys(a, b))
	})
	requestsByKey, channelsByKey := map[groupKey][]*graph.Operation{}, map[string][]string{}
	for _, key := range keys {
		name := key
		if !other.hasKey[key.key] {
			name.key = identifier.ReplaceAllString(key.key, "#")
		}
		if !other.hasChannel[key.channel] {
			if !slices.Contains(channelsByKey[name.key], key.channel) {
				channelsByKey[name.key] = append(channelsByKey[name.key], key.channel)
			}
			name.channel = fmt.Sprint("#", slices.Index(channelsByKey[name.key], key.channel))
		}
		requestsByKey[name] = append(requestsByKey[name], s.groups[key]...)
	}
	return requestsByKey
}

// requestLabel is what is compared of a request.
type requestLabel struct {
	script  string
	outcome protocol.Outcome
	// IsRefused is also true for a condition that failed and for HTTP 404, which are acknowledged reads.
	isMutation, isRefused bool
	// changes is the result of describeChanges for a mutation, and verb its first word if it was not decoded or names an end of a list.
	changes, verb string
	isAbsent      bool
	errno         syscall.Errno
	// inversionCount is the result of countInversions.
	inversionCount int
}

// countInversions counts the last mutations among earlier that were made by children or threads of the script of subject which started
// after its own and ran at the same time. That describes their order without their numbers, which differ between runs.
func (e *Explainer) countInversions(earlier []*graph.Request, subject *graph.Request) (count int) {
	for _, other := range earlier[max(len(earlier)-graph.MaxSpanLength, 0):] {
		process, otherProcess := graph.GetProcesses(subject, other)
		if e.GetScriptIndex(process) == e.GetScriptIndex(otherProcess) && !e.IsSameActor(subject, other) &&
			cmp.Or(slices.Compare(e.listForkAccesses(otherProcess), e.listForkAccesses(process)),
				cmp.Compare(other.Thread, subject.Thread)) > 0 {
			count++
		}
	}
	return count
}

// listForkAccesses returns the accesses that created a process and its ancestors, outermost first.
func (e *Explainer) listForkAccesses(processIndex int) []uint64 {
	if process := &e.Processes[processIndex]; process.Parent != event.NoParent {
		return append(e.listForkAccesses(process.Parent), process.ForkAccess)
	}
	return nil
}

// phase is one mutation, or the reads between two mutations, whose order does not matter.
type phase struct {
	labels map[requestLabel]bool
	// start and end are indexes into the requests of the key.
	start, end int
}

func (s *diffSide) splitPhases(requests []*graph.Operation) []phase {
	var phases []phase
	var mutations []*graph.Request
	for start, end := 0, 1; start < len(requests); start, end = end, end+1 {
		for !requests[start].HasMutation() && end < len(requests) && !requests[end].HasMutation() {
			end++
		}
		labels := map[requestLabel]bool{}
		for _, own := range requests[start:end] {
			label := requestLabel{script: s.Processes[s.GetScriptIndex(own.ID.Process)].Name, outcome: own.Outcome,
				isMutation: own.HasMutation(), isRefused: own.IsRefused() || own.IsNotFound(),
				errno: own.Errno, isAbsent: isAbsentRead(own) || own.IsRead() && !own.HasMutation() && !own.IsOpaque && own.HasEmptyResult(),
				inversionCount: s.countInversions(mutations, own.Request)}
			if own.Kind.IsMutation() {
				if label.changes = s.changes[own]; own.IsGuessed || own.Kind == protocol.KindPush || own.Kind == protocol.KindPop {
					label.verb = own.GetFirstWord()
				}
			}
			labels[label] = true
		}
		if requests[start].HasMutation() {
			mutations = append(mutations, requests[start].Request)
		}
		phases = append(phases, phase{labels, start, end})
	}
	return phases
}

// compareSteps returns the requests around the first phase that differs, or nil.
func compareSteps(sides [2]*diffSide, firstRequests, secondRequests []*graph.Operation) *Difference {
	const contextCount, maxStepCount = 2, 8
	requests := [2][]*graph.Operation{firstRequests, secondRequests}
	phases := [2][]phase{sides[0].splitPhases(firstRequests), sides[1].splitPhases(secondRequests)}
	equalCount := 0
	for equalCount < min(len(phases[0]), len(phases[1])) && maps.Equal(phases[0][equalCount].labels, phases[1][equalCount].labels) {
		equalCount++
	}
	if equalCount == max(len(phases[0]), len(phases[1])) {
		return nil
	}
	difference, steps := &Difference{}, [2][]*graph.Step{{}, {}}
	for index, side := range sides {
		start := len(requests[index])
		if equalCount < len(phases[index]) {
			start = phases[index][equalCount].start
		}
		for position, own := range requests[index] {
			note := side.notes[own.GetAccessID()]
			difference.IsCause = difference.IsCause || note != ""
			if position >= start-contextCount && len(steps[index]) < maxStepCount {
				steps[index] = append(steps[index], side.NewRequestStep(own.Request, note))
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
	if len(comparison.Differences) == 0 && len(comparison.Caveats) > 0 {
		fmt.Fprintln(output, "The requests that were compared have the same order and outcomes.")
	} else if len(comparison.Differences) == 0 {
		fmt.Fprintln(output, "The requests on every key have the same order and outcomes.")
	}
	for index, difference := range comparison.Differences {
		if index == limit && limit > 0 {
			fmt.Fprintf(output, "\n%s; --limit 0 shows all.\n",
				display.FormatCount(len(comparison.Differences)-limit, "more key differs", "more keys differ"))
			break
		}
		suffix := map[bool]string{true: " (probable cause of the failure)"}[difference.IsCause]
		subject := e.Formatter.FormatText(difference.Key)
		if difference.Channel != "" {
			subject += " at " + display.Escape(difference.Channel)
		}
		fmt.Fprintf(output, "\nThe requests on %s differ%s:\n", subject, suffix)
		for side, steps := range [][]*graph.Step{difference.First, difference.Second} {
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
