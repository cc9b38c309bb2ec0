package replay

import (
	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// smallSharedMappings are those whose content release 0.1.0 recorded as event.RoleSharedMemory.
type smallSharedMappings struct {
	ranges     [event.SharedMappingCount]struct{ address, size uint64 }
	addedCount int
}

func (m *smallSharedMappings) applyCall(call, e *event.Event) {
	length, protection, flags := call.Arguments[1], call.Arguments[2], call.Arguments[3]
	if e.Call == unix.SYS_MMAP && protection&unix.PROT_WRITE != 0 && flags&unix.MAP_SHARED != 0 && length != event.SemaphoreSize && length <= event.MaxSharedMappingSize {
		added := &m.ranges[m.addedCount%len(m.ranges)]
		added.address, added.size = uint64(e.Result), length
		m.addedCount++
	}
	for index := range m.ranges {
		if e.Call == unix.SYS_MUNMAP && m.ranges[index].address-call.Arguments[0] < length {
			m.ranges[index].size = 0
		}
	}
}

func (p *process) writeSmallSharedMappings(exit *event.Event) {
	if p.memory.smallShared.addedCount == 0 {
		return
	}
	content := exit.Buffers.Find(event.RoleSharedMemory)
	for _, mapped := range p.memory.smallShared.ranges {
		if size := min(mapped.size, uint64(len(content))); size > 0 {
			p.channel.Send(shm.CommandWrite, content[:size], mapped.address)
			content = content[size:]
		}
	}
}
