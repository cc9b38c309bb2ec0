package recording

// While a group does not answer, a command that only reads shows what the others have. Any run can have scripts in that group, so a
// recording that is sealed then has an unverified gap, and is not saved. Whatever it lacks is unverified too, and never lost.

import (
	"fmt"

	"reprise/internal/storage/quorum"
)

// describeAbsence returns why run may lack objects, or "" if every group has answered.
func describeAbsence(run *quorum.Run) string {
	if len(run.AbsentGroups) == 0 {
		return ""
	}
	return quorum.DescribeAbsentGroups(run.AbsentGroups)
}

// describeUnverifiedListing returns the warning for the latest listing, which is not verified.
func (c *Catalog) describeUnverifiedListing() string {
	if names := c.client.GetAbsentGroups(); len(names) > 0 {
		return quorum.DescribeAbsentGroups(names) + ": the listing lacks the runs and scripts that are saved only there; see 'reprise doctor'"
	}
	return "too few stores are up and caught up: the listing may lack runs and events"
}

// newUnverifiedRunError returns the error for the unverified snapshot run, which has no stream.
func newUnverifiedRunError(run *quorum.Run) error {
	if absence := describeAbsence(run); absence != "" {
		return fmt.Errorf("run %q is not on the stores that answered, but %s", run.Name, absence)
	}
	return fmt.Errorf("run %q is not on the stores that answered, but too few of them are up and caught up to be sure that it does not exist", run.Name)
}
