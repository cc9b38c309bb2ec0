package mysql

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol/sql"
)

// The status flags of OK and EOF packets.
const (
	statusInTransaction      = 1 << 0
	statusAutocommit         = 1 << 1
	statusMoreResults        = 1 << 3
	statusCursorExists       = 1 << 6
	statusNoBackslashEscapes = 1 << 9
	statusANSIQuotes         = 1 << 15 // MariaDB only
)

const (
	maxColumnCount = 1 << 16
	// maxResultCount bounds the results of one reply.
	maxResultCount = 1 << 18
	// codeProgress is the error code of MariaDB's progress reports, which end nothing.
	codeProgress = 0xffff
)

// result is the part of a reply that answers one statement.
type result struct {
	sql.Execution
	isResultSet, hasStatus bool
	status                 uint64
	errorCode              uint64
	errorText              string
	counts                 []int // the numbers in the text of an OK packet
}

// replyState says what the next packet of a reply is.
type replyState uint8

const (
	stateResult         replyState = iota // OK, an error, or the start of a result set
	stateColumns                          // remainingCount definitions of columns
	stateColumnsEnd                       // EOF
	stateRows                             // a row, or the end of the rows
	statePrepared                         // the first packet of the reply to commandPrepare
	stateDefinitions                      // remainingCount further packets of it
	stateAuthentication                   // OK, an error or a challenge
	stateFile                             // the client sends a local file first
	stateComplete
)

// replyScanner decodes a reply as it arrives.
type replyScanner struct {
	size, remainingCount int
	state                replyState
	capabilities         uint64
	isBinary             bool
	onColumnValue        func(column, value string) bool `snapshot:"-"`
	// metadata is that of the current result, and at first that which the server may omit.
	metadata
	results []result
	// statementID and the counts come from the reply to commandPrepare.
	statementID                 uint32
	parameterCount, columnCount int
	isChallenged                bool
}

func (s *replyScanner) scanPackets(content []byte) error {
	for s.state < stateFile {
		payload, size := cutPacket(content[s.size:])
		if size == 0 {
			return nil
		}
		if len(s.results) > maxResultCount {
			return fmt.Errorf("a MySQL reply has more than %d results", maxResultCount)
		}
		if s.size += size; len(payload) == 0 && s.state != stateAuthentication {
			return errors.New("a MySQL reply has an empty packet")
		}
		if err := s.addPacket(payload); err != nil {
			return err
		}
	}
	return nil
}

func (s *replyScanner) addResult() *result {
	s.results = append(s.results, result{Execution: sql.Execution{RowCount: -1}})
	return &s.results[len(s.results)-1]
}

// getResult returns the result set that is being read.
func (s *replyScanner) getResult() *result {
	if len(s.results) == 0 { // the rows of a cursor have no start
		return s.addResult()
	}
	return &s.results[len(s.results)-1]
}

func (s *replyScanner) addPacket(payload []byte) error {
	fields := reader{content: payload}
	marker := fields.takeInteger(1)
	if marker == markerError {
		s.addError(&fields)
		return nil
	}
	switch s.state {
	case stateResult:
		return s.startResult(payload)
	case stateColumns:
		s.addColumn(payload, s.capabilities)
		if s.remainingCount--; s.remainingCount == 0 {
			s.finishColumns()
		}
	case stateColumnsEnd:
		if s.state = stateRows; parseEOF(&fields)&statusCursorExists != 0 {
			fields.content = payload[1:]
			s.finishRows(&fields)
		}
	case stateRows:
		if marker == markerEOF && len(payload) < maxPayloadSize {
			s.finishRows(&fields)
			break
		}
		current := s.getResult()
		if current.RowCount++; current.isResultSet && current.ReserveRow() {
			current.Rows = append(current.Rows, s.decodeRow(payload, s.isBinary))
		} else {
			current.VisitExcessRow(s.columns, func() []sql.Datum { return s.decodeRow(payload, s.isBinary) }, s.onColumnValue)
		}
	case statePrepared:
		s.startDefinitions(&fields)
	case stateDefinitions:
		if marker != markerEOF && s.remainingCount <= s.columnCount+s.getEOFCount() {
			s.addColumn(payload, s.capabilities)
		}
		if s.remainingCount--; s.remainingCount == 0 {
			s.state = stateComplete
		}
	default:
		const fastAuthentication = "\x01\x03" // caching_sha2_password, which OK follows
		if marker == markerOK && len(payload) > 0 {
			s.finishResult(s.addResult(), &fields)
			s.state = stateComplete
		} else if string(payload) != fastAuthentication {
			s.state, s.isChallenged = stateComplete, true
		}
	}
	return nil
}

