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
	"reprise/internal/model/kernelstate"
)

// pathErrors are those that a change of a file or directory can cause.
var pathErrors = []unix.Errno{unix.ENOENT, unix.EEXIST, unix.EACCES, unix.EPERM, unix.ENOTDIR, unix.EISDIR, unix.ENOTEMPTY, unix.ELOOP, unix.ETXTBSY, unix.ENOEXEC, unix.ENODATA,
	unix.EROFS, unix.ENOSPC, unix.EDQUOT, unix.EBUSY}

// FileUse is what a request to a file system shows besides the paths of its operations.
type FileUse struct {
	// Call is the system call of the request.
	Call event.Call
	// Errno is the error of an access that failed. Its operations are then reads of what the error shows.
	Errno unix.Errno
	// Device and Inode are those of the file whose content or locks the request used, or 0.
	Device, Inode uint64
	// StatusAge is the nanoseconds since the st_ctime that a check returned, or 0 if a write of the content set that.
	StatusAge int64
	// LinkPath is the path that an open named, if it led through a symbolic link.
	LinkPath string
	// IsByName is true if the request looked its paths up, and did not use a descriptor of a file.
	IsByName bool
	// IsCheck is true for an input, such as a stat.
	IsCheck bool
	// IsSuperseded is true for a check if a later one, before the same access, showed a change.
	IsSuperseded bool
	// IsListing is true for a read of the entries of a directory.
	IsListing bool
	// MayCreate is true for an open with O_CREAT that found an empty file with one name.
	MayCreate bool
	// ChangesNames is true if each operation adds, replaces or removes a directory entry.
	ChangesNames bool
	// IsKernel is true for a request to the tables and settings of the kernel, and IsRefused if it is a netlink change that failed.
	IsKernel, IsRefused bool
	// ChangesPackets is true for a request to the kernel that changes one of kernelstate.PacketTables.
	ChangesPackets bool
	// IsOrderOnly is true for a request that orders scripts and says nothing about a file's content, such as a chmod.
	IsOrderOnly bool
	// HasCloseEvent is true for a read of inotify events of which one is IN_CLOSE_WRITE.
	HasCloseEvent bool
	// ShowsChange is true for a read of inotify events, and for a check whose result differs from the last one of its process.
	ShowsChange bool
	// MayBeLock is true for a creation that found its name taken, and for the next that succeeds.
	MayBeLock bool
}

// fileState turns file accesses into requests. The key is the path, and content is not compared.
type fileState struct {
	localRequest
	use FileUse
	// kernelUse has the operations of the current call on files in /proc and /sys.
	kernelUse kernelUse
	// locks has LOCK_SH or LOCK_EX for each lock that this process alone can release.
	locks map[lockOwner]int
	// rangeLocks has the locks on parts of files.
	rangeLocks map[lockOwner][]rangeLock
	// statusChecks has those since the last access, each with the checkCount at its last call.
	statusChecks map[statusCheck]checkCall
	checkCount   int
	refusedName  string // of the last creation that failed with EEXIST, until one succeeds
	inputTime    int64  // of the last timed event before the current input
	// checkedStates has the last result for each path, in ascending order. Every resume point has it, so it is compact.
	checkedStates []uint64
	statuses      map[descriptor.ID]event.FileStatus // of the open files, as last seen
	watchedPaths  map[watchID]string
	linkedFiles   map[string]event.FileStatus // by path, the checked files that have several names
}

// watchID identifies a watch of an inotify instance.
type watchID struct {
	watcher descriptor.ID
	number  int32
}

func (f *fileState) addOperation(kind protocol.Kind, namespace, path string, state protocol.State) {
	if path == "" || kernelstate.IsKernelPath(path) {
		if path != "" && namespace == "" {
			f.kernelUse.addKernelPath(kind, path)
		}
		return
	}
	operation := protocol.Operation{Kind: kind, Namespace: []byte(namespace), Key: []byte(path), Value: protocol.Value{State: state}}
	f.request.Operations = append(f.request.Operations, operation)
}

