package explain

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// NextStep is a command that may show what an explanation could not.
type NextStep struct {
	Purpose string `json:"purpose"`
	// Verb and Arguments are the words of a reprise command before and after its run.
	Verb      string   `json:"verb"`
	Arguments []string `json:"arguments"`
}

// FormatCommand returns the command for a run.
func (n *NextStep) FormatCommand(run string) string {
	words := []string{"reprise", n.Verb}
	for _, word := range append([]string{run}, n.Arguments...) {
		words = append(words, display.QuoteShellWord(word))
	}
	return strings.Join(words, " ")
}

// addCoverageWarnings names the scripts of an explanation and their gaps. It also says what could not be seen or was
// not searched, if that can change the explanation.
func (s *search) addCoverageWarnings(ctx context.Context, explanation *Explanation) {
	s.addScripts(ctx, explanation)
	if len(s.ClockSkews) > 0 {
		explanation.Caveats = append(explanation.Caveats,
			"The clocks of the hosts differed. All times are by that of "+display.Escape(s.Processes[0].Script.Host)+".")
	}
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
		addCaveat("Only %d of %d processes were read, those that keys, edges or peers connect to the failure; history --key reads all.",
			s.ReadCount, len(s.Processes))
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
			addCaveat("%d%% of the traffic with %s was not decoded (%s), so conflicts in it may be missed. "+
				"Its clients include %s.",
				(100*statistics.UndecodedSize-1)/(statistics.UndecodedSize+statistics.DecodedSize)+1, display.Escape(component.Name),
				reason, s.listScriptNames(component.Processes))
		}
	}
	if index := slices.IndexFunc(s.Traces, func(source *graph.Trace) bool { return source.ThreadCount > 0 }); index >= 0 &&
		(explanation.Cause == nil || explanation.Cause.Confidence == finding.Unconfirmed) {
		addCaveat("%s created %s. Accesses to memory are not recorded, so a data race between its threads cannot be seen.",
			s.GetProcessName(s.Traces[index].ID.Process), display.FormatCount(s.Traces[index].ThreadCount, "thread", "threads"))
	}
	if waited := s.UnclearWait; waited != nil && (explanation.Cause == nil || explanation.Cause.Confidence == finding.Unconfirmed) {
		addCaveat("%s %s. The recording does not show whether it expected anything.", s.GetProcessName(waited.Process),
			s.DescribeWait(waited))
	}
	if s.TrialProblem != "" {
		addCaveat("An experiment could not run: %s.", s.TrialProblem)
	}
	if !explanation.involvesOtherActor() || explanation.Cause.Confidence == finding.Unconfirmed {
		s.addNextSteps(ctx, explanation)
	}
}

// addNextSteps describes the last request of the failing script, and suggests commands with which to investigate.
func (s *search) addNextSteps(ctx context.Context, explanation *Explanation) {
	name := s.Processes[s.Failure.ID.Process].Name
	if last := s.findLastRequest(); last != nil {
		if read := graph.FindLast(last.Operations, func(own *graph.Operation) bool {
			return own.IsRead() && own.Extent != protocol.ExtentDescendants && !own.IsOnLock()
		}); read != nil && !read.IsOpaque && explanation.Cause == nil {
			if before, _ := s.ListNeighbors(read); !slices.ContainsFunc(before, (*graph.Operation).IsWrite) {
				explanation.unwrittenRead = read
				explanation.Caveats = append(explanation.Caveats, s.describeLastWrite(read, nil))
			}
		}
		if explanation.Cause == nil && !last.IsFile && !last.HasIndependentKeys() {
			statements := s.DescribeOtherClients(last)
			if len(statements) == 0 && last.IsOpaque {
				statements, _ = s.DescribePredecessors(ctx, s.Failure.GetOrigin().ID)
			}
			if len(statements) > 0 {
				explanation.Caveats = append(explanation.Caveats, fmt.Sprintf("The last reply to %s came from %s. %s",
					display.Escape(name), display.Escape(last.Channel), joinStatements(statements)))
			}
		}
		if !last.IsFile {
			explanation.NextSteps = append(explanation.NextSteps,
				NextStep{"See who else used the peer", "history", []string{"--peer", last.Channel}})
		}
	}
	explanation.NextSteps = append(explanation.NextSteps,
		NextStep{"See the script's failed calls", "dump", []string{"-p", name, "--errors"}})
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

// hasHaltingGap reports whether a process has a gap that a replay does not pass.
func (s *search) hasHaltingGap(ctx context.Context, processIndex int) (isHalting bool) {
	var lastAccess uint64
	for _, gap := range s.Processes[processIndex].Gaps {
		if s.Failure.IsChosen && processIndex == s.Failure.ID.Process && gap.FirstAccess > s.Failure.Access {
			continue // the replay stops before it
		} else if gap.Kind == event.GapUnsupportedCall {
			lastAccess = max(lastAccess, gap.FirstAccess)
		} else if gap.Kind != event.GapConcurrentThreads {
			return true
		}
	}
	if lastAccess > 0 {
		s.KeepReadError(s.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
			isHalting = record.Gap != nil && !event.IsGapApproximated(record.Event)
			return !isHalting && record.AccessNumber <= lastAccess, nil
		}))
	}
	return isHalting
}

func (s *search) isAncestorOrSelf(ancestorIndex, processIndex int) bool {
	for processIndex > ancestorIndex { // parents precede their children
		processIndex = s.Processes[processIndex].Parent
	}
	return processIndex == ancestorIndex
}

// addScripts names the scripts to replay and the gaps that are relevant. A script that halts at a gap is
// left to its stand-in, since the failing one might wait for it.
func (s *search) addScripts(ctx context.Context, explanation *Explanation) {
	const maxGapCount = 3
	failing := s.GetScriptIndex(explanation.Failure.ID.Process)
	isInvolved, isHalted := map[int]bool{failing: true}, map[int]bool{}
	for _, step := range explanation.Steps {
		if !strings.HasPrefix(step.Note, laterWriteNote) { // it only passed the result on, and the recording has that
			isInvolved[s.GetScriptIndex(step.ID.Process)] = true
		}
	}
	listedCount, unlistedCount := 0, 0
	for index := range s.Processes {
		script := s.GetScriptIndex(index)
		// The recording answers for a child, which suffices unless the failure is in that child or a descendant.
		isNeeded := index == script || s.isAncestorOrSelf(index, explanation.Failure.ID.Process)
		isHalted[script] = isHalted[script] || isInvolved[script] && isNeeded && s.hasHaltingGap(ctx, index)
		for _, gap := range s.Processes[index].Gaps {
			if gap.IsPreemption() { // it hides no call
				continue
			}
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
