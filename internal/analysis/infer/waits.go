package infer

import (
	"sort"
	"time"

	"reprise/internal/analysis/protocol"
)

// A statement can wait for a lock that no traffic names: that of a foreign key, a unique index, a gap
// between rows or a table's definition. The evidence is that it stalls until a transaction ends.

const (
	// A wait lasts at least minWaitDuration, and minWaitFactor times as long as the request that ends it.
	minWaitDuration = int64(2 * time.Millisecond)
	minWaitFactor   = 8
)

// Release is a request that ended a transaction or unlocked a table.
type Release struct {
	Placement
	// lockTime is the time from which its connection may have held locks.
	lockTime     int64
	address      uint32
	host         uint16
	unlocksTable bool
}

// NewRelease takes the last operation of the request. unlocksTable means that its locks have kept out queries too.
func NewRelease(last *Operation, lockTime int64, unlocksTable bool) Release {
	return Release{last.GetPlacement(), lockTime, last.Address, last.Host, unlocksTable}
}

// findRelease returns the release for which a request seems to have waited, or nil. The request was sent while the
// locks may have been held, spent most of its time before the release was sent, and was answered right after it.
func (o *Orderer) findRelease(waiter *Operation) *Release {
	releases, duration := o.context.Releases, waiter.End-waiter.Start
	if duration < minWaitDuration || waiter.End == NoEnd {
		return nil
	}
	end := sort.Search(len(releases), func(index int) bool { return releases[index].Start >= waiter.End })
	for index := end - 1; index >= max(end-maxScanCount, 0) && releases[index].Start > waiter.Start+duration/2; index-- {
		release := &releases[index]
		if o.context.Addresses[release.address].ComponentID == o.context.getAddress(waiter).ComponentID &&
			release.lockTime < waiter.Start &&
			(release.unlocksTable || waiter.hasFlag(flagBlocking)) &&
			(release.Process != waiter.Process || release.Thread != waiter.Thread) &&
			release.End-release.Start < duration/minWaitFactor && waiter.End-release.End < max(duration/minWaitFactor, minWaitDuration) {
			return release
		}
	}
	return nil
}

// requestName is a process and the number of one of its requests.
type requestName [2]uint32

// markWaits moves the estimated effect of each request that waited to its end. It returns their releases.
func (o *Orderer) markWaits(operations []Operation) map[requestName]*Release {
	releases := map[requestName]*Release{}
	for index := 0; len(o.context.Releases) > 0 && index < len(operations); index++ {
		operation := &operations[index]
		if release := o.findRelease(operation); release != nil {
			operation.flags, releases[requestName{operation.Process, operation.Request}] = operation.flags|flagWaits, release
		}
	}
	return releases
}

// emitWaits guesses that each request follows its release. It leaves out those that the linearization puts earlier,
// and those that name a lock of the release, to which the rules for locks give a better grade.
func (o *Orderer) emitWaits(order []int32, releases map[requestName]*Release) {
	if len(releases) == 0 {
		return
	}
	type unlock struct {
		request requestName
		key     uint64
	}
	var waiters []int32 // positions in order
	lastPositions, isUnlocked, isOrdered := map[requestName]int32{}, map[unlock]bool{}, map[requestName]bool{}
	for _, release := range releases {
		lastPositions[requestName{release.Process, release.Request}] = -1
	}
	for position, index := range order {
		operation := &o.group.operations[index]
		name := requestName{operation.Process, operation.Request}
		if _, isRelease := lastPositions[name]; isRelease {
			if lastPositions[name] = int32(position); operation.Kind == protocol.KindUnlock {
				isUnlocked[unlock{name, operation.Key}] = true
			}
		}
		if release := releases[name]; release != nil {
			waiters, isOrdered[name] = append(waiters, int32(position)), isOrdered[name] ||
				isUnlocked[unlock{requestName{release.Process, release.Request}, operation.Key}]
		}
	}
	for _, position := range waiters {
		waiter := &o.group.operations[order[position]]
		name := requestName{waiter.Process, waiter.Request}
		if release := releases[name]; !isOrdered[name] && lastPositions[requestName{release.Process, release.Request}] < position {
			from := Operation{Host: release.host}
			from.setPlacement(release.Placement)
			o.addEdge(&from, waiter, grade{RuleReleaseAcquire, Guess, BasisWait, waiter.End - waiter.Start})
		}
		isOrdered[name] = true
	}
}
