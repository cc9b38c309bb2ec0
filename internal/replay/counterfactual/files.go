package counterfactual

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
)

func convertAnswer(answer edit.Answer) Answer {
	return Answer{Result: answer.Result, Buffers: answer.Buffers}
}

func (k *Kernel) findChangedFile(path string) *FileChange {
	if index := slices.IndexFunc(k.changedFiles, func(change FileChange) bool { return change.Path == path && change.Opening == 0 }); index >= 0 && path != "" {
		k.result.AppliedCount++
		return new(k.changedFiles[index])
	}
	return nil
}

// parsePathCall returns the absolute path that a call names, or "", and the flags if it is an open.
func (k *Kernel) parsePathCall(call *event.Event) (path string, flags uint64, isOpen bool) {
	if name := call.Buffers.Find(event.RolePath); len(name) > 0 {
		path = k.tail.table.ResolvePath(unix.AT_FDCWD, string(name))
	}
	return path, uint64(call.GetOpenFlags()), call.Call.IsOpen()
}

// serveChangedPath answers the calls that query or read a changed file by its path.
func (k *Kernel) serveChangedPath(call *event.Event) (answer Answer, isChanged bool) {
	path, flags, isOpen := k.parsePathCall(call)
	change := k.findChangedFile(path)
	switch {
	case change == nil || !isOpen && call.GetSpec().Flags&event.FlagAccess != 0:
		return answer, false
	case isOpen && flags&unix.O_ACCMODE != unix.O_RDONLY:
		if answer = k.serveProcessCall(call); flags&unix.O_TRUNC != 0 && answer.Result >= 0 {
			k.files[int(answer.Result)].replaced = nil
		}
		k.changedFiles = slices.DeleteFunc(k.changedFiles, func(other FileChange) bool { return other.Path == path && other.Opening == 0 })
		return answer, true
	case change.IsAbsent:
		return newFailure(unix.ENOENT), true
	case isOpen:
		return Answer{Result: k.addDescriptor(k.newUnrecordedFile(descriptor.KindFile, path), 0)}, true
	case call.Call == unix.SYS_ACCESS || call.Call == unix.SYS_FACCESSAT || call.Call == unix.SYS_FACCESSAT2:
		return Answer{}, true
	default:
		answer = convertAnswer(edit.AnswerFileCall(call, change.Content, new(int64)))
		return answer, answer.Result >= 0
	}
}

// serveChangedFile answers the calls that read a changed file through a descriptor.
func serveChangedFile(call *event.Event, file *openFile) (answer Answer, isChanged bool) {
	if file.replaced == nil {
		return answer, false
	}
	answer = convertAnswer(edit.AnswerFileCall(call, file.replaced.Content, &file.offset))
	return answer, answer.Result != -int64(unix.ENOTTY)
}

// changeListing adds the changed files of a directory to the first entries that it returns, or removes them.
func (k *Kernel) changeListing(directory string, answer Answer) Answer {
	const sizeOffset, nameOffset, alignment = 16, 19, 8 // in struct linux_dirent64
	isChanged := func(name []byte) bool { return k.findChangedFile(filepath.Join(directory, string(name))) != nil }
	var entries []byte
	for rest := answer.Buffers.Find(event.RoleStruct); len(rest) > nameOffset; {
		size := min(max(int(binary.LittleEndian.Uint16(rest[sizeOffset:])), nameOffset), len(rest))
		if name, _, _ := bytes.Cut(rest[nameOffset:size], []byte{0}); !isChanged(name) {
			entries = append(entries, rest[:size]...)
		}
		rest = rest[size:]
	}
	if len(entries) == 0 {
		return answer
	}
	for _, change := range k.changedFiles {
		if name := filepath.Base(change.Path); filepath.Dir(change.Path) == directory && !change.IsAbsent {
			k.result.AppliedCount++
			entry := make([]byte, (nameOffset+len(name)+alignment)/alignment*alignment)
			entry[0], entry[nameOffset-1] = 1, unix.DT_REG // any inode but 0
			binary.LittleEndian.PutUint16(entry[sizeOffset:], uint16(len(entry)))
			copy(entry[nameOffset:], name)
			entries = append(entries, entry...)
		}
	}
	return Answer{Result: int64(len(entries)), Buffers: event.Buffers(nil).Append(event.RoleStruct, entries)}
}
