package edit

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// scriptFiles is the state of the served files that the processes of a script share.
type scriptFiles struct {
	offsets sync.Map // descriptor.ID to int64
	// These sets have the local paths of the files whose whole content the script has replaced, and of those in which it has changed a part.
	writtenPaths, modifiedPaths sync.Map
	movedPaths                  sync.Map // the set of recorded paths to which it has renamed a served file
	openedCount                 atomic.Int32
}

// getOffset reports also whether any call on the open file description has been served.
func (f *scriptFiles) getOffset(id descriptor.ID) (offset int64, isServed bool) {
	stored, _ := f.offsets.Load(id)
	offset, isServed = stored.(int64)
	return offset, isServed
}

// findServedSource is findSource, except that a file below a served directory is data once the script has replaced its content.
func (p *Process) findServedSource(target target) ([]byte, *mapping) {
	localPath, source := p.findLocalPath(target.path)
	if source == nil {
		return nil, nil
	}
	if _, isWritten := p.files.writtenPaths.Load(localPath); isWritten {
		if target.description == nil {
			return nil, nil
		}
		if _, isServed := p.files.getOffset(target.description.ID); !isServed { // as for a script that replaces itself
			return nil, nil
		}
	}
	return p.sources.readFile(localPath), source
}

func (p *Process) isServed(target target) bool {
	content, _ := p.findServedSource(target)
	return content != nil
}

// MayChangeServedFile reports whether ApplyFileCall needs the Exit of call.
func MayChangeServedFile(call event.Call) bool {
	effects := call.GetEffects()
	return call.IsOpen() || effects.File == event.FileWrite || effects.Paths[0] == event.FileWrite || effects.Paths[1] == event.FileReplace
}

// ApplyFileCall notes how an access that both sides make changes the files below a served directory.
// It returns an error if the access opens a file whose content is partly that of the local file and partly recorded.
func (p *Process) ApplyFileCall(entry, exit *event.Event, table *descriptor.Table) error {
	addPath := func(set *sync.Map, path string) {
		if localPath, source := p.findLocalPath(path); source != nil && localPath != source.localPath {
			set.Store(localPath, true)
		}
	}
	effects, paths := entry.Call.GetEffects(), table.ResolvePaths(entry)
	switch status, hasStatus := exit.GetFileStatus(); {
	case exit.Result < 0:
	case effects.Paths[1] == event.FileReplace:
		if _, isMoved := p.files.movedPaths.LoadAndDelete(paths[0]); isMoved || p.isServed(target{path: paths[0]}) {
			p.files.movedPaths.Store(paths[1], true)
			localPath, _ := p.findLocalPath(paths[1])
			p.files.writtenPaths.Delete(localPath)
		} else {
			addPath(&p.files.writtenPaths, paths[1])
		}
	case (entry.Call == unix.SYS_TRUNCATE || entry.Call == unix.SYS_FTRUNCATE) && entry.Arguments[1] == 0,
		entry.IsWritingOpen() && hasStatus && status.Size == 0:
		addPath(&p.files.writtenPaths, p.findTarget(entry, table).path)
	case effects.File == event.FileWrite || effects.Paths[0] == event.FileWrite:
		addPath(&p.files.modifiedPaths, p.findTarget(entry, table).path)
	case entry.Call.IsOpen() && !entry.IsWritingOpen() && p.isServed(target{path: paths[0]}):
		localPath, _ := p.findLocalPath(paths[0])
		if _, isModified := p.files.modifiedPaths.Load(localPath); isModified && !hasRecordedStatus(localPath, status) {
			return fmt.Errorf("--source cannot replace %q, which the script reads after it has changed a part; name the edited files instead of their directory", paths[0])
		}
	}
	return nil
}

// hasRecordedStatus reports whether the local file at path has the size and modification time of recorded.
func hasRecordedStatus(path string, recorded event.FileStatus) bool {
	status, err := os.Stat(path)
	return err == nil && status.Mode().IsRegular() && status.Size() == recorded.Size && status.ModTime().UnixNano() == recorded.ModificationTime
}

// isFailedStatusCall reports whether call is a recorded one that found no file. A served file is absent then too.
func isFailedStatusCall(call *event.Event) bool {
	return call.Kind == event.KindInput && IsStatusCall(call) && call.GetErrno() != 0
}
