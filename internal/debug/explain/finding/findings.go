// Package finding defines a candidate for the cause of a failure: its kind, its statements and its evidence.
// One table (rank.go) turns the evidence into a rank and a confidence.
package finding

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/explain/graph"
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
	titles := map[Kind]string{HalfApplied: "half-applied change", ObservedWrite: "another script's write",
		NonRepeatableRead: "non-repeatable read",
		ExternalWrite:     "a change with no known writer", ScriptError: "an error in the script"}
	if title, isSpecial := titles[k]; isSpecial {
		return title
	}
	return strings.ReplaceAll(string(k), "_", " ")
}

// Finding is one instance of an anomaly or a fault, and so a candidate for the cause of a failure.
type Finding struct {
	Kind Kind
	// IsAcrossFootprints marks a cycle whose two dependencies are on different footprints.
	IsCycle, IsAcrossFootprints bool
	// IsOrdered marks a dependency whose direction was fixed, so that it is no race.
	IsOrdered bool
	// IsAwaited marks the write that ended a series of equal replies to a poll.
	IsAwaited bool
	// Key and Channel are raw.
	Key, Channel string
	// Statements describe the finding.
	Statements []Statement
	// Notes holds the requests that make up the finding, with the role of each.
	Notes map[*graph.Request]string
	// AccessSteps are further steps that are not requests.
	AccessSteps []*graph.Step
	// ContextSteps are calls of other actors that no evidence links to the finding.
	ContextSteps []*graph.Step

	// Subject is the operation whose reply the failing script saw, and alternatives are what it could have seen.
	Subject      *graph.Operation
	Alternatives []Alternative
	// Stale, Lost and Final are the read of a cycle, the write that it missed, and the write that was based on it.
	Stale, Lost, Final *graph.Operation
	// UnblockedWait is the wait of the script or its child if no blocker was named for it, or else nil.
	UnblockedWait *graph.Wait
	// Fault is the error that the finding explains, or nil if it explains a value.
	Fault *Fault
	// FailedChild is the child of a finding with the evidence ChildError, or nil.
	FailedChild *graph.Trace
	// Feeds is the symptom that the finding leads to, or nil.
	Feeds *Finding
	// Evidence links the finding to the failure, or limits what it can claim.
	Evidence []Evidence

	// BestChanges had the strongest effect of the trials, and came from BestAlternative.
	BestChanges     *counterfactual.Changes
	BestAlternative Alternative
	// Skipped holds the accesses that this trial did not make, and writes what any trial sent differently.
	Skipped []causal.AccessID
	Writes  []ChangedWrite
}

// NewFinding returns a finding on the footprint of subject.
func NewFinding(kind Kind, subject *graph.Operation, format string, arguments ...any) *Finding {
	found := NewKeylessFinding(kind, subject.Channel, format, arguments...)
	found.Key = subject.Target
	return found
}

// NewKeylessFinding returns a finding on a component, or on none if channel is empty.
func NewKeylessFinding(kind Kind, channel, format string, arguments ...any) *Finding {
	return &Finding{Kind: kind, Channel: channel, Statements: []Statement{NewStatement(format, arguments...)},
		Notes: map[*graph.Request]string{}}
}

// NewCycle is NewFinding for a cycle of the conflict graph.
func NewCycle(kind Kind, subject *graph.Operation, format string, arguments ...any) *Finding {
	found := NewFinding(kind, subject, format, arguments...)
	found.IsCycle = true
	return found
}

// AddNote keeps an earlier role of the request.
func (f *Finding) AddNote(part *graph.Operation, note string) *Finding {
	if f.Notes[part.Request] == "" {
		f.Notes[part.Request] = note
	}
	return f
}

// AddAlternative sets the subject, and adds a reply that it could have had.
func (f *Finding) AddAlternative(subject *graph.Operation, added Alternative) *Finding {
	f.Subject, f.Alternatives = subject, append(f.Alternatives, added)
	return f
}

// RequireCertainWrite keeps the finding from being confirmed unless write certainly changed the footprint of subject.
func (f *Finding) RequireCertainWrite(write, subject *graph.Operation) {
	switch {
	case write.IsCertainWriteOf(subject):
	case write.IsSQL():
		f.AddAssumption(Consistent, "This assumes that the two statements select a common row, which the recording does not show.")
	default:
		f.AddAssumption(Consistent, "The recording does not show for certain what the other request changed.")
	}
}

// ListRequests returns the requests of the finding in order of effect.
func (f *Finding) ListRequests() []*graph.Request {
	return slices.SortedFunc(maps.Keys(f.Notes), func(first, second *graph.Request) int { return first.Position - second.Position })
}

// The roles of the requests that show whether a peer has a change.
const (
	NoteHasChange   = "has the change"
	NoteLacksChange = "lacks the change"
)

