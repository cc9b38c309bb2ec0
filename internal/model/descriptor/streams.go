package descriptor

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// findOutput returns the script's standard output or error if it is that file.
func (t *Table) findOutput(device, inode uint64) *Description {
	for _, output := range t.outputs {
		if output.Device == device && output.Inode == inode {
			return output
		}
	}
	return nil
}

// FindStream returns the script's standard output or error if it is that file, and otherwise NoStream. If both
// are, the descriptor's number decides.
func (t *Table) FindStream(number int, device, inode uint64) Stream {
	if last := len(t.outputs) - 1; number == unix.Stderr && last >= 0 && t.outputs[last].Device == device && t.outputs[last].Inode == inode {
		return t.outputs[last].Stream
	}
	return t.findOutput(device, inode).GetOutput()
}

// ResetToStreams makes the table of a script's start forget every descriptor, and then know those of streams.
func (t *Table) ResetToStreams(streams map[int]Stream) {
	descriptions := map[Stream]*Description{Stdout: t.Get(unix.Stdout), Stderr: t.Get(unix.Stderr)}
	t.CloseAll()
	for number, stream := range streams {
		if description := descriptions[stream]; description != nil {
			t.install(number, &handle{description: description}, false)
		}
	}
}

// IsStreamInherited reports whether a program that the process executes has a descriptor of stream.
func (t *Table) IsStreamInherited(stream Stream) bool {
	return slices.ContainsFunc(t.slots, func(current slot) bool {
		return current.handle != nil && !current.isCloseOnExec && current.handle.description.Stream == stream
	})
}

// ListPassed returns the descriptors in the SCM_RIGHTS messages of the Entry of a sendmsg or the Exit of a recvmsg or recvmmsg.
func ListPassed(e *event.Event) (numbers []int) {
	for role, control := range e.Buffers.All() {
		if role != event.RoleControl {
			continue
		}
		messages, _ := unix.ParseSocketControlMessage(control) // malformed data passes nothing
		for index := range messages {
			if message := &messages[index]; len(message.Data)%4 == 0 {
				rights, _ := unix.ParseUnixRights(message) // it fails for the other types
				numbers = append(numbers, rights...)
			}
		}
	}
	return numbers
}

// receiveStreams installs the received descriptors that are the script's own standard
// output or error, such as those that ssh passes to its ControlMaster, and those that may have a peer.
func (t *Table) receiveStreams(entry, exit *event.Event) {
	numbers := ListPassed(exit)
	for role, encoded := range exit.Buffers.All() {
		if role != event.RoleFileStatus || len(numbers) == 0 {
			continue
		}
		status, isValid := event.ParseFileStatus(encoded)
		if !isValid {
			continue
		}
		if output := t.findOutput(status.Device, status.Inode); output != nil {
			t.create(entry, numbers[0], *output)
		} else if received, mayHavePeer := describeReceived(status); mayHavePeer {
			received.ID.Ordinal = int32(maxDescriptor + numbers[0])
			t.create(entry, numbers[0], received)
		}
		numbers = numbers[1:]
	}
}

// describeReceived takes the struct stat of a descriptor from SCM_RIGHTS, of which only the device, the inode and the mode are recorded.
func describeReceived(status event.FileStatus) (received Description, mayHavePeer bool) {
	received = Description{IsReceived: true, ReceivedKind: getKindOfMode(status.Mode)}
	switch received.ReceivedKind {
	case KindFile:
		received.Device, received.Inode = status.Device, status.Inode
		received.Kind, received.OpenFlags, received.Path = KindFile, unix.O_RDWR, fmt.Sprintf("file:[%d:%d]", received.Device, received.Inode)
	case KindDevice:
		received.Kind, received.OpenFlags = KindDevice, unix.O_RDWR
	default:
	}
	return received, received.ReceivedKind != KindDirectory
}
