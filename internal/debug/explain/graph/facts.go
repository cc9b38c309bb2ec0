package graph

import (
	"bytes"
	"slices"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/device"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
	"reprise/internal/replay/counterfactual/reply"
)

// These tests read what the decoders state about a request. None reads its display text.

// findProtocolName returns the name of the decoder of a request's component, or "".
func (r *Reader) findProtocolName(subject *Request) string {
	r.protocolNamesOnce.Do(func() {
		r.protocolNames = map[uint64]string{}
		for _, component := range r.Index.ListComponents() {
			r.protocolNames[component.ChannelID] = component.Statistics.Protocol
		}
	})
	name, isHidden := r.protocolNames[subject.ChannelID]
	if !isHidden && bytes.HasPrefix(subject.Received, []byte("HTTP/")) { // a recorded server
		return decode.DetectProtocol(subject.Sent).Name
	}
	return name
}

// IsSQL reports whether the peer is an SQL server.
func (r *Request) IsSQL() bool { return r.Traits.HasAny(protocol.TraitSQL) }

// IsHTTP reports whether the keys of the peer are URLs.
func (r *Request) IsHTTP() bool { return r.Traits.HasAny(protocol.TraitResourcePaths) }

// IsDatabaseRequest reports whether the peer is a data store with sessions, which answers each request completely or not at all.
func (r *Request) IsDatabaseRequest() bool {
	return r.Traits.HasAny(protocol.TraitDataStore) && r.Traits.HasAny(protocol.TraitSessions)
}

// HasIndependentKeys reports whether a write to the peer changes only the replies about its own footprint.
func (r *Request) HasIndependentKeys() bool {
	return !r.IsOpaque && r.Traits.HasAny(protocol.TraitDataStore)
}

// IsQuery reports whether a successful reply has data, which a trial can only guess.
func (r *Request) IsQuery() bool {
	switch {
	case r.Action == 0:
		return r.IsOpaque && len(r.Operations) > 0 && !r.HasMutation()
	case r.Action.HasAny(protocol.ActionInsert | protocol.ActionUpdate), r.IsSQL() && r.Action.HasAny(protocol.ActionDelete):
		return false
	default:
		return r.Action.HasAny(protocol.ActionQuery|protocol.ActionStatus) ||
			r.IsSQL() && r.Action.HasAny(protocol.ActionLock|protocol.ActionScript)
	}
}

// isStateQuery reports whether a request that names no key returned a setting or the status of its peer, as SHOW does.
func (r *Request) isStateQuery() bool {
	return !r.IsOpaque && r.IsQuery() && !slices.ContainsFunc(r.Operations, func(own *Operation) bool { return !own.IsStateRead() })
}

// IsPlainRead reports whether a request neither changes nor locks anything. A function in a SELECT may write, but seldom does.
func (r *Request) IsPlainRead() bool {
	const locks = protocol.ActionLock | protocol.ActionLockRows | protocol.ActionLockTable
	if r.Action.HasAny(protocol.ActionsThatWrite&^protocol.ActionScript | locks) {
		return false
	}
	isLockUse := func(own *Operation) bool { return own.IsOnLock() || own.Rejection != protocol.RejectionNone }
	return r.IsSQL() && r.IsQuery() || !r.IsBlocking && !r.HasMutation() && !slices.ContainsFunc(r.Operations, isLockUse)
}

// isCreation reports whether a request adds a row, an element or a resource. An HTTP POST has no Action unless it succeeded.
func (r *Request) isCreation() bool {
	const changes = protocol.ActionInsert | protocol.ActionUpdate | protocol.ActionDelete
	switch {
	case r.IsFile:
		return r.Call.GetEffects().Paths[0] == event.FileCreate
	case r.IsSQL():
		return r.Action.HasAny(protocol.ActionInsert)
	default:
		return r.Action&changes == protocol.ActionInsert || r.IsHTTP() && !r.IsOpaque && r.Action == 0
	}
}

// IsAggregate reports whether the reply is a number that the peer computed from the footprint.
func (r *Request) IsAggregate() bool { return r.Action.HasAny(protocol.ActionAggregate) }

// isScript reports whether a request runs a server-side script, whose writes may be conditional.
func (r *Request) isScript() bool { return r.Action.HasAny(protocol.ActionScript) && !r.IsSQL() }

// LocksTable reports whether a statement locks whole tables.
func (r *Request) LocksTable() bool { return r.Action.HasAny(protocol.ActionLockTable) }

// IsSessionSetup reports whether a request only opens a session, which another process of a server may do while it is busy.
func (r *Request) IsSessionSetup() bool { return r.Action.HasAny(protocol.ActionLogin) }

// IsSessionEnd reports whether a request ends its session, and so needs no reply.
func (r *Request) IsSessionEnd() bool { return r.Action == protocol.ActionLogout }

// HasError reports whether the reply is an error of one of classes.
func (r *Request) HasError(classes ...protocol.ErrorClass) bool {
	return slices.Contains(classes, r.errorClass)
}

// IsNotFound reports whether the reply has the HTTP status 404 or 410.
func (r *Request) IsNotFound() bool { return r.IsHTTP() && r.HasError(protocol.ErrorNotFound) }

