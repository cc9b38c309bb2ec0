package event

import "slices"

// HasFailed reports whether p has exited nonzero or was killed. A recorded process that is known to have ended, yet
// did not exit, was killed: before Linux 6.15 the agent often cannot read its status.
func (p *Process) HasFailed() bool {
	if p.WaitStatus != UnknownStatus {
		return p.WaitStatus != 0
	}
	return p.Recorded && !slices.ContainsFunc(p.Gaps, func(gap Gap) bool { return gap.AccessCount == UnknownCount })
}

// IsFailedScript reports whether p is the first process of a script that has failed.
func (p *Process) IsFailedScript() bool { return p.IsScript() && p.HasFailed() }
