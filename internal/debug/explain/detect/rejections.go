package detect

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
)

// explainRejection returns the request of another actor that made the peer refuse one, or nil.
func (d *Detector) explainRejection(ctx context.Context, rejected *graph.Operation) *finding.Finding {
	const budgetFactor = 8 // the refusals before a failure are examined latest first
	return d.findRejectionCause(ctx, rejected, budgetFactor*MaxHolderScanCount)
}

// findRejectionCause is explainRejection. It returns nil if the cause may be the holder of a lock, and HolderScanCount has reached
// maxScanCount.
func (d *Detector) findRejectionCause(ctx context.Context, rejected *graph.Operation, maxScanCount int) *finding.Finding {
	if rejected.ViolatesCheckByItself() {
		return nil
	} else if !rejected.IsConflict() {
		return d.findUnstatedConflict(ctx, rejected)
	}
	found := cmp.Or(d.findDuplicateRetry(rejected), d.findLostLock(rejected))
	if found == nil && !rejected.IsOnLock() {
		if found = d.FindCycleOnOneFootprint(ctx, rejected); found != nil && rejected.IsWide() {
			found = d.preferCommonValue(ctx, found, rejected)
		}
	}
	if found == nil && (rejected.Rejection != protocol.RejectionDuplicate && rejected.Rejection != protocol.RejectionSerialization ||
		rejected.KeyColumns == "") {
		if !d.admitHolderSearch(rejected, maxScanCount) {
			return nil
		} else if !d.isPlainCreation(rejected) {
			found = d.findLockWait(rejected.Request)
		}
	}
	if found == nil {
		found = d.findRejectingWrite(ctx, rejected)
	}
	if found != nil {
		found.Subject, found.Alternatives = rejected, []finding.Alternative{{IsSuccess: true, IsExact: true}}
		if found.Kind == finding.LockWait && rejected.Rejection == protocol.RejectionDeadlock {
			found.Kind = finding.Deadlock
			found.AddStatement("The service found a deadlock, and aborted this transaction.")
		}
		found.SetEvidence(finding.UnnamedByPeer, (found.Kind == finding.WriteConflict || found.Kind == finding.CheckThenAct) &&
			(rejected.Rejection == protocol.RejectionConstraint || rejected.IsWide() && !found.IsCycle))
		d.blameBrokenLock(found)
	}
	return found
}

// isPlainCreation reports whether a rejected creation of a key or a file shows no use as a lock: no retry loop, no expiry and no removal.
func (d *Detector) isPlainCreation(rejected *graph.Operation) bool {
	isLockUse := func(other *graph.Operation) bool { return other.Expires || other.IsRelease() }
	operations := d.ListOverlapping(rejected)
	d.HolderScanCount += len(operations)
	return !rejected.IsOnLock() && !rejected.IsRefusedForLock() && slices.ContainsFunc(operations, (*graph.Operation).IsDecodedLock) &&
		!slices.ContainsFunc(operations, isLockUse) && d.NewRequestWait(rejected.Request, rejected.GetEndTime()).AttemptCount == 1
}

// findUnstatedConflict matches an error that gives no reason, if the script had read the refused value and another actor then sent the
// same one.
func (d *Detector) findUnstatedConflict(ctx context.Context, rejected *graph.Operation) *finding.Finding {
	if !rejected.IsHTTP() || !rejected.HasError(protocol.ErrorInvalidRequest, protocol.ErrorInternal) {
		return nil
	}
	found := d.findRejectingWrite(ctx, rejected)
	if found == nil || !found.IsCycle || !slices.ContainsFunc(found.ListRequests(), func(other *graph.Request) bool {
		return !d.IsSameActor(other, rejected.Request) && other.GetFirstWord() == rejected.GetFirstWord() &&
			d.haveCommonValue(rejected.Request, other)
	}) {
		return nil
	}
	found.Subject, found.Alternatives = rejected, []finding.Alternative{{IsSuccess: true, IsExact: true}}
	found.AddEvidence(finding.UnnamedByPeer)
	return found
}

// preferCommonValue replaces the cycle of a wide footprint by one with the write that has the refused value.
func (d *Detector) preferCommonValue(ctx context.Context, cycle *finding.Finding, rejected *graph.Operation) *finding.Finding {
	if found := d.findRejectingWrite(ctx, rejected); found != nil && found.IsCycle {
		return found
	}
	return cycle
}

