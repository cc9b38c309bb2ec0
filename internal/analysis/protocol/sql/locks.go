package sql

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/sql/syntax"
)

// heldLock is a lock that a transaction or a session holds. A shared one is a read of the exclusive one, which was absent.
type heldLock struct {
	acquisition protocol.Operation
	name        string // of formatLockName, for a transaction's lock
	count       int    // of a session's acquisitions, of which others notice only the first
	// mayBeReleased marks a lock of InnoDB that a rollback to a savepoint may have released.
	mayBeReleased bool
}

func (l *heldLock) newRelease() protocol.Operation {
	release := l.acquisition
	if release.Kind == protocol.KindLock {
		release.Kind, release.IsUncertain = protocol.KindUnlock, release.IsUncertain || l.mayBeReleased
	} else if l.mayBeReleased {
		release.Value = protocol.Value{}
	}
	return release
}

// formatLockName returns a text that is equal for equal acquisitions.
func formatLockName(acquisition *protocol.Operation) string {
	const typicalSize = 128
	name := append(append(make([]byte, 0, typicalSize), acquisition.KeyColumns...), ' ')
	name = acquisition.AppendTarget(append(append(name, acquisition.Kind.String()...), ' '))
	return string(strconv.AppendBool(append(name, 0, byte(acquisition.Value.State)), acquisition.IsUncertain))
}

func (a *access) newLock(kind protocol.Kind, rows footprint) protocol.Operation {
	lock := a.newOperation(kind, rows, "")
	lock.Namespace = append([]byte(protocol.LockNamespace+":"), a.namespace...)
	return lock
}

// lockRows takes a lock until the end of the transaction, and reports whether it is new.
func (a *access) lockRows(rows footprint, mode syntax.Lock, isCertain bool) bool {
	lock := a.newLock(protocol.KindLock, rows)
	if lock.IsUncertain = !isCertain; mode == syntax.LockShared || !a.isOpen {
		lock.Kind, lock.IsUncertain = protocol.KindRead, false
		if isCertain && rows.key != nil {
			lock.Value = protocol.NewExistence(false)
		}
	}
	if !a.isOpen { // the statement takes effect at one instant, at which the lock is free
		a.addOperation(lock)
		return false
	}
	return a.addTransactionLock(lock)
}

// lockScannedRows adds what InnoDB locks beside the rows that match: from REPEATABLE READ on, every row and gap
// that it scans, which depends on the indexes.
func (a *access) lockScannedRows(mode syntax.Lock) {
	if a.Dialect.IsMySQL && a.getEffectiveIsolation() >= protocol.IsolationRepeatableRead && (!a.hasIdentity || a.rowCount != len(a.keys)) {
		a.lockRows(footprint{}, mode, false)
	}
}

func (s *Session) addTransactionLock(acquisition protocol.Operation) bool {
	name := formatLockName(&acquisition)
	if s.isLocked[name] || len(s.locks) >= maxUncommittedCount {
		return false
	}
	if s.isLocked == nil {
		s.isLocked = map[string]bool{}
	}
	s.isLocked[name], s.locks = true, append(s.locks, heldLock{acquisition: acquisition, name: name})
	return true
}

// releaseTransactionLocks releases all but the first keptCount locks. Of a lock that one request
// both takes and releases, the reply does not show when it was held, so it has no operations.
func (s *Session) releaseTransactionLocks(keptCount int) {
	for index := keptCount; index < len(s.locks); index++ {
		if delete(s.isLocked, s.locks[index].name); index < s.reportedLockCount {
			s.addOperation(s.locks[index].newRelease())
		}
	}
	s.locks, s.reportedLockCount = s.locks[:keptCount], min(s.reportedLockCount, keptCount)
}

// markLocksUncertain takes all but the first keptCount locks at a rollback to a savepoint. InnoDB keeps them,
// unless they are those of inserted rows, or the savepoint precedes its first statement in the transaction.
func (s *Session) markLocksUncertain(keptCount int) {
	for index := len(s.locks) - 1; index >= keptCount; index-- {
		held := &s.locks[index]
		if held.mayBeReleased {
			continue
		}
		delete(s.isLocked, held.name) // a later statement may have to wait for it again
		if held.mayBeReleased = true; index < s.reportedLockCount {
			s.addOperation(held.newRelease())
		} else if held.acquisition.Kind == protocol.KindLock {
			held.acquisition.IsUncertain = true
		}
	}
}

func (s *Session) addSessionLock(acquisition protocol.Operation) {
	name := formatLockName(&acquisition)
	if s.sessionLocks == nil {
		s.sessionLocks = map[string]*heldLock{}
	}
	if held := s.sessionLocks[name]; held != nil {
		held.count++
		return
	}
	if len(s.sessionLocks) < maxUncommittedCount {
		s.sessionLocks[name] = &heldLock{acquisition: acquisition, count: 1}
	}
	s.addOperation(acquisition)
}

func (s *Session) releaseSessionLock(acquisition protocol.Operation) {
	name := formatLockName(&acquisition)
	held := s.sessionLocks[name]
	if held == nil {
		return
	}
	if held.count--; held.count == 0 {
		delete(s.sessionLocks, name)
		s.addOperation(held.newRelease())
	}
}

