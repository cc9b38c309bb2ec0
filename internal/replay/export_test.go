package replay

// CountChannels returns the number of processes that exist in the sandbox.
func (s *Session) CountChannels() (count int) {
	for _, index := range s.options.Selected {
		if s.processes[index].channel != nil {
			count++
		}
	}
	return count
}

// FindHostID returns the PID of a replayed process, or 0.
func (s *Session) FindHostID(processIndex int) int { return s.processes[processIndex].findHostID() }
