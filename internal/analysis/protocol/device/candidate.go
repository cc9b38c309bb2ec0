package device

import (
	"slices"

	"reprise/internal/analysis/protocol"
)

// The running configuration of a command line has no namespace. These are the datastores of NETCONF, and
// the keys of their locks. A candidate that sessions share is in CandidateNamespace with either protocol.
const (
	RunningNamespace   = "running"
	CandidateNamespace = "candidate"
	StartupNamespace   = "startup"
)

// maxStagedCount bounds the changes of a Candidate. Past it, the commit may have written anything.
const maxStagedCount = 1 << 16

// Candidate holds the changes of one session that take effect at its commit. The zero Candidate is private.
type Candidate struct {
	// Namespace is that of the running configuration.
	Namespace string
	// IsShared is true if other sessions edit the same candidate. A commit then also applies their changes.
	IsShared bool
	staged   []protocol.Operation
}

// MoveOperations returns a copy of operations in another namespace.
func MoveOperations(operations []protocol.Operation, namespace string) []protocol.Operation {
	moved := slices.Clone(operations)
	for index := range moved {
		if len(namespace) > 0 || !moved[index].IsIndirect { // a newSideEffect stays one
			moved[index].Namespace = []byte(namespace)
		}
	}
	return moved
}

// Stage keeps changes for the commit, and returns their operations on a shared candidate.
func (c *Candidate) Stage(changes []protocol.Operation) []protocol.Operation {
	if c.staged = append(c.staged, changes...); len(c.staged) > maxStagedCount {
		c.staged = []protocol.Operation{newPrefixOperation(protocol.KindWrite, "")}
	}
	if !c.IsShared {
		return nil
	}
	return MoveOperations(changes, CandidateNamespace)
}

// ListCommitted returns the operations of a commit. A value that a later change replaces never takes effect.
func (c *Candidate) ListCommitted() []protocol.Operation {
	var changes []protocol.Operation
	isReplaced := map[string]bool{}
	for _, change := range slices.Backward(c.staged) {
		if !change.IsWide() && isReplaced[string(change.Key)] {
			continue
		}
		if changes = append(changes, change); !change.IsWide() && !change.IsUncertain {
			isReplaced[string(change.Key)] = true
		}
	}
	slices.Reverse(changes)
	if changes = MoveOperations(changes, c.Namespace); !c.IsShared {
		return changes
	}
	for index := range changes {
		changes[index].IsSharedCommit = true
	}
	foreign := protocol.Operation{Kind: protocol.KindWrite, Namespace: []byte(c.Namespace), IsUncertain: true, IsIndirect: true, IsSharedCommit: true}
	return slices.Concat([]protocol.Operation{{Kind: protocol.KindRead, Namespace: []byte(CandidateNamespace)}}, changes, []protocol.Operation{foreign})
}

// MarkUncertain says that another session may have committed or discarded the changes.
func (c *Candidate) MarkUncertain() {
	for index := range c.staged {
		c.staged[index].IsUncertain = true
	}
}

// Clear forgets the changes, as after a commit.
func (c *Candidate) Clear() { c.staged = nil }

// Discard forgets the changes, and returns the operation that resets a shared candidate for all sessions.
func (c *Candidate) Discard() []protocol.Operation {
	if c.Clear(); !c.IsShared {
		return nil
	}
	return []protocol.Operation{{Kind: protocol.KindWrite, Namespace: []byte(CandidateNamespace), IsUncertain: true}}
}

// NewLockOperation returns a KindLock or KindUnlock of a datastore.
func NewLockOperation(kind protocol.Kind, datastore string) protocol.Operation {
	return protocol.Operation{Kind: kind, Namespace: []byte(protocol.LockNamespace), Key: []byte(datastore)}
}

// Reject returns the reads that stand for the refused mutations among operations.
func Reject(operations []protocol.Operation, rejection protocol.Rejection) (reads []protocol.Operation) {
	isLockRead := false
	for _, refused := range operations {
		if !refused.Kind.IsMutation() || refused.Kind == protocol.KindUnlock || refused.IsIndirect && refused.IsWide() {
			continue
		}
		read := protocol.Operation{Kind: protocol.KindRead, Namespace: refused.Namespace, Key: refused.Key, Extent: refused.Extent, Rejection: rejection}
		if rejection == protocol.RejectionLocked {
			if isLockRead {
				continue
			}
			if isLockRead = true; refused.Kind != protocol.KindLock { // the error does not say which datastore is locked
				read = protocol.Operation{Kind: protocol.KindRead, Namespace: []byte(protocol.LockNamespace), Rejection: rejection}
			} else {
				read.Value = protocol.NewExistence(true)
			}
		}
		reads = append(reads, read)
	}
	return reads
}

// HasChanges reports whether the session has changes that it has not committed.
func (c *Candidate) HasChanges() bool { return len(c.staged) > 0 }
