package build

import (
	"cmp"
	"maps"
	"slices"

	"reprise/internal/analysis/causal/indexfile"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/traffic"
)

// channelUsage sums the connections of one process to one channel.
type channelUsage struct {
	endpoints                     []traffic.Endpoint
	connectionCount, requestCount int64
	statistics                    map[string]decode.Statistics // by protocol
	// isOwn is false if only the retired children of the process have used the channel. retiredUsers are their numbers in the log.
	isOwn        bool
	retiredUsers []uint32
}

func (u *channelUsage) addEndpoint(endpoint traffic.Endpoint) {
	if !slices.Contains(u.endpoints, endpoint) {
		u.endpoints = append(u.endpoints, endpoint)
	}
}

// cloneUsages returns a scan that has only copies of the usages.
func (s *processScan) cloneUsages() *processScan {
	clone := &processScan{usages: map[*traffic.Channel]*channelUsage{}, addressUsages: map[uint64]*addressUsage{}}
	for channel, usage := range s.usages {
		copied := *usage
		copied.endpoints, copied.statistics = slices.Clip(usage.endpoints), maps.Clone(usage.statistics)
		clone.usages[channel] = &copied
	}
	for id, usage := range s.addressUsages {
		clone.addressUsages[id] = new(*usage)
	}
	return clone
}

// addRetiredUsages takes over those of the descendant with that number.
func (s *processScan) addRetiredUsages(retired *processScan, number uint32) {
	for channel, added := range retired.usages {
		usage := s.getUsage(channel)
		for _, endpoint := range added.endpoints {
			usage.addEndpoint(endpoint)
		}
		for name, statistics := range added.statistics {
			usage.statistics[name] = addStatistics(usage.statistics[name], statistics)
		}
		usage.connectionCount, usage.requestCount = usage.connectionCount+added.connectionCount, usage.requestCount+added.requestCount
		usage.retiredUsers = append(usage.retiredUsers, number)
	}
	for id, added := range retired.addressUsages {
		if s.addressUsages == nil {
			s.addressUsages = map[uint64]*addressUsage{}
		}
		s.addressUsages[id] = cmp.Or(s.addressUsages[id], &addressUsage{})
		s.addressUsages[id].addUsage(added)
	}
}

func (s *processScan) getUsage(channel *traffic.Channel) *channelUsage {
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
	usage.addEndpoint(connection.Endpoint)
	usage.isOwn = true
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
		IsEncrypted: total.IsEncrypted || added.IsEncrypted, UnreadableReason: cmp.Or(total.UnreadableReason, added.UnreadableReason),
	}
}

// classifyChannels separates hidden components from recorded servers, and lists the former in the metadata.
// The result is true for a channel that a recorded process serves, so that nothing is inferred.
func (b *builder) classifyChannels() map[*traffic.Channel]bool {
	type transport struct {
		channel    *traffic.Channel
		isDatagram bool
	}
	classes, isServed := map[*traffic.Channel]bool{}, map[transport]bool{}
	users := map[*traffic.Channel][]int{}
	for processIndex := range b.scans {
		for channel, usage := range b.scans[processIndex].usages {
			for _, target := range usage.endpoints {
				used := transport{channel, target.IsDatagram}
				isServed[used] = isServed[used] || b.kernelPass.IsServed(b.processes[processIndex].Script, target)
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
	slices.SortFunc(b.metadata.Components, func(first, second indexfile.Component) int {
		return cmp.Or(cmp.Compare(first.Name, second.Name), cmp.Compare(first.ChannelID, second.ChannelID))
	})
	return classes
}

// summarizeComponent lists the processes by their numbers in the log.
func (b *builder) summarizeComponent(channel *traffic.Channel, users []int) indexfile.Component {
	component := indexfile.Component{ChannelID: channel.ID, Name: channel.Name}
	byProtocol := map[string]decode.Statistics{}
	for _, processIndex := range users {
		usage := b.scans[processIndex].usages[channel]
		if usage.isOwn {
			component.Processes = append(component.Processes, int(b.period.numbers[processIndex]))
		}
		for _, number := range usage.retiredUsers {
			component.Processes = append(component.Processes, int(number))
		}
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
