package explain

import (
	"fmt"
	"testing"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

func TestLostUpdateSurvivesAnIdenticalReread(t *testing.T) {
	log := eventtest.NewLog()
	a, b, audit := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b"), inspecttest.AddClient(log, "audit")
	a.ReadKey("k", "1")
	b.WriteKey("k", "1,10")
	a.ReadKey("k", "1,10")
	a.WriteKey("k", "1,20")
	audit.ReadKey("k", "1,20")
	audit.ExitProcess(1)
	var err error
	if cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause; cause == nil || cause.Kind != finding.LostUpdate {
		err = fmt.Errorf("the cause is %+v, expected a lost update", cause)
	}
	knownissue.ExpectFailure(t, "lost-update-hidden-by-identical-reread", "expected a lost update", err)
}
