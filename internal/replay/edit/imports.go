package edit

// An edit may import a Python module that the script did not load, or loaded later, as one does to print a value. The calls of
// such an import are answered from what the recording holds of the same files, or else from this machine's libraries.

import (
	"hash/fnv"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// modulePath matches modules with their caches, the directories of Python's libraries, and what the dynamic loader and OpenSSL read.
var modulePath = regexp.MustCompile(
	`\.pyc?$|\.pyc\.\d+$|\.so(\.[\d.]+)?$|/__pycache__(/|$)|/lib(64)?/python3|^/etc/ld\.so\.cache$|/openssl\.cnf$`)

// MayImport is the part of IsImport that does not need Process.RecordedFiles.
func (p *Process) MayImport(call *event.Event, table *descriptor.Table) bool {
	if IsQuery(call) || p.isImportQuery(call) {
		return !IsQuery(call)
	}
	switch target := p.findImportTarget(call, table); {
	case target.path == "", target.description != nil && target.description.ID.Process != addedProcess:
		return false
	case p.findContent(target.path) != nil, p.isStaleBytecode(target.path):
		return false
	default:
		return isReadingCall(call) || event.ListModulePaths(target.path) != nil // Python ignores a failure to write its cache
	}
}

// IsImport reports whether an import could make a call for which MayImport is true.
func (p *Process) IsImport(call *event.Event, table *descriptor.Table) bool {
	path := p.findImportTarget(call, table).path
	return p.isImportQuery(call) || modulePath.MatchString(path) || p.isLoaderProbe(path) || p.mayBeSearched(path)
}

// randomSeedSize is what the module random reads as it loads.
const randomSeedSize = 624 * 4

// isImportQuery recognizes the search of the working directory, and what random, uuid and selectors ask for as they load.
func (p *Process) isImportQuery(call *event.Event) bool {
	isSetup := call.Call == unix.SYS_UNAME || call.Call == unix.SYS_GETRANDOM && call.Arguments[1] == randomSeedSize
	return call.Call == unix.SYS_GETCWD || isSetup && len(p.importedFiles) > 0 || p.epollProbe.isStartedBy(call)
}

func answerImportQuery(call *event.Event, table *descriptor.Table) Answer {
	content := make([]byte, randomSeedSize)
	switch call.Call {
	case unix.SYS_UNAME:
		var system unix.Utsname
		copy(system.Sysname[:], "Linux")
		return newStructAnswer(&system)
	case unix.SYS_GETCWD:
		content = []byte(table.ResolvePath(unix.AT_FDCWD, ".") + "\x00")
	}
	return Answer{Result: int64(len(content)), Buffers: event.Buffers(nil).Append(call.GetSpec().Buffers[0].Role, content)}
}

// mayBeSearched reports whether a path is a directory of caches, or may be in sys.path.
// The directory of a script without imports was never read.
func (p *Process) mayBeSearched(path string) bool {
	isInside := func(file string) bool { return filepath.Dir(p.resolveLinks(file)) == path }
	hasEditedFile := slices.ContainsFunc(p.sources.mappings, func(m *mapping) bool {
		return slices.ContainsFunc(m.recordedPaths, isInside)
	})
	return hasEditedFile || path == p.bytecodeDirectory || p.RecordedFiles.isDirectory(path) || p.findEditedDirectory(path) != ""
}

// IsRepeatedImport reports whether a recorded call loads or caches a file that the edited script has already imported.
// If so, the caller must skip it.
func (p *Process) IsRepeatedImport(call *event.Event, table *descriptor.Table) bool {
	if p.epollProbe.skipRecordedCall(call) {
		return true
	}
	path := p.findImportTarget(call, table).path
	_, isImported := p.importedFiles[path]
	isSourceImported := slices.ContainsFunc(event.ListModulePaths(path), func(source string) bool { return p.importedFiles[source] != nil })
	return isImported && isReadingCall(call) || isSourceImported || call.Call == unix.SYS_GETCWD && len(p.importedFiles) > 0
}

func (p *Process) findImportTarget(call *event.Event, table *descriptor.Table) target {
	const descriptorArgument = 4
	if call.Call == unix.SYS_MMAP {
		call = &event.Event{Call: unix.SYS_READ, Arguments: [event.MaxArgumentCount]uint64{call.Arguments[descriptorArgument]}}
	}
	return p.findTarget(call, table)
}

func isReadingCall(call *event.Event) bool {
	isFileCall := call.Call == unix.SYS_GETDENTS64 || call.Call == unix.SYS_MMAP || classifyFileCall(call) != Required
	return isFileCall && !call.IsWritingOpen()
}

// isLoaderProbe reports whether path is the directory of a library that was not found, whose existence the dynamic loader then checks.
func (p *Process) isLoaderProbe(path string) bool {
	return strings.Contains(p.missingPath, ".so") && filepath.Dir(p.missingPath) == path
}

// EmulateImport answers a call for which IsImport is true. The answer to an mmap
// has the file's path and the mapped bytes, and no address.
func (p *Process) EmulateImport(call *event.Event, table *descriptor.Table) Answer {
	target := p.findImportTarget(call, table)
	if call.Call == unix.SYS_CLOSE {
		delete(p.added, int(call.Arguments[0]))
		return Answer{}
	}
	if p.epollProbe.isStartedBy(call) {
		return p.answerEpollProbe()
	}
	if p.isImportQuery(call) {
		return answerImportQuery(call, table)
	}
	if !isReadingCall(call) {
		return newFailure(unix.EACCES)
	}
	file := p.findImportedFile(target.path)
	p.epollProbe.noteImport(target.path)
	switch {
	case file == nil:
		p.missingPath = target.path
		if event.ListModulePaths(target.path) != nil {
			p.bytecodeDirectory = filepath.Dir(target.path)
		}
		return newFailure(unix.ENOENT)
	case call.Call == unix.SYS_MMAP:
		const offsetArgument = 5
		mapped := newReadAnswer(file.content, int64(call.Arguments[offsetArgument]), call.Arguments[1]).Buffers.Find(event.RolePayload)
		return Answer{Buffers: event.Buffers(nil).Append(event.RoleFilePath, []byte(target.path)).Append(event.RoleFileContent, mapped)}
	case call.Call == unix.SYS_GETDENTS64:
		answer := newDirectoryAnswer(file.content[p.offsets[target.description.ID]:], call.Arguments[2])
		p.offsets[target.description.ID] += answer.Result
		return answer
	case call.Call == unix.SYS_STAT, call.Call == unix.SYS_LSTAT, call.Call == unix.SYS_FSTAT, call.Call == unix.SYS_NEWFSTATAT:
		return newStructAnswer(file.getStatus(target.path))
	case file.isDirectory && !call.Call.IsOpen():
		return newFailure(unix.EISDIR)
	default:
		return p.emulateFileCall(call, target, file.content)
	}
}

// importedFile is a file or directory. The content of a directory is its entries, as getdents64 returns them.
type importedFile struct {
	content     []byte
	isDirectory bool
	modified    unix.Timespec
}

// getStatus derives an inode from the path, since the dynamic loader takes two files with the same one for one library.
func (f *importedFile) getStatus(path string) *unix.Stat_t {
	inode := fnv.New64()
	_, _ = inode.Write([]byte(path)) // it cannot fail
	status := &unix.Stat_t{Ino: inode.Sum64(), Nlink: 1, Mode: unix.S_IFREG | 0o755, Blksize: blockSize, Mtim: f.modified}
	status.Size = int64(len(f.content))
	if f.isDirectory {
		status.Mode = unix.S_IFDIR | 0o755
	}
	return status
}

// findImportedFile returns nil if the file does not exist.
func (p *Process) findImportedFile(path string) *importedFile {
	file, isKnown := p.importedFiles[path]
	if !isKnown {
		file = p.RecordedFiles.findFile(path)
	}
	if !isKnown && file == nil {
		file = p.readLocalFile(path)
	}
	if file == nil && p.mayBeSearched(path) {
		file = &importedFile{isDirectory: true}
	}
	p.importedFiles[path] = file
	return file
}
