package agent

// A step is a program that a recorded script runs as another user. It gets a ring of its own, so neither user can read
// the events of the other. See journal/privileged-children.md.

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/retry"
	"reprise/internal/capture/admission"
	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

const (
	// callerTimeout bounds the wait for the drain loop to find the process that has become a step.
	callerTimeout = 200 * time.Millisecond
	// maxNamePartSize keeps the name CALLER.PROGRAM valid.
	maxNamePartSize = 96
)

var (
	errNoStep       = errors.New("the process does not descend from the recorded script that it names as its caller")
	errEndedCaller  = errors.New("the script that started it had ended")
	errRelayedInput = errors.New("sudo relays its input, which may carry a script that recording.exclude lists")
)

func (a *Agent) serveSteps(ctx context.Context) {
	if a.options.PrepareStep == nil {
		return
	}
	listener, err := listen(filepath.Join(a.options.RingDirectory, admission.StepSocketName))
	if a.logIfFailed("the programs of other users run unrecorded", err); err != nil {
		return
	}
	a.goroutines.Go(func() { a.acceptConnections(ctx, listener) })
	<-ctx.Done()
	a.logIfFailed("cannot close the socket for steps", listener.Close())
}

// describeStep gives a step the run and the name that follow from its caller, and returns the exclusions for its ring.
// It leaves any other script unchanged.
func (a *Agent) describeStep(ctx context.Context, step *event.Script, client *peer) ([]ring.AutomatonState, error) {
	if !step.IsStep() {
		return nil, nil
	}
	lineage := append(admission.ListAncestorPIDs(client.pid), client.pid)
	ctx, cancel := context.WithTimeout(ctx, callerTimeout)
	defer cancel()
	for isCalled := false; !isCalled; {
		var caller *script
		var quotaError error
		if !a.runTask(func() {
			if caller = a.findScript(step.Caller); caller != nil {
				isCalled, client.ownerID = caller.hasStarted(lineage), caller.getOwnerID()
				quotaError = a.checkScriptQuota(caller.account)
			}
		}) {
			return nil, errStopping
		}
		if caller == nil {
			return nil, errEndedCaller
		}
		if quotaError != nil {
			return nil, quotaError
		}
		if !isCalled && retry.SleepFor(ctx, time.Millisecond) != nil {
			return nil, errNoStep
		}
	}
	exclusion, err := a.adoptStep(step)
	input := step.FindInherited(unix.Stdin)
	if err == nil && exclusion != nil && input != nil && input.Mode&unix.S_IFMT == unix.S_IFIFO &&
		admission.MayHaveRelayedInput(client.pid) {
		return nil, errRelayedInput
	}
	return exclusion, err
}

// adoptStep makes step a part of its caller, and applies the policy.
func (a *Agent) adoptStep(step *event.Script) ([]ring.AutomatonState, error) {
	caller, isKnown := a.callers.find(step.Caller)
	if !isKnown || a.options.PrepareStep == nil {
		return nil, errEndedCaller
	}
	step.Run, step.Labels, step.Host = caller.run, caller.labels, a.options.Host
	exclusion, err := a.options.PrepareStep(step)
	step.Name = abridgeName(caller.name) + "." + abridgeName(step.Name)
	return exclusion, err
}

// describeRefusedStep returns an error if the refusal is to be discarded.
func (a *Agent) describeRefusedStep(step *event.Script) error {
	switch _, err := a.adoptStep(step); {
	case errors.Is(err, admission.ErrSkipped), errors.Is(err, errEndedCaller):
		return err
	case errors.Is(err, admission.ErrPolicyUnknown): // it may be excluded
		step.Argv, step.Descriptors = nil, nil
	}
	return nil
}

func abridgeName(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), maxNamePartSize)], "")
}

// findScript returns nil unless the script with id has a ring.
func (a *Agent) findScript(id event.ScriptID) *script {
	index := slices.IndexFunc(a.scripts, func(s *script) bool { return s.Script.ID == id && s.processes != nil })
	if index < 0 {
		return nil
	}
	return a.scripts[index]
}

// hasStarted reports whether the last process of lineage descends from s. After `sudo -b` it has no ancestor there.
func (s *script) hasStarted(lineage []uint32) bool {
	for source, p := range s.processes {
		if pid := source.GetWatchedPID(); pid != 0 && !p.hasExited && !p.hasEnded() && slices.Contains(lineage, pid) {
			return true
		}
	}
	return s.mapping.HasLaunched(lineage[len(lineage)-1])
}

func (s *script) setExclusion(states []ring.AutomatonState) error {
	if len(states) == 0 {
		return nil
	}
	file, err := ring.OpenFile(s.pathPrefix + ringSuffix)
	if err != nil {
		return err
	}
	return errors.Join(ring.SetExclusion(int(file.Fd()), states), file.Close())
}
