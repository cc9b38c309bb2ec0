package mysql

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol/sql/syntax"
)

// errorEffect is what an error is presumed to have done to the open transaction. An error has no
// status flags, so those of a later reply correct the presumption.
type errorEffect struct {
	isPending bool
	// isRolledBack means that the error is presumed to have ended the transaction, and not only its statement.
	isRolledBack bool
	// isResumable means that the error may be a deadlock of named locks, so that an open transaction in the next reply refutes isRolledBack.
	isResumable bool
	// mayKeepWrites means that the error may be a deadlock of named locks, even if no status flag can show that.
	mayKeepWrites bool
	// mayLoseWrites means that the error ends the transaction if the server has innodb_rollback_on_timeout.
	mayLoseWrites bool
}

// presumeErrorEffect takes a statement that has failed inside a transaction.
func (x *exchange) presumeErrorEffect(instance syntax.Instance, failed *result) errorEffect {
	isUnknown := instance.Kind == syntax.KindUnknown || instance.CallsUnknownFunction
	callsGetLock := hasCall(instance, "get_lock")
	effect := errorEffect{isPending: true}
	switch code := failed.errorCode; {
	case failed.Failure.IsUnexecuted, isXARefusal(code):
	case code == codeDeadlock: // a deadlock of named locks undoes only its statement
		effect.isRolledBack = !callsGetLock || isUnknown || len(instance.Tables) > 0
		// With autocommit off, a statement without a table, such as SELECT LASTVAL(s), can begin another transaction.
		effect.isResumable = effect.isRolledBack && (callsGetLock || isUnknown && x.isAutocommit)
		effect.mayKeepWrites = effect.isRolledBack && (callsGetLock || isUnknown)
	case code == codeRecordChanged, code == codeLockTableFull, isCommitFailure(instance, failed):
		effect.isRolledBack = true
	case mayEndTransaction(instance): // it may have committed before it failed, which no later status tells from a rollback
		effect.isPending = false
	case code == codeLockWaitTimeout:
		effect.mayLoseWrites = true
	}
	return effect
}

// isCommitFailure reports whether the explicit or implicit commit of a statement has failed, which rolls back.
func isCommitFailure(instance syntax.Instance, current *result) bool {
	switch instance.Kind {
	case syntax.KindCommit, syntax.KindBegin:
		return current.Failure != nil && !endsSession(current.errorCode)
	case syntax.KindLockTables:
		return isReadOnlyError(current)
	default:
		return hasSetting(instance, "autocommit") && (isReadOnlyError(current) || current.errorCode == codeLockWaitTimeout)
	}
}

func isXARefusal(code uint64) bool {
	return code == codeXAUnknownID || code == codeXAInvalid || code == codeXAWrongState || code == codeXAOutside
}

// isReadOnlyError relies on the name of the option, which is the same in every language.
func isReadOnlyError(current *result) bool {
	return current.errorCode == codeOptionPrevents && strings.Contains(current.errorText, "read-only")
}

func hasCall(instance syntax.Instance, names ...string) bool {
	return slices.ContainsFunc(instance.Calls, func(call syntax.Call) bool { return slices.Contains(names, call.Name) })
}

func hasSetting(instance syntax.Instance, names ...string) bool {
	return slices.ContainsFunc(instance.Settings, func(setting syntax.Setting) bool { return slices.Contains(names, setting.Name) })
}

// skipsImplicitCommit returns sql.Execution.SkipsImplicitCommit.
func skipsImplicitCommit(instance syntax.Instance, current *result) bool {
	return instance.Kind == syntax.KindDefinition && current.status&statusInTransaction != 0 || isReadOnlyError(current) || isXARefusal(current.errorCode) ||
		isCommitFailure(instance, current)
}

// mayEndTransaction reports whether a statement can commit or roll back by itself.
func mayEndTransaction(instance syntax.Instance) bool {
	switch instance.Kind {
	case syntax.KindData, syntax.KindShowSchema, syntax.KindUse, syntax.KindSavepoint, syntax.KindReleaseSavepoint, syntax.KindRollbackToSavepoint:
		return false
	case syntax.KindNoEffect: // SHOW does not, but ANALYZE TABLE commits
		return instance.ShownSetting == ""
	case syntax.KindSet: // SET PASSWORD and SET DEFAULT ROLE commit
		return hasSetting(instance, "autocommit", "password", "default")
	default:
		return true
	}
}

// correctErrorEffect compares lastError with the status flags of the next statement, before that is applied.
func (x *exchange) correctErrorEffect(instance syntax.Instance, current *result) {
	effect, isOpen := x.lastError, current.status&statusInTransaction != 0
	mayBeginTransaction := !x.isAutocommit && (len(instance.Tables) > 0 || hasCall(instance, "nextval", "setval") || instance.CallsUnknownFunction) && (isOpen || !current.hasStatus)
	isConclusive := !mayEndTransaction(instance) && !mayBeginTransaction
	if isConclusive && !current.hasStatus {
		return
	}
	switch x.lastError = (errorEffect{}); {
	case isConclusive && isOpen && effect.isResumable:
		x.session.ResumeTransaction()
	case isConclusive && !isOpen:
		x.session.ApplyEarlierRollback()
	case effect.mayKeepWrites:
		x.session.KeepAbortedWrites()
	case effect.mayLoseWrites && !isConclusive:
		x.session.MarkPossibleRollback()
	}
}

// startStatement also opens the transaction that a statement starts when autocommit is off.
func (x *exchange) startStatement(instance syntax.Instance, current *result) {
	if x.lastError.isPending {
		x.correctErrorEffect(instance, current)
	}
	isOpen := current.status&statusInTransaction != 0 || !current.hasStatus && !x.isAutocommit
	if isOpen && (instance.Kind == syntax.KindData || instance.Kind == syntax.KindUnknown) && !x.lastError.isRolledBack {
		x.session.BeginTransaction()
	}
}

func (x *exchange) finishStatement(instance syntax.Instance, current *result) {
	switch {
	case current.hasStatus:
		x.applyStatus(current.status)
	case !x.session.IsInTransaction():
		x.session.EndTransaction(current.Failure == nil || !x.presumeErrorEffect(instance, current).isRolledBack)
	case current.Failure != nil && !endsSession(current.errorCode):
		if x.lastError = x.presumeErrorEffect(instance, current); x.lastError.isRolledBack {
			x.session.AbortTransaction()
		}
	}
}
