package store

import (
	"errors"
	"math"
	"strings"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// spaceCheckInterval is how long a check that found enough free space stays valid.
const spaceCheckInterval = 10 * time.Millisecond

// Derived data uses only space that saves will not need soon. The two fractions of the capacity differ,
// so that what has been evicted is not published again at once.
const (
	// minPublishingFraction must be available for more derived data to be saved.
	minPublishingFraction = 0.2
	// minAvailableFraction is restored by evicting derived data.
	minAvailableFraction = 0.1
	// minRetainingFraction is restored by expiring runs early.
	minRetainingFraction = 0.05
)

// GetAvailableBytes returns how much more the store can save, if temporaryBytes count toward its quota.
func (s *Store) GetAvailableBytes(temporaryBytes uint64) uint64 {
	availableBytes := s.engine.Load().getAvailableBytes(temporaryBytes)
	return availableBytes - min(availableBytes, temporaryBytes)
}

// getAvailableBytes returns how much more the store could save once temporaryBytes are deleted. It is the maximum if that is unknown.
func (r *repository) getAvailableBytes(temporaryBytes uint64) uint64 {
	availableBytes := uint64(math.MaxInt64)
	if err := r.checkFreeBytes(); err == nil || errors.Is(err, storerpc.CodeFull) {
		availableBytes = max(r.freeBytes.Load()+temporaryBytes, r.options.MinFreeBytes) - r.options.MinFreeBytes
	}
	if quota := r.options.MaxStoredBytes; quota > 0 {
		availableBytes = min(availableBytes, quota-min(quota, r.getStoredBytes()+r.quarantine.storedBytes.Load()))
	}
	return availableBytes
}

func (r *repository) getTemporaryBytes() uint64 {
	if r.options.GetTemporaryBytes == nil {
		return 0
	}
	return r.options.GetTemporaryBytes()
}

// getDerivedSpace takes the result of getAvailableBytes.
func (r *repository) getDerivedSpace(availableBytes float64) storerpc.DerivedSpace {
	capacity := availableBytes + float64(r.getStoredBytes())
	return storerpc.DerivedSpace{
		IsExhausted: availableBytes < minPublishingFraction*capacity,
		ExcessBytes: uint64(max(minAvailableFraction*capacity-availableBytes, 0)),
		NeedsExpiry: availableBytes < minRetainingFraction*capacity,
	}
}

// getSpaceKind returns the kind whose rule for free space applies to key. That of a mark or a hold is KindPin.
func getSpaceKind(key object.Key) object.Kind {
	if storerpc.IsPinOrMark(key) || key.Kind == object.KindRecord && strings.HasPrefix(key.Name, storerpc.HoldPrefix) {
		return object.KindPin
	}
	return key.Kind
}

func mayUseReserve(kind object.Kind) bool { return kind >= object.KindPin }

// checkFreeSpace keeps a reserve for the journal and for the objects that free space or deny access.
func (r *repository) checkFreeSpace(kind object.Kind) error {
	if mayUseReserve(kind) {
		return nil
	}
	if quota := r.options.MaxStoredBytes; quota > 0 {
		storedBytes := r.getStoredBytes() + r.quarantine.storedBytes.Load()
		if storedBytes >= quota {
			return storerpc.CodeFull.Errorf("%d bytes are stored, and the quota is %d", storedBytes, quota)
		}
	}
	return r.checkFreeBytes()
}

// mayExceedLimits reports whether a full store may still copy an object from a peer in order to catch up.
// The stores of a group refuse different ends of the last saves. Without those none of them would be caught up again
// after a restart, and the group would tolerate no failure.
func (r *repository) mayExceedLimits() bool {
	const maxExcessBytes = 128 << 20
	quota, storedBytes := r.options.MaxStoredBytes, r.getStoredBytes()+r.quarantine.storedBytes.Load()
	freeBytes, err := r.disk.GetFreeBytes()
	return err == nil && freeBytes >= r.options.MinFreeBytes/2 &&
		(quota == 0 || storedBytes < quota+min(quota/2, maxExcessBytes))
}

// isBelowHalfCapacity returns storerpc.Status.IsBelowHalfCapacity for storedBytes, which excludes the quarantine.
func (r *repository) isBelowHalfCapacity(storedBytes uint64) bool {
	quota := r.options.MaxStoredBytes
	return storedBytes+r.options.MinFreeBytes < r.freeBytes.Load()+r.getTemporaryBytes() &&
		(quota == 0 || 2*storedBytes+r.quarantine.storedBytes.Load() < quota)
}

func (r *repository) checkFreeBytes() error {
	if checkTime := r.spaceCheckTime.Load(); checkTime != nil && time.Since(*checkTime) < spaceCheckInterval {
		return nil
	}
	freeBytes, err := r.disk.GetFreeBytes()
	r.freeBytes.Store(freeBytes)
	if err == nil && freeBytes < r.options.MinFreeBytes {
		err = storerpc.CodeFull.Errorf("%d bytes are free, and %d are reserved", freeBytes, r.options.MinFreeBytes)
	} else if err == nil {
		r.spaceCheckTime.Store(new(time.Now()))
	}
	return err
}
