// Package shimtest records real commands into memory, without an agent or stores.
package shimtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/launch"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/shim"
	"reprise/internal/capture/sites"
	"reprise/internal/model/processor"
	"reprise/testbed/require"
)

const ringVariable, deniedVariable = "SHIMTEST_RING", "SHIMTEST_DENIED"

// commandTimeout turns a hang into a failure of its own test.
const commandTimeout = 10 * time.Minute

// RunMain is the TestMain of a package that calls Record, which starts the test binary as the launcher.
func RunMain(m *testing.M) {
	if ringPath := os.Getenv(ringVariable); ringPath != "" {
		fmt.Fprintln(os.Stderr, execRecorded(ringPath, os.Args[1:]))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func execRecorded(ringPath string, argv []string) error {
	path, argv, err := launch.ResolveCommand(argv)
	if err != nil {
		return err
	}
	image, err := shim.RecordImage.Open()
	if err != nil {
		return err
	}
	denied, err := shim.FindDeniedCapabilities()
	if err != nil {
		return err
	}
	simulated, _ := strconv.Atoi(os.Getenv(deniedVariable)) // RecordWith has set it
	restrictions := shim.Restrictions{Denied: denied | shim.Capabilities(simulated)}
	return errors.Join(os.Unsetenv(ringVariable), os.Unsetenv(deniedVariable), shim.ExecRecorded(image, ringPath, restrictions, path, argv))
}

// Outcome is what a command wrote and how it ended.
type Outcome struct {
	Stdout, Stderr string
	WaitStatus     int64
}

// Options change how RecordWith records.
type Options struct {
	Ring ring.Parameters
	// IsDrainDelayed reads the ring only after the command has ended.
	IsDrainDelayed bool
	// BeforeDrain, if not nil, is called after the start of the command or with IsDrainDelayed its end, and before
	// the ring is read. The header is valid until the test's cleanup.
	BeforeDrain func(*ring.Header)
	// Processor, if not nil, is what the command sees instead of this machine's processor.
	Processor processor.Identity
	// Stdout, if not nil, receives the standard output instead of Outcome.
	Stdout *os.File
	// Launcher is an unrecorded command that executes its further arguments.
	Launcher []string
	// Denied are capabilities that the shim lacks besides those that this host denies.
	Denied shim.Capabilities
}

// Record runs a command, and all that it starts, to the end.
func Record(t testing.TB, argv ...string) (*Log, Outcome) {
	t.Helper()
	return RecordWith(t, Options{Ring: ring.DefaultParameters}, argv...)
}

// RecordWith is Record with options.
func RecordWith(t testing.TB, options Options, argv ...string) (*Log, Outcome) {
	t.Helper()
	directory, err := os.MkdirTemp("/dev/shm", "shimtest")
	requireSuccess(t, err)
	defer os.RemoveAll(directory)
	siteServer, err := sites.StartServer(directory, filepath.Join(directory, "scan"), options.Processor, slog.Default())
	requireSuccess(t, err)
	defer func() { requireSuccess(t, siteServer.Close()) }()
	files := new(sentFiles)
	siteServer.SetFileHandler(files.addFile)
	options.Ring.SiteTablePath, options.Ring.ScannerPath = siteServer.TablePath, cmp.Or(options.Ring.ScannerPath, siteServer.SocketPath)
	options.Ring.ScanTimeout = time.Minute // the race detector and a busy machine slow the scan down
	ringPath := filepath.Join(directory, "ring")
	mapping, err := ring.Create(ringPath, ring.Owner{UID: uint32(os.Getuid())}, options.Ring)
	requireSuccess(t, err)
	unmap := func() { requireSuccess(t, mapping.Unmap()) }
	if options.BeforeDrain != nil {
		t.Cleanup(unmap)
	} else {
		defer unmap()
	}

	var stdout, stderr bytes.Buffer
	executable, err := os.Executable()
	requireSuccess(t, err)
	launchedArgv := slices.Concat(options.Launcher, []string{executable}, argv)
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, launchedArgv[0], launchedArgv[1:]...)
	command.Env = append(os.Environ(), ringVariable+"="+ringPath, fmt.Sprint(deniedVariable, "=", options.Denied))
	if command.Stdout, command.Stderr = &stdout, &stderr; options.Stdout != nil {
		command.Stdout = options.Stdout
	}
	requireSuccess(t, command.Start())
	mapping.GetChunkHeader(0).PID = uint32(command.Process.Pid)
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // the status is in ProcessState
		close(exited)
	}()
	if options.IsDrainDelayed {
		<-exited
	}
	if options.BeforeDrain != nil {
		options.BeforeDrain(mapping.GetHeader())
	}
	log := newLog(argv)
	log.sentFiles = files
	if log.script.Processor = processor.GetHost().Encode(); options.Processor != nil {
		log.script.Processor = options.Processor.Encode()
	}
	reader, err := ring.NewReader(mapping)
	requireSuccess(t, err)
	drainRing(reader, log)
	<-exited
	requireSuccess(t, ctx.Err())
	status, _ := command.ProcessState.Sys().(syscall.WaitStatus)
	log.finish(int64(status))
	if processes := log.ListProcesses(); len(processes) > 0 && processes[0].AccessCount == 0 {
		t.Logf("nothing was recorded; the wait status is %#x and the standard error %q", status, stderr.String())
	}
	return log, Outcome{stdout.String(), stderr.String(), int64(status)}
}

func drainRing(reader *ring.Reader, log *Log) {
	for processes := reader.ListProcesses(); len(processes) > 0; processes = reader.ListProcesses() {
		for _, process := range processes {
			if pid := process.GetWatchedPID(); pid != 0 && hasExited(int(pid)) {
				process.MarkExited(int64(unix.SIGKILL))
			}
			for e := process.ReadEvent(); e != nil; e = process.ReadEvent() {
				log.addEvent(process.Number, e.Clone())
			}
			process.Release(process.GetPosition())
		}
		time.Sleep(time.Millisecond)
	}
}

func hasExited(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err != nil || bytes.Contains(status, []byte("(zombie)")) && bytes.Contains(status, []byte("Threads:\t1\n"))
}

var requireSuccess = require.NoError
