package explain

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/recording"
	"reprise/internal/replay/counterfactual"
)

// TrialRunner replays one process with changed inputs.
type TrialRunner interface {
	RunTrial(ctx context.Context, trial *counterfactual.Trial) (*counterfactual.Result, error)
	Close() error
}

// effect is what a change did to the failure. A greater one is stronger evidence of a cause.
type effect uint8

const (
	effectUnknown effect = iota // no trial ran, or the script failed in another way, as it does on any garbled reply
	effectNone                  // it failed in the same way
	effectMessage               // it failed in the same way, and its message had the changed value
	effectAvoided               // it went past the failure, to something that the recording cannot answer
	effectPassed                // it exited with 0
)

// trialOutcome is the result of following one change to the failing process.
type trialOutcome struct {
	effect effect
	// skipped and changed hold the recorded accesses that were not made, or were made with another payload.
	skipped, changed []causal.AccessID
}

// comparison is a trial beside its control.
type comparison struct{ control, result *counterfactual.Result }

// runWithControl returns nil unless the trial without changes ends as the recording does.
func (i *investigation) runWithControl(ctx context.Context, trial counterfactual.Trial) *comparison {
	id := causal.AccessID{Process: trial.Process, Number: trial.StartAccess}
	trial.Respond = i.answerRequest
	control, isKnown := i.controls[id]
	if !isKnown {
		control = i.runTrial(ctx, counterfactual.Trial{Process: trial.Process, StartAccess: trial.StartAccess, Respond: trial.Respond})
		status := unix.WaitStatus(i.Processes[id.Process].WaitStatus)
		isInChain := slices.ContainsFunc(i.failure.chain, func(link *trace) bool { return link.id.Process == id.Process })
		if control != nil && (control.HasExited && control.ExitCode != status.ExitStatus() || isInChain && !control.HasExited) {
			i.trialProblem, control = "a replay without any change did not end as recorded, so none with a change could be trusted", nil
		}
		i.controls[id] = control
	}
	if control == nil {
		return nil
	}
	if result := i.runTrial(ctx, trial); result != nil {
		return &comparison{control, result}
	}
	return nil
}

func (i *investigation) runTrial(ctx context.Context, trial counterfactual.Trial) *counterfactual.Result {
	result, err := i.runner.RunTrial(ctx, &trial)
	if ctx.Err() != nil {
		i.trialProblem = "the time for experiments ran out"
	} else if err != nil {
		i.trialProblem = i.Formatter.FormatText(err.Error())
	}
	return result
}

// listChangedWrites returns the writes that differ from those of the control.
func (c *comparison) listChangedWrites() []counterfactual.Write {
	return slices.DeleteFunc(slices.Clone(c.result.Writes), func(write counterfactual.Write) bool {
		return slices.ContainsFunc(c.control.Writes, func(other counterfactual.Write) bool {
			return slices.Equal(write.Accesses, other.Accesses) && bytes.Equal(write.New, other.New)
		})
	})
}

func (c *comparison) listSkipped() []uint64 {
	return slices.DeleteFunc(slices.Clone(c.result.Skipped), func(number uint64) bool { return slices.Contains(c.control.Skipped, number) })
}

func getLastLine(result *counterfactual.Result) []byte {
	output := bytes.TrimSpace(result.Stderr)
	if len(output) == 0 {
		output = bytes.TrimSpace(result.Stdout)
	}
	return output[bytes.LastIndexByte(output, '\n')+1:]
}

// getEffect compares the ends of a process that failed. injected holds the bytes that the change introduced.
func (c *comparison) getEffect(injected []byte) effect {
	expected, actual := getLastLine(c.control), getLastLine(c.result)
	switch {
	case c.result.HasExited && c.result.ExitCode == 0:
		return effectPassed
	case !c.result.HasExited && len(c.result.Stderr) == 0:
		return effectAvoided
	case !c.result.HasExited || c.result.ExitCode != c.control.ExitCode || !counterfactual.IsSimilar(expected, actual) || c.result.HasForked:
		return effectUnknown
	}
	for _, token := range listTokens(actual) {
		if !containsWord(string(expected), token) && containsWord(string(injected), token) {
			return effectMessage
		}
	}
	return effectNone
}

