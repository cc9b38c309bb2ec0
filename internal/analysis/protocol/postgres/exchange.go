package postgres

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol"
)

// maxPreparedCount bounds the named statements and portals of a connection.
const maxPreparedCount = 1 << 16

type column struct {
	name    string
	typeOID uint32
}

// prepared is a parsed statement or, with its parameters, a portal.
type prepared struct {
	text           string
	statement      *statement
	parameterTypes []uint32
	columns        []column
	parameters     []protocol.Value
	resultFormats  []int16
	isSuspended    bool // a row limit interrupted the portal, which has already taken effect
}

// exchange walks the messages of one request and of its reply in lockstep.
type exchange struct {
	*decoder
	reply         []byte // the unread messages
	notifications [][]byte
	isAnswered    bool // the reply is complete
	isFlushed     bool // the request ends at a Flush
	errorText     string
	// fatalText describes an error that ended the session. It can follow a commit, so it leaves the outcome open.
	fatalText        string
	sentTexts, notes []string // for the summary
}

// readReply returns the next message that has one of the types. The type is 0 at the end
// of the reply, or at an error, after which the server skips the rest of the request.
func (x *exchange) readReply(types string) (byte, []byte) {
	for x.errorText == "" && len(x.reply) > 0 {
		var messageType byte
		var body []byte
		switch messageType, body, x.reply = cutMessage(x.reply); {
		case messageType == 'E':
			var response pgproto3.ErrorResponse
			_ = response.Decode(body) // the fields before a malformed one are still useful
			text := fmt.Sprintf("error %s: %s", response.Code, response.Message)
			if severity := cmp.Or(response.SeverityUnlocalized, response.Severity); severity == "FATAL" || severity == "PANIC" {
				x.fatalText, x.reply = text, nil
			} else {
				x.errorText = text
			}
		case messageType == 'S':
			var status pgproto3.ParameterStatus
			if status.Decode(body) == nil {
				x.applySetting(status.Name, status.Value)
			}
		case messageType == 'A':
			x.notifications = append(x.notifications, body)
		case strings.IndexByte(types, messageType) >= 0:
			return messageType, body
		}
	}
	return 0, nil
}

func (d *decoder) addDelivery(body []byte) {
	var notification pgproto3.NotificationResponse
	if notification.Decode(body) == nil {
		d.addOperation(protocol.Operation{Kind: protocol.KindDeliver, Namespace: []byte(protocol.ChannelNamespace),
			Key: []byte(d.qualifyName(notification.Channel)), Value: protocol.NewValue([]byte(notification.Payload))})
	}
}

// applyMessage handles one message of the client.
func (x *exchange) applyMessage(messageType byte, body []byte) (err error) {
	switch messageType {
	case 'Q':
		var query pgproto3.Query
		if err = query.Decode(body); err == nil {
			x.sentTexts = append(x.sentTexts, query.String)
			for _, tokens := range splitStatements(query.String) {
				x.executePortal(&prepared{statement: parseStatement(tokens)})
			}
		}
	case 'P':
		err = x.applyParse(body)
	case 'B':
		err = x.applyBind(body)
	case 'D':
		err = x.applyDescribe(body)
	case 'E':
		var execute pgproto3.Execute
		if err = execute.Decode(body); err == nil {
			portal := findPrepared(x.portals, execute.Portal)
			x.sentTexts = append(x.sentTexts, portal.formatText())
			x.executePortal(portal)
		}
	case 'C':
		var closure pgproto3.Close
		if err = closure.Decode(body); err == nil {
			delete(x.selectObjects(closure.ObjectType), closure.Name)
		}
	case 'F':
		x.hasUnknown = true
	}
	if len(x.statements)+len(x.portals) > maxPreparedCount {
		return fmt.Errorf("more than %d prepared statements and portals", maxPreparedCount)
	}
	return err
}

func (d *decoder) selectObjects(objectType byte) map[string]*prepared {
	if objectType == 'S' {
		return d.statements
	}
	return d.portals
}

// findPrepared returns an unknown statement for one that was made with PREPARE or DECLARE.
func findPrepared(objects map[string]*prepared, name string) *prepared {
	if found := objects[name]; found != nil {
		return found
	}
	return &prepared{text: name, statement: &statement{}}
}

func (p *prepared) formatText() string {
	if len(p.parameters) == 0 {
		return p.text
	}
	return fmt.Sprint(p.text, " ", p.parameters[:min(len(p.parameters), protocol.MaxSummaryPartSize)])
}

func (x *exchange) applyParse(body []byte) error {
	var parse pgproto3.Parse
	if err := parse.Decode(body); err != nil {
		return err
	}
	parsed := &prepared{text: parse.Query, statement: &statement{kind: statementNoEffect}, parameterTypes: parse.ParameterOIDs}
	if statements := splitStatements(parse.Query); len(statements) > 0 {
		parsed.statement = parseStatement(statements[0])
	}
	if x.readReply("1"); x.errorText == "" {
		x.statements[parse.Name] = parsed
	}
	return nil
}

