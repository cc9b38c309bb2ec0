package replay

import (
	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// StreamKey names a standard stream of a script or a step, by the index of its first process.
type StreamKey struct {
	ScriptIndex int
	Stream      descriptor.Stream
}

// StepRoutes says where the standard streams of steps lead: to a stream of their caller, or to descriptor.NoStream for
// a pipe or a file of the caller's choice.
type StepRoutes map[StreamKey]StreamKey

var streamsByDescriptor = map[int]descriptor.Stream{unix.Stdout: descriptor.Stdout, unix.Stderr: descriptor.Stderr}

// RouteSteps returns the routes of each selected step whose caller is selected too.
func RouteSteps(processes []event.Process, selected []int) StepRoutes {
	scripts, routes := map[event.ScriptID]int{}, StepRoutes{}
	for _, index := range selected {
		if processes[index].Parent == event.NoParent {
			scripts[processes[index].Key.Script] = index
		}
	}
	for _, index := range scripts {
		step := processes[index].Script
		if !step.IsStep() {
			continue
		}
		// A caller starts first, so no route is circular.
		if caller, isSelected := scripts[step.Caller]; isSelected &&
			processes[caller].Script.StartTime.Before(step.StartTime) {
			for number, stream := range streamsByDescriptor {
				target := streamsByDescriptor[step.FindCallerStream(processes[caller].Script, number)]
				routes[StreamKey{index, stream}] = StreamKey{caller, target}
			}
		}
	}
	return routes
}

// FindDestination returns the stream at the end of the routes from key.
func (r StepRoutes) FindDestination(key StreamKey) StreamKey {
	for next, isRouted := r[key]; isRouted; next, isRouted = r[key] {
		key = next
	}
	return key
}

// closeCapturedStreams takes the first processes. What a step writes to a pipe or a file of its caller is no output, so
// an edit may not change it.
func (s *Session) closeCapturedStreams(scripts []*process) {
	routes := RouteSteps(s.options.Log.ListProcesses(), s.options.Selected)
	for _, script := range scripts {
		script.table.RemoveOutputs(func(stream descriptor.Stream) bool {
			return routes.FindDestination(StreamKey{script.index, stream}).Stream == descriptor.NoStream
		})
	}
}
