package edit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// isWritable reports whether a call opens its target for writing, or uses it so opened. Such a file is data, not source.
func isWritable(call *event.Event, target target) bool {
	if target.description != nil {
		return target.description.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY
	}
	return call.IsWritingOpen()
}

// classifyFileCall leaves the descriptor of an edited file as it was recorded where it can, and replaces the content.
func classifyFileCall(call *event.Event) Tolerance {
	switch call.Call {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_LSEEK, unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX:
		return Replaced
	case unix.SYS_OPEN, unix.SYS_OPENAT, unix.SYS_CLOSE:
		return Optional
	case unix.SYS_IOCTL:
		if FindSettingReader(call) == nil {
			return Optional
		}
		return Required
	case unix.SYS_FCNTL: // Python duplicates the descriptor to print a traceback
		if call.GetSpec().Flags&event.FlagBlocking == 0 {
			return Optional
		}
		return Required
	default:
		return Required
	}
}

const blockSize = 4096

func newStatusAnswer(mode uint32, size int) Answer {
	return newStructAnswer(&unix.Stat_t{Nlink: 1, Mode: mode, Size: int64(size), Blksize: blockSize})
}

// newStructAnswer takes a value of a fixed size.
func newStructAnswer(value any) Answer {
	content, _ := binary.Append(nil, binary.LittleEndian, value)
	return Answer{Buffers: event.Buffers(nil).Append(event.RoleStruct, content)}
}

func newReadAnswer(content []byte, offset int64, count uint64) Answer {
	content = content[min(uint64(offset), uint64(len(content))):]
	content = content[:min(count, uint64(len(content)))]
	return Answer{Result: int64(len(content)), Buffers: event.Buffers(nil).Append(event.RolePayload, content)}
}

func (p *Process) emulateFileCall(call *event.Event, target target, content []byte) Answer {
	if answer, isFound := p.findStatusAnswer(call, target.path, len(content)); isFound {
		return answer
	}
	switch {
	case call.Call == unix.SYS_OPEN || call.Call == unix.SYS_OPENAT:
		return p.addDescriptor(&descriptor.Description{ID: descriptor.ID{Process: editedFileOwner, Ordinal: p.files.openedCount.Add(1)}, Kind: descriptor.KindFile, Path: target.path})
	case call.Call == unix.SYS_FCNTL:
		return p.emulateControl(call, target)
	case target.description == nil:
		return AnswerFileCall(call, content, new(int64))
	}
	offset, _ := p.files.getOffset(target.description.ID)
	answer := AnswerFileCall(call, content, &offset)
	p.files.offsets.Store(target.description.ID, offset)
	return answer
}

// AnswerFileCall answers a read, seek or status call on a file with the content, and updates offset.
// Any other call fails with ENOTTY.
func AnswerFileCall(call *event.Event, content []byte, offset *int64) Answer {
	switch call.Call {
	case unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_FSTAT, unix.SYS_NEWFSTATAT:
		return newStatusAnswer(unix.S_IFREG|0o755, len(content))
	case unix.SYS_STATX:
		return newStructAnswer(&unix.Statx_t{Mask: unix.STATX_BASIC_STATS, Nlink: 1, Mode: unix.S_IFREG | 0o755, Size: uint64(len(content)), Blksize: blockSize})
	case unix.SYS_PREAD64:
		return newReadAnswer(content, int64(call.Arguments[3]), call.Arguments[2])
	case unix.SYS_READ:
		answer := newReadAnswer(content, *offset, call.Arguments[2])
		*offset += answer.Result
		return answer
	case unix.SYS_LSEEK:
		origins := map[uint64]int64{io.SeekCurrent: *offset, io.SeekEnd: int64(len(content))}
		moved := origins[call.Arguments[2]] + int64(call.Arguments[1])
		if moved < 0 {
			return newFailure(unix.EINVAL)
		}
		*offset = moved
		return Answer{Result: moved}
	default:
		return newFailure(unix.ENOTTY)
	}
}

// CheckMapping returns an error if mapping, a recorded mmap, maps a file that was edited.
// Replay would run the recorded content.
func (p *Process) CheckMapping(mapping *event.Event) error {
	const offsetArgument = 5
	path := string(mapping.Buffers.Find(event.RoleFilePath))
	content, source := p.findServedSource(target{path: path})
	if content == nil {
		return nil
	}
	source.isUsed.Store(true)
	hash, recordedRange := sha256.Sum256(content), mapping.Buffers.Find(event.RoleFileContent)
	if bytes.Equal(hash[:], mapping.Buffers.Find(event.RoleFileContent|event.RoleReference)) ||
		recordedRange != nil && bytes.HasPrefix(content[min(mapping.Arguments[offsetArgument], uint64(len(content))):], recordedRange) {
		return nil
	}
	return fmt.Errorf("--source cannot replace %q, which the script maps into memory as it does a program or a library", path)
}
