package scenario

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/check/isolation"
)

// A file that the recorded scripts changed is their state. Its copy on this machine, or in a checkout, is from after
// the run.

// isCode reports whether a file is a program and no data.
func isCode(path string, content []byte) bool {
	return getLibraryPatterns().source.MatchString(path) || bytes.HasPrefix(content, []byte("#!")) ||
		bytes.HasPrefix(content, []byte("\x7fELF"))
}

// isState reports whether the recorded scripts changed a file, or created, moved or removed a directory above it.
func (s *Scenario) isState(path string) bool {
	for directory := filepath.Dir(path); directory != "/"; directory = filepath.Dir(directory) {
		if s.isRenamed[directory] {
			return true
		}
	}
	return s.isChanged[path]
}

func (b *builder) noteChanges(filePath string, history []*observation) {
	resolved := isolation.ResolvePath(filePath)
	for _, observed := range history {
		b.isChanged[resolved] = b.isChanged[resolved] || observed.isChanged
		b.isRenamed[resolved] = b.isRenamed[resolved] || observed.isRenamed
	}
}

// undoChanges takes a file that the scripts changed without showing its earlier content. It hides this machine's copy
// if the first call created that, and removes what the scripts appended. Any other copy is one of leftoverPaths.
func (b *builder) undoChanges(files fileSet, history []*observation) {
	const maxAppendedFileSize = 1 << 20
	first, resolved := history[0], isolation.ResolvePath(history[0].path)
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, resolved, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status)
	if err != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		return
	}
	isRewritten := func(observed *observation) bool { return observed.isChanged && !observed.isAppended }
	lifetime := first.truncated.ChangeTime - time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	switch {
	case first.truncated.Inode == status.Ino && lifetime >= 0 && lifetime < int64(creationTolerance):
		files[resolved] = isolation.File{Path: resolved, IsAbsent: true}
		return
	case first.status.Inode == status.Ino && first.status.Size <= maxAppendedFileSize &&
		!slices.ContainsFunc(history, isRewritten):
		if content, err := readPrefix(resolved, first.status.Size); err == nil {
			files.addFile(isolation.File{
				Path: resolved, Mode: fs.FileMode(status.Mode).Perm(), Content: content,
				Age: max(b.recorded[0].start.Sub(time.Unix(0, first.status.ModificationTime)), 0),
			})
			return
		}
	}
	b.leftoverPaths = append(b.leftoverPaths, resolved)
}

func readPrefix(path string, size int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, size)
	_, err = io.ReadFull(file, content)
	return content, err
}
