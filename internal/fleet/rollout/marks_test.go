package rollout

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestMarksSelectOnlyServicesThatCanBeWrapped(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	for name, settings := range map[string]string{
		"net-sync": "ExecStart=/opt/sync", "net-poll@": "ExecStart=/opt/poll %i", "net-jail": "ExecStart=/opt/sync\nRootDirectory=/jail",
		"net-empty": "Type=oneshot\nRemainAfterExit=yes\nExecStop=/opt/stop",
		"other":     "ExecStart=/opt/other", "reprise-agent": "ExecStart=/usr/bin/reprise agent",
	} {
		if err := os.WriteFile(filepath.Join(directories[1], name+serviceSuffix), []byte("[Service]\n"+settings+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	expected := []string{getMarkPath(directories[0], "net-poll@.service"), getMarkPath(directories[0], "net-sync.service")}
	for _, isDryRun := range []bool{true, false} {
		paths, err := MarkServices(directories, directories[0], "net-*", isDryRun)
		if !slices.Equal(paths, expected) || err == nil ||
			!strings.Contains(err.Error(), "net-jail.service is not recorded: RootDirectory") || !strings.Contains(err.Error(), "net-empty") {
			t.Fatalf("isDryRun %v: paths %q, error %v", isDryRun, paths, err)
		}
	}
	if paths, err := MarkServices(directories, directories[0], "net-sync.service", false); paths != nil || err != nil {
		t.Errorf("a repetition changed %q, error %v", paths, err)
	}
	for _, pattern := range []string{"absent", "reprise-agent", "["} {
		if paths, err := MarkServices(directories, directories[0], pattern, false); paths != nil || err == nil {
			t.Errorf("pattern %q changed %q, error %v", pattern, paths, err)
		}
	}
	output := t.TempDir()
	if err := GenerateDropIns(directories, output, "/bin/reprise"); err != nil {
		t.Fatal(err)
	}
	if entries, _ := os.ReadDir(output); len(entries) != len(expected) {
		t.Errorf("generated %v, expected a drop-in for each of %q", entries, expected)
	}
	if paths, err := UnmarkServices(directories[0], "*", false); !slices.Equal(paths, expected) || err != nil {
		t.Errorf("the undo changed %q, error %v", paths, err)
	}
	if entries, _ := os.ReadDir(directories[0]); len(entries) != 0 {
		t.Errorf("the undo left %v", entries)
	}
}
