package message

import (
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/require"
)

// newEngine returns that of a failed script which has written each of payloads to its standard error.
func newEngine(t *testing.T, payloads ...string) *inspect.Engine {
	log := eventtest.NewLog()
	script := log.AddScript("job", "10.0.0.1")
	script.Script.Descriptors = []event.Inherited{{Descriptor: unix.Stderr, Mode: unix.S_IFREG, Path: "/var/log/job"}}
	for _, payload := range payloads {
		script.WritePayload(unix.Stderr, payload)
	}
	script.ExitProcess(1)
	engine, err := inspect.NewEngine(t.Context(), log, display.Formatter{Reveal: true})
	require.NoError(t, err)
	return engine
}

func TestLongLineIsCutBeforeItIsSearched(t *testing.T) {
	engine := newEngine(t, "error: ", strings.Repeat("x", 100_000), strings.Repeat("y", 100_000)+" lost\n")
	ending, err := ReadEnding(t.Context(), engine, event.NewProcessTree(engine.Processes), 0)
	require.NoError(t, err)
	require.NoError(t, VisitMatches(t.Context(), engine, 0, []*regexp.Regexp{regexp.MustCompile("lost$")},
		func(found Message) { ending.Messages = append(ending.Messages, found) }))
	expected := ("error: " + strings.Repeat("x", maxLineLength))[:maxLineLength] + "..."
	if len(ending.Messages) != 2 || ending.Messages[0].Text != expected || ending.Messages[1].Text != expected {
		t.Errorf("there are %d messages, expected two of %d bytes", len(ending.Messages), len(expected))
	}
}

func readLiveHeapSize() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

func TestSearchKeepsNoEarlierLinesAndFindsEveryTraceback(t *testing.T) {
	const tracebackCount = 6000
	var output strings.Builder
	for index := range tracebackCount {
		fmt.Fprintf(&output, "%s%sKeyError: %d\n", strings.Repeat("ok\n", 50), taskFrames, index)
	}
	engine, count := newEngine(t, output.String()), 0
	startSize := readLiveHeapSize()
	patterns := []*regexp.Regexp{regexp.MustCompile("^Traceback")}
	require.NoError(t, VisitMatches(t.Context(), engine, 0, patterns, func(found Message) {
		if expected := fmt.Sprint("KeyError: ", count); found.Text != expected || found.Location.Line != 7 {
			t.Fatalf("the match is %q at %v, expected %q at line 7", found.Text, found.Location, expected)
		}
		if count++; count == tracebackCount && readLiveHeapSize() > startSize+16<<20 {
			t.Errorf("the heap has grown from %d to %d bytes, expected under 16 MiB", startSize, readLiveHeapSize())
		}
	}))
	if count != tracebackCount {
		t.Errorf("there are %d matches, expected %d", count, tracebackCount)
	}
}
