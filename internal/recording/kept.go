package recording

// This file defines "failed" and "kept" for expiry, listings, seals and the publisher alike.

import "slices"

// IsClean reports whether nothing in a recording is a reason to keep it: every script has exited with 0, and no gap may hide a failure.
func (s *Summary) IsClean() bool { return s.HasSucceeded && !s.IsIncomplete }

// IsFailed reports whether a script failed, lost its host or may be lost itself, or someone marked the run.
func (s *RunStatus) IsFailed() bool {
	return s.HasFailed || s.HasLostHost || s.HasLostData || s.IsMarked
}

// MayHaveFailed reports whether the run has failed, is still running, or has a gap that may hide a failure.
func (s *RunStatus) MayHaveFailed() bool { return s.IsFailed() || !s.IsClean() }

// IsKept reports whether the run stays whatever becomes of other runs. Only its old repetitions can then expire.
func (s *RunStatus) IsKept() bool { return s.MayHaveFailed() || s.IsPinned }

// HasCombination reports whether the run is a part of the combination with the recording id.
func (s *RunStatus) HasCombination(id Hash) bool {
	return slices.ContainsFunc(s.Combinations, func(combination Summary) bool { return combination.Recording == id })
}

// KeepsCombination reports whether the run, in its present state, keeps the other runs of the combination with the recording id.
func (s *RunStatus) KeepsCombination(id Hash) bool { return s.MayHaveFailed() && s.HasCombination(id) }
