package live

import (
	"bytes"
	"net/netip"
	"slices"
	"sort"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/redis"
)

// A witness of a write with an unknown outcome is an answered request that may overlap its footprint.

// maxWitnessCount bounds the requests of one witnessGroup that are examined on each side of a write.
const maxWitnessCount = 1024

// maxChangeCount bounds the operations of a write that are compared with each witness.
const maxChangeCount = 256

// witnessGroup names the requests to one scratch service that use a key, a wide footprint, a namespace or anything.
type witnessGroup struct {
	scratch netip.AddrPort
	scope   witnessScope
	keyName
}

type witnessScope uint8

const (
	scopeKey       witnessScope = iota // the key
	scopeWide                          // several keys of the namespace, or a row, which may have several keys
	scopeNamespace                     // any key of the namespace
	scopeUnknown                       // keys that the request does not name
	scopeService                       // anything
)

// witnessIndex holds the answered requests of each group, by the time of their replies.
type witnessIndex map[witnessGroup][]*effect

func indexWitnesses(effects []*effect) witnessIndex {
	answered := slices.DeleteFunc(slices.Clone(effects), func(current *effect) bool { return !current.hasReply || current.unknown != nil })
	slices.SortStableFunc(answered, func(first, second *effect) int { return first.getReplyTime().Compare(second.getReplyTime()) })
	index := witnessIndex{}
	for _, current := range answered {
		own, _ := listWitnessGroups(current)
		for _, group := range own {
			if listed := index[group]; len(listed) == 0 || listed[len(listed)-1] != current {
				index[group] = append(listed, current)
			}
		}
	}
	return index
}

// listWitnessGroups returns the groups that hold request, and those that hold all requests that may overlap it.
func listWitnessGroups(request *effect) (own, overlapping []witnessGroup) {
	newGroup := func(scope witnessScope, name keyName) witnessGroup {
		return witnessGroup{request.connection.route.scratch[0], scope, name}
	}
	service, unknown := newGroup(scopeService, keyName{}), newGroup(scopeUnknown, keyName{})
	isWhole := func(operation protocol.Operation) bool { return operation.Extent == protocol.ExtentComponent }
	if request.hasUnknownEffects || slices.ContainsFunc(request.statement.footprints, isWhole) {
		return []witnessGroup{service, unknown}, []witnessGroup{service}
	}
	own, overlapping = []witnessGroup{service}, []witnessGroup{unknown}
	for _, operation := range request.statement.footprints {
		namespace := keyName{namespace: string(operation.Namespace)}
		key, wide, all := newGroup(scopeKey, getKeyName(&operation)), newGroup(scopeWide, namespace), newGroup(scopeNamespace, namespace)
		if operation.IsWide() || operation.KeyColumns != "" {
			own, overlapping = append(own, wide, all), append(overlapping, all)
		} else {
			own, overlapping = append(own, key, all), append(overlapping, key, wide)
		}
	}
	return own, overlapping
}

// listWitnesses returns the witnesses that were answered before write was sent, and the others. Both are ordered so that a write
// precedes each read that may have seen it. isComplete is false if there may be further later ones.
func (x witnessIndex) listWitnesses(write *effect) (earlier, later []*effect, isComplete bool) {
	_, groups := listWitnessGroups(write)
	isComplete = true
	isVisited, isListed := map[witnessGroup]bool{}, map[*effect]bool{}
	for _, group := range groups {
		if isVisited[group] {
			continue
		}
		listed := x[group]
		start := sort.Search(len(listed), func(index int) bool { return !listed[index].getReplyTime().Before(write.SendTime) })
		isVisited[group], isComplete = true, isComplete && len(listed) <= start+maxWitnessCount
		for _, other := range listed[max(0, start-maxWitnessCount):min(len(listed), start+maxWitnessCount)] {
			isUnknown := write.hasUnknownEffects || other.hasUnknownEffects
			switch {
			case isListed[other], !isUnknown && !mayOverlap(other.statement.footprints, write.statement.footprints):
			case !other.hasUnknownEffects && len(other.statement.footprints) == 0:
			case other.getReplyTime().Before(write.SendTime):
				earlier = append(earlier, other)
			default:
				later = append(later, other)
			}
			isListed[other] = true
		}
	}
	for _, witnesses := range [][]*effect{earlier, later} {
		slices.SortStableFunc(witnesses, func(first, second *effect) int { return getWitnessTime(first).Compare(getWitnessTime(second)) })
	}
	return earlier, later, isComplete
}

