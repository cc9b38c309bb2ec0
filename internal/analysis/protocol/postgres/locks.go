package postgres

import (
	"maps"
	"slices"

	"reprise/internal/analysis/protocol"
)

// lockNamespace holds advisory locks and the row locks of open transactions.
const lockNamespace = "lock"

func (s *session) addLockOperation(kind protocol.Kind, name string) {
	s.request.IsBlocking = s.request.IsBlocking || kind == protocol.KindLock
	s.addOperation(protocol.Operation{Kind: kind, Namespace: []byte(lockNamespace), Key: []byte(name)})
}

// lockRow records the lock that makes other writers of the row wait for this transaction.
func (s *session) lockRow(table string, key []byte) {
	name := s.qualifyName(table) + ":" + string(key)
	if !s.written[target{lockNamespace, name}] {
		s.markWritten(target{lockNamespace, name})
		s.locks = append(s.locks, name)
		s.addLockOperation(protocol.KindLock, name)
	}
}

// releaseRowLocks releases all but the first keptCount row locks.
func (s *session) releaseRowLocks(keptCount int) {
	for _, name := range s.locks[keptCount:] {
		delete(s.written, target{lockNamespace, name})
		s.addLockOperation(protocol.KindUnlock, name)
	}
	s.locks = s.locks[:keptCount]
}

// removeTransientLocks removes each lock that the request also released. The reply to such a
// request says nothing about when it held the lock.
func (s *session) removeTransientLocks() {
	operations, lockIndexes := s.request.Operations, map[string]int{}
	for index, operation := range operations {
		if string(operation.Namespace) != lockNamespace {
			continue
		}
		if lockIndex, isLocked := lockIndexes[string(operation.Key)]; operation.Kind == protocol.KindLock {
			lockIndexes[string(operation.Key)] = index
		} else if isLocked {
			operations[lockIndex].Kind, operations[index].Kind = 0, 0
		}
	}
	s.request.Operations = slices.DeleteFunc(operations, func(operation protocol.Operation) bool { return operation.Kind == 0 })
}

func (s *session) applyAdvisoryLock(e *execution) {
	key := e.evaluateOperand(e.operand)
	if key.State != protocol.StateKnown || len(s.advisoryLocks) >= maxUncommittedCount {
		s.hasUnknown = true
		return
	}
	if s.advisoryLocks == nil {
		s.advisoryLocks = map[string]int{}
	}
	switch name := s.qualifyName(string(key.Bytes)); {
	case e.kind == statementAdvisoryLock:
		if s.advisoryLocks[name]++; s.advisoryLocks[name] == 1 {
			s.addLockOperation(protocol.KindLock, name)
		}
	case s.advisoryLocks[name] > 1:
		s.advisoryLocks[name]--
	case s.advisoryLocks[name] == 1:
		delete(s.advisoryLocks, name)
		s.addLockOperation(protocol.KindUnlock, name)
	}
}

// releaseAdvisoryLocks is what the end of the session does.
func (s *session) releaseAdvisoryLocks() {
	for _, name := range slices.Sorted(maps.Keys(s.advisoryLocks)) {
		s.addLockOperation(protocol.KindUnlock, name)
	}
	s.advisoryLocks = nil
}
