package explain

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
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

// addBlindSpots names the scripts of an explanation and their gaps. It also says what could not be seen or was not searched, if that can change the explanation.
func (i *investigation) addBlindSpots(explanation *Explanation) {
	i.addScripts(explanation)
	isConfirmed := explanation.Cause != nil && explanation.Cause.Confidence == Confirmed
	if isConfirmed && explanation.finding.isCycle {
		return
	} else if isConfirmed {
		i.searchLimits &^= limitObservations | limitAncestors | limitExperiments
	}
	explanation.Caveats = append(explanation.Caveats, i.listLimitCaveats()...)
	addCaveat := func(format string, arguments ...any) {
		explanation.Caveats = append(explanation.Caveats, fmt.Sprintf(format, arguments...))
	}
	if i.readCount < len(i.Processes) {
		addCaveat("Only %d of %d processes were read, those that edges or peers connect to the failure; history --key reads all.", i.readCount, len(i.Processes))
	}
	// A confirmed wait leaves open who caused it.
	if isConfirmed && explanation.Cause.Kind != Timeout && explanation.Cause.Kind != LockWait {
		return
	}
	if names := i.listUnrecordedPrograms(); len(names) > 0 {
		addCaveat("These programs were not recorded, so their requests and any race among them are hidden: %s.", strings.Join(names, ", "))
	}
	if isConfirmed {
		return
	}
	for _, component := range i.Index.ListComponents() {
		statistics := component.Statistics
		if statistics.UndecodedSize > 0 && slices.ContainsFunc(i.observations, func(observed *request) bool { return observed.channelID == component.ChannelID && observed.isOpaque }) {
			reason := cmp.Or(statistics.FallbackReason, "no decoder knows it")
			addCaveat("%d%% of the traffic with %s was not decoded (%s), so conflicts in it may be missed. %s used that peer.",
				(100*statistics.UndecodedSize-1)/(statistics.UndecodedSize+statistics.DecodedSize)+1, display.Escape(component.Name), reason, i.listScriptNames(component.Processes))
		}
	}
	if index := slices.IndexFunc(i.traces, func(source *trace) bool { return source.threadCount > 0 }); index >= 0 && (explanation.Cause == nil || explanation.Cause.Confidence == Unconfirmed) {
		addCaveat("%s created %s. Accesses to memory are not recorded, so a data race between its threads cannot be seen.",
			i.GetProcessName(i.traces[index].id.Process), display.FormatCount(i.traces[index].threadCount, "thread", "threads"))
	}
	if waited := i.unclearWait; waited != nil && (explanation.Cause == nil || explanation.Cause.Confidence == Unconfirmed) {
		addCaveat("%s %s. The recording does not show whether it expected anything.", i.GetProcessName(waited.process), i.describeWait(waited))
	}
	if i.trialProblem != "" {
		addCaveat("An experiment could not run: %s.", i.trialProblem)
	}
	if explanation.involvesOtherActor() && explanation.Cause.Confidence != Unconfirmed {
		return
	}
	name := i.Processes[i.failure.ID.Process].Name
	if last := i.findLastRequest(); last != nil {
		if read := findLast(last.operations, func(own *operation) bool {
			return own.isRead() && own.Extent != protocol.ExtentDescendants && !own.isOnLock()
		}); read != nil && explanation.Cause == nil {
			if before, _ := i.listNeighbors(read); !slices.ContainsFunc(before, (*operation).isWrite) {
				addCaveat("No write was found of the state of %s that %s read last, so its writer is unknown.", i.formatKey(read), display.Escape(name))
			}
		}
		if explanation.Cause == nil && !last.isFile && !last.hasIndependentKeys() {
			if statements := i.describeOtherClients(last); len(statements) > 0 {
				addCaveat("The last reply to %s came from %s. %s", display.Escape(name), display.Escape(last.channel), joinStatements(statements))
			}
		}
		if !last.isFile {
			explanation.NextSteps = append(explanation.NextSteps, NextStep{"See who else used the peer", "history", []string{"--peer", last.channel}})
		}
	}
	explanation.NextSteps = append(explanation.NextSteps, NextStep{"See the script's failed calls", "dump", []string{"-p", name, "--errors"}})
}

func (e *Explainer) listScriptNames(processIndexes []int) string {
	const maxNameCount = 5
	var names []string
	for _, index := range processIndexes {
		if name := e.GetProcessName(e.GetScriptIndex(index)); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if len(names) > maxNameCount {
		names = append(names[:maxNameCount], display.FormatCount(len(names)-maxNameCount, "other script", "other scripts"))
	}
	return strings.Join(names, ", ")
}

// listUnrecordedPrograms returns texts such as "etcdctl (a/2)", for the failing script first.
func (i *investigation) listUnrecordedPrograms() (names []string) {
	const maxNameCount = 5
	var programs []string
	for _, isOwn := range []bool{true, false} {
		for index, process := range i.Processes {
			if program := path.Base(append(process.Argv[:len(process.Argv):len(process.Argv)], "?")[0]); !process.Recorded && i.isOwn(index) == isOwn && !slices.Contains(programs, program) && len(names) < maxNameCount {
				programs, names = append(programs, program), append(names, fmt.Sprintf("%s (%s)", i.Formatter.FormatText(program), i.GetProcessName(index)))
			}
		}
	}
	return names
}

// addScripts names the scripts to replay and the gaps that are relevant. A script that halts at a gap is
// left to its stand-in, since the failing one might wait for it.
func (i *investigation) addScripts(explanation *Explanation) {
	const maxGapCount = 3
	failing := i.GetScriptIndex(explanation.Failure.ID.Process)
	isInvolved, isHalted := map[int]bool{failing: true}, map[int]bool{}
	for _, step := range explanation.Steps {
		isInvolved[i.GetScriptIndex(step.ID.Process)] = true
	}
	listedCount, unlistedCount := 0, 0
	for index := range i.Processes {
		script := i.GetScriptIndex(index)
		for _, gap := range i.Processes[index].Gaps {
			isHalted[script] = isHalted[script] || gap.Kind != event.GapConcurrentThreads
			if !isInvolved[script] || listedCount == maxGapCount {
				unlistedCount++
				continue
			}
			listedCount++
			explanation.Caveats = append(explanation.Caveats, i.GetProcessName(index)+" has a "+display.FormatGap(gap)+".")
		}
	}
	for script := range isInvolved {
		if script == failing || !isHalted[script] {
			explanation.Scripts = append(explanation.Scripts, i.Processes[script].Name)
		}
	}
	slices.Sort(explanation.Scripts)
	explanation.isHaltedByGap = isHalted[failing]
	if unlistedCount > 0 {
		explanation.Caveats = append(explanation.Caveats, display.FormatCount(unlistedCount, "other gap", "other gaps")+" may hide requests; see dump --errors.")
	}
}
