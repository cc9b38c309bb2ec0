package player

import (
	"context"
	"path"
	"strings"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
)

// readSourceFile returns the raw content of a file of the current process, or nil if the
// recording lacks it. A child runs code that its ancestors read.
func (p *Player) readSourceFile(ctx context.Context, filePath string) ([]byte, error) {
	for processIndex := p.stop.current; processIndex != event.NoParent; processIndex = p.Processes[processIndex].Parent {
		files, isLoaded := p.filesByProcess[processIndex]
		if !isLoaded {
			var err error
			if files, err = p.LoadScriptFiles(ctx, processIndex); err != nil {
				return nil, err
			}
			p.filesByProcess[processIndex] = files
		}
		for _, file := range files {
			if cleanPath := path.Clean(filePath); file.Path == cleanPath || !path.IsAbs(cleanPath) && strings.HasSuffix(file.Path, "/"+cleanPath) {
				return file.Content, nil
			}
		}
	}
	return nil, nil
}

// ReadSourceLines returns the lines of a frame's file, or nil if the recording lacks it.
func (p *Player) ReadSourceLines(ctx context.Context, frame *inspect.Frame) (lines []string, err error) {
	content, err := p.readSourceFile(ctx, frame.RawPath)
	for line := range strings.Lines(string(content)) {
		lines = append(lines, p.FormatSourceLine(line))
	}
	return lines, err
}