// isBinaryFormat applies the rule that a single format code covers every value.
func isBinaryFormat(formats []int16, index int) bool {
	return len(formats) > 0 && formats[min(index, len(formats)-1)] == pgproto3.BinaryFormat
}

func (x *exchange) applyBind(body []byte) error {
	var bind pgproto3.Bind
	if err := bind.Decode(body); err != nil {
		return err
	}
	portal := *findPrepared(x.statements, bind.PreparedStatement)
	portal.resultFormats = bind.ResultFormatCodes
	for index, content := range bind.Parameters {
		var typeOID uint32
		if index < len(portal.parameterTypes) {
			typeOID = portal.parameterTypes[index]
		}
		portal.parameters = append(portal.parameters, decodeValue(content, isBinaryFormat(bind.ParameterFormatCodes, index), typeOID))
	}
	x.portals[bind.DestinationPortal] = &portal
	return nil
}

func (x *exchange) applyDescribe(body []byte) error {
	var describe pgproto3.Describe
	if err := describe.Decode(body); err != nil {
		return err
	}
	described := findPrepared(x.selectObjects(describe.ObjectType), describe.Name)
	if describe.ObjectType == 'S' {
		var description pgproto3.ParameterDescription
		if _, reply := x.readReply("t"); description.Decode(reply) == nil {
			described.parameterTypes = description.ParameterOIDs
		}
	}
	if messageType, reply := x.readReply("Tn"); messageType == 'T' {
		described.columns = parseColumns(reply)
	}
	return nil
}

func parseColumns(body []byte) (columns []column) {
	var description pgproto3.RowDescription
	if description.Decode(body) != nil {
		return nil
	}
	for _, field := range description.Fields {
		columns = append(columns, column{string(field.Name), field.DataTypeOID})
	}
	return columns
}

func (x *exchange) executePortal(portal *prepared) {
	result := execution{statement: portal.statement, parameters: portal.parameters, parameterTypes: portal.parameterTypes, rowCount: -1}
	isResumed := portal.isSuspended
	receivedCount := 0
	for isComplete := false; !isComplete; {
		switch messageType, body := x.readReply("TDCIs"); messageType {
		case 'T':
			portal.columns = parseColumns(body)
		case 'D':
			if receivedCount++; receivedCount == 1 {
				result.setFirstRow(portal, body)
			}
		case 'C':
			result.setTag(strings.TrimRight(string(body), "\x00"))
			fallthrough
		default:
			isComplete, result.isAnswered, portal.isSuspended = true, messageType != 0, isResumed || messageType == 's'
		}
	}
	if x.errorText != "" || isResumed { // the tag of a resumed portal counts only its last rows
		return
	}
	if x.isAnswered && !result.isAnswered || !result.matchTag() { // the server parsed or rewrote the text differently
		result.statement = &statement{}
	}
	if portal.isSuspended && result.kind == statementSelect { // as with LIMIT
		result.rowCount = receivedCount
	}
	if result.rowCount < 0 {
		result.firstRow = nil // it may not be the only row
	}
	if len(x.notes) < protocol.MaxSummaryPartSize && (result.tag != "" || portal.isSuspended) {
		note := cmp.Or(result.tag, "(suspended)")
		if len(result.firstRow) > 0 {
			note += fmt.Sprint(" ", result.firstRow)
		}
		x.notes = append(x.notes, note)
	}
	x.applyExecution(&result)
}

func (e *execution) setTag(tag string) {
	e.tag = tag
	if rowCount, err := strconv.Atoi(tag[strings.LastIndexByte(tag, ' ')+1:]); err == nil {
		e.rowCount = rowCount
	}
}

// matchTag reports whether the server executed the kind of statement that was parsed.
func (e *execution) matchTag() bool {
	var expected string
	switch e.kind {
	case statementSelect:
		expected = "SELECT"
	case statementInsert:
		expected = "INSERT"
	case statementUpdate:
		expected = "UPDATE"
	case statementDelete:
		expected = "DELETE"
	default:
	}
	return e.tag == "" || strings.HasPrefix(e.tag, expected)
}

func (e *execution) setFirstRow(portal *prepared, body []byte) {
	var row pgproto3.DataRow
	if row.Decode(body) != nil {
		return
	}
	columns := portal.columns
	if len(columns) != len(row.Values) {
		columns = slices.Repeat([]column{{}}, len(row.Values))
	}
	for index, content := range row.Values {
		e.firstRow = append(e.firstRow, decodeValue(content, isBinaryFormat(portal.resultFormats, index), columns[index].typeOID))
		e.columnNames = append(e.columnNames, columns[index].name)
	}
}

func (x *exchange) summarizeRequest(request *protocol.Request) string {
	received := x.notes
	if text := cmp.Or(x.errorText, x.fatalText); text != "" {
		received = []string{text}
	} else if len(received) == 0 {
		received = []string{"OK"}
	}
	sent := strings.Join(strings.Fields(strings.Join(x.sentTexts, "; ")), " ")
	return protocol.FormatSummary(request, sent, strings.Join(received, "; "))
}
