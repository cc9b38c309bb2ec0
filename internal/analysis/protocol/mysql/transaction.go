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
	// isAmbiguous means that the error can have either effect.
	isAmbiguous bool
}

// presumeErrorEffect takes a statement that has failed inside a transaction.
func presumeErrorEffect(instance syntax.Instance, failed *result) errorEffect {
	isUnknown := instance.Kind == syntax.KindUnknown || instance.CallsUnknownFunction
	callsGetLock := hasCall(instance, "get_lock")
	effect := errorEffect{isPending: true}
	switch code := failed.errorCode; {
	case failed.Failure.IsUnexecuted, isXARefusal(code):
	case code == codeDeadlock: // a deadlock of named locks undoes only its statement
		effect.isRolledBack, effect.isAmbiguous = !callsGetLock || isUnknown || len(instance.Tables) > 0, isUnknown || callsGetLock && len(instance.Tables) > 0
	case code == codeRecordChanged, code == codeLockTableFull, isCommitFailure(instance, failed):
		effect.isRolledBack = true
	case instance.Kind == syntax.KindUnknown: // a procedure may also have committed, which no later status tells from a rollback
		effect.isPending = false
	case code == codeLockWaitTimeout: // it depends on innodb_rollback_on_timeout
		effect.isAmbiguous = true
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
	case isConclusive && isOpen && effect.isRolledBack:
		x.session.ResumeTransaction()
	case isConclusive && !isOpen:
		x.session.ApplyEarlierRollback()
	case !isConclusive && effect.isAmbiguous && instance.Kind != syntax.KindRollback:
		if effect.isRolledBack {
			x.session.ResumeTransaction()
		}
		x.session.MarkWritesUncertain()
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
		x.session.EndTransaction(current.Failure == nil || !presumeErrorEffect(instance, current).isRolledBack)
	case current.Failure != nil && !endsSession(current.errorCode):
		effect := presumeErrorEffect(instance, current)
		if effect.isRolledBack {
			x.session.AbortTransaction()
		} else {
			effect.isAmbiguous = effect.isAmbiguous || x.lastError.isAmbiguous
		}
		x.lastError = effect
	}
}
