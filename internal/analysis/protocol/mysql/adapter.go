package mysql

import (
	"slices"
	"sync"

	"reprise/internal/analysis/protocol"
)

// adapter gives the requests of a live replay the IDs under which the scratch server has prepared their statements.
// MariaDB continues the IDs of an earlier connection whose thread it reuses.
type adapter struct {
	ids sync.Map // from recordedStatement to the actual statementID
}

type statementID = [4]byte

type recordedStatement struct {
	connection int
	id         statementID
}

func newAdapter(func(string) []byte) protocol.Adapter { return &adapter{} }

// findStatementID returns the ID in a packet that starts with one of the markers, or nil.
func findStatementID(packet []byte, markers ...byte) *statementID {
	if len(packet) < headerSize+1+len(statementID{}) || !slices.Contains(markers, packet[headerSize]) {
		return nil
	}
	return (*statementID)(packet[headerSize+1:])
}

func (a *adapter) AdaptRequest(recorded *protocol.Recorded) (requests [][]byte, comparedIndex int) {
	request := slices.Clone(recorded.Sent)
	if len(request) > responseHeaderSize && matchResponseInTLS(request) == protocol.MatchYes { // the scratch connection has no TLS
		request[headerSize-1]--
		request[headerSize+1] &^= capabilityTLS >> 8
	}
	for rest := request; ; {
		_, size := cutPacket(rest)
		if size == 0 || rest[headerSize-1] != 0 { // only a command has the sequence number 0
			return [][]byte{request}, 0
		}
		id := findStatementID(rest[:size], commandExecute, commandBulkExecute, commandSendLongData, commandCloseStatement, commandResetStatement, commandFetch)
		if rest = rest[size:]; id == nil {
			continue
		}
		if actual, isKnown := a.ids.Load(recordedStatement{recorded.Connection, *id}); isKnown {
			*id = actual.(statementID)
		}
	}
}

func (a *adapter) AddReply(recorded *protocol.Recorded, actual []byte) {
	recordedID, actualID := findStatementID(recorded.Reply, markerOK), findStatementID(actual, markerOK)
	if code, _ := findCommand(recorded.Sent); code == commandPrepare && recordedID != nil && actualID != nil {
		a.ids.Store(recordedStatement{recorded.Connection, *recordedID}, *actualID)
	}
}
