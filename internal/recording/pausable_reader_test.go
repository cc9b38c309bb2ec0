package recording

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/model/growing"
	"reprise/internal/recording/recordingtest"
)

// readToHorizon appends copies of the events that reader returns before it pauses or ends.
func readToHorizon(t *testing.T, reader *growing.Reader, events []event.Event) []event.Event {
	for reader.SetContext(t.Context()); ; {
		batch, err := reader.ReadBatch()
		if errors.Is(err, io.EOF) || errors.Is(err, growing.ErrPaused) {
			return events
		}
		requireNoError(t, err)
		for index := range batch {
			events = append(events, batch[index].Clone())
		}
	}
}

// The recordings alternate, and divide the events into different blocks.
func TestPausedReaderReturnsEachEventOnce(t *testing.T) {
	t.Parallel()
	script := newLongScript(eventtest.NewLog(), "script")
	divided := func(name string, first, end int) *recordingtest.StreamBuilder {
		return (&recordingtest.StreamBuilder{Name: name}).AddScript(script).AddEvents(script, first, end, 1000)
	}
	recordings := []*Recording{
		openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", script)),
		openStreams(t, newLocalCatalog(t), divided("a", 0, 1000), divided("b", 1000, len(script.Events))),
	}
	gapOffset := slices.IndexFunc(script.Events, func(e event.Event) bool { return e.Kind == event.KindGap })
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		offsets := []int{shortBatchSize, 1000, 4095, 4096, 4097, gapOffset - 1, gapOffset + 1, gapOffset + 2}
		for range 30 {
			offsets = append(offsets, random.IntN(len(script.Events)))
		}
		slices.Sort(offsets)
		var log growing.Log
		var events []event.Event
		for _, offset := range offsets {
			requireNoError(t, log.Advance(recordings[random.IntN(4)/3]))
			log.AddProcess(0)
			log.GetReader(0).Horizon = script.Events[offset].Time
			events = readToHorizon(t, log.GetReader(0), events)
		}
		log.GetReader(0).Horizon = math.MaxInt64 - 1
		requireSameEvents(t, readToHorizon(t, log.GetReader(0), events), script.Events)
	}
}

func TestResumedReaderStartsWithThePausedBatch(t *testing.T) {
	t.Parallel()
	script := newLongScript(eventtest.NewLog(), "script")
	opened := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", script))
	var paused any
	for first := 0; first < 4*shortBatchSize; first += shortBatchSize {
		reader, err := opened.OpenTransientEventsAt(t.Context(), 0, 0)
		requireNoError(t, err)
		reader.(event.PausableReader).Resume(paused)
		for _, offset := range []int{first, first + shortBatchSize} {
			batch, err := reader.ReadBatch()
			requireNoError(t, err)
			requireSameEvents(t, batch, script.Events[offset:][:shortBatchSize])
		}
		paused = reader.(event.PausableReader).Pause()
		requireNoError(t, reader.Close())
	}
}
