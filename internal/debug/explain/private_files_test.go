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

func TestPrivateFilesOfOneDeviceHaveNoLostUpdate(t *testing.T) {
	for label, test := range map[string]struct {
		read, written map[string]uint64
		hasRace       bool
	}{
		"in place":       {map[string]uint64{"ana": 2, "ben": 3}, map[string]uint64{"ana": 2, "ben": 3}, false},
		"private rename": {map[string]uint64{"ana": 2, "ben": 3}, map[string]uint64{"ana": 4, "ben": 5}, false},
		"shared rename":  {map[string]uint64{"ana": 2, "ben": 2}, map[string]uint64{"ana": 4, "ben": 5}, true},
	} {
		openFile := func(client *eventtest.Process, path string, inode uint64, flags int) *eventtest.Process {
			status := inspecttest.RequireValue(binary.Append(nil, binary.LittleEndian, unix.Stat_t{Dev: 50, Ino: inode, Mode: unix.S_IFREG, Size: 1}))
			return client.EnterAccess(unix.SYS_OPENAT, eventtest.NewBuffers(event.RolePath, path), unix.AT_FDCWD, 1, flags).
				ExitAccess(7, eventtest.NewBuffers(event.RoleFileStatus, status))
		}
		readFile := func(client *eventtest.Process, name string) {
			openFile(client, "/tmp/vlans", test.read[name], unix.O_RDONLY).ReadPayload(7, "1").CloseDescriptor(7)
		}
		t.Run(label, func(t *testing.T) {
			requireRace(t, test.hasRace, readFile, readFile, func(client *eventtest.Process, name string) {
				if test.written[name] == test.read[name] {
					openFile(client, "/tmp/vlans", test.written[name], unix.O_WRONLY|unix.O_TRUNC).WritePayload(7, "1,"+name).CloseDescriptor(7)
					return
				}
				openFile(client, "/tmp/"+name, test.written[name], unix.O_WRONLY|unix.O_TRUNC).WritePayload(7, "1,"+name).CloseDescriptor(7)
				client.EnterAccess(unix.SYS_RENAME, eventtest.NewBuffers(event.RolePath, "/tmp/"+name).Append(event.RolePath, []byte("/tmp/vlans"))).ExitAccess(0, nil)
			})
		})
	}
}
