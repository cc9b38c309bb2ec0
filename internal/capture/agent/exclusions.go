package agent

// record gives a script the exclusions of its start. This file passes on later changes of recording.exclude,
// and the pipes that may carry an excluded script between a script and its steps.

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/retry"
	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

const exclusionInterval = time.Second

type exclusion struct {
	expression string
	states     []ring.AutomatonState
}

func (a *Agent) watchExclusions(ctx context.Context) {
	var current *exclusion
	for a.options.LoadExclusion != nil && retry.SleepFor(ctx, exclusionInterval) == nil {
		// After an error the previous exclusions stay, and record reports it.
		if expression, err := a.options.LoadExclusion(); err == nil && (current == nil && expression != "" || current != nil && expression != current.expression) {
			if states, err := ring.CompileAutomaton(expression); err == nil {
				current = &exclusion{expression, states}
			}
		}
		if current != nil {
			a.runTask(func() { a.applyExclusion(current) })
		}
	}
}

func (a *Agent) applyExclusion(current *exclusion) {
	for _, s := range a.scripts {
		if s.processes == nil || s.exclusion == current {
			continue
		}
		file, err := ring.OpenFile(s.pathPrefix + ringSuffix)
		if err == nil {
			s.exclusion, err = current, errors.Join(s.mapping.UpdateExclusion(file, current.states), file.Close())
		}
		a.logIfFailed("cannot apply recording.exclude", err)
	}
}

// excludePipe marks pipe in all rings of the script that id belongs to. Only a process that has the pipe can ask that.
func (a *Agent) excludePipe(id event.ScriptID, pipe *os.File) error {
	var status unix.Statx_t
	err := unix.Statx(int(pipe.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	if err != nil || status.Mode&unix.S_IFMT != unix.S_IFIFO {
		return errors.Join(errors.New("the file to exclude is not a pipe"), err)
	}
	a.runTask(func() {
		if sender := a.findScript(id); sender != nil {
			sender.mapping.ResumeMarkWaits()
			for _, member := range sender.account.members {
				a.markPipes(member, []uint32{uint32(status.Ino)})
			}
		}
	})
	return nil
}

// inheritExcludedPipes gives a new step the marks of its caller.
func (a *Agent) inheritExcludedPipes(step *script) {
	if caller := a.findScript(step.Script.Caller); caller != nil {
		inodes, err := caller.mapping.ListExcludedPipes(caller.pathPrefix + ringSuffix)
		a.logIfFailed("cannot read the excluded pipes of a script", err)
		a.markPipes(step, inodes)
	}
}

func (a *Agent) markPipes(s *script, inodes []uint32) {
	a.logIfFailed("cannot list an excluded pipe; any pipe of the script now counts as one",
		s.mapping.AddExcludedPipes(s.pathPrefix+ringSuffix, inodes))
}
