package syntax

import (
	"strings"

	"reprise/internal/analysis/protocol"
)

const aggregateFunctions = " array_agg avg bit_and bit_or bool_and bool_or count every group_concat json_agg json_arrayagg" +
	" json_object_agg json_objectagg jsonb_agg jsonb_object_agg max min stddev string_agg sum variance "

var actionsByKind = [...]protocol.Action{
	KindShowSchema: protocol.ActionStatus, KindDefinition: protocol.ActionDefine, KindBegin: protocol.ActionBegin,
	KindCommit: protocol.ActionCommit, KindRollback: protocol.ActionRollback, KindPrepareTransaction: protocol.ActionCommit,
	KindSavepoint: protocol.ActionSession, KindReleaseSavepoint: protocol.ActionSession, KindRollbackToSavepoint: protocol.ActionRollback,
	KindDiscard: protocol.ActionSession, KindUse: protocol.ActionSession,
	KindListen: protocol.ActionSubscribe, KindLockTables: protocol.ActionLockTable, KindUnlockTables: protocol.ActionUnlock,
	KindPrepare: protocol.ActionSession, KindExecute: 0,
}

// classifyStatement completes RequestAction, to which addCall has added the actions of functions. t is the whole statement.
func (p *parser) classifyStatement(t tokens) {
	p.RequestAction |= actionsByKind[p.Kind] | classifyKeywords(t)
	p.trialConstraints, p.isBlock = findTrialConstraints(t)|findVariableConstraints(t), t.getAt(0).isWord("do")
	if p.CallsUnknownFunction && !p.RequestAction.HasAny(protocol.ActionTerminate|protocol.ActionCancel) {
		p.RequestAction |= protocol.ActionScript
	}
	for _, table := range p.Tables {
		if p.Kind != KindLockTables {
			p.RequestAction |= classifyTable(table)
		}
	}
	if p.RequestAction == 0 && (p.Kind == KindData || p.Kind == KindNoEffect || p.Kind == KindSet) { // such as SELECT 1 or DEALLOCATE
		p.RequestAction = protocol.ActionSession
	}
}

// classifyKeywords covers the statements whose Kind does not say what they do.
func classifyKeywords(t tokens) protocol.Action {
	switch first := t.takeToken(); {
	case first.isWord("kill") && t.hasWords("query"):
		return protocol.ActionCancel
	case first.isWord("kill", "shutdown", "restart"):
		return protocol.ActionTerminate
	case first.isWord("call"), first.isWord("do") && t.getLast().kind == tokenString:
		return protocol.ActionScript
	case first.isWord("show") && !t.getAt(0).isWord("warnings", "errors"), first.isWord("explain"):
		return protocol.ActionStatus
	case first.isWord("select") && len(t) == 1 && strings.HasPrefix(t[0].text, "@@"):
		return protocol.ActionStatus
	case first.isWord("fetch"):
		return protocol.ActionQuery
	case first.isWord("commit"):
		return protocol.ActionCommit
	case first.isWord("rollback"):
		return protocol.ActionRollback
	case first.isWord("set") && t.getAt(0).isWord("global"):
		return protocol.ActionDefine
	case first.isWord("vacuum", "reindex", "cluster", "refresh", "optimize", "rename"),
		first.isWord("flush") && (t.hasWords("tables") || t.hasWords("table")),
		first.isWord("create", "drop") && (t.hasWords("trigger") || t.hasWords("index")):
		return protocol.ActionLockTable
	case first.isWord("backup") && (t.hasWords("end") || t.hasWords("unlock")):
		return protocol.ActionUnlock
	case first.isWord("backup"):
		return protocol.ActionLockTable
	default:
		return 0
	}
}

func classifyTable(table *Table) protocol.Action {
	action := [...]protocol.Action{
		ActionRead: protocol.ActionQuery, ActionInsert: protocol.ActionInsert, ActionUpdate: protocol.ActionUpdate,
		ActionDelete: protocol.ActionDelete, ActionModify: protocol.ActionInsert | protocol.ActionUpdate | protocol.ActionDelete,
		ActionTruncate: protocol.ActionDelete | protocol.ActionLockTable, ActionAlter: protocol.ActionLockTable,
		ActionDrop: protocol.ActionDelete | protocol.ActionLockTable,
	}[table.Action]
	if table.Conflict == ConflictUpdate || table.Conflict == ConflictReplace {
		action |= protocol.ActionUpdate
	}
	if table.Action == ActionRead && table.Lock != LockNone {
		action |= protocol.ActionLockRows
	}
	if table.SkipsLocked {
		action |= protocol.ActionSkipLocked
	}
	for _, assignment := range table.Assignments {
		if assignment.DeltaSign != 0 || assignment.IsRelative {
			action |= protocol.ActionRelative
		}
	}
	return action
}

func classifyFunction(name string) protocol.Action {
	switch {
	case name == "pg_terminate_backend":
		return protocol.ActionTerminate
	case name == "pg_cancel_backend":
		return protocol.ActionCancel
	case name == "pg_notify":
		return protocol.ActionPublish
	case name == "nextval":
		return protocol.ActionQuery | protocol.ActionUpdate | protocol.ActionRelative
	case name == "setval":
		return protocol.ActionUpdate
	case strings.HasPrefix(name, "pg_advisory_unlock"), name == "release_lock", name == "release_all_locks":
		return protocol.ActionUnlock
	case strings.HasPrefix(name, "pg_advisory_"), strings.HasPrefix(name, "pg_try_advisory_"), name == "get_lock":
		return protocol.ActionLock
	case isListed(" current_setting is_free_lock is_used_lock pg_current_wal_lsn pg_is_in_recovery to_regclass version ", name):
		return protocol.ActionStatus
	case isListed(aggregateFunctions, name):
		return protocol.ActionQuery | protocol.ActionAggregate
	default:
		return 0
	}
}
