package explain

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/model/event"
	"reprise/internal/replay/counterfactual/reply"
)

// These tests read what the decoders state about a request. None reads its display text.

// findProtocolName returns the name of the decoder of a request's component, or "".
func (e *Explainer) findProtocolName(subject *request) string {
	e.protocolNamesOnce.Do(func() {
		e.protocolNames = map[uint64]string{}
		for _, component := range e.Index.ListComponents() {
			e.protocolNames[component.ChannelID] = component.Statistics.Protocol
		}
	})
	name, isHidden := e.protocolNames[subject.channelID]
	if !isHidden && bytes.HasPrefix(subject.received, []byte("HTTP/")) { // a recorded server
		return decode.DetectProtocol(subject.sent).Name
	}
	return name
}

func (r *request) isSQL() bool  { return r.traits.HasAny(protocol.TraitSQL) }
func (r *request) isHTTP() bool { return r.traits.HasAny(protocol.TraitResourcePaths) }

// isDatabaseRequest reports whether the peer is a data store with sessions, which answers each request completely or not at all.
func (r *request) isDatabaseRequest() bool {
	return r.traits.HasAny(protocol.TraitDataStore) && r.traits.HasAny(protocol.TraitSessions)
}

// hasIndependentKeys reports whether a write to the peer changes only the replies about its own footprint.
func (r *request) hasIndependentKeys() bool {
	return !r.isOpaque && r.traits.HasAny(protocol.TraitDataStore)
}

// isQuery reports whether a successful reply has data, which a trial can only guess.
func (r *request) isQuery() bool {
	switch {
	case r.action == 0:
		return r.isOpaque && len(r.operations) > 0 && !r.hasMutation()
	case r.action.HasAny(protocol.ActionInsert | protocol.ActionUpdate), r.isSQL() && r.action.HasAny(protocol.ActionDelete):
		return false
	default:
		return r.action.HasAny(protocol.ActionQuery|protocol.ActionStatus) || r.isSQL() && r.action.HasAny(protocol.ActionLock|protocol.ActionScript)
	}
}

// isStateQuery reports whether a request that names no key returned a setting or the status of its peer, as SHOW does.
func (r *request) isStateQuery() bool {
	return !r.isOpaque && r.isQuery() && !slices.ContainsFunc(r.operations, func(own *operation) bool { return !own.IsStateRead() })
}

// isPlainRead reports whether a request neither changes nor locks anything. A function in a SELECT may write, but seldom does.
func (r *request) isPlainRead() bool {
	const locks = protocol.ActionLock | protocol.ActionLockRows | protocol.ActionLockTable
	if r.action.HasAny(protocol.ActionsThatWrite&^protocol.ActionScript | locks) {
		return false
	}
	isLockUse := func(own *operation) bool { return own.isOnLock() || own.Rejection != protocol.RejectionNone }
	return r.isSQL() && r.isQuery() || !r.isBlocking && !r.hasMutation() && !slices.ContainsFunc(r.operations, isLockUse)
}

// isCreation reports whether a request adds a row, an element or a resource. An HTTP POST has no Action unless it succeeded.
func (r *request) isCreation() bool {
	const changes = protocol.ActionInsert | protocol.ActionUpdate | protocol.ActionDelete
	switch {
	case r.isFile:
		return r.call.GetEffects().Paths[0] == event.FileCreate
	case r.isSQL():
		return r.action.HasAny(protocol.ActionInsert)
	default:
		return r.action&changes == protocol.ActionInsert || r.isHTTP() && !r.isOpaque && r.action == 0
	}
}

// isAggregate reports whether the reply is a number that the peer computed from the footprint.
func (r *request) isAggregate() bool { return r.action.HasAny(protocol.ActionAggregate) }

// isScript reports whether a request runs a server-side script, whose writes may be conditional.
func (r *request) isScript() bool { return r.action.HasAny(protocol.ActionScript) && !r.isSQL() }

func (r *request) locksTable() bool { return r.action.HasAny(protocol.ActionLockTable) }

// isSessionSetup reports whether a request only opens a session, which another process of a server may do while it is busy.
func (r *request) isSessionSetup() bool { return r.action.HasAny(protocol.ActionLogin) }

// isSessionEnd reports whether a request ends its session, and so needs no reply.
func (r *request) isSessionEnd() bool { return r.action == protocol.ActionLogout }

func (r *request) hasError(classes ...protocol.ErrorClass) bool {
	return slices.Contains(classes, r.errorClass)
}

func (r *request) isNotFound() bool { return r.isHTTP() && r.hasError(protocol.ErrorNotFound) }

// isAccepted reports whether the reply has an HTTP status such as 202, which leaves the outcome unknown but is no error.
func (r *request) isAccepted() bool {
	return r.isHTTP() && r.replyAccess != 0 && r.errorClass == protocol.ErrorNone
}

// isRefusedForLock reports whether the peer or the kernel says that another client has a lock.
func (r *request) isRefusedForLock() bool {
	return r.hasError(protocol.ErrorLocked, protocol.ErrorDeadlock) ||
		slices.ContainsFunc(r.operations, func(own *operation) bool { return own.Rejection == protocol.RejectionLocked })
}

// hasPathEffect reports whether the call of a request on a file has effect on one of its paths.
func (r *request) hasPathEffect(effect event.FileEffect) bool {
	return r.isFile && slices.Contains(r.call.GetEffects().Paths[:], effect)
}

// isStatusCall reports whether a request on a file only looks it up or lists it.
func (r *request) isStatusCall() bool {
	effect := r.call.GetEffects().File
	return r.hasPathEffect(event.FileCheck) || r.call.IsOpen() || effect == event.FileCheck || effect == event.FileList
}

// hasEmptyResult reports whether the reply has no row or element.
func (r *request) hasEmptyResult() bool {
	isPresent := func(own *operation) bool { return own.Value.State != protocol.StateAbsent }
	return r.outcome == protocol.OutcomeAcknowledged && r.received != nil &&
		(len(r.operations) > 0 && !slices.ContainsFunc(r.operations, isPresent) || reply.FindFormat(r.protocolName).IsEmpty(r.received))
}