// IsAccepted reports whether the reply has an HTTP status such as 202, which leaves the outcome unknown but is no error.
func (r *Request) IsAccepted() bool {
	return r.IsHTTP() && r.ReplyAccess != 0 && r.errorClass == protocol.ErrorNone
}

// IsRefusedForLock reports whether the peer or the kernel says that another client has a lock.
func (r *Request) IsRefusedForLock() bool {
	return r.HasError(protocol.ErrorLocked, protocol.ErrorDeadlock) ||
		slices.ContainsFunc(r.Operations, func(own *Operation) bool { return own.Rejection == protocol.RejectionLocked })
}

// HasPathEffect reports whether the call of a request on a file has effect on one of its paths.
func (r *Request) HasPathEffect(effect event.FileEffect) bool {
	return r.IsFile && slices.Contains(r.Call.GetEffects().Paths[:], effect)
}

// IsStatusCall reports whether a request on a file only looks it up or lists it.
func (r *Request) IsStatusCall() bool {
	effect := r.Call.GetEffects().File
	return r.HasPathEffect(event.FileCheck) || r.Call.IsOpen() || effect == event.FileCheck || effect == event.FileList
}

// HasEmptyResult reports whether the reply has no row or element.
func (r *Request) HasEmptyResult() bool {
	isPresent := func(own *Operation) bool { return own.Value.State != protocol.StateAbsent }
	return r.Outcome == protocol.OutcomeAcknowledged && r.Received != nil &&
		(len(r.Operations) > 0 && !slices.ContainsFunc(r.Operations, isPresent) || reply.FindFormat(r.ProtocolName).IsEmpty(r.Received))
}

// IsFailed reports whether the peer answered with an error.
func (r *Request) IsFailed() bool {
	return r.Outcome == protocol.OutcomeFailed || r.Outcome == protocol.OutcomeUnknown && r.ReplyAccess != 0 && !r.IsOpaque &&
		!r.IsAccepted() && (r.errorClass != protocol.ErrorNone || r.ProtocolName != device.Name) || r.IsOpaque && r.hasTextError()
}

// IsConflict reports whether the peer refused a request because of its state, which another actor can have changed.
func (r *Request) IsConflict() bool {
	if r.HasError(protocol.ErrorNotFound, protocol.ErrorDuplicate, protocol.ErrorConflict, protocol.ErrorSerialization,
		protocol.ErrorDeadlock,
		protocol.ErrorLocked, protocol.ErrorForeignKey, protocol.ErrorConstraint, protocol.ErrorExpired) {
		return r.IsRefused() && !r.isScript()
	}
	return !r.IsHTTP() && slices.ContainsFunc(r.Operations, func(own *Operation) bool {
		return own.Rejection != protocol.RejectionNone && own.Rejection != protocol.RejectionConstraint
	})
}

// ViolatesCheckByItself reports whether a constraint refused a statement whose new values do not depend on the stored ones.
func (r *Request) ViolatesCheckByItself() bool {
	return r.IsSQL() && r.HasError(protocol.ErrorConstraint) && !r.Action.HasAny(protocol.ActionRelative|protocol.ActionQuery)
}

// MayBeRefusedAsRepetition reports whether an equal request that had taken effect can explain the refusal of the request.
// A creation makes nothing missing, and a statement that has committed holds no lock.
func (r *Request) MayBeRefusedAsRepetition() bool {
	if r.HasError(protocol.ErrorNotFound, protocol.ErrorForeignKey) {
		return r.Action.HasAny(protocol.ActionDelete)
	}
	return r.IsConflict() && (!r.IsDatabaseRequest() || !r.IsRefusedForLock())
}

// WaitsForMessage reports whether a request is a blocking pop or a watch, which takes long without loading its peer.
func (r *Request) WaitsForMessage() bool {
	return FindSubscription(r) != nil || !r.HasMutation() && len(r.Operations) > 0 && r.HasUsedOwnTimeout() &&
		!r.Operations[0].IsOnLock() || r.IsBlocking && slices.ContainsFunc(r.Operations, func(own *Operation) bool {
		return own.Kind == protocol.KindPop ||
			!own.IsOnLock() && own.IsRead() && own.Value.State == protocol.StateAbsent && own.KeyColumns == ""
	})
}

// HasUsedOwnTimeout reports whether a decoded request that waits in its peer, such as a blocking pop, ended without a value.
func (r *Request) HasUsedOwnTimeout() bool {
	return r.IsBlocking && !r.IsSQL() && !r.HasMutation() && r.ReplyTime.Sub(r.SendTime) > inspect.MaxLoopWork && r.HasEmptyResult()
}

// IsRefused is IsFailed, and also true for a condition that did not hold.
func (r *Request) IsRefused() bool {
	if r.operationsByKey != nil {
		return r.IsFailed() || r.hasRejected
	}
	return r.IsFailed() || slices.ContainsFunc(r.Operations, (*Operation).IsRejected)
}

// MayHaveWritten is HasMutation, and also true for a request whose meaning is unknown.
func (r *Request) MayHaveWritten() bool {
	return r.HasMutation() || r.IsOpaque && len(r.Operations) == 0
}
