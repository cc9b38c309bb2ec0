package postgres

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// prepared is a parsed statement or, with its parameters, a portal.
type prepared struct {
	text           string
	instance       syntax.Instance
	parameterTypes []uint32
	rowFormat
	parameters    []sql.Datum
	resultFormats []int16
	isSuspended   bool // a row limit interrupted the portal, which has already taken effect
}

// exchange walks the messages of one request and of its reply in lockstep.
type exchange struct {
	// lastParsed is the statement of the last Parse, even if that failed.
	lastParsed *prepared
	*decoder
	reply         []byte // the unread messages
	notifications [][]byte
	isAnswered    bool // the reply is complete
	isFlushed     bool // the request ends at a Flush
	// isUnrepeatable marks a request that cannot be sent twice, or after a Query, which replaces the unnamed statement.
	isUnrepeatable, hasParse bool
	errorText                string
	// failure is the error until it has been attributed to a statement.
	failure *sql.Failure
	// fatalText describes an error that ended the session. It can follow a commit, so it leaves the outcome open.
	fatalText string
	// label, statements and results are for the summary. label stands for a request without statements.
	label      string
	statements []*prepared
	results    []result
}

// result is the reply to one statement.
type result struct {
	tag      string
	firstRow []sql.Datum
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
			x.request.ErrorClass = classifyError(response.Code)
			switch severity := cmp.Or(response.SeverityUnlocalized, response.Severity); {
			case x.request.ErrorClass == protocol.ErrorExpired:
				x.errorText, x.failure, x.request.Outcome = text, &sql.Failure{IsUnexecuted: true}, protocol.OutcomeAcknowledged
			case severity == "FATAL" || severity == "PANIC":
				x.fatalText, x.reply = text, nil
			default:
				x.errorText, x.failure = text, newFailure(&response)
			}
		case messageType == 'S':
			x.applyParameterStatus(body)
		case messageType == 'A':
			x.notifications = append(x.notifications, body)
		case strings.IndexByte(types, messageType) >= 0:
			return messageType, body
		}
	}
	return 0, nil
}

func (d *decoder) applyParameterStatus(body []byte) {
	var status pgproto3.ParameterStatus
	_ = status.Decode(body) // a malformed one has no name
	switch status.Name {
	case "in_hot_standby":
		d.session.SetReplica(status.Value == "on")
	case "standard_conforming_strings":
		d.session.Dialect.HasBackslashEscapes = status.Value == "off"
	}
}

func (d *decoder) addDelivery(body []byte) {
	var notification pgproto3.NotificationResponse
	if notification.Decode(body) == nil {
		d.session.AddDelivery(notification.Channel, notification.Payload)
	}
}

// applyMessage handles one message of the client.
func (x *exchange) applyMessage(messageType byte, body []byte) (err error) {
	if x.errorText != "" {
		x.visitSkippedMessage(messageType, body)
		return nil
	}
	switch messageType {
	case 'Q':
		err = x.applyQuery(body)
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
			x.statements = append(x.statements, portal)
			x.executePortal(portal)
		}
	case 'C':
		var closure pgproto3.Close
		if err = closure.Decode(body); err == nil {
			delete(x.selectObjects(closure.ObjectType), closure.Name)
		}
	case 'F':
		x.label = "(function call)"
		x.session.Execute(&sql.Execution{Instance: newUnknownInstance()})
	}
	if len(x.preparedStatements)+len(x.portals) > sql.MaxPreparedCount {
		return fmt.Errorf("more than %d prepared statements and portals", sql.MaxPreparedCount)
	}
	return err
}

// visitSkippedMessage gives Session.OnColumnValue the parameters that the server ignored after an error.
func (x *exchange) visitSkippedMessage(messageType byte, body []byte) {
	if x.session.OnColumnValue == nil {
		return
	}
	var parse pgproto3.Parse
	var bind pgproto3.Bind
	if messageType == 'P' && parse.Decode(body) == nil {
		x.lastParsed = x.newPrepared(&parse)
	} else if messageType == 'B' && bind.Decode(body) == nil {
		statement := findPrepared(x.preparedStatements, bind.PreparedStatement)
		if bind.PreparedStatement == "" || x.preparedStatements[bind.PreparedStatement] == nil {
			statement = cmp.Or(x.lastParsed, statement)
		}
		execution := sql.Execution{Instance: statement.instance, Parameters: statement.decodeParameters(&bind)}
		execution.VisitColumnValues(x.session.OnColumnValue)
	}
}

func newUnknownInstance() syntax.Instance { return syntax.Instance{Statement: &syntax.Statement{}} }