func getWitnessTime(witness *effect) time.Time {
	if witness.isReadOnly {
		return witness.getReplyTime()
	}
	return witness.SendTime
}

// evidence is what a witness shows of a write, in increasing order of precedence.
type evidence uint8

const (
	evidenceNone      evidence = iota // its reply is the same with and without the write, or nothing relates them
	evidencePossible                  // its reply may depend on the write, which only the scratch service can tell
	evidenceUnchanged                 // the same read had the same reply before the write
	evidenceAbsent                    // it found a state that the write would have replaced
	evidencePresent                   // it found the state that the write leaves, and that was not known before
)

// examineWrite sets the readers, isConfirmed and isContradicted of write.
func (x witnessIndex) examineWrite(write *effect) {
	unknown := write.unknown
	if write.hasUnknownEffects && unknown.ending == decode.EndingNone { // in an undecoded protocol, no reply may be due
		return
	}
	for _, operation := range write.statement.footprints {
		if isStoredChange(operation) && len(unknown.changes) < maxChangeCount {
			unknown.changes = append(unknown.changes, operation)
		}
	}
	earlier, later, isComplete := x.listWitnesses(write)
	var readers []*effect
	var hasEvidence [evidencePresent + 1]bool
	// After a timeout, the server may have executed the write later than a witness that lacks it.
	mayBeLate, isOverwritten := unknown.ending != decode.EndingPeerClose, false
	for _, witness := range later {
		isRead, isUnrelated := classifyWitness(write, witness)
		if isUnrelated {
			continue
		}
		found := findEvidence(write, witness, earlier)
		if mayBeLate && (found == evidencePossible || !isRead) || found == evidencePossible && mayShowWrite(witness, write) {
			hasEvidence[evidenceAbsent] = false
		}
		hasEvidence[found] = true
		if !hasEvidence[evidencePresent] && (found == evidenceAbsent || found == evidencePossible && isRead && changesLater(witness, earlier, later)) {
			unknown.predecessor, unknown.followers = witness, nil
		} else if len(unknown.followers) < maxNeighborCount && witness.SendTime.After(write.SendTime) {
			unknown.followers = append(unknown.followers, witness)
		}
		if found == evidenceAbsent && findNumbering(witness) != nil { // it has created another object
			continue
		}
		if !isRead {
			isOverwritten = true
			break
		}
		readers = append(readers, witness)
	}
	areReadersFinal := isOverwritten && !mayBeLate || !isOverwritten && isComplete
	if isOverwritten && mayBeShownAfter(write, later[slices.IndexFunc(later, isNoRead):]) {
		hasEvidence[evidenceAbsent], areReadersFinal = false, false
	}
	isUnchanged := areReadersFinal && hasEvidence[evidenceUnchanged] && !hasEvidence[evidencePossible]
	unknown.isConfirmed, unknown.isUndecided = hasEvidence[evidencePresent], isUnobserved(write, earlier, later)
	unknown.isContradicted = !unknown.isConfirmed && (hasEvidence[evidenceAbsent] || isUnchanged || isOverwritten && showsOnlyOtherValue(write, later))
	if areReadersFinal && hasEvidence[evidencePossible] {
		unknown.readers = readers
	}
}

