package kernel

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"math"
	"net/netip"
	"path"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// datagram is the send or receive of one message, or a change of a semaphore.
type datagram struct {
	// key hashes the destination's port or path and the content, and source the sender's port or path (0 if unknown).
	key, source, label uint64
	// sourceIP, sourceHost and destinationHost are hashes, or 0 if unknown. The destinationHost of a broadcast is 0.
	sourceIP, sourceHost, destinationHost uint32
	// prefixKey hashes the destination's port or path and the first byte.
	prefixKey uint32
	prefix    prefixDigests
	accessTime
	// readyTime and readyAccess are those of the poll or peek that announced a receive.
	readyTime   int64
	readyAccess uint32
	// bindTime is that of the socket of a receive, or 0 if the process has not bound it.
	bindTime int64
	// amount is what was added to a semaphore, or taken from it; see matchSemaphore. For a datagram it is the size.
	amount                                       uint16
	isSend, isSemaphore, isCreation, isValueRead bool
	// isCheck marks an input. accessTime is then the Entry that follows it.
	isCheck bool
	// isByPath marks a Unix socket. Its key has the host and the file name, and its destinationHost the directory.
	isByPath bool
	// isUnsolicited marks a receive on a socket whose first transfer was one.
	isUnsolicited bool
	// isToUnknownHost marks a send to an address that no recorded host had at the start of a script. Only matchMovedAddresses uses it.
	isToUnknownHost bool
	// mayBeTruncated marks a receive that filled its buffer.
	mayBeTruncated bool
	// queueKey hashes the destination of a message. The next fields are those of a transfer, if a send can wait there.
	queueKey, microseconds                           uint32
	followsFullBuffer, followsSlowPoll, isUnfinished bool
	isFinalPoll                                      bool
	// isDropped is set only during Carry.
	isDropped bool
}

type messageMatcher struct{}

// Scan implements Matcher. The datagrams of sockets come from streamMatcher, which follows their polls.
func (messageMatcher) Scan(_ context.Context, s *Scanner, scanned *access.Access) error {
	switch call := scanned.Entry.Call; {
	case scanned.Description.IsSocket():
	case call == event.CallSemaphorePost || call == event.CallSemaphoreWait:
		s.addPOSIXSemaphoreCall(scanned)
	case call.GetEffects().Wait == event.WaitSemaphore:
		s.addSystemVSemaphoreCall(scanned)
	case scanned.GetErrno() != 0:
	case call == unix.SYS_MQ_TIMEDSEND || call == unix.SYS_MQ_TIMEDRECEIVE || call == unix.SYS_MSGSND || call == unix.SYS_MSGRCV:
		s.addQueueMessage(scanned)
	case call.IsOpen():
		s.addSemaphoreCreation(scanned)
	}
	return nil
}

// ScanInput implements Matcher.
func (messageMatcher) ScanInput(s *Scanner, input *event.Event) {
	if input.Call == unix.SYS_SEMCTL && input.GetErrno() == 0 {
		s.addSemaphoreControl(input)
	}
}

func (p *Pass) allDatagrams() iter.Seq[*datagram] {
	return func(yield func(*datagram) bool) {
		for _, messages := range p.datagrams {
			for index := range messages {
				if !messages[index].isToUnknownHost && !yield(&messages[index]) {
					return
				}
			}
		}
	}
}

func (s *Scanner) addDatagrams(ctx context.Context, made *access.Access, added transfer, ready accessTime) error {
	var err error
	if s.transfers.messages, err = made.AppendMessages(ctx, s.transfers.messages[:0]); err != nil {
		return err
	}
	s.transfers.lastDatagramTime = made.GetEntryTime()
	s.addMessages(made, s.transfers.messages, added, ready)
	return nil
}

// addFinalPoll takes a datagram socket that is closed after a poll has reported it readable.
func (s *Scanner) addFinalPoll(polled *endpoint) {
	s.addMessages(&access.Access{Description: polled.description}, []access.Message{{}}, transfer{time: polled.ready.time, access: polled.ready.access, kind: transferReady}, accessTime{})
}

