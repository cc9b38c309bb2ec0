package event

import "slices"

// ProcessTree defines the script that each process belongs to, and its children. A step is a child of the process that
// launched it, and part of that process's script. A step whose caller is absent is the root of a tree of its own, and
// Process.IsScript is false for it. Every index is one into the processes of NewProcessTree.
//
// Process.Parent differs in that it follows only forks, across which memory, descriptors and the ring are inherited.
// A ProcessTree is safe for concurrent use.
type ProcessTree struct {
	processes []Process
	parents   []int
	// The children of a process are children[childOffsets[index]:childOffsets[index+1]].
	children, childOffsets []int
	scriptIndexes          []int
}

// NewProcessTree takes time and memory in proportion to len(processes), which it does not copy.
func NewProcessTree(processes []Process) *ProcessTree {
	count := len(processes)
	t := &ProcessTree{
		processes: processes, parents: make([]int, count), childOffsets: make([]int, count+1),
		scriptIndexes: make([]int, count),
	}
	rootIndexes := map[ScriptID]int{}
	var steps []int
	for index := range processes {
		process := &processes[index]
		if t.parents[index] = process.Parent; process.Parent >= 0 && process.Parent < index {
			t.scriptIndexes[index] = t.scriptIndexes[process.Parent]
			continue
		}
		t.parents[index], t.scriptIndexes[index], rootIndexes[process.Key.Script] = NoParent, index, index
		if process.Script.IsStep() {
			steps = append(steps, index)
		}
	}
	if len(steps) > 0 {
		t.linkSteps(steps, rootIndexes)
	}
	t.indexChildren()
	return t
}

// linkSteps gives a parent to the first process of each step whose caller is among rootIndexes.
func (t *ProcessTree) linkSteps(steps []int, rootIndexes map[ScriptID]int) {
	type launcherKey struct {
		script ScriptID
		pid    uint32
	}
	// A launcher has executed an unrecorded program, such as sudo. A PID that several had identifies none.
	launchers := map[launcherKey]int{}
	for index := range t.processes {
		if process := &t.processes[index]; !process.Recorded && process.PID != 0 {
			key := launcherKey{process.Key.Script, process.PID}
			_, isRepeated := launchers[key]
			if launchers[key] = index; isRepeated {
				launchers[key] = rootIndexes[key.script]
			}
		}
	}
	findScript := func(id ScriptID) *Script {
		if index, isFound := rootIndexes[id]; isFound {
			return t.processes[index].Script
		}
		return nil
	}
	owners := map[int]int{}
	for _, index := range steps {
		step := t.processes[index].Script
		owner := step.FindOwner(findScript)
		ownerIndex, isFound := rootIndexes[owner.ID]
		if owner == step || !isFound {
			continue
		}
		owners[index], t.parents[index] = ownerIndex, rootIndexes[step.Caller]
		for _, pid := range append([]uint32{step.PID, step.ParentPID}, step.AncestorPIDs...) {
			if launcher, isFound := launchers[launcherKey{step.Caller, pid}]; isFound {
				t.parents[index] = launcher
				break
			}
		}
	}
	for index, rootIndex := range t.scriptIndexes {
		if ownerIndex, isLinked := owners[rootIndex]; isLinked {
			t.scriptIndexes[index] = ownerIndex
		}
	}
}

func (t *ProcessTree) indexChildren() {
	for _, parent := range t.parents {
		if parent != NoParent {
			t.childOffsets[parent+1]++
		}
	}
	for index := range t.parents {
		t.childOffsets[index+1] += t.childOffsets[index]
	}
	t.children = make([]int, t.childOffsets[len(t.parents)])
	nextOffsets := slices.Clone(t.childOffsets)
	for index, parent := range t.parents {
		if parent != NoParent {
			t.children[nextOffsets[parent]] = index
			nextOffsets[parent]++
		}
	}
}

// GetScriptIndex returns the first process of the script that a process belongs to.
func (t *ProcessTree) GetScriptIndex(index int) int { return t.scriptIndexes[index] }

// GetScript returns the registration of the script that a process belongs to. It has the name and the labels.
func (t *ProcessTree) GetScript(index int) *Script { return t.processes[t.scriptIndexes[index]].Script }

// GetParent returns the process that forked or launched a process, or NoParent. It may follow that process.
// If the launcher of a step is unknown, that is the first process of its caller.
func (t *ProcessTree) GetParent(index int) int { return t.parents[index] }

// ListChildren returns the processes whose GetParent is index, in increasing order. Callers do not modify them.
func (t *ProcessTree) ListChildren(index int) []int {
	return slices.Clip(t.children[t.childOffsets[index]:t.childOffsets[index+1]])
}

// ListScripts returns the processes whose GetParent is NoParent, in increasing order.
func (t *ProcessTree) ListScripts() (indexes []int) {
	for index, parent := range t.parents {
		if parent == NoParent {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ListFamily returns a process and then its descendants, those in increasing order.
func (t *ProcessTree) ListFamily(index int) []int {
	family := []int{index}
	for position := 0; position < len(family); position++ {
		family = append(family, t.ListChildren(family[position])...)
	}
	slices.Sort(family[1:])
	return family
}

// AddDescendants selects the descendants of each selected process.
func (t *ProcessTree) AddDescendants(isSelected []bool) {
	for pending := t.ListScripts(); len(pending) > 0; {
		parent := pending[len(pending)-1]
		pending = append(pending[:len(pending)-1], t.ListChildren(parent)...)
		for _, child := range t.ListChildren(parent) {
			isSelected[child] = isSelected[child] || isSelected[parent]
		}
	}
}
