package edit

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// scriptFiles is the state of the served files that the processes of a script share.
type scriptFiles struct {
	offsets      sync.Map // descriptor.ID to int64
	writtenPaths sync.Map // a set of local paths
	openedCount  atomic.Int32
}

// getOffset reports also whether any call on the open file description has been served.
func (f *scriptFiles) getOffset(id descriptor.ID) (offset int64, isServed bool) {
	stored, _ := f.offsets.Load(id)
	offset, isServed = stored.(int64)
	return offset, isServed
}

// findServedSource is findSource, except that a file below a served directory is data once the script has written it.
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

// rememberWrites notes the files below a served directory whose content call changes.
func (p *Process) rememberWrites(call *event.Event, table *descriptor.Table) {
	addPath := func(path string) {
		if localPath, source := p.findLocalPath(path); source != nil && localPath != source.localPath {
			p.files.writtenPaths.Store(localPath, true)
		}
	}
	effects := call.Call.GetEffects()
	for index, path := range table.ResolvePaths(call) {
		if effect := effects.Paths[index]; effect == event.FileWrite || effect == event.FileReplace ||
			effect == event.FileOpen && call.GetOpenFlags()&unix.O_TRUNC != 0 {
			addPath(path)
		}
	}
	if effects.File == event.FileWrite {
		addPath(p.findTarget(call, table).path)
	}
}

// isFailedStatusCall reports whether call is a recorded one that found no file. A served file is absent then too.
func isFailedStatusCall(call *event.Event) bool {
	return call.Kind == event.KindInput && IsStatusCall(call) && call.GetErrno() != 0
}
