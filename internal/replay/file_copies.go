package replay

// In release 0.3.0, the shim's copy_file_range within one file could read beyond the initial end of that file.
// The next release stops there, and has the same event.Features. Only the recorded reads distinguish the two.

import (
	"fmt"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// trackFileCopy takes a successful fstat or fcntl. Before a copy, the shim calls fstat on both files and then F_GETFL.
func (p *process) trackFileCopy(owner *thread, e *event.Event) error {
	source, target := owner.copyOperands[0], owner.copyOperands[1]
	switch {
	case p.memory.features.Has(event.FeatureCheckedCopies):
	case e.Call == unix.SYS_FSTAT:
		status, _ := e.GetFileStatus()
		owner.copyOperands = [2]event.FileStatus{target, status}
	case e.Arguments[1] == unix.F_GETFL && source.Device == target.Device && source.Inode == target.Inode && source.Size > event.CopyBufferSize:
		clear(owner.copyOperands[:])
		size, err := p.measureFileCopy(e)
		if err != nil {
			return fmt.Errorf("read the events of %s: %w", p.summary.Name, err)
		}
		p.channel.Send(shm.CommandSetCopySize, nil, size)
	}
	return nil
}

// measureFileCopy returns the number of bytes that the reads of the copy after flagQuery request, or 0 if no copy follows.
func (p *process) measureFileCopy(flagQuery *event.Event) (requestedSize uint64, err error) {
	var buffer, copiedSize uint64
	handlerDepth := 0
	err = scanEvents(p.session.lifetime, p.session.options.Log, p.index, flagQuery.Index+1, func(e *event.Event) bool {
		switch {
		case e.Index <= flagQuery.Index || e.Thread != flagQuery.Thread:
		case e.Call == event.CallSignal && e.Kind == event.KindEntry:
			handlerDepth++
		case e.Call == unix.SYS_RT_SIGRETURN:
			handlerDepth--
		case handlerDepth > 0 || e.Call >= event.CallSignal: // pseudo-calls, such as a preemption
		case buffer == 0 && e.Call == unix.SYS_MMAP && e.Arguments[1] == event.CopyBufferSize:
			buffer = uint64(e.Result)
		case buffer != 0 && (e.Call == unix.SYS_READ || e.Call == unix.SYS_PREAD64):
			if e.Kind != event.KindExit {
				requestedSize = copiedSize + e.Arguments[2]
			}
			copiedSize += uint64(max(e.Result, 0))
		case buffer == 0 || e.Call != unix.SYS_WRITE && e.Call != unix.SYS_PWRITE64:
			return false
		}
		return true
	})
	return requestedSize, err
}
