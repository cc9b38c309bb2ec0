package kernel

import (
	"bytes"
	"cmp"
	"slices"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// A proxy or an address translation hides which connect an accept belongs to, and may change the offsets. Such sides
// are paired by the start of the first request. Each receive is then guessed to follow the peer's last send before it.

// noteFirstRequest takes a send or a receive that transferred bytes.
func (e *endpoint) noteFirstRequest(made *access.Access) {
	const maxComparedSize = 32
	if e.requestHash != 0 || !e.description.IsSocket() || e.description.IsPair || made.IsSend() == e.description.IsAccepted {
		return
	}
	carrier := made.Exit
	if made.IsSend() {
		carrier = made.Entry
	}
	payload := carrier.Buffers.Find(event.RolePayload)
	line, _, _ := bytes.Cut(payload[:min(len(payload), maxComparedSize)], []byte(" HTTP/")) // a proxy may change the version and the headers
	e.requestHash = max(hashName(string(line)), unknownRequestHash)
}

const unknownRequestHash = 1

// proxiedSide has the sends and receives of a side by time. requestTime and endTime, which are on the
// common clock, are those of the first request and of the receive or close that follows it.
type proxiedSide struct {
	opener               *endpoint
	events               []streamEvent
	requestTime, endTime int64
}

// matchProxiedConnections returns the accepted sides that remain without a client.
func (p *Pass) matchProxiedConnections(worker int, sides map[descriptor.ID]side, connections []connection) (unpaired []side) {
	isPaired := map[descriptor.ID]bool{}
	for _, paired := range connections {
		if paired.isPaired() && !paired.isPipe {
			isPaired[paired.client[0].description.ID], isPaired[paired.server[0].description.ID] = true, true
		}
	}
	servers, clients := map[uint32][]side{}, map[uint32][]side{}
	for _, isServer := range []bool{true, false} {
		for id, users := range sides {
			index := slices.IndexFunc(users, func(user *endpoint) bool { return user.requestHash > unknownRequestHash })
			if index < 0 || users[0].description.IsAccepted != isServer || isPaired[id] || users.getOpener() == nil {
				continue
			}
			if hash := users[index].requestHash; isServer {
				servers[hash] = append(servers[hash], users)
			} else if servers[hash] != nil {
				clients[hash] = append(clients[hash], users)
			}
		}
	}
	for hash := range clients {
		waiting := p.loadProxiedSides(clients[hash], transferSend)
		for _, server := range p.loadProxiedSides(servers[hash], transferReceive) {
			for len(waiting) > 0 && waiting[0].endTime < server.requestTime {
				waiting = waiting[1:] // another server has answered it
			}
			if len(waiting) > 0 && waiting[0].requestTime <= server.requestTime && server.requestTime <= waiting[0].endTime {
				label := p.AddChannelLabel(nameSocketChannel(waiting[0].opener.description.Remote))
				p.matchByTime(worker, waiting[0].events, server.events, label)
				p.matchByTime(worker, server.events, waiting[0].events, label)
				waiting, isPaired[server.opener.description.ID] = waiting[1:], true
			}
		}
	}
	for id, users := range sides {
		if users[0].description.IsAccepted && !isPaired[id] && users.getOpener() != nil {
			unpaired = append(unpaired, users)
		}
	}
	return unpaired
}

// loadProxiedSides sorts by the first transfer of requestKind.
func (p *Pass) loadProxiedSides(sides []side, requestKind transferKind) (loaded []proxiedSide) {
	convertTime := func(made *streamEvent) int64 {
		common, _ := p.getClock(made.process).ConvertTime(made.time)
		return common
	}
	for _, users := range sides {
		events := p.loadEvents(users, func(kind transferKind) bool { return kind <= transferEOF || kind == transferRelease })
		if start := slices.IndexFunc(events, func(made streamEvent) bool { return made.kind == requestKind }); start >= 0 {
			added := proxiedSide{users.getOpener(), events, convertTime(&events[start]), infer.NoEnd}
			if distance := slices.IndexFunc(events[start:], func(made streamEvent) bool { return made.kind != requestKind }); distance > 0 {
				added.endTime = convertTime(&events[start+distance])
			}
			loaded = append(loaded, added)
		}
	}
	slices.SortFunc(loaded, func(first, second proxiedSide) int {
		return cmp.Or(cmp.Compare(first.requestTime, second.requestTime), cmp.Compare(first.opener.process, second.opener.process), cmp.Compare(first.opener.opening.access, second.opener.opening.access))
	})
	return loaded
}

// matchByTime links each receive among receiverEvents to the last send before it among senderEvents.
func (p *Pass) matchByTime(worker int, senderEvents, receiverEvents []streamEvent, label uint64) {
	for _, receive := range receiverEvents {
		var send accessTime
		for ; receive.kind == transferReceive && len(senderEvents) > 0 && p.isEarlier(senderEvents[0].accessTime, receive.accessTime); senderEvents = senderEvents[1:] {
			if senderEvents[0].kind == transferSend {
				send = senderEvents[0].accessTime
			}
		}
		p.addAccessEdge(worker, send, receive.accessTime, infer.Edge{Label: label, Rule: infer.RuleSendReceive, Confidence: infer.Guess})
	}
}
