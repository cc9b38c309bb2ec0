package e2e

import (
	"bufio"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
)

// remoteScript is a recorded remote.py, which the test drives over a socket.
type remoteScript struct {
	f           fixture
	pid         int
	connection  net.Conn
	replies     *bufio.Reader
	waitForExit func() driver.Result
}

func (f fixture) startRemoteScript(run string) remoteScript {
	f.Helper()
	listener := f.listen("tcp", "127.0.0.1:0")
	command := f.newScript(python, f.getTestdataPath("remote.py"), listener.Addr().String())
	script := remoteScript{f: f, waitForExit: f.startCommand(f.client.NewRecordCommand(run, scriptName, command))}
	f.requireNoError(listener.(*net.TCPListener).SetDeadline(time.Now().Add(commandTimeout)))
	var err error
	script.connection, err = listener.Accept()
	f.requireNoError(err)
	f.Cleanup(func() { _ = script.connection.Close() })
	f.requireNoError(script.connection.SetDeadline(time.Now().Add(commandTimeout)))
	script.replies = bufio.NewReader(script.connection)
	_, err = fmt.Fscanln(script.replies, &script.pid)
	f.requireNoError(err)
	return script
}

func (f fixture) listen(network, address string) net.Listener {
	f.Helper()
	listener, err := net.Listen(network, address)
	f.requireNoError(err)
	f.Cleanup(func() { _ = listener.Close() })
	return listener
}

// requestWrites returns once the script has made writeCount writes of size random bytes.
func (s remoteScript) requestWrites(writeCount, size int) {
	s.f.Helper()
	s.startWrites(writeCount, size)
	_, err := s.replies.ReadString('\n')
	s.f.requireNoError(err)
}

func (s remoteScript) startWrites(writeCount, size int) {
	s.f.Helper()
	_, err := fmt.Fprintln(s.connection, writeCount, size)
	s.f.requireNoError(err)
}

func (s remoteScript) finish() driver.Result {
	s.f.Helper()
	s.f.requireNoError(s.connection.Close())
	result := s.waitForExit()
	if result.ExitStatus != 0 {
		s.f.Fatalf("remote.py exited with %d: %s", result.ExitStatus, result.Stderr)
	}
	return result
}

func (f fixture) sealRun(run string) driver.Recording {
	f.Helper()
	recording, err := f.client.Seal(f.newContext(), run)
	f.requireNoError(err)
	return recording
}

func TestStoreKilledDuringRecording(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	script := f.startRemoteScript("crash")
	script.requestWrites(500, 100)
	script.startWrites(5000, 100)
	f.cluster.KillNode("store2")
	script.requestWrites(500, 100)
	_, err := script.replies.ReadString('\n')
	f.requireNoError(err)
	recorded := script.finish()

	recording := f.sealRun("crash")
	if recording.GapCount != 0 {
		t.Errorf("the recording has %d gaps, expected 0", recording.GapCount)
	}
	f.requireReproduction("crash", recorded)

	f.cluster.StartNodes()
	exports := map[string]bool{}
	for _, store := range []string{"store1", "store2", "store3"} {
		path := filepath.Join(t.TempDir(), store)
		testcluster.WaitUntil(t, store+" exports the recording", func() bool {
			return f.runCommand(f.client.NewCommand("export", recording.ID, "--store", store, "-o", path)).ExitStatus == 0
		})
		exports[f.readFile(path)] = true
	}
	if len(exports) != 1 {
		t.Errorf("the three stores exported %d different files, expected 1", len(exports))
	}
}

func TestScriptKilledDuringWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	script := f.startRemoteScript("killed")
	script.requestWrites(100, 10)
	script.startWrites(20000, 10)
	f.requireNoError(syscall.Kill(script.pid, syscall.SIGKILL))
	recorded := script.waitForExit()
	if expected := 128 + int(syscall.SIGKILL); recorded.ExitStatus != expected {
		t.Fatalf("the script exited with %d, expected %d", recorded.ExitStatus, expected)
	}
	f.requireReproduction("killed", recorded)
}

func TestReplayHaltsAtRunningScript(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	script := f.startRemoteScript("running")
	script.requestWrites(10, 10)
	early := f.sealRun("running")
	recorded := script.finish()

	f.requireHaltAtGap(f.replayRun(early.ID))
	f.requireReproduction("running", recorded)
}

// With the agent paused, a script floods its ring. Saved accesses and marked gaps
// must together be exactly the accesses of a run that did not overflow.
func TestOverflowIsCountedExactly(t *testing.T) {
	t.Parallel()
	const writeCount, floodSize = 3000, 64 << 10 // 188 MiB of payloads; the default ring_quota is 128 MiB
	f := newFixture(t)
	control := f.startRemoteScript("control")
	control.requestWrites(writeCount, 1)
	control.finish()
	flood := f.startRemoteScript("flood")
	resumeAgent := f.cluster.PauseNode("agent")
	flood.requestWrites(writeCount, floodSize)
	resumeAgent()
	flood.finish()

	nextAccess, gapKinds := 1, ""
	for _, row := range queryRows[driver.DumpRow](f, "dump", "flood") {
		firstAccess, accessCount := row.Access, 1
		if row.Gap != "" {
			if row.AccessCount == nil {
				t.Fatalf("the %s gap at access %d has no count", row.Gap, row.FirstAccess)
			}
			firstAccess, accessCount, gapKinds = row.FirstAccess, *row.AccessCount, gapKinds+row.Gap+" "
		}
		if firstAccess != nextAccess {
			t.Fatalf("dump continues at access %d, expected %d", firstAccess, nextAccess)
		}
		nextAccess += accessCount
	}
	if expected := f.sealRun("control").AccessCount; nextAccess-1 != expected || !strings.Contains(gapKinds, "overflow") {
		t.Errorf("accesses and gaps (%s) add up to %d, expected %d with an overflow gap", gapKinds, nextAccess-1, expected)
	}
	f.requireHaltAtGap(f.replayRun("flood"))
}
