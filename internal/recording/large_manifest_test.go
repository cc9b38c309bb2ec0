package recording

import (
	"fmt"
	"strings"
	"testing"

	"reprise/internal/model/event"
)

func TestManifestDoesNotRepeatALongCommandLineBeyondTheLimit(t *testing.T) {
	t.Parallel()
	argv := []string{"audit.sh", strings.Repeat("device,", 9000)}
	for childCount, isCompact := range map[int]bool{10: false, 2500: true} {
		manifest := &Manifest{Version: manifestVersion, Runs: []string{"audit"}, Scripts: []event.Script{{}}, Processes: []ProcessEntry{{Name: "audit", Parent: event.NoParent, Argv: argv}}}
		for index := range childCount {
			manifest.Processes = append(manifest.Processes, ProcessEntry{Name: fmt.Sprint("audit/", index), Parent: index / 2, Argv: argv})
		}
		manifest.Processes[2].Argv, manifest.Processes[3].Argv = []string{"echo"}, nil
		sealed, err := sealManifest(manifest)
		requireNoError(t, err)
		requireEqual(t, "whether command lines are omitted", strings.Contains(string(sealed.encoded), "parent_argv"), isCompact)
		requireEqual(t, "whether the encoding is small", len(sealed.encoded) < 2<<20, true)
		for index, process := range sealed.Processes {
			requireEqual(t, "process", process, manifest.Processes[index])
		}
	}
}