// isUnobserved reports whether no reply among later can depend on write, and they do not replace all that it changes.
func isUnobserved(write *effect, earlier, later []*effect) bool {
	remaining := slices.Clone(write.unknown.changes)
	isFlush, isWritten := write.isRedis() && slices.ContainsFunc(remaining, isWideDeletion), map[keyName]bool{}
	for _, witness := range later {
		isRead, isUnrelated := classifyWitness(write, witness)
		for _, operation := range witness.statement.footprints {
			if isFlush && operation.Kind.IsMutation() {
				isWritten[getKeyName(&operation)] = true
			}
		}
		if isUnrelated || !witness.SendTime.After(write.SendTime) || isFlush && isRead && fitsBothOutcomesOfFlush(witness, earlier, isWritten) {
			continue
		}
		if isFlush && !witness.statement.isFailed && bytes.Equal(write.Sent, witness.Sent) && bytes.Equal(write.Queued, witness.Queued) {
			return false
		}
		if isRead && findEvidence(write, witness, earlier) != evidenceNone || isRepeatedAssignment(write, witness) {
			return false
		}
		isShown := false
		remaining = slices.DeleteFunc(remaining, func(change protocol.Operation) bool {
			accesses := listKeyAccesses(witness, &change)
			isShown = isShown || len(accesses) > 0 && isDetermined(accesses[0].found) ||
				len(accesses) == 0 && isRead && mayOverlap(witness.statement.footprints, []protocol.Operation{change})
			return slices.ContainsFunc(accesses, func(access registerAccess) bool { return access.isWrite && isDetermined(access.left) })
		})
		if isShown || len(remaining) == 0 && !write.hasUnknownEffects {
			return false
		}
	}
	return true
}

func isWideDeletion(operation protocol.Operation) bool {
	return operation.Kind == protocol.KindDelete && operation.IsWide()
}

// fitsBothOutcomesOfFlush reports whether each key of reader has been written since a Redis flush, or is absent and was not known to exist before it.
func fitsBothOutcomesOfFlush(reader *effect, earlier []*effect, isWritten map[keyName]bool) bool {
	isEmpty := redis.IsEmptyReply(reader.Reply)
	return !slices.ContainsFunc(reader.statement.footprints, func(read protocol.Operation) bool {
		if read.IsWide() { // each key that a listing has found is a footprint of its own
			isListing, isExhaustive := redis.ClassifyListing(reader.Sent)
			return !isListing || isExhaustive && (len(read.Key) == 0 || coversExistingKey(read, earlier, isWritten))
		}
		isAbsent := isEmpty && read.Value.State == protocol.StateUnknown || read.Value.State == protocol.StateAbsent
		return !isWritten[getKeyName(&read)] && (!isAbsent || findLastState(earlier, &read).State > protocol.StateAbsent)
	})
}

// coversExistingKey reports whether the range of listing has a key that existed after earlier, and that is not in isWritten.
func coversExistingKey(listing protocol.Operation, earlier []*effect, isWritten map[keyName]bool) bool {
	return slices.ContainsFunc(earlier, func(witness *effect) bool {
		return slices.ContainsFunc(witness.statement.footprints, func(key protocol.Operation) bool {
			return !isWritten[getKeyName(&key)] && protocol.MayOverlap(&listing, &key) && findLastState(earlier, &key).State > protocol.StateAbsent
		})
	})
}

// isRepeatedAssignment reports whether witness is a successful retry of write, and leaves the same state however often it is executed.
func isRepeatedAssignment(write, witness *effect) bool {
	if witness.statement.isFailed || !bytes.Equal(write.Sent, witness.Sent) {
		return false
	}
	subject, _ := parseAssignment(write)
	return write.isPut() || bytes.HasPrefix(write.Sent, []byte("DELETE /")) || write.isOpaque && subject != "" ||
		write.connection.protocol.Traits.HasAny(protocol.TraitConfiguration)
}

