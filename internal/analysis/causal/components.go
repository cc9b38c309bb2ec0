package causal

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/descriptor"
)

// channelUsage sums the connections of one process to one channel.
type channelUsage struct {
	endpoints                     []traffic.Endpoint
	connectionCount, requestCount int64
	statistics                    map[string]decode.Statistics // by protocol
}

func (s *scanner) getUsage(channel *traffic.Channel) *channelUsage {
	if s.usages[channel] == nil {
		if s.usages == nil {
			s.usages = map[*traffic.Channel]*channelUsage{}
		}
		s.usages[channel] = &channelUsage{statistics: map[string]decode.Statistics{}}
	}
	return s.usages[channel]
}

func (s *scanner) addConnection(connection *traffic.Connection) {
	s.closeConnection(connection)
	usage := s.getUsage(connection.Channel)
	if !slices.Contains(usage.endpoints, connection.Endpoint) {
		usage.endpoints = append(usage.endpoints, connection.Endpoint)
	}
	if !connection.IsSecondary {
		usage.connectionCount++
	}
	usage.requestCount += connection.RequestCount
	name := connection.Statistics.Protocol
	usage.statistics[name] = addStatistics(usage.statistics[name], connection.Statistics)
}

func addStatistics(total, added decode.Statistics) decode.Statistics {
	return decode.Statistics{
		Protocol: cmp.Or(total.Protocol, added.Protocol), FallbackReason: cmp.Or(total.FallbackReason, added.FallbackReason),
		DecodedSize: total.DecodedSize + added.DecodedSize, UndecodedSize: total.UndecodedSize + added.UndecodedSize,
		IsEncrypted: total.IsEncrypted || added.IsEncrypted,
	}
}

// addUnrecordedServers notes the endpoints that answered a connection which no recorded process accepted.
// Past the end of a period, the accept may only not have been scanned yet.
func (b *builder) addUnrecordedServers(sides map[descriptor.ID]side, connections []connection) {
	if b.period != nil {
		maps.Copy(b.unrecordedServers, b.period.owner.scan.unrecordedServers)
		b.period.owner.scan.unrecordedServers = b.unrecordedServers
	}
	isPaired := map[*endpoint]bool{}
	for _, paired := range connections {
		isPaired[paired.client.getOpener()] = true
	}
	for _, users := range sides {
		client := users.getOpener()
		if client == nil || client.description.IsAccepted || isPaired[client] || !slices.ContainsFunc(users, func(user *endpoint) bool { return user.lastReceiveTime != 0 }) {
			continue
		}
		if connectTime, _ := b.getClock(client.process).ConvertTime(client.opening.time); b.period == nil || connectTime < b.period.endTime {
			b.unrecordedServers[traffic.NewEndpoint(b.processes[client.process].Script, client.description.Remote, false)] = true
		}
	}
}

// classifyChannels separates hidden components from recorded servers, and lists the former in the metadata.
// The result is true for a channel that a recorded process serves, so that nothing is inferred.
func (b *builder) classifyChannels() map[*traffic.Channel]bool {
	listeners := map[traffic.Endpoint]bool{}
	for processIndex := range b.scans {
		for _, listener := range b.scans[processIndex].listeners {
			listeners[normalizeWildcard(listener)] = true
		}
	}
	type transport struct {
		channel    *traffic.Channel
		isDatagram bool
	}
	classes, isServed := map[*traffic.Channel]bool{}, map[transport]bool{}
	users := map[*traffic.Channel][]int{}
	for processIndex := range b.scans {
		for channel, usage := range b.scans[processIndex].usages {
			for _, target := range usage.endpoints {
				used, wildcard := transport{channel, target.IsDatagram}, newWildcard(target, b.hosts.findHost(b.processes[processIndex].Script, target))
				isServed[used] = isServed[used] || !b.unrecordedServers[target] && (listeners[target] || target.Address.IP.IsValid() && listeners[wildcard])
			}
			classes[channel] = classes[channel] || len(usage.endpoints) > 0
			users[channel] = append(users[channel], processIndex)
		}
	}
	for used, isRecorded := range isServed {
		classes[used.channel] = classes[used.channel] && isRecorded
	}
	for channel, isRecorded := range classes {
		if !isRecorded {
			b.metadata.Components = append(b.metadata.Components, b.summarizeComponent(channel, users[channel]))
		}
	}
	slices.SortFunc(b.metadata.Components, func(first, second Component) int {
		return cmp.Or(cmp.Compare(first.Name, second.Name), cmp.Compare(first.ChannelID, second.ChannelID))
	})
	return classes
}

// newWildcard returns the endpoint that stands for every address of host at the port of target.
func newWildcard(target traffic.Endpoint, host string) traffic.Endpoint {
	address := descriptor.Address{IP: netip.AddrPortFrom(netip.IPv4Unspecified(), target.Address.IP.Port())}
	return traffic.Endpoint{Address: address, Scope: host, IsDatagram: target.IsDatagram}
}

func normalizeWildcard(listener traffic.Endpoint) traffic.Endpoint {
	if listener.Address.IP.Addr().IsUnspecified() {
		return newWildcard(listener, listener.Scope)
	}
	return listener
}

func (b *builder) summarizeComponent(channel *traffic.Channel, users []int) Component {
	component := Component{ChannelID: channel.ID, Name: channel.Name, Processes: users}
	byProtocol := map[string]decode.Statistics{}
	for _, processIndex := range users {
		usage := b.scans[processIndex].usages[channel]
		component.ConnectionCount += usage.connectionCount
		component.RequestCount += usage.requestCount
		for _, target := range usage.endpoints {
			component.Addresses = append(component.Addresses, target.Address.String())
		}
		for name, statistics := range usage.statistics {
			byProtocol[name] = addStatistics(byProtocol[name], statistics)
		}
	}
	slices.Sort(component.Addresses)
	component.Addresses = slices.Compact(component.Addresses)
	for _, statistics := range slices.SortedFunc(maps.Values(byProtocol), func(first, second decode.Statistics) int {
		return cmp.Or(cmp.Compare(second.DecodedSize, first.DecodedSize), cmp.Compare(first.Protocol, second.Protocol))
	}) {
		component.Statistics = addStatistics(component.Statistics, statistics)
	}
	return component
}
