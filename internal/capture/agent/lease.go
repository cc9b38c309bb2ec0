package agent

// The agent admits a script before any store knows it. Its lease (package lease) lets the stores tell when a host
// was lost with such scripts. An agent continues the previous one's lease only if it has all that was not saved:
//
//	the host has not rebooted     the ring directory has the lease, the rings and the registrations
//	the previous agent stopped    the spool has the lease and all unsaved events, which survive a reboot
//
// In any other case, or if a spool file from before the reboot is damaged or missing, the agent opens a new lease, and
// the window of the previous one stays.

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
	"reprise/internal/capture/segment"
	"reprise/internal/storage/lease"
	"reprise/internal/storage/quorum"
)

const (
	leaseFileName = ".lease"
	// knownHostFileName, in the spool, has the host's name once two stores have confirmed a lease with that name.
	knownHostFileName = ".known_host"
	// closeTimeout bounds the time that a stopping agent spends on its last registrations and on closing its lease.
	// Its socket is closed by then, and a new script waits only twice as long for the next agent.
	closeTimeout = time.Second
)

// errUnknownHost is the warning of an admission that no lease covers.
var errUnknownHost = errors.New("no store has heard of this host yet, so the loss of the host would leave no gap")

// leaseFile is the content of leaseFileName.
type leaseFile struct {
	ID         string `json:"id"`
	Generation uint64 `json:"generation"`
	BootID     string `json:"boot_id"`
	// SpoolFileCount, in the spool's copy, is the number of segments files that the agent has left.
	SpoolFileCount int `json:"spool_file_count,omitempty"`
	// NeedsSpool says that the ring directory may lack registrations that the spool has, as after a reboot.
	NeedsSpool bool `json:"needs_spool,omitempty"`
}

// leaseHolder is safe for concurrent use.
type leaseHolder struct {
	// confirmedStartTime is the lease.Lease.GetSpoolTime of the latest renewal that two stores have confirmed, or nil.
	confirmedStartTime atomic.Pointer[time.Time]
	// isHostKnown says that two stores have a lease of this host, whose window would include a script that starts now.
	isHostKnown atomic.Bool
	// attemptCount is the number of renewals that have been confirmed or have failed.
	attemptCount atomic.Int64
	wakeup       chan struct{}

	mutex      sync.Mutex
	renewal    lease.Renewal
	needsSpool bool // see leaseFile
	// unsavedTimes has the admission time of each script that no two stores may know.
	unsavedTimes map[*time.Time]bool
	// spoolTimes has the time of the first events of each spool file that this agent has written and not yet saved.
	spoolTimes map[*time.Time]bool
}

// mayHaveWindow reports whether the stores show a window or a backlog of this host, or are about to.
func (h *leaseHolder) mayHaveWindow() bool {
	startTime := h.confirmedStartTime.Load()
	return startTime == nil || time.Since(*startTime) >= lease.SilenceTimeout/2
}

// requestRenewal ends the delay before the next renewal.
func (h *leaseHolder) requestRenewal() {
	select {
	case h.wakeup <- struct{}{}:
	default:
	}
}

// waitForRenewal keeps a command that follows a pause, a restart or a backlog from taking this host for lost.
func (h *leaseHolder) waitForRenewal(ctx context.Context) {
	// The renewal that is in progress may precede the call.
	for lastCount := h.attemptCount.Load() + 2; h.mayHaveWindow() && h.attemptCount.Load() < lastCount; {
		if h.requestRenewal(); retry.SleepFor(ctx, retry.MinDelay) != nil {
			return
		}
	}
}

// addUnsaved keeps the lease's window from starting after admissionTime, until onFinished is called.
func (h *leaseHolder) addUnsaved(admissionTime time.Time) (onFinished func(isSaved bool)) {
	return h.addTime(&h.unsavedTimes, admissionTime)
}

// addSpooled is addUnsaved for events, whose script has a gap of its own while they are missing.
func (h *leaseHolder) addSpooled(eventTime time.Time) (onFinished func(isSaved bool)) {
	return h.addTime(&h.spoolTimes, eventTime)
}

