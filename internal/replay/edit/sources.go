// Package edit decides how a script whose source files were edited may differ from its
// recording, and answers the calls that the recording therefore lacks.
//
// The edited files are read from the local disk. What the script writes to its standard
// streams may change, and it may read clocks and its own identity more or less often.
// Everything else is still compared with the recording.
package edit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// Sources maps recorded paths to edited files. It is safe for concurrent use.
type Sources struct {
	mappings []*mapping
	files    sync.Map // local path to func() []byte
	// renamers is the set of the *scriptFiles that have renamed or linked a served file.
	renamers sync.Map
}

type mapping struct {
	argument      string
	recordedPaths []string
	localPath     string
	isUsed        atomic.Bool
}

// ParseSources parses RECORDED_PATH=LOCAL_PATH arguments. A relative RECORDED_PATH is
// resolved against each of workingDirectories.
func ParseSources(arguments, workingDirectories []string) (*Sources, error) {
	sources := &Sources{}
	for _, argument := range arguments {
		recordedPath, localPath, _ := strings.Cut(argument, "=")
		if recordedPath == "" || localPath == "" {
			return nil, fmt.Errorf("source %q is not RECORDED_PATH=LOCAL_PATH", argument)
		}
		if _, err := os.Stat(localPath); err != nil {
			return nil, fmt.Errorf("source %q: %w", argument, err)
		}
		added := &mapping{argument: argument, localPath: localPath}
		if filepath.IsAbs(recordedPath) {
			added.recordedPaths = []string{filepath.Clean(recordedPath)}
		} else {
			for _, directory := range workingDirectories {
				added.recordedPaths = append(added.recordedPaths, filepath.Join(directory, recordedPath))
			}
		}
		sources.mappings = append(sources.mappings, added)
	}
	return sources, nil
}

// HasDirectory reports whether any LOCAL_PATH is a directory.
func (s *Sources) HasDirectory() bool {
	for _, mapping := range s.mappings {
		if status, err := os.Stat(mapping.localPath); err == nil && status.IsDir() {
			return true
		}
	}
	return false
}

// ListUnused returns the arguments that no replayed process has read so far.
func (s *Sources) ListUnused() []string {
	var unused []string
	for _, mapping := range s.mappings {
		if !mapping.isUsed.Load() {
			unused = append(unused, mapping.argument)
		}
	}
	return unused
}

func cutDirectory(path, directory string) (rest string, isInside bool) {
	rest, isInside = strings.CutPrefix(path, directory)
	return rest, isInside && (rest == "" || rest[0] == '/')
}

// isRelated reports whether path is served, or is at, below or above a RECORDED_PATH.
func (p *Process) isRelated(path string) bool {
	for _, mapping := range p.sources.mappings {
		for _, recordedPath := range mapping.recordedPaths {
			_, isBelow := cutDirectory(path, recordedPath)
			if _, isAbove := cutDirectory(recordedPath, path); isBelow || isAbove {
				return true
			}
		}
	}
	_, source := p.findLocalPath(path)
	return source != nil
}

// findLocalPath returns the file that replaces a recorded path, and its mapping. That is nil if there is none.
func (p *Process) findLocalPath(path string) (string, *mapping) {
	p.takeLinks()
	for _, mapping := range p.sources.mappings {
		for _, recordedPath := range mapping.recordedPaths {
			rest, isInside := cutDirectory(path, recordedPath)
			if !isInside && len(p.links) > 0 && !p.uneditedPaths[path] {
				rest, isInside = p.cutLinkedDirectory(path, recordedPath)
			}
			if !isInside {
				continue
			}
			if p.sources.readFile(mapping.localPath+rest) != nil {
				return mapping.localPath + rest, mapping
			}
		}
	}
	return "", nil
}

// cutLinkedDirectory is cutDirectory through the known links, also that of a working directory below directory.
func (p *Process) cutLinkedDirectory(path, directory string) (rest string, isInside bool) {
	path = p.resolveLinks(path)
	if rest, isInside = cutDirectory(path, p.resolveLinks(directory)); isInside {
		return rest, true
	}
	for _, link := range p.linkedDirectories {
		if prefix, isBelow := cutDirectory(link, directory); isBelow {
			if rest, isInside = cutDirectory(path, p.resolveLinks(link)); isInside {
				return prefix + rest, true
			}
		}
	}
	return "", false
}

// RememberLink notes the target of a symbolic link that a recorded input has read, or that getcwd has resolved.
func (p *Process) RememberLink(input *event.Event, table *descriptor.Table) {
	if input.Call == unix.SYS_GETCWD && input.GetErrno() == 0 {
		resolved, _, _ := strings.Cut(string(input.Buffers.Find(event.RoleStruct)), "\x00")
		if named := table.ResolvePath(unix.AT_FDCWD, "."); filepath.IsAbs(resolved) && p.resolveLinks(named) != resolved {
			p.addLink(knownLink{named, resolved, true})
		}
	}
	if input.Call != unix.SYS_READLINK && input.Call != unix.SYS_READLINKAT || input.GetErrno() != 0 {
		return
	}
	path, linked := p.findTarget(input, table).path, string(input.Buffers.Find(event.RoleStruct))
	if !filepath.IsAbs(linked) {
		linked = filepath.Join(filepath.Dir(path), linked)
	}
	if !strings.HasPrefix(path, "/proc/") && !strings.HasPrefix(path, "/dev/") { // those change with the descriptors
		p.addLink(knownLink{path, linked, false})
	}
}

// resolveLinks follows the symbolic links that the process has read.
func (p *Process) resolveLinks(path string) string {
	return resolveLinks(path, func(prefix string) (string, bool) {
		linked, isLink := p.links[prefix]
		return linked, isLink
	})
}

// readFile reads each file once, so that all processes see the same content.
func (s *Sources) readFile(localPath string) []byte {
	read, _ := s.files.LoadOrStore(localPath, sync.OnceValue(func() []byte {
		content, err := os.ReadFile(localPath)
		if err != nil {
			return nil // a directory, or a file that only the recording has
		}
		return content
	}))
	return read.(func() []byte)() //nolint:forcetypeassert // the map holds nothing else
}
