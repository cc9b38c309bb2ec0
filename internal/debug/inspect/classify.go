package inspect

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/base/cmdline"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

var (
	sourceExtensions   = []string{".py", ".pyx", ".pxd", ".pxi", ".pl", ".pm", ".tcl", ".tm", ".exp", ".rb", ".sh", ".bash", ".lua", ".js"}
	libraryDirectories = []string{"/usr/lib/", "/usr/share/", "/usr/local/share/", "/lib/python", "/lib/perl", "/lib/ruby", "/lib/tcl", "/etc/python", "/etc/perl/"}
	// runtimeSuffixes and runtimePrefixes identify what interpreters and libc load by themselves.
	runtimeSuffixes = []string{".pyc", ".so", ".pth", "._pth", ".enc", ".gemspec", "/tclIndex", "/pyvenv.cfg", "/pybuilddir.txt", "/openssl.cnf"}
	runtimePrefixes = []string{"/usr/lib", "/usr/share/", "/usr/bin/", "/usr/local/lib", "/usr/local/share/", "/usr/local/bin/", "/lib/", "/lib64/",
		"/etc/ld.so.", "/etc/localtime", "/etc/nsswitch.conf", "/etc/gai.conf", "/etc/host.conf", "/etc/ssl/certs/", "/etc/passwd", "/etc/group",
		"/etc/services", "/etc/protocols", "/dev/urandom", "/var/lib/gems/"}
	// installationPrefixes may also hold the scripts and the data of users. Within them, runtimeParts identify those of the runtime.
	installationPrefixes = []string{"/usr/", "/lib/"}
	runtimeParts         = []string{"/lib/python", "/lib/perl", "/lib/ruby", "/lib/tcl", "/lib/jvm/", "/lib/ssl/", "/lib64/", "-linux-gnu/", "/locale/",
		"/locale-langpack/", "/zoneinfo/", "/terminfo/", "/ca-certificates/", "/node_modules/", "/share/perl", "/share/tcl", "/share/ruby", "/share/gems/", "/share/lua/",
		"/share/nodejs/", "/share/java/", "/etc/python", "/etc/perl/", "/__pycache__", ".so."}
	dataExtensions = []string{".json", ".yaml", ".yml", ".toml", ".ini", ".conf", ".csv", ".env", ".xml"}
	// moduleExtensions are those of the files that an interpreter looks for in several directories.
	moduleExtensions = []string{".pm", ".tm", ".rb", ".lua", ".js", ".pyx", ".pxd", ".pxi"}
)

var streamNames = [...]string{descriptor.Stdin: "stdin", descriptor.Stdout: "stdout", descriptor.Stderr: "stderr"}

func isSourcePath(filePath string) bool {
	return slices.Contains(sourceExtensions, path.Ext(filePath))
}

// IsLibraryPath reports whether a file was installed with an interpreter or as a package.
func IsLibraryPath(filePath string) bool {
	return slices.ContainsFunc(libraryDirectories, func(directory string) bool { return strings.Contains(filePath, directory) })
}

// isCodePath reports whether a file belongs to the program rather than to its data.
func isCodePath(filePath string) bool {
	return isSourcePath(filePath) || IsLibraryPath(filePath) || strings.Contains(filePath, ".so.") || strings.Contains(filePath, "/__pycache__") ||
		slices.ContainsFunc(runtimeSuffixes, func(suffix string) bool { return strings.HasSuffix(filePath, suffix) }) ||
		slices.ContainsFunc(runtimePrefixes, func(prefix string) bool { return strings.HasPrefix(filePath, prefix) })
}

// isRuntimePath is isCodePath for the files of an interpreter, its packages and libc. The name of any other does not show what it holds.
func isRuntimePath(filePath string) bool {
	hasPart := func(part string) bool { return strings.Contains(filePath, part) }
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(filePath, prefix) }
	switch extension := path.Ext(filePath); {
	case !isCodePath(filePath):
		return false
	case slices.ContainsFunc(runtimeParts, hasPart):
		return !slices.Contains(dataExtensions, extension) || path.Base(filePath) == "package.json"
	case extension == ".enc":
		return hasPart("/encoding/")
	default:
		return slices.ContainsFunc(runtimeSuffixes, func(suffix string) bool { return strings.HasSuffix(filePath, suffix) }) ||
			slices.ContainsFunc(runtimePrefixes, hasPrefix) && !slices.ContainsFunc(installationPrefixes, hasPrefix)
	}
}

