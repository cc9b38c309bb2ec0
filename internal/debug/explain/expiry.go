package explain

import (
	"cmp"
	"math"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// leaseNamespace holds the leases of etcd. A put under a lease directly follows a read of that lease in its request.
const leaseNamespace = "lease"

// expiry says whether a time to live had ended.
type expiry uint8

const (
	expiryImpossible expiry = iota // the key had none, or it had not ended
	expiryPossible                 // the recording does not show its length
	expiryCertain
)

// findExpiry reports whether the key of subject had expired at instant, and returns the operation that had last set its time to live, or nil.
// It considers the operations before position.
func (g *conflictGraph) findExpiry(subject *operation, position int, instant time.Time) (expiry, *operation) {
	before, _ := g.splitAt(g.listOverlapping(subject), position)
	setter := findLast(before, func(other *operation) bool {
		isReplacement := len(other.Field) == 0 && (other.isBlindWrite() || other.Kind == protocol.KindLock)
		return other.outcome != protocol.OutcomeFailed && (isReplacement || other.Kind == protocol.KindExpire || other.Expires && other.Kind.IsMutation())
	})
	if setter == nil && slices.ContainsFunc(before, func(read *operation) bool { return read.Expires }) {
		return expiryPossible, nil
	} else if setter == nil || !setter.Expires {
		return expiryImpossible, nil
	}
	if lease := setter.findLease(); lease != nil {
		renewals, _ := g.splitAt(g.listOverlapping(lease), position)
		setter = cmp.Or(findLast(renewals, func(renewal *operation) bool { return renewal.TimeToLive > 0 }), setter)
	}
	switch {
	case setter.TimeToLive == 0 || setter.IsUncertain || setter.outcome != protocol.OutcomeAcknowledged:
		return expiryPossible, setter
	case instant.Sub(setter.sendTime)+timeTolerance < setter.TimeToLive:
		return expiryImpossible, setter
	default:
		return expiryCertain, setter
	}
}

// findLease returns the read of the lease under which the operation put its key, or nil.
func (o *operation) findLease() *operation {
	if !o.Expires || !o.isWrite() {
		return nil
	}
	if index := slices.Index(o.operations, o); index > 0 && string(o.operations[index-1].Namespace) == leaseNamespace {
		return o.operations[index-1]
	}
	return nil
}

// resolveLeaseRevocations gives each revocation a delete of the keys that were attached to its lease, and a rejected one a read of them.
// The decoder states only that it may delete any key, and that operation is removed if the grant of the lease is known.
func (g *conflictGraph) resolveLeaseRevocations() {
	getID := (*operation).getFootprintID
	isGranted, putsByLease, lastWrites := map[footprintID]bool{}, map[footprintID][]*operation{}, map[footprintID]*operation{}
	for _, current := range g.requests {
		for _, own := range current.operations {
			if lease := own.findLease(); lease != nil {
				putsByLease[getID(lease)], lastWrites[getID(own)] = append(putsByLease[getID(lease)], own), own
			} else if !own.isWrite() {
				if own.isGuessed && own.isRejected() { // a rejected request on a lease has only that name
					for _, put := range putsByLease[footprintID{channelID: own.channelID, target: own.target}] {
						current.addKeyOperation(protocol.Operation{Kind: protocol.KindRead}, put)
					}
				}
			} else if string(own.Namespace) != leaseNamespace {
				delete(lastWrites, getID(own))
			} else if own.Expires {
				isGranted[getID(own)] = true
			} else if own.Kind == protocol.KindDelete {
				if isGranted[getID(own)] {
					current.operations = []*operation{own}
				}
				for _, put := range putsByLease[getID(own)] {
					if lastWrites[getID(put)] == put {
						current.addKeyOperation(protocol.Operation{Kind: protocol.KindDelete, Value: protocol.NewExistence(false)}, put)
					}
				}
			}
		}
	}
}

// addKeyOperation appends added, with the key of source, to the operations of the request.
func (r *request) addKeyOperation(added protocol.Operation, source *operation) {
	added.Key = source.Key
	r.operations = append(r.operations, &operation{Operation: added, request: r, target: source.target})
}

// hasLostKey reports whether the key that write created had certainly expired or been deleted at instant.
func (g *conflictGraph) hasLostKey(write *operation, instant time.Time) bool {
	_, after := g.listNeighbors(write)
	position := math.MaxInt - 1
	for _, later := range after {
		if later.sendTime.After(instant) {
			position = later.position
			break
		} else if later.Kind == protocol.KindDelete && later.isCertainWriteOf(write) && later.replyTime.Before(instant) {
			return true
		}
	}
	// A server such as etcd ends a lease only at its next periodic check.
	maxExpiryDelay := time.Second
	if write.isDatabaseRequest() {
		maxExpiryDelay = 2*timeTolerance + write.getEndTime().Sub(write.sendTime)
	}
	state, _ := g.findExpiry(write, position, instant.Add(-maxExpiryDelay))
	return state == expiryCertain
}

// addForeignTimeToLive names the actor of setter, which may be nil, unless it is that of owner.
func (g *conflictGraph) addForeignTimeToLive(found *finding, setter, owner *operation) {
	if setter != nil && setter.Kind == protocol.KindExpire && !g.isSameActor(setter.request, owner.request) {
		found.addStatement("%s %s that time to live, with %s.", g.getActorName(setter.request, owner.request), describeChange(setter, owner, "set"), setter.text.Sent)
		found.addNote(setter, "sets the time to live")
	}
}