// changesLater reports whether reader repeats the reply of the same request among earlier, and a later one gets another.
func changesLater(reader *effect, earlier, later []*effect) bool {
	if !isUnchanged(reader, earlier[max(len(earlier)-maxNeighborCount, 0):]) {
		return false
	}
	later = later[slices.Index(later, reader)+1:]
	next := slices.IndexFunc(later[:min(len(later), maxNeighborCount)], func(other *effect) bool {
		return !other.isReadOnly || bytes.Equal(other.Sent, reader.Sent)
	})
	return next >= 0 && later[next].isReadOnly && !isUnchanged(later[next], []*effect{reader})
}

// findNumbering returns the counter from which request has drawn the ID of a new object, or nil.
func findNumbering(request *effect) *protocol.Operation {
	for index := range request.statement.footprints {
		operation := &request.statement.footprints[index]
		if operation.Kind == protocol.KindCounter && operation.Value.State == protocol.StateKnown && (request.isCreation() || isSequence(operation)) {
			return operation
		}
	}
	return nil
}

// skipsNoID reports whether write would have drawn an ID, and witness has drawn the one that follows the last among earlier.
func skipsNoID(write, witness *effect, earlier []*effect) bool {
	drawn := findNumbering(witness)
	if drawn == nil {
		return false
	}
	requestLine, _, _ := bytes.Cut(write.Sent, []byte("\n"))
	isSameCounter := func(operation protocol.Operation) bool { return getKeyName(&operation) == getKeyName(drawn) }
	if write.isHTTP() && !bytes.HasPrefix(witness.Sent, requestLine) || !write.isHTTP() && !slices.ContainsFunc(write.statement.footprints, isSameCounter) {
		return false
	}
	for _, other := range slices.Backward(earlier) {
		if last := findNumbering(other); last != nil && isSameCounter(*last) {
			return isSameState(last.Value, drawn.Previous)
		}
	}
	return false
}

func isNoRead(witness *effect) bool { return !witness.isReadOnly }

// mayBeShownAfter reports whether one of witnesses finds the state that write leaves, although no earlier one has left it.
func mayBeShownAfter(write *effect, witnesses []*effect) bool {
	for _, change := range write.unknown.changes {
		left := newRegisterAccess(write, &change).left
		if !isDetermined(left) {
			continue
		}
		isExplained := false
		for _, witness := range witnesses {
			for _, access := range listKeyAccesses(witness, &change) {
				if !isExplained && isSameState(access.found, left) {
					return true
				}
				if access.isWrite {
					isExplained = isSameState(access.left, left)
				}
			}
		}
	}
	return false
}

// findEvidence takes the witnesses that precede write.
func findEvidence(write, witness *effect, earlier []*effect) evidence {
	found, isRelated := evidenceNone, write.hasUnknownEffects
	for _, change := range write.unknown.changes {
		ofChange := findValueEvidence(write, &change, witness, earlier)
		found, isRelated = max(found, ofChange), isRelated || ofChange == evidencePossible
	}
	isRead, _ := classifyWitness(write, witness)
	isCurrent := witness.SendTime.After(write.SendTime) && !witness.mayBeStale && len(witness.statement.snapshotReads) == 0
	switch {
	case found == evidencePresent, found == evidenceAbsent && isCurrent:
		return found
	case isCurrent && skipsNoID(write, witness, earlier):
		return evidenceAbsent
	case !isCurrent, !isRead, !isRelated:
		return evidenceNone
	case write.isOpaque && lacksAssignedValue(write, witness):
		return evidenceAbsent
	case write.isOpaque && isUnchanged(witness, earlier):
		return evidenceUnchanged
	default:
		return evidencePossible
	}
}

