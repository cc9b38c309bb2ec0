package explain

import (
	"maps"
	"slices"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
	"reprise/internal/replay/counterfactual"
)

// Kind names an anomaly or a fault.
type Kind string

// The cycles of the conflict graph. A and B are actors, and x and y are footprints.
const (
	LostUpdate        Kind = "lost_update"         // A reads x, B writes x, A overwrites x
	CheckThenInsert   Kind = "check_then_insert"   // A finds x free, B inserts it, A inserts it too
	CheckThenAct      Kind = "check_then_act"      // A reads x, B changes x, A acts on what it read
	WriteConflict     Kind = "write_conflict"      // B writes x, so the peer rejects A's write of x
	WriteSkew         Kind = "write_skew"          // A reads y and writes x, while B reads x and writes y
	StaleWrite        Kind = "stale_write"         // A reads y, B changes y, A copies the old value to x
	WriteCycle        Kind = "write_cycle"         // A and B write x and y in opposite orders
	OverwrittenWrite  Kind = "overwritten_write"   // A writes x, B writes x, A reads x
	NonRepeatableRead Kind = "non_repeatable_read" // A reads x, B writes x, A reads x
	PhantomRead       Kind = "phantom_read"        // the same for a set of keys
	ReadSkew          Kind = "read_skew"           // A reads y before B's change of x and y, and x after it
	IntermediateRead  Kind = "intermediate_read"   // B writes x, A reads x, B writes x
	Deadlock          Kind = "deadlock"            // actors wait for each other's locks
	ExpiredLock       Kind = "expired_lock"        // B takes a lock that A still relies on
	BrokenLock        Kind = "broken_lock"         // the same after a third request removed it
)

// The single dependencies, which are races if nothing fixes their direction.
const (
	EarlyRead     Kind = "early_read"     // A reads x before B writes it
	ObservedWrite Kind = "observed_write" // A reads what B wrote
	StaleRead     Kind = "stale_read"     // A reads from a replica or snapshot that lacks an acknowledged write
	Reordering    Kind = "reordering"     // the messages of two senders arrive in the other order
	MissedMessage Kind = "missed_message" // another consumer takes the message, or it precedes the subscription
	ExternalWrite Kind = "external_write" // a value changes and no recorded request changes it
	LockWait      Kind = "lock_wait"      // A does not get a lock that B holds
)

// The faults.
const (
	Timeout            Kind = "timeout"
	UnknownOutcome     Kind = "unknown_outcome" // a change that got no conclusive reply
	HalfApplied        Kind = "half_applied"    // a change that reached some of its targets
	DuplicateRetry     Kind = "duplicate_retry" // a retry of a change that had taken effect
	MisattributedReply Kind = "misattributed_reply"
	UnexpectedValue    Kind = "unexpected_value" // a reply that the failure depends on, and that no other actor influenced
	Killed             Kind = "killed"
	ScriptError        Kind = "script_error" // an exception that a defect of the code raises
	KindError          Kind = "error"        // a failed call or a rejected request
)

// FormatTitle returns the kind as a heading, such as "lost update".
func (k Kind) FormatTitle() string {
	titles := map[Kind]string{HalfApplied: "half-applied change", ObservedWrite: "another script's write", NonRepeatableRead: "non-repeatable read",
		ExternalWrite: "a change with no known writer", ScriptError: "an error in the script"}
	if title, isSpecial := titles[k]; isSpecial {
		return title
	}
	return strings.ReplaceAll(string(k), "_", " ")
}