// releaseSessionLocks releases those of tables, or else the named ones.
func (s *Session) releaseSessionLocks(isOfTables bool) {
	for _, name := range slices.Sorted(maps.Keys(s.sessionLocks)) {
		held := s.sessionLocks[name]
		table, isOfTable := strings.CutPrefix(string(held.acquisition.Namespace), protocol.LockNamespace+":")
		if isOfTable != isOfTables {
			continue
		}
		if isOfTable && held.acquisition.Kind == protocol.KindLock {
			s.addOperation(newTableBarrier(table))
		}
		delete(s.sessionLocks, name)
		s.addOperation(held.newRelease())
	}
}

// newTableBarrier returns the operation that puts the release of a table's lock before the reads that have waited for it.
func newTableBarrier(namespace string) protocol.Operation {
	return protocol.Operation{Kind: protocol.KindWrite, Namespace: []byte(namespace), IsUncertain: true, IsIndirect: true}
}

// applyTableLock handles LOCK TABLE, which in MySQL outlasts the transaction.
func (a *access) applyTableLock() {
	lock := a.newLock(protocol.KindRead, footprint{})
	if a.table.Lock == syntax.LockExclusive {
		lock.Kind = protocol.KindLock
	}
	read := a.newOperation(protocol.KindRead, footprint{}, "")
	read.IsIndirect = true
	if a.Dialect.IsMySQL {
		a.addSessionLock(lock)
	} else if a.addTransactionLock(lock) && lock.Kind == protocol.KindLock {
		a.addUncommitted(newTableBarrier(string(a.namespace)))
	}
	a.addOperation(read)
}

// applyLockCall handles PostgreSQL's advisory locks and MySQL's GET_LOCK. result is unknown unless the function was called exactly once.
func (s *Session) applyLockCall(e *Execution, call syntax.Call, result Datum) {
	if strings.HasSuffix(call.Name, "unlock_all") || call.Name == "release_all_locks" {
		if e.Failure == nil {
			s.releaseSessionLocks(false)
		}
		return
	}
	lock := protocol.Operation{Kind: protocol.KindLock, Namespace: []byte(protocol.LockNamespace), Key: s.formatLockKey(e, call)}
	isConditional := strings.Contains(call.Name, "_try_") || call.Name == "get_lock"
	resultText, _ := result.getValueText(true)
	lock.IsUncertain = lock.Key == nil || call.ResultIndex < 0 || isConditional && resultText != "1"
	read := protocol.Operation{Kind: protocol.KindRead, Namespace: lock.Namespace, Key: lock.Key}
	if strings.HasSuffix(call.Name, "_shared") {
		if lock = read; lock.Key != nil && call.ResultIndex >= 0 && (!isConditional || resultText == "1") {
			lock.Value = protocol.NewExistence(false)
		}
	}
	switch isRelease := strings.Contains(call.Name, "unlock") || call.Name == "release_lock"; {
	case isRelease && e.Failure == nil && !lock.IsUncertain && s.sessionLocks[formatLockName(&lock)] != nil:
		s.releaseSessionLock(lock)
	case isRelease && e.Failure == nil && len(s.sessionLocks) > 0 && resultText != "0": // it may be any that the session holds
		s.addOperation(protocol.Operation{Kind: protocol.KindUnlock, Namespace: lock.Namespace, IsUncertain: true})
	case isRelease, strings.HasPrefix(call.Name, "is_"):
		s.addOperation(read)
	case e.Failure != nil, isConditional && resultText == "0":
		if read.Rejection = protocol.RejectionLocked; e.Failure != nil {
			read.Rejection = e.Failure.Rejection
		}
		if read.Key != nil && read.Rejection != protocol.RejectionNone {
			read.Value = protocol.NewExistence(true)
		}
		s.addOperation(read)
	case strings.Contains(call.Name, "_xact_") && !s.isOpen:
		s.request.IsBlocking = true
		s.addOperation(read)
	case strings.Contains(call.Name, "_xact_"):
		s.request.IsBlocking = true
		s.addTransactionLock(lock)
	default:
		s.request.IsBlocking = true
		s.addSessionLock(lock)
	}
}

// formatLockKey returns nil if an argument is unknown.
func (s *Session) formatLockKey(e *Execution, call syntax.Call) []byte {
	arguments := call.Arguments
	if s.Dialect.IsMySQL { // the second is a timeout
		arguments = arguments[:1]
	}
	var parts []string
	for _, argument := range arguments {
		datum := e.evaluateOperand(argument)
		if datum.Class <= ClassNull {
			return nil
		}
		if argument.Function != "" {
			datum.Text = argument.Function + "(" + datum.Text + ")"
		}
		parts = append(parts, datum.Text)
	}
	if s.Dialect.IsMySQL { // its names belong to the server, and MySQL ignores their case
		return []byte(strings.ToLower(parts[0]))
	}
	return []byte(s.qualifyName(strings.Join(parts, ",")))
}
