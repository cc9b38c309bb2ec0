package recording

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/pack"
	"reprise/internal/recording/recordingtest"
)

// newLongScript returns a script of several blocks with an overflow gap in the middle.
func newLongScript(log *eventtest.Log, name string) *eventtest.Process {
	script := log.AddScript(name, "10.0.0.1")
	for index := range 3 * pack.BlockEventCount {
		if script.WritePayload(1, name); index == pack.BlockEventCount {
			script.AddGap(event.GapOverflow, 100)
		}
	}
	return script.ExitProcess(0)
}

func TestSeekStartsWithinOneBlockBeforeItsTarget(t *testing.T) {
	script := newLongScript(eventtest.NewLog(), "script")
	opened := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", script))
	for target := 0; target < len(script.Events); target += 1021 {
		e := script.Events[target]
		if e.Kind == event.KindExit {
			continue
		}
		reader, err := opened.OpenEventsAt(t.Context(), 0, e.Access)
		requireNoError(t, err)
		events, err := drainReader(reader)
		requireNoError(t, err)
		first := len(script.Events) - len(events)
		if first > target || target-first > pack.BlockEventCount+1 {
			t.Fatalf("a seek to event %d started at event %d", target, first)
		}
		requireSameEvents(t, events, script.Events[first:])
	}
}

func TestSeekIntoAGapReturnsTheGap(t *testing.T) {
	script := newLongScript(eventtest.NewLog(), "script")
	opened := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", script))
	reader, err := opened.OpenEventsAt(t.Context(), 0, script.Gaps[0].FirstAccess+50)
	requireNoError(t, err)
	events, err := drainReader(reader)
	requireNoError(t, err)
	if events[0].Index > script.Gaps[0].EventIndex {
		t.Fatalf("reading started at event %d, after the gap at %d", events[0].Index, script.Gaps[0].EventIndex)
	}
}

func TestPackHasBlocksOfBoundedSizeAndSortedClockSamples(t *testing.T) {
	script := eventtest.NewLog().AddScript("script", "10.0.0.1").ReadPayload(0, strings.Repeat("x", pack.BlockByteCount))
	script.ReadPayload(0, "").ReadPayload(0, "").ExitProcess(0)
	stream := recordingtest.NewStream("a", script).AddSegment(segment.Metadata{ClockSamples: []event.ClockSample{{Monotonic: 9}, {Monotonic: 4}}})
	opened := openStreams(t, newLocalCatalog(t), stream)
	blocks := opened.pack.Load().Blocks[0]
	requireEqual(t, "block count", len(blocks), 2)
	requireEqual(t, "first block", blocks[0].Block, pack.Block{FirstIndex: 0, NextIndex: 5, FirstAccess: 1, FirstTime: eventtest.TimeStep})
	requireEqual(t, "second block", blocks[1].Block, pack.Block{FirstIndex: 5, NextIndex: 11, FirstAccess: 3})
	requireEqual(t, "clock samples", opened.ListClockSamples("10.0.0.1"), []event.ClockSample{{Monotonic: 4}, {Monotonic: 9}})
}

func TestRepackProgressReachesTheStoredSize(t *testing.T) {
	opened := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("a", newLongScript(eventtest.NewLog(), "script")))
	size, totalSize := opened.catalog.GetRepackProgress()
	requireEqual(t, "progress", []uint64{size, totalSize}, slices.Repeat([]uint64{opened.GetSummary().StoredBytes}, 2))
}

func flipByte(t *testing.T, path string, getOffset func(size int) int) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content[getOffset(len(content))] ^= 1
	requireNoError(t, os.WriteFile(path, content, privateFileMode))
}

func TestDamagedPackIsRebuilt(t *testing.T) {
	script := newLongScript(eventtest.NewLog(), "script")
	for name, getOffset := range map[string]func(size int) int{
		"first block":  func(int) int { return 0 },
		"middle block": func(size int) int { return size / 3 },
		"index":        func(size int) int { return size - pack.TrailerSize - 1 },
		"index size":   func(size int) int { return size - pack.TrailerSize + 7 },
	} {
		t.Run(name, func(t *testing.T) {
			catalog := newLocalCatalog(t)
			flipByte(t, openStreams(t, catalog, recordingtest.NewStream("a", script)).getPackPath(), getOffset)
			requireSameEvents(t, readEvents(t, openStreams(t, catalog, recordingtest.NewStream("a", script)), 0), script.Events)
		})
	}
}

// Each catalog stands for one command. All of them evict whatever is not open.
func TestConcurrentCommandsShareACache(t *testing.T) {
	script, cacheDirectory := newLongScript(eventtest.NewLog(), "script"), t.TempDir()
	source := &memorySource{streams: []*recordingtest.StreamBuilder{recordingtest.NewStream("a", script)}}
	manifest := source.sealSource(t)
	readAll := func() error {
		opened, err := NewCatalog(Options{CacheDirectory: cacheDirectory}).openResolved(t.Context(), &resolved{manifest: manifest, source: source})
		if err != nil {
			return err
		}
		reader, _ := opened.OpenEvents(t.Context(), 0)
		events, err := drainReader(reader)
		if err == nil && len(events) != len(script.Events) {
			err = fmt.Errorf("read %d events, expected %d", len(events), len(script.Events))
		}
		return errors.Join(err, opened.Close())
	}
	var commands sync.WaitGroup
	for range 8 {
		commands.Go(func() {
			for range 5 {
				if err := readAll(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	commands.Wait()
}

func TestTransientEventsEqualPersistentEvents(t *testing.T) {
	script := recordingtest.NewScript(eventtest.NewLog(), "script", 3*pack.BlockEventCount, 0)
	opened := openStreams(t, newLocalCatalog(t), recordingtest.NewStream("first", script))
	for range 2 { // the second reader gets the memory of the first
		reader, err := opened.OpenTransientEvents(t.Context(), 0)
		requireNoError(t, err)
		for remaining := script.Events; len(remaining) > 0; {
			batch, err := reader.ReadBatch()
			requireNoError(t, err)
			requireSameEvents(t, batch, remaining[:len(batch)])
			remaining = remaining[len(batch):]
		}
		requireNoError(t, reader.Close())
	}
}
