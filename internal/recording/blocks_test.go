package recording

import (
	"errors"
	"io"
	"slices"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

// drainBlocks decodes a few events at a time into the same memory.
func drainBlocks(t *testing.T, reader event.BlockReader) (events []event.Event) {
	for chunk := make([]event.Event, 7); ; {
		block, err := reader.ReadBlock()
		if errors.Is(err, io.EOF) {
			return events
		}
		requireNoError(t, err)
		for block.CountRemaining() > 0 {
			count, err := block.DecodeEvents(chunk)
			requireNoError(t, err)
			events = append(events, chunk[:count]...)
		}
	}
}

func TestBlocksHaveTheEventsFromAnyIndex(t *testing.T) {
	script := newLongScript(eventtest.NewLog(), "script")
	opened := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", script))
	gapOffset := slices.IndexFunc(script.Events, func(e event.Event) bool { return e.Kind == event.KindGap })
	for _, offset := range []int{0, 1, 4095, 4096, 4097, gapOffset - 1, gapOffset, gapOffset + 1, len(script.Events) - 1} {
		// The struct hides Recording.OpenBlocks.
		for _, log := range []event.Log{opened, struct{ event.Log }{opened}} {
			reader, err := event.OpenBlocks(t.Context(), log, 0, script.Events[offset].Index)
			requireNoError(t, err)
			requireSameEvents(t, drainBlocks(t, reader), script.Events[offset:])
			requireNoError(t, reader.Close())
		}
	}
}
