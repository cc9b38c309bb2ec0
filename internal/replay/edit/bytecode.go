package edit

// Python takes a cached module for current if its source has the same size and time, and a served file keeps its recorded
// time. So for an import the cache of a served module never exists,
// whatever the recording or the local directory has, and cannot be written.

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// isStaleBytecode reports whether path is Python's cache of a served file.
func (p *Process) isStaleBytecode(path string) bool {
	if isAdjacentBytecode(path) {
		return p.findFile(target{path: path[:len(path)-1]}).source != nil
	}
	return slices.ContainsFunc(event.ListModulePaths(path), func(sourcePath string) bool {
		return p.examinedStems[strings.TrimSuffix(sourcePath, ".py")] || p.findFile(target{path: sourcePath}).source != nil
	})
}

// isAdjacentBytecode reports whether path has the form of a cache of Python 2, which lies beside its source.
func isAdjacentBytecode(path string) bool {
	extension := filepath.Ext(path)
	return (extension == ".pyc" || extension == ".pyo") && event.ListModulePaths(path) == nil
}

// temporaryBytecodePattern matches the file that Python renames to its cache. The number is the address of an object.
var temporaryBytecodePattern = regexp.MustCompile(`\.pyc\.\d+$`)

// isReplacedBytecodeCall reports whether call reads or writes the cache of a served module, or writes that of any
// module. An edit of any file changes the temporary name under which Python writes a cache.
func (p *Process) isReplacedBytecodeCall(call *event.Event, target target) bool {
	isWrite := isWritable(call, target) || call.Call == unix.SYS_RENAME || call.Call == unix.SYS_UNLINK
	isTemporary := isWrite && temporaryBytecodePattern.MatchString(target.path) && event.ListModulePaths(target.path) != nil
	isReplacement := call.Call == unix.SYS_UNLINK && isAdjacentBytecode(target.path) // Python 2 has no temporary file
	return (isTemporary || p.isStaleBytecode(target.path)) && (isBytecodeCall(call) || isReplacement)
}

// noteExaminedFile takes a served file whose status was read. Python caches a module with any extension.
func (p *Process) noteExaminedFile(path string) {
	if p.findFile(target{path: path}).source != nil && !p.isStaleBytecode(path) {
		clear(p.copiedCaches) // an import may follow
		p.examinedStems[strings.TrimSuffix(path, filepath.Ext(path))] = true
	}
}

// isBytecodeCall reports whether Python makes such a call to read its cache, or to replace it by a temporary file.
func isBytecodeCall(call *event.Event) bool {
	for role, path := range call.Buffers.All() {
		if role == event.RolePath && call.Call == unix.SYS_RENAME && event.ListModulePaths("/"+string(path)) == nil {
			return false
		}
	}
	return isReadingCall(call) || call.Call == unix.SYS_WRITE || call.Call == unix.SYS_RENAME ||
		call.Call == unix.SYS_UNLINK && filepath.Ext(string(call.Buffers.Find(event.RolePath))) != ".pyc"
}

// isBytecodeDirectory reports whether path is a directory of caches, also one under PYTHONPYCACHEPREFIX.
func (p *Process) isBytecodeDirectory(path string) bool {
	return filepath.Base(path) == event.BytecodeDirectory || path == p.bytecodeDirectory
}

// emulateBytecodeCall answers a call on a stale cache, and the test of its directory before Python writes it.
// If that were missing, Python would examine each parent. A program that asks for the status of a cache before it opens
// that, as cp and tar do and an import does not, gets the local file.
func (p *Process) emulateBytecodeCall(call *event.Event, target target) (answer Answer, isEmulated bool) {
	switch path := target.path; {
	case p.isStaleBytecode(path) && p.isServed(target) && (IsStatusCall(call) || p.copiedCaches[path]):
		p.copiedCaches[path] = true
		return Answer{}, false
	case p.isReplacedBytecodeCall(call, target):
		if !isAdjacentBytecode(path) {
			p.bytecodeDirectory = filepath.Dir(path)
		}
		return newFailure(unix.ENOENT), true
	case path != "" && path == p.bytecodeDirectory && IsStatusCall(call) && call.Call != unix.SYS_STATX:
		return newStatusAnswer(unix.S_IFDIR|0o755, 0), true
	default:
		return Answer{}, false
	}
}
