package cpu

import (
	"cmp"
	"slices"
	"time"
)

// At least coreCount/unreservedCoreDivisor cores stay unreserved.
const unreservedCoreDivisor = 8

// Reservation is the set of cores that one replay keeps for itself. Only other reservations and
// this process's own threads respect it; the kernel moves further tasks away as long as other
// cores have idle time. It is not safe for concurrent use.
type Reservation struct {
	// ClaimPath is the file on which reservations that share cores lock their claims.
	ClaimPath string
	// CoreCount is the CPU time that the process may use, in cores.
	CoreCount int

	claims    *claims // nil before Register
	cores     []int
	idleMeter IdleMeter
	idleTimes map[int]time.Duration // the last result of idleMeter
}

// Register asks the other reservations to leave this one a share, until Close.
func (r *Reservation) Register() {
	if allowed := ListAllowedCores(); r.claims == nil && len(allowed) > 0 {
		r.claims, _ = openClaims(r.ClaimPath, allowed[0]) // the limit then stays 0
	}
}

// GetCoreLimit returns this reservation's share of the cores, or 0 before Register.
func (r *Reservation) GetCoreLimit() int {
	if r.claims == nil {
		return 0
	}
	coreCount := min(r.CoreCount, len(ListAllowedCores())) // the claimants may share one CPU quota
	return (coreCount - max(1, coreCount/unreservedCoreDivisor)) / r.claims.countClaimants()
}

// ListCores returns the reserved cores. The caller must not change them.
func (r *Reservation) ListCores() []int { return r.cores }

func (r *Reservation) listUnreserved() []int {
	return slices.DeleteFunc(slices.Clone(ListAllowedCores()), func(core int) bool {
		return slices.Contains(r.cores, core) || r.claims != nil && r.claims.isLockedByOther(core)
	})
}

// MeasureIdleTime returns the sum of the unreserved cores' idle times since its last call.
func (r *Reservation) MeasureIdleTime() (total time.Duration) {
	r.idleTimes = r.idleMeter.MeasureIdleTimes()
	for _, core := range r.listUnreserved() {
		total += r.idleTimes[core]
	}
	return total
}

// Resize releases the cores that were added last, or adds those that were idle longest. It
// adds fewer than coreCount asks for if other reservations hold them, and never the last one.
func (r *Reservation) Resize(coreCount int) {
	if r.claims == nil || coreCount == len(r.cores) {
		return
	}
	for ; len(r.cores) > coreCount; r.cores = slices.Clip(r.cores[:len(r.cores)-1]) {
		r.claims.unlock(r.cores[len(r.cores)-1])
	}
	candidates := r.listUnreserved()
	slices.SortStableFunc(candidates, func(first, second int) int { return cmp.Compare(r.idleTimes[second], r.idleTimes[first]) })
	for ; len(r.cores) < coreCount && len(candidates) > 1; candidates = candidates[1:] {
		if r.claims.tryLock(candidates[0]) {
			r.cores = append(r.cores, candidates[0])
		}
	}
	if r.ConfineThreads(); len(r.cores) == 0 {
		moveUnpinnedThreads(ListAllowedCores())
	}
}

// ConfineThreads keeps this process's threads, except those inside RunOnCore, off every reserved
// core while it holds any. It has to be repeated, since other reservations change.
func (r *Reservation) ConfineThreads() {
	if len(r.cores) > 0 {
		moveUnpinnedThreads(r.listUnreserved())
	}
}

// Close releases the cores and withdraws Register, which may be called again.
func (r *Reservation) Close() {
	if r.Resize(0); r.claims != nil {
		_ = r.claims.file.Close() // nothing was written
		r.claims = nil
	}
}
