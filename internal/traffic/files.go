package traffic

import (
	"encoding/binary"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/access"
	"reprise/internal/descriptor"
	"reprise/internal/event"
	"reprise/internal/protocol"
)

// LockNamespace is the Namespace of operations on file locks.
const LockNamespace = "lock"

// fileState turns file accesses into requests. The key is the path, and content is not compared.
type fileState struct {
	connection *Connection
	request    protocol.Request
	// exclusiveLocks are the descriptions through which the process holds an exclusive lock.
	exclusiveLocks map[descriptor.ID]bool
	statusChecks   []statusCheck
	call           event.Call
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
	switch call := made.Entry.Call; {
	case call == unix.SYS_FLOCK || call == unix.SYS_FCNTL:
		if description != nil && description.Path != "" {
			_, isShared := d.findLastHolder(description.ID)
			files.addLockOperation(made, isShared || int(description.ID.Process) != d.processIndex)
		}
	case call == unix.SYS_OPEN || call == unix.SYS_OPENAT || call == unix.SYS_CREAT:
		if isFile || made.GetErrno() != 0 {
			files.addOpenOperation(made, table)
		}
	case made.GetErrno() == unix.EEXIST && (call == unix.SYS_MKDIR || call == unix.SYS_MKDIRAT):
		files.addOperation(protocol.KindRead, "", listPaths(made.Entry, table)[0], protocol.StateExists)
	case made.GetErrno() != 0:
	case isFile && made.IsReceive():
		files.addOperation(protocol.KindRead, "", description.Path, protocol.StateUnknown)
	case isFile && (made.IsSend() || call == unix.SYS_SENDFILE || call == unix.SYS_FTRUNCATE || call == unix.SYS_FALLOCATE):
		files.addOperation(protocol.KindWrite, "", description.Path, protocol.StateExists)
	default:
		files.addNameOperations(made.Entry, table)
	}
	d.emitFileRequest(made.Entry.Call, made.GetNumber(), made.Entry.Time, made.Exit.Time)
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
	switch errno := made.GetErrno(); {
	case errno == unix.ENOENT:
		f.addOperation(protocol.KindRead, "", listPaths(made.Entry, table)[0], protocol.StateAbsent)
	case errno == unix.EEXIST:
		f.addOperation(protocol.KindRead, "", listPaths(made.Entry, table)[0], protocol.StateExists)
	case errno != 0:
	case made.Description.OpenFlags&(unix.O_CREAT|unix.O_TRUNC) != 0:
		f.addOperation(protocol.KindWrite, "", made.Description.Path, protocol.StateExists)
	default:
		f.addOperation(protocol.KindRead, "", made.Description.Path, protocol.StateExists)
	}
}

func (f *fileState) addNameOperations(entry *event.Event, table *descriptor.Table) {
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
	case unix.SYS_MKDIR, unix.SYS_MKDIRAT, unix.SYS_TRUNCATE:
		f.addOperation(protocol.KindWrite, "", listPaths(entry, table)[0], protocol.StateExists)
	default:
	}
}

// addLockOperation handles flock, and record locks of the whole file. A lock on a shared
// description outlives this process's descriptors, as in the shell idiom `exec 9>FILE; flock 9`.
func (f *fileState) addLockOperation(made *access.Access, isShared bool) {
	operation := int(made.Entry.Arguments[1]) &^ unix.LOCK_NB
	if made.Entry.Call == unix.SYS_FCNTL {
		const lengthOffset = 16 // in struct flock
		lock := made.Entry.Buffers.Find(event.RoleStruct)
		if len(lock) < lengthOffset+8 || binary.LittleEndian.Uint64(lock[lengthOffset:]) != 0 {
			return
		}
		isShared = false // a record lock belongs to the process
		operation = [...]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX, unix.F_UNLCK: unix.LOCK_UN}[min(lock[0], unix.F_UNLCK)]
	}
	id, path := made.Description.ID, made.Description.Path
	switch errno := made.GetErrno(); {
	case errno == unix.EAGAIN:
		f.addOperation(protocol.KindRead, LockNamespace, path, protocol.StateUnknown)
	case errno != 0 || operation == unix.LOCK_EX && f.exclusiveLocks[id]:
	case operation == unix.LOCK_EX:
		if f.exclusiveLocks == nil {
			f.exclusiveLocks = map[descriptor.ID]bool{}
		}
		f.exclusiveLocks[id], f.request.IsBlocking = !isShared, true
		f.addOperation(protocol.KindLock, LockNamespace, path, protocol.StateExists)
	case f.exclusiveLocks[id] || isShared && operation == unix.LOCK_UN:
		delete(f.exclusiveLocks, id)
		f.addOperation(protocol.KindUnlock, LockNamespace, path, protocol.StateAbsent)
	default: // a shared lock, which excludes only exclusive ones
		f.request.IsBlocking = true
		f.addOperation(protocol.KindRead, LockNamespace, path, protocol.StateAbsent)
	}
}

// findLastHolder returns the process that releases the lock of a description, if processes share that lock.
func (d *Decoder) findLastHolder(id descriptor.ID) (holder int, isShared bool) {
	if d.family != nil {
		if holder, isShared = d.family.lastHolders[id]; isShared {
			return holder, true
		}
	}
	return noHolder, false
}

// releaseLock unlocks a description that is being closed. The access may be the exit of
// the process, so the release is timed at its Entry, or after the previous request.
func (d *Decoder) releaseLock(description *descriptor.Description, lastEntry *event.Event) {
	holder, _ := d.findLastHolder(description.ID)
	if files := &d.files; files.exclusiveLocks[description.ID] || holder == d.processIndex {
		delete(files.exclusiveLocks, description.ID)
		files.addOperation(protocol.KindUnlock, LockNamespace, description.Path, protocol.StateAbsent)
		releaseTime := max(lastEntry.Time, files.request.Reply.Last.Time+1)
		d.emitFileRequest(lastEntry.Call, lastEntry.Access, releaseTime, releaseTime)
	}
}

func (d *Decoder) emitFileRequest(call event.Call, accessNumber uint64, entryTime, exitTime int64) {
	files, request := &d.files, &d.files.request
	if len(request.Operations) == 0 {
		request.IsBlocking = false
		return
	}
	if files.connection == nil {
		files.connection = &Connection{Channel: d.resolver.ResolveFileSystem(d.script)}
		request.Summarize = func(request *protocol.Request) string {
			return files.call.String() + " " + string(request.Operations[len(request.Operations)-1].Key)
		}
	}
	sent := protocol.Tag{Access: accessNumber, Time: entryTime, Process: int32(d.processIndex)}
	replied := protocol.Tag{Access: accessNumber, Time: exitTime, Process: int32(d.processIndex)}
	request.Send, request.Reply = protocol.Message{End: 1, First: sent, Last: sent}, protocol.Message{End: 1, First: replied, Last: replied}
	request.Outcome, files.call = protocol.OutcomeAcknowledged, call
	d.emitRequest(files.connection, request)
	request.Operations, request.IsBlocking = request.Operations[:0], false
}
