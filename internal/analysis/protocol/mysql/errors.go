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
	codeDeadlock         = 1213
	codeQueryInterrupted = 1317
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

// endsTransaction reports whether an error rolls back more than its statement.
func endsTransaction(code uint64) bool { return code == codeDeadlock || code == codeRecordChanged }

// endsSession reports whether an error can follow a commit, so that it leaves the outcome open.
func endsSession(code uint64) bool { return code == codeServerShutdown || code == codeConnectionKilled }