func (h *leaseHolder) addTime(times *map[*time.Time]bool, added time.Time) (onFinished func(isSaved bool)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if *times == nil {
		*times = map[*time.Time]bool{}
	}
	(*times)[&added] = true
	return func(bool) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if delete(*times, &added); len(*times) == 0 && h.mayHaveWindow() {
			h.requestRenewal()
		}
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
	for eventTime := range h.spoolTimes {
		next.SpoolAge = max(next.SpoolAge, now.Sub(*eventTime))
	}
	next.HostTime = now
	return next
}

func readLeaseFile(directory string) (saved leaseFile) {
	content, _ := os.ReadFile(filepath.Join(directory, leaseFileName)) // without it the agent opens a new lease
	if json.Unmarshal(content, &saved) != nil {
		return leaseFile{}
	}
	return saved
}

// encodeLeaseFile needs the mutex of the lease.
func (a *Agent) encodeLeaseFile(spoolFileCount int) []byte {
	content, _ := json.Marshal(leaseFile{ // cannot fail for this type
		ID: a.lease.renewal.ID, Generation: a.lease.renewal.Generation, BootID: a.bootID,
		SpoolFileCount: spoolFileCount, NeedsSpool: a.lease.needsSpool,
	})
	return content
}

func (a *Agent) getLeaseHost() string { return cmp.Or(a.options.LeaseHost, a.options.Host) }

// takeOverLease precedes all admissions, and the recovery of the spool.
func (a *Agent) takeOverLease() {
	directory := a.options.SpoolDirectory
	previous, spooled := readLeaseFile(a.options.RingDirectory), readLeaseFile(directory)
	knownHost, _ := os.ReadFile(filepath.Join(directory, knownHostFileName)) // without it the host is not known
	fileCount := countSpoolFiles(directory)
	if previous.BootID != a.bootID { // a ring directory on a disk has lost what was not synced
		previous, previous.NeedsSpool = spooled, fileCount > 0 || spooled.SpoolFileCount > 0
	}
	if previous.NeedsSpool && (fileCount < spooled.SpoolFileCount || spooled.ID == "" && len(knownHost) == 0) {
		a.logger.Error("spool files of an earlier boot are missing; the runs of their time will show a gap")
		previous = leaseFile{}
	}
	a.lease.wakeup = make(chan struct{}, 1)
	a.lease.isHostKnown.Store(string(knownHost) == a.getLeaseHost())
	a.openLease(previous)
	if spooled.ID != "" { // after a power loss it would hide the scripts of this agent
		err := os.Remove(filepath.Join(directory, leaseFileName))
		a.logIfFailed("cannot remove the lease from the spool", errors.Join(err, syncAncestors(directory)))
	}
}

// openLease continues previous, or opens a new lease if that has no ID.
func (a *Agent) openLease(previous leaseFile) {
	if previous.ID == "" {
		previous.ID = rand.Text()
	}
	a.lease.confirmedStartTime.Store(nil)
	a.lease.mutex.Lock()
	defer a.lease.mutex.Unlock()
	a.lease.renewal = lease.Renewal{
		ID: previous.ID, Host: a.getLeaseHost(), Generation: previous.Generation + 1, Nonce: mathrand.Uint64(),
	}
	a.lease.needsSpool = a.lease.needsSpool || previous.NeedsSpool
	a.writeLeaseFile()
}

// writeLeaseFile needs the mutex of the lease.
func (a *Agent) writeLeaseFile() {
	err := atomicfile.WriteUnsynced(filepath.Join(a.options.RingDirectory, leaseFileName), a.encodeLeaseFile(0), 0o600)
	a.logIfFailed("cannot write the lease; if the agent is killed, its host will count as lost", err)
}

// handleLostSpoolFile takes the loss of the header of an earlier agent's file, which has the registrations of its
// scripts. If those may have had no other copy, it opens a new lease, so that the window of the present one stays.
func (a *Agent) handleLostSpoolFile() {
	a.lease.mutex.Lock()
	needsSpool := a.lease.needsSpool
	a.lease.mutex.Unlock()
	if needsSpool {
		a.openLease(leaseFile{})
	}
}

