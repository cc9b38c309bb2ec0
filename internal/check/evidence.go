package check

import (
	"fmt"
	"slices"
	"strings"

	"reprise/internal/check/attempt"
	"reprise/internal/check/search"
)

// An edit also passes if its scripts never get to the race, as when a file tells them that the work is done. So
// `fixed` needs attempts that have read the edit, met the fault, and done the work of the attempt that failed.

// evidence is what the attempts of one version have done.
type evidence struct {
	// readPaths are those of attempt.Spec.WatchedPaths.
	readPaths []string
	// writes has one for each target, and filledResources the files that got content.
	writes          []search.Write
	filledResources []string
	// faultedScripts are those that have lost a reply.
	faultedScripts []int
}

func appendNew[Value comparable](known []Value, added ...Value) []Value {
	for _, value := range added {
		if !slices.Contains(known, value) {
			known = append(known, value)
		}
	}
	return known
}

// removeOtherResources keeps the writes to services and to the content or names of files.
func removeOtherResources(writes []search.Write) []search.Write {
	return slices.DeleteFunc(writes, func(write search.Write) bool {
		return write.Resource != "" && attempt.FindWrittenPath(write.Resource) == ""
	})
}

// findLostReply returns nil unless a step has that fault.
func (o *outcome) findLostReply() *search.Step {
	if index := search.FindFault(o.Steps); index >= 0 && o.Steps[index].Fault != search.FaultExpiry {
		return &o.Steps[index]
	}
	return nil
}

func (e *evidence) addAttempt(executed *outcome) {
	e.readPaths = appendNew(e.readPaths, executed.ReadPaths...)
	e.filledResources = appendNew(e.filledResources, executed.FilledResources...)
	for _, write := range removeOtherResources(search.ListWrites(executed.Steps)) {
		isSame := func(known search.Write) bool { return known.Resource == write.Resource && known.Text == write.Text }
		if !slices.ContainsFunc(e.writes, isSame) {
			e.writes = append(e.writes, write)
		}
	}
	if faulted := executed.findLostReply(); faulted != nil {
		e.faultedScripts = appendNew(e.faultedScripts, faulted.Script)
	}
}

func (e *evidence) hasWritten(write search.Write) bool {
	return slices.ContainsFunc(e.writes, write.HasSameTarget)
}

// isData reports whether a write is more than the creation of an empty file, such as a lock.
func (e *evidence) isData(write search.Write) bool {
	return write.Resource == "" || slices.Contains(e.filledResources, write.Resource)
}

// hasReplacedWrites reports whether the scripts do their work without the racing writes of failed: at a new target,
// or without a temporary file.
func (e *evidence) hasReplacedWrites(failed *evidence, racing []search.Write) bool {
	isNew := func(write search.Write) bool { return e.isData(write) && !failed.hasWritten(write) }
	isKept := func(write search.Write) bool { return e.isData(write) && failed.hasWritten(write) }
	isRequest := func(write search.Write) bool { return write.Resource == "" }
	isDropped := func(write search.Write) bool { return isRequest(write) && !e.hasWritten(write) }
	return slices.ContainsFunc(e.writes, isNew) ||
		slices.ContainsFunc(e.writes, isKept) && !slices.ContainsFunc(racing, isRequest) &&
			!slices.ContainsFunc(failed.writes, isDropped)
}

// describeSkippedWrite returns a doubt if the edited scripts did not reach the racing writes of failure. After the
// same initial state one of those suffices. If they read dataPaths, which may hold another state, all are needed.
func (e *evidence) describeSkippedWrite(failure *outcome, dataPaths []string) string {
	var failed evidence
	failed.addAttempt(failure)
	racing := removeOtherResources(search.ListRacingWrites(failure.Steps))
	skipped := slices.DeleteFunc(slices.Clone(racing), e.hasWritten)
	if len(skipped) == 0 || len(dataPaths) == 0 && (len(skipped) < len(racing) || e.hasReplacedWrites(&failed, racing)) {
		return ""
	}
	texts := make([]string, len(skipped))
	for index, write := range skipped {
		texts[index] = write.Text + attempt.FindWrittenPath(write.Resource)
	}
	doubt := "the edited scripts did not reach a racing write of the failing order (" + slices.Min(texts) + ")"
	if len(dataPaths) > 0 {
		doubt += ", and may have started from another state in " + strings.Join(dataPaths, ", ")
	}
	return doubt
}

// listMissingEvidence returns the doubts about a complete search of an edit in which no attempt failed.
func (s *session) listMissingEvidence(result *searchResult, failure *outcome) (doubts []string) {
	edit, wasRead := result.version.Edit, func(path string) bool { return slices.Contains(result.readPaths, path) }
	var dataPaths []string
	for _, path := range edit.ChangedPaths {
		if !wasRead(path) {
			doubts = append(doubts, "no script read the edited "+path)
		}
	}
	for _, path := range edit.RemovedPaths {
		if wasRead(path) {
			doubts = append(doubts, fmt.Sprintf("a script read the recorded %s, which the checkout lacks", path))
		}
	}
	for _, path := range edit.DataPaths {
		if wasRead(path) {
			dataPaths = append(dataPaths, path)
		}
	}
	if faulted := failure.findLostReply(); faulted != nil && !slices.Contains(result.faultedScripts, faulted.Script) {
		doubts = append(doubts, "the edited "+s.scenario.Scripts[faulted.Script].Name+" never met the recorded fault")
	}
	if doubt := result.describeSkippedWrite(failure, dataPaths); doubt != "" {
		doubts = append(doubts, doubt)
	}
	return doubts
}
