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

var errNoStep = errors.New("the process does not descend from the recorded script that it names as its caller")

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
func (a *Agent) describeStep(ctx context.Context, step *event.Script, client peer) ([]ring.AutomatonState, error) {
	if !step.IsStep() {
		return nil, nil
	}
	lineage := append(admission.ListAncestorPIDs(client.pid), client.pid)
	ctx, cancel := context.WithTimeout(ctx, callerTimeout)
	defer cancel()
	var caller *event.Script
	for caller == nil {
		if !a.runTask(func() { caller = a.findCaller(step.Caller, lineage) }) {
			return nil, errStopping
		}
		if a.options.PrepareStep == nil || caller == nil && retry.SleepFor(ctx, time.Millisecond) != nil {
			return nil, errNoStep
		}
	}
	step.Run, step.Labels, step.Host = caller.Run, nil, caller.Host
	exclusion, err := a.options.PrepareStep(step)
	step.Name = abridgeName(caller.Name) + "." + abridgeName(step.Name)
	return exclusion, err
}

func abridgeName(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), maxNamePartSize)], "")
}

// findCaller returns the script with id if one of its running processes is in lineage.
func (a *Agent) findCaller(id event.ScriptID, lineage []uint32) *event.Script {
	index := slices.IndexFunc(a.scripts, func(s *script) bool { return s.Script.ID == id })
	if index < 0 {
		return nil
	}
	for source, p := range a.scripts[index].processes {
		if pid := source.GetWatchedPID(); pid != 0 && !p.hasExited && !p.hasEnded() && slices.Contains(lineage, pid) {
			return &a.scripts[index].Script
		}
	}
	return nil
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