// followChange runs a process with changes, then each process to which it passes something different, up to the failing one.
func (i *investigation) followChange(ctx context.Context, start causal.AccessID, changes counterfactual.Changes) (outcome trialOutcome) {
	var injected []byte
	for _, change := range changes.Streams {
		injected = append(append(injected, ' '), change.New...)
	}
	for _, change := range changes.Files {
		injected = append(append(injected, ' '), change.Content...)
	}
	pending, isDone := map[int]*counterfactual.Trial{start.Process: {Process: start.Process, StartAccess: start.Number, Changes: changes}}, map[int]bool{}
	for outcome.effect = effectNone; len(pending) > 0; {
		processIndex := slices.MinFunc(slices.Collect(maps.Keys(pending)), i.compareEnds)
		compared := i.runWithControl(ctx, *pending[processIndex])
		if compared == nil {
			return trialOutcome{}
		}
		delete(pending, processIndex)
		isDone[processIndex] = true
		outcome.addAccesses(processIndex, compared)
		isFailed := i.isOwn(processIndex) && i.Processes[processIndex].WaitStatus > 0
		switch effect := compared.getEffect(injected); {
		case processIndex == i.failure.ID.Process && effect != effectNone, isFailed && (effect == effectUnknown || effect == effectAvoided):
			outcome.effect = effect
			return outcome
		case isFailed && effect == effectMessage:
			outcome.effect = effect
		case !compared.result.HasExited && compared.control.HasExited, compared.result.HasForked:
			outcome.effect = effectUnknown
		}
		if err := i.passChanges(processIndex, compared, pending); err != nil {
			return trialOutcome{}
		}
		maps.DeleteFunc(pending, func(index int, _ *counterfactual.Trial) bool { return isDone[index] })
	}
	return outcome
}

func (o *trialOutcome) addAccesses(processIndex int, compared *comparison) {
	for _, number := range compared.listSkipped() {
		o.skipped = append(o.skipped, causal.AccessID{Process: processIndex, Number: number})
	}
	for _, write := range compared.listChangedWrites() {
		for _, number := range write.Accesses {
			o.changed = append(o.changed, causal.AccessID{Process: processIndex, Number: number})
		}
	}
}

// compareEnds puts the failing process last, and the others in the order of their ends.
func (i *investigation) compareEnds(first, second int) int {
	isFailing := func(index int) int { return map[bool]int{true: 1}[index == i.failure.ID.Process] }
	_, firstEnd := i.GetTimeSpan(first)
	_, secondEnd := i.GetTimeSpan(second)
	return cmp.Or(isFailing(first)-isFailing(second), firstEnd.Compare(secondEnd), first-second)
}

// passChanges adds to pending what the ancestors of the failure would have received from a process in a trial.
func (i *investigation) passChanges(sender int, compared *comparison, pending map[int]*counterfactual.Trial) error {
	const maxAccessDistance = 4096
	writes, isStatusChanged := compared.listChangedWrites(), compared.result.HasExited && compared.result.ExitCode != compared.control.ExitCode
	for _, receiver := range i.ancestors {
		if len(writes) == 0 && !isStatusChanged {
			break
		}
		last := recording.GetLastAccess(&i.Processes[receiver.id.Process])
		edges, err := i.listRecentEdges(causal.AccessID{Process: receiver.id.Process, Number: last}, maxAccessDistance, func(edge *causal.Edge) bool { return edge.From.Process == sender })
		if err != nil {
			return err
		}
		getTrial := func(edge causal.Edge) *counterfactual.Trial {
			trial := cmp.Or(pending[edge.To.Process], &counterfactual.Trial{Process: edge.To.Process, StartAccess: edge.To.Number})
			pending[trial.Process], trial.StartAccess = trial, min(trial.StartAccess, edge.To.Number)
			return trial
		}
		slices.Reverse(edges)
		for _, write := range writes {
			if index := slices.IndexFunc(edges, func(edge causal.Edge) bool {
				return edge.Rule == infer.RuleSendReceive && slices.Contains(write.Accesses, edge.From.Number) || edge.Rule == infer.RuleCloseEOF && len(write.Old) == 0 && write.Path == ""
			}); index >= 0 {
				trial := getTrial(edges[index])
				trial.Streams = append(trial.Streams, counterfactual.StreamChange{Access: edges[index].To.Number, Old: write.Old, New: write.New})
			}
		}
		if index := slices.IndexFunc(edges, func(edge causal.Edge) bool { return edge.Rule == infer.RuleExitWait }); index >= 0 && isStatusChanged {
			trial := getTrial(edges[index])
			if trial.WaitStatuses == nil {
				trial.WaitStatuses = map[uint32]int64{}
			}
			trial.WaitStatuses[i.Processes[sender].PID] = int64(compared.result.ExitCode) << 8
		}
	}
	return nil
}
