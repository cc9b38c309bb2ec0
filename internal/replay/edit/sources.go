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
)

// Sources maps recorded paths to edited files. It is safe for concurrent use.
type Sources struct {
	mappings []*mapping
	files    sync.Map // local path to func() []byte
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

// ListUnused returns the arguments that no replayed process has used so far.
func (s *Sources) ListUnused() []string {
	var unused []string
	for _, mapping := range s.mappings {
		if !mapping.isUsed.Load() {
			unused = append(unused, mapping.argument)
		}
	}
	return unused
}

// findContent returns the edited content of a recorded path, or nil if it is not edited.
func (s *Sources) findContent(path string) []byte {
	for _, mapping := range s.mappings {
		for _, recordedPath := range mapping.recordedPaths {
			rest, hasPrefix := strings.CutPrefix(path, recordedPath)
			if !hasPrefix || rest != "" && rest[0] != '/' {
				continue
			}
			if content := s.readFile(mapping.localPath + rest); content != nil {
				mapping.isUsed.Store(true)
				return content
			}
		}
	}
	return nil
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

const bytecodeDirectory = "__pycache__"

// isStaleBytecode reports whether path is Python's cache of an edited module.
func (s *Sources) isStaleBytecode(path string) bool {
	directory, name := filepath.Split(path)
	module, _, _ := strings.Cut(name, ".")
	return filepath.Base(directory) == bytecodeDirectory && s.findContent(filepath.Join(directory, "..", module+".py")) != nil
}
