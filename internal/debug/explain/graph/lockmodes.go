package graph

import (
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
)

// tableLockModes lists those of PostgreSQL from the weakest. Each row of tableLockConflicts has an X for the modes that one excludes.
var (
	tableLockModes = []string{"access share", "row share", "row exclusive", "share update exclusive", "share", "share row exclusive",
		"exclusive", "access exclusive"}
	tableLockConflicts = []string{".......X", "......XX", "....XXXX", "...XXXXX", "..XX.XXX", "..XXXXXX", ".XXXXXXX", "XXXXXXXX"}

	getTableLockPattern = CompileLazily(`(?is)\block\s[^;]*\sin\s+([a-z\s]+?)\s+mode\b`)
	// getShareLockPattern matches the statements that keep only writers from a table.
	getShareLockPattern = CompileLazily(`(?is)\bcreate\s+(unique\s+)?index\b|\block\s+tables?(\s+[^\s,]+\s+read(\s+local)?,?)+\W*$`)
	// getMaintenancePattern matches the statements that keep neither readers nor writers from a table.
	getMaintenancePattern = CompileLazily(`(?is)\bindex\s+concurrently\b`)
	getRowLockPattern     = CompileLazily(`(?is)\bfor\s+(key\s+)?share\b|\block\s+in\s+share\s+mode\b`)
)

// getTableLockMode returns an index into tableLockModes. A statement that locks tables in an unknown way has the strongest.
func (r *Request) getTableLockMode() int {
	mode := "access exclusive"
	switch matches := getTableLockPattern().FindAllSubmatch(r.Sent, -1); {
	case !r.LocksTable() && r.IsPlainRead():
		mode = "access share"
	case !r.LocksTable() && r.IsQuery():
		mode = "row share"
	case !r.LocksTable():
		mode = "row exclusive"
	case len(matches) == 1:
		mode = strings.Join(strings.Fields(strings.ToLower(string(matches[0][1]))), " ")
	case getMaintenancePattern().Match(r.Sent):
		mode = "share update exclusive"
	case getShareLockPattern().Match(r.Sent):
		mode = "share"
	}
	if index := slices.Index(tableLockModes, mode); index >= 0 {
		return index
	}
	return len(tableLockModes) - 1
}

// MayWaitFor reports whether the locks of the SQL statement holder can exclude those of the request, on a common table or row.
func (r *Request) MayWaitFor(holder *Request) bool {
	const changes = protocol.ActionInsert | protocol.ActionUpdate | protocol.ActionDelete
	switch {
	case !r.IsSQL(), (r.Action | holder.Action).HasAny(protocol.ActionLock), r.Action == 0, holder.Action == 0:
		return true
	case r.LocksTable() && getMaintenancePattern().Match(r.Sent): // it also waits for every older transaction
		return true
	case r.LocksTable() || holder.LocksTable():
		return tableLockConflicts[r.getTableLockMode()][holder.getTableLockMode()] == 'X' ||
			holder.Action.HasAny(changes) && !r.LocksTable() && !r.IsPlainRead()
	}
	held := getRowLockPattern().FindSubmatch(holder.Sent)
	switch {
	case held == nil || holder.Action.HasAny(changes):
		return true
	case !r.Action.HasAny(changes):
		return !getRowLockPattern().Match(r.Sent)
	default: // FOR KEY SHARE allows an update of other columns
		return held[1] == nil || r.Action.HasAny(protocol.ActionDelete) || r.IsRefusedForLock()
	}
}
