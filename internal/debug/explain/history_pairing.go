package explain

import (
	"slices"
	"sync"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// pairingNotes are shown beside a request, by HistoryEntry.Pairing.
var pairingNotes = map[string]string{
	protocol.PairingUnverified.String(): "the output may be the peer's own, or an earlier request's",
	protocol.PairingGreeting.String():   "answered, or a greeting",
	protocol.PairingUnknown.String():    "the output is not known to answer this request",
	protocol.PairingLate.String():       "the output echoes an earlier request, and is not known to answer this one",
}

const pairingCaveat = "Where the protocol is not decoded, a row shows what arrived before the next send. " +
	"Whether that answers the request is unknown.\n"

// pairingCollector keeps the protocol.Pairing of the requests to undecoded peers. It is safe for concurrent use.
type pairingCollector struct {
	mutex sync.Mutex
	// doubts has each Pairing above PairingAssumed.
	doubts map[traffic.RequestID]protocol.Pairing
	// lastRequests has each undecoded connection, by process and traffic.Connection.Number.
	lastRequests map[[2]int]traffic.RequestID
}

// addRequest takes the requests of a connection in order, whether or not they are listed. It may get them again.
func (c *pairingCollector) addRequest(decoded *inspect.DecodedRequest) {
	if decoded.Pairing == protocol.PairingFramed {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.doubts == nil {
		c.doubts, c.lastRequests = map[traffic.RequestID]protocol.Pairing{}, map[[2]int]traffic.RequestID{}
	}
	connection := [2]int{decoded.ID.Process, int(decoded.Connection.Number)}
	if decoded.Pairing > protocol.PairingAssumed {
		c.doubts[decoded.ID] = max(c.doubts[decoded.ID], decoded.Pairing)
	}
	if previous := c.lastRequests[connection]; decoded.Pairing == protocol.PairingLate && previous.Number < decoded.ID.Number {
		c.doubts[previous] = max(c.doubts[previous], protocol.PairingUnknown) // its output preceded its echo
	}
	c.lastRequests[connection] = decoded.ID
}

// completeEntry sets the Pairing of the entry of listed, and its Outcome if the pairing is unknown.
func (c *pairingCollector) completeEntry(entry *HistoryEntry, listed *graph.Request) {
	_, isUndecoded := c.lastRequests[[2]int{listed.ID.Process, int(listed.Connection)}]
	if !isUndecoded || !listed.IsOpaque || listed.ReplyAccess == 0 || listed.IsNotification {
		return
	}
	pairing := max(c.doubts[listed.ID], protocol.PairingAssumed)
	entry.Pairing = pairing.String()
	if pairing >= protocol.PairingUnknown {
		entry.Outcome = protocol.OutcomeUnknown.String()
	}
}

func hasAssumedPairing(entries []HistoryEntry) bool {
	return slices.ContainsFunc(entries, func(entry HistoryEntry) bool { return entry.Pairing != "" })
}
