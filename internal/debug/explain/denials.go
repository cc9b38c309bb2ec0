package explain

import (
	"context"
	"fmt"
	"slices"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
)

// correctDenials replaces each sentence of own which says that no write was found, if another run has one. own is an
// explanation within the script's run.
func (s *search) correctDenials(own *Explanation) {
	if own.finding != nil && s.correctStatements(own.finding) {
		own.Cause = s.renderFinding(own.finding)
	}
	for index, found := range own.suspects {
		if s.correctStatements(found) {
			own.Suspects[index] = s.renderSuspect(found)
		}
	}
	if read := own.unwrittenRead; read != nil {
		index := slices.Index(own.Caveats, s.describeLastWrite(read, nil))
		own.Caveats[index] = s.describeLastWrite(read, s.findWriteInOtherRuns(read))
	}
}

func (s *search) correctStatements(found *finding.Finding) (isChanged bool) {
	found.Statements = slices.Clone(found.Statements)
	for index, statement := range found.Statements {
		if write := s.findWriteInOtherRuns(statement.GetUnwrittenRead()); write != nil {
			found.Statements[index], isChanged = finding.NewStatement(
				"The last write that was found before it is %s: %s.",
				s.others.subject.FormatAccess(write.ID.Process, write.Access), write.Text.Sent), true
		}
	}
	return isChanged
}

// findWriteInOtherRuns returns the last write before read in the combination with other runs, or nil. read is an
// operation of the script's own run, or nil.
func (s *search) findWriteInOtherRuns(read *graph.Operation) *graph.Operation {
	combined := s.others.subject
	if read == nil || combined == nil {
		return nil
	}
	same := s.findInOtherRuns(read)
	if same == nil {
		return nil
	}
	before, _ := combined.ListNeighbors(same)
	return graph.FindLast(before, (*graph.Operation).IsWrite)
}

// findInOtherRuns returns read as the combination with other runs has it, or nil. It requires that combination.
func (s *search) findInOtherRuns(read *graph.Operation) *graph.Operation {
	requests := s.others.subject.Requests
	index := slices.IndexFunc(requests, func(other *graph.Request) bool { return other.ID == read.ID })
	if index < 0 {
		return nil
	}
	return graph.FindLast(requests[index].Operations, func(own *graph.Operation) bool {
		return own.Target == read.Target && own.Kind == read.Kind
	})
}

// removeKnownWriters returns own without its findings of an unknown writer whose value another run has written.
func (s *search) removeKnownWriters(ctx context.Context, own *Explanation) (_ *Explanation, err error) {
	hasWriter := func(found *finding.Finding) bool {
		if found == nil || found.Kind != finding.ExternalWrite {
			return false
		}
		write := s.findWriteInOtherRuns(found.Subject)
		return write != nil && write.ID.Process >= len(s.Processes) &&
			s.findInOtherRuns(found.Subject).HasObserved(write)
	}
	if hasWriter(own.finding) {
		known := own
		if own, err = s.renderFindings(ctx, nil); err != nil {
			return nil, err
		}
		own.Suspects, own.suspects, own.hasTimedOut = known.Suspects, known.suspects, known.hasTimedOut
	}
	for index, found := range slices.Backward(own.suspects) {
		if hasWriter(found) {
			own.suspects = slices.Delete(own.suspects, index, index+1)
			own.Suspects = slices.Delete(own.Suspects, index, index+1)
		}
	}
	return own, nil
}

// describeLastWrite returns the caveat on the script's last read. write is a result of findWriteInOtherRuns, or nil.
func (s *search) describeLastWrite(read, write *graph.Operation) string {
	name := display.Escape(s.Processes[s.Failure.ID.Process].Name)
	if write == nil {
		return fmt.Sprintf("No write was found of the state of %s that %s read last, so its writer is unknown.",
			s.FormatKey(read), name)
	}
	return fmt.Sprintf("%s read %s last. The last write that was found before that is %s: %s.", name, s.FormatKey(read),
		s.others.subject.FormatAccess(write.ID.Process, write.Access), write.Text.Sent)
}
