package postgres

import (
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql"
)

// newFailure interprets an error. The detail may be in any language, so only its punctuation is used.
func newFailure(response *pgproto3.ErrorResponse) *sql.Failure {
	failure := &sql.Failure{Table: response.TableName}
	failure.IsUnresolved = response.Where == "" && strings.HasPrefix(response.Code, "42")
	failure.IsInBlock = strings.Contains(response.Where[strings.LastIndexByte(response.Where, '\n')+1:], "inline_code_block") // the outermost frame
	switch response.Code {
	case "23505": // unique_violation: Key (a, b)=(1, x) already exists.
		failure.Rejection, failure.Columns = protocol.RejectionDuplicate, []string{}
		_, key, _ := strings.Cut(response.Detail, "(")
		if columns, values, isFound := strings.Cut(key[:max(strings.LastIndexByte(key, ')'), 0)], ")=("); isFound {
			failure.Columns = strings.Split(strings.ReplaceAll(columns, `"`, ""), ", ")
			failure.Values = strings.SplitN(values, ", ", len(failure.Columns))
		}
	case "23503": // foreign_key_violation: Key (a)=(1) is not present in table "parent", or is still referenced from table "child".
		failure.Rejection = protocol.RejectionConstraint
		if parts := strings.Split(response.Detail, `"`); len(parts) >= 3 {
			failure.Table = parts[len(parts)-2]
		}
	case "23P01", "23514", "23001": // exclusion_violation, check_violation, restrict_violation
		failure.Rejection = protocol.RejectionConstraint
	case "40001": // serialization_failure. Only one that is due to dependencies among transactions has a detail.
		failure.Rejection, failure.InvolvesTransaction = protocol.RejectionSerialization, response.Detail != ""
	case "40P01":
		failure.Rejection = protocol.RejectionDeadlock
	case "55P03", "57014": // lock_not_available, query_canceled
		failure.Rejection = protocol.RejectionLocked
	case "25P02", "42601": // in_failed_sql_transaction, syntax_error
		failure.IsUnexecuted = true
	}
	return failure
}

// classifyError takes an SQLSTATE (PostgreSQL manual, appendix A).
func classifyError(code string) protocol.ErrorClass {
	switch code {
	case "42501":
		return protocol.ErrorPermission
	case "42P01", "42703", "42704", "42883", "3D000", "3F000", "26000", "34000":
		return protocol.ErrorNotFound
	case "23505", "42P04", "42P05", "42P06", "42P07", "42701", "42710", "42723":
		return protocol.ErrorDuplicate
	case "40001":
		return protocol.ErrorSerialization
	case "40P01":
		return protocol.ErrorDeadlock
	case "55P03", "55006":
		return protocol.ErrorLocked
	case "23503", "23001":
		return protocol.ErrorForeignKey
	case "25P02":
		return protocol.ErrorTransactionAborted
	case "57014":
		return protocol.ErrorCanceled
	case "25P04":
		return protocol.ErrorTimeout
	case "25P03", "57P05": // idle_in_transaction_session_timeout, idle_session_timeout
		return protocol.ErrorExpired
	case "57P01", "57P02", "57P04":
		return protocol.ErrorTerminated
	case "53300":
		return protocol.ErrorConnectionLimit
	case "57P03":
		return protocol.ErrorUnavailable
	case "25006":
		return protocol.ErrorReadOnly
	}
	switch class := code[:min(2, len(code))]; class {
	case "0A", "22", "42":
		return protocol.ErrorInvalidRequest
	case "23":
		return protocol.ErrorConstraint
	case "28":
		return protocol.ErrorAuthentication
	case "53":
		return protocol.ErrorResources
	case "58", "XX":
		return protocol.ErrorInternal
	default:
		return protocol.ErrorOther
	}
}
