package kernel

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// A hidden component can answer the request of one script by calling another, as with a webhook, a trap or a syslog message.
// Only its IP address links the two. So what an unrecorded client sends follows what other scripts had sent to its address.

// maxCallbackSourceCount bounds the edges into one receive. It follows the processes that sent last.
const maxCallbackSourceCount = 16

// peerTransfer is a send to a server, or a receive from an unrecorded client.
type peerTransfer struct {
	// peerKey is the getSourceKey of that peer's IP address.
	peerKey uint64
	accessTime
}

// callbackScanner caches the peerKey of the last send.
type callbackScanner struct {
	lastPeer    netip.Addr
	lastPeerKey uint64
}

func (d *datagram) getSourceKey() uint64 { return uint64(d.sourceIP)<<32 | uint64(d.sourceHost) }

// hashPeer returns the getSourceKey of the datagrams that script receives from peer.
func (t hostTable) hashPeer(script *event.Script, peer descriptor.Address) uint64 {
	var received datagram
	t.identifySource(script, &received, peer)
	return received.getSourceKey()
}

type callbackMatcher struct{}

// Scan implements Matcher.
func (callbackMatcher) Scan(_ context.Context, s *Scanner, scanned *access.Access) error {
	s.addPeerSend(scanned)
	return nil
}

// ScanInput implements Matcher.
func (callbackMatcher) ScanInput(*Scanner, *event.Event) {}

// Match implements Matcher.
func (callbackMatcher) Match(_ context.Context, p *Pass) error {
	p.matchCallbacks(0)
	return nil
}

// Load implements Matcher. A send gets its process when it is read.
func (callbackMatcher) Load(*Pass) {}

// Carry implements Matcher. Times decide these edges, so one from a settled send is implied.
func (callbackMatcher) Carry(p *Pass) {
	for index, retained := range p.allRetained() {
		retained.peerSends = deleteRecords(retained.peerSends, func(send peerTransfer) bool { return send.time < p.settledTimes[index] })
	}
}

// addPeerSend takes any access.
func (s *Scanner) addPeerSend(made *access.Access) {
	if !made.Description.IsSocket() || made.Description.IsAccepted || !made.IsSend() || made.GetErrno() != 0 {
		return
	}
	peer := made.GetPeer()
	if !peer.IP.IsValid() {
		return
	}
	if peer.IP.Addr() != s.lastPeer {
		s.lastPeer, s.lastPeerKey = peer.IP.Addr(), s.hosts.hashPeer(s.script, peer)
	}
	s.peerSends = append(s.peerSends, peerTransfer{s.lastPeerKey, accessTime{time: made.Entry.Time, access: uint32(made.GetNumber())}})
}

// collectCallbacks takes the accepted connections that no recorded process made.
func (p *Pass) collectCallbacks(servers []side) {
	for _, users := range servers {
		opener := users.getOpener()
		if !opener.description.Remote.IP.IsValid() {
			continue
		}
		key := p.hosts.hashPeer(p.Processes[opener.process].Script, opener.description.Remote)
		p.addCallback(key, opener.listenerReady, opener.opening)
		for _, receive := range p.loadEvents(users, func(kind transferKind) bool { return kind == transferReceive }) {
			p.addCallback(key, receive.ready, receive.accessTime)
		}
	}
}

// addCallback takes a receive and the poll that announced it, whose access is 0 if there was none.
func (p *Pass) addCallback(peerKey uint64, ready, receive accessTime) {
	if ready.access != 0 {
		p.callbacks = append(p.callbacks, peerTransfer{peerKey, ready})
	}
	p.callbacks = append(p.callbacks, peerTransfer{peerKey, receive})
}

// timedTransfer is a peerTransfer with its time on the common clock.
type timedTransfer struct {
	accessTime
	commonTime int64
	isSend     bool
}

func (p *Pass) matchCallbacks(worker int) {
	byPeer := map[uint64][]timedTransfer{}
	addTransfer := func(made peerTransfer, isSend bool) {
		commonTime, _ := p.getClock(made.process).ConvertTime(made.time)
		byPeer[made.peerKey] = append(byPeer[made.peerKey], timedTransfer{made.accessTime, commonTime, isSend})
	}
	for _, receive := range p.callbacks {
		addTransfer(receive, false)
	}
	p.callbacks = nil
	for process := 0; process < len(p.scans) && len(byPeer) > 0; process++ {
		for _, send := range p.scans[process].peerSends {
			if byPeer[send.peerKey] != nil {
				send.process = uint32(process)
				addTransfer(send, true)
			}
		}
	}
	for _, transfers := range byPeer {
		slices.SortFunc(transfers, func(first, second timedTransfer) int {
			return cmp.Or(cmp.Compare(first.commonTime, second.commonTime),
				cmp.Compare(first.process, second.process), cmp.Compare(first.access, second.access))
		})
		p.linkCallbacks(worker, transfers)
	}
}

// linkCallbacks takes the transfers of one peer by time.
func (p *Pass) linkCallbacks(worker int, transfers []timedTransfer) {
	var sends []int                    // the index of the last send of each process, in ascending order
	followedCounts := map[uint32]int{} // by process, the transfers that precede its last receive
	for index, current := range transfers {
		if current.isSend {
			sends = slices.DeleteFunc(sends, func(send int) bool { return transfers[send].process == current.process })
			sends = append(sends[max(len(sends)+1-maxCallbackSourceCount, 0):], index)
			continue
		}
		for _, send := range sends {
			source := transfers[send].accessTime
			if send >= followedCounts[current.process] && p.Processes[source.process].Key.Script != p.Processes[current.process].Key.Script {
				p.addAccessEdge(worker, source, current.accessTime, infer.Edge{
					Label: p.AddChannelLabel("callback"), Rule: infer.RuleSendDelivery, Confidence: infer.Guess, Basis: infer.BasisSentEarlier,
					IsTimeOrdered: p.isSameHost(source, current.accessTime),
				})
			}
		}
		followedCounts[current.process] = index
	}
}
