package infer

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// A spanning operation was in flight when a period ended. Only the period of its reply can order it, and that needs the values
// of its key since its send. This file decides whether those can be trusted although other keys' mutations of that time are gone.

// getEarliestStart returns the Start of an operation, less the error of comparing it with a time of another host.
func (o *Operation) getEarliestStart() int64 {
	if o.ClockError == UnknownError { // which the only host of a run has
		return o.Start
	}
	return o.Start - 2*int64(o.ClockError)
}

// isSpanning reports whether an operation was sent by crossTime, and was incomplete for the period that ended then.
func (p *KeyPreparer) isSpanning(operation *Operation, crossTime int64) bool {
	return operation.getEarliestStart() <= crossTime && operation.End > crossTime+p.MinSpan && !operation.hasFinding(findingSettled)
}

// lowerCrossTime returns math.MinInt64 for a key that was in use at crossTime, so that it keeps its values, unless
// those may show an unseen mutation. Otherwise it returns crossTime.
func lowerCrossTime(operations []Operation, crossTime int64) int64 {
	if !isInUse(operations, crossTime) || !isSelfExplanatory(operations, crossTime) {
		return crossTime
	}
	isEarly := map[Digest]bool{}
	for index := range operations {
		if operation := &operations[index]; operation.IsMutation() && operation.getEarliestStart() <= crossTime {
			isEarly[operation.Installed] = true
		}
	}
	for index := range operations {
		if operation := &operations[index]; operation.Observed.isContent() && isEarly[operation.Observed] {
			operation.setFinding(findingRepeated, true) // an unseen mutation may have installed the value too
		}
	}
	return math.MinInt64
}

// isInUse reports whether an operation of a key was incomplete at crossTime, or the order of its last writes is open.
// Compaction leaves a field several settled writes only if they overlap.
func isInUse(operations []Operation, crossTime int64) bool {
	var writtenFields []uint64
	for index := range operations {
		switch operation := &operations[index]; {
		case !operation.hasFinding(findingSettled):
			if operation.getEarliestStart() <= crossTime {
				return true
			}
		case operation.leavesTrace() && operation.hasPlainValues() && !operation.hasFlag(flagUncertain|flagExpires):
			if slices.Contains(writtenFields, operation.Field) {
				return true
			}
			writtenFields = append(writtenFields, operation.Field)
		}
	}
	return false
}

// isObservedAfter reports whether an operation that started after startTime observed the content that mutation installed.
func isObservedAfter(operations []Operation, mutation *Operation, startTime int64) bool {
	return mutation.Installed.isContent() && slices.ContainsFunc(operations, func(observer Operation) bool {
		return observer.Start > startTime && observer.Field == mutation.Field && observer.Observed == mutation.Installed
	})
}

// sourceFinder looks for the mutation of a key that an operation may have observed.
type sourceFinder struct {
	// mutations are sorted by Start.
	mutations []*Operation
	// remainingWork bounds the mutations that all calls visit.
	remainingWork int
	// slack bounds the error of comparing two times.
	slack int64
}

// findSource also returns the latest Start of a mutation that certainly preceded observer, or math.MinInt64, unless hasSource is true.
func (f *sourceFinder) findSource(observer *Operation) (hasSource bool, overwriteTime int64) {
	overwriteTime = math.MinInt64
	count := sort.Search(len(f.mutations), func(index int) bool { return f.mutations[index].Start > observer.End+f.slack })
	for _, mutation := range slices.Backward(f.mutations[:count]) {
		f.remainingWork--
		switch {
		case mutation == observer || mutation.End+f.slack < overwriteTime:
		case mutation.Field != observer.Field:
			if mutation.Field == 0 || observer.Field == 0 {
				return true, overwriteTime
			}
		case matchDigests(mutation.getState(), observer.Observed):
			return true, overwriteTime
		case mutation.End+f.slack < observer.Start:
			overwriteTime = max(overwriteTime, mutation.Start)
		}
	}
	return false, overwriteTime
}

// isSelfExplanatory reports whether the mutations of a key explain each value that an unseen one up to crossTime could have installed.
func isSelfExplanatory(operations []Operation, crossTime int64) bool {
	const workPerOperation = 256
	finder, initialValues := sourceFinder{remainingWork: workPerOperation * len(operations)}, map[uint64]Digest{}
	for index := range operations {
		finder.slack = max(finder.slack, operations[index].Start-operations[index].getEarliestStart())
		if operations[index].changesValue() {
			finder.mutations = append(finder.mutations, &operations[index])
		}
	}
	slices.SortFunc(finder.mutations, func(first, second *Operation) int { return compareStarts(first, second) })
	for index := range operations {
		observer := &operations[index]
		if !observer.Observed.isDefinite() || observer.isQueued() {
			continue
		}
		if !observer.isRegister() || finder.remainingWork < 0 {
			return false
		}
		switch hasSource, overwriteTime := finder.findSource(observer); {
		case hasSource || overwriteTime > crossTime:
		case overwriteTime != math.MinInt64 || cmp.Or(initialValues[observer.Field], observer.Observed) != observer.Observed:
			return false
		default:
			initialValues[observer.Field] = observer.Observed
		}
	}
	return finder.remainingWork >= 0
}

// DeferEffect takes a spanning operation.
// A plain write loses its End, so that only a read of its value orders it before a later period does.
func (o *Operation) DeferEffect() {
	if o.isBlindWrite() && o.hasPlainValues() && !o.hasFlag(flagBlocking) {
		o.End = NoEnd
	}
}