func (x *exchange) applyQuery(body []byte) error {
	var query pgproto3.Query
	if err := query.Decode(body); err != nil {
		return err
	}
	portal := &prepared{text: query.String}
	x.statements = append(x.statements, portal)
	for _, instance := range syntax.Parse(query.String, x.session.Dialect) {
		if x.errorText == "" {
			*portal = prepared{text: query.String, instance: instance}
			x.executePortal(portal)
		}
	}
	if messageType, _ := x.readReply("C"); messageType != 0 { // the server found more statements
		x.session.Execute(&sql.Execution{Instance: newUnknownInstance()})
	}
	return nil
}

func (d *decoder) selectObjects(objectType byte) map[string]*prepared {
	if objectType == 'S' {
		return d.preparedStatements
	}
	return d.portals
}

// findPrepared returns an unknown statement for one that was made with PREPARE or DECLARE.
func findPrepared(objects map[string]*prepared, name string) *prepared {
	if found := objects[name]; found != nil {
		return found
	}
	return &prepared{text: name, instance: newUnknownInstance()}
}

// confirmStep reads the reply to Parse or Bind. If that is an error, it is the statement's.
func (x *exchange) confirmStep(replyType string, statement *prepared) bool {
	x.session.Prepare(statement.instance.Statement)
	if x.readReply(replyType); x.errorText == "" {
		return true
	}
	x.statements = append(x.statements, statement)
	x.executePortal(statement)
	return false
}

func (x *exchange) applyParse(body []byte) error {
	var parse pgproto3.Parse
	if err := parse.Decode(body); err != nil {
		return err
	}
	x.isUnrepeatable, x.hasParse = x.isUnrepeatable || parse.Name != "", true
	if x.lastParsed = x.newPrepared(&parse); x.confirmStep("1", x.lastParsed) {
		x.preparedStatements[parse.Name] = x.lastParsed
	}
	return nil
}

func (x *exchange) newPrepared(parse *pgproto3.Parse) *prepared {
	parsed := &prepared{text: parse.Query, parameterTypes: parse.ParameterOIDs}
	parsed.instance.Statement = &syntax.Statement{Kind: syntax.KindNoEffect}
	if instances := syntax.Parse(parse.Query, x.session.Dialect); len(instances) > 0 {
		parsed.instance = instances[0]
	}
	return parsed
}

// isBinaryFormat applies the rule that a single format code covers every value.
func isBinaryFormat(formats []int16, index int) bool {
	return len(formats) > 0 && formats[min(index, len(formats)-1)] == pgproto3.BinaryFormat
}

// getType returns 0 if the type is not known.
func getType(types []uint32, index int) uint32 {
	if index < len(types) {
		return types[index]
	}
	return 0
}

func (p *prepared) decodeParameters(bind *pgproto3.Bind) (parameters []sql.Datum) {
	for index, content := range bind.Parameters {
		parameters = append(parameters, decodeParameter(content, isBinaryFormat(bind.ParameterFormatCodes, index), getType(p.parameterTypes, index)))
	}
	return parameters
}

func (x *exchange) applyBind(body []byte) error {
	var bind pgproto3.Bind
	if err := bind.Decode(body); err != nil {
		return err
	}
	x.isUnrepeatable = x.isUnrepeatable || bind.DestinationPortal != "" || bind.PreparedStatement == "" && !x.hasParse
	portal := *findPrepared(x.preparedStatements, bind.PreparedStatement)
	portal.resultFormats = bind.ResultFormatCodes
	portal.parameters = portal.decodeParameters(&bind)
	if x.confirmStep("2", &portal) {
		x.portals[bind.DestinationPortal], x.boundStatement = &portal, x.preparedStatements[bind.PreparedStatement]
	}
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
		described.rowFormat = x.decodeRowFormat(reply)
		// A driver may describe only the first portal of a statement.
		if bound := x.boundStatement; bound != nil && bound.text == described.text {
			bound.rowFormat = described.rowFormat
		}
	}
	return nil
}

// rowFormat is the content of a RowDescription.
type rowFormat struct {
	columns     []sql.Column
	columnTypes []uint32
}

// decodeRowFormat returns no columns if body is malformed. A simple query gets a description each time, so they are cached.
func (d *decoder) decodeRowFormat(body []byte) rowFormat {
	const maxCachedCount, maxCachedSize = 64, 4 << 10
	format, isCached := d.rowFormats[string(body)]
	var description pgproto3.RowDescription
	if isCached || description.Decode(body) != nil {
		return format
	}
	for _, field := range description.Fields {
		format.columns, format.columnTypes = append(format.columns, sql.Column{Name: string(field.Name)}), append(format.columnTypes, field.DataTypeOID)
	}
	if d.rowFormats == nil || len(d.rowFormats) == maxCachedCount {
		d.rowFormats = map[string]rowFormat{}
	}
	if len(body) <= maxCachedSize {
		d.rowFormats[string(body)] = format
	}
	return format
}

