package postgres

import (
	"bytes"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// compareReplies compares rows, command tags and error codes. The other
// messages hold process IDs, object IDs and settings of the server. Where the recorded server
// asked for a password, the other must not, since answers to a challenge cannot be repeated.
func compareReplies(_, recorded, actual []byte) bool {
	if bytes.HasPrefix(recorded, []byte("R")) && !bytes.Contains(recorded, []byte("\x00VFATAL\x00")) {
		return isReady(actual)
	}
	return slices.EqualFunc(filterReply(recorded), filterReply(actual), bytes.Equal)
}

func listReplyParts(_, reply []byte) [][]byte { return filterReply(reply) }

// binaryCopyHeader shares its message with the first row.
const binaryCopyHeader = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00"

// filterReply sorts the rows of each result, whose order depends on where the server has stored them.
func filterReply(reply []byte) (filtered [][]byte) {
	for firstRowIndex := 0; ; {
		size, _ := measureMessage(reply)
		if size == 0 {
			slices.SortFunc(filtered[firstRowIndex:], bytes.Compare)
			return append(filtered, reply)
		}
		var response pgproto3.ErrorResponse
		switch messageType, body, _ := cutMessage(reply); {
		case messageType == 'D':
			filtered = append(filtered, reply[:size])
		case messageType == 'd':
			filtered = append(filtered, bytes.TrimPrefix(body, []byte(binaryCopyHeader)))
		case messageType == 'E' && response.Decode(body) == nil: // the rows before an error are no result
			filtered = append(filtered[:firstRowIndex], []byte(response.Code))
			firstRowIndex = len(filtered)
		case strings.IndexByte("CRV", messageType) >= 0:
			slices.SortFunc(filtered[firstRowIndex:], bytes.Compare)
			filtered = append(filtered, reply[:size])
			firstRowIndex = len(filtered)
		}
		reply = reply[size:]
	}
}
