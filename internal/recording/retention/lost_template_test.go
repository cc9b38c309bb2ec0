package retention

import (
	"slices"
	"testing"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/store/storetest"
)

func TestTemplateThatNoStoreHasIsAGapUntilItReturns(t *testing.T) {
	storetest.Simulate(t, func(t *testing.T) {
		const first, next = 20, 100
		f, script := startFixture(t), recordingtest.NewScript(eventtest.NewLog(), "script", 50, 0)
		var builder segment.TemplateBuilder
		builder.AddEvents(script.Events)
		template, err := builder.BuildEncoder()
		requireNoError(t, err)
		// As after a restart of the agent, two streams have the same events in other segments.
		for name, segmentLength := range map[string]int{"first": 20, "second": 40} {
			stream := (&recordingtest.StreamBuilder{Name: name}).AddScript(script).AddEvents(script, 0, first, first)
			stream.Template = template
			stream.AddEvents(script, first, next, segmentLength).Template = nil
			f.SaveStream("run", stream.AddEvents(script, next, len(script.Events), next))
		}
		f.requireGapCounts(map[string]int{"script": 2, "data_loss": 1})
		process := f.openRecording(f.newCatalog(), "run").ListProcesses()[0]
		isNoEntry := func(e event.Event) bool { return e.Kind != event.KindEntry }
		lostCount := len(slices.DeleteFunc(slices.Clone(script.Events[first:next]), isNoEntry))
		requireEqual(t, "lost accesses", process.Gaps[0].AccessCount+process.Gaps[1].AccessCount, int64(lostCount))
		requireEqual(t, "the first lost event", process.Gaps[0].EventIndex, uint64(first))
		f.saveBlob(f.client, "run", "first", string(template.Blob))
		f.requireGapCounts(map[string]int{})
	})
}
