package attempt

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"sync"

	"reprise/internal/analysis/protocol"
	"reprise/internal/check/search"
)

var (
	// getCommandURLPattern matches a URL whose GET may not be safe, as in many appliances. A match only adds conflicts.
	getCommandURLPattern = sync.OnceValue(func() *regexp.Regexp {
		const verbs = `lock|unlock|acquire|release|alloc|allocate|next|set|add|claim|reserve|` +
			`incr|increment|update|delete|remove|create|pop|take`
		return regexp.MustCompile(`(?i)(?:^|[^a-z])(?:` + verbs + `)(?:$|[^a-z])`)
	})
	getPathPattern      = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[A-Z]+ (/[^ ?]*)`) })
	getSeparatorPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`;\s*[\w/-]`) })
	// getSourcePattern matches what names a table that a statement reads.
	getSourcePattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?i)\b(?:from|using|join|table)\b|^\s*(?:update|execute)\b`)
	})
)

func getReach(traits protocol.Traits) search.Reach {
	switch {
	case traits.HasAny(protocol.TraitSQL):
		return search.ReachPeer
	case traits.HasAny(protocol.TraitDataStore):
		return search.ReachKeys
	default:
		return search.ReachAllPeers
	}
}

func newWatchRead(watch protocol.Watch) protocol.Operation {
	return protocol.Operation{Kind: protocol.KindRead, Namespace: bytes.Clone(watch.Namespace), Key: bytes.Clone(watch.Key)}
}

func describeOperations(request *protocol.Request, traits protocol.Traits) (use search.Request) {
	use = search.Request{Reach: getReach(traits), IsUnknown: request.IsOpaque || request.HasUnknownEffects}
	for _, operation := range slices.Concat(request.Operations, request.PossibleOperations) {
		if use.Reach == search.ReachPeer && operation.IsIndirect && operation.Extent == protocol.ExtentComponent {
			use.MayWrite = use.MayWrite || operation.Kind.IsMutation() // the Reach stands for foreign keys and cascades
			continue
		}
		operation.Value.Bytes, operation.Previous.Bytes, operation.Returned = nil, nil, nil
		use.Operations = append(use.Operations, operation.Clone())
		use.MayWrite = use.MayWrite || operation.Kind.IsMutation() || operation.AbortsWatchers
		use.IsUnknown = use.IsUnknown || traits.HasAny(protocol.TraitResourcePaths) && getCommandURLPattern().Match(operation.Key)
	}
	if match := getPathPattern().FindSubmatch(request.Send.Bytes); match != nil && traits.HasAny(protocol.TraitResourcePaths) {
		use.Path = strings.TrimSuffix(string(match[1]), "/") + "/"
	}
	for _, watch := range request.Watches {
		use.Operations = append(use.Operations, newWatchRead(watch))
	}
	return use
}

// DescribeRequest returns what a request may have used. usesState is false if it concerns only its own session.
func DescribeRequest(request *protocol.Request, traits protocol.Traits) (use search.Request, usesState bool) {
	const sessionActions = protocol.ActionLogin | protocol.ActionSession | protocol.ActionLogout | protocol.ActionBegin
	const endActions = protocol.ActionCommit | protocol.ActionRollback
	use = describeOperations(request, traits)
	hasOperations := len(request.Watches) > 0 ||
		slices.ContainsFunc(
			request.Operations,
			func(operation protocol.Operation) bool { return !operation.IsLogin && !operation.IsStateRead() },
		)
	takesSnapshot := request.Transaction.TakesSnapshot || request.Transaction.MayTakeSnapshot
	switch {
	case request.IsNotification:
		return use, hasOperations
	case use.IsUnknown, hasOperations:
	case request.Role == protocol.RoleQueued, request.Action != 0 && request.Action&^sessionActions == 0 && !takesSnapshot:
		return search.Request{}, false
	case request.Action.IsReadOnly(),
		request.Action != 0 && request.Action&^(sessionActions|endActions) == 0,
		request.Outcome == protocol.OutcomeFailed:
		use.Reach = max(use.Reach, search.ReachPeer)
		return use, true
	default:
		use.IsUnknown = true
	}
	// The writes of a transaction are operations of its commit, but its statements already lock rows and draw IDs.
	writesLater := request.Transaction.ID != 0 && request.Action.HasAny(protocol.ActionsThatWrite&^protocol.ActionCommit)
	use.MayWrite = use.MayWrite || use.IsUnknown || writesLater
	use.OnlyInserts = use.Reach == search.ReachPeer && request.Action == protocol.ActionInsert && request.Transaction.ID == 0 &&
		!use.IsUnknown && request.Outcome == protocol.OutcomeAcknowledged &&
		!getSeparatorPattern().MatchString(request.Summarize(request).Sent)
	return use, true
}

