package recording

import (
	"fmt"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func newSelectionProcesses() []event.Process {
	log := eventtest.NewLog()
	log.AddScript("sync-a", "10.0.0.1").ForkChild().ForkChild()
	log.AddScript("sync-b", "10.0.0.1").AddGap(event.GapOverflow, 3)
	log.AddScript("x:[1]", "10.0.0.1")
	return log.ListProcesses()
}

func TestSelectProcesses(t *testing.T) {
	processes := newSelectionProcesses()
	for _, testCase := range []struct {
		patterns []string
		expected []int
	}{
		{nil, []int{0, 1, 2, 3, 4}},
		{[]string{"sync-a"}, []int{0, 1, 2}},
		{[]string{"sync-b", "sync-a/1"}, []int{1, 2, 3}},
		{[]string{"sync-*", "sync-a"}, []int{0, 1, 2, 3}},
		{[]string{"x:[1]"}, []int{4}},
		{[]string{"sync-[!a]"}, []int{3}},
	} {
		selected, err := SelectProcesses(processes, testCase.patterns)
		requireNoError(t, err)
		requireEqual(t, fmt.Sprint("selection of ", testCase.patterns), selected, testCase.expected)
	}
	_, err := SelectProcesses(processes, []string{"sync-a", "sync"})
	requireError(t, err, `no process matches "sync"; the scripts are "sync-a", "sync-b"`)
	_, err = SelectProcesses(processes, []string{"sync["})
	requireError(t, err, "syntax error")
}

func TestNameOfAProcessStandsForItsLastAccess(t *testing.T) {
	processes := newSelectionProcesses()
	for text, expected := range map[string][2]int{"sync-b": {3, 4}, "sync-b:2": {3, 2}, "x:[1]": {4, 1}} {
		index, access, err := ParseAccessOrEnd(processes, text)
		requireNoError(t, err)
		requireEqual(t, "process and access of "+text, [2]int{index, int(access)}, expected)
	}
	_, _, err := ParseAccessOrEnd(processes, "sync")
	requireError(t, err, `no process matches "sync"`)
}

func FuzzParseAccess(f *testing.F) {
	processes := newSelectionProcesses()
	for text, isValid := range map[string]bool{
		"sync-a/1:1": true, "sync-b:4": true, "x:[1]:1": true, "sync-b:5": false, "sync-b:0": false, "sync-b": false, "7": false, "other:1": false,
	} {
		_, _, err := ParseAccess(processes, text)
		requireEqual(f, "validity of "+text, err == nil, isValid)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if index, access, err := ParseAccess(processes, text); err == nil && (access == 0 || access > GetLastAccess(&processes[index])) {
			t.Fatalf("%q was parsed as access %d of process %d", text, access, index)
		}
	})
}
