package adapter

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/google/go-dap"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/player"
)

// sourceTable relates recorded files to the editor's. A local file stands for a recorded one only if their contents
// are equal, since lines would otherwise mislead. Any other recorded file is served from the recording.
type sourceTable struct {
	player *player.Player
	// localPaths maps recorded files and directories: those of Launch.SourceMap, and the files that have had a breakpoint.
	localPaths map[string]string
	// served has the file of each source reference, less 1.
	served []*inspect.CodeFile
}

func newSourceTable(replayer *player.Player, sourceMap map[string]string) *sourceTable {
	table := &sourceTable{player: replayer, localPaths: map[string]string{}}
	for recordedPath, localPath := range sourceMap {
		table.localPaths[strings.TrimSuffix(recordedPath, "/")] = localPath
	}
	return table
}

// hasContent ignores carriage returns, which a checkout may add. It never opens a device, although a recording may name one.
func hasContent(localPath string, content []byte) bool {
	status, err := os.Stat(localPath)
	if err != nil || !status.Mode().IsRegular() || status.Size() == 0 || status.Size() > 2*int64(len(content)) {
		return false
	}
	local, err := os.ReadFile(localPath)
	return err == nil && bytes.Equal(bytes.ReplaceAll(local, []byte("\r"), nil), bytes.ReplaceAll(content, []byte("\r"), nil))
}

// describeFile returns the source of a frame of a process, or nil if the recording lacks it.
func (t *sourceTable) describeFile(ctx context.Context, processIndex int, frame *inspect.Frame) (*dap.Source, error) {
	file, err := t.player.FindSourceFile(ctx, processIndex, frame.RawPath)
	if file == nil {
		return nil, err
	}
	content, err := t.player.ReadFileContent(ctx, file)
	if content == nil {
		return nil, err
	}
	source := &dap.Source{Name: path.Base(frame.Path), Path: t.findLocalPath(file.Path, content)}
	if source.Path == "" {
		index := slices.IndexFunc(t.served, func(f *inspect.CodeFile) bool {
			return f.Path == file.Path && bytes.Equal(f.Content, content)
		})
		if index < 0 {
			index, t.served = len(t.served), append(t.served, file)
		}
		source.Path, source.SourceReference, source.Origin = t.player.Formatter.FormatText(file.Path), index+1, "recording"
	}
	return source, nil
}

// findLocalPath returns "" if no local file is known to equal a recorded one.
func (t *sourceTable) findLocalPath(recordedPath string, content []byte) string {
	for _, prefix := range slices.Backward(slices.Sorted(maps.Keys(t.localPaths))) {
		rest, hasPrefix := strings.CutPrefix(recordedPath, prefix)
		if localPath := path.Join(t.localPaths[prefix], rest); hasPrefix && hasContent(localPath, content) {
			return localPath
		}
	}
	if hasContent(recordedPath, content) {
		return recordedPath
	}
	for _, localPath := range slices.Sorted(maps.Values(t.localPaths)) {
		if path.Base(localPath) == path.Base(recordedPath) && hasContent(localPath, content) {
			return localPath
		}
	}
	return ""
}

// findRecordedPath returns the recorded file that has the name and the content of a local one, wherever that is.
// A path without a local file is taken for the recorded one, in any version, and the content is then nil.
func (t *sourceTable) findRecordedPath(ctx context.Context, source *dap.Source) (_ string, content []byte, _ error) {
	if reference := source.SourceReference; reference >= 1 && reference <= len(t.served) {
		return t.served[reference-1].Path, t.served[reference-1].Content, nil
	}
	_, statErr := os.Stat(source.Path)
	mismatch := fmt.Errorf("no replayed script has loaded %s", path.Base(source.Path))
	for _, processIndex := range t.player.ListSelected() {
		files, err := t.player.ListSourceFiles(ctx, processIndex)
		if err != nil {
			return "", nil, err
		}
		for _, file := range files {
			if path.Base(file.Path) != path.Base(source.Path) {
				continue
			}
			content, err := t.player.ReadFileContent(ctx, file)
			switch {
			case err != nil, (statErr != nil || content == nil) && strings.HasSuffix(source.Path, file.Path):
				return file.Path, nil, err
			case hasContent(source.Path, content):
				t.localPaths[file.Path] = source.Path
				return file.Path, content, nil
			}
			mismatch = fmt.Errorf("the file differs from the recorded %s, which 'reprise source' writes", file.Path)
		}
	}
	return "", nil, mismatch
}

func (t *sourceTable) readSource(reference int) (dap.SourceResponseBody, error) {
	if reference < 1 || reference > len(t.served) {
		return dap.SourceResponseBody{}, fmt.Errorf("there is no source with the reference %d", reference)
	}
	var masked strings.Builder
	for line := range strings.Lines(string(t.served[reference-1].Content)) {
		masked.WriteString(t.player.FormatSourceLine(line) + "\n")
	}
	return dap.SourceResponseBody{Content: masked.String()}, nil
}
