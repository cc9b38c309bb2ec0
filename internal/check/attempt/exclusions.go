package attempt

import (
	"fmt"
	"slices"
)

// Assumption is a property of the scripts or of a service that no attempt can test. It is a value of --assume.
type Assumption string

// The assumptions.
const (
	AssumptionThreadSafety      Assumption = "thread-safety"
	AssumptionNoLockExpiry      Assumption = "no-lock-expiry"
	AssumptionIndependentWrites Assumption = "independent-writes"
)

// Exclusion is a cause of a failure that the scripts may have, and that no attempt can show.
type Exclusion struct {
	// Text is in the plural.
	Text string
	// Unless Assumption is empty, the verdict is inconclusive without it.
	Assumption Assumption
}

func (e *execution) reportExclusion(assumption Assumption, format string, arguments ...any) {
	if added := (Exclusion{fmt.Sprintf(format, arguments...), assumption}); !slices.Contains(e.result.Exclusions, added) {
		e.result.Exclusions = append(e.result.Exclusions, added)
	}
}

// completeExclusions runs at the end of an attempt.
func (e *execution) completeExclusions() {
	switch e.result.HasThreads = e.tracer.HasThreads; {
	case !e.result.HasThreads:
	case e.MentionsThreads || e.hasThreadConnected:
		e.reportExclusion(AssumptionThreadSafety, "races between threads on variables")
	default: // such as the garbage collector of Node, or the transport of paramiko
		e.reportExclusion("", "races with the threads of a library")
	}
	if e.result.HasPolledToLimit {
		e.reportExclusion("", "loops that end after more than %d tries", e.Plan.GetPollLimit())
	}
}
