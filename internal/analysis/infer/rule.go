package infer

import (
	"fmt"
	"time"
)

// Confidence grades an edge. A cycle loses its edge of lowest confidence.
type Confidence uint8

// The grades, in ascending order.
const (
	Guess Confidence = iota + 1
	Likely
	Proven
	// Recorded is the grade of an edge whose two ends were matched without inference.
	Recorded
)

func (c Confidence) String() string {
	return [...]string{"", "guess", "likely", "proven", "recorded"}[min(c, Recorded)]
}

// Rule names the reason for an edge. The values are stored in the index.
type Rule uint8

// The rules that match two recorded ends. Their edges are inferred if the match is ambiguous.
const (
	RuleSendReceive Rule = iota + 1
	RuleSendReady
	RuleConnectAccept
	RuleCloseEOF
	RuleForkStart
	RuleExitWait
	RuleKillSignal
)

// The rules that order requests to a hidden component.
const (
	RuleWriteRead      Rule = iota + RuleKillSignal + 1 // a read observed the value of a write
	RuleReadWrite                                       // a read preceded the write that replaced its value
	RuleWriteWrite                                      // one write replaced another
	RuleRevision                                        // revision numbers order the two
	RuleChain                                           // a counter, append or compare-and-set continued from another
	RuleReleaseAcquire                                  // a lock was released before it was acquired
	RuleMessage                                         // an element or message was pushed or published before it was received
	RuleTiming                                          // one request ended before the other began
	RuleOverlap                                         // overlapping requests, in their estimated order
	RuleContent                                         // an opaque reply held a token from another request
	RuleTwoHops                                         // a token passed from one component to another
	RuleConfigured                                      // the configuration file added the edge
	RuleRequestReply                                    // one process sent a request, and another received its reply
	RuleCachedCopy                                      // a cache answered a request with the response to an earlier one
	RuleStaleRead                                       // a read missed an earlier write; replay does not enforce it
	RuleUnseenConflict                                  // a write and another request to a server did not overlap, and its schema may link them
)

// Further rules that match two recorded ends.
const (
	RuleExecReturn     Rule = iota + RuleUnseenConflict + 1 // the exec or the end of a child, and the return of its vfork
	RuleListenConnect                                       // a listen, and a connect that it let succeed
	RuleExitCheck                                           // the end of a process, and a call other than a wait that noticed it
	RuleFIFOOpen                                            // the opens of the two ends of a FIFO
	RuleBufferSpace                                         // a receive, and a send that may have waited for it
	RuleCloseNotify                                         // the close of a file, and its inotify event
	RuleContinueResume                                      // a SIGCONT, and the next return of the process that was stopped
	RuleStartListing                                        // the start of a process, and a listing of /proc
)

// The rules that keep single accesses to a hidden component in their recorded order.
const (
	RuleSendOrder    Rule = iota + RuleStartListing + 1 // two sends, of which one is asynchronous
	RuleSendDelivery                                    // a send, and a later receive that it may have caused
	RulePeerOrder                                       // two uses of one peer, of which one failed or may have other effects than those on its keys
)

// OrdersTransfers reports whether the rule's edges name accesses that need not stand for requests.
func (r Rule) OrdersTransfers() bool {
	return r == RuleSendOrder || r == RuleSendDelivery || r == RulePeerOrder
}

// StartsAtWrite reports whether the rule orders a write before another operation on its footprint.
func (r Rule) StartsAtWrite() bool {
	return r == RuleWriteRead || r == RuleWriteWrite || r == RuleChain
}

// HoldsEntry reports whether an edge between two accesses ends at the Entry of its target, rather than at the Exit.
func (r Rule) HoldsEntry() bool {
	return r == RuleForkStart || r == RuleSendOrder || r == RulePeerOrder
}

var ruleNames = []string{"", "send_receive", "send_ready", "connect_accept", "close_eof", "fork_start", "exit_wait", "kill_signal",
	"write_read", "read_write", "write_write", "revision", "chain", "release_acquire", "message", "timing", "overlap", "content",
	"two_hops", "configured", "request_reply", "cached_copy", "stale_read", "unseen_conflict", "exec_return", "listen_connect",
	"exit_check",
	"fifo_open", "buffer_space", "close_notify", "continue_resume", "start_listing", "send_order", "send_delivery", "peer_order"}

func (r Rule) String() string {
	if int(r) < len(ruleNames) {
		return ruleNames[r]
	}
	return fmt.Sprintf("rule_%d", uint8(r))
}

// Basis is the kind of evidence for an edge. The values are stored in the index.
type Basis uint8

