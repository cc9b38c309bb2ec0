package player

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
)

// Frame is one line of a script. Its fields are masked and escaped.
type Frame struct {
	Path     string `json:"path"`
	Line     int    `json:"line"`
	Function string `json:"function,omitempty"`
	// Text is the source line, if the recording holds it.
	Text string `json:"text,omitempty"`
	// IsGuess marks a line that was chosen for its resemblance to the request, not read from a stack.
	IsGuess bool `json:"guess,omitempty"`

	rawPath string
}

// FormatLine returns FILE:LINE and the source text.
func (f *Frame) FormatLine() string {
	text := fmt.Sprintf("%s:%d", path.Base(f.Path), f.Line)
	if f.IsGuess {
		text += " (matched by text)"
	}
	if f.Text == "" {
		return text + " in " + f.Function
	}
	return text + ": " + f.Text
}

// SelectScriptFrames returns the frames that are not in the standard library or an installed package.
func SelectScriptFrames(frames []Frame) []Frame {
	return slices.DeleteFunc(slices.Clone(frames), func(frame Frame) bool { return frame.IsLibrary() })
}

// IsLibrary reports whether the frame is in the standard library or an installed package.
func (f *Frame) IsLibrary() bool {
	return inspect.IsLibraryPath(f.rawPath) || strings.HasPrefix(f.rawPath, "<frozen ")
}

// FindMainFrame returns the index of the innermost frame in the script's outermost file,
// or 0 if all frames are in libraries.
func FindMainFrame(frames []Frame) int {
	own := SelectScriptFrames(frames)
	if len(own) == 0 {
		return 0
	}
	return slices.IndexFunc(frames, func(frame Frame) bool { return frame.rawPath == own[len(own)-1].rawPath })
}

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
func (p *Player) ReadSourceLines(ctx context.Context, frame *Frame) (lines []string, err error) {
	content, err := p.readSourceFile(ctx, frame.rawPath)
	for line := range strings.Lines(string(content)) {
		lines = append(lines, p.FormatSourceLine(line))
	}
	return lines, err
}
