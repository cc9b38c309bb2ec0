package agent

// The agent admits a script before any store knows it. Its lease (package lease) lets the stores tell when a host
// was lost with such scripts. An agent continues the previous one's lease only if it has all that was not saved:
//
//	the previous agent was killed              the ring directory has the lease, the rings and the registrations
//	it stopped while the stores were down      the spool has the lease and all events, which survive a reboot
//	it stopped after everything was saved      it has closed the lease
//
// In any other case the agent opens a new lease, and the window of the previous one stays.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/base/atomicfile"
	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/quorum"
)

const (
	leaseFileName = ".lease"
	// closeTimeout bounds the time that a stopping agent spends on its last registrations and on closing its lease.
	closeTimeout = 2 * time.Second
)

// leaseFile is the content of leaseFileName.
type leaseFile struct {
	ID         string `json:"id"`
	Generation uint64 `json:"generation"`
	BootID     string `json:"boot_id"`
}

// leaseHolder is safe for concurrent use.
type leaseHolder struct {
	// confirmationTime is when two stores last confirmed a renewal, or nil.
	confirmationTime atomic.Pointer[time.Time]
	isFailing        atomic.Bool // the latest renewal has failed

	mutex   sync.Mutex
	renewal lease.Renewal
	// unsavedTimes has the admission time of each script that no two stores may know.
	unsavedTimes map[*time.Time]bool
}

// isValid reports whether the loss of a script that starts now would be inside the lease's window.
func (h *leaseHolder) isValid() bool { return h.isConfirmedWithin(lease.Term) }

func (h *leaseHolder) isConfirmedWithin(maxAge time.Duration) bool {
	confirmationTime := h.confirmationTime.Load()
	return confirmationTime != nil && time.Since(*confirmationTime) < maxAge
}

// waitForRenewal keeps a command that follows a pause or a restart of the agent from taking this host for lost.
func (h *leaseHolder) waitForRenewal(ctx context.Context) {
	for !h.isConfirmedWithin(lease.SilenceTimeout/2) && !h.isFailing.Load() && retry.SleepFor(ctx, retry.MinDelay) == nil {
	}
}

// addUnsaved keeps the lease's window from starting after admissionTime, until onFinished is called.
func (h *leaseHolder) addUnsaved(admissionTime time.Time) (onFinished func(isSaved bool)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.unsavedTimes[&admissionTime] = true
	return func(bool) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.unsavedTimes, &admissionTime)
	}
}

func (h *leaseHolder) hasUnsaved() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.unsavedTimes) > 0
}

func (h *leaseHolder) getNextRenewal() lease.Renewal {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.renewal.Sequence++
	next, now := h.renewal, time.Now()
	for admissionTime := range h.unsavedTimes {
		next.UnsavedAge = max(next.UnsavedAge, now.Sub(*admissionTime))
	}
	return next
}

func readLeaseFile(directory string) (saved leaseFile) {
	content, _ := os.ReadFile(filepath.Join(directory, leaseFileName)) // without it the agent opens a new lease
	if json.Unmarshal(content, &saved) != nil {
		return leaseFile{}
	}
	return saved
}

func (a *Agent) encodeLeaseFile() []byte {
	a.lease.mutex.Lock()
	defer a.lease.mutex.Unlock()
	saved := leaseFile{ID: a.lease.renewal.ID, Generation: a.lease.renewal.Generation, BootID: a.bootID}
	content, _ := json.Marshal(saved) // cannot fail for this type
	return content
}

// takeOverLease precedes all admissions, and the recovery of the spool.
func (a *Agent) takeOverLease() {
	previous, spooled := readLeaseFile(a.options.RingDirectory), readLeaseFile(a.options.SpoolDirectory)
	if previous.BootID != a.bootID { // a ring directory on a disk has lost what was not synced
		previous = spooled
	}
	a.lease.unsavedTimes = map[*time.Time]bool{}
	a.openLease(previous)
	if spooled.ID != "" { // after a power loss it would hide the scripts of this agent
		err := os.Remove(filepath.Join(a.options.SpoolDirectory, leaseFileName))
		a.logIfFailed("cannot remove the lease from the spool", errors.Join(err, syncAncestors(a.options.SpoolDirectory)))
	}
}

// openLease continues previous, or opens a new lease if that has no ID.
func (a *Agent) openLease(previous leaseFile) {
	if previous.ID == "" {
		previous.ID = rand.Text()
	}
	a.lease.confirmationTime.Store(nil)
	a.lease.mutex.Lock()
	a.lease.renewal = lease.Renewal{
		ID: previous.ID, Host: cmp.Or(a.options.LeaseHost, a.options.Host),
		Generation: previous.Generation + 1, Nonce: mathrand.Uint64(),
	}
	a.lease.mutex.Unlock()
	err := atomicfile.WriteUnsynced(filepath.Join(a.options.RingDirectory, leaseFileName), a.encodeLeaseFile(), 0o600)
	a.logIfFailed("cannot write the lease; if the agent is killed, its host will count as lost", err)
}

// renewLease runs until ctx ends.
func (a *Agent) renewLease(ctx context.Context) {
	var cancelPrevious context.CancelFunc = func() {}
	defer func() { cancelPrevious() }()
	for delay := time.Duration(0); retry.SleepFor(ctx, delay) == nil; {
		cancelPrevious() // the request to the slowest store has had until now
		attempt, cancel := stall.WithTimeout(ctx, lease.SilenceTimeout/2)
		cancelPrevious = cancel
		err := a.options.Stores.RenewLease(attempt, a.lease.getNextRenewal())
		switch a.lease.isFailing.Store(err != nil); {
		case err == nil:
			a.lease.confirmationTime.Store(new(time.Now()))
			delay = lease.RenewalInterval
		case errors.Is(err, quorum.ErrConflict):
			a.logger.Warn("the lease is from an old copy of the spool; opening a new one", "error", err)
			a.openLease(leaseFile{})
			delay = retry.MaxDelay
		default:
			delay = min(2*delay+retry.MinDelay, lease.RenewalInterval)
		}
	}
}

// releaseLease follows the last admission and renewLease. isDurable says that all events so far are saved or spooled.
func (a *Agent) releaseLease(isDurable bool) {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	for a.lease.hasUnsaved() && a.clocks.hasQuorum.Load() && retry.SleepFor(ctx, retry.MinDelay) == nil {
	}
	closing := a.lease.getNextRenewal()
	closing.IsClosed = true
	isClosed := !a.lease.hasUnsaved() && !a.isQuorumDown() && a.options.Stores.RenewLease(ctx, closing) == nil
	if !isClosed {
		if !isDurable {
			return
		}
		err := atomicfile.WriteFile(filepath.Join(a.options.SpoolDirectory, leaseFileName), a.encodeLeaseFile(), 0o600)
		if a.logIfFailed("cannot spool the lease; after a reboot the host will count as lost", err); err != nil {
			return
		}
	}
	a.logIfFailed("cannot remove the lease", os.RemoveAll(filepath.Join(a.options.RingDirectory, leaseFileName)))
}