// readResult reads the reply to one statement. isAnswered is false if it has no end.
func (x *exchange) readResult(portal *prepared, execution *sql.Execution) (tag string, isAnswered bool) {
	for {
		switch messageType, body := x.readReply("TDCIs"); messageType {
		case 'T':
			portal.rowFormat = x.decodeRowFormat(body)
		case 'D':
			if execution.ReserveRow() {
				execution.Rows = append(execution.Rows, portal.decodeRow(&x.dataRow, body))
			} else {
				x.session.ResolveCursor(execution)
				execution.VisitExcessRow(portal.columns, func() []sql.Datum { return portal.decodeRow(&x.dataRow, body) }, x.session.OnColumnValue)
			}
		case 'C':
			tag = strings.TrimRight(string(body), "\x00")
			if separator := strings.LastIndexByte(tag, ' '); separator >= 0 {
				if rowCount, err := strconv.Atoi(tag[separator+1:]); err == nil {
					execution.RowCount = rowCount
				}
			}
			return tag, true
		case 's':
			portal.isSuspended, execution.IsTruncated = true, true
			return "(suspended)", true
		default:
			execution.Rows = nil
			return "", messageType != 0
		}
	}
}

func (p *prepared) decodeRow(row *pgproto3.DataRow, body []byte) []sql.Datum {
	if row.Decode(body) != nil {
		return nil
	}
	values := make([]sql.Datum, len(row.Values))
	for index, content := range row.Values {
		values[index] = decodeResult(content, isBinaryFormat(p.resultFormats, index), getType(p.columnTypes, index))
	}
	return values
}

func (x *exchange) executePortal(portal *prepared) {
	execution := sql.Execution{Instance: portal.instance, Parameters: portal.parameters, RowCount: -1}
	isResumed := portal.isSuspended
	tag, isAnswered := x.readResult(portal, &execution)
	if x.isUnrepeatable = x.isUnrepeatable || portal.isSuspended; isResumed {
		x.request.Action |= protocol.ActionQuery
		return
	}
	execution.Columns, execution.Failure, x.failure = portal.columns, x.failure, nil
	switch {
	case execution.Failure != nil:
	case x.isAnswered && !isAnswered, !matchTag(execution.Statement, tag): // the server parsed or rewrote the text differently
		execution.Instance = newUnknownInstance()
	case tag == "ROLLBACK" && (execution.Kind == syntax.KindCommit || execution.Kind == syntax.KindPrepareTransaction): // the transaction had failed
		execution.Statement = &syntax.Statement{Kind: syntax.KindRollback, RequestAction: protocol.ActionCommit, IsChained: execution.IsChained}
		x.request.ErrorClass = protocol.ErrorTransactionAborted
	}
	if len(x.results) < protocol.MaxSummaryPartSize && tag != "" {
		x.results = append(x.results, result{tag, execution.GetFirstRow()})
	}
	x.session.Execute(&execution)
}

// matchTag reports whether the row count in tag is that of the kind of statement that was parsed.
func matchTag(statement *syntax.Statement, tag string) bool {
	index := slices.IndexFunc(statement.Tables, func(table *syntax.Table) bool { return table.IsCounted })
	if index < 0 || tag == "" || tag[0] == '(' {
		return true
	}
	command, _, _ := strings.Cut(tag, " ")
	switch statement.Tables[index].Action {
	case syntax.ActionRead:
		return command == "SELECT"
	case syntax.ActionInsert:
		return command == "INSERT" || command == "COPY"
	case syntax.ActionUpdate:
		return command == "UPDATE"
	case syntax.ActionDelete:
		return command == "DELETE"
	default:
		return true
	}
}

func (x *exchange) summarizeRequest(request *protocol.Request) protocol.Summary {
	var sent, received []string
	for _, statement := range x.statements {
		sent = append(sent, sql.FormatStatement(statement.text, statement.parameters))
	}
	for _, current := range x.results {
		received = append(received, sql.FormatResult(current.tag, current.firstRow))
	}
	if len(received) == 0 && len(sent) > 0 && !x.isAnswered && request.Outcome == protocol.OutcomeUnknown {
		received = []string{"(incomplete reply)"}
	}
	return protocol.NewSummary(request, cmp.Or(strings.Join(sent, "; "), x.label), cmp.Or(x.errorText, x.fatalText, strings.Join(received, "; "), "OK"))
}
