package edit

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// scriptFiles is the state of the served files that the processes of a script share.
type scriptFiles struct {
	bootID string
	// keepsAllNames marks a script whose renames are applied before those on which they may depend.
	keepsAllNames bool
	offsets       sync.Map // descriptor.ID to int64
	// These sets have the keys of the files whose whole content the script has replaced, and of those in which it has changed a part.
	writtenFiles, modifiedFiles sync.Map
	names                       fileNames
	openedOrigins               sync.Map // inode to the openedName of its last open that both sides made
	openedCount                 atomic.Int32
	links                       linkLog
}

// getOffset reports also whether any call on the open file description has been served.
func (f *scriptFiles) getOffset(id descriptor.ID) (offset int64, isServed bool) {
	stored, _ := f.offsets.Load(id)
	offset, isServed = stored.(int64)
	return offset, isServed
}

type inode struct{ device, number uint64 }

type openedName struct {
	path   string
	origin origin
}

// servedFile is the local file that replaces a recorded one. Its source is nil if there is none.
type servedFile struct {
	localPath string
	source    *mapping
	key       origin // in the sets of scriptFiles
	isNamed   bool   // the path is a RECORDED_PATH itself, and is always served
}

// findFile prefers the local file of the target's origin to that of its current path.
func (p *Process) findFile(target target) servedFile {
	localPath, source := p.findLocalPath(target.path)
	file := servedFile{localPath, source, origin{path: target.path}, source != nil && localPath == source.localPath}
	var opened openedName
	if description := target.description; description != nil && description.ID.Process != editedFileOwner {
		stored, _ := p.files.openedOrigins.Load(inode{description.Device, description.Inode})
		opened, _ = stored.(openedName)
	}
	if file.key = opened.origin; opened.path != target.path {
		file.key = p.files.names.findEntry(target.path, true).origin
	}
	if file.key.path != target.path {
		localPath, source = p.findLocalPath(file.key.path)
	}
	if source != nil {
		if file.key.path = localPath; !file.isNamed {
			file.localPath, file.source = localPath, source
		}
	}
	return file
}

func hasKey(set *sync.Map, file servedFile) bool {
	_, isFound := set.Load(file.key)
	return isFound && !file.isNamed
}

// findServedSource returns the edited content of target, or nil. A file below a served directory is data once the script has replaced its content.
func (p *Process) findServedSource(target target) ([]byte, *mapping) {
	file := p.findFile(target)
	if file.source == nil {
		return nil, nil
	}
	if hasKey(&p.files.writtenFiles, file) {
		if target.description == nil {
			return nil, nil
		}
		if _, isServed := p.files.getOffset(target.description.ID); !isServed { // as for a script that rewrites itself
			return nil, nil
		}
	}
	return p.sources.readFile(file.localPath), file.source
}

func (p *Process) isServed(target target) bool {
	content, _ := p.findServedSource(target)
	return content != nil
}

// MayChangeServedFile reports whether ApplyFileCall needs the Exit of call.
func MayChangeServedFile(call event.Call) bool {
	effects := call.GetEffects()
	return call.IsOpen() || effects.File == event.FileWrite || effects.Paths[0] == event.FileWrite || effects.Paths[0] == event.FileRemove || effects.Paths[1].ChangesName()
}

// ApplyFileCall notes how an access that both sides make changes the served files and their names.
// It returns an error if the access opens a file whose edited content is unknown.
func (p *Process) ApplyFileCall(entry, exit *event.Event, table *descriptor.Table) error {
	addKey := func(set *sync.Map) {
		if file := p.findFile(p.findTarget(entry, table)); !file.isNamed { // also if it is not served, since it may be moved below a served directory
			set.Store(file.key, true)
		}
	}
	effects, paths := entry.Call.GetEffects(), table.ResolvePaths(entry)
	if p.callTime = entry.Time; entry.Call.IsOpen() {
		p.callTime = exit.Time
	}
	for index, effect := range effects.Paths {
		if exit.Result >= 0 && (effect == event.FileRemove || effect == event.FileReplace) {
			p.addLink(knownLink{path: paths[index]})
		}
	}
	switch status, hasStatus := exit.GetFileStatus(); {
	case p.takeAppliedAccess(entry.Access), exit.Result < 0:
	case entry.Call.IsRename():
		p.renameFile(paths[0], paths[1], entry.Call == unix.SYS_RENAMEAT2 && entry.Arguments[4]&unix.RENAME_EXCHANGE != 0)
	case effects.Paths[0] == event.FileLink:
		linked := p.files.names.findEntry(paths[0], entry.Arguments[4]&unix.AT_SYMLINK_FOLLOW != 0) // link has no such argument, so it is 0
		linked.isLink = true
		p.addName(paths[1], map[string]nameEntry{"": linked}, false)
	case effects.Paths[1] == event.FileCreate:
		linked := string(entry.Buffers.Find(event.RolePath))
		if !filepath.IsAbs(linked) {
			linked = filepath.Join(filepath.Dir(paths[1]), linked)
		}
		p.addName(paths[1], map[string]nameEntry{"": {origin: origin{path: filepath.Clean(linked)}, isSymbolic: true}}, false)
	case effects.Paths[0] == event.FileRemove:
		p.removeName(paths[0])
	case (entry.Call == unix.SYS_TRUNCATE || entry.Call == unix.SYS_FTRUNCATE) && entry.Arguments[1] == 0:
		addKey(&p.files.writtenFiles)
	case effects.File == event.FileWrite || effects.Paths[0] == event.FileWrite:
		addKey(&p.files.modifiedFiles)
	case entry.Call.IsOpen():
		// The kernel's path is right also after a rename of the working directory.
		resolvedPath := cmp.Or(string(exit.Buffers.Find(event.RoleFilePath)), paths[0])
		path := resolvedPath
		if p.files.names.findEntry(path, true).origin == (origin{path: path}) && p.files.names.findEntry(paths[0], true).origin != (origin{path: paths[0]}) {
			path = paths[0]
		}
		var err error
		if !entry.IsWritingOpen() {
			err = p.checkOpenedFile(paths[0], status)
			if err == nil && hasStatus && !p.isServed(target{path: paths[0]}) {
				err = p.checkRenamesOfOthers(resolvedPath, func(content []byte) bool { return int64(len(content)) == status.Size })
			} else if err == nil && hasStatus {
				err = p.checkReplacementByOthers(resolvedPath, status)
			}
		} else if hasStatus && status.Size == 0 {
			addKey(&p.files.writtenFiles)
		}
		p.files.openedOrigins.Store(inode{status.Device, status.Inode}, openedName{resolvedPath, p.files.names.findEntry(path, true).origin})
		return err
	}
	return nil
}

