package recording

import (
	"slices"
	"testing"

	"reprise/internal/model/event"
)

func TestStepHasTheLabelsOfItsScript(t *testing.T) {
	script := event.Script{ID: event.ScriptID{1}, Host: "edge", Labels: map[string]string{"team": "access"}}
	step := event.Script{ID: event.ScriptID{2}, Host: "edge", Caller: script.ID}
	nested := event.Script{ID: event.ScriptID{3}, Host: "edge", Caller: step.ID}
	foreign := event.Script{ID: event.ScriptID{4}, Host: "core", Caller: script.ID}
	manifest, scans := &Manifest{Scripts: []event.Script{nested, script, step, foreign}}, map[string]*streamScan{}
	for _, script := range manifest.Scripts {
		scans[script.ID.String()] = &streamScan{Scripts: map[event.ScriptID]event.Script{script.ID: script}}
	}
	for _, provenance := range []*Provenance{manifest.getProvenance(), getScannedProvenance("run", scans)} {
		for id, expected := range map[event.ScriptID][]string{
			script.ID: {"team=access"}, step.ID: {"team=access"}, nested.ID: {"team=access"}, foreign.ID: nil,
		} {
			if labels := provenance.Origins[id].Labels; !slices.Equal(labels, expected) {
				t.Errorf("script %v has the labels %q, expected %q", id, labels, expected)
			}
		}
	}
}
