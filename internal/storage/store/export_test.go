package store

// SimulateBacklog makes the store count as many new objects as it accepts before a checkpoint.
func (s *Store) SimulateBacklog() {
	e := s.engine.Load()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.addedCount = maxBacklogCount
}

// RequestCheckpoint does not wait for it.
func (s *Store) RequestCheckpoint() { s.engine.Load().journal.checkpointWakeup.notify() }
