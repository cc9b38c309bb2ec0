package infer

import (
	"strings"

	"reprise/internal/analysis/protocol"
)

// Assumptions is a set of causes that no recording can exclude, and that would let the same bytes at the same times
// result from the opposite order. A proven or likely edge is right if none of its set exists. The values are stored in the index.
type Assumptions uint16

// The assumptions.
const (
	NoUnrecordedWriter Assumptions = 1 << iota // every write of the key is in the recording
	NoTrigger                                  // no logic of the server wrote the key for a request that does not name it
	NoCache                                    // the read found the server's current state
	NoEarlierExpiry                            // the key has no time to live from before the run
	TransactionalTable                         // a transaction's writes are invisible, and its rows locked, until its end
	NoHiddenLock                               // no SQL session held a lock that its traffic does not show
	NoClockJump                                // the clocks of two hosts stayed within their measured error
	NoLateRequest                              // no unanswered request took effect after lateEffectHorizon
	NoEviction                                 // the server did not delete the key to free memory
	SameServer                                 // two addresses that the configuration does not join reach the same data
)

var assumptionTexts = [...]struct{ name, phrase string }{
	{"no_unrecorded_writer", "no unrecorded writer"},
	{"no_trigger", "no trigger"},
	{"no_cache", "no cache"},
	{"no_earlier_expiry", "no time to live from before the run"},
	{"transactional_table", "a transactional table"},
	{"no_hidden_lock", "no hidden lock"},
	{"no_clock_jump", "no paused host"},
	{"no_late_request", "no request applied over 10s late"},
	{"no_eviction", "no eviction"},
	{"same_server", "one server at both addresses"},
}

// ListNames returns the identifiers of the set's members. The result is not nil.
func (a Assumptions) ListNames() []string {
	names := []string{}
	for bit, text := range assumptionTexts {
		if a&(1<<bit) != 0 {
			names = append(names, text.name)
		}
	}
	return names
}

// String returns a phrase such as "no trigger, no cache".
func (a Assumptions) String() string {
	var phrases []string
	for bit, text := range assumptionTexts {
		if a&(1<<bit) != 0 {
			phrases = append(phrases, text.phrase)
		}
	}
	return strings.Join(phrases, ", ")
}

func (a *Assumptions) addIf(assumption Assumptions, isNeeded bool) {
	if isNeeded {
		*a |= assumption
	}
}

// listTimeAssumptions returns what it takes for a reply that preceded a send to show the order of their effects.
func listTimeAssumptions(from, to *Operation, address *Address) (assumed Assumptions) {
	assumed.addIf(NoCache, address.Protocol != "" && to.isPlainRead() && !to.hasFlag(flagMayBeStale))
	assumed.addIf(NoClockJump, from.Host != to.Host)
	return assumed
}

// listValueAssumptions returns what it takes for the observed values to show an order. hasSeveralHosts describes
// the key's operations, since the times of third requests exclude some sources of a value.
func listValueAssumptions(from, to *Operation, address *Address, graded grade, hasSeveralHosts bool) (assumed Assumptions) {
	if graded.basis == BasisRevision { // the revision of an unanswered write is that of a read of its value
		assumed.addIf(NoUnrecordedWriter, from.End == NoEnd || to.End == NoEnd)
		assumed.addIf(SameServer, address.isMerged && from.Address != to.Address)
		return assumed
	}
	// An expiry leaves an absent key or restarts a counter, and so cannot produce other content.
	isByContent := graded.basis == BasisUniqueValue && from.Kind != protocol.KindCounter && !to.hasFinding(findingZeroIsAbsent)
	const lockKinds = 1<<protocol.KindLock | 1<<protocol.KindUnlock
	assumed = NoUnrecordedWriter | listTimeAssumptions(from, to, address)&NoCache
	assumed.addIf(NoTrigger, address.HasHiddenSchema())
	assumed.addIf(NoCache, address.Protocol != "" && (graded.basis == BasisObservedOrder || from.hasFinding(findingRecovered)))
	assumed.addIf(NoEarlierExpiry, address.hasExpiringKeys() && !isByContent)
	assumed.addIf(NoEviction, address.Traits.HasAny(protocol.TraitEviction) && !isByContent)
	assumed.addIf(SameServer, address.isMerged)
	assumed.addIf(TransactionalTable, address.Traits.HasAny(protocol.TraitUntransactedTables))
	assumed.addIf(NoHiddenLock, address.isSQL() && lockKinds&(1<<from.Kind|1<<to.Kind) != 0)
	assumed.addIf(NoClockJump, hasSeveralHosts && graded.confidence != Proven)
	return assumed
}
