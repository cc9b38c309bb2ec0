package explain

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestFilesOfTwoDevicesHaveNoLostUpdate(t *testing.T) {
	for _, devices := range []map[string]uint64{{"ana": 50, "ben": 50}, {"ana": 50, "ben": 51}} {
		openFile := func(client *eventtest.Process, name string, flags int) *eventtest.Process {
			status := inspecttest.RequireValue(binary.Append(nil, binary.LittleEndian, unix.Stat_t{Dev: devices[name], Ino: 2, Mode: unix.S_IFREG, Size: 1}))
			return client.EnterAccess(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, "/tmp/vlans"), unix.AT_FDCWD, 1, flags).
				ExitAccess(7, eventtest.NewBuffers(event.RoleFileStatus, status))
		}
		requireRace(t, devices["ana"] == devices["ben"], func(client *eventtest.Process, name string) {
			openFile(client, name, unix.O_RDONLY).ReadPayload(7, "1").CloseDescriptor(7)
		}, func(client *eventtest.Process, name string) {
			openFile(client, name, unix.O_WRONLY|unix.O_TRUNC).WritePayload(7, "1,"+name).CloseDescriptor(7)
		})
	}
}