// isInstalledData reports whether isCodePath accepts a file that is neither a part of the runtime, nor source code, nor a program.
func isInstalledData(filePath string) bool {
	return isCodePath(filePath) && !isRuntimePath(filePath) && !isSourcePath(filePath) && (path.Base(path.Dir(filePath)) != "bin" || path.Ext(filePath) != "")
}

// isSearchedPath reports whether the absence of a file is a usual step in the search for a module or for a setting of the runtime.
func isSearchedPath(filePath string) bool {
	isModule := slices.Contains(moduleExtensions, path.Ext(filePath)) && !strings.HasPrefix(filePath, "./")
	return isRuntimePath(filePath) || isModule || IsLibraryPath(filePath) && (isSourcePath(filePath) || path.Ext(filePath) == "")
}

// isRefused reports whether an access failed with EAGAIN because a lock was held or a limit was reached.
func (r *Record) isRefused() bool {
	call, wait := r.Access.Entry.Call, r.Access.Entry.GetWaitKind()
	mayBeRefused := wait == event.WaitFileLock || wait == event.WaitSemaphore || call == unix.SYS_CONNECT || call.IsFork()
	// Python tries a POSIX semaphore before each wait for it.
	return mayBeRefused && call != event.CallSemaphoreWait && r.Access.GetErrno() == unix.EAGAIN
}

// IsCodeLoading reports whether the record is a step of starting an interpreter or
// loading a module, which says nothing about what the script did.
func (r *Record) IsCodeLoading() bool {
	switch {
	case r.Access == nil:
		return false
	case r.Description.IsSocket():
		return r.isNameServiceSetup()
	case r.Access.Entry.Call.IsExec() || r.isRefused():
		return false
	case r.Access.Entry.Buffers.Find(event.RolePath) != nil && !r.Access.Entry.Call.IsOpen(), // such as unlinkat or rename
		r.Description == nil && r.Access.Entry.IsWritingOpen():
		return bytes.Contains(r.Access.Entry.Buffers.Find(event.RolePath), []byte("/__pycache__"))
	case r.Description == nil:
		filePath := string(r.Access.Entry.Buffers.Find(event.RolePath))
		return isSearchedPath(filePath) && (r.Access.GetErrno() != unix.EACCES || !isSourcePath(filePath))
	default:
		return r.Description.Kind == descriptor.KindDirectory ||
			r.Description.Stream == descriptor.NoStream && r.isCodeFile() && !r.isDataWrite()
	}
}

// isCodeFile is isCodePath of the description, which consecutive records mostly share.
func (r *Record) isCodeFile() bool {
	if r.reader.classified != r.Description {
		r.reader.classified, r.reader.isCodeFile = r.Description, isCodePath(r.Description.Path)
	}
	return r.reader.isCodeFile
}

// isNameServiceSetup reports whether libc is looking for the name service cache daemon.
func (r *Record) isNameServiceSetup() bool {
	if entry := r.Access.Entry; entry.Call == unix.SYS_SOCKET {
		return entry.Arguments[0] == unix.AF_UNIX && entry.Arguments[1] == unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC
	}
	return strings.HasSuffix(r.Description.Remote.Path, "/nscd/socket")
}

func (r *Record) isDataWrite() bool {
	return r.Description != nil && r.Description.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY && !strings.Contains(r.Description.Path, "/__pycache__/")
}

// GetErrno returns the error of an access. A non-blocking connect fails later, and reports
// its error in a getsockopt of SO_ERROR, which is an input.
func (r *Record) GetErrno() syscall.Errno {
	if r.Access != nil {
		return r.Access.GetErrno()
	}
	input := r.Event
	if input == nil || input.Kind != event.KindInput || input.Call != unix.SYS_GETSOCKOPT || input.Arguments[1] != unix.SOL_SOCKET || input.Arguments[2] != unix.SO_ERROR {
		return 0
	}
	if value := input.Buffers.Find(event.RoleStruct); len(value) == 4 {
		return syscall.Errno(binary.LittleEndian.Uint32(value))
	}
	return 0
}

