package mysql

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// exchange applies one command, with the results of its reply, to the session.
type exchange struct {
	*decoder
	replyScanner
	request *protocol.Request
	// text and parameters describe the command.
	text       string
	parameters []sql.Datum
}

// getError returns nil unless the reply ends with an error.
func (x *exchange) getError() *result {
	if count := len(x.results); count > 0 && x.results[count-1].Failure != nil {
		return &x.results[count-1]
	}
	return nil
}

func (x *exchange) applyAuthentication(text string) {
	x.request.Action = protocol.ActionLogin
	if x.text = text; x.request.Role == protocol.RoleChallengeAnswer {
		x.text = "(authenticate)"
	}
	if x.phase = phaseCommands; x.isChallenged {
		x.phase = phaseAuthentication
	}
	x.applyLastStatus()
}

func (x *exchange) applyLastStatus() {
	if count := len(x.results); count > 0 && x.results[count-1].hasStatus {
		x.applyStatus(x.results[count-1].status)
	}
}

// applyStatus follows the server, which also knows of implicit commits and of tables without transactions.
func (d *decoder) applyStatus(status uint64) {
	d.isAutocommit = status&statusAutocommit != 0
	d.session.Dialect.HasBackslashEscapes, d.session.Dialect.HasANSIQuotes = status&statusNoBackslashEscapes == 0, status&statusANSIQuotes != 0
	if status&statusInTransaction != 0 {
		d.session.BeginTransaction()
	} else {
		d.session.EndTransaction(true)
	}
}

func (x *exchange) applyCommand(payload []byte) {
	hasAttributes, isAccepted := x.decoder.capabilities&capabilityQueryAttributes != 0, x.getError() == nil
	x.request.Action = classifyCommand(payload[0])
	switch payload[0] {
	case commandQuery:
		x.text = parseQuery(payload, hasAttributes)
		x.executeStatements(syntax.Parse(x.text, x.session.Dialect))
	case commandPrepare:
		x.applyPreparation(string(payload[1:]))
	case commandExecute:
		statement := x.findStatement(payload)
		x.text, x.parameters, statement.metadata = statement.text, statement.parseExecution(payload, hasAttributes), x.metadata
		x.executeStatements([]syntax.Instance{statement.instance})
	case commandBulkExecute:
		x.applyBulkExecution(x.findStatement(payload), payload)
	case commandUseDatabase:
		if x.text = "USE " + string(payload[1:]); isAccepted {
			x.session.Database = strings.ToLower(string(payload[1:]))
		}
	case commandQuit, commandResetConnection, commandChangeUser:
		x.applyReset(payload)
	case commandResetStatement:
		x.text, x.findStatement(payload).isStreamed = "(reset statement)", nil
	case commandFetch:
		x.text = "(fetch)"
	case commandPing:
		x.text = "(ping)"
	case commandKill: // it ends another session's transaction
		x.text = "(kill)"
		x.executeStatements([]syntax.Instance{newUnknownInstance()})
	default:
		x.text = fmt.Sprintf("(command %#02x)", payload[0])
	}
	// Long data is used up by one execution, and a cursor may not outlive a trial.
	x.request.IsUndoable = x.request.IsUndoable && !hasAttributes && payload[0] != commandPrepare && x.commandOffset == 0 &&
		len(x.results) == 1 && x.results[0].status&statusCursorExists == 0
}

// classifyCommand returns no Action for a command that executes statements, which add their own.
func classifyCommand(command byte) protocol.Action {
	switch command {
	case commandPrepare, commandUseDatabase, commandResetConnection, commandResetStatement, commandPing:
		return protocol.ActionSession
	case commandQuit:
		return protocol.ActionLogout
	case commandFetch:
		return protocol.ActionQuery
	case commandKill:
		return protocol.ActionTerminate
	default:
		return 0
	}
}

func (x *exchange) applyReset(payload []byte) {
	x.session.Reset()
	clear(x.statements)
	x.lastError = errorEffect{}
	switch payload[0] {
	case commandQuit:
		x.text = "(quit)"
	case commandResetConnection:
		x.text = "(reset connection)"
		x.applyLastStatus()
	default:
		x.applyCredentials(&reader{content: payload[1:]}, true)
		x.applyAuthentication("(change user)")
	}
}

