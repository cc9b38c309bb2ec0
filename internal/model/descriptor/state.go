package descriptor

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// minStateOrdinal is the least ID.Ordinal of a description that was created in a gap. Its ID.Access is 0.
const minStateOrdinal = 1 << 30

// applyState updates the table for an event.CallDescriptorState.
func (t *Table) applyState(input *event.Event) {
	number := int(input.Arguments[0])
	if number == unix.AT_FDCWD {
		t.workingDirectory = string(input.Buffers.Find(event.RoleFilePath))
		return
	}
	status, isOpen := input.GetFileStatus()
	if !isOpen {
		t.closeDescriptor(number)
		return
	}
	described := t.parseState(input, status)
	current := t.getHandle(number)
	for index := 0; index < len(t.slots) && !current.isSameObject(described); index++ {
		if other := t.slots[index].handle; other != nil && (other.description.IsPair || other.description.Local.IP.IsValid() && other.description.Local == described.Local) {
			current = other // it was duplicated
		}
	}
	if !current.isSameObject(described) {
		current = &handle{description: described}
	}
	t.install(number, current, input.Arguments[1]&unix.O_CLOEXEC != 0)
}

func (t *Table) parseState(input *event.Event, status event.FileStatus) *Description {
	described := &Description{
		ID:   ID{Process: t.processIndex, Ordinal: minStateOrdinal + int32(input.Index%minStateOrdinal)},
		Kind: getKindOfMode(status.Mode), Path: string(input.Buffers.Find(event.RoleFilePath)),
		OpenFlags: int(input.Arguments[1]), HasLostTransfers: input.Arguments[4] != 0,
	}
	described.Device, described.Inode = status.Device, status.Inode
	if described.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY {
		described.Stream = t.FindStream(int(input.Arguments[0]), described.Device, described.Inode)
	}
	if local := input.Buffers.Find(event.RoleLocalAddress); len(local) >= 2 {
		described.Family, described.SocketType, described.IsAccepted = int(binary.LittleEndian.Uint16(local)), int(input.Arguments[2]), input.Arguments[3] != 0
		described.Local, described.Remote = t.ResolveAddress(local), t.ResolveAddress(input.Buffers.Find(event.RoleRemoteAddress))
	}
	t.identifyTerminal(described)
	return described
}

// isSameObject reports whether described is the file or connection of h, which may be nil. A client's new
// connection to the same peer counts as the old one if its first requests are lost, so that decoding resumes.
func (h *handle) isSameObject(described *Description) bool {
	if h == nil {
		return false
	}
	known := h.description
	switch {
	case known.IsReceived && known.Kind == KindOther:
		return known.ReceivedKind == described.Kind && described.Remote.IsZero()
	case described.Kind == KindOther: // anonymous inodes cannot be told apart
		return known.Kind == KindEpoll || known.Kind == KindOther
	case known.Kind != described.Kind:
		return false
	case known.IsPair:
		return known.pairInode == described.Inode && (known.IsSocket() || known.OpenFlags == described.OpenFlags&unix.O_ACCMODE)
	case known.IsSocket() && known.Inode == 0 && described.Remote.IsZero(): // a listener, or the accepted side of a Unix socket
		return described.HasLostTransfers && !described.IsAccepted && known.Remote.IsZero() && known.Local == described.Local
	}
	if known.Inode == described.Inode && known.Device == described.Device {
		return known.Remote == described.Remote && known.Local == described.Local &&
			(known.ID.Access == 0 || known.OpenFlags&unix.O_ACCMODE == described.OpenFlags&unix.O_ACCMODE)
	}
	isReconnected := described.HasLostTransfers && !known.IsAccepted && !described.IsAccepted
	return !known.Remote.IsZero() && known.Remote == described.Remote && known.SocketType == described.SocketType &&
		(isReconnected || known.Local.IP.IsValid() && known.Local == described.Local)
}
