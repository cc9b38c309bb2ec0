package traffic

import (
	"encoding/binary"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// removalCalls fail with ENOENT if their first path is absent. A rename also does if the directory of its second one is.
var removalCalls = []event.Call{unix.SYS_UNLINK, unix.SYS_UNLINKAT, unix.SYS_RMDIR, unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2}

// linkCalls fail with EEXIST if their second path exists, which scripts use as a lock.
var linkCalls = []event.Call{unix.SYS_LINK, unix.SYS_LINKAT, unix.SYS_SYMLINK, unix.SYS_SYMLINKAT, unix.SYS_RENAMEAT2}

// pathErrors are those that a change of a file or directory can cause.
var pathErrors = []unix.Errno{unix.ENOENT, unix.EEXIST, unix.EACCES, unix.EPERM, unix.ENOTDIR, unix.EISDIR, unix.ENOTEMPTY, unix.ELOOP, unix.ETXTBSY, unix.ENOEXEC, unix.ENODATA}

// FileUse is what a request to a file system shows besides the paths of its operations.
type FileUse struct {
	// Call is the system call of the request.
	Call event.Call
	// Device and Inode are those of the file whose content or locks the request used, or 0.
	Device, Inode uint64
	// LinkPath is the path that an open named, if it led through a symbolic link.
	LinkPath string
	// IsByName is true if the request looked its paths up, and did not use a descriptor of a file.
	IsByName bool
	// IsListing is true for a read of the entries of a directory.
	IsListing bool
	// MayCreate is true for an open with O_CREAT that found an empty file with one name.
	MayCreate bool
	// ChangesNames is true if each operation adds, replaces or removes a directory entry.
	ChangesNames bool
	// IsOrderOnly is true for a request that orders scripts and says nothing about a file's content, such as a chmod.
	IsOrderOnly bool
	// HasCloseEvent is true for a read of inotify events of which one is IN_CLOSE_WRITE.
	HasCloseEvent bool
	// ShowsChange is true for a read of inotify events, and for a check whose result differs from the last one of its process.
	ShowsChange bool
}

// fileState turns file accesses into requests. The key is the path, and content is not compared.
type fileState struct {
	connection *Connection
	request    protocol.Request
	use        FileUse
	// locks has LOCK_SH or LOCK_EX for each lock that this process alone can release.
	locks map[lockOwner]int
	// rangeLocks has the locks on parts of files.
	rangeLocks map[lockOwner][]rangeLock
	// statusChecks has those since the last access, each with the checkCount at its last call. checkedStates has the last results by path.
	statusChecks  map[statusCheck]checkCall
	checkCount    int
	checkedStates map[string]protocol.State
	sizes         map[descriptor.ID]int64 // of the open files, as last seen
	watchedPaths  map[watchID]string
	call          event.Call
}

// watchID identifies a watch of an inotify instance.
type watchID struct {
	watcher descriptor.ID
	number  int32
}

// statusCalls change what stat, access and getxattr report.
var statusCalls = []event.Call{
	unix.SYS_CHMOD, unix.SYS_FCHMOD, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_CHOWN, unix.SYS_LCHOWN, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT,
	unix.SYS_UTIME, unix.SYS_UTIMES, unix.SYS_FUTIMESAT, unix.SYS_UTIMENSAT,
	unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR,
}

func (f *fileState) addOperation(kind protocol.Kind, namespace, path string, state protocol.State) {
	if path == "" || strings.HasPrefix(path, "/proc/") || strings.HasPrefix(path, "/sys/") {
		return
	}
	operation := protocol.Operation{Kind: kind, Namespace: []byte(namespace), Key: []byte(path), Value: protocol.Value{State: state}}
	f.request.Operations = append(f.request.Operations, operation)
}

func (d *Decoder) addFileAccess(made *access.Access, table *descriptor.Table) {
	files, description := &d.files, made.Description
	if made.Exit == nil {
		return
	}
	// The script's own output is excluded: it would order every script that shares a log file.
	isFile := description != nil && description.Kind == descriptor.KindFile && description.Stream <= descriptor.Stdin
	files.use.IsByName = true
	switch call := made.Entry.Call; {
	case call == unix.SYS_FLOCK || call == unix.SYS_FCNTL:
		if description != nil && description.Path != "" {
			files.useInode(description)
			d.addLockOperation(made)
		}
	case call == unix.SYS_OPEN || call == unix.SYS_OPENAT || call == unix.SYS_CREAT:
		if isFile || made.GetErrno() != 0 {
			files.addOpenOperation(made, table)
		}
	case made.GetErrno() == unix.EEXIST && (call == unix.SYS_MKDIR || call == unix.SYS_MKDIRAT):
		files.addOperation(protocol.KindRead, "", listPaths(made.Entry, table)[0], protocol.StateExists)
	case made.GetErrno() == unix.EEXIST && slices.Contains(linkCalls, call):
		files.addOperation(protocol.KindRead, "", listPaths(made.Entry, table)[1], protocol.StateExists)
	case made.GetErrno() == unix.ENOENT && slices.Contains(removalCalls, call):
		files.addOperation(protocol.KindRead, "", listPaths(made.Entry, table)[0], protocol.StateAbsent)
	case made.GetErrno() != 0 || call == unix.SYS_CHDIR:
		files.addLookupOperations(made, table)
	case isFile && made.IsReceive():
		files.useInode(description)
		files.addOperation(protocol.KindRead, "", description.Path, protocol.StateUnknown)
	case isFile && (made.IsSend() || call == unix.SYS_SENDFILE || call == unix.SYS_FTRUNCATE || call == unix.SYS_FALLOCATE):
		files.useInode(description)
		files.addOperation(protocol.KindWrite, "", description.Path, protocol.StateExists)
	case slices.Contains(statusCalls, call) && len(made.Entry.Buffers.Find(event.RolePath)) > 0:
		files.addOperation(protocol.KindWrite, "", listPaths(made.Entry, table)[0], protocol.StateExists)
	case slices.Contains(statusCalls, call) && isFile:
		files.useInode(description)
		files.addOperation(protocol.KindWrite, "", description.Path, protocol.StateExists)
	case len(files.watchedPaths) > 0 && description != nil && description.Kind == descriptor.KindOther && made.IsReceive():
		files.addNotifications(description.ID, made.Exit.Buffers.Find(event.RolePayload))
	default:
		files.addNameOperations(made.Entry, table)
	}
	files.use.IsOrderOnly = files.use.IsOrderOnly || slices.Contains(statusCalls, made.Entry.Call)
	use := files.use
	d.emitFileRequest(made.Entry.Call, made.GetNumber(), made.Entry.Time, made.Exit.Time)
	if use.MayCreate && use.LinkPath != "" { // a stat, and an open that fails, know only the unresolved path
		files.use = FileUse{IsOrderOnly: true}
		files.addOperation(protocol.KindWrite, "", use.LinkPath, protocol.StateExists)
		d.emitFileRequest(made.Entry.Call, made.GetNumber(), made.Entry.Time, made.Exit.Time)
	}
}

// addLookupOperations takes a chdir or a failed call, whose result depends on the state of its paths.
func (f *fileState) addLookupOperations(made *access.Access, table *descriptor.Table) {
	call, errno := made.Entry.Call, made.GetErrno()
	if errno != 0 && !slices.Contains(pathErrors, errno) || call == unix.SYS_EXECVE && errno == unix.ENOENT || len(made.Entry.Buffers.Find(event.RolePath)) == 0 { // a search of PATH is no poll
		return
	}
	paths := listPaths(made.Entry, table)[:2]
	if call == unix.SYS_SYMLINK || call == unix.SYS_SYMLINKAT { // the first is the content
		paths = paths[1:]
	} else if !slices.Contains(linkCalls, call) && !slices.Contains(removalCalls, call) {
		paths = paths[:1]
	}
	f.use.IsOrderOnly, f.use.IsListing = true, errno == unix.ENOTEMPTY
	for _, path := range paths {
		f.addOperation(protocol.KindRead, "", path, protocol.StateUnknown)
	}
}

// addIndirectFileUse takes the calls that use a file other than that of their first descriptor: the source of sendfile or link, both ends of splice, and the path of a bind.
func (d *Decoder) addIndirectFileUse(made *access.Access, table *descriptor.Table) {
	files, call := &d.files, made.Entry.Call
	if (call == unix.SYS_LINK || call == unix.SYS_LINKAT) && made.Exit != nil && (made.GetErrno() == 0 || made.GetErrno() == unix.EEXIST) {
		files.use = FileUse{IsByName: true, IsOrderOnly: true}
		files.addOperation(protocol.KindRead, "", listPaths(made.Entry, table)[0], protocol.StateExists)
		d.emitFileRequest(call, made.GetNumber(), made.Entry.Time, made.Exit.Time)
	}
	if !call.IsKernelTransfer() && call != unix.SYS_BIND || made.Exit == nil || made.GetErrno() != 0 {
		return
	}
	if target := table.Get(made.Entry.GetTargetDescriptor()); call == unix.SYS_SPLICE && target != nil && target.Kind == descriptor.KindFile && target.Stream == descriptor.NoStream {
		files.useInode(target)
		files.addOperation(protocol.KindWrite, "", target.Path, protocol.StateExists)
	} else if source := table.Get(made.Entry.GetSourceDescriptor()); call != unix.SYS_BIND && source != nil && source.Kind == descriptor.KindFile {
		files.useInode(source)
		files.addOperation(protocol.KindRead, "", source.Path, protocol.StateUnknown)
	} else if bound := table.ResolveAddress(made.Entry.Buffers.Find(event.RolePeerAddress)).Path; strings.HasPrefix(bound, "/") {
		files.use = FileUse{IsByName: true, ChangesNames: true}
		files.addOperation(protocol.KindWrite, "", bound, protocol.StateExists)
	}
	files.use.IsOrderOnly = true
	d.emitFileRequest(call, made.GetNumber(), made.Entry.Time, made.Exit.Time)
}

// addNotifications reads each path that the events of an inotify instance name.
func (f *fileState) addNotifications(watcher descriptor.ID, events []byte) {
	var header unix.InotifyEvent
	for len(events) >= unix.SizeofInotifyEvent {
		_, _ = binary.Decode(events, binary.LittleEndian, &header) // it has enough bytes
		events = events[unix.SizeofInotifyEvent:]
		name := events[:min(int(header.Len), len(events))]
		events = events[len(name):]
		if watched, isKnown := f.watchedPaths[watchID{watcher, header.Wd}]; isKnown {
			f.request.IsBlocking, f.use.IsOrderOnly, f.use.ShowsChange = true, true, true
			f.use.HasCloseEvent = f.use.HasCloseEvent || header.Mask&unix.IN_CLOSE_WRITE != 0
			f.addOperation(protocol.KindRead, "", filepath.Join(watched, unix.ByteSliceToString(name)), protocol.StateUnknown)
		}
	}
}

func (f *fileState) useInode(description *descriptor.Description) {
	f.use = FileUse{Device: description.Device, Inode: description.Inode, IsOrderOnly: description.IsReceived} // it may be the output of its sender
}

// listPaths returns the absolute paths of a call, followed by two empty ones.
func listPaths(entry *event.Event, table *descriptor.Table) []string {
	spec := entry.GetSpec()
	var paths []string
	for role, content := range entry.Buffers.All() {
		if role != event.RolePath || len(paths) >= len(spec.Buffers) {
			continue
		}
		directory := unix.AT_FDCWD
		if argument := int(spec.Buffers[len(paths)].Argument); argument > 0 && event.ArgumentType(spec.Arguments[argument-1]) == event.ArgumentDescriptor {
			directory = int(entry.Arguments[argument-1])
		}
		paths = append(paths, table.ResolvePath(directory, string(content)))
	}
	return append(paths, "", "")
}

func (f *fileState) addOpenOperation(made *access.Access, table *descriptor.Table) {
	requested := listPaths(made.Entry, table)[0]
	if made.GetErrno() == 0 && requested != made.Description.Path {
		f.use.LinkPath = requested
	}
	encodedStatus := made.Exit.Buffers.Find(event.RoleFileStatus)
	if made.GetErrno() == 0 && len(encodedStatus) >= statusSizeOffset+8 {
		f.setSize(made.Description, int64(binary.LittleEndian.Uint64(encodedStatus[statusSizeOffset:])))
	}
	switch errno := made.GetErrno(); {
	case errno == unix.ENOENT:
		f.addOperation(protocol.KindRead, "", requested, protocol.StateAbsent)
	case errno == unix.EEXIST:
		f.addOperation(protocol.KindRead, "", requested, protocol.StateExists)
	case errno != 0:
		f.addLookupOperations(made, table)
	case made.Description.OpenFlags&(unix.O_CREAT|unix.O_TRUNC) != 0:
		var status unix.Stat_t
		_, _ = binary.Decode(encodedStatus, binary.LittleEndian, &status) // without a status, the file may be new
		f.use.Device, f.use.Inode = made.Description.Device, made.Description.Inode
		f.use.MayCreate = made.Description.OpenFlags&unix.O_CREAT != 0 && status.Size == 0 && status.Nlink <= 1
		f.addOperation(protocol.KindWrite, "", made.Description.Path, protocol.StateExists)
	default:
		f.addOperation(protocol.KindRead, "", made.Description.Path, protocol.StateExists)
	}
}

func (f *fileState) addNameOperations(entry *event.Event, table *descriptor.Table) {
	f.use.ChangesNames = entry.Call != unix.SYS_TRUNCATE
	switch entry.Call {
	case unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2:
		paths := listPaths(entry, table)
		if entry.Call == unix.SYS_RENAMEAT2 && entry.Arguments[4]&unix.RENAME_EXCHANGE != 0 {
			f.addOperation(protocol.KindWrite, "", paths[0], protocol.StateExists)
		} else {
			f.addOperation(protocol.KindDelete, "", paths[0], protocol.StateAbsent)
		}
		f.addOperation(protocol.KindWrite, "", paths[1], protocol.StateExists)
	case unix.SYS_LINK, unix.SYS_LINKAT, unix.SYS_SYMLINK, unix.SYS_SYMLINKAT:
		f.addOperation(protocol.KindWrite, "", listPaths(entry, table)[1], protocol.StateExists)
	case unix.SYS_UNLINK, unix.SYS_UNLINKAT, unix.SYS_RMDIR:
		f.addOperation(protocol.KindDelete, "", listPaths(entry, table)[0], protocol.StateAbsent)
	case unix.SYS_MKDIR, unix.SYS_MKDIRAT, unix.SYS_MKNOD, unix.SYS_MKNODAT, unix.SYS_TRUNCATE:
		f.addOperation(protocol.KindWrite, "", listPaths(entry, table)[0], protocol.StateExists)
	default:
	}
}

func (d *Decoder) emitFileRequest(call event.Call, accessNumber uint64, entryTime, exitTime int64) {
	files, request := &d.files, &d.files.request
	if len(request.Operations) == 0 {
		request.IsBlocking, files.use = false, FileUse{}
		return
	}
	if files.connection == nil {
		files.connection = &Connection{Channel: d.resolver.ResolveFileSystem(d.script)}
		request.Summarize = func(request *protocol.Request) protocol.Summary {
			return protocol.Summary{Sent: files.call.String() + " " + string(request.Operations[len(request.Operations)-1].Key)}
		}
	}
	sent := protocol.Tag{Access: accessNumber, Time: entryTime, Process: int32(d.processIndex), Thread: d.thread}
	replied := protocol.Tag{Access: accessNumber, Time: exitTime, Process: int32(d.processIndex), Thread: d.thread}
	request.Send, request.Reply = protocol.Message{End: 1, First: sent, Last: sent}, protocol.Message{End: 1, First: replied, Last: replied}
	request.Outcome, files.call = protocol.OutcomeAcknowledged, call
	d.emitRequest(files.connection, request)
	request.Operations, request.IsBlocking, files.use = request.Operations[:0], false, FileUse{}
}
