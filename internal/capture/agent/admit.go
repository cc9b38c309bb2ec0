package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/object"
)

func validateRun(name string) error {
	return object.Key{Run: name, Kind: object.KindStream, Name: "stream"}.Validate()
}

// validateScript keeps the registration or refusal of script within segment.MaxMetadataSize.
func validateScript(script *event.Script) error {
	encoded, err := json.Marshal(script)
	if len(encoded) > admission.MaxMessageSize {
		return fmt.Errorf("the script's description has %d bytes, and the limit is %d", len(encoded), admission.MaxMessageSize)
	}
	return cmp.Or(err, admission.ValidateScript(script), validateRun(script.Run))
}

// admitScript calls respond once the script has a ring and its registration is saved.
func (a *Agent) admitScript(ctx context.Context, description *event.Script, client peer, respond func(ringPath string) error) error {
	ctx, cancel := context.WithTimeout(ctx, a.options.AdmissionTimeout)
	defer cancel()
	description.PID, description.InitPID = cmp.Or(description.PID, client.pid), 0
	if client.pid == 0 || description.PID != client.pid {
		initPID, err := findInitPID(client, description.PID)
		if err != nil {
			return err
		}
		description.InitPID = initPID
	}
	// Its times would be converted with the agent's clock samples, and give wrong timing edges.
	ownOffset := getClockOffset()
	if offset, isKnown := readMonotonicOffset(fmt.Sprint(client.pid)); isKnown && offset != ownOffset {
		return fmt.Errorf("the script's time namespace has the offset %v, but the agent's has %v", offset, ownOffset)
	}
	description.UID, description.Host, description.BootID = client.UID, a.options.Host, a.bootID
	description.Processor = a.encodedProcessor
	if description.HostAddresses == nil {
		description.HostAddresses = listHostAddresses()
	}
	if err := validateScript(description); err != nil {
		return err
	}
	s, err := createScript(a.options.RingDirectory, description, client, a.sites, a.options.ScanTimeout)
	if err != nil {
		return err
	}
	var saved <-chan struct{}
	if !a.runTask(func() { saved, err = a.registerScript(s) }) {
		err = errStopping
	}
	if err != nil {
		a.logIfFailed("cannot remove a ring", s.remove())
		return err
	}
	if err = a.waitForRegistration(ctx, saved); err == nil && s.run.wasReset.Load() {
		// The registration has shown that the run was removed. The rest of its earlier scripts can go only if s has other streams.
		if err = errStopping; a.runTask(func() { saved = a.moveScript(s) }) {
			err = a.waitForRegistration(ctx, saved)
		}
	}
	if err == nil {
		origin := s.run.admissions.origin.Load()
		a.submitTask(func() { s.finishAdmission(origin) })
		err = s.saveOrigin(*origin)
	}
	isAdmitted := err == nil
	if isAdmitted {
		err = respond(s.pathPrefix + ringSuffix)
	}
	if err != nil {
		if isAdmitted || errors.Is(unix.Kill(int(client.pid), 0), unix.ESRCH) {
			a.refuseAbandonedScript(s.Script)
		}
		a.submitTask(func() { a.removeScript(s) })
		return err
	}
	a.metrics.admissions.Inc()
	return nil
}

// finishAdmission makes origin, the stream that has the registration of s, the origin of the events of its run.
func (s *script) finishAdmission(origin *string) {
	s.isPending, s.run.hasUnlistedScripts = false, true
	if s.processes != nil { // otherwise it has ended, and moveScript has left it in the run of earlier scripts
		s.run.events.origin.Store(origin)
	}
}

// refuseAbandonedScript ends the registration of a client that no longer waits. One that has been killed writes no refusal, and its script would seem lost.
func (a *Agent) refuseAbandonedScript(description event.Script) {
	refusal := segment.Refusal{Script: description, Reason: "record ended or timed out before the agent had admitted the script"}
	encoded, err := segment.Encode(&segment.Metadata{Time: time.Now().UnixNano(), Refusals: []segment.Refusal{refusal}}, nil)
	if a.logIfFailed("cannot encode a refusal", err); err == nil {
		a.submitTask(func() {
			a.saveRefusal(description.Run, refusalStreamPrefix+description.ID.String(), &upload{segments: [][]byte{encoded}})
		})
	}
}

// waitForRegistration waits until ctx ends while the stores answer, since a busy host should still
// be recorded. While they do not, it gives up after a fraction of the timeout.
func (a *Agent) waitForRegistration(ctx context.Context, saved <-chan struct{}) error {
	const checkCount = 10
	for checks := time.Tick(max(a.options.AdmissionTimeout/checkCount, time.Millisecond)); ; {
		select {
		case <-saved:
			return nil
		case <-checks:
			if err := a.clocks.checkQuorum(a.options.Stores.ListStoresForNewData()); err != nil && !isClosed(saved) {
				return err
			}
		case <-ctx.Done():
			return cmp.Or(a.CheckHealth(), fmt.Errorf("no quorum of stores confirmed the registration within %v", a.options.AdmissionTimeout))
		}
	}
}

// registerScript returns a channel that is closed once the registration is saved.
func (a *Agent) registerScript(s *script) (saved <-chan struct{}, err error) {
	if err := a.checkCapacity(); err != nil {
		return nil, err
	}
	s.isPending = true
	a.addScript(s)
	a.drainScript(s) // opens a pidfd, which has the exit status however soon the script ends
	return s.saveRegistration(), nil
}

// moveScript registers a pending script again, in the streams that its run's new scripts get.
func (a *Agent) moveScript(s *script) (saved <-chan struct{}) {
	if s.processes != nil { // otherwise it has ended meanwhile
		s.run.removeScript(s)
		s.run = a.getRun(s.Script.Run)
		s.run.scripts[s] = true
	}
	return s.saveRegistration()
}

func (s *script) saveRegistration() (saved <-chan struct{}) {
	s.run.admissions.addUpload(&upload{isRegistrationOnly: true, scripts: []*event.Script{&s.Script}})
	return s.run.admissions.notifyWhenSaved()
}

func listHostAddresses() (texts []string) {
	addresses, _ := net.InterfaceAddrs() // without them, fewer connections are matched across hosts
	for _, address := range addresses {
		if network, isNetwork := address.(*net.IPNet); isNetwork {
			texts = append(texts, network.IP.String())
		}
	}
	return texts
}
