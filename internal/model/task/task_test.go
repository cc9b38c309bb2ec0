package task

import (
	"context"
	"fmt"
	"testing"

	"reprise/internal/model/event"
)

type processLog struct {
	event.Log
	processes []event.Process
}

func (l processLog) ListProcesses() []event.Process { return l.processes }

var listParents = Register("test-parents", func(_ context.Context, log event.Log, input []byte) ([]byte, error) {
	result := string(input)
	for _, process := range log.ListProcesses() {
		result += fmt.Sprintf(" %s:%d", process.Name, process.Parent)
	}
	return []byte(result), nil
})

func TestHandlerSeesOnlyTheListedProcesses(t *testing.T) {
	log := processLog{processes: []event.Process{
		{Name: "a", Parent: event.NoParent}, {Name: "a/1", Parent: 0}, {Name: "a/1/1", Parent: 1}, {Name: "a/2", Parent: 0},
	}}
	reads := []Read{{Process: 3}, {Process: 1}, {Process: 2}}
	result, err := Run(t.Context(), &Task{Kind: listParents, Input: []byte("input"), Log: log, Reads: reads})
	if expected := "input a/2:-1 a/1:-1 a/1/1:1"; err != nil || string(result) != expected {
		t.Fatalf("Run returned %q and %v, expected %q", result, err, expected)
	}
}
