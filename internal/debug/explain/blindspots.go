package explain

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// NextStep is a command that may show what an explanation could not.
type NextStep struct {
	Purpose string `json:"purpose"`
	// Verb and Arguments are the words of a reprise command before and after its run.
	Verb      string   `json:"verb"`
	Arguments []string `json:"arguments"`
	// SearchesAllRuns means that the command takes no run.
	SearchesAllRuns bool `json:"searches_all_runs,omitempty"`
}

// FormatCommand returns the command for a run.
func (n *NextStep) FormatCommand(run string) string {
	words := []string{"reprise", n.Verb}
	if !n.SearchesAllRuns {
		words = append(words, display.QuoteShellWord(run))
	}
	for _, word := range n.Arguments {
		words = append(words, display.QuoteShellWord(word))
	}
	return strings.Join(words, " ")
}

// addBlindSpots names the scripts of an explanation and their gaps. It also says what could not be seen or was not searched, if that can
// change the explanation.
func (s *search) addBlindSpots(ctx context.Context, explanation *Explanation) {
	s.addScripts(explanation)
	isConfirmed := explanation.Cause != nil && explanation.Cause.Confidence == finding.Confirmed
	if isConfirmed && explanation.finding.IsCycle {
		return
	} else if isConfirmed {
		s.SearchLimits &^= graph.LimitObservations | graph.LimitAncestors | graph.LimitExperiments
	}
	explanation.Caveats = append(explanation.Caveats, s.ListLimitCaveats()...)
	addCaveat := func(format string, arguments ...any) {
		explanation.Caveats = append(explanation.Caveats, fmt.Sprintf(format, arguments...))
	}
	if s.ReadCount < len(s.Processes) {
		addCaveat("Only %d of %d processes were read, those that edges or peers connect to the failure; history --key reads all.",
			s.ReadCount, len(s.Processes))
	}
	if isConfirmed && explanation.Cause.Kind == finding.UnexpectedValue && !s.HasOtherActor(explanation.finding) {
		s.addPeerHistory(explanation, explanation.finding.GetShownRequest())
	}
	// A confirmed wait leaves open who caused it.
	if isConfirmed && explanation.Cause.Kind != finding.Timeout && explanation.Cause.Kind != finding.LockWait {
		return
	}
	if names := s.listUnrecordedPrograms(); len(names) > 0 {
		addCaveat("These programs were not recorded, so their requests and any race among them are hidden: %s.", strings.Join(names, ", "))
	}
	if isConfirmed {
		return
	}
	for _, component := range s.Index.ListComponents() {
		statistics := component.Statistics
		if statistics.UndecodedSize > 0 && slices.ContainsFunc(s.Observations, func(observed *graph.Request) bool {
			return observed.ChannelID == component.ChannelID && observed.IsOpaque
		}) {
			reason := cmp.Or(statistics.UnreadableReason, statistics.FallbackReason, "no decoder knows it")
			addCaveat("%d%% of the traffic with %s was not decoded (%s), so conflicts in it may be missed. %s used that peer.",
				(100*statistics.UndecodedSize-1)/(statistics.UndecodedSize+statistics.DecodedSize)+1, display.Escape(component.Name),
				reason, s.listScriptNames(component.Processes))
		}
	}
	if index := slices.IndexFunc(s.Traces, func(source *graph.Trace) bool { return source.ThreadCount > 0 }); index >= 0 &&
		(explanation.Cause == nil || explanation.Cause.Confidence == finding.Unconfirmed) {
		addCaveat("%s created %s. Accesses to memory are not recorded, so a data race between its threads cannot be seen.",
			s.GetProcessName(s.Traces[index].ID.Process), display.FormatCount(s.Traces[index].ThreadCount, "thread", "threads"))
	}
	if s.TrialProblem != "" {
		addCaveat("An experiment could not run: %s.", s.TrialProblem)
	}
	if explanation.Cause == nil || explanation.Cause.Confidence == finding.Unconfirmed || !s.HasOtherActor(explanation.finding) {
		s.addNextSteps(ctx, explanation)
	}
}

