package crossrun

import (
	"fmt"
	"slices"
	"testing"

	"reprise/internal/model/event/eventtest"
)

func TestExportHasTheWritersOfAllFailuresAndOfTheirSteps(t *testing.T) {
	log := eventtest.NewLog()
	// addStep returns a script of run, and its step, which is connected to the database.
	addStep := func(run, name string) (script, step *eventtest.Process) {
		script, step = log.AddScript(name, "10.0.0.1"), addClient(log, run, name+".step")
		script.Script.Run, step.Script.Caller = run, script.Script.ID
		return script, step
	}
	var scripts []*eventtest.Process
	var expected []string
	for index := range 6 {
		run, key := fmt.Sprint("writer", index), fmt.Sprintf("$4\r\nkey%d\r\n", index)
		writer, writing := addStep(run, "set")
		writing.SendPayload(3, "*3\r\n$3\r\nSET\r\n"+key+"$1\r\na\r\n").ReceivePayload(3, "+OK\r\n").ExitProcess(0)
		failed, reading := addStep("own", fmt.Sprint("audit", index))
		reading.SendPayload(3, "*2\r\n$3\r\nGET\r\n"+key).ReceivePayload(3, "$1\r\na\r\n").ExitProcess(0)
		scripts = append(scripts, writer.ExitProcess(0), writing, failed.ExitProcess(1), reading)
		expected = append(expected, run+" 2")
	}
	var actual []string
	for _, part := range requireValue(importRuns(t, scripts...).OpenExportedParts(t.Context(), 1000))(t) {
		actual = append(actual, fmt.Sprint(part.Recording.Runs[0], " ", len(part.Scripts)))
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Errorf("the runs and their numbers of scripts and steps are %q, expected %q", actual, expected)
	}
}
