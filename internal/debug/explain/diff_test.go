package explain

import (
	"testing"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func TestDiffIgnoresIdentifiersValuesAndTheOrderOfReads(t *testing.T) {
	newRun := func(key string, isRacy, isReadSwapped bool) *Explainer {
		log := eventtest.NewLog()
		a, b := inspecttest.AddClient(log, "a"), inspecttest.AddClient(log, "b")
		for _, reader := range map[bool][]inspecttest.Client{false: {a, b}, true: {b, a, b}}[isReadSwapped] {
			reader.ReadKey("settings", "")
		}
		if isRacy {
			addLostUpdate(a, b, key)
		} else {
			a.ReadKey(key, "")
			a.WriteKey(key, key+"-a")
			b.ReadKey(key, key+"-a")
			b.WriteKey(key, key+"-b")
		}
		return newTestExplainer(t, log)
	}
	good := newRun("job:17", false, false)
	if differences := inspecttest.RequireValue(CompareRuns(t.Context(), good, newRun("job:9f3a", false, true), nil)).Differences; len(differences) != 0 {
		t.Errorf("equivalent runs differ: %+v", differences)
	}
	if differences := inspecttest.RequireValue(CompareRuns(t.Context(), newRun("job:18", true, true), good, nil)).Differences; len(differences) != 1 || differences[0].Key != "job:#" {
		t.Errorf("differences are %+v, expected one on job:#", differences)
	}
}