func (s *Scanner) addMessages(made *access.Access, messages []access.Message, added transfer, ready accessTime) {
	description, isSend := made.Description, added.kind == transferSend
	socket := s.getEndpoint(description)
	if !socket.hasDatagram {
		socket.hasDatagram, socket.isDatagramServer = true, !isSend
	}
	for _, message := range messages {
		peer := description.Remote
		if len(message.Address) > 0 {
			peer = s.reader.GetTable().ResolveAddress(message.Address)
		}
		if added.kind != transferReady {
			s.addSharedDatagram(description, peer, added)
		}
		record, hasDestination := s.newDatagram(description, peer, isSend)
		if !hasDestination && !record.isToUnknownHost {
			continue
		}
		record.accessTime, record.readyTime, record.readyAccess = accessTime{added.time, s.process, added.access}, ready.time, ready.access
		if !isSend {
			record.bindTime, record.isUnsolicited = socket.listening.time, socket.isDatagramServer
		}
		if description.IsPair || record.isByPath {
			record.microseconds = added.microseconds
			record.followsFullBuffer, record.followsSlowPoll, record.isUnfinished = added.followsFullBuffer, added.followsSlowPoll, added.isUnfinished
		}
		if size := len(message.Payload); size > 0 {
			record.prefixKey, record.amount = uint32(infer.CombineHashes(record.key, uint64(message.Payload[0]))), uint16(min(size, math.MaxUint16))
			record.prefix = hashPrefixes(message.Payload)
			record.mayBeTruncated = !isSend && mayBeTruncated(made, size)
		}
		record.key = infer.CombineHashes(record.key, xxhash.Sum64(message.Payload))
		if record.isFinalPoll = added.kind == transferReady; record.isFinalPoll {
			record.key++ // so that it matches no empty datagram
		}
		s.datagrams = append(s.datagrams, record)
		ready = accessTime{}
	}
}

// newDatagram returns a record with the addresses of a message to or from peer. hasDestination is false if no recorded host is known to have that address.
func (s *Scanner) newDatagram(description *descriptor.Description, peer descriptor.Address, isSend bool) (record datagram, hasDestination bool) {
	source, destination, host := peer, description.Local, traffic.GetHostScope(s.script)
	if destination.Path == "" {
		host = s.hosts.getFirstScope(s.script)
	}
	if isSend {
		source, destination, host = description.Local, peer, s.hosts.findHostAt(s.script, traffic.NewEndpoint(s.script, peer, true), s.transfers.lastDatagramTime)
	}
	record = datagram{source: hashPort(source), isSend: isSend}
	switch id := description.ID; {
	case description.IsPair:
		if isSend {
			id.Ordinal ^= 1
		}
		record.key = infer.CombineHashes(id.Access<<1|uint64(id.Ordinal), uint64(id.Process))
		record.destinationHost = hashName(traffic.GetHostScope(s.script))
	case host == "" && !s.isBroadcast(description, destination.IP.Addr()):
		record.key, record.isToUnknownHost = hashPort(destination), true
		s.hosts.identifySource(s.script, &record, source)
		return record, false
	case destination.Path != "":
		record.key = infer.CombineHashes(xxhash.Sum64String(host), xxhash.Sum64String(path.Base(destination.Path)))
		record.destinationHost, record.isByPath = hashName(path.Dir(destination.Path)), true
	default:
		record.key, record.destinationHost = hashPort(destination), hashName(host)
		s.hosts.identifySource(s.script, &record, source)
	}
	if isSend {
		record.label = s.AddChannelLabel(nameSocketChannel(destination))
	}
	if record.queueKey = max(uint32(record.key)^record.destinationHost, 1); description.IsPair || record.isByPath {
		record.queueKey = max(uint32(record.key), 1)
	}
	return record, true
}

// addQueueMessage takes a send to a POSIX or System V message queue, or a receive from one.
func (s *Scanner) addQueueMessage(made *access.Access) {
	call, queue := made.Entry.Call, made.Entry.Arguments[0]
	if made.Description != nil {
		queue = xxhash.Sum64String(made.Description.Path)
	}
	record, carrier := datagram{source: 1, destinationHost: 1, isSend: call == unix.SYS_MQ_TIMEDSEND || call == unix.SYS_MSGSND}, made.Exit
	if record.isSend {
		record.label, carrier = s.AddChannelLabel("message queue"), made.Entry
	} else if carrier == nil {
		return
	}
	record.key, record.accessTime = infer.CombineHashes(xxhash.Sum64String(traffic.GetHostScope(s.script)), queue), accessTime{carrier.Time, s.process, uint32(made.GetNumber())}
	record.queueKey, record.microseconds = max(uint32(record.key), 1), measureDuration(made)
	for _, content := range carrier.Buffers.All() {
		if record.key = infer.CombineHashes(record.key, xxhash.Sum64(content)); call == unix.SYS_MQ_TIMEDRECEIVE { // the priority follows
			break
		}
	}
	s.datagrams = append(s.datagrams, record)
}