// The kinds of evidence. Each says what Evidence.Detail holds.
const (
	BasisNone           Basis = iota
	BasisOffset               // a stream offset
	BasisAmbiguous            // the number of candidate senders or messages
	BasisUniqueValue          // nothing: one write produced the value
	BasisOnlyCandidate        // nothing: one write could have left the value
	BasisRepeatedValue        // nothing: several writes could have left the value
	BasisReplacedValue        // nothing: the write replaced the value that was read
	BasisRevision             // a revision
	BasisLength               // a length
	BasisDisjoint             // the nanoseconds between two requests
	BasisEstimate             // the nanoseconds between two estimated effects
	BasisObservedOrder        // nothing: reads of the two values order the writes
	BasisExclusion            // nothing: holders of a lock exclude one another
	BasisToken                // nothing: the two share a token
	BasisUnknownSource        // nothing: no recorded write explains the value
	BasisReadBack             // nothing: a value that was read reverses the estimated order
	BasisOtherAddress         // nothing: the two addresses may be one server
	BasisStaleRead            // nothing: the read may have observed an earlier state
	BasisFeeder               // nothing: values that one component received appeared in the other
	BasisRejection            // nothing: the write caused the refusal of the other
	BasisWait                 // the nanoseconds that the later request took
	BasisCachedCopy           // the nanoseconds between the two requests
	BasisMissedWrite          // nothing: the read returned the value that the write had replaced
	BasisHiddenSchema         // nothing: the requests do not overlap, and the server may link their keys
	BasisUnanswered           // nothing: the write has no reply, and the other request may have observed it
	BasisWallClock            // nothing: the hosts measured no common clock
	BasisClosing              // nothing: the request may have made the server close the connection
	BasisBlockedPop           // nothing: a blocking pop seems to have waited for a push into an empty queue
	BasisUnknownSession       // nothing: the requests do not overlap, and a gap may hide that they use one database
	BasisSentEarlier          // nothing: the send was entered first, and may have reached the same server
	BasisRecovered            // nothing: a read of its value ends an unanswered write
	BasisBarrier              // nothing: the access was entered first, and one of the two is a Contact with IsBarrier
	BasisProvisional          // the send of a reply, or 0: the edge stands in for those that only a later period can find
	BasisBypass               // nothing: the edge stands for a path through a request of an earlier period
)

// IsHidden reports whether an edge is enforced without being listed.
func (b Basis) IsHidden() bool { return b == BasisProvisional || b == BasisBypass }

// restsOnValues reports whether another write of the same value would void the evidence.
func (b Basis) restsOnValues() bool {
	switch b {
	case BasisUniqueValue, BasisOnlyCandidate, BasisReplacedValue, BasisObservedOrder, BasisToken, BasisRejection:
		return true
	default:
		return false
	}
}

// Evidence is the compact form of the reason for an edge.
type Evidence struct {
	Detail uint64
	Basis  Basis
	// IsNearGap marks an edge whose confidence was lowered because events were lost nearby.
	IsNearGap bool
	// Assumptions is empty for a guess.
	Assumptions Assumptions
}

// String returns one printable sentence. It does not quote values, which may be secrets.
func (e Evidence) String() string {
	var text string
	switch duration := time.Duration(e.Detail); e.Basis {
	case BasisNone:
	case BasisOffset:
		text = fmt.Sprintf("stream offset %d", e.Detail)
	case BasisAmbiguous:
		text = fmt.Sprintf("matched in time order among %d candidates", e.Detail)
	case BasisUniqueValue:
		text = "only this recorded write produced the value that was observed"
	case BasisOnlyCandidate:
		text = "no other recorded write of the observed value fits the times"
	case BasisRepeatedValue:
		text = "several writes could have produced the observed value"
	case BasisReplacedValue:
		text = "the read observed the value that the write replaced"
	case BasisRevision:
		text = fmt.Sprintf("revision %d", e.Detail)
	case BasisLength:
		text = fmt.Sprintf("length %d", e.Detail)
	case BasisDisjoint:
		text = fmt.Sprintf("answered %s before the other was sent", duration.Round(time.Microsecond))
	case BasisEstimate:
		text = fmt.Sprintf("the requests overlap within the clock error; their estimated effects are %s apart",
			duration.Round(time.Microsecond))
	case BasisObservedOrder:
		text = "reads of the two values order the writes"
	case BasisExclusion:
		text = "the lock was held until this release"
	case BasisToken:
		text = "the reply contains a token that this request sent"
	case BasisReadBack:
		text = "the requests overlap, and this order explains the values that were read"
	case BasisOtherAddress:
		text = "the two requests used the same key at two addresses, which may be one server"
	case BasisStaleRead:
		text = "the write came first in time, but a cache, replica or snapshot may have served the read"
	case BasisFeeder:
		text = "values that one component received appeared in the other, and the times suggest this order"
	case BasisRejection:
		text = "only this recorded write can have caused the other to be rejected"
	case BasisWait:
		text = fmt.Sprintf("the request took %s and was answered right after this one released its locks", duration.Round(time.Microsecond))
	case BasisCachedCopy:
		text = fmt.Sprintf("a cache seems to have repeated the response to this request, %s later", duration.Round(time.Microsecond))
	case BasisMissedWrite:
		text = "a cache or replica returned a value that the write had already replaced"
	case BasisHiddenSchema:
		text = "answered before the other was sent, and a view, a trigger or other logic of the server may link the two"
	case BasisUnanswered:
		text = "no reply confirms the request, which may have taken effect before the other"
	case BasisWallClock:
		text = "only the wall clocks of the two hosts suggest this order"
	case BasisClosing:
		text = "the request may have made the server close the connection"
	case BasisBlockedPop:
		text = "the pop seems to have waited for this push, unless the queue began with an equal element"
	case BasisUnknownSession:
		text = "answered before the other was sent, and a gap may hide that the two use the same database"
	case BasisSentEarlier:
		text = "sent earlier, and the server may have passed it on or been busy with it"
	case BasisRecovered:
		text = "no reply confirms the write, but it explains a value that was read before the other was sent"
	case BasisBarrier:
		text = "earlier use of the same peer, and one of the two failed or may have other effects than those on its keys"
	case BasisProvisional:
		text = "an access was incomplete at the end of a period, and may turn out to have this order"
	case BasisBypass:
		text = "a request of an earlier period took effect between the two"
	case BasisUnknownSource:
		text = "source unknown: no recorded write explains the observed value"
	}
	if e.IsNearGap {
		text += "; downgraded because of a gap"
	}
	if e.Assumptions != 0 {
		text += "; assumes " + e.Assumptions.String()
	}
	return text
}