// hasSharedStatus reports whether description is a file or a directory. The script's own
// output is excluded: it would order every script that shares a log file.
func hasSharedStatus(description *descriptor.Description) bool {
	return description != nil && description.Stream <= descriptor.Stdin &&
		(description.Kind == descriptor.KindFile || description.Kind == descriptor.KindDirectory)
}

func (d *Decoder) addFileAccess(exited *access.Access, table *descriptor.Table) {
	if exited.Exit == nil {
		return
	}
	if len(d.files.linkedFiles) > 0 && exited.GetErrno() == 0 {
		d.addLinkedChanges(exited, table)
	}
	files, description, effects := &d.files, exited.Description, exited.Entry.GetEffects()
	files.use.IsByName, files.kernelUse = true, kernelUse{TableUse: effects.Tables, network: table.GetNetworkNamespace()}
	switch effect := exited.Entry.GetFileEffect(); {
	case effect == event.FileLock:
		if description != nil && description.Path != "" {
			files.useInode(description)
			d.addLockOperation(exited)
		}
	case exited.GetErrno() != 0:
		files.kernelUse.TableUse = effects.Tables.ConvertToRead()
		files.addFailureOperations(exited, table)
	case effects.Descriptor == event.DescriptorOpen:
		files.addOpenOperation(exited, table)
	case effect == event.FileNone:
		files.addPathOperations(exited.Entry, table)
	case hasSharedStatus(description) && effect.IsChange():
		files.useInode(description)
		files.use.IsOrderOnly = files.use.IsOrderOnly || effect == event.FileChangeStatus
		files.addOperation(protocol.KindWrite, "", description.Path, protocol.StateExists)
	case hasSharedStatus(description):
		files.useInode(description)
		files.addOperation(protocol.KindRead, "", description.Path, protocol.StateUnknown)
	case len(files.watchedPaths) > 0 && description != nil && description.Kind == descriptor.KindOther && exited.IsReceive():
		files.addNotifications(description.ID, exited.Exit.Buffers.Find(event.RolePayload))
	}
	if operations := files.request.Operations; files.refusedName != "" && (files.use.MayCreate || files.use.ChangesNames) &&
		len(operations) > 0 && filepath.Base(string(operations[len(operations)-1].Key)) == files.refusedName {
		files.use.MayBeLock, files.refusedName = true, ""
	}
	files.use.Errno = exited.GetErrno()
	use := files.use
	d.emitFileRequest(getAccessSpan(exited))
	if use.MayCreate && use.LinkPath != "" { // a stat, and an open that fails, know only the unresolved path
		files.use = FileUse{IsOrderOnly: true}
		files.addOperation(protocol.KindWrite, "", use.LinkPath, protocol.StateExists)
		d.emitFileRequest(getAccessSpan(exited))
	}
}

// addFailureOperations takes a failed call, whose error may show the state of its paths.
func (f *fileState) addFailureOperations(failed *access.Access, table *descriptor.Table) {
	errno := failed.GetErrno()
	isPathSearch := failed.Entry.Call.IsExec() && errno == unix.ENOENT // it is no poll
	if !slices.Contains(pathErrors, errno) || isPathSearch || len(failed.Entry.Buffers.Find(event.RolePath)) == 0 {
		return
	}
	paths := table.ResolvePaths(failed.Entry)
	for index, effect := range failed.Entry.GetEffects().Paths {
		// Scripts use these failures as locks. A rename also fails with ENOENT if the directory of its target is absent.
		exists := errno == unix.EEXIST && (effect == event.FileOpen || effect == event.FileCreate || effect == event.FileReplace)
		isAbsent := errno == unix.ENOENT && (effect == event.FileOpen || effect == event.FileRemove)
		if exists || isAbsent {
			if f.addOperation(protocol.KindRead, "", paths[index], protocol.NewExistence(exists).State); exists {
				f.use.MayBeLock, f.refusedName = true, filepath.Base(paths[index])
			}
			return
		}
	}
	f.use.IsOrderOnly, f.use.IsListing = true, errno == unix.ENOTEMPTY
	for _, path := range paths {
		f.addOperation(protocol.KindRead, "", path, protocol.StateUnknown)
	}
}

