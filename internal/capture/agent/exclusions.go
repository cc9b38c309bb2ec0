package agent

// record gives a script the exclusions of its start. This file passes on later changes of recording.exclude.

import (
	"context"
	"errors"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/capture/ring"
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
