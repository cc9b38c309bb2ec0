package kernel

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// A pseudoterminal adds, changes and drops bytes, so its sends and receives have no common offsets. But
// both ends are on one host, so a receive can be made to follow every send that was entered before it
// returned. That includes its true sources and closes no cycle. The end of the text narrows it to one send.

// isTerminal is also true of any device from SCM_RIGHTS, since only its sender knows what it is.
func isTerminal(description *descriptor.Description) bool {
	return description.IsTerminalMaster || description.Terminal != "" || isInheritedTerminal(description) || description.ReceivedKind == descriptor.KindDevice
}

// isInheritedTerminal reports whether description is an end of a pseudoterminal that a script had at its start, or a copy of one.
func isInheritedTerminal(description *descriptor.Description) bool {
	return description.Kind == descriptor.KindDevice && !description.IsTerminalMaster && (description.Terminal == "" || hasMasterPath(description)) &&
		(strings.HasPrefix(description.Path, "/dev/pts/") || hasMasterPath(description))
}

func hasMasterPath(description *descriptor.Description) bool {
	return description.Path == "/dev/ptmx" || description.Path == "/dev/pts/ptmx"
}

// addInheritedTerminals takes the first timed event of a process. A terminal that a script inherits counts as opened then.
func (s *Scanner) addInheritedTerminals() {
	if s.Processes[s.process].Parent != event.NoParent {
		return
	}
	for _, description := range s.reader.GetTable().All() {
		if isInheritedTerminal(description) {
			s.getEndpoint(description)
		}
	}
}

// addTerminalListener says that a recorded process serves the slave of master, which is therefore no hidden component.
func (s *Scanner) addTerminalListener(master *descriptor.Description) {
	if master == nil || master.Terminal == "" {
		return
	}
	if listener := traffic.NewEndpoint(s.script, descriptor.Address{Path: master.Terminal}, false); !slices.Contains(s.listeners, listener) {
		s.listeners = append(s.listeners, listener)
	}
}

// textSuffix holds the last four bytes of a payload that are neither spaces nor control characters,
// which a terminal passes unchanged. The last one is the lowest.
type textSuffix uint32

func newTextSuffix(payload []byte) (suffix textSuffix) {
	const deleteCharacter = 0x7f
	for index, shift := len(payload)-1, 0; index >= 0 && shift < 32; index-- {
		if character := payload[index]; character > ' ' && character != deleteCharacter {
			suffix, shift = suffix|textSuffix(character)<<shift, shift+8
		}
	}
	return suffix
}

func (s textSuffix) hasSuffix(other textSuffix) bool {
	bitCount := (bits.Len32(uint32(other)) + 7) &^ 7
	return other != 0 && uint64(s)&(1<<bitCount-1) == uint64(other)
}

// addTerminalSignal notes a signal that the kernel raised because of the master of the controlling terminal.
func (s *Scanner) addTerminalSignal(made *access.Access) {
	const sentByKernel = 0x80 // SI_KERNEL
	info, isValid := parseSignalInfo(made.Entry.Buffers.Find(event.RoleStruct), signalPIDOffset)
	terminal := s.reader.GetTable().GetControllingTerminal()
	if !isValid || info.code != sentByKernel || terminal == nil {
		return
	}
	switch unix.Signal(info.signal) {
	case unix.SIGINT, unix.SIGQUIT, unix.SIGTSTP:
		s.addStreamTransfer(s.getEndpoint(terminal), transfer{time: made.Exit.Time, access: uint32(made.GetNumber()), kind: transferSignal})
	case unix.SIGHUP:
		s.getEndpoint(terminal).noteFailure(made)
	default:
	}
}