// GetErrorName returns the errno of a record for which IsError is true, or "timeout".
func (r *Record) GetErrorName() string {
	if r.isFailedCheck() {
		return display.GetErrnoName(r.Event.GetErrno())
	}
	return cmp.Or(display.GetErrnoName(r.GetErrno()), "timeout")
}

// IsError reports whether the record is a gap, a timeout or a failed access. It leaves
// out the errors of normal operation: a non-blocking call that is not ready, and the
// searches of an interpreter's start-up.
func (r *Record) IsError() bool {
	if r.Access == nil {
		return r.Gap != nil || r.GetErrno() != 0
	}
	switch r.Access.GetErrno() {
	case 0, unix.EAGAIN:
		return r.isTimeout() || r.isRefused()
	case unix.EINPROGRESS, unix.ECHILD, event.ErrnoRestart:
		return false
	case unix.ENXIO: // a shell tests for a controlling terminal
		return string(r.Access.Entry.Buffers.Find(event.RolePath)) != "/dev/tty"
	case unix.EIO: // the end of a pseudo-terminal's output
		return r.GetTarget() != "/dev/ptmx"
	case unix.EINTR: // these calls end in no other way
		return r.Access.Entry.Call != unix.SYS_RT_SIGSUSPEND && r.Access.Entry.Call != unix.SYS_PAUSE
	case unix.EBADF:
		return r.Access.Entry.Call != unix.SYS_CLOSE
	default:
		// getaddrinfo probes routes by connecting to port 0.
		isRouteProbe := r.Description.IsDatagram() && r.Access.Entry.Call == unix.SYS_CONNECT && r.Access.GetPeer().IP.Port() == 0 && r.Access.GetPeer().Path == ""
		return !isRouteProbe && !r.IsCodeLoading()
	}
}

// isFailedCheck reports whether the record is a stat or an access call that failed, and is no search for code or for a program.
func (r *Record) isFailedCheck() bool {
	if r.Event == nil || r.Event.Kind != event.KindInput || !slices.Contains([]syscall.Errno{unix.ENOENT, unix.ENOTDIR, unix.EACCES, unix.ELOOP, unix.ESTALE, unix.EIO}, r.Event.GetErrno()) {
		return false
	}
	filePath := string(r.Event.Buffers.Find(event.RolePath))
	return filePath != "" && !isCodePath(filePath) && !getProbedPathPattern().MatchString(filePath)
}

// getProbedPathPattern matches what shells, the dynamic loader and libselinux check by themselves.
var getProbedPathPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`/(s?bin|shims|games)/(Modules/)?[^/]+$|/(glibc-hwcaps/[^/]+|lib(64)?/tls|haswell|avx512_1|x86_64)$|/selinux(/config)?$`)
})

// isInShell reports whether the process runs a shell after the record. wasInShell is the result for the previous record.
func (r *Record) isInShell(wasInShell bool) bool {
	if r.Access != nil && r.Access.Entry.Call.IsExec() && r.Access.GetErrno() == 0 {
		return cmdline.IsShell(string(r.Access.Entry.Buffers.Find(event.RolePath)))
	}
	return wasInShell || r.getMappedPath() != "" && cmdline.IsShell(r.getMappedPath())
}

// GetStreamName returns "stdout" or "stderr" if the record wrote to that stream of its script.
func (r *Record) GetStreamName() string {
	if r.Access == nil || r.Access.GetOutput() == descriptor.NoStream {
		return ""
	}
	return streamNames[r.Access.GetOutput()]
}

// GetTarget returns the raw peer address or path of what the record operated on.
func (r *Record) GetTarget() string {
	switch description := r.Description; {
	case description == nil || description.Kind == descriptor.KindEpoll:
		return ""
	case description.Stream != descriptor.NoStream:
		return streamNames[description.Stream]
	case description.IsSocket() && r.Access != nil:
		return r.Access.GetPeer().String()
	case description.IsSocket():
		return description.Remote.String()
	case description.Kind == descriptor.KindPipe && description.Path == "":
		return "pipe"
	default:
		return description.Path
	}
}
