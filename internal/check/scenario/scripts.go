package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/check/attempt"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// recordedScript is what the events of one script and its descendants show.
type recordedScript struct {
	attempt.Script
	// processes starts with the first one.
	processes               []int
	start, end              time.Time
	listenTime, connectTime time.Time
	errorOutput             []outputChunk
	// hasReset says that an access failed with ECONNRESET, and hasAlarm that a signal may have ended a wait.
	hasReset, hasAlarm bool
	observations       []*observation
	// lastSignal is the last request to terminate that the first process handled, or 0.
	lastSignal unix.Signal
}

type outputChunk struct {
	time    int64
	content string
}

func (b *builder) readScripts(ctx context.Context) error {
	source := access.NewSource(b.analyzer.Log)
	for _, root := range b.options.Scripts {
		process := &b.analyzer.Processes[root]
		isCaller := func(other int) bool { return b.analyzer.Processes[other].Key.Script == process.Script.Caller }
		if process.Script.IsStep() && slices.ContainsFunc(b.options.Scripts, isCaller) {
			continue // its caller runs it
		}
		script := &recordedScript{Script: attempt.Script{Name: process.Name, WorkingDirectory: process.Script.WorkingDirectory}}
		script.start, script.end = b.analyzer.GetTimeSpan(root)
		for index := root; index < len(b.analyzer.Processes); index++ {
			if b.analyzer.GetScriptIndex(index) != root {
				continue
			}
			script.processes = append(script.processes, index)
			if err := b.readProcess(ctx, source, script, index); err != nil {
				return err
			}
		}
		if len(script.Argv) == 0 {
			return fmt.Errorf("the start of %s was not recorded, so it cannot run again; select other scripts with -p", process.Name)
		}
		b.recorded = append(b.recorded, script)
	}
	slices.SortStableFunc(b.recorded, func(first, second *recordedScript) int { return first.start.Compare(second.start) })
	b.addEndings()
	b.orderScripts()
	return nil
}

// wasStopped reports whether a script handled a request to terminate, and then exited without an error of its own.
func (b *builder) wasStopped(script *recordedScript) bool {
	const signalStatus = 128
	status := unix.WaitStatus(b.analyzer.Processes[script.processes[0]].WaitStatus)
	return script.lastSignal != 0 && status.Exited() &&
		(status.ExitStatus() == 0 || status.ExitStatus() == signalStatus+int(script.lastSignal))
}

// addEndings takes a script that was killed or still ran for a daemon, unless that is the only kind of failure. One
// that was stopped is a daemon if it served the scripts that failed, and otherwise gets its signal again.
func (b *builder) addEndings() {
	hasExited := func(script *recordedScript) bool {
		status := b.analyzer.Processes[script.processes[0]].WaitStatus
		return status != event.UnknownStatus && unix.WaitStatus(status).Exited() && !b.wasStopped(script)
	}
	hasFailed := func(script *recordedScript) bool {
		return hasExited(script) && b.analyzer.Processes[script.processes[0]].WaitStatus != 0
	}
	hasErrorExit := slices.ContainsFunc(b.recorded, hasFailed)
	for _, script := range b.recorded {
		slices.SortStableFunc(script.errorOutput, func(first, second outputChunk) int { return int(first.time - second.time) })
		var output []byte
		for _, chunk := range script.errorOutput {
			output = append(output, chunk.content...)
		}
		ending := attempt.Ending{Message: attempt.FindLastLine(output)}
		if status := display.GetExitStatus(b.analyzer.Processes[script.processes[0]].WaitStatus); status != nil {
			ending.HasEnded, ending.Status = true, *status
		}
		script.IsDaemon = !hasExited(script) && (hasErrorExit || !script.listenTime.IsZero() && slices.ContainsFunc(b.recorded, hasExited))
		if b.wasStopped(script) {
			failedLater := func(other *recordedScript) bool { return hasFailed(other) && other.start.After(script.end) }
			script.IsDaemon = script.IsDaemon && !slices.ContainsFunc(b.recorded, failedLater)
			if !script.IsDaemon && ending.Status == 0 {
				script.StopSignal = script.lastSignal
			}
		}
		b.Scripts, b.Endings = append(b.Scripts, script.Script), append(b.Endings, ending)
	}
}

func (b *builder) readProcess(ctx context.Context, source *access.Source, script *recordedScript, index int) error {
	reader, err := source.Open(ctx, index)
	if err != nil {
		return err
	}
	defer reader.Close()
	files := &fileReader{script: script, opened: map[descriptor.ID]*observation{}}
	for {
		current, completed, err := reader.ReadEvent()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case current.Kind == event.KindInput:
			files.addCall(current, current, reader.GetTable(), reader.GetLastEntry().Time)
		case current.Kind == event.KindExit && completed != nil:
			if err := errors.Join(files.addAccess(ctx, completed, reader.GetTable()), b.addAccess(ctx, script, completed)); err != nil {
				return err
			}
		}
	}
}

func keepEarliest(earliest *time.Time, candidate time.Time) {
	if earliest.IsZero() || candidate.Before(*earliest) {
		*earliest = candidate
	}
}

func (b *builder) addAccess(ctx context.Context, script *recordedScript, completed *access.Access) (err error) {
	const maxChunkCount = 64
	var payload []byte
	switch entry, errno := completed.Entry, completed.GetErrno(); {
	case entry.Call.IsExec() && entry.Access == 1 && completed.GetProcessIndex() == script.processes[0]:
		script.readCommand(entry)
	case entry.Call == unix.SYS_LISTEN:
		keepEarliest(&script.listenTime, completed.GetExitTime())
		b.SharesNetwork = b.SharesNetwork || completed.Description != nil && completed.Description.Local.IP.IsValid()
	case entry.Call == unix.SYS_CONNECT && errno != 0 && errno != unix.EINPROGRESS:
		b.RefusedAddresses[completed.GetPeer().String()] = true
	case entry.Call == unix.SYS_CONNECT:
		keepEarliest(&script.connectTime, completed.GetEntryTime())
	case errno == unix.ECONNRESET:
		script.hasReset = true
	case entry.Call == event.CallSignal && entry.Arguments[0] == uint64(unix.SIGALRM):
		script.hasAlarm = true
	case entry.Call == event.CallSignal && completed.GetProcessIndex() == script.processes[0] &&
		slices.Contains([]unix.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGQUIT}, unix.Signal(entry.Arguments[0])):
		script.lastSignal = unix.Signal(entry.Arguments[0])
	case completed.GetOutput() == descriptor.Stderr:
		payload, err = completed.ReadPayload(ctx)
		if count := len(script.errorOutput); count > maxChunkCount && script.errorOutput[0].time < entry.Time {
			script.errorOutput = script.errorOutput[1:]
		}
		script.errorOutput = append(script.errorOutput, outputChunk{entry.Time, string(payload)})
	case completed.IsReceive() && completed.Description != nil && completed.Description.Stream == descriptor.Stdin:
		payload, err = completed.ReadPayload(ctx)
		script.Input = append(script.Input, payload...)
	}
	return err
}

func (s *recordedScript) readCommand(entry *event.Event) {
	for role, content := range entry.Buffers.All() {
		if role == event.RoleArgument {
			s.Argv = append(s.Argv, string(content))
		} else if role == event.RoleEnvironment && !strings.HasPrefix(string(content), "REPRISE_") {
			s.Environment = append(s.Environment, string(content))
		}
	}
}
