package placement

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
	"reprise/internal/model/event"
)

// newScripts returns scripts of equal length, and their indexes.
func newScripts(count int, accessCount uint64) (processes []event.Process, selected []int) {
	for index := range count {
		processes, selected = append(processes, event.Process{Parent: event.NoParent, AccessCount: accessCount}), append(selected, index)
	}
	return processes, selected
}

func TestSharesKeepGroupsAndChildrenTogether(t *testing.T) {
	// Scripts 0 to 5 wait for those of the same parity, and a little for the next one. 6 is a child of 1.
	processes, selected := newScripts(7, 100)
	processes[6] = event.Process{Parent: 1}
	sequence := NewSequence(processes, selected, func(process int) map[int]int { return map[int]int{(process + 2) % 6: 50, (process + 1) % 6: 1} })
	if shares, expected := sequence.DivideScripts(2), (Division{{0, 2, 4}, {1, 3, 5, 6}}); !reflect.DeepEqual(shares, expected) {
		t.Errorf("shares are %v, expected %v", shares, expected)
	}
	if shares := sequence.DivideScripts(10); len(shares) != 6 {
		t.Errorf("6 scripts on 10 workers have the shares %v", shares)
	}
}

func TestRingOfUnequalGroupsIsCutOncePerWorker(t *testing.T) {
	const scriptCount, groupCount = 400, 64
	processes, selected := newScripts(scriptCount, 1000)
	sequence := NewSequence(processes, selected, func(process int) map[int]int {
		counts := map[int]int{(process + scriptCount - 1) % scriptCount: 15}
		for other := process % groupCount; other < scriptCount; other += groupCount {
			counts[other] = 60
		}
		return counts
	})
	for _, workerCount := range []int{4, 7, 16, 22, 64} {
		shares, ordinals := sequence.DivideScripts(workerCount), map[int]int{}
		for ordinal, share := range shares {
			for _, process := range share {
				if previous, isFound := ordinals[process%groupCount]; isFound && previous != ordinal {
					t.Fatalf("%d workers: group %d is on workers %d and %d", workerCount, process%groupCount, previous, ordinal)
				}
				ordinals[process%groupCount] = ordinal
			}
		}
		cutCount := 0
		for group := range groupCount {
			if ordinals[group] != ordinals[(group+1)%groupCount] {
				cutCount++
			}
		}
		if len(shares) != workerCount || len(slices.Concat(shares...)) != scriptCount || cutCount != workerCount {
			t.Errorf("%d workers: %d shares cut the ring %d times: %v", workerCount, len(shares), cutCount, shares)
		}
	}
}

// newAlternatingGates makes two processes take turns: each Exit waits for the other's next Entry.
func newAlternatingGates(accessCount uint32) [][]plan.Gate {
	gates := make([][]plan.Gate, 2)
	for access := uint32(1); access < accessCount; access++ {
		gates[0] = append(gates[0], plan.Gate{Access: access, Phase: causal.PhaseExit, Process: 1, EnteredAccess: access + 1})
		gates[1] = append(gates[1], plan.Gate{Access: access, Phase: causal.PhaseExit, Process: 0, EnteredAccess: access})
	}
	return gates
}

func TestCriticalPathAddsAccessesAndHandOffs(t *testing.T) {
	// The path is 0:1, 1:2, 0:2, 1:3, 0:3.
	gates, costs := newAlternatingGates(3), PathCosts{Access: 1, LocalHandOff: 10, RemoteHandOff: 100}
	if local, remote := MeasureCriticalPath(gates, [][]int{{0, 1}}, costs), MeasureCriticalPath(gates, [][]int{{0}, {1}}, costs); local != 44 || remote != 404 {
		t.Errorf("the paths take %d and %d, expected 44 and 404", local, remote)
	}
}

func TestCriticalPathEndsDespiteExitsOfThreads(t *testing.T) {
	gates := [][]plan.Gate{
		{{Access: 1, Phase: causal.PhaseExit, Process: 1, EnteredAccess: 1}}, // another thread has entered access 2 by then
		{{Access: 1, Phase: causal.PhaseEntry, Process: 0, EnteredAccess: 2}},
	}
	if path := MeasureCriticalPath(gates, [][]int{{0, 1}}, PathCosts{Access: 1}); path != 2 {
		t.Errorf("the path has %d accesses, expected 2", path)
	}
}

func TestModelUsesWorkersOnlyIfTheyHelp(t *testing.T) {
	processes, selected := newScripts(2, 1000)
	sequence := NewSequence(processes, selected, func(int) map[int]int { return nil })
	model := Model{Processes: processes, SampleFraction: 1, ScriptTime: 5 * time.Microsecond, Workers: slices.Repeat([]Worker{{CoreCount: 1, Speed: 1}}, 8), NetworkDelay: time.Millisecond}
	for expectedCount, gates := range map[int][][]plan.Gate{1: newAlternatingGates(1000), 2: make([][]plan.Gate, 2)} {
		model.SampleGates = gates
		if shares := model.ChooseDivision(sequence, 1); len(shares) != expectedCount {
			t.Errorf("the shares are %v, expected %d", shares, expectedCount)
		}
	}
}

func TestFasterWorkerGetsMoreScripts(t *testing.T) {
	processes, selected := newScripts(8, 1000)
	model := Model{Processes: processes, SampleGates: make([][]plan.Gate, 8), SampleFraction: 1, Workers: []Worker{{2, 3}, {1, 1}, {1, 0.01}}}
	shares := model.ChooseDivision(NewSequence(processes, selected, func(int) map[int]int { return nil }), 1)
	if len(shares) != 2 || len(shares[0]) != 6 {
		t.Errorf("the shares are %v, expected 6 and 2 scripts", shares)
	}
}

func TestScriptTimeIgnoresPreemptions(t *testing.T) {
	var events []event.Event
	for index := range int64(20) {
		events = append(events, event.Event{Kind: event.KindExit, Time: index*1000 + 1}, event.Event{Kind: event.KindEntry, Time: index*1000 + 8})
	}
	events[len(events)-1].Time += int64(time.Second)
	if measured := MeasureScriptTime([][]event.Event{events, nil}); measured != 7 {
		t.Errorf("the script time is %v, expected 7ns", measured)
	}
}
