package report_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay/report"
)

func TestConsoleIsExactOnlyInFiles(t *testing.T) {
	const recorded = "a\tb \x1b[2J password=hunter2\n"
	file, err := os.Create(filepath.Join(t.TempDir(), "stdout"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var stderr strings.Builder
	console := report.NewConsole(file, &stderr, []event.Process{{Parent: event.NoParent}}, []int{0}, &display.Formatter{})
	for _, stream := range []descriptor.Stream{descriptor.Stdout, descriptor.Stderr} {
		for _, part := range []string{recorded[:20], recorded[20:]} {
			if err := console.WriteOutput(0, stream, []byte(part)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if content, err := os.ReadFile(file.Name()); err != nil || string(content) != recorded {
		t.Errorf("the file has %q (error %v), expected %q", content, err, recorded)
	}
	if shown := stderr.String(); !strings.HasPrefix(shown, "a\tb ") || strings.ContainsAny(shown, "\x1b") || strings.Contains(shown, "hunter2") {
		t.Errorf("the stream has %q, expected it escaped and masked", shown)
	}
}
