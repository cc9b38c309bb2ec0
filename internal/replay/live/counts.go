package live

// Counts says what a live replay did other than to get the recorded replies in the inferred order.
type Counts struct {
	// StaleCount reads got a different reply, but may have come from a cache or a replica.
	StaleCount int
	// InjectedCount errors from races, such as deadlocks, were imposed on the scratch service.
	InjectedCount int
	// ReorderedCount requests did not wait for one that an inferred edge puts first.
	ReorderedCount int
	// RestartCount is how often a scratch database was restored to try another order.
	RestartCount int
	// UnenforcedCount proven and likely edges lay on a cycle of whole requests, or came from a request that was still in progress.
	UnenforcedCount int
}

func (s *StandIn) countRestart() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.restartCount++
}

func (s *StandIn) finishSequencer(reorderedCount, unenforcedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeCount--
	s.reorderedCount += reorderedCount
	s.unenforcedCount += unenforcedCount
}

// GetCounts is final after Finish.
func (s *StandIn) GetCounts() Counts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Counts{s.outcomeCounts[outcomeStale], s.outcomeCounts[outcomeInjected], s.reorderedCount, s.restartCount, s.unenforcedCount}
}
