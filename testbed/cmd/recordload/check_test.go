package main

import (
	"testing"

	"reprise/testbed/driver"
)

func TestStoresMustHoldWhatTheScriptsCounted(t *testing.T) {
	const fixedCount = 10
	scripts := []driver.Result{{Stdout: "1 2 ab 90\n"}}
	for name, test := range map[string]struct {
		stored       driver.Process
		droppedCount int
		isValid      bool
	}{
		"complete":       {driver.Process{AccessCount: 100}, 0, true},
		"exact gap":      {driver.Process{AccessCount: 60, GapCount: 1}, 40, true},
		"refused":        {driver.Process{GapCount: 1}, 0, true},
		"missing access": {driver.Process{AccessCount: 99}, 1, false},
		"extra access":   {driver.Process{AccessCount: 101}, 0, false},
		"short gap":      {driver.Process{AccessCount: 60, GapCount: 1}, 39, false},
	} {
		_, err := checkOwnCounts(&options{}, scripts, map[string]driver.Process{"load-0000": test.stored}, fixedCount, test.droppedCount)
		if (err == nil) != test.isValid {
			t.Errorf("%s: checkOwnCounts returned %v, expected valid: %v", name, err, test.isValid)
		}
	}
	if _, err := checkOwnCounts(&options{}, scripts, nil, fixedCount, 0); err == nil {
		t.Error("checkOwnCounts accepted a run without the script")
	}
}
