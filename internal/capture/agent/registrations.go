package agent

// A script runs while its registration is on the way to the stores. Until it is saved, a link to its file stays in the
// ring directory, even if the script has ended. The next agent sends it again, so a lost spool leaves an exact gap.

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/model/event"
)

const (
	// maxRegistrationWait bounds two waits for a registration: that of a script while the agent has no lease,
	// and that of its events while the streams of its run may have been removed.
	maxRegistrationWait = time.Second
	// maxUncheckedAge is the age of a run's streams up to which a script shares them without that wait.
	maxUncheckedAge = 250 * time.Millisecond
)

// pendingRegistration belongs to a script whose events stay in its ring, since it may still move to other streams.
type pendingRegistration struct {
	saved    <-chan struct{}
	deadline time.Time
}

// registerScript returns a channel that is closed once the registration is saved, and the origin for its file.
func (a *Agent) registerScript(s *script) (saved <-chan struct{}, origin string, err error) {
	if err := a.checkCapacity(); err != nil {
		return nil, "", err
	}
	if !a.clocks.hasQuorum.Load() {
		a.avoidRemovedStreams(s.Script.Run)
	}
	a.addScript(s)
	if s.Script.IsStep() {
		a.inheritExcludedPipes(s)
	}
	saved, origin = a.saveRegistration(s), s.run.getOrigin()
	if s.run.mayBeRemoved() {
		// No stream has this origin, so no removal makes the next agent discard the script.
		s.pending, origin = &pendingRegistration{saved, time.Now().Add(maxRegistrationWait)}, rand.Text()
	} else {
		s.run.events.origin.Store(&origin)
	}
	a.drainScript(s) // opens a pidfd, which has the exit status however soon the script ends
	return saved, origin, nil
}

// mayBeRemoved reports whether only a confirmation can show that the stores still have the earlier scripts of r.
func (r *run) mayBeRemoved() bool {
	return r.admissions.origin.Load() != nil || time.Since(r.creationTime) > maxUncheckedAge
}

// avoidRemovedStreams makes the next getRun return a run that needs no confirmation.
func (a *Agent) avoidRemovedStreams(name string) {
	if r := a.runs[name]; r != nil && r.mayBeRemoved() {
		r.wasReset.Store(true)
	}
}

// getOrigin returns the stream that has the latest saved registration of r, or else the one that is to get the first.
func (r *run) getOrigin() string {
	if origin := r.admissions.origin.Load(); origin != nil {
		return *origin
	}
	return r.admissions.firstName
}

// resolvePending lets the events of s follow its registration. The rest of a removed script can go only if later
// scripts have other streams, so s moves unless a confirmation has shown in time that its run is intact.
func (a *Agent) resolvePending(s *script) {
	isSaved := isClosed(s.pending.saved)
	isPressed := a.isDraining || !a.clocks.hasQuorum.Load() || s.reader.GetUsedChunkCount() > s.chunkLimit/4
	if !isSaved && !isPressed && time.Now().Before(s.pending.deadline) {
		return
	}
	if !isSaved || s.run.wasReset.Load() {
		s.run.wasReset.Store(true)
		s.run.removeScript(s)
		a.avoidRemovedStreams(s.Script.Run)
		s.run = a.getRun(s.Script.Run)
		s.run.scripts[s] = true
		a.saveRegistration(s)
	}
	origin := s.run.getOrigin()
	s.pending, s.run.hasUnlistedScripts = nil, true
	s.run.events.origin.Store(&origin)
	s.saveStateRecord(&stateRecord{Origin: origin})
}

// saveRegistration sends the registration of s in the stream of admissions of its run.
func (a *Agent) saveRegistration(s *script) (saved <-chan struct{}) {
	r := s.run
	if a.isQuorumDown() && r.admissions.origin.Load() == nil && r.admissions.isIdle() {
		a.backlog.deferRun(r)
	}
	r.admissions.addUpload(a.newRegistrationUpload(s))
	if r.admissions.origin.Load() == nil { // a link without any stream of its agent would look like a loss
		a.holdBack(r.events, r.admissions)
	}
	return r.admissions.notifyWhenSaved()
}

func (a *Agent) newRegistrationUpload(s *script) *upload {
	path, admissionTime := s.pathPrefix+unsavedSuffix, time.Now().Add(-time.Duration(getBootTime()-s.AdmissionTime))
	removeLink := func(bool) { a.logIfFailed("cannot remove a registration", os.RemoveAll(path)) }
	return &upload{
		isRegistrationOnly: true, registrationPath: path, scripts: []*event.Script{new(s.Script)},
		onFinished: []func(bool){removeLink, a.lease.addUnsaved(admissionTime)},
	}
}

// visitEndedRegistrations visits the unsaved ones of the scripts whose events an earlier agent has moved to the spool.
func (a *Agent) visitEndedRegistrations(visit func(*script)) {
	entries, _ := os.ReadDir(a.options.RingDirectory) // resumeScripts reports the error
	for _, entry := range entries {
		path := filepath.Join(a.options.RingDirectory, entry.Name())
		pathPrefix, isUnsaved := strings.CutSuffix(path, unsavedSuffix)
		if !isUnsaved {
			continue
		}
		s := &script{pathPrefix: pathPrefix}
		if err := s.loadRegistration(path); errors.Is(err, os.ErrNotExist) {
			a.logIfFailed("cannot remove a registration", os.Remove(path))
		} else if err != nil {
			a.logger.Error("cannot read a registration", "path", path, "error", err)
		} else if isMissing(s.pathPrefix+registrationSuffix) || isMissing(s.pathPrefix+ringSuffix) {
			visit(s)
		}
	}
}

// waitForLease returns nil once the loss of the host would not hide a script whose registration closes saved, and
// errUnknownHost when waiting is futile. It waits only until a host's first lease. Release 0.4.0 refuses that.
func (a *Agent) waitForLease(ctx context.Context, saved <-chan struct{}) error {
	if a.lease.isHostKnown.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(maxRegistrationWait, a.options.AdmissionTimeout/2))
	defer cancel()
	for checks := time.Tick(retry.MinDelay); !a.lease.isHostKnown.Load() && !isClosed(saved); {
		if ctx.Err() != nil || a.isQuorumDown() {
			return errUnknownHost
		}
		select {
		case <-checks:
		case <-saved:
		}
	}
	return nil
}

// isQuorumDown reports whether probes have shown that new data cannot be saved.
func (a *Agent) isQuorumDown() bool {
	err := a.clocks.checkQuorum(a.options.Stores.ListStoresForNewData())
	return err != nil && !errors.Is(err, errNotProbed)
}
