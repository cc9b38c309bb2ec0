package edit

import (
	"encoding/binary"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// findEditedDirectory returns the local directory that stands for a recorded path, or "".
func (p *Process) findEditedDirectory(path string) string {
	for _, mapping := range p.sources.mappings {
		for _, recordedPath := range mapping.recordedPaths {
			rest, isInside := cutDirectory(path, recordedPath)
			if !isInside {
				continue
			}
			if status, err := os.Stat(mapping.localPath + rest); err == nil && status.IsDir() {
				return mapping.localPath + rest
			}
		}
	}
	return ""
}

// readLocalFile returns nil if this machine has no such file, or it is not code. The same version of Python may have another prefix here.
func (p *Process) readLocalFile(path string) *importedFile {
	if directory := p.findEditedDirectory(path); directory != "" {
		return readDirectory(directory)
	}
	file := readInstalledFile(path)
	if relativePath := pythonLibraryPath.FindString(path); file == nil && relativePath != "" {
		return readInstalledFile("/usr" + relativePath)
	}
	return file
}

const (
	entryLengthOffset = unsafe.Offsetof(unix.Dirent{}.Reclen)
	entryNameOffset   = int(unsafe.Offsetof(unix.Dirent{}.Name))
)

func readDirectory(path string) *importedFile {
	const alignment = 8
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil
	}
	directory := &importedFile{isDirectory: true}
	for _, entry := range entries {
		encoded := make([]byte, (entryNameOffset+len(entry.Name())+alignment)&^(alignment-1))
		encoded[0] = 1 // libc skips an entry whose inode is 0
		binary.LittleEndian.PutUint16(encoded[entryLengthOffset:], uint16(len(encoded)))
		copy(encoded[entryNameOffset:], entry.Name())
		directory.content = append(directory.content, encoded...)
	}
	return directory
}

// newDirectoryAnswer returns the first of entries that fit into capacity bytes.
func newDirectoryAnswer(entries []byte, capacity uint64) Answer {
	size := 0
	for size+entryNameOffset <= len(entries) {
		end := size + int(binary.LittleEndian.Uint16(entries[size+int(entryLengthOffset):]))
		if end == size || end > len(entries) || uint64(end) > capacity {
			break
		}
		size = end
	}
	return Answer{Result: int64(size), Buffers: event.Buffers(nil).Append(event.RoleStruct, entries[:size])}
}