func (x *exchange) applyPreparation(text string) {
	added := &prepared{text: text, instance: newUnknownInstance(), parameterCount: x.parameterCount, metadata: x.metadata}
	if instances := syntax.Parse(text, x.session.Dialect); len(instances) == 1 {
		added.instance = instances[0]
	}
	if x.text = "(prepare) " + text; x.getError() == nil {
		x.statements[x.statementID], x.statements[lastStatementID] = added, added
		return
	}
	delete(x.statements, lastStatementID)
	if added.instance.Kind == syntax.KindData { // a table may be missing
		x.executeStatement(added.instance, x.getError())
	}
}

// applyBulkExecution executes the statement once for each row of parameters. The reply counts them all together.
func (x *exchange) applyBulkExecution(statement *prepared, payload []byte) {
	rows := statement.parseBulkExecution(payload)
	x.text, statement.metadata = statement.text, x.metadata
	whole := result{Execution: sql.Execution{RowCount: -1}}
	if len(x.results) > 0 {
		whole = x.results[0]
	}
	x.startStatement(statement.instance, &whole)
	for _, parameters := range rows {
		x.session.Execute(&sql.Execution{Instance: statement.instance, Parameters: parameters, RowCount: -1, HasWarnings: whole.HasWarnings, Failure: whole.Failure})
	}
	x.parameters = rows[0]
	x.finishStatement(statement.instance, &whole)
}

// executeStatements pairs the statements with the results. After an error the server skips the rest.
func (x *exchange) executeStatements(instances []syntax.Instance) {
	for index, instance := range instances {
		if index >= len(x.results) {
			if x.state == stateComplete { // the server split the text differently
				instance = newUnknownInstance()
			}
			x.executeStatement(instance, &result{Execution: sql.Execution{RowCount: -1}})
			continue
		}
		current, hasMore := &x.results[index], index+1 < len(x.results)
		// A procedure may return any number of result sets before its own result, so the later ones cannot be paired.
		if hasMore && (instance.Kind == syntax.KindUnknown && current.isResultSet || index == len(instances)-1) {
			for ; index < len(x.results); index++ {
				x.executeStatement(newUnknownInstance(), &x.results[index])
			}
			return
		}
		if x.executeStatement(instance, current); current.Failure != nil {
			return
		}
	}
}

func (x *exchange) executeStatement(instance syntax.Instance, current *result) {
	execution := current.Execution
	execution.Instance, execution.Parameters = instance, x.parameters
	isUpdate := slices.ContainsFunc(instance.Tables, func(table *syntax.Table) bool { return table.IsCounted && table.Action == syntax.ActionUpdate })
	switch {
	case endsSession(current.errorCode):
		execution.Failure, x.request.Outcome = nil, protocol.OutcomeUnknown
	case !current.hasStatus:
		execution.RowCount, execution.Rows = -1, nil
	case isUpdate && len(current.counts) == 3: // the row count may be that of the changed rows only
		execution.RowCount, execution.IsUnchanged = current.counts[0], current.counts[1] == 0
	case isUpdate:
		execution.RowCount = -1
	}
	execution.SkipsImplicitCommit = skipsImplicitCommit(instance, current)
	x.startStatement(instance, current)
	if x.session.Execute(&execution); instance.Kind == syntax.KindUnknown && current.status&statusInTransaction == 0 {
		x.session.MarkWritesUncertain() // it may have ended the transaction by a rollback
	}
	x.finishStatement(instance, current)
}

func (x *exchange) summarizeRequest(request *protocol.Request) protocol.Summary {
	var received []string
	for _, current := range x.results[:min(len(x.results), protocol.MaxSummaryPartSize)] {
		switch {
		case current.isResultSet && current.RowCount < 0:
			received = append(received, "(cursor)")
		case current.isResultSet:
			received = append(received, sql.FormatResult(fmt.Sprintf("ROWS %d", current.RowCount), current.GetFirstRow()))
		case current.InsertID != 0:
			received = append(received, fmt.Sprintf("OK %d (ID %d)", current.RowCount, current.InsertID))
		default:
			received = append(received, fmt.Sprintf("OK %d", max(current.RowCount, 0)))
		}
	}
	if failed := x.getError(); failed != nil {
		received = []string{fmt.Sprintf("error %d: %s", failed.errorCode, failed.errorText)}
	} else if x.phase == phaseAuthentication {
		received = []string{"password required"}
	}
	return protocol.NewSummary(request, sql.FormatStatement(x.text, x.parameters), cmp.Or(strings.Join(received, "; "), "OK"))
}
