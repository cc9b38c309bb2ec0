package graph

import (
	"cmp"
	"math"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// leaseNamespace holds the leases of etcd. A put under a lease directly follows a read of that lease in its request.
const leaseNamespace = "lease"

// Expiry says whether a time to live had ended.
type Expiry uint8

// The states of a time to live.
const (
	ExpiryImpossible Expiry = iota // the key had none, or it had not ended
	ExpiryPossible                 // the recording does not show its length
	ExpiryCertain
)

// FindExpiry reports whether the key of subject had expired at instant, and returns the operation that had last set its time to live, or
// nil. It considers the operations before position.
func (g *Graph) FindExpiry(subject *Operation, position int, instant time.Time) (Expiry, *Operation) {
	before, _ := g.SplitAt(g.ListOverlapping(subject), position)
	setter := FindLast(before, func(other *Operation) bool {
		isReplacement := len(other.Field) == 0 && (other.IsBlindWrite() || other.Kind == protocol.KindLock)
		return other.Outcome != protocol.OutcomeFailed &&
			(isReplacement || other.Kind == protocol.KindExpire || other.Expires && other.Kind.IsMutation())
	})
	if setter == nil && slices.ContainsFunc(before, func(read *Operation) bool { return read.Expires }) {
		return ExpiryPossible, nil
	} else if setter == nil || !setter.Expires {
		return ExpiryImpossible, nil
	}
	if lease := setter.findLease(); lease != nil {
		renewals, _ := g.SplitAt(g.ListOverlapping(lease), position)
		setter = cmp.Or(FindLast(renewals, func(renewal *Operation) bool { return renewal.TimeToLive > 0 }), setter)
	}
	switch {
	case setter.TimeToLive == 0 || setter.IsUncertain || setter.Outcome != protocol.OutcomeAcknowledged:
		return ExpiryPossible, setter
	case instant.Sub(setter.SendTime)+TimeTolerance < setter.TimeToLive:
		return ExpiryImpossible, setter
	default:
		return ExpiryCertain, setter
	}
}

// findLease returns the read of the lease under which the operation put its key, or nil.
func (o *Operation) findLease() *Operation {
	if !o.Expires || !o.IsWrite() {
		return nil
	}
	if index := slices.Index(o.Operations, o); index > 0 && string(o.Operations[index-1].Namespace) == leaseNamespace {
		return o.Operations[index-1]
	}
	return nil
}

// resolveLeaseRevocations gives each revocation a delete of the keys that were attached to its lease, and a rejected one a read of them.
// The decoder states only that it may delete any key, and that operation is removed if the grant of the lease is known.
func (g *Graph) resolveLeaseRevocations() {
	getID := (*Operation).GetFootprintID
	isGranted, putsByLease, lastWrites := map[FootprintID]bool{}, map[FootprintID][]*Operation{}, map[FootprintID]*Operation{}
	for _, current := range g.Requests {
		for _, own := range current.Operations {
			if lease := own.findLease(); lease != nil {
				putsByLease[getID(lease)], lastWrites[getID(own)] = append(putsByLease[getID(lease)], own), own
			} else if !own.IsWrite() {
				if own.IsGuessed && own.IsRejected() { // a rejected request on a lease has only that name
					for _, put := range putsByLease[FootprintID{channelID: own.ChannelID, target: own.Target}] {
						current.addKeyOperation(protocol.Operation{Kind: protocol.KindRead}, put)
					}
				}
			} else if string(own.Namespace) != leaseNamespace {
				delete(lastWrites, getID(own))
			} else if own.Expires {
				isGranted[getID(own)] = true
			} else if own.Kind == protocol.KindDelete {
				if isGranted[getID(own)] {
					current.Operations = []*Operation{own}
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
func (r *Request) addKeyOperation(added protocol.Operation, source *Operation) {
	added.Key = source.Key
	r.Operations = append(r.Operations, &Operation{Operation: added, Request: r, Target: source.Target})
}

// HasLostKey reports whether the key that write created had certainly expired or been deleted at instant.
func (g *Graph) HasLostKey(write *Operation, instant time.Time) bool {
	_, after := g.ListNeighbors(write)
	position := math.MaxInt - 1
	for _, later := range after {
		if later.SendTime.After(instant) {
			position = later.Position
			break
		} else if later.Kind == protocol.KindDelete && later.IsCertainWriteOf(write) && later.ReplyTime.Before(instant) {
			return true
		}
	}
	// A server such as etcd ends a lease only at its next periodic check.
	maxExpiryDelay := time.Second
	if write.IsDatabaseRequest() {
		maxExpiryDelay = 2*TimeTolerance + write.GetEndTime().Sub(write.SendTime)
	}
	state, _ := g.FindExpiry(write, position, instant.Add(-maxExpiryDelay))
	return state == ExpiryCertain
}
