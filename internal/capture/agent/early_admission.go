package agent

import (
	"sync"
	"time"

	"reprise/internal/model/event"
)

// If only one store is near, a script whose run has a generated name starts once that store has synced its registration.
// The loss of the host, or of that store, then still leaves a known script with a marked tail. A script of a named run
// waits for the quorum: while its site is down, the other scripts of its run would look complete without it.

const (
	// minDistantRoundTrip is the round trip to a quorum from which the wait is worth avoiding.
	minDistantRoundTrip = 10 * time.Millisecond
	// maxEarlyDelay is how much longer than a round trip a registration may have waited for its quorum, before later scripts wait too.
	maxEarlyDelay = 200 * time.Millisecond
)

// earlyAdmissions has the times of the registrations that may have admitted a script, and are not saved yet.
type earlyAdmissions struct {
	mutex      sync.Mutex
	startTimes map[*upload]time.Time
}

// tryAdd reports whether registration may admit its script early.
func (e *earlyAdmissions) tryAdd(registration *upload, now time.Time, maxAge time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, startTime := range e.startTimes {
		if now.Sub(startTime) > maxAge {
			return false
		}
	}
	if e.startTimes == nil {
		e.startTimes = map[*upload]time.Time{}
	}
	e.startTimes[registration] = now
	registration.onFinished = append(registration.onFinished, func(bool) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.startTimes, registration)
	})
	return true
}

// hasDistantQuorum reports whether the stores can save, and one of them answers much sooner than two do.
func (c *clockProber) hasDistantQuorum() bool {
	const minRatio = 4
	roundTrip, nearest := c.quorumRoundTrip.Load(), c.listNearestStores(1)
	return c.hasQuorum.Load() && len(nearest) > 0 && roundTrip >= max(int64(minDistantRoundTrip), minRatio*2*c.getErrorBound(nearest[0]))
}

// saveRegistration returns a channel that is closed once s may start.
func (a *Agent) saveRegistration(s *script) <-chan struct{} {
	registration, admissions := &upload{isRegistrationOnly: true, scripts: []*event.Script{&s.Script}}, s.run.admissions
	maxAge := time.Duration(a.clocks.quorumRoundTrip.Load()) + maxEarlyDelay
	if !s.Script.HasGeneratedRun() || !a.clocks.hasDistantQuorum() ||
		!a.earlyAdmissions.tryAdd(registration, time.Now(), maxAge) {
		admissions.addUpload(registration)
		return admissions.notifyWhenSaved()
	}
	admitted := make(chan struct{})
	registration.onFirstCopy = sync.OnceFunc(func() {
		admissions.origin.Store(new(admissions.name))
		close(admitted)
	})
	registration.onFinished = append(registration.onFinished, func(bool) { registration.onFirstCopy() })
	admissions.addUpload(registration)
	return admitted
}

// reportFirstCopies calls the onFirstCopy of the uploads that one store has.
func (s *stream) reportFirstCopies() {
	for _, next := range s.queue {
		if next.onFirstCopy != nil && next.isAppended && next.endLength <= s.writer.GetCopiedLength() {
			next.onFirstCopy()
		}
	}
}
