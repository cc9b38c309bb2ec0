package scenario

import (
	"bytes"
	"slices"

	"reprise/internal/check/proxy"
	"reprise/internal/check/search"
)

// Fault is a request whose reply the recording lacks.
type Fault struct {
	Script    int
	Signature uint64
	Request   search.Request
	Symptom   proxy.Symptom
	// IsBlocking says that the request may have waited for another script, so the race may have caused the fault.
	IsBlocking bool

	hintIndex int
	isCommit  bool
}

func haveSameSymptom(first, second proxy.Symptom) bool {
	firstStatus, _, _ := bytes.Cut(first.Reply, []byte("\n"))
	secondStatus, _, _ := bytes.Cut(second.Reply, []byte("\n"))
	return first.IsReset == second.IsReset && first.IsClose == second.IsClose && bytes.Equal(firstStatus, secondStatus)
}

// FaultGroup is the faults with one symptom, which one search injects.
type FaultGroup []Fault

// GroupFaults returns at least one group, which is empty if the recording has no fault.
func (s *Scenario) GroupFaults() (groups []FaultGroup) {
	for _, fault := range s.Faults {
		isSame := func(group FaultGroup) bool { return haveSameSymptom(group.GetSymptom(), fault.Symptom) }
		if index := slices.IndexFunc(groups, isSame); index >= 0 {
			groups[index] = append(groups[index], fault)
		} else {
			groups = append(groups, FaultGroup{fault})
		}
	}
	if len(groups) == 0 {
		return []FaultGroup{nil}
	}
	return groups
}

// GetSymptom returns a timeout for an empty group.
func (g FaultGroup) GetSymptom() proxy.Symptom {
	if len(g) == 0 {
		return proxy.Symptom{}
	}
	return g[0].Symptom
}

// ListHints returns the recorded order, with the first fault of group.
func (s *Scenario) ListHints(group FaultGroup) []search.Hint {
	hints := slices.Clone(s.hints)
	if len(group) > 0 && !group[0].IsBlocking {
		hints[group[0].hintIndex].Fault = search.FaultApplied
	}
	return hints
}

// SelectSteps returns the requests that correspond to that of the fault. If an edit has changed it, those are the
// reads or the writes of the same target, or else the reads of the same peer, or else all writes of the script.
func (f *Fault) SelectSteps(steps []search.Step) (indexes []int) {
	hasRequest := func(step *search.Step, isSelected func(*search.Request) bool) bool {
		return step.IsPlainRead != f.Request.MayWrite &&
			slices.ContainsFunc(step.Footprint.Requests, func(request search.Request) bool { return isSelected(&request) })
	}
	isSame := func(step *search.Step) bool { return step.Peer == f.Request.Peer && step.Signature == f.Signature }
	for _, isSelected := range []func(*search.Step) bool{
		isSame,
		func(step *search.Step) bool { return hasRequest(step, f.Request.HasSameTarget) },
		func(step *search.Step) bool {
			return !f.Request.MayWrite && step.IsPlainRead && step.Peer == f.Request.Peer
		},
		func(step *search.Step) bool {
			return !f.Request.MayWrite && step.IsPlainRead || step.Footprint.MayWrite()
		},
	} {
		for index := range steps {
			if step := &steps[index]; step.Kind == search.KindRequest && step.Script == f.Script && isSelected(step) {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) > 0 {
			break
		}
	}
	for index := range steps { // the write may now be part of a transaction
		step := &steps[index]
		if step.IsCommit && step.Script == f.Script && f.Request.MayWrite && hasRequest(step, f.Request.HasSameTarget) &&
			!f.isCommit && !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// SelectAddedSteps returns the reads or the writes, as the fault's request was one, that the script did not send in
// the recording. An edit may have moved the effect of that request to one of them.
func (s *Scenario) SelectAddedSteps(fault *Fault, steps []search.Step) (indexes []int) {
	for index := range steps {
		step := &steps[index]
		hasSameKind := fault.Request.MayWrite && step.Footprint.MayWrite() || !fault.Request.MayWrite && step.IsPlainRead
		if step.Kind == search.KindRequest && step.Script == fault.Script && hasSameKind &&
			!slices.Contains(s.hints, search.Hint{Script: step.Script, Signature: step.Signature}) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
