package postgres

import (
	"bytes"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// compareReplies compares rows, command tags, error codes and the transaction status. The other
// messages hold process IDs, object IDs and settings of the server. Where the recorded server
// asked for a password, the other must not, since answers to a challenge cannot be repeated.
func compareReplies(_, recorded, actual []byte) bool {
	if bytes.HasPrefix(recorded, []byte("R")) {
		return isReady(actual)
	}
	return bytes.Equal(filterReply(recorded), filterReply(actual))
}

func filterReply(reply []byte) (filtered []byte) {
	for {
		size, _ := measureMessage(reply)
		if size == 0 {
			return append(filtered, reply...)
		}
		var response pgproto3.ErrorResponse
		if messageType, body, _ := cutMessage(reply); strings.IndexByte("DCdRZ", messageType) >= 0 {
			filtered = append(filtered, reply[:size]...)
		} else if messageType == 'E' && response.Decode(body) == nil {
			filtered = append(filtered, response.Code...)
		}
		reply = reply[size:]
	}
}