// isBroadcast reports whether destination is a multicast address, or the last address of some network that has the host.
func (s *Scanner) isBroadcast(description *descriptor.Description, destination netip.Addr) bool {
	if !description.MayBroadcast || !destination.Is4() || destination.IsMulticast() {
		return destination.IsMulticast()
	}
	last := binary.BigEndian.Uint32(destination.AsSlice())
	hostMask := last &^ (last + 1)
	return last == math.MaxUint32 || hostMask >= 3 && slices.ContainsFunc(s.script.HostAddresses, func(text string) bool {
		own, _ := netip.ParseAddr(text) // an invalid address is not IPv4
		return own.Is4() && binary.BigEndian.Uint32(own.AsSlice())|hostMask == last
	})
}

// hashName returns 0 only for the empty string.
func hashName(name string) uint32 {
	if name == "" {
		return 0
	}
	return max(uint32(xxhash.Sum64String(name)), 1)
}

// identifySource sets sourceIP and sourceHost of an Internet datagram.
func (t hostTable) identifySource(script *event.Script, record *datagram, source descriptor.Address) {
	address := source.IP.Addr()
	if !address.IsValid() {
		return
	}
	if encoded := address.As16(); !address.IsUnspecified() && !address.IsMulticast() {
		record.sourceIP = hashName(string(encoded[:]))
	}
	if record.isSend {
		record.sourceHost = hashName(t.getFirstScope(script))
	} else {
		record.sourceHost = hashName(t.findHost(script, traffic.NewEndpoint(script, source, true)))
	}
}

// hashPort ignores the IP address, which an unconnected socket does not know.
func hashPort(address descriptor.Address) uint64 {
	if address.Path != "" {
		return xxhash.Sum64String(address.Path)
	}
	return uint64(address.IP.Port())
}

func nameSocketChannel(server descriptor.Address) string {
	if server.IsZero() {
		return "socketpair"
	}
	return server.String()
}

// matchDatagrams links each received message to a send of the same content to the same port.
// onUnmatched receives the messages whose content was only sent or only received.
func (p *Pass) matchDatagrams(worker, partition int, onUnmatched func(*datagram)) {
	messages := p.datagrams[partition]
	slices.SortFunc(messages, func(first, second datagram) int {
		return cmp.Or(cmp.Compare(first.key, second.key), cmp.Compare(first.time, second.time), cmp.Compare(first.process, second.process),
			cmp.Compare(first.access, second.access), cmp.Compare(first.amount, second.amount))
	})
	for group := range splitRuns(messages, func(message *datagram) uint64 { return message.key }) {
		if group[0].isSemaphore {
			p.matchSemaphoreSet(worker, group)
			continue
		}
		p.matchMovedAddresses(worker, group)
		if group = slices.DeleteFunc(group, func(message datagram) bool { return message.isToUnknownHost }); hasOneDirection(group) {
			for index := range group {
				onUnmatched(&group[index])
			}
			continue
		}
		var broadcasts, unpaired []datagram
		for toOneHost := range groupDatagrams(group, func(message *datagram) uint64 { return uint64(message.destinationHost) }) {
			if toOneHost[0].destinationHost == 0 {
				broadcasts = toOneHost
			} else if toOneHost[0].isByPath && hasOneDirection(toOneHost) {
				unpaired = append(unpaired, toOneHost...)
			} else if broadcasts == nil {
				p.matchSourcePorts(worker, toOneHost)
			} else {
				p.matchBroadcasts(worker, broadcasts, toOneHost)
			}
		}
		// One directory may be a symbolic link to the other.
		slices.SortStableFunc(unpaired, func(first, second datagram) int { return cmp.Compare(first.time, second.time) })
		p.matchEqualDatagrams(worker, unpaired, infer.Likely)
	}
}

