package edit

import (
	"bytes"
	"fmt"
	"slices"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// ChangesName reports whether call is a rename or a link.
func ChangesName(call event.Call) bool { return call.GetEffects().Paths[1].ChangesName() }

// KeepAllNames makes the script keep the renames of files that no served directory is yet known to have held.
func (p *Process) KeepAllNames() { p.files.keepsAllNames = true }

// ApplyNameChange is ApplyFileCall at the Entry of a call for which ChangesName holds. The gates of other scripts wait only for the Entry.
func (p *Process) ApplyNameChange(entry, exit *event.Event, table *descriptor.Table) {
	_ = p.ApplyFileCall(entry, exit, table) // only an open can fail
	p.appliedAccesses = append(p.appliedAccesses, entry.Access)
}

// takeAppliedAccess reports once whether ApplyNameChange has taken access.
func (p *Process) takeAppliedAccess(access uint64) bool {
	count := len(p.appliedAccesses)
	p.appliedAccesses = slices.DeleteFunc(p.appliedAccesses, func(other uint64) bool { return other == access })
	return len(p.appliedAccesses) < count
}

// findRenamedFile returns the file of a served directory to which other scripts of the host have given path, in one or several steps.
// Its source is nil if there is none, or if one of them has changed its content.
func (p *Process) findRenamedFile(path string) servedFile {
	for paths, isVisited := []string{path}, map[string]bool{path: true}; len(paths) > 0 && path != ""; paths = paths[1:] {
		for key := range p.sources.renamers.Range {
			files, _ := key.(*scriptFiles)
			if files.bootID != p.files.bootID || files == p.files && paths[0] == path {
				continue
			}
			earlier := files.names.findEntry(paths[0], true)
			if isVisited[earlier.path] || earlier.time > p.callTime {
				continue
			}
			renamer := &Process{sources: p.sources, files: files}
			renamed := renamer.findFile(target{path: paths[0]})
			switch localPath, source := renamer.findLocalPath(earlier.path); {
			case hasKey(&files.writtenFiles, renamed) || hasKey(&files.modifiedFiles, renamed):
			case source == nil:
				paths, isVisited[earlier.path] = append(paths, earlier.path), true
			case localPath != source.localPath:
				return servedFile{localPath: localPath, source: source}
			}
		}
	}
	return servedFile{}
}

// checkRenamesOfOthers returns an error if other scripts have renamed a file of a served directory to the unserved path, or to
// the name that it had before this script renamed it, and isUnedited rejects the local content.
func (p *Process) checkRenamesOfOthers(path string, isUnedited func(content []byte) bool) error {
	if !p.hasRenamers() {
		return nil
	}
	own := p.findFile(target{path: path})
	if own.source != nil || own.key.generation > 0 || hasKey(&p.files.writtenFiles, own) || hasKey(&p.files.modifiedFiles, own) {
		return nil
	}
	if renamed := p.findRenamedFile(own.key.path); renamed.source != nil && !isUnedited(p.sources.readFile(renamed.localPath)) {
		return fmt.Errorf("--source cannot replace %q, which another script has renamed or linked; add --source %s=%s", path, path, renamed.localPath)
	}
	return nil
}

// checkReplacementByOthers returns an error if other scripts have renamed a file of a served directory to the served path, and the two local files differ.
// The local directory may be a copy from before or after the run, so only a local file with the recorded status is known to be the one that was opened.
func (p *Process) checkReplacementByOthers(path string, status event.FileStatus) error {
	own, earlier := p.findFile(target{path: path}), p.files.names.findEntry(path, true).origin
	if _, source := p.findLocalPath(earlier.path); own.source == nil || own.isNamed || earlier.generation > 0 || earlier.path != path && source != nil {
		return nil
	}
	renamed := p.findRenamedFile(earlier.path)
	if renamed.source == nil || bytes.Equal(p.sources.readFile(own.localPath), p.sources.readFile(renamed.localPath)) || hasRecordedStatus(own.localPath, status) {
		return nil
	}
	return fmt.Errorf("--source cannot replace %q, which another script has renamed or linked, since %q and %q differ; name the edited files instead of their directory",
		path, renamed.localPath, own.localPath)
}

func (p *Process) hasRenamers() bool {
	for range p.sources.renamers.Range {
		return true
	}
	return false
}