// getEOFCount returns the number of EOF packets that follow a list of definitions.
func (s *replyScanner) getEOFCount() int {
	if s.capabilities&capabilityDeprecatedEOF != 0 {
		return 0
	}
	return 1
}

func (s *replyScanner) addError(fields *reader) {
	const markedStateSize = 6 // "#" and the SQLSTATE
	code := fields.takeInteger(2)
	if code == codeProgress {
		return
	}
	if len(fields.content) > 0 && fields.content[0] == '#' {
		fields.takeBytes(markedStateSize)
	}
	if s.state < stateColumns || s.state > stateRows {
		s.addResult()
	}
	current := s.getResult()
	current.Execution, current.errorCode, current.errorText, s.state = sql.Execution{RowCount: -1}, code, string(fields.content), stateComplete
	current.Failure = newFailure(code, current.errorText)
}

func (s *replyScanner) startResult(payload []byte) error {
	fields := reader{content: payload}
	switch payload[0] {
	case markerOK:
		fields.takeBytes(1)
		s.finishResult(s.addResult(), &fields)
		return nil
	case markerNull:
		s.state = stateFile
		return nil
	}
	columnCount := fields.takeLength()
	if columnCount == 0 || columnCount > maxColumnCount {
		return fmt.Errorf("a MySQL result has %d columns, expected 1 to %d", columnCount, maxColumnCount)
	}
	current := s.addResult()
	current.isResultSet, current.RowCount = true, 0
	if s.capabilities&(capabilityCachedMetadata|capabilityOptionalMetadata) != 0 && len(fields.content) > 0 && fields.content[0] == 0 {
		s.finishColumns()
	} else {
		s.metadata, s.state, s.remainingCount = metadata{}, stateColumns, int(columnCount)
	}
	return nil
}

func (s *replyScanner) finishColumns() {
	if s.getResult().Columns, s.state = s.columns, stateRows; s.getEOFCount() > 0 {
		s.state = stateColumnsEnd
	}
}

// parseEOF returns the status.
func parseEOF(fields *reader) uint64 {
	fields.takeBytes(2) // the number of warnings
	return fields.takeInteger(2)
}

func (s *replyScanner) finishRows(fields *reader) {
	current := s.getResult()
	if s.getEOFCount() == 0 {
		fields.takeLength()
		fields.takeLength()
		s.setStatus(current, fields.takeInteger(2))
	} else {
		s.setStatus(current, parseEOF(fields))
	}
	if current.status&statusCursorExists != 0 {
		current.RowCount, current.IsTruncated = -1, true
	}
}

// finishResult takes an OK packet after its marker.
func (s *replyScanner) finishResult(current *result, fields *reader) {
	const maxRowCount = 1 << 31
	current.RowCount, current.InsertID = int(min(fields.takeLength(), maxRowCount)), int64(fields.takeLength())
	s.setStatus(current, fields.takeInteger(2))
	current.HasWarnings = fields.takeInteger(2) > 0
	// After UPDATE the text is "Rows matched: 1  Changed: 0  Warnings: 0", in the server's language.
	for word := range strings.FieldsSeq(string(fields.takeString())) {
		if number, err := strconv.Atoi(word); err == nil && number >= 0 && len(current.counts) < 3 {
			current.counts = append(current.counts, number)
		}
	}
}

func (s *replyScanner) setStatus(current *result, status uint64) {
	if current.status, current.hasStatus, s.state = status, true, stateComplete; status&statusMoreResults != 0 {
		s.state = stateResult
	}
}

// startDefinitions takes the reply to commandPrepare after its marker.
func (s *replyScanner) startDefinitions(fields *reader) {
	s.statementID = uint32(fields.takeInteger(4))
	s.columnCount, s.parameterCount, s.state = int(fields.takeInteger(2)), int(fields.takeInteger(2)), stateDefinitions
	for _, count := range []int{s.columnCount, s.parameterCount} {
		if count > 0 {
			s.remainingCount += count + s.getEOFCount()
		}
	}
	if s.remainingCount == 0 {
		s.state = stateComplete
	}
}