// addNextSteps suggests commands. Without a cause, it also quotes the script's last request and those of others around it.
func (s *search) addNextSteps(ctx context.Context, explanation *Explanation) {
	name := s.Processes[s.Failure.ID.Process].Name
	if last := s.findLastRequest(); last != nil {
		if explanation.Cause == nil {
			input := s.NewInputFinding(graph.GetMainOperation(last))
			s.AddContext(ctx, input)
			explanation.Caveats = append(explanation.Caveats, fact.JoinFacts(slices.Concat(input.Facts, input.Context)))
		}
		s.addPeerHistory(explanation, last)
	}
	explanation.NextSteps = append(explanation.NextSteps,
		NextStep{Purpose: "See the script's failed calls", Verb: "dump", Arguments: []string{"-p", name, "--errors"}})
}

// addPeerHistory suggests the history of the peer of subject, which may be nil. For a script that is alone in its run, that is the
// history of all runs since a passing start made the same request, or else of the last hour.
func (s *search) addPeerHistory(explanation *Explanation, subject *graph.Request) {
	if subject == nil || subject.IsFile {
		return
	}
	next := NextStep{Purpose: "See who else used the peer", Verb: "history", Arguments: []string{"--peer", subject.Channel},
		SearchesAllRuns: s.isAloneInRun}
	if next.SearchesAllRuns {
		since := s.Baseline.FindLastPassingTime(subject)
		if since.IsZero() || s.Baseline.IsVariable(string(subject.GetSentContent())) {
			since = subject.SendTime.Add(-time.Hour)
		}
		next.Arguments = append(next.Arguments, "--since", since.UTC().Format(time.RFC3339),
			"--until", subject.GetEndTime().Add(time.Second).UTC().Format(time.RFC3339))
	}
	explanation.NextSteps = append(explanation.NextSteps, next)
}

func (s *search) listScriptNames(processIndexes []int) string {
	const maxNameCount = 5
	var names []string
	for _, index := range processIndexes {
		if name := s.GetProcessName(s.GetScriptIndex(index)); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if len(names) > maxNameCount {
		names = append(names[:maxNameCount], display.FormatCount(len(names)-maxNameCount, "other script", "other scripts"))
	}
	return strings.Join(names, ", ")
}

// listUnrecordedPrograms returns texts such as "etcdctl (a/2)", for the failing script first.
func (s *search) listUnrecordedPrograms() (names []string) {
	const maxNameCount = 5
	var programs []string
	for _, isOwn := range []bool{true, false} {
		for index, process := range s.Processes {
			if program := path.Base(append(process.Argv[:len(process.Argv):len(process.Argv)], "?")[0]); !process.Recorded &&
				s.IsOwn(index) == isOwn && !slices.Contains(programs, program) && len(names) < maxNameCount {
				programs, names = append(programs, program),
					append(names, fmt.Sprintf("%s (%s)", s.Formatter.FormatText(program), s.GetProcessName(index)))
			}
		}
	}
	return names
}

// addScripts names the scripts to replay and the gaps that are relevant. A script that halts at a gap is
// left to its stand-in, since the failing one might wait for it.
func (s *search) addScripts(explanation *Explanation) {
	const maxGapCount = 3
	failing := s.GetScriptIndex(explanation.Failure.ID.Process)
	isInvolved, isHalted := map[int]bool{failing: true}, map[int]bool{}
	for _, step := range explanation.Steps {
		isInvolved[s.GetScriptIndex(step.ID.Process)] = true
	}
	listedCount, unlistedCount := 0, 0
	for index := range s.Processes {
		script := s.GetScriptIndex(index)
		for _, gap := range s.Processes[index].Gaps {
			isHalted[script] = isHalted[script] || gap.Kind != event.GapConcurrentThreads
			if !isInvolved[script] || listedCount == maxGapCount {
				unlistedCount++
				continue
			}
			listedCount++
			explanation.Caveats = append(explanation.Caveats, s.GetProcessName(index)+" has a "+display.FormatGap(gap)+".")
		}
	}
	for script := range isInvolved {
		if script == failing || !isHalted[script] {
			explanation.Scripts = append(explanation.Scripts, s.Processes[script].Name)
		}
	}
	slices.Sort(explanation.Scripts)
	explanation.isHaltedByGap = isHalted[failing]
	if unlistedCount > 0 {
		explanation.Caveats = append(explanation.Caveats,
			display.FormatCount(unlistedCount, "other gap", "other gaps")+" may hide requests; see dump --errors.")
	}
}
