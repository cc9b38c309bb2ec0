package edit

// Replayed code is untrusted, and chooses the paths that it imports. This file alone decides which of this machine's files it may read.

import (
	"bytes"
	"debug/elf"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"
)

const loaderCachePath = "/etc/ld.so.cache"

var (
	pythonLibraryPath = regexp.MustCompile(`(/lib(?:64)?/python3(?:\.\d+t?)?)((?:/[\w+-][\w.+-]*)*)$`)
	sharedLibraryPath = regexp.MustCompile(`/lib(64)?/.*\.so(\.[\d.]+)?$`)
)

// ReadInstalledCode returns a Python module or a shared library of this machine, or nil unless replayed code may read it.
func ReadInstalledCode(path string) []byte {
	if file := readInstalledFile(path); file != nil && !file.isDirectory {
		return file.content
	}
	return nil
}

// readInstalledFile also lists the directories of Python's libraries. It judges the target of a symbolic link, not its name.
func readInstalledFile(requestedPath string) *importedFile {
	path, err := filepath.EvalSymlinks(requestedPath)
	if err != nil || !filepath.IsAbs(path) {
		return nil
	}
	status, err := os.Stat(path)
	if err != nil || status.Mode()&unix.S_IROTH == 0 || !hasPublicParents(path) && !isPartOfPython(path) {
		return nil
	}
	isInLibrary := pythonLibraryPath.MatchString(path)
	if status.IsDir() && isInLibrary {
		return readDirectory(path)
	}
	isModule := isInLibrary && (strings.HasSuffix(path, ".py") || strings.HasSuffix(path, ".pyc"))
	isSharedLibrary := sharedLibraryPath.MatchString(path)
	if !status.Mode().IsRegular() || !isModule && !isSharedLibrary && path != loaderCachePath {
		return nil
	}
	content, err := os.ReadFile(path)
	if err != nil || isSharedLibrary && !bytes.HasPrefix(content, []byte(elf.ELFMAG)) {
		return nil
	}
	return &importedFile{content: content, modified: unix.NsecToTimespec(status.ModTime().UnixNano())}
}

// hasPublicParents reports whether every user may search each directory above an absolute path.
func hasPublicParents(path string) bool {
	for path != "/" {
		path = filepath.Dir(path)
		if status, err := os.Stat(path); err != nil || status.Mode()&unix.S_IXOTH == 0 {
			return false
		}
	}
	return true
}

// isPartOfPython reports whether path is in a standard library, or is a shared library beside one.
// Those are published code, also where pyenv or conda has put them in a private home directory.
func isPartOfPython(path string) bool {
	directory := filepath.Dir(path)
	if match := pythonLibraryPath.FindStringSubmatch(path); match != nil {
		if strings.Contains(match[2], "-packages") {
			return false
		}
		directory = filepath.Dir(strings.TrimSuffix(path, match[2]))
	}
	landmarks, _ := fs.Glob(os.DirFS(directory), "python3*/os.py") // the pattern is valid
	return len(landmarks) > 0
}
