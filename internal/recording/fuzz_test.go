package recording

import (
	"slices"
	"testing"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/storage/quorum"
)

func newTestSource() (*eventtest.Process, *memorySource) {
	log := eventtest.NewLog()
	script := recordingtest.NewScript(log, "script", 1, 1)
	other := log.AddScript("other", "10.0.0.2").AddGap(event.GapOverflow, 2)
	return script, &memorySource{streams: []*recordingtest.StreamBuilder{recordingtest.NewStream("a", script), recordingtest.NewStream("b", other, other.ForkChild())}, blobs: log}
}

// readEverything opens a recording and reads it to the end, unless it is refused.
func readEverything(t *testing.T, found *resolved) {
	opened, err := newLocalCatalog(t).openResolved(t.Context(), found)
	if err != nil {
		return
	}
	defer opened.Close()
	for index, process := range opened.ListProcesses() {
		nextIndex := uint64(0)
		for _, e := range readEvents(t, opened, index) {
			nextIndex = max(nextIndex, e.GetNextIndex())
		}
		if nextIndex < process.EventCount {
			t.Fatalf("process %s ended at event %d of %d", process.Name, nextIndex, process.EventCount)
		}
	}
}

// A forger can compute hashes, so these two targets start behind them.
func FuzzManifest(f *testing.F) {
	_, source := newTestSource()
	f.Add(source.sealSource(f).encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if manifest, err := parseManifest(encoded); err == nil && len(manifest.Streams) <= len(source.streams) {
			readEverything(t, &resolved{manifest: manifest, source: source})
		}
	})
}

// Whatever an agent has saved, sealing gives a valid manifest.
func FuzzSealSegment(f *testing.F) {
	_, original := newTestSource()
	for _, stream := range original.streams {
		for _, stored := range stream.Segments {
			f.Add(slices.Concat(stored.Metadata, stored.Data))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		stored := quorum.Segment{Data: encoded}
		if _, err := segment.DecodeHeader(encoded); err == nil {
			source := &memorySource{streams: append(slices.Clone(original.streams), &recordingtest.StreamBuilder{Name: "c", Segments: []quorum.Segment{stored}})}
			readEverything(t, &resolved{manifest: source.sealSource(t), source: source})
		}
	})
}
