package agent

import (
	"maps"
	"sync"

	"reprise/internal/model/event"
)

// minEndedCallerCount is how many of the scripts that ended last can still get the refusal of a step.
const minEndedCallerCount = 8192

// caller is what a step takes from the script that has started it.
type caller struct {
	run, name string
	labels    map[string]string
}

// callerTable outlasts the rings, since a step may start, or its refusal be read, after its caller has ended.
type callerTable struct {
	mutex   sync.Mutex
	running map[event.ScriptID]caller
	ended   [2]map[event.ScriptID]caller // the current generation, and the previous one
}

func (t *callerTable) add(script *event.Script) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.running == nil {
		t.running = map[event.ScriptID]caller{}
	}
	t.running[script.ID] = caller{script.Run, script.Name, maps.Clone(script.Labels)}
}

func (t *callerTable) markEnded(id event.ScriptID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ended[0] == nil || len(t.ended[0]) >= minEndedCallerCount {
		t.ended = [2]map[event.ScriptID]caller{{}, t.ended[0]}
	}
	t.ended[0][id] = t.running[id]
	delete(t.running, id)
}

func (t *callerTable) find(id event.ScriptID) (found caller, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, callers := range []map[event.ScriptID]caller{t.running, t.ended[0], t.ended[1]} {
		if found, isKnown = callers[id]; isKnown {
			break
		}
	}
	return found, isKnown
}
