package postgres

import (
	"encoding/binary"
	"fmt"
	"strings"

	"reprise/internal/analysis/protocol"
)

// The client's first messages have no type byte: a length, and a version or one of these codes.
const (
	codeCancel     = 80877102
	codeSSL        = 80877103
	codeGSS        = 80877104
	startupMinSize = 8
	startupMaxSize = 10000 // the server's limit
	headerSize     = 5     // type and length
)

// isVersion3 accepts any minor version, which the server negotiates down.
func isVersion3(code uint32) bool { return code>>16 == 3 }

// parseStartup returns the size and code of an untyped message, or size 0 if it is invalid.
func parseStartup(content []byte) (size int, code uint32) {
	size, code = int(binary.BigEndian.Uint32(content)), binary.BigEndian.Uint32(content[4:])
	if size < startupMinSize || size > startupMaxSize || !isVersion3(code) && (code < codeCancel || code > codeGSS) {
		return 0, 0
	}
	return size, code
}

// measureMessage returns the size of the first typed message, or 0 if it is incomplete.
func measureMessage(content []byte) (int, error) {
	if len(content) < headerSize {
		return 0, nil
	}
	size := 1 + int(binary.BigEndian.Uint32(content[1:]))
	if size < headerSize || size > protocol.MaxBufferedSize {
		return 0, fmt.Errorf("PostgreSQL message %q has the size %d, expected %d to %d", content[0], size, headerSize, protocol.MaxBufferedSize)
	}
	if size > len(content) {
		return 0, nil
	}
	return size, nil
}

// cutMessage splits off a message that measureMessage accepted.
func cutMessage(content []byte) (messageType byte, body, rest []byte) {
	size := 1 + int(binary.BigEndian.Uint32(content[1:]))
	return content[0], content[headerSize:size], content[size:]
}

// messageScanner finds the end of a request or reply, resuming where it stopped.
type messageScanner struct {
	size       int // of the whole messages so far
	isComplete bool
}

func (s *messageScanner) scanMessages(content []byte, isLast func(messageType byte, body []byte) bool) error {
	for !s.isComplete {
		size, err := measureMessage(content[s.size:])
		if size == 0 {
			return err
		}
		messageType, body, _ := cutMessage(content[s.size:])
		s.size, s.isComplete = s.size+size, isLast(messageType, body)
	}
	return nil
}

// flushState follows a request that has no Sync yet.
type flushState struct {
	// unansweredCount is the number of scanned messages of the extended protocol, less their last responses.
	unansweredCount           int
	hasExecute, endsWithFlush bool
}

func (f *flushState) addSent(messageType byte) {
	if strings.IndexByte("PBDEC", messageType) >= 0 {
		f.unansweredCount++
	}
	f.hasExecute, f.endsWithFlush = f.hasExecute || messageType == 'E', messageType == 'H'
}

func (f *flushState) addReceived(messageType byte) {
	if strings.IndexByte("123TnCIs", messageType) >= 0 {
		f.unansweredCount--
	}
}