// findRejectingWrite picks, among the earlier writes of other actors to the component, the one that shares
// most values with the refused request, or else the last on its footprint.
func (d *Detector) findRejectingWrite(ctx context.Context, rejected *graph.Operation) *finding.Finding {
	write, isVague := d.findLastRivalWrite(rejected)
	values, sharedCount := d.listRareTokens(rejected.Request), 0
	if rejected.Rejection == protocol.RejectionConstraint { // the error names the other table
		values, isVague = append(values, slices.DeleteFunc(graph.ListTokens(rejected.Received), isSQLKeyword)...), true
	}
	if isVague {
		similar, count := d.findWriteOfValues(rejected, values)
		write, sharedCount = cmp.Or(similar, write), count
	}
	if other := d.findWriteOfUnknownRows(rejected); other != nil {
		if link := d.rateConflict(rejected, other, nil); link >= linkProbable && (write == nil || link > d.rateConflict(rejected, write, nil)) &&
			(link == linkEstablished || lacksDefinition(rejected)) {
			write, sharedCount, isVague = other, 0, false
		}
	}
	if write == nil || d.IsSameActor(write.Request, rejected.Request) {
		return nil
	}
	// A value that two requests share need not be the one that the peer refused, unless they share all or the error quotes it.
	check := d.findCheck(rejected, write, values)
	link := d.rateConflict(rejected, write, check)
	if link == linkExcluded {
		return nil
	} else if isVague && (sharedCount == 0 || sharedCount < len(values)) && !hasWrittenValue(rejected.Request, write, values) {
		link = min(link, linkProbable)
	}
	found := d.newWriteConflict(write, rejected, link)
	if check != nil {
		d.addCheck(found, check, write, rejected)
	} else if !d.mayHaveRaced(ctx, write, rejected) {
		found.Kind = finding.KindError
		found.AddStatement("The end of that script, or a message, precedes the request.")
	}
	if sharedCount > 0 && !found.IsCycle {
		found.AddAssumption(finding.Consistent, "The two requests were matched by the values that they share.")
	}
	return found.AddNote(write, "comes first").AddNote(rejected, "is rejected")
}

// findLastRivalWrite returns the last write on the footprint of rejected if another actor made it and it can explain the refusal, or nil.
// isVague means that the footprint does not say which write it was, as with a collection or a command line.
func (d *Detector) findLastRivalWrite(rejected *graph.Operation) (write *graph.Operation, isVague bool) {
	isDuplicate := rejected.Rejection == protocol.RejectionDuplicate
	before, _ := d.SplitAt(d.ListOverlapping(rejected), rejected.Position)
	write = graph.FindLast(before, func(other *graph.Operation) bool {
		// An update of a row by its key shows that the key was in use before.
		isUpdate := other.KeyColumns != "" && other.KeyColumns == rejected.KeyColumns && len(other.Field) > 0 &&
			other.Action&(protocol.ActionInsert|protocol.ActionUpdate) == protocol.ActionUpdate
		return other.IsWrite() && !d.isAbandonedAttempt(other.Request, rejected.Request) &&
			(!isUpdate || !isDuplicate || graph.ContainsWord(string(rejected.Received), string(other.Field)))
	})
	isVague = rejected.IsGuessed || rejected.IsWide() && len(rejected.Constraints) == 0 || rejected.IsHTTP() && rejected.IsInsert()
	if write == nil {
		return nil, isVague
	}
	isSameKey := write.Target == rejected.Target
	isVague = isVague && (!write.IsDecodedLock() || !isSameKey)
	// A key that was deleted or had expired does not explain why it existed.
	isGone := isDuplicate && isSameKey && (write.Kind == protocol.KindDelete || d.HasLostKey(write, rejected.SendTime))
	if isGone || d.hasSeenWrite(rejected, write, before) || isVague && rejected.IsInsert() || d.IsSameActor(write.Request, rejected.Request) {
		return nil, isVague
	}
	return write, isVague
}

// hasSeenWrite reports whether the peer refused rejected because its key had changed, and its actor had read that key after write.
// The change is then a later one. before holds the earlier operations on the footprint.
func (d *Detector) hasSeenWrite(rejected, write *graph.Operation, before []*graph.Operation) bool {
	if rejected.Rejection != protocol.RejectionCondition && rejected.Rejection != protocol.RejectionSerialization {
		return false
	}
	return slices.ContainsFunc(before, func(read *graph.Operation) bool {
		return read.IsRead() && !read.IsRejected() && read.GetStatePosition() > write.Position && read.HasObserved(write) &&
			d.IsSameActor(read.Request, rejected.Request)
	})
}

// findWriteOfValues returns the last decoded change before rejected that has the best link to it and then most of values, and their number.
// It may return nil.
func (d *Detector) findWriteOfValues(rejected *graph.Operation, values []string) (write *graph.Operation, bestCount int) {
	bestLink := linkPossible
	for _, earlier := range slices.Backward(d.Requests[max(rejected.Position-graph.MaxSearchDistance, 0):rejected.Position]) {
		switch {
		case earlier.ChannelID != rejected.ChannelID || earlier.IsOpaque || earlier.IsFailed() || !earlier.HasMutation():
		case d.isAbandonedAttempt(earlier, rejected.Request):
		case d.IsSameActor(earlier, rejected.Request) && !bytes.Equal(earlier.Sent, rejected.Sent):
		case rejected.Rejection == protocol.RejectionConstraint &&
			!slices.ContainsFunc(earlier.Operations, func(own *graph.Operation) bool { return !own.IsOnLock() }):
			// The request for a lock names what it protects, and changes none of that.
		default:
			if count, main := countTokens(earlier, values), graph.GetMainOperation(earlier); count > 0 && (count > bestCount || rejected.IsSQL()) {
				if link := d.rateConflict(rejected, main, nil); link > bestLink || link == bestLink && count > bestCount {
					write, bestCount, bestLink = main, count, link
				}
			}
		}
	}
	return write, bestCount
}