// noteTransaction takes a decoded request, whose use has been added to the steps at indexes. The writes of a transaction are
// operations of its commit, so its statements have unknown effects until then.
func (e *execution) noteTransaction(state *streamState, request *protocol.Request, use search.Request, indexes []int) {
	const rowActions = protocol.ActionInsert | protocol.ActionUpdate | protocol.ActionDelete
	if use.Reach != search.ReachPeer {
		return
	}
	switch transaction := request.Transaction; {
	case transaction.IsCommitted && !use.IsUnknown:
		for _, completeUse := range state.uncommittedUses {
			completeUse(use.Operations)
		}
		state.uncommittedUses = nil
	case transaction.IsCommitted, transaction.IsAborted, request.Action.HasAny(protocol.ActionRollback):
		state.uncommittedUses = nil
	case transaction.ID != 0 && use.IsUnknown && !request.IsOpaque && !request.HasUnknownEffects && request.Action.HasAny(rowActions):
		for _, index := range indexes {
			position := len(e.result.Steps[index].Footprint.Requests) - 1
			state.uncommittedUses = append(state.uncommittedUses, func(writes []protocol.Operation) {
				statement := &e.result.Steps[index].Footprint.Requests[position]
				statement.Operations, statement.IsUnknown = slices.Concat(statement.Operations, writes), len(writes) == 0
			})
		}
	}
}

// isDataChange excludes what an unsuccessful attempt to get a lock may do.
func isDataChange(operation *protocol.Operation) bool {
	lockKinds := []protocol.Kind{protocol.KindLock, protocol.KindUnlock, protocol.KindDelete, protocol.KindExpire}
	isSameValue := operation.Previous.State == protocol.StateKnown && operation.Value.State == protocol.StateKnown &&
		bytes.Equal(operation.Previous.Bytes, operation.Value.Bytes) // as with GETSET
	return operation.Kind.IsMutation() && !operation.IsUncertain && !isSameValue &&
		!slices.Contains(lockKinds, operation.Kind)
}

// classifyStatement reports whether a SQL request may read, write and commit, so that two such can race inside the
// server, and whether it may commit more than once. A query that only draws from a sequence reads no table.
func classifyStatement(request *protocol.Request) (isCompound, hasSeveralCommits bool) {
	const mergeActions = protocol.ActionInsert | protocol.ActionUpdate | protocol.ActionDelete
	transaction, action, text := request.Transaction, request.Action, request.Summarize(request).Sent
	isWhole := transaction.ID == 0 || transaction.IsFirst && transaction.IsCommitted
	isUnknown := action == 0 && request.HasUnknownEffects
	if !isWhole || !isUnknown && !action.HasAny(protocol.ActionsThatWrite&^protocol.ActionDefine) {
		return false, false
	}
	hasSeveralCommits = strings.HasPrefix(strings.ToLower(text), "call ") ||
		getSeparatorPattern().MatchString(text) && transaction.ID == 0 && len(request.Operations) > 1
	return isUnknown || action.HasAny(protocol.ActionScript) || action&mergeActions == mergeActions ||
		getSeparatorPattern().MatchString(text) ||
		action.HasAny(protocol.ActionQuery) && getSourcePattern().MatchString(text), hasSeveralCommits
}

// noteAtomicity takes a SQL request of a step that the proxy has not divided.
func (s *streamState) noteAtomicity(step *search.Step, index int, request *protocol.Request) {
	isCompound, hasSeveralCommits := classifyStatement(request)
	if request.Action.HasAny(protocol.ActionsThatWrite | protocol.ActionQuery) {
		isPipelined := s.lastStatementStep == index && (request.Transaction.ID == 0 || request.Transaction.IsFirst)
		hasSeveralCommits, s.lastStatementStep = hasSeveralCommits || isPipelined, index
	}
	step.IsCompound = step.IsCompound || isCompound || hasSeveralCommits
	step.HasSeveralCommits = step.HasSeveralCommits || hasSeveralCommits
}

// completeFootprints runs at the end of an attempt.
func (e *execution) completeFootprints() {
	for index, stream := range e.undecoded {
		footprint := &e.result.Steps[index].Footprint
		footprint.Requests = append(
			footprint.Requests,
			search.Request{Peer: stream.Route.Peer, Reach: search.ReachAllPeers, MayWrite: true, IsUnknown: true},
		)
	}
	e.completeFileFootprints()
	for index := range e.result.Steps {
		step := &e.result.Steps[index]
		resourceCount := len(step.Footprint.Resources) - int(step.Footprint.Resources[wallClockResource]&search.ModeRead)
		step.IsIdle = step.Kind == search.KindTimer && resourceCount <= 1 && len(step.Footprint.Requests) == 0
	}
}

// isSingleSetting reports whether the decoded commands of a device use at most one setting, besides creating its section.
func isSingleSetting(request *protocol.Request) bool {
	settings := map[string]bool{}
	for index := range request.Operations {
		if operation := &request.Operations[index]; len(operation.Field) > 0 || operation.Value.State != protocol.StateExists {
			settings[operation.FormatTarget()] = true
		}
	}
	return !request.IsOpaque && !request.HasUnknownEffects && len(settings) <= 1
}