// finding is one instance of an anomaly or a fault, and so a candidate for the cause of a failure.
type finding struct {
	kind Kind
	// isAcrossFootprints marks a cycle whose two dependencies are on different footprints.
	isCycle, isAcrossFootprints bool
	// isOrdered marks a dependency whose direction was fixed, so that it is no race.
	isOrdered bool
	// isAwaited marks the write that ended a series of equal replies to a poll.
	isAwaited bool
	// key and channel are raw.
	key, channel string
	// statements describe the finding.
	statements []statement
	// notes holds the requests that make up the finding, with the role of each.
	notes map[*request]string
	// accessSteps are further steps that are not requests.
	accessSteps []*Step
	// contextSteps are calls of other actors that no evidence links to the finding.
	contextSteps []*Step

	// subject is the operation whose reply the failing script saw, and alternatives are what it could have seen.
	subject      *operation
	alternatives []alternative
	// stale, lost and final are the read of a cycle, the write that it missed, and the write that was based on it.
	stale, lost, final *operation
	// unblockedWait is the wait of the script or its child if no blocker was named for it, or else nil.
	unblockedWait *wait
	// fault is the error that the finding explains, or nil if it explains a value.
	fault *fault
	// feeds is the symptom that the finding leads to, or nil.
	feeds *finding
	// evidence links the finding to the failure, or limits what it can claim.
	evidence []evidence

	// bestChanges had the strongest effect of the trials, and came from bestAlternative.
	bestChanges     *counterfactual.Changes
	bestAlternative alternative
	// skipped holds the accesses that this trial did not make, and writes what any trial sent differently.
	skipped []causal.AccessID
	writes  []changedWrite
}

// newFinding returns a finding on the footprint of subject.
func newFinding(kind Kind, subject *operation, format string, arguments ...any) *finding {
	found := newKeylessFinding(kind, subject.channel, format, arguments...)
	found.key = subject.target
	return found
}

// newKeylessFinding returns a finding on a component, or on none if channel is empty.
func newKeylessFinding(kind Kind, channel, format string, arguments ...any) *finding {
	return &finding{kind: kind, channel: channel, statements: []statement{newStatement(format, arguments...)}, notes: map[*request]string{}}
}

// newCycle is newFinding for a cycle of the conflict graph.
func newCycle(kind Kind, subject *operation, format string, arguments ...any) *finding {
	found := newFinding(kind, subject, format, arguments...)
	found.isCycle = true
	return found
}

// addNote keeps an earlier role of the request.
func (f *finding) addNote(part *operation, note string) *finding {
	if f.notes[part.request] == "" {
		f.notes[part.request] = note
	}
	return f
}

func (f *finding) addAlternative(subject *operation, added alternative) *finding {
	f.subject, f.alternatives = subject, append(f.alternatives, added)
	return f
}

// requireCertainWrite keeps the finding from being confirmed unless write certainly changed the footprint of subject.
func (f *finding) requireCertainWrite(write, subject *operation) {
	switch {
	case write.isCertainWriteOf(subject):
	case write.isSQL():
		f.addAssumption(Consistent, "This assumes that the two statements select a common row, which the recording does not show.")
	default:
		f.addAssumption(Consistent, "The recording does not show for certain what the other request changed.")
	}
}

// listRequests returns the requests of the finding in order of effect.
func (f *finding) listRequests() []*request {
	return slices.SortedFunc(maps.Keys(f.notes), func(first, second *request) int { return first.position - second.position })
}

func (e *Explainer) formatTarget(subject *operation) string {
	if name, isLock := strings.CutPrefix(subject.target, protocol.LockNamespace+":"); isLock && subject.isOnLock() {
		return "the lock of " + e.Formatter.FormatText(name)
	}
	return e.Formatter.FormatText(subject.target)
}

func (e *Explainer) formatKey(subject *operation) string {
	if subject.isFile {
		return e.formatTarget(subject)
	}
	return e.formatTarget(subject) + " on " + display.Escape(subject.channel)
}

// formatReadKey returns the part of the footprint of read that write concerns.
func (e *Explainer) formatReadKey(read, write *operation) string {
	if !read.IsWide() && (write.IsWide() || write.KeyColumns != read.KeyColumns) {
		return e.formatKey(read)
	}
	return e.formatKey(write)
}

// The roles of the requests that show whether a peer has a change.
const (
	noteHasChange   = "has the change"
	noteLacksChange = "lacks the change"
)
