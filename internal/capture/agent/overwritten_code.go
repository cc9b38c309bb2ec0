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

// savedCode is a mappedCode for the next agent.
type savedCode struct {
	Path     []byte `json:"path"`
	Hash     []byte `json:"hash"`
	Size     int    `json:"size"`
	Device   uint64 `json:"device"`
	Inode    uint64 `json:"inode"`
	Modified int64  `json:"modified"`
}

func (p *process) listSavedCode() []savedCode {
	saved := slices.Clone(p.resumedCode)
	for _, code := range p.mappedCode {
		saved = append(saved, savedCode{[]byte(code.path), slices.Clone(code.hash[:]), code.size, code.version.device, code.version.inode, code.version.modified.Nano()})
	}
	return saved
}

// describeIfModified is describeModifiedCode for the file at the path of c, if that is still the mapped one.
func (c savedCode) describeIfModified(reader credentials) event.Buffers {
	file, err := openAs(reader, string(c.Path))
	if err != nil {
		return nil
	}
	defer file.Close()
	code := mappedCode{&blob{size: c.Size, file: file}, fileVersion{device: c.Device, inode: c.Inode, modified: unix.NsecToTimespec(c.Modified)}, string(c.Path)}
	copy(code.hash[:], c.Hash)
	if _, isModified := code.readState(); !isModified {
		return nil
	}
	return describeModifiedCode([]mappedCode{code})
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
	if !isCode || code.file == nil || len(p.mappedCode)+len(p.resumedCode) >= maxMappedCodeCount || slices.Contains(p.mappedCode, code) {
		return
	}
	if isOriginal, _ := code.readState(); isOriginal {
		p.mappedCode = append(p.mappedCode, code)
	}
}

// markOverwrittenCode adds the path of each file with a new modification time to the End of p. It returns false while those are hashed.
func (a *Agent) markOverwrittenCode(p *process, end *event.Event) (isReady bool) {
	if p.codeCheck == nil {
		modified := slices.DeleteFunc(slices.Clone(p.mappedCode), func(code mappedCode) bool {
			_, isModified := code.readState()
			return !isModified
		})
		resumed, reader := p.resumedCode, p.script.Credentials
		if len(modified) == 0 && len(resumed) == 0 {
			return true
		}
		p.codeCheck = startHeldTask(a, p, func() event.Buffers {
			paths := describeModifiedCode(modified)
			for _, code := range resumed {
				paths = append(paths, code.describeIfModified(reader)...)
			}
			return paths
		})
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
