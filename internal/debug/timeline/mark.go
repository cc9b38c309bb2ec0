package timeline

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

const maxLabelLength = 120

// The values of Mark.Kind.
const (
	MarkRead    = "read"    // a request that changes nothing
	MarkWrite   = "write"   // a request that changes a key
	MarkRequest = "request" // a request whose operations are unknown
	MarkOutput  = "output"
	MarkError   = "error"
	MarkSend    = "send"
	MarkOther   = "other"
)

// Mark is one access on the timeline. Its times are nanoseconds since the epoch.
type Mark struct {
	Access     uint64
	Start, End int64
	// Monotonic is Start by the CLOCK_MONOTONIC of the host.
	Monotonic int64
	Thread    uint32
	Kind      string
	Call      event.Call
	Label     string
	// A request to a hidden component has a ChannelID. ReplyTime is 0 without a reply.
	ChannelID uint64
	ReplyTime int64
	Outcome   protocol.Outcome
}

// addRequest makes the mark of an access stand for a request. One send may complete several, and fails if any does.
func (m *Mark) addRequest(request *Mark) {
	if m.Kind != MarkWrite && m.Kind != MarkError {
		m.Kind = request.Kind
	}
	m.Label = display.Truncate(strings.TrimPrefix(m.Label+"; "+request.Label, "; "), maxLabelLength)
	m.ChannelID, m.ReplyTime = request.ChannelID, request.ReplyTime
	if m.Outcome != protocol.OutcomeFailed {
		m.Outcome = request.Outcome
	}
}

var markKinds = [...]string{MarkOther, MarkSend, MarkRead, MarkWrite, MarkRequest, MarkOutput, MarkError}

const markNumberCount = 11

// appendMark encodes markNumberCount varints, of which the last is the size of the label, and the label.
// A lane has hundreds of thousands of marks, for which gob took a fifth of the time to build it.
func appendMark(encoded []byte, mark *Mark) []byte {
	for _, number := range [markNumberCount]uint64{
		mark.Access, uint64(mark.Start), uint64(mark.End - mark.Start), uint64(mark.Thread), uint64(slices.Index(markKinds[:], mark.Kind)),
		uint64(mark.Call), mark.ChannelID, uint64(mark.ReplyTime), uint64(mark.Outcome), uint64(mark.Monotonic), uint64(len(mark.Label)),
	} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	return append(encoded, mark.Label...)
}

var errInvalidMark = errors.New("invalid mark")

func decodeMarks(encoded []byte) (marks []Mark, _ error) {
	for len(encoded) > 0 {
		var numbers [markNumberCount]uint64
		for index := range numbers {
			number, size := binary.Uvarint(encoded)
			if size <= 0 {
				return nil, errInvalidMark
			}
			numbers[index], encoded = number, encoded[size:]
		}
		kindIndex, labelSize := numbers[4], numbers[10]
		if kindIndex >= uint64(len(markKinds)) || labelSize > uint64(len(encoded)) {
			return nil, errInvalidMark
		}
		marks = append(marks, Mark{
			Access: numbers[0], Start: int64(numbers[1]), End: int64(numbers[1] + numbers[2]), Thread: uint32(numbers[3]), Kind: markKinds[kindIndex],
			Call: event.Call(numbers[5]), ChannelID: numbers[6], ReplyTime: int64(numbers[7]), Outcome: protocol.Outcome(numbers[8]), Monotonic: int64(numbers[9]),
			Label: string(encoded[:labelSize]),
		})
		encoded = encoded[labelSize:]
	}
	return marks, nil
}

func decompressMarks(compressed []byte) ([]Mark, error) {
	if len(compressed) == 0 {
		return nil, nil
	}
	encoded, err := snappy.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	return decodeMarks(encoded)
}