func (p *Process) renameFile(oldPath, newPath string, isExchange bool) {
	moved, replaced := p.removeName(oldPath), p.removeName(newPath)
	if p.addName(newPath, moved, true); isExchange {
		p.addName(oldPath, replaced, true)
	}
}

// removeName returns the entries at and below path, by the rest of their paths. A later file at path is another one.
func (p *Process) removeName(path string) map[string]nameEntry {
	entry, isWritten := p.files.names.findEntry(path, false), hasKey(&p.files.writtenFiles, p.findFile(target{path: path}))
	tree := p.files.names.removeTree(path)
	tree[""] = entry
	if p.isRelated(path) || p.isRelated(p.files.names.findEntry(path, false).path) {
		if p.files.names.createOrigin(path); isWritten {
			p.files.writtenFiles.Store(p.findFile(target{path: path}).key, true)
		}
	}
	return tree
}

// addName takes a result of removeName.
func (p *Process) addName(path string, tree map[string]nameEntry, isRename bool) {
	entry := tree[""]
	isRelated := p.isRelated(entry.path) || entry.isSymbolic && p.isRelated(p.files.names.findEntry(entry.path, true).path)
	isRelated = isRelated || p.findRenamedFile(entry.path).source != nil && entry.generation == 0 && !hasKey(&p.files.writtenFiles, servedFile{key: entry.origin})
	isWrittenHere := hasKey(&p.files.writtenFiles, servedFile{key: entry.origin})
	if !isRelated && !p.isRelated(path) && len(tree) == 1 && (!p.files.keepsAllNames || isWrittenHere) {
		if _, isWritten := p.files.writtenFiles.Load(entry.origin); isWritten {
			p.files.writtenFiles.Store(origin{path: path}, true)
		}
		return
	}
	entry.isSwitched = (entry.isLink || entry.isSymbolic) && p.files.names.findEntry(path, false).generation > 0
	entry.time = p.callTime
	tree[""] = entry
	p.sources.renamers.Store(p.files, true)
	p.files.names.setEntry(path, entry) // first, since it can replace a symbolic link
	for rest, below := range tree {
		p.files.names.setEntry(path+rest, below)
	}
	if file := p.findFile(target{path: path}); isRename && file.source != nil && file.key.path != file.localPath &&
		(!isRelated || hasKey(&p.files.modifiedFiles, file)) { // the script has replaced a served file with data
		p.files.writtenFiles.Store(file.key, true)
	}
}

// checkOpenedFile returns an error if no single local file has the content that the script reads from path.
func (p *Process) checkOpenedFile(path string, status event.FileStatus) error {
	const advice = "name the edited files instead of their directory"
	if !p.isServed(target{path: path}) {
		return nil
	}
	file := p.findFile(target{path: path})
	if otherPath, source := p.findLocalPath(path); source != nil && otherPath != file.localPath && !p.files.names.passesSwitchedLink(path) && !passesLink(source.localPath, otherPath) &&
		!bytes.Equal(p.sources.readFile(otherPath), p.sources.readFile(file.localPath)) {
		// The local directory may be a copy from before or after the run.
		switch isLink := p.files.names.findEntry(path, true).isLink; {
		case !isLink && hasRecordedStatus(file.localPath, status):
		case !isLink && hasRecordedStatus(otherPath, status):
			p.files.names.createOrigin(path)
			return nil
		default:
			return fmt.Errorf("--source cannot replace %q, which the script reads after a rename or link, since %q and %q differ; %s", path, file.localPath, otherPath, advice)
		}
	}
	if hasKey(&p.files.modifiedFiles, file) && !hasRecordedStatus(file.localPath, status) {
		return fmt.Errorf("--source cannot replace %q, which the script reads after it has changed a part; %s", path, advice)
	}
	return nil
}

// CheckRead returns an error if a read that both sides make shows the recorded content of a file that was edited under an earlier name.
func (p *Process) CheckRead(entry, exit *event.Event, table *descriptor.Table) error {
	p.callTime = exit.Time
	return p.checkRenamesOfOthers(p.findTarget(entry, table).path, func(content []byte) bool { return bytes.Contains(content, exit.Buffers.Find(event.RolePayload)) })
}

// passesLink reports whether the part of the local path below directory has a symbolic link.
func passesLink(directory, path string) bool {
	resolvedDirectory, _ := filepath.EvalSymlinks(directory)
	resolvedPath, _ := filepath.EvalSymlinks(path)
	return resolvedPath != filepath.Join(resolvedDirectory, path[len(directory):])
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