// hasWrittenValue reports whether the reply to subject has one of values that write has too.
func hasWrittenValue(subject *graph.Request, write *graph.Operation, values []string) bool {
	return slices.ContainsFunc(values, func(value string) bool {
		return graph.ContainsWord(string(graph.GetBody(subject.Received)), value) && countTokens(write.Request, []string{value}) > 0
	})
}

func (d *Detector) newWriteConflict(write, rejected *graph.Operation, link conflictLink) *finding.Finding {
	conjunction := linkProbable.getConjunction()
	if write.IsCertainWriteOf(write) {
		conjunction = link.getConjunction()
	}
	found := finding.NewFinding(finding.WriteConflict, write, "%s %s %s first, %s %s's request was rejected: %s.",
		d.GetActorName(write.Request, rejected.Request), graph.DescribeChange(write, write, "changed"),
		d.FormatChange(write), conjunction,
		d.GetActorName(rejected.Request, write.Request), rejected.Summary)
	limitByLink(found, link)
	return found
}

// findCheck returns the read by which the actor of rejected had seen the state before write, or nil.
func (d *Detector) findCheck(rejected, write *graph.Operation, values []string) *graph.Request {
	earlier, _ := d.ListActorRequests(rejected.Request, graph.MaxSpanLength)
	overlapsWrite := func(read *graph.Operation) bool { return graph.MayOverlap(read, write) }
	for _, own := range earlier {
		isRead := !own.HasMutation() && !own.IsFailed() && !own.MayBeImport && own.Position < write.Position
		if isRead && (slices.ContainsFunc(own.Operations, overlapsWrite) || hasWrittenValue(own, write, values)) {
			return own
		}
	}
	return nil
}

// addCheck turns a write conflict into the cycle that began with check.
func (d *Detector) addCheck(found *finding.Finding, check *graph.Request, write, rejected *graph.Operation) {
	found.Kind, found.IsCycle, found.Notes[check] = finding.CheckThenAct, true, "stale read"
	if rejected.IsInsert() && write.Kind != protocol.KindDelete {
		found.Kind = finding.CheckThenInsert
	}
	name, writer := d.GetActorName(rejected.Request, write.Request), d.GetActorName(write.Request, rejected.Request)
	found.SetStatement("%s checked with %s, but %s %s %s before %s acted.", name, check.Text.Sent, writer,
		graph.DescribeChange(write, write, "changed"), d.FormatChange(write), name)
	found.AddStatement("Its request was rejected: %s.", rejected.Summary)
}

// listRareTokens returns the tokens of a request that are values rather than syntax: those that have a digit,
// that its error quotes, or that most recent requests to the component lack.
func (d *Detector) listRareTokens(subject *graph.Request) []string {
	const minTokenSize, sampleSize = 2, 64
	if d.rareTokensRequest == subject {
		return slices.Clip(d.rareTokens)
	}
	var sample []*graph.Request
	for _, earlier := range slices.Backward(d.Requests[:subject.Position]) {
		if len(sample) == sampleSize {
			break
		} else if earlier.ChannelID == subject.ChannelID && !d.IsSameActor(earlier, subject) {
			sample = append(sample, earlier)
		}
	}
	body := graph.GetBody(subject.Sent)
	if subject.IsSQL() {
		body = getSQLIdentifierPattern().ReplaceAll(body, []byte(" "))
	}
	tokens := graph.ListTokens(body)
	if len(tokens) > 0 && !bytes.Contains(subject.Sent, []byte("HTTP/1.")) {
		tokens = tokens[1:] // the verb
	}
	d.rareTokensRequest = subject
	d.rareTokens = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(tokens))), func(token string) bool {
		if len(token) < minTokenSize || bytes.Contains(subject.Sent, []byte(`"`+token+`":`)) || isSQLKeyword(token) {
			return true
		}
		useCount := 0
		for _, earlier := range sample {
			useCount += countTokens(earlier, []string{token})
		}
		return useCount > max(3, len(sample)/2)
	})
	return slices.Clip(d.rareTokens)
}

var getSQLKeywordPattern = graph.CompileLazily(`(?i)^(insert|into|values|update|set|where|delete|from|and|or|null|returning|select)$`)

func isSQLKeyword(token string) bool { return getSQLKeywordPattern().MatchString(token) }

// countTokens counts the tokens that a request sent or wrote.
func countTokens(subject *graph.Request, tokens []string) (count int) {
	text := subject.GetWrittenText()
	for _, token := range tokens {
		if graph.ContainsWord(text, token) {
			count++
		}
	}
	return count
}

func (d *Detector) haveCommonValue(first, second *graph.Request) bool {
	return countTokens(second, d.listRareTokens(first)) > 0
}
