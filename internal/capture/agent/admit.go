package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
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

// admitScript calls respond once the script has a ring. No store needs to know it yet.
func (a *Agent) admitScript(
	ctx context.Context, description *event.Script, client peer, respond func(ringPath string, warning error) error,
) error {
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
	if err := checkPrivileges(client); err != nil {
		return err
	}
	description.UID, description.Host, description.BootID = client.UID, a.options.Host, a.bootID
	description.Processor = a.encodedProcessor
	if description.HostAddresses == nil {
		description.HostAddresses = listHostAddresses()
	}
	exclusion, err := a.describeStep(ctx, description, &client)
	if err := cmp.Or(err, validateScript(description)); err != nil {
		return err
	}
	s, err := createScript(a.options.RingDirectory, description, client, a.sites, a.options.ScanTimeout)
	if errors.Is(err, fs.ErrExist) && a.isResumed(description.ID, client) {
		return respond(filepath.Join(a.options.RingDirectory, description.ID.String()+ringSuffix), nil)
	} else if err != nil {
		if description.IsStep() && !errors.Is(err, fs.ErrExist) { // its own refusal needs room on the same file system
			a.refuseScript(*description, err.Error())
		}
		return err
	}
	if err := s.setExclusion(exclusion); err != nil {
		return errors.Join(err, os.Remove(s.pathPrefix+unsavedSuffix), s.remove())
	}
	var saved <-chan struct{}
	var origin string
	var reservedCount int
	if !a.runTask(func() {
		if saved, origin, err = a.registerScript(s); err == nil && s.processes != nil {
			reservedCount = s.startReservation()
		}
	}) {
		err = errStopping
	}
	if err != nil {
		a.logIfFailed("cannot remove a ring", errors.Join(os.Remove(s.pathPrefix+unsavedSuffix), s.remove()))
		return err
	}
	if reservedCount != 0 {
		a.reserveChunks(s, reservedCount)
	}
	warning := a.waitForLease(ctx, saved)
	if err = warning; warning == nil || !client.isRequired {
		err = s.saveOrigin(origin)
	}
	isAdmitted := err == nil
	if isAdmitted {
		err = respond(s.pathPrefix+ringSuffix, warning)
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

// isResumed reports whether the previous agent has admitted the client's script, and ended before its response.
func (a *Agent) isResumed(id event.ScriptID, client peer) (isFound bool) {
	isSame := func(s *script) bool {
		return s.Script.ID == id && s.HostPID == client.pid && s.Script.UID == client.UID && s.origin != ""
	}
	return a.runTask(func() { isFound = slices.ContainsFunc(a.scripts, isSame) }) && isFound
}

// refuseAbandonedScript ends the registration of a client that no longer waits. One that has been killed writes no refusal, and its script would seem lost.
func (a *Agent) refuseAbandonedScript(description event.Script) {
	a.refuseScript(description, "record ended or timed out before the agent had admitted the script")
}

func (a *Agent) refuseScript(description event.Script, reason string) {
	refusal := segment.Refusal{Script: description, Reason: reason}
	encoded, err := segment.Encode(&segment.Metadata{Time: time.Now().UnixNano(), Refusals: []segment.Refusal{refusal}}, nil)
	if a.logIfFailed("cannot encode a refusal", err); err == nil {
		a.submitTask(func() {
			a.saveRefusal(description.Run, refusalStreamPrefix+description.ID.String(), &upload{segments: [][]byte{encoded}})
		})
	}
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
