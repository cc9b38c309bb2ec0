package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise/testbed/driver"
)

// sideEffects are the functions of side_effects.py. Each acts only on the targets below.
var sideEffects = []string{
	"create_file", "overwrite_file", "delete_file", "rename_file", "change_mode", "write_mapping", "write_from_child",
	"connect_tcp", "connect_unix", "connect_abstract", "send_datagram",
}

// targets are the files and sockets of one test, on which a side effect is observable.
type targets struct {
	f         fixture
	directory string
	listeners []net.Listener
	datagrams net.PacketConn
}

func (f fixture) createTargets() targets {
	f.Helper()
	// The path of a Unix socket must be shorter than that of a subtest's TempDir.
	socketDirectory, err := os.MkdirTemp("", "reprise-sockets-")
	f.requireNoError(err)
	f.Cleanup(func() { f.requireNoError(os.RemoveAll(socketDirectory)) })
	created := targets{f: f, directory: filepath.Join(f.TempDir(), "files"), listeners: []net.Listener{
		f.listen("tcp", "127.0.0.1:0"),
		f.listen("unix", filepath.Join(socketDirectory, "socket")),
		f.listen("unix", "@"+socketDirectory),
	}}
	created.datagrams, err = net.ListenPacket("udp", "127.0.0.1:0")
	f.requireNoError(err)
	f.Cleanup(func() { _ = created.datagrams.Close() })
	created.resetFiles()
	return created
}

func (t targets) resetFiles() {
	t.f.requireNoError(os.RemoveAll(t.directory))
	t.f.requireNoError(os.Mkdir(t.directory, 0o700))
	t.f.requireNoError(os.WriteFile(filepath.Join(t.directory, "inventory"), []byte("original"), 0o600))
}

func (t targets) newScript(sideEffect string) driver.Command {
	arguments := []string{python, t.f.getTestdataPath("side_effects.py"), sideEffect, t.directory, t.datagrams.LocalAddr().String()}
	for _, listener := range t.listeners {
		arguments = append(arguments, listener.Addr().String())
	}
	return t.f.newScript(arguments...)
}

// collectChanges describes what happened to the targets since the last call, and resets them.
func (t targets) collectChanges() []string {
	t.f.Helper()
	var changes []string
	paths, err := filepath.Glob(filepath.Join(t.directory, "*"))
	t.f.requireNoError(err)
	state := ""
	for _, path := range paths {
		status, err := os.Stat(path)
		t.f.requireNoError(err)
		state += fmt.Sprintf("%s %v %s;", status.Name(), status.Mode(), t.f.readFile(path))
	}
	if state != "inventory -rw------- original;" {
		changes = append(changes, "files: "+state)
	}
	t.resetFiles()

	for _, listener := range t.listeners {
		changes = t.appendMessages(changes, listener.Addr(), func() string {
			connection, err := listener.Accept()
			t.f.requireNoError(err)
			defer connection.Close()
			message, _ := io.ReadAll(connection)
			return string(message)
		})
	}
	t.f.requireNoError(t.datagrams.SetDeadline(time.Now().Add(commandTimeout)))
	return t.appendMessages(changes, t.datagrams.LocalAddr(), func() string {
		message := make([]byte, 100)
		size, _, err := t.datagrams.ReadFrom(message)
		t.f.requireNoError(err)
		return string(message[:size])
	})
}

// appendMessages sends a sentinel to address, and appends every message that was queued before it.
func (t targets) appendMessages(changes []string, address net.Addr, receive func() string) []string {
	t.f.Helper()
	const sentinel = "sentinel"
	connection, err := net.Dial(address.Network(), address.String())
	t.f.requireNoError(err)
	_, err = io.WriteString(connection, sentinel)
	t.f.requireNoError(err)
	t.f.requireNoError(connection.Close())
	for message := receive(); message != sentinel; message = receive() {
		changes = append(changes, fmt.Sprintf("%s %s: %q", address.Network(), address, message))
	}
	return changes
}

func TestReplayHasNoSideEffect(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, sideEffect := range sideEffects {
		f.runSubtest(sideEffect, func(f fixture) {
			targets := f.createTargets()
			recorded := f.recordScript(sideEffect, targets.newScript(sideEffect))
			if len(targets.collectChanges()) == 0 {
				f.Fatal("the recorded script had no observable side effect")
			}
			f.requireNoError(f.replayRun(sideEffect).CheckScript(scriptName, recorded))
			if changes := targets.collectChanges(); len(changes) > 0 {
				f.Errorf("the replay had side effects: %s", strings.Join(changes, ", "))
			}

			// The second recording has no side effect, and the edit adds one.
			idleRun := sideEffect + "-added"
			f.recordScript(idleRun, targets.newScript("do_nothing"))
			f.requireDivergence(f.replayRun(idleRun, f.editSource(f.getTestdataPath("side_effects.py"), "globals()[side_effect]", sideEffect)))
			if changes := targets.collectChanges(); len(changes) > 0 {
				f.Errorf("the edited replay had side effects: %s", strings.Join(changes, ", "))
			}
		})
	}
}
