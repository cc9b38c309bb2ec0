package edit

import (
	"context"
	"encoding/binary"
	"path/filepath"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// RecordedFiles holds the modules and directories that one process and its ancestors read by their absolute paths.
type RecordedFiles struct {
	readReference func(event.Reference) ([]byte, error)
	files         map[string]*recordedFile
	opened        map[uint64]*recordedFile // by descriptor
	entries       map[uint32]event.Event   // by thread
}

type recordedFile struct {
	path   string
	status unix.Stat_t
	// chunks are the buffers of its reads, in order.
	chunks event.Buffers
	// whole, unless it is nil, refers to all of the content.
	whole event.Reference
}

// NewRecordedFiles returns an empty set, to which the caller adds the events of those processes of log.
func NewRecordedFiles(ctx context.Context, log event.Log) *RecordedFiles {
	resolver := &event.Resolver{Log: log}
	return &RecordedFiles{
		readReference: func(reference event.Reference) ([]byte, error) { return resolver.ReadReference(ctx, reference) },
		files:         map[string]*recordedFile{}, opened: map[uint64]*recordedFile{}, entries: map[uint32]event.Event{},
	}
}

// AddEvent keeps no reference to e.
func (r *RecordedFiles) AddEvent(e *event.Event) {
	const descriptorArgument = 4
	call := e
	if e.Kind == event.KindExit {
		call = new(r.entries[e.Thread])
	}
	switch file := r.opened[call.Arguments[0]]; {
	case e.Kind == event.KindStart:
		clear(r.opened)
	case e.Kind == event.KindEntry && e.Call == unix.SYS_CLOSE:
		delete(r.opened, e.Arguments[0])
	case e.Kind == event.KindEntry && (e.Call.IsOpen() || file != nil):
		r.entries[e.Thread] = e.Clone()
	case e.Kind == event.KindEntry || e.Access != call.Access || e.GetErrno() != 0:
	case e.Call.IsOpen():
		r.addOpen(filepath.Clean(string(call.Buffers.Find(event.RolePath))), e)
	case e.Call == unix.SYS_MMAP && r.opened[e.Arguments[descriptorArgument]] != nil:
		r.opened[e.Arguments[descriptorArgument]].whole = e.Clone().Buffers.Find(event.RoleFileContent | event.RoleReference)
	case file != nil && (e.Call == unix.SYS_READ || e.Call == unix.SYS_GETDENTS64):
		file.chunks = append(file.chunks, e.Buffers...)
		r.addModuleSource(file, e)
	}
}

func (r *RecordedFiles) addOpen(path string, exit *event.Event) {
	file := &recordedFile{path: path}
	_, err := binary.Decode(exit.Buffers.Find(event.RoleFileStatus), binary.LittleEndian, &file.status)
	if err == nil && r.files[path] == nil && (file.isDirectory() || modulePath.MatchString(path)) {
		r.files[path], r.opened[uint64(exit.Result)] = file, file
	}
}

// addModuleSource lets Python find a module whose source it never opened.
func (r *RecordedFiles) addModuleSource(bytecode *recordedFile, read *event.Event) {
	if path, hash := read.FindModuleSource(bytecode.path); hash != nil {
		r.files[path] = &recordedFile{whole: hash[:]}
	}
}

func (f *recordedFile) isDirectory() bool {
	return f != nil && f.status.Mode&unix.S_IFMT == unix.S_IFDIR
}

func (r *RecordedFiles) isDirectory(path string) bool { return r.files[path].isDirectory() }

// findFile returns nil unless the recording has the whole file.
func (r *RecordedFiles) findFile(path string) *importedFile {
	recorded := r.files[path]
	if recorded == nil {
		return nil
	}
	file, chunks := &importedFile{isDirectory: recorded.isDirectory(), modified: recorded.status.Mtim}, recorded.chunks
	if recorded.whole != nil {
		chunks = event.Buffers(nil).Append(event.RolePayload|event.RoleReference, recorded.whole)
	}
	for role, content := range chunks.All() {
		if role.IsPayloadReference() {
			resolved, err := r.readReference(content)
			if err != nil {
				return nil
			}
			file.content = append(file.content, resolved...)
		} else if role == event.RolePayload || role == event.RoleStruct {
			file.content = append(file.content, content...)
		}
	}
	if !file.isDirectory && recorded.whole == nil && int64(len(file.content)) != recorded.status.Size {
		return nil
	}
	return file
}
