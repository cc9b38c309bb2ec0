package message

import (
	"fmt"
	"testing"

	"reprise/testbed/knownissue"
)

func TestErrorsBeforeOneSummaryLineHaveTwoMessages(t *testing.T) {
	const summary = "Done: 3 ok, 1 failed\n"
	first, _ := Find(splitOutput("ERROR: sw1: authentication failed\n" + summary))
	second, _ := Find(splitOutput("ERROR: sw2: no space left on flash\n" + summary))
	var err error
	if getText(first.Line) == getText(second.Line) {
		err = fmt.Errorf("both errors have the message %q", getText(first.Line))
	}
	knownissue.ExpectFailure(t, "summary-line-merges-errors", `the message "Done:`, err)
}