// findValueEvidence compares one change of write with what witness found.
func findValueEvidence(write *effect, change *protocol.Operation, witness *effect, earlier []*effect) evidence {
	accesses := listKeyAccesses(witness, change)
	if len(accesses) == 0 {
		switch {
		case !mayOverlap(witness.statement.footprints, []protocol.Operation{*change}):
			return evidenceNone
		case omitsSetting(witness, change) && findLastState(earlier, change).State <= protocol.StateAbsent:
			return evidenceAbsent
		case write.unknown.ending == decode.EndingNone: // nothing suggests that the write failed
			return evidenceNone
		default:
			return evidencePossible
		}
	}
	left, found, previous := newRegisterAccess(write, change).left, accesses[0].found, findLastState(earlier, change)
	createsKey := !change.IsUncertain &&
		change.Kind != protocol.KindDelete && change.Kind != protocol.KindPop && change.Kind != protocol.KindExpire
	// A server may spell a value differently, so another value alone decides only where no probe can.
	isOtherValue := isDetermined(left) && isDetermined(found) && (isSameState(found, previous) || !write.canProbe())
	switch {
	case isSameState(found, left) && isSameState(previous, left):
		return evidenceNone
	case isSameState(found, left):
		return evidencePresent
	case isOtherValue, createsKey && found.State == protocol.StateAbsent,
		left.State == protocol.StateAbsent && found.State > protocol.StateAbsent:
		return evidenceAbsent
	case change.Kind == protocol.KindPush:
		return findLengthEvidence(change, witness, earlier)
	case found.State == protocol.StateExists && len(witness.statement.footprints) == 1:
		return evidenceNone
	default:
		return evidencePossible
	}
}

// findLengthEvidence compares the lengths of a queue that the pushes on both sides of push report.
func findLengthEvidence(push *protocol.Operation, witness *effect, earlier []*effect) evidence {
	listLengths := func(request *effect) (lengths []int64) {
		for _, operation := range request.statement.footprints {
			if operation.Kind == protocol.KindPush && operation.Length > 0 && getKeyName(&operation) == getKeyName(push) {
				lengths = append(lengths, operation.Length)
			}
		}
		return lengths
	}
	later, previous := listLengths(witness), []int64{0}
	if len(earlier) > 0 {
		previous = append(previous, listLengths(earlier[len(earlier)-1])...)
	}
	if len(later) > 0 && later[0] == previous[len(previous)-1]+1 {
		return evidenceAbsent
	}
	return evidencePossible
}

// listKeyAccesses returns what request found and left in exactly the key and the field of change.
func listKeyAccesses(request *effect, change *protocol.Operation) (accesses []registerAccess) {
	for index := range request.statement.footprints {
		operation := &request.statement.footprints[index]
		if change.IsWide() || operation.IsWide() || operation.IsIndirect || operation.Kind == protocol.KindUnlock ||
			!bytes.Equal(operation.Key, change.Key) || !bytes.Equal(operation.Namespace, change.Namespace) {
			continue
		}
		access := newRegisterAccess(request, operation)
		if request.isCreation() && request.isPut() {
			access.found = protocol.NewExistence(false)
		}
		if bytes.Equal(operation.Field, change.Field) || len(operation.Field) == 0 && access.found.State == protocol.StateAbsent {
			accesses = append(accesses, access)
		}
	}
	return accesses
}

// findLastState returns the state of the key of change after witnesses.
func findLastState(witnesses []*effect, change *protocol.Operation) protocol.Value {
	for _, witness := range slices.Backward(witnesses) {
		for _, access := range slices.Backward(listKeyAccesses(witness, change)) {
			if access.isWrite {
				return access.left
			}
			if access.found.State != protocol.StateUnknown {
				return access.found
			}
		}
	}
	return protocol.Value{}
}

func isDetermined(value protocol.Value) bool {
	return value.State == protocol.StateKnown || value.State == protocol.StateAbsent
}

func isSameState(first, second protocol.Value) bool {
	return isDetermined(first) && first.State == second.State && bytes.Equal(first.Bytes, second.Bytes)
}
