// Package relay records what a privileged program, which the shim cannot enter, writes to its script's standard streams.
//
// The shim executes reprise in place of that program. Start replaces the streams by pipes, and reprise then becomes the program, which
// so keeps its process ID, parent and signals. A detached process, the relay, copies the pipes to the streams and to the ring.
// It has the privileges of the script, and the program gets no access to the ring.
package relay

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/launch"
	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// startTimeout bounds the delay of the program.
const startTimeout = time.Second

// The relay inherits these descriptors, and then a source and a target for each stream.
const (
	controlDescriptor     = 3
	programDescriptor     = 4 // a pidfd
	firstStreamDescriptor = 5
)

// parameters are the argument of the relay.
type parameters struct {
	RingPath   string `json:"ring_path"`
	ProgramPID int    `json:"program_pid"`
	// Streams has the program's descriptors for each stream.
	Streams [][]int `json:"streams"`
}

// Start makes a relay receive what the calling process writes to the streams of the script with the ring at ringPath.
// command, with one more argument, must call Run with that. After an error the descriptors are unchanged.
// The caller must exec next, which closes the descriptors that Start has opened.
func Start(ringPath string, command []string) error {
	streams, err := listStreams(ringPath)
	if err != nil || len(streams) == 0 {
		return err
	}
	control, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	pidfd, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(parameters{RingPath: ringPath, ProgramPID: os.Getpid(), Streams: streams})
	if err != nil {
		return err
	}
	files, command := []uintptr{uintptr(control[1]), uintptr(pidfd)}, append(command, string(encoded))
	replacements := map[int]int{}
	for _, descriptors := range streams {
		var pipe [2]int
		if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
			return err
		}
		if err := copyWritePermission(pipe[1], descriptors[0]); err != nil {
			return err
		}
		files = append(files, uintptr(pipe[0]), uintptr(descriptors[0]))
		for _, descriptor := range descriptors {
			replacements[descriptor] = pipe[1]
		}
	}
	if err := errors.Join(startDetached(command, files), unix.Close(control[1])); err != nil {
		return err
	}
	if err := confirmStart(control[0]); err != nil {
		return err
	}
	for descriptor, pipe := range replacements {
		_ = unix.Dup3(pipe, descriptor, 0) // both are open
	}
	return nil
}

// copyWritePermission lets a command of another user open pipe as /dev/stdout if such a user may open target.
// Only a process that has the pipe, or may trace one that has, can name it.
func copyWritePermission(pipe, target int) error {
	const otherWriters = unix.S_IWGRP | unix.S_IWOTH
	var status unix.Stat_t
	if err := unix.Fstat(target, &status); err != nil {
		return err
	}
	if status.Mode&otherWriters == 0 && (status.Uid == 0 || int(status.Uid) == os.Geteuid()) {
		return nil
	}
	return unix.Fchmod(pipe, unix.S_IRUSR|unix.S_IWUSR|otherWriters)
}

// listStreams returns the descriptors of each stream that a pipe can replace. A terminal is no such stream.
func listStreams(ringPath string) (streams [][]int, err error) {
	mapping, err := ring.Map(ringPath)
	if err != nil {
		return nil, err
	}
	writer, err := ring.FindWriter(mapping, os.Getpid())
	if err != nil || mapping.GetHeader().HasSubreaper != 0 { // the relay would become a child of that process
		return nil, err
	}
	streams = make([][]int, len(mapping.GetHeader().OutputStreams))
	for _, inherited := range launch.ListInherited() {
		index := findStream(mapping, inherited.Device, inherited.Inode)
		if index < 0 || inherited.Descriptor == unix.Stdin {
			continue
		}
		// The parent of the first process has no shim to wait for the relay, and could read a file before it is complete.
		isFile := inherited.Mode&unix.S_IFMT == unix.S_IFREG && writer.Header.Process != event.RootProcess
		flags, _ := unix.FcntlInt(uintptr(inherited.Descriptor), unix.F_GETFL, 0)
		isSequential := inherited.Mode&unix.S_IFMT == unix.S_IFIFO || inherited.SocketType == unix.SOCK_STREAM
		if flags&unix.O_ACCMODE == unix.O_RDONLY || !isFile && !isSequential {
			return nil, nil
		}
		streams[index] = append(streams[index], inherited.Descriptor)
	}
	return slices.DeleteFunc(streams, func(descriptors []int) bool { return descriptors == nil }), nil
}

func findStream(mapping ring.Mapping, device, inode uint64) int {
	return slices.IndexFunc(mapping.GetHeader().OutputStreams[:], func(stream ring.OutputStream) bool {
		return stream.Device == device && stream.Inode == inode
	})
}

// startDetached gives command the descriptors from controlDescriptor on. It is no child of the caller, whose program may wait for all
// of its children, and is in a session of its own, so that a signal for the program's process group does not discard output.
func startDetached(command []string, files []uintptr) error {
	null, err := unix.Open(os.DevNull, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	pid, err := syscall.ForkExec("/bin/sh", append([]string{"sh", "-c", `"$@" &`, "sh"}, command...), &syscall.ProcAttr{
		Dir: "/", Files: append(slices.Repeat([]uintptr{uintptr(null)}, controlDescriptor), files...),
		Sys: &syscall.SysProcAttr{Setsid: true},
	})
	if err != nil {
		return err
	}
	return waitForChild(pid)
}

// confirmStart waits for the relay's byte and answers it. A relay that gets no answer records nothing.
func confirmStart(control int) error {
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); {
		milliseconds := max(1, int(time.Until(deadline).Milliseconds()))
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(control), Events: unix.POLLIN}}, milliseconds)
		if readyCount == 1 {
			return unix.Sendto(control, []byte{0}, unix.MSG_NOSIGNAL, nil) // fails if the relay has ended
		}
	}
	return fmt.Errorf("the relay did not start within %v", startTimeout)
}
