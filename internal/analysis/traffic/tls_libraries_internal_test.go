package traffic

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

func TestUnreadableTLSNamesUnscannedFile(t *testing.T) {
	var libraries tlsLibraries
	path := []byte("/usr/bin/node")
	image := &event.Event{Call: event.CallImage, Buffers: event.Buffers(nil).Append(event.RolePath, path)}
	mapping := event.Buffers(nil).Append(event.RoleFilePath, path).Append(event.RoleUnscanned, nil)
	libraries.addInput(&event.Event{Call: unix.SYS_MMAP, Buffers: mapping})
	libraries.addInput(image)
	if names := libraries.formatNames(); !strings.Contains(names, `"node" was not scanned`) {
		t.Errorf("the libraries are %q, expected a note on the scan", names)
	}
}
