package line

import (
	"regexp"
	"slices"

	"reprise/internal/analysis/protocol"
)

// classifyRequest sets the operation and the outcome of request. It reports whether a command of the grammar applies.
func (g *compiledGrammar) classifyRequest(request *protocol.Request) (isKnown bool) {
	sent := g.trimMessage(request.Send.Bytes)
	for _, command := range g.commands {
		match := command.request.FindSubmatch(sent)
		if match == nil {
			continue
		}
		if command.kind == 0 {
			request.Action = protocol.ActionSession
			if request.Reply.IsPresent() && isMatch(g.failure, g.trimMessage(request.Reply.Bytes)) {
				request.Outcome, request.ErrorClass = protocol.OutcomeFailed, protocol.ErrorOther
			}
			return true
		}
		operation := protocol.Operation{
			Kind: command.kind, Key: getGroup(command.request, match, "key"), Field: getGroup(command.request, match, "field"),
		}
		if command.kind == protocol.KindWrite {
			operation.Value = getValue(command.request, match)
		} else if command.kind == protocol.KindUnlock || command.kind == protocol.KindLock && g.hasUnlock() {
			operation.Namespace = []byte(protocol.LockNamespace)
		}
		request.Operations = append(request.Operations, operation)
		request.Action = protocol.DeriveAction(request.Operations)
		if request.Reply.IsPresent() {
			g.applyReply(command.reply, request)
		}
		return len(operation.Key) > 0 // an empty key would stand for all keys
	}
	return false
}

// hasUnlock reports whether locks are apart from the values. Otherwise a lock creates a key, and a deletion ends it.
func (g *compiledGrammar) hasUnlock() bool {
	return slices.ContainsFunc(g.commands, func(other compiledCommand) bool { return other.kind == protocol.KindUnlock })
}

func isMatch(pattern *regexp.Regexp, content []byte) bool {
	return pattern != nil && pattern.Match(content)
}

// applyReply changes the one operation of request to what its reply proves.
func (g *compiledGrammar) applyReply(success *regexp.Regexp, request *protocol.Request) {
	reply, operation := g.trimMessage(request.Reply.Bytes), &request.Operations[0]
	isRead := operation.Kind == protocol.KindRead
	read := protocol.Operation{Kind: protocol.KindRead, Namespace: operation.Namespace, Key: operation.Key,
		Field: operation.Field}
	switch match := success.FindSubmatch(reply); {
	case isMatch(g.absent, reply):
		if read.Value = protocol.NewExistence(false); !isRead {
			request.Outcome, request.ErrorClass = protocol.OutcomeFailed, protocol.ErrorNotFound
		}
		*operation = read
	case isMatch(g.failure, reply):
		request.Outcome, request.ErrorClass = protocol.OutcomeFailed, protocol.ErrorOther
		if operation.Kind == protocol.KindLock {
			read.Value, read.Rejection = protocol.NewExistence(true), protocol.RejectionLocked
			request.ErrorClass = protocol.ErrorLocked
		}
		*operation = read
	case match == nil && !isRead:
		request.Outcome, request.IsSettled = protocol.OutcomeUnknown, true
	case match != nil && isRead:
		operation.Value = getValue(success, match)
	}
}
