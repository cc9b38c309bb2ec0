package event

import "golang.org/x/sys/unix"

// IsKernelTransfer reports whether the call moves bytes between two descriptors inside the kernel.
func (c Call) IsKernelTransfer() bool {
	return c == unix.SYS_SENDFILE || c == unix.SYS_SPLICE || c == unix.SYS_TEE
}

// GetSourceDescriptor returns the descriptor that the Entry of a kernel transfer reads.
func (e *Event) GetSourceDescriptor() int {
	if e.Call == unix.SYS_SENDFILE {
		return int(e.Arguments[1])
	}
	return int(e.Arguments[0])
}

// GetTargetDescriptor returns the descriptor that the Entry of a send or a kernel transfer writes.
func (e *Event) GetTargetDescriptor() int {
	switch e.Call {
	case unix.SYS_SPLICE:
		return int(e.Arguments[2])
	case unix.SYS_TEE:
		return int(e.Arguments[1])
	default:
		return int(e.Arguments[0])
	}
}

// HasChangedSource reports whether the RolePayloadRest of the Exit of a kernel transfer may differ from what the call moved.
func (e *Event) HasChangedSource() bool {
	return e.Call.IsKernelTransfer() && e.Buffers.Find(RoleFileStatus) != nil
}