// pairTerminals returns a connection from each master to the users of its slave. The kernel
// reuses the number of a terminal once both ends are closed. A master that no recorded call opened has no
// known number, and is guessed to belong to the slaves of its host that have no other.
func (p *Pass) pairTerminals(sides map[descriptor.ID]side) (connections []connection) {
	type terminalName struct{ host, path string }
	getName := func(user *endpoint) terminalName {
		return terminalName{traffic.GetHostScope(p.Processes[user.process].Script), cmp.Or(user.description.Terminal, user.description.Path)}
	}
	masters, unpairedSlaves := map[terminalName][]connection{}, map[string]side{}
	var slaves, unnumberedMasters []side
	for _, users := range sides {
		if description := users[0].description; isTerminal(description) && hasMasterPath(description) && description.ID.Access == 0 {
			unnumberedMasters = append(unnumberedMasters, users)
		} else if description.IsTerminalMaster && description.Terminal != "" {
			masters[getName(users[0])] = append(masters[getName(users[0])], connection{client: users, name: description.Terminal, isTerminal: true})
		} else if isTerminal(description) && !hasMasterPath(description) && !description.IsReceived {
			slaves = append(slaves, users)
		}
	}
	for _, candidates := range masters { // the first user of a master is the process that opened it
		slices.SortFunc(candidates, func(first, second connection) int {
			return cmp.Compare(first.client[0].firstUseTime, second.client[0].firstUseTime)
		})
	}
	for _, users := range slaves {
		opener := users[0]
		candidates := masters[getName(opener)]
		next := sort.Search(len(candidates), func(index int) bool { return candidates[index].client[0].firstUseTime > opener.firstUseTime })
		// A path cannot be opened once its master is closed, so a later open has a master that was not recorded.
		// TIOCGPTPEER is no access, and the first use of its result may come at any time.
		if next > 0 && (opener.description.ID.Ordinal < 0 || !candidates[next-1].client.isReleasedBefore(opener.firstUseTime)) {
			candidates[next-1].server = append(candidates[next-1].server, users...)
		} else if unnumberedMasters != nil {
			unpairedSlaves[getName(opener).host] = append(unpairedSlaves[getName(opener).host], users...)
		}
	}
	for _, users := range unnumberedMasters {
		if p.loadEvents(users, func(kind transferKind) bool { return kind <= transferReceive }) != nil {
			connections = append(connections, connection{client: users, server: unpairedSlaves[getName(users[0]).host], name: "terminal", isTerminal: true, isGuess: true})
		}
	}
	for _, candidates := range masters {
		connections = append(connections, candidates...)
	}
	return connections
}

// terminalStream is one direction of a pseudoterminal, while its receives are visited by time.
type terminalStream struct {
	sends []streamEvent
	// The first receivedCount sends are taken to have been received, and the first enteredCount have been entered.
	receivedCount, enteredCount int
	// linkedCounts has, by process, the number of sends that it already follows.
	linkedCounts map[uint32]int
	// echo is the text that the receiver sent last, if the terminal may return it.
	echo textSuffix
}

// selectSources returns the number of sends that may have reached a receive, and whether its text shows the last of them.
func (s *terminalStream) selectSources(received textSuffix) (sendCount int, isExact bool) {
	sendCount, matchCount := s.enteredCount, 0
	for index := s.receivedCount; index < s.enteredCount; index++ {
		if received.hasSuffix(textSuffix(s.sends[index].size)) {
			sendCount, matchCount = index+1, matchCount+1
		}
	}
	return sendCount, matchCount == 1 && !received.hasSuffix(s.echo)
}

func (p *Pass) matchTerminalStream(worker int, senders, receivers side, template infer.Edge) {
	stream := terminalStream{sends: p.loadEvents(senders, func(kind transferKind) bool { return kind == transferSend }), linkedCounts: map[uint32]int{}}
	releases, isEchoed := senders.listReleases(), hasMasterPath(receivers[0].description)
	for _, target := range p.loadEvents(receivers, func(kind transferKind) bool { return kind != transferRelease && kind != transferGap }) {
		for stream.enteredCount < len(stream.sends) && stream.sends[stream.enteredCount].time <= target.time {
			stream.enteredCount++
		}
		edge, first, end, isExact := template, stream.receivedCount, stream.enteredCount, false
		edge.Confidence, edge.Basis, edge.Detail = min(template.Confidence, infer.Likely), infer.BasisAmbiguous, uint64(max(end-first, 1))
		switch target.kind {
		case transferSend:
			if isEchoed {
				stream.echo = textSuffix(target.size)
			}
			continue
		case transferSignal:
			edge.Rule, first = infer.RuleKillSignal, max(end-1, 0)
		case transferReady:
			edge.Rule, end = infer.RuleSendReady, min(first+1, end)
		default:
			end, isExact = stream.selectSources(textSuffix(target.size))
			// Another process may have received the start of the last send.
			edge.Rule, first = infer.RuleSendReceive, max(min(first, end-1), stream.linkedCounts[target.process])
			stream.receivedCount, stream.linkedCounts[target.process] = end, end
		}
		for index := first; index < end; index++ {
			if isExact && index == end-1 && template.Confidence != infer.Guess {
				edge.Confidence, edge.Basis, edge.Detail = infer.Recorded, infer.BasisNone, 0
			}
			if index == end-1 || stream.sends[index+1].process != stream.sends[index].process {
				p.addAccessEdge(worker, stream.sends[index].accessTime, target.accessTime, edge)
			}
		}
		if target.kind == transferEOF || target.kind == transferReady {
			p.addReleaseEdges(worker, releases, target.accessTime, template)
		}
	}
}
