package explain

import (
	"testing"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

// The script is `set first & set second & wait; check`.
func TestWhyFindsTheRaceOfTwoChildrenThatALaterChildReads(t *testing.T) {
	log := eventtest.NewLog()
	shell := log.AddScript("shell", "10.0.0.1")
	startChild := func(address string) inspecttest.Client {
		return inspecttest.Client{Process: shell.ForkChild().ConnectSocket(inspecttest.StoreDescriptor, address, inspecttest.StoreAddress)}
	}
	first, second := startChild("10.0.0.1:5001"), startChild("10.0.0.1:5002")
	second.WriteKey("k", "second")
	first.WriteKey("k", "first")
	shell.WaitChild(first.ExitProcess(0)).WaitChild(second.ExitProcess(0))
	reader := startChild("10.0.0.1:5003")
	reader.ReadKey("k", "first")
	shell.WaitChild(reader.ExitProcess(1)).ExitProcess(1)
	cause := inspecttest.RequireValue(newTestExplainer(t, log).ExplainFailure(t.Context())).Cause
	if cause == nil || cause.Kind != finding.OverwrittenWrite {
		t.Errorf("the cause is %+v, expected an overwritten write", cause)
	}
}