// addIndirectFileUse takes the calls that use a file other than that of their first descriptor: the source of sendfile or link, both ends of splice, and the path of a bind.
func (d *Decoder) addIndirectFileUse(made *access.Access, table *descriptor.Table) {
	files, call := &d.files, made.Entry.Call
	if call.GetEffects().Paths[0] == event.FileLink && made.Exit != nil && (made.GetErrno() == 0 || made.GetErrno() == unix.EEXIST) {
		files.use = FileUse{IsByName: true, IsOrderOnly: true}
		kind := protocol.KindWrite // of the link count
		if made.GetErrno() != 0 {
			kind = protocol.KindRead
		}
		files.addOperation(kind, "", table.ResolvePaths(made.Entry)[0], protocol.StateExists)
		d.emitFileRequest(getAccessSpan(made))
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
	d.emitFileRequest(getAccessSpan(made))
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

// addOpenOperation takes an open that succeeded.
func (f *fileState) addOpenOperation(exited *access.Access, table *descriptor.Table) {
	opened := exited.Description
	if !hasSharedStatus(opened) {
		return
	}
	status, hasStatus := exited.Exit.GetFileStatus() // without a status, the file may be new
	if hasStatus {
		f.setStatus(opened, status)
	}
	if opened.Kind != descriptor.KindFile {
		return
	}
	if requested := table.ResolvePaths(exited.Entry)[0]; requested != opened.Path {
		f.use.LinkPath = requested
	}
	if opened.OpenFlags&(unix.O_CREAT|unix.O_TRUNC) == 0 {
		f.addOperation(protocol.KindRead, "", opened.Path, protocol.StateExists)
		return
	}
	f.use.Device, f.use.Inode = opened.Device, opened.Inode
	f.use.MayCreate = opened.OpenFlags&unix.O_CREAT != 0 && status.Size == 0 && status.LinkCount <= 1
	f.addOperation(protocol.KindWrite, "", opened.Path, protocol.StateExists)
}

// addPathOperations takes the Entry of a call other than an open that succeeded.
func (f *fileState) addPathOperations(entry *event.Event, table *descriptor.Table) {
	effects := entry.GetEffects()
	if effects.Paths[0] == event.FileNone {
		return
	}
	isExchange := entry.Call == unix.SYS_RENAMEAT2 && entry.Arguments[4]&unix.RENAME_EXCHANGE != 0
	for index, path := range table.ResolvePaths(entry) {
		effect := effects.Paths[index]
		switch {
		case effect == event.FileLookup:
			f.addOperation(protocol.KindRead, "", path, protocol.StateUnknown)
		case effect == event.FileRemove && !isExchange:
			f.addOperation(protocol.KindDelete, "", path, protocol.StateAbsent)
		case effect.IsChange():
			f.addOperation(protocol.KindWrite, "", path, protocol.StateExists)
		}
		f.use.ChangesNames = f.use.ChangesNames || effect.ChangesName()
	}
	f.use.IsOrderOnly = effects.Paths[0] == event.FileLookup || effects.Paths[0] == event.FileChangeStatus || effects.Tables.Written != 0
}

// emitFileRequest emits the operations of the current call, if it has any.
func (d *Decoder) emitFileRequest(span callSpan) {
	files := &d.files
	if len(files.request.Operations) > 0 {
		d.emitLocalRequest(&files.localRequest, FileChannelName, files.use, span)
	}
	if use := &files.kernelUse; use.Read|use.Written != 0 || use.setting != "" {
		d.emitKernelRequest(*use, span)
		*use = kernelUse{network: use.network}
	}
	files.request.IsBlocking, files.use = false, FileUse{}
}
