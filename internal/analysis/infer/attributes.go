package infer

// attributes are the small fields of an Operation. They share four bytes, which keeps an Operation at 96.
type attributes struct {
	flags    flags
	findings findings
	// tags has the operandKind in its low half and the trait in its high half.
	tags uint8
}

const traitShift, operandKindMask = 4, 1<<4 - 1

// flags say what kind of request an operation stands for, and when it can have taken effect.
type flags uint16

const (
	flagBlocking      flags = 1 << iota // the request may have waited for another
	flagWaits                           // the operation is one that waits, so that it takes effect just before its reply
	flagImmediate                       // the operation may be visible to others as soon as it has started
	flagUncertain                       // the mutation may not have applied
	flagExpires                         // the component may delete the key by itself
	flagMayBeStale                      // the read may come from a replica
	flagToken                           // the value is long enough to be followed to another component
	flagShortNumber                     // the value is a number that counters and identifiers equal by chance
	flagOpaque                          // no decoder understood the request
	flagWide                            // the footprint may cover several keys
	flagDescendants                     // the footprint does not overlap itself
	flagRelayed                         // the request went to a feeder, and only seems to use this key
	flagListed                          // the request returned the key as a result of a wide read
	flagIndirect                        // the request may have caused the mutation through a trigger or a cascade
	flagRejected                        // the read stands for a refused write
	flagAfterSnapshot                   // the statement of a snapshot read, which precedes later writes but follows none
)

func (a *attributes) setFlag(flag flags, isSet bool) {
	if isSet {
		a.flags |= flag
	}
}

func (a *attributes) hasFlag(flag flags) bool { return a.flags&flag != 0 }

// findings say what other operations have shown about the values of this one.
type findings uint8

const (
	findingRecovered       findings = 1 << iota // the mutation has no reply, and End is that of the first observer of its value
	findingAssumed                              // the mutation has no reply, and is only the most plausible source of a value
	findingContested                            // another address or another session's commit may have installed the observed value
	findingRepeated                             // a write that an earlier period has dropped may have installed the observed value
	findingWeakObservation                      // the observed value does not show that an overlapping write came first
	findingZeroIsAbsent                         // digestZero also stands for an absent key, as it does for a counter
	findingSettled                              // a Compactor has kept the operation although every edge to it is final
	findingDistant                              // see Operation.IsDistant
)

func (a *attributes) setFinding(finding findings, isSet bool) {
	if isSet {
		a.findings |= finding
	}
}

func (a *attributes) hasFinding(finding findings) bool { return a.findings&finding != 0 }

// trait is a property that only the operations of one protocol and kind have, so that none has two.
type trait uint8

const (
	traitDecrement          trait = iota + 1 // a counter with a negative delta
	traitHasReply                            // an opaque request received something, even if its End is unknown
	traitOnlyStrings                         // protocol.Operation.ReadsOnlyStrings
	traitLogin                               // protocol.Operation.IsLogin
	traitInserts                             // protocol.Operation.InsertsRow
	traitSharedCommit                        // protocol.Operation.IsSharedCommit
	traitUncacheable                         // protocol.Operation.IsUncacheable
	traitCheck                               // an input, which precedes the Entry of its access
	traitSupersededCheck                     // such an input, if a later one before that Entry showed a change
	traitMayBeRolledBack                     // protocol.Operation.MayBeRolledBack
	traitPresumedRolledBack                  // protocol.Operation.IsPresumedRolledBack, or a read has shown the rollback
)

func (a *attributes) setTrait(added trait, isSet bool) {
	if isSet {
		a.tags = a.tags&operandKindMask | uint8(added)<<traitShift
	}
}

func (a *attributes) hasTrait(expected trait) bool { return trait(a.tags>>traitShift) == expected }

// operandKind says what Operation.operand holds.
type operandKind uint8

const (
	operandNone           operandKind = iota
	operandRevision                   // the revision of the key, which is not 0
	operandStoreRevision              // the component's latest revision when the operation took effect
	operandLength                     // the length of a string or queue; for a mutation, 0 means unknown
	operandSnapshotTime               // the write was refused because of one that took effect after this time
	operandPlacementIndex             // the isolation level is unknown, and this is the index of the read's other Placement
	operandCommandKey                 // the hashCommandKey of an opaque command
	operandSuggestedValue             // the Digest that an opaque request seems to write, which guides the search and is no evidence
	operandElement                    // the Digest of what was pushed or popped, once the state of its queue is a length
	operandFileConflict               // a FileConflict
	operandRequestIndex               // the index of the opaque request of which the operation is a copy
)

func (a *attributes) getOperandKind() operandKind { return operandKind(a.tags & operandKindMask) }

func (a *attributes) hasOperand(kind operandKind) bool { return a.getOperandKind() == kind }

// setOperand replaces any other operand.
func (o *Operation) setOperand(kind operandKind, value int64) {
	o.tags, o.operand = o.tags&^operandKindMask|uint8(kind), value
}

// getOperand returns 0 unless the operand has the given kind.
func (o *Operation) getOperand(kind operandKind) int64 {
	if !o.hasOperand(kind) {
		return 0
	}
	return o.operand
}

// getVersion returns a number that grows with each mutation of the key, which is a revision or a length, or else 0.
func (o *Operation) getVersion() int64 {
	switch o.getOperandKind() {
	case operandRevision, operandStoreRevision, operandLength:
		return o.operand
	default:
		return 0
	}
}
