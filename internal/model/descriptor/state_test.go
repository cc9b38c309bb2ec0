package descriptor_test

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

func TestStateKeepsPipeWithSameInode(t *testing.T) {
	const pipeInode = 77
	encodeValue := func(value any) []byte {
		encoded, _ := binary.Append(nil, binary.LittleEndian, value)
		return encoded
	}
	table := descriptor.NewTable(0, &event.Script{})
	table.ApplyExit(&event.Event{Call: unix.SYS_PIPE, Access: 1}, &event.Event{
		Buffers: event.Buffers(nil).Append(event.RoleStruct, encodeValue([]int32{3, 4})).Append(event.RolePairInodes, encodeValue([]uint64{pipeInode, pipeInode}))})
	sink := table.Get(4)
	for _, state := range []struct{ number, inode uint64 }{{4, pipeInode}, {1, pipeInode}, {4, pipeInode + 1}} {
		table.ApplyInput(&event.Event{Call: event.CallDescriptorState, Arguments: [event.MaxArgumentCount]uint64{state.number, unix.O_WRONLY},
			Buffers: event.Buffers(nil).Append(event.RoleFileStatus, encodeValue(unix.Stat_t{Ino: state.inode, Mode: unix.S_IFIFO}))})
		if isKept := table.Get(int(state.number)) == sink; isKept != (state.inode == pipeInode) {
			t.Errorf("the state %+v keeps the pipe of inode %d: %v", state, pipeInode, isKept)
		}
	}
}
