package mysql

import (
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql"
)

// The error codes that the decoder interprets.
const (
	codeRecordChanged    = 1020
	codeServerShutdown   = 1053
	codeDuplicateEntry   = 1062
	codeSyntaxError      = 1064
	codeLockWaitTimeout  = 1205
	codeLockTableFull    = 1206
	codeDeadlock         = 1213
	codeOptionPrevents   = 1290
	codeQueryInterrupted = 1317
	codeXAUnknownID      = 1397
	codeXAInvalid        = 1398
	codeXAWrongState     = 1399
	codeXAOutside        = 1400
	codeRowIsReferenced  = 1451
	codeNoReferencedRow  = 1452
	codeConnectionKilled = 1927
	codeStatementTimeout = 1969
	codeQueryTimeout     = 3024
	codeLockNoWait       = 3572
	codeCheckViolated    = 3819
	codeConstraintFailed = 4025
)

// newFailure interprets an error. The message may be in any language, so only its punctuation and SQL keywords are used.
func newFailure(code uint64, message string) *sql.Failure {
	failure := &sql.Failure{}
	switch code {
	case codeDuplicateEntry: // Duplicate entry '7' for key 'PRIMARY'. An index is usually named after its first column.
		failure.Rejection = protocol.RejectionDuplicate
		if parts := strings.Split(message, "'"); len(parts) == 5 {
			index := strings.ToLower(parts[3][strings.LastIndexByte(parts[3], '.')+1:])
			if failure.Values = []string{parts[1]}; index != "primary" {
				failure.Columns = []string{index}
			}
		}
	case codeRowIsReferenced: // (`database`.`child`, CONSTRAINT `name` FOREIGN KEY (`a`) REFERENCES `parent` (`id`))
		failure.Rejection, failure.Table = protocol.RejectionConstraint, findQuotedName(message, "`.`")
	case codeNoReferencedRow:
		failure.Rejection, failure.Table = protocol.RejectionConstraint, findQuotedName(message, "REFERENCES `")
	case codeCheckViolated, codeConstraintFailed:
		failure.Rejection = protocol.RejectionConstraint
	case codeRecordChanged:
		failure.Rejection = protocol.RejectionSerialization
	case codeDeadlock:
		failure.Rejection = protocol.RejectionDeadlock
	case codeLockWaitTimeout, codeLockNoWait, codeQueryInterrupted, codeStatementTimeout, codeQueryTimeout:
		failure.Rejection = protocol.RejectionLocked
	case codeSyntaxError:
		failure.IsUnexecuted = true
	}
	return failure
}

// findQuotedName returns what lies between prefix and the next backquote.
func findQuotedName(message, prefix string) string {
	_, rest, _ := strings.Cut(message, prefix)
	name, _, _ := strings.Cut(rest, "`")
	return strings.ToLower(name)
}

// endsSession reports whether an error can follow a commit, so that it leaves the outcome open.
func endsSession(code uint64) bool { return code == codeServerShutdown || code == codeConnectionKilled }

// classifyError takes an error number. The comments give the names of mysqld_error.h without their prefix.
func classifyError(code uint64) protocol.ErrorClass {
	switch code {
	case codeSyntaxError, 1136, 1264, 1292, 1366, 1406: // a wrong count, range, type or size of values
		return protocol.ErrorInvalidRequest
	case 1045, 1698: // ACCESS_DENIED_ERROR, ACCESS_DENIED_NO_PASSWORD_ERROR
		return protocol.ErrorAuthentication
	case 1044, 1142, 1143, 1227: // DBACCESS_, TABLEACCESS_, COLUMNACCESS_ and SPECIFIC_ACCESS_DENIED_ERROR
		return protocol.ErrorPermission
	case 1049, 1051, 1054, 1146, 1305: // BAD_DB_ERROR, BAD_TABLE_ERROR, BAD_FIELD_ERROR, NO_SUCH_TABLE, SP_DOES_NOT_EXIST
		return protocol.ErrorNotFound
	case codeDuplicateEntry, 1007, 1050, 1060, 1061: // DB_CREATE_EXISTS, TABLE_EXISTS_ERROR, DUP_FIELDNAME, DUP_KEYNAME
		return protocol.ErrorDuplicate
	case codeRecordChanged:
		return protocol.ErrorSerialization
	case codeDeadlock:
		return protocol.ErrorDeadlock
	case codeLockWaitTimeout, codeLockNoWait:
		return protocol.ErrorLocked
	case codeRowIsReferenced, codeNoReferencedRow:
		return protocol.ErrorForeignKey
	case codeCheckViolated, codeConstraintFailed, 1048: // BAD_NULL_ERROR
		return protocol.ErrorConstraint
	case codeQueryInterrupted:
		return protocol.ErrorCanceled
	case codeStatementTimeout, codeQueryTimeout:
		return protocol.ErrorTimeout
	case 4031: // CLIENT_INTERACTION_TIMEOUT
		return protocol.ErrorExpired
	case codeServerShutdown, codeConnectionKilled:
		return protocol.ErrorTerminated
	case 1040, 1203: // CON_COUNT_ERROR, TOO_MANY_USER_CONNECTIONS
		return protocol.ErrorConnectionLimit
	case 1226: // USER_LIMIT_REACHED
		return protocol.ErrorRateLimit
	case 1021, 1037, 1041, 1114: // DISK_FULL, OUTOFMEMORY, OUT_OF_RESOURCES, RECORD_FILE_FULL
		return protocol.ErrorResources
	case codeOptionPrevents, 1792, 1836: // CANT_EXECUTE_IN_READ_ONLY_TRANSACTION, READ_ONLY_MODE
		return protocol.ErrorReadOnly
	default:
		return protocol.ErrorOther
	}
}
