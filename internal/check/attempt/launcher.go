package attempt

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/launch"
	"reprise/internal/check/isolation"
	"reprise/internal/check/tracer"
	"reprise/internal/fleet/config"
	"reprise/internal/recording"
)

// launcherName is argv[0] of the process that confines itself and becomes the script. It reads a launchRequest from requestDescriptor.
const (
	launcherName      = "reprise-check-launcher"
	requestDescriptor = 3
)

type launchRequest struct {
	Root, WorkingDirectory string
	Argv, Environment      []string
	// IsRecorded says that Argv is that of `reprise record`.
	IsRecorded bool
}

// Only an initializer is sure to run on the first thread, which is the one that is traced.
func init() {
	if os.Args[0] == launcherName {
		fmt.Fprintln(os.Stderr, "reprise: enter the sandbox:", runLauncher())
		os.Exit(launch.ExitNotRecorded)
	}
}

func runLauncher() error {
	var request launchRequest
	input := os.NewFile(requestDescriptor, "request")
	if err := errors.Join(gob.NewDecoder(input).Decode(&request), input.Close()); err != nil {
		return err
	}
	if err := isolation.ConfineThread(request.Root, request.WorkingDirectory); err != nil {
		return err
	}
	if err := tracer.InstallFilter(request.IsRecorded); err != nil {
		return err
	}
	if request.IsRecorded {
		return syscall.Exec("/proc/self/exe", request.Argv, request.Environment)
	}
	path, argv, err := launch.ResolveCommand(request.Argv)
	if err != nil {
		return err
	}
	return syscall.Exec(path, argv, request.Environment)
}

// scriptState is the progress of one script.
type scriptState struct {
	isStarted, isListening bool
	processID              int
	// isStopped says that it has been sent its StopSignal.
	isStopped bool
	// usesScriptSockets says that it listens, or has connected to another script.
	usesScriptSockets bool
	errorOutput       *os.File
	// lastStep is the index of the last step in which it ran, and lastStream carried its last request.
	lastStep   int
	lastStream *streamState
}

// createStreams returns the standard streams of a script, which are files that only the supervisor can name.
func (e *execution) createStreams(index int) (streams []*os.File, err error) {
	for number, flags := range []int{os.O_RDONLY, os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_APPEND} {
		path := fmt.Sprintf("%s/stream-%d-%d", e.StageDirectory, index, number)
		err = errors.Join(err, os.WriteFile(path, map[int][]byte{0: e.Scripts[index].Input}[number], 0o600))
		stream, openErr := os.OpenFile(path, flags, 0)
		streams, err = append(streams, stream), errors.Join(err, openErr)
	}
	return streams, err
}

func (e *execution) launchScript(index int) error {
	script := &e.Scripts[index]
	streams, err := e.createStreams(index)
	reader, writer, pipeErr := os.Pipe()
	if err := errors.Join(err, pipeErr, e.namespaces[script.Host].Enter()); err != nil {
		return err
	}
	defer writer.Close()
	isOtherVariable := func(variable string) bool { return !strings.HasPrefix(variable, "PATH=") }
	process, err := os.StartProcess("/proc/self/exe", []string{launcherName}, &os.ProcAttr{
		Env:   slices.DeleteFunc(append([]string{}, script.Environment...), isOtherVariable),
		Files: append(streams, reader), Sys: &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS, Setsid: true},
	})
	if err := errors.Join(err, reader.Close()); err != nil {
		return fmt.Errorf("start %s: %w", script.Name, err)
	}
	e.scripts[index].errorOutput, e.scripts[index].processID = streams[2], process.Pid
	if err := e.tracer.AttachScript(index, process.Pid); err != nil {
		return err
	}
	request := launchRequest{e.getRoot(index), script.WorkingDirectory, script.Argv, script.Environment, e.Run != ""}
	if request.IsRecorded {
		request.Argv = slices.Concat(
			[]string{"reprise", "record", "--required", "--label", recording.CheckAttemptLabel},
			[]string{"--name", strings.Map(replaceReserved, script.Name), "--"},
			script.Argv,
		)
		request.Environment = slices.Concat(
			script.Environment,
			[]string{config.HomeVariable + "=" + e.Home, admission.RunVariable + "=" + e.Run},
		)
	}
	return gob.NewEncoder(writer).Encode(request)
}

func (e *execution) getRoot(script int) string {
	return isolation.GetRootDirectory(e.StageDirectory, e.Hosts[e.Scripts[script].Host].Name)
}

func (e *execution) endScript(index int, status unix.WaitStatus) {
	const signalStatus, maxMessageSize = 128, 4096
	ending := &e.result.Endings[index]
	ending.HasEnded, ending.Status = true, status.ExitStatus()
	if status.Signaled() {
		ending.Status = signalStatus + int(status.Signal())
	}
	output, tail := e.scripts[index].errorOutput, make([]byte, maxMessageSize)
	if information, err := output.Stat(); err == nil {
		size, _ := output.ReadAt(tail, max(information.Size()-maxMessageSize, 0)) // the error is that of a short file
		ending.Message = FindLastLine(tail[:size])
	}
	if ending.Status == launch.ExitNotRecorded && bytes.HasPrefix(tail, []byte("reprise: ")) {
		e.reportError(fmt.Errorf("%s could not be run again: %s", e.Scripts[index].Name, ending.Message))
	}
}

// FindLastLine returns the last line that is not blank.
func FindLastLine(output []byte) string {
	output = bytes.TrimSpace(output)
	return string(output[bytes.LastIndexByte(output, '\n')+1:])
}

// replaceReserved makes the name of a script of another run acceptable to `reprise record`.
func replaceReserved(character rune) rune {
	if strings.ContainsRune(`/:*?[\@`, character) {
		return '-'
	}
	return character
}
