package scenario

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
	"reprise/internal/check/attempt"
	"reprise/internal/check/proxy"
	"reprise/internal/check/search"
	"reprise/internal/model/access"
)

// recordedRequest is a request to a peer that has a scratch service.
type recordedRequest struct {
	search.Request
	script, route int
	time          time.Time
	connection    *traffic.Connection
	sent          []byte
	// observed has the operations with their values.
	observed    []protocol.Operation
	action      protocol.Action
	role        protocol.Role
	transaction protocol.Transaction
	usesState   bool
	// isLost says that the client did not learn the outcome, and gatewayReply is what it got instead.
	isLost, hasReply, isGreeting, isBlocking bool
	gatewayReply                             []byte
}

// listRequests returns the requests of a process in the order of each connection.
func (b *builder) listRequests(ctx context.Context, process, script int) (requests []*recordedRequest, err error) {
	clock := access.NewClock(b.analyzer.Log, b.analyzer.Processes[process].Script)
	err = b.analyzer.Index.GetResolver().ReadRequests(ctx, process, traffic.Handler{OnRequest: func(request *traffic.Request) {
		route, isRouted := b.routeIndexes[request.Connection.Channel.ID]
		if !isRouted {
			b.addHostEntries(request)
			return
		}
		added := &recordedRequest{
			script: script, route: route, time: clock.GetWallTime(request.Send.Last.Time), connection: request.Connection,
			sent: bytes.Clone(request.Send.Bytes), action: request.Action, role: request.Role, transaction: request.Transaction,
			isBlocking: request.IsBlocking, hasReply: request.Reply.IsPresent(),
			isGreeting: !request.Send.IsPresent() && request.Reply.Start == 0,
		}
		if request.FormatStandalone != nil {
			added.sent, _ = request.FormatStandalone()
		}
		added.Request, added.usesState = attempt.DescribeRequest(request.Request, decode.GetTraits(b.Routes[route].Protocol))
		for index := range request.Operations {
			added.observed = append(added.observed, request.Operations[index].Clone())
		}
		added.isLost = request.MayTakeEffectLater() && added.usesState && !request.IsNotification && request.Role != protocol.RoleDisconnect
		if added.isLost && request.ErrorClass != protocol.ErrorNone &&
			decode.GetTraits(b.Routes[route].Protocol).HasAny(protocol.TraitResourcePaths) {
			added.gatewayReply = bytes.Clone(request.Reply.Bytes)
		}
		isSame := func(login []byte) bool { return bytes.Equal(login, added.sent) }
		if added.action.HasAny(protocol.ActionLogin) && request.Outcome != protocol.OutcomeFailed &&
			!slices.ContainsFunc(b.Logins[route], isSame) {
			b.Logins[route] = append(b.Logins[route], added.sent)
		}
		requests = append(requests, added)
	}})
	return requests, err
}

// addHostEntries keeps the addresses in the answer of a name server.
func (b *builder) addHostEntries(request *traffic.Request) {
	for _, operation := range request.Operations {
		if field := string(operation.Field); request.Connection.Channel.IsFile || field != "A" && field != "AAAA" {
			continue
		}
		for word := range strings.SplitSeq(string(operation.Value.Bytes), ", ") {
			entry := word + " " + strings.TrimSuffix(string(operation.Key), ".")
			if _, err := netip.ParseAddr(word); err == nil {
				shortName, _, _ := strings.Cut(string(operation.Key), ".") // the resolver may have appended a search domain
				b.hostEntries = append(
					slices.DeleteFunc(b.hostEntries, func(other string) bool { return other == entry+" "+shortName }),
					entry+" "+shortName,
				)
			}
		}
	}
}

func (b *builder) readRequests(ctx context.Context) error {
	for index, script := range b.recorded {
		for _, process := range script.processes {
			requests, err := b.listRequests(ctx, process, index)
			if err != nil {
				return err
			}
			b.requests = append(b.requests, requests...)
		}
	}
	slices.SortStableFunc(b.requests, func(first, second *recordedRequest) int { return first.time.Compare(second.time) })
	for _, request := range b.requests {
		if len(request.sent) == 0 {
			continue
		}
		hint := search.Hint{Script: request.script, Signature: search.ComputeSignature(request.sent)}
		if symptom, isFault := b.findSymptom(request); isFault {
			request.Peer = b.Routes[request.route].Peer
			b.Faults = append(b.Faults, Fault{
				Script: request.script, Signature: hint.Signature, Request: request.Request, Symptom: symptom,
				IsBlocking: request.isBlocking, hintIndex: len(b.hints), isCommit: request.action.HasAny(protocol.ActionCommit),
			})
		}
		b.hints = append(b.hints, hint)
	}
	return nil
}

// findSymptom takes an unanswered request for a timeout, unless the protocol may have requests without a reply.
func (b *builder) findSymptom(request *recordedRequest) (_ proxy.Symptom, isFault bool) {
	switch ending := request.connection.GetEnding(); {
	case !request.isLost:
		return proxy.Symptom{}, false
	case len(request.gatewayReply) > 0:
		return proxy.Symptom{Reply: request.gatewayReply}, true
	case request.hasReply && ending != decode.EndingTimeout:
		return proxy.Symptom{}, false
	case ending == decode.EndingPeerClose:
		hasReset := b.recorded[request.script].hasReset
		return proxy.Symptom{IsReset: hasReset, IsClose: !hasReset}, true
	default:
		return proxy.Symptom{}, ending == decode.EndingTimeout || !request.IsUnknown || request.connection.IsSSH ||
			b.recorded[request.script].hasAlarm
	}
}
