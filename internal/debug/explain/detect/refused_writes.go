package detect

import (
	"context"
	"slices"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// findRefusedWrite matches a read that lacks a value which the script's message names, and which another script had
// sent only in a request that the peer refused. It may return nil.
func (d *FailureDetector) findRefusedWrite(ctx context.Context, observed *graph.Request) *finding.Finding {
	read := graph.FindFirst(observed.Operations, func(own *graph.Operation) bool { return len(own.Value.Bytes) > 0 })
	if read == nil || read.IsOpaque {
		return nil
	}
	earlier := d.Requests[max(read.Position-graph.MaxSearchDistance, 0):read.Position]
	for _, attempt := range slices.Backward(earlier) {
		if attempt.ChannelID != read.ChannelID || !attempt.IsRefused() || attempt.IsQuery() ||
			d.IsOwn(attempt.ID.Process) || !attempt.HasTarget(read.Target) || !d.hasMissingValue(attempt, read) {
			continue
		}
		refusal := d.explainFailedReply(ctx, attempt, d.GetScriptName(attempt))
		found := finding.NewCycle(refusal.Kind, read, "%s then read %s without that change.",
			d.GetScriptName(read.Request), d.FormatKey(read))
		found.Statements, found.Notes = slices.Concat(refusal.Statements, found.Statements), refusal.Notes
		found.CopyAssumptions(refusal)
		found.AddEvidence(finding.QuotedInMessage)
		found.Subject = read
		return found.AddNote(read, finding.NoteLacksChange)
	}
	return nil
}

// hasMissingValue reports whether attempt has a part of the value of read, and adds a word that the script's message
// names and that no earlier write has.
func (d *FailureDetector) hasMissingValue(attempt *graph.Request, read *graph.Operation) bool {
	before, _ := d.ListNeighbors(read)
	tokens := slices.DeleteFunc(graph.ListTokens(graph.GetBody(attempt.Sent)), func(token string) bool {
		isFraming := attempt.IsDatabaseRequest() && !graph.ContainsWord(attempt.Text.Sent, token)
		return len(token) < 2 || isFraming || token == attempt.GetFirstWord() || graph.ContainsWord(read.Target, token)
	})
	value := string(read.Value.Bytes)
	if write := graph.FindLast(before, (*graph.Operation).IsWrite); write != nil { // the reply may encode its value
		value += " " + write.GetWrittenText()
	}
	isRead := func(token string) bool { return graph.ContainsWord(value, token) }
	return slices.ContainsFunc(tokens, isRead) && slices.ContainsFunc(tokens, func(token string) bool {
		return graph.ContainsWord(d.Failure.Summary, token) && !isRead(token) &&
			!slices.ContainsFunc(before, func(other *graph.Operation) bool {
				return other.IsWrite() && graph.ContainsWord(other.GetWrittenText(), token)
			})
	})
}
