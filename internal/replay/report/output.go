package report

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/term"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/replay"
)

func listScripts(processes []event.Process, selected []int) []int {
	var scripts []int
	for _, index := range selected {
		if processes[index].Parent == event.NoParent {
			scripts = append(scripts, index)
		}
	}
	return scripts
}

// OutputFiles holds the exact output of each script, in NAME.stdout and NAME.stderr. That includes what its
// steps wrote to the same streams.
type OutputFiles struct {
	files  map[replay.StreamKey]*os.File
	routes replay.StepRoutes
}

// CreateOutputFiles creates the files, which only their owner may read, and the directory.
func CreateOutputFiles(directory string, processes []event.Process, selected []int) (*OutputFiles, error) {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return nil, fmt.Errorf("create the output directory: %w", err)
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, fmt.Errorf("open the output directory: %w", err)
	}
	defer root.Close()
	files := &OutputFiles{map[replay.StreamKey]*os.File{}, replay.RouteSteps(processes, selected)}
	for _, index := range listScripts(processes, selected) {
		for stream, suffix := range map[descriptor.Stream]string{descriptor.Stdout: ".stdout", descriptor.Stderr: ".stderr"} {
			if _, isRouted := files.routes[replay.StreamKey{ScriptIndex: index, Stream: stream}]; isRouted {
				continue
			}
			file, err := root.OpenFile(filepath.Base(processes[index].Name)+suffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
			if err != nil {
				return nil, errors.Join(fmt.Errorf("create an output file: %w", err), files.Close())
			}
			files.files[replay.StreamKey{ScriptIndex: index, Stream: stream}] = file
		}
	}
	return files, nil
}

// WriteOutput is a replay.Options.WriteOutput.
func (f *OutputFiles) WriteOutput(scriptIndex int, stream descriptor.Stream, content []byte) error {
	key := f.routes.FindDestination(replay.StreamKey{ScriptIndex: scriptIndex, Stream: stream})
	if key.Stream == descriptor.NoStream {
		return nil
	}
	_, err := f.files[key].Write(content)
	return err
}

// Close closes the files.
func (f *OutputFiles) Close() (err error) {
	for _, file := range f.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// Console shows the scripts' output on the replay's own streams. If several scripts
// run, each line is tagged with its script. Lines are masked and escaped, except that
// a single script's output goes unchanged to a file, and with Reveal to a pipe.
type Console struct {
	outputs   map[descriptor.Stream]io.Writer
	processes []event.Process
	formatter *display.Formatter
	isTagged  bool
	isExact   map[descriptor.Stream]bool
	routes    replay.StepRoutes

	mutex        sync.Mutex
	partialLines map[replay.StreamKey][]byte
}

// NewConsole returns a console. The caller ends with Flush.
func NewConsole(stdout, stderr io.Writer, processes []event.Process, selected []int, formatter *display.Formatter) *Console {
	routes := replay.RouteSteps(processes, selected)
	const streamsPerStep = 2
	console := &Console{
		outputs:   map[descriptor.Stream]io.Writer{descriptor.Stdout: stdout, descriptor.Stderr: stderr},
		processes: processes, formatter: formatter, partialLines: map[replay.StreamKey][]byte{}, routes: routes,
		isTagged: len(listScripts(processes, selected))-len(routes)/streamsPerStep > 1,
	}
	console.isExact = map[descriptor.Stream]bool{descriptor.Stdout: console.acceptsExactBytes(stdout), descriptor.Stderr: console.acceptsExactBytes(stderr)}
	return console
}

// IsTagged reports whether the console merges the lines of several scripts.
func (c *Console) IsTagged() bool { return c.isTagged }

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// acceptsExactBytes reports whether output gets the recorded bytes. A pipe may end at a pager.
func (c *Console) acceptsExactBytes(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if c.isTagged || !isFile || isTerminal(file) {
		return false
	}
	status, err := file.Stat()
	return c.formatter.Reveal || err == nil && status.Mode().IsRegular()
}

// WriteOutput is a replay.Options.WriteOutput.
func (c *Console) WriteOutput(scriptIndex int, stream descriptor.Stream, content []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := c.routes.FindDestination(replay.StreamKey{ScriptIndex: scriptIndex, Stream: stream})
	end := bytes.LastIndexByte(content, '\n') + 1
	if key.Stream == descriptor.NoStream {
		return nil
	}
	if c.isExact[key.Stream] {
		_, err := c.outputs[key.Stream].Write(content)
		return err
	}
	if end > 0 {
		if err := c.writeLines(key, append(c.partialLines[key], content[:end]...)); err != nil {
			return err
		}
		delete(c.partialLines, key)
	}
	c.partialLines[key] = append(c.partialLines[key], content[end:]...)
	return nil
}

func (c *Console) writeLines(key replay.StreamKey, content []byte) error {
	var text strings.Builder
	for line := range bytes.Lines(content) {
		if c.isTagged {
			text.WriteString("[" + display.Escape(c.processes[key.ScriptIndex].Name) + "] ")
		}
		columns := strings.Split(string(c.formatter.MaskBytes(bytes.TrimRight(line, "\r\n"))), "\t")
		for index, column := range columns {
			columns[index] = display.Escape(column)
		}
		text.WriteString(strings.Join(columns, "\t") + "\n")
	}
	_, err := io.WriteString(c.outputs[key.Stream], text.String())
	return err
}

// Flush writes the lines that have no terminator.
func (c *Console) Flush() (err error) {
	for _, key := range slices.SortedFunc(maps.Keys(c.partialLines), func(first, second replay.StreamKey) int {
		return cmp.Or(cmp.Compare(first.ScriptIndex, second.ScriptIndex), cmp.Compare(first.Stream, second.Stream))
	}) {
		err = errors.Join(err, c.writeLines(key, c.partialLines[key]))
	}
	return err
}
