package replay

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// passUnrecordedWrite notes an input for which the kernel writes more memory than the call table describes.
func (p *process) passUnrecordedWrite(e *event.Event) {
	const replaceTable = 64 // IPT_SO_SET_REPLACE, which returns the old counters
	var hasUnrecordedWrite bool
	switch level, option := e.Arguments[1], e.Arguments[2]; e.Call {
	case unix.SYS_GETSOCKOPT:
		hasUnrecordedWrite = level == unix.SOL_SOCKET && option == unix.SO_GET_FILTER
	case unix.SYS_SETSOCKOPT:
		hasUnrecordedWrite = (level == unix.SOL_IP || level == unix.SOL_IPV6) && option == replaceTable
	case unix.SYS_PRCTL:
		hasUnrecordedWrite = e.Arguments[0] == unix.PR_SET_MM // PR_SET_MM_MAP_SIZE does, and argument 1 is not recorded
	default:
	}
	if hasUnrecordedWrite && e.GetErrno() == 0 {
		p.passGap(event.Gap{Kind: event.GapUnsupportedCall, EventIndex: e.Index, FirstAccess: p.fedCount + 1, Detail: fmt.Sprintf("not all output of a %v is recorded", e.Call)})
	}
}

// repeatProbedWrites restores the memory that changed during a call that the table does not describe.
func (p *process) repeatProbedWrites(e *event.Event) {
	const addressSize = 8
	for role, content := range e.Buffers.All() {
		if role == event.RoleProbedWrite && len(content) > addressSize {
			p.channel.Send(shm.CommandWrite, content[addressSize:], binary.LittleEndian.Uint64(content))
		}
	}
}

// canPassGap reports whether replay goes on past the gap of e. The buffers of an edited script may have other addresses than a probe saw.
func (p *process) canPassGap(e *event.Event) bool {
	return event.IsGapApproximated(e) && (p.editor == nil || e.Call != event.CallUnsupported)
}