func hasOneDirection(messages []datagram) bool {
	return !slices.ContainsFunc(messages, func(message datagram) bool { return message.isSend != messages[0].isSend })
}

// groupDatagrams sorts messages stably by a key, and iterates over the runs of equal keys.
func groupDatagrams(messages []datagram, getKey func(*datagram) uint64) iter.Seq[[]datagram] {
	for index := range messages {
		if getKey(&messages[index]) != getKey(&messages[0]) {
			slices.SortStableFunc(messages, func(first, second datagram) int { return cmp.Compare(getKey(&first), getKey(&second)) })
			break
		}
	}
	return splitRuns(messages, getKey)
}

func selectDatagrams(messages []datagram, isSend bool) []datagram {
	return slices.DeleteFunc(slices.Clone(messages), func(message datagram) bool { return message.isSend != isSend })
}

// matchBroadcasts matches each receiving process of one host separately, since each gets a copy.
func (p *Pass) matchBroadcasts(worker int, broadcasts, toOneHost []datagram) {
	sends := slices.Concat(broadcasts, selectDatagrams(toOneHost, true))
	slices.SortStableFunc(sends, func(first, second datagram) int { return cmp.Compare(first.time, second.time) })
	for receives := range groupDatagrams(selectDatagrams(toOneHost, false), func(message *datagram) uint64 { return uint64(message.process) }) {
		p.matchSourcePorts(worker, slices.Concat(sends, receives))
	}
}

// matchSourcePorts takes the messages of one content and destination.
func (p *Pass) matchSourcePorts(worker int, messages []datagram) {
	if slices.ContainsFunc(messages, func(message datagram) bool { return message.source == 0 }) {
		p.matchEqualDatagrams(worker, messages, infer.Recorded)
		return
	}
	for fromOnePort := range groupDatagrams(messages, func(message *datagram) uint64 { return message.source }) {
		p.matchSourceAddresses(worker, fromOnePort)
	}
}

// matchSourceAddresses matches a receive only with the sends that can have had its source address. A send
// from a socket that is bound to no address can have had any address of its host.
func (p *Pass) matchSourceAddresses(worker int, messages []datagram) {
	const isHostFlag, unknownSender = 1 << 32, 1 << 33
	hasSend := map[uint64]bool{}
	getSender := func(message *datagram) uint64 {
		if host := uint64(message.sourceHost) | isHostFlag; hasSend[host] {
			return host
		} else if hasSend[uint64(message.sourceIP)] {
			return uint64(message.sourceIP)
		}
		return unknownSender
	}
	for index := range messages {
		if message := &messages[index]; message.isSend {
			hasSend[cmp.Or(uint64(message.sourceIP), uint64(message.sourceHost)|isHostFlag)] = true
		}
	}
	if !slices.ContainsFunc(messages, func(message datagram) bool { return !message.isSend && getSender(&message) != unknownSender }) {
		p.matchEqualDatagrams(worker, messages, infer.Guess) // the address may have been translated
		return
	}
	for fromOneSender := range groupDatagrams(messages, getSender) {
		p.matchEqualDatagrams(worker, fromOneSender, infer.Recorded)
	}
}