// NoteTakesLock is the role of the request that got a lock.
const NoteTakesLock = "takes the lock"

// Alternative is what an operation would have seen in another order.
type Alternative struct {
	// Restored is an operation whose value it would have seen, and Undone a write that it would not have seen.
	Restored, Undone *graph.Operation
	// Additions, if there are any, are writes whose rows or elements it would all have returned.
	Additions []*graph.Operation
	// Value, if not nil, is the value itself.
	Value []byte
	// Control, if not nil, is a value that differs from the recorded one as this one does, except that it keeps the effect
	// of the race. If the failure goes away with that too, then something else than the race has ended it.
	Control []byte
	// IsJoint means that Value also has the changes that other occurrences of the race have lost.
	IsJoint bool
	// IsSuccess stands for a reply that accepts the request.
	IsSuccess bool
	// IsSwap means that the values of restored and undone change places.
	IsSwap bool
	// Repetitions are later requests of the same process that would have had the same reply.
	Repetitions []*graph.Request
	// IsExact means that it is the result of the other order, and not merely a value that occurred. Only then does an unchanged failure
	// refute the finding.
	IsExact bool
}

// ChangedWrite has no Accesses if it is an argument of a program.
type ChangedWrite struct {
	counterfactual.Write
	Process int
}

// Fault is an error that the failing script met: a failed call, a rejected or unanswered request, or a signal.
type Fault struct {
	ID   causal.AccessID
	Time time.Time
	// Request is nil for a call, and SocketAccess is 0 unless it is a connect.
	Request      *graph.Request
	SocketAccess uint64
	// Text is the raw request or target.
	Text string
	// IsIdleWait marks a wait that expired while no request was open.
	IsIdleWait bool
	// IsWait marks a blocked call or a loop. A success in place of its end may come too late for its deadline, and so refutes nothing.
	IsWait bool
}

// GetChannelID returns 0 for a call.
func (f *Fault) GetChannelID() uint64 { return cmp.Or(f.Request, &graph.Request{}).ChannelID }

// GetTrialStart returns where the trials of a finding start, which is zero if it has none.
func (f *Finding) GetTrialStart() causal.AccessID {
	switch {
	case f.Subject != nil:
		return f.Subject.GetStart()
	case f.Fault != nil && f.Fault.SocketAccess != 0:
		return causal.AccessID{Process: f.Fault.ID.Process, Number: f.Fault.SocketAccess}
	default:
		return causal.AccessID{}
	}
}

// GetFailedProcess returns the process that met the error of the finding, or -1 if it explains a value.
func (f *Finding) GetFailedProcess() int {
	switch {
	case f.Fault != nil:
		return f.Fault.ID.Process
	case f.FailedChild != nil:
		return f.FailedChild.ID.Process
	default:
		return -1
	}
}

// GetChangedTarget returns the footprint whose value the best trial of a race changed. One reply may have several.
func (f *Finding) GetChangedTarget() string {
	return cmp.Or(f.BestAlternative.Restored, f.BestAlternative.Undone, f.Subject).Target
}

// AddDelay appends the finding for a wait that led to f.
func (f *Finding) AddDelay(delay *Finding) {
	f.Statements, f.AccessSteps = slices.Concat(f.Statements, delay.Statements), append(f.AccessSteps, delay.AccessSteps...)
	maps.Copy(delay.Notes, f.Notes)
	f.ContextSteps = append(f.ContextSteps, delay.ContextSteps...)
	f.Notes = delay.Notes
	f.CopyAssumptions(delay)
}

// AddContext adds a sentence on a recorded call, and its step.
func (f *Finding) AddContext(step *graph.Step, format string, arguments ...any) {
	f.AddStatement(format, arguments...)
	f.ContextSteps = append(f.ContextSteps, step)
}

// IsSymptom reports whether a finding is linked to the failure, and leaves open why the peer answered as it did.
func (f *Finding) IsSymptom() bool {
	if f.Fault != nil {
		return !f.HasEvidence(RefutedByTrial) && (f.HasEvidence(QuotedInMessage) || f.HasEvidence(LastObservation)) && !f.Fault.IsIdleWait
	}
	return (f.Kind == UnexpectedValue || f.Kind == ExternalWrite) && f.Subject != nil && f.GetEffect() >= EffectLine
}

// GetSymptomAccess returns the access of a symptom, with its request unless it is a call.
func (f *Finding) GetSymptomAccess() *Fault {
	if f.Fault != nil {
		return f.Fault
	}
	shown := f.ListRequests()[len(f.Notes)-1]
	if f.Subject != nil {
		shown = f.Subject.Request
	}
	return &Fault{ID: shown.GetAccessID(), Time: shown.SendTime, Request: shown, Text: string(shown.Sent)}
}
