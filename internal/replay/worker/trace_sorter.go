package worker

import (
	"context"
	"errors"
	"sync"

	"reprise/internal/analysis/causal"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

// traceSorter passes the events that the workers have verified to Options.Observe in the order of their recorded times.
// Gates for that order would cost a network delay for each access, so the events wait here and the scripts do not.
type traceSorter struct {
	options *replay.Options
	// hasChanged has the mutex of the attempt, which guards the fields below.
	hasChanged   sync.Cond
	pending      [][]eventRange // by process
	pendingCount int
	isClosed     bool
	observed     event.Event // reused, since an argument of Observe escapes
}

func newTraceSorter(options *replay.Options, processCount int, mutex *sync.Mutex) *traceSorter {
	return &traceSorter{options: options, hasChanged: sync.Cond{L: mutex}, pending: make([][]eventRange, processCount)}
}

// addEvent requires the mutex.
func (s *traceSorter) addEvent(process int, key uint64) {
	if ranges := s.pending[process]; len(ranges) > 0 && ranges[len(ranges)-1].endKey == key {
		ranges[len(ranges)-1].endKey++
	} else {
		s.pending[process] = append(ranges, eventRange{firstKey: key, endKey: key + 1})
	}
	s.pendingCount++
	s.hasChanged.Signal()
}

// closeInput follows the last addEvent. After a failure it discards the pending events, since the next attempt may report earlier ones.
func (s *traceSorter) closeInput(hasFailed bool) {
	s.hasChanged.L.Lock()
	defer s.hasChanged.L.Unlock()
	if s.isClosed = true; hasFailed {
		clear(s.pending)
		s.pendingCount = 0
	}
	s.hasChanged.Signal()
}

// writeEvents returns after closeInput, or with an error.
func (s *traceSorter) writeEvents(ctx context.Context) error {
	if err := replay.VisitTimeOrder(ctx, s.options, s.visitEvent); err != nil && !errors.Is(err, errFinished) {
		return err
	}
	s.hasChanged.L.Lock()
	defer s.hasChanged.L.Unlock()
	for !s.isClosed {
		s.hasChanged.Wait()
	}
	for process := range s.pending { // those that the visit has not reached
		for len(s.pending[process]) > 0 {
			if err := s.writeFirstEvent(process); err != nil {
				return err
			}
		}
	}
	return nil
}

// visitEvent omits an event that no worker reports, as after a divergence.
func (s *traceSorter) visitEvent(process int, access uint32, phase causal.Phase) error {
	s.hasChanged.L.Lock()
	defer s.hasChanged.L.Unlock()
	for len(s.pending[process]) == 0 && !s.isClosed {
		s.hasChanged.Wait()
	}
	switch ranges := s.pending[process]; {
	case s.pendingCount == 0:
		return errFinished
	case len(ranges) > 0 && ranges[0].firstKey == getEventKey(uint64(access), phase):
		return s.writeFirstEvent(process)
	default:
		return nil
	}
}

func (s *traceSorter) writeFirstEvent(process int) error {
	first := &s.pending[process][0]
	access, phase := splitEventKey(first.firstKey)
	s.pendingCount--
	if first.firstKey++; first.firstKey == first.endKey {
		s.pending[process] = s.pending[process][1:]
	}
	if s.observed.Kind, s.observed.Access = event.KindEntry, uint64(access); phase == causal.PhaseExit {
		s.observed.Kind = event.KindExit
	}
	return s.options.Observe(process, &s.observed)
}