// matchEqualDatagrams links the n-th receive to the n-th send, which it follows even if
// some were lost. A send before the bind counts as lost. A truncated receive is also guessed to follow
// the last send that it can have taken. Only a single send is a recorded edge.
func (p *Pass) matchEqualDatagrams(worker int, messages []datagram, maxConfidence infer.Confidence) {
	var sends []*datagram
	for index := range messages {
		if messages[index].isSend {
			sends = append(sends, &messages[index])
		}
	}
	if len(sends) == 0 {
		return
	}
	edge, position := infer.Edge{Label: sends[0].label, Confidence: maxConfidence}, -1
	if len(sends) > 1 {
		edge.Confidence, edge.Basis, edge.Detail = min(maxConfidence, infer.Likely), infer.BasisAmbiguous, uint64(len(sends))
		if slices.ContainsFunc(sends, func(send *datagram) bool { return send.process != sends[0].process }) {
			edge.Confidence = infer.Guess
		}
	}
	// Without its source, a surplus receive may be of another sender's message, and so may each of the others.
	if receiveCount := len(messages) - len(sends); receiveCount > len(sends) && sends[0].sourceHost != 0 && slices.ContainsFunc(messages, func(message datagram) bool { return message.source == 0 }) {
		edge.Confidence, edge.Basis, edge.Detail = infer.Guess, infer.BasisAmbiguous, uint64(receiveCount)
	}
	addMatch := func(send, receive *datagram, edge infer.Edge, needsClocks bool) {
		edge.Rule = infer.RuleSendReceive
		p.addEdgeIfEarlier(worker, send.accessTime, receive.accessTime, edge, needsClocks)
		if receive.readyAccess != 0 {
			edge.Rule = infer.RuleSendReady
			p.addEdgeIfEarlier(worker, send.accessTime, accessTime{receive.readyTime, receive.process, receive.readyAccess}, edge, needsClocks)
		}
	}
	surplusCount, latestPosition := 2*len(sends)-len(messages), -1 // surplusCount sends have no receive
	for _, receive := range messages {
		if receive.isSend {
			continue
		}
		// Otherwise the network duplicated the previous one.
		if position+1 < len(sends) && !p.isImpossible(sends[position+1].accessTime, receive.accessTime) {
			position++
		}
		for surplusCount > 0 && latestPosition+1 < len(sends) && p.isEarlier(sends[latestPosition+1].accessTime, receive.accessTime) {
			latestPosition++
		}
		for surplusCount > 0 && 0 <= position && position < latestPosition && receive.bindTime != 0 && p.isEarlier(sends[position].accessTime, accessTime{time: receive.bindTime, process: receive.process}) {
			position, surplusCount = position+1, surplusCount-1
		}
		if position >= 0 {
			if sends[position].key != receive.key { // it was truncated
				edge.Confidence = min(edge.Confidence, infer.Likely)
			}
			addMatch(sends[position], &receive, edge, false)
		}
		// Each later receive needs a send of its own.
		if latest := min(latestPosition, position+surplusCount); latest > position && position >= 0 && sends[latest].key != sends[position].key {
			guess := edge
			guess.Confidence = infer.Guess
			addMatch(sends[latest], &receive, guess, true)
		}
	}
}

// matchFinalPolls links each poll without a receive to the last send to its address.
func (p *Pass) matchFinalPolls(worker int) {
	polls, sends := map[uint32][]accessTime{}, map[uint32][]datagram{}
	for message := range p.allDatagrams() {
		if message.isFinalPoll {
			polls[message.queueKey] = append(polls[message.queueKey], message.accessTime)
		}
	}
	for message := range p.allDatagrams() {
		if message.isSend && polls[message.queueKey] != nil {
			sends[message.queueKey] = append(sends[message.queueKey], *message)
		}
	}
	for key, candidates := range sends {
		p.sortByCommonTime(candidates)
		for _, poll := range polls[key] {
			if p.HasLaterPass {
				p.addProvisionalSends(worker, candidates, poll)
			}
			if count := sort.Search(len(candidates), func(index int) bool { return !p.isEarlier(candidates[index].accessTime, poll) }); count > 0 {
				p.addAccessEdge(worker, candidates[count-1].accessTime, poll, infer.Edge{Label: candidates[count-1].label, Rule: infer.RuleSendReady, Confidence: infer.Guess})
			}
		}
	}
}

// addProvisionalSends links a poll to the last of sends that may precede it in each process. sends are sorted by time.
func (p *Pass) addProvisionalSends(worker int, sends []datagram, poll accessTime) {
	isLinked := map[uint32]bool{}
	for _, send := range slices.Backward(sends) {
		if !isLinked[send.process] && p.mayBeEarlier(send.accessTime, poll) {
			isLinked[send.process] = true
			p.addProvisionalEdge(worker, send.accessTime, poll, infer.Edge{Label: send.label, Rule: infer.RuleSendReady})
		}
	}
}

// splitRuns iterates over the runs of consecutive elements that have equal keys.
func splitRuns[T any, K comparable](elements []T, getKey func(*T) K) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for start, end := 0, 0; start < len(elements); start = end {
			for key := getKey(&elements[start]); end < len(elements) && getKey(&elements[end]) == key; {
				end++
			}
			if !yield(elements[start:end]) {
				return
			}
		}
	}
}