// confirmRenewal takes a renewal from sendTime that two stores have.
func (a *Agent) confirmRenewal(renewal lease.Renewal, sendTime time.Time) {
	a.lease.confirmedStartTime.Store(new(sendTime.Add(-max(renewal.UnsavedAge, renewal.SpoolAge))))
	a.lease.mutex.Lock()
	if a.lease.needsSpool && renewal.UnsavedAge == 0 {
		a.lease.needsSpool = false
		a.writeLeaseFile()
	}
	a.lease.mutex.Unlock()
	if !a.lease.isHostKnown.Swap(true) {
		a.goroutines.Go(func() { // a disk that hangs must not stop the renewals
			path := filepath.Join(a.options.SpoolDirectory, knownHostFileName)
			a.logIfFailed("cannot note that the stores know this host", atomicfile.WriteFile(path, []byte(renewal.Host), 0o600))
		})
	}
}

// renewLease runs until ctx ends.
func (a *Agent) renewLease(ctx context.Context) {
	var cancelPrevious context.CancelFunc = func() {}
	defer func() { cancelPrevious() }()
	for delay := time.Duration(0); ctx.Err() == nil; {
		cancelPrevious()                           // the request to the slowest store has had until now
		attempt, cancel := context.WithCancel(ctx) // each request has a timeout that allows for a slow link
		cancelPrevious = cancel
		sendTime, renewal := time.Now(), a.lease.getNextRenewal()
		switch err := a.options.Stores.RenewLease(attempt, renewal); {
		case err == nil:
			a.confirmRenewal(renewal, sendTime)
			delay = lease.RenewalInterval
		case errors.Is(err, quorum.ErrConflict):
			a.logger.Warn("the lease is from an old copy of the spool; opening a new one", "error", err)
			a.openLease(leaseFile{})
			delay = retry.MaxDelay
		default:
			delay = min(2*delay+retry.MinDelay, lease.RenewalInterval)
		}
		a.lease.attemptCount.Add(1)
		select {
		case <-time.After(delay):
		case <-a.lease.wakeup:
		case <-ctx.Done():
		}
	}
}

// checkHostIsKnown fails while the agent awaits its first lease from stores that can confirm one.
func (a *Agent) checkHostIsKnown() error {
	if a.lease.isHostKnown.Load() || a.clocks.getSegmentVersion() < segment.TemplatedVersion { // as in release 0.4.0
		return nil
	}
	return errUnknownHost
}

// releaseLease follows the last admission and renewLease. isDurable says that all events so far are saved or spooled.
func (a *Agent) releaseLease(isDurable bool) {
	startTime := time.Now()
	registrations, cancelWait := context.WithTimeout(context.Background(), closeTimeout/2)
	defer cancelWait()
	// Nothing sends a parked run any longer, and new scripts are waiting for the next agent.
	for len(a.backlog.parked) == 0 && a.lease.hasUnsaved() && a.clocks.hasQuorum.Load() &&
		retry.SleepFor(registrations, retry.MinDelay) == nil {
	}
	remainingTime := closeTimeout - min(time.Since(startTime), closeTimeout/2)
	closing, isSaved := a.lease.getNextRenewal(), !a.lease.hasUnsaved()
	if !isSaved && !isDurable {
		return
	}
	var fileCount int
	if !isSaved {
		a.stopUploads()
		a.uploader.goroutines.Wait() // they remove files
		fileCount = countSpoolFiles(a.options.SpoolDirectory)
	}
	a.lease.mutex.Lock()
	content := a.encodeLeaseFile(fileCount)
	a.lease.mutex.Unlock()
	err := atomicfile.WriteFile(filepath.Join(a.options.SpoolDirectory, leaseFileName), content, 0o600)
	a.logIfFailed("cannot spool the lease; after a reboot the host may count as lost", err)
	if closing.IsClosed, closing.IsResumable = true, err == nil; isSaved && !a.isQuorumDown() {
		attempt, cancel := context.WithTimeout(context.Background(), remainingTime)
		defer cancel()
		a.logIfFailed("cannot close the lease; the host will count as silent", a.options.Stores.RenewLease(attempt, closing))
	}
}
