package agent

import (
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// maxMappedCodeCount bounds the files of one process that are checked at its end.
const maxMappedCodeCount = 256

// mappedCode is a file of which a process has an executable mapping. If it is overwritten in place, the code of that process changes.
type mappedCode struct {
	*blob
	version fileVersion
	path    string // the name of file may be that of a descriptor
}

// readState never waits for a server. isOriginal is false if file is a copy in memory.
func (c mappedCode) readState() (isOriginal, isModified bool) {
	var status unix.Statx_t
	err := unix.Statx(int(c.file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_MTIME, &status)
	isOriginal = err == nil && status.Ino == c.version.inode && unix.Mkdev(status.Dev_major, status.Dev_minor) == c.version.device
	return isOriginal, isOriginal && c.version.modified != unix.Timespec{Sec: status.Mtime.Sec, Nsec: int64(status.Mtime.Nsec)}
}

func (p *process) addMappedCode(mapping *event.Event, code mappedCode) {
	isCode := mapping.Arguments[2]&unix.PROT_EXEC != 0 || mapping.Arguments[3]&unix.MAP_DENYWRITE != 0 // which the dynamic loader passes
	if !isCode || code.file == nil || len(p.mappedCode) == maxMappedCodeCount || slices.Contains(p.mappedCode, code) {
		return
	}
	if isOriginal, _ := code.readState(); isOriginal {
		p.mappedCode = append(p.mappedCode, code)
	}
}

// markOverwrittenCode adds the path of each file with a new modification time to the End of p. It returns false while those are hashed.
func (a *Agent) markOverwrittenCode(p *process, end *event.Event) (isReady bool) {
	if p.codeCheck == nil {
		modified := slices.DeleteFunc(p.mappedCode, func(code mappedCode) bool {
			_, isModified := code.readState()
			return !isModified
		})
		p.mappedCode = nil
		if len(modified) == 0 {
			return true
		}
		p.codeCheck = startHeldTask(a, p, func() event.Buffers { return describeModifiedCode(modified) })
	}
	if p.codeCheck.isDone {
		end.Buffers = slices.Concat(end.Buffers, p.codeCheck.result)
	}
	return p.codeCheck.isDone
}

func describeModifiedCode(modified []mappedCode) (paths event.Buffers) {
	for _, code := range modified {
		role := event.RoleTouchedFile
		if code.verify() != nil {
			role = event.RoleChangedFile
		}
		paths = paths.Append(role, []byte(code.path))
	}
	return paths
}
