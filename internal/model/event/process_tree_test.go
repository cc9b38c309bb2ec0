package event

import (
	"slices"
	"testing"
)

func TestProcessTreeMakesStepsPartOfTheirScript(t *testing.T) {
	scripts := []Script{
		{ID: ScriptID{1}, Caller: ScriptID{3}, PID: 30, ParentPID: 29, AncestorPIDs: []uint32{20}}, // a nested step
		{ID: ScriptID{2}, PID: 10},
		{ID: ScriptID{3}, Caller: ScriptID{2}, PID: 20, ParentPID: 11, AncestorPIDs: []uint32{10}},
		{ID: ScriptID{4}, Caller: ScriptID{2}, PID: 40, ParentPID: 1}, // its launcher has ended
		{ID: ScriptID{5}, Caller: ScriptID{9}},                        // its caller is absent
		{ID: ScriptID{6}, Caller: ScriptID{7}},
		{ID: ScriptID{7}, Caller: ScriptID{6}},
	}
	newProcess := func(script, parent int, pid uint32, isRecorded bool) Process {
		return Process{
			Key: ProcessKey{Script: scripts[script].ID}, Script: &scripts[script], Parent: parent, PID: pid,
			Recorded: isRecorded,
		}
	}
	tree := NewProcessTree([]Process{
		newProcess(0, NoParent, 30, true), newProcess(1, NoParent, 10, true), newProcess(1, 1, 11, false),
		newProcess(2, NoParent, 20, true), newProcess(2, 3, 29, false), newProcess(3, NoParent, 40, true),
		newProcess(4, NoParent, 50, true), newProcess(5, NoParent, 60, true), newProcess(6, NoParent, 70, true),
	})
	var parents, scriptIndexes []int
	for index := range 9 {
		parents, scriptIndexes = append(parents, tree.GetParent(index)), append(scriptIndexes, tree.GetScriptIndex(index))
	}
	for name, lists := range map[string][2][]int{
		"GetParent":      {parents, {4, NoParent, 1, 2, 3, 1, NoParent, NoParent, NoParent}},
		"GetScriptIndex": {scriptIndexes, {1, 1, 1, 1, 1, 1, 6, 7, 8}},
		"ListScripts":    {tree.ListScripts(), {1, 6, 7, 8}},
		"ListChildren":   {tree.ListChildren(1), {2, 5}},
		"ListFamily":     {tree.ListFamily(2), {2, 0, 3, 4}},
	} {
		if !slices.Equal(lists[0], lists[1]) {
			t.Errorf("%s returned %v, expected %v", name, lists[0], lists[1])
		}
	}
	isSelected := []bool{2: true, 8: false}
	tree.AddDescendants(isSelected)
	if expected := []bool{0: true, 2: true, 3: true, 4: true, 8: false}; !slices.Equal(isSelected, expected) {
		t.Errorf("AddDescendants selected %v, expected %v", isSelected, expected)
	}
	owners := MapOwners(scripts)
	for index, expected := range []int{1, 1, 1, 1, 4, 5, 6} {
		if owner := owners[scripts[index].ID]; owner != &scripts[expected] {
			t.Errorf("the owner of script %d is %v, expected %v", index, owner.ID, scripts[expected].ID)
		}
	}
}
