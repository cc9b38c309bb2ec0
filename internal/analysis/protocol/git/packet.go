package git

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// A packet (gitprotocol-common) starts with its size as lengthSize hexadecimal digits. A smaller size is a marker, of which 0 is the flush.
const lengthSize = 4

// errorPrefix starts a packet with which the server ends the conversation.
const errorPrefix = "ERR "

// cutPacket returns a size of 0 if the first packet of content is incomplete.
func cutPacket(content []byte) (payload []byte, size int, isFlush bool, err error) {
	if len(content) < lengthSize {
		return nil, 0, false, nil
	}
	length, err := strconv.ParseUint(string(content[:lengthSize]), 16, 16)
	if err != nil {
		return nil, 0, false, fmt.Errorf("invalid length %q of a git packet", content[:lengthSize])
	}
	size = max(int(length), lengthSize)
	if size > len(content) {
		return nil, 0, false, nil
	}
	return content[lengthSize:size], size, length == 0, nil
}

// sectionScanner finds the end of the packets up to a flush, in time that is linear also if they arrive in many parts.
type sectionScanner struct {
	size       int
	isComplete bool
}

func (s *sectionScanner) scanPackets(content []byte) error {
	for !s.isComplete {
		payload, size, isFlush, err := cutPacket(content[s.size:])
		if size == 0 {
			return err
		}
		s.size += size
		s.isComplete = isFlush || string(payload[:min(len(payload), len(errorPrefix))]) == errorPrefix
	}
	return nil
}

// listLines returns the text of the packets in content, up to the first bytes that are none, such as a pack file.
func listLines(content []byte) (lines []string) {
	for {
		payload, size, _, _ := cutPacket(content)
		if size == 0 {
			return lines
		}
		if len(payload) > 0 {
			lines = append(lines, strings.TrimSuffix(string(payload), "\n"))
		}
		content = content[size:]
	}
}

// removeSideband returns the data band of a multiplexed reply, and any other reply as it is.
func removeSideband(reply []byte) (data []byte) {
	const dataBand, lastBand = 1, 3
	for content := reply; ; {
		payload, size, _, _ := cutPacket(content)
		switch {
		case len(payload) == 0:
			return data
		case payload[0] > lastBand:
			return reply
		case payload[0] == dataBand:
			data = append(data, payload[1:]...)
		}
		content = content[size:]
	}
}

// findError returns the message with which the server has ended reply, in a packet of its own or in the error band.
func findError(reply []byte) (message string, isFound bool) {
	const errorBand = 3
	for {
		payload, size, _, _ := cutPacket(reply)
		switch {
		case size == 0:
			return "", false
		case bytes.HasPrefix(payload, []byte(errorPrefix)), bytes.HasPrefix(payload, []byte{errorBand}):
			return strings.Trim(string(payload), "\x03\n"), true
		}
		reply = reply[size:]
	}
}
