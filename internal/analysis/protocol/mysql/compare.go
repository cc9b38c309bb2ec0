package mysql

import (
	"bytes"
	"fmt"
	"slices"
)

// compareReplies compares columns, rows, row counts, generated IDs and error codes. Where the
// recorded server sent a challenge, the other must not, since answers to a challenge cannot be repeated.
func compareReplies(request, recorded, actual []byte) bool {
	code, isCommand := findCommand(request)
	recordedPackets, actualPackets := filterReply(code, recorded), filterReply(code, actual)
	isFailed := func(packets [][]byte) bool {
		return len(packets) == 0 || bytes.HasPrefix(packets[len(packets)-1], []byte{markerError})
	}
	switch {
	case len(request) == 0: // the greeting
		return true
	case isFailed(recordedPackets):
	case !isCommand, code == commandChangeUser:
		return len(actualPackets) > 0 && bytes.HasPrefix(actualPackets[len(actualPackets)-1], []byte{markerOK})
	case code == commandPrepare, code == commandStatistics:
		return !isFailed(actualPackets)
	}
	return slices.EqualFunc(recordedPackets, actualPackets, bytes.Equal)
}

func listReplyParts(request, reply []byte) [][]byte {
	code, _ := findCommand(request)
	return filterReply(code, reply)
}

// findCommand returns the code of the command that a request's reply answers. isCommand is false during authentication.
func findCommand(request []byte) (code byte, isCommand bool) {
	for {
		payload, size := cutPacket(request)
		if len(payload) == 0 || request[headerSize-1] != 0 {
			return 0, false
		}
		if request = request[size:]; hasReply(payload[0]) {
			return payload[0], true
		}
	}
}

func formatOK(payload []byte) string {
	fields := reader{content: payload}
	return fmt.Sprint(fields.takeInteger(1), fields.takeLength(), fields.takeLength())
}

// filterReply sorts the packets of each result, because the order of rows depends on where the server has stored them.
func filterReply(code byte, reply []byte) (filtered [][]byte) {
	const errorCodeEnd = 3
	const eofSize = 5
	// resultIndex is the start of the current result. Unless the client has turned them off, one EOF packet ends its columns and another its rows.
	for firstIndex, resultIndex, hasColumns := 0, 0, false; ; {
		payload, size := cutPacket(reply)
		switch reply = reply[size:]; {
		case size == 0:
			return filtered
		case bytes.HasPrefix(payload, []byte{markerError, codeProgress >> 8, codeProgress >> 8}):
		case bytes.HasPrefix(payload, []byte{markerError}): // the rows before an error are no result
			return append(filtered[:resultIndex], payload[:min(len(payload), errorCodeEnd)])
		case bytes.HasPrefix(payload, []byte{markerEOF}) && len(payload) < maxPayloadSize:
			slices.SortFunc(filtered[firstIndex:], bytes.Compare)
			filtered = append(filtered, payload[:1])
			if firstIndex, hasColumns = len(filtered), !hasColumns && len(payload) == eofSize; !hasColumns {
				resultIndex = firstIndex
			}
		case bytes.HasPrefix(payload, []byte{markerOK}) && len(filtered) == resultIndex && code != commandFetch: // its status differs in a trial
			filtered = append(filtered, append([]byte{markerOK}, formatOK(payload)...))
			firstIndex, resultIndex = len(filtered), len(filtered)
		case bytes.HasPrefix(payload, []byte{markerNull}) && len(filtered) == resultIndex: // the request for a local file, which the result follows
			filtered = append(filtered, payload)
			firstIndex, resultIndex = len(filtered), len(filtered)
		default:
			filtered = append(filtered, payload)
		}
	}
}
