package agent_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/admission"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
)

func TestScriptsAreRegisteredSavedAndRemoved(t *testing.T) {
	h := startHarness(t, `host = "host1"`)
	scripts := []*testScript{h.admitScript("first"), h.admitScript("first"), h.admitScript("second")}
	var registration event.Script
	testcluster.WaitUntil(t, "the registration is saved without a flush", func() (isSaved bool) {
		registration, isSaved = h.readRun("second").scripts[scripts[2].ID]
		return isSaved
	})
	if registration.Host != "host1" || int(registration.PID) != os.Getpid() || int(registration.UID) != os.Getuid() || registration.BootID == "" {
		t.Errorf("the registration saved at admission is %+v, expected this process on host1", registration)
	}
	for path, expected := range map[string]fs.FileMode{scripts[0].ringPath: 0o600, h.settings.RingDirectory: 0o711, h.settings.SpoolDirectory: 0o700} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != expected {
			t.Errorf("%s is %v (error %v), expected mode %v", path, info, err, expected)
		}
	}
	for _, s := range scripts {
		s.writeRequests(5000)
	}
	for _, s := range scripts {
		if saved := h.finishScript(s); saved.duplicateCount != 0 {
			t.Errorf("%d events were saved twice", saved.duplicateCount)
		}
	}
	if count := h.readMetrics()["accesses_total"]; count != 3*5000*3 {
		t.Errorf("accesses_total is %v, expected %d", count, 3*5000*3)
	}
	testcluster.WaitUntil(t, "the rings are removed", func() bool {
		entries, err := os.ReadDir(h.settings.RingDirectory)
		return err == nil && len(entries) == 4 && entries[0].Name() == ".lease" &&
			strings.HasPrefix(entries[1].Name(), "sites-") && entries[2].Name() == admission.StepSocketName &&
			entries[3].Name() == admission.StepRefusalDirectoryName
	})
}

func TestIdleScriptHasHeartbeatsAndClockSamples(t *testing.T) {
	h := startHarness(t)
	h.admitScript("run")
	testcluster.WaitUntil(t, "heartbeats and a sample against a store are saved", func() bool {
		metadata, hasSample := h.readRun("run").metadata, false
		for _, element := range metadata {
			hasSample = hasSample || len(element.ClockSamples) != 0 && element.ClockSamples[0].Reference != ""
		}
		return hasSample && len(metadata) >= 5
	})
}

func TestEndOfChildComesFromKernel(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	for command, expected := range map[string]int64{"read line; exit 3": 3 << 8, "read line; kill -9 $$": int64(unix.SIGKILL)} {
		child, writer := exec.Command("sh", "-c", command), s.writer.PrepareFork()
		input, err := child.StdinPipe()
		h.requireNoError(errors.Join(err, child.Start()))
		writer.Start(s.writer, child.Process.Pid)
		writer.WriteEvent(&event.Event{Kind: event.KindInput, Call: event.CallUnrecordedExec})
		// The child stays a zombie, so that kernels before 6.15 have its status too.
		h.requireNoError(errors.Join(input.Close(), unix.Waitid(unix.P_PID, child.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil)))
		h.flushRun("r*")
		if end := h.readRun("run").events[event.ProcessKey{Script: s.ID, Number: writer.GetNumber()}][2]; end.Kind != event.KindEnd || end.Result != expected {
			t.Errorf("%q ends with %+v, expected wait status %d", command, end, expected)
		}
		_ = child.Wait() // both commands fail
	}
}

func (s *testScript) writeFileRead(path string, content []byte) (exitIndex uint64) {
	s.writeEvent(event.Event{Kind: event.KindEntry, Call: unix.SYS_OPENAT, Buffers: event.Buffers(nil).Append(event.RolePath, []byte(path))})
	s.writeEvent(event.Event{Kind: event.KindExit, Call: unix.SYS_OPENAT, Result: 4})
	s.writeEvent(event.Event{Kind: event.KindEntry, Call: unix.SYS_READ, Arguments: [6]uint64{4}})
	s.writeEvent(event.Event{Kind: event.KindExit, Call: unix.SYS_READ, Result: int64(len(content)), Buffers: event.Buffers(nil).Append(event.RolePayload, content)})
	s.writeEvent(event.Event{Kind: event.KindEntry, Call: unix.SYS_CLOSE, Arguments: [6]uint64{4}})
	s.writeEvent(event.Event{Kind: event.KindExit, Call: unix.SYS_CLOSE})
	return uint64(len(s.written) - 3)
}

func (s *testScript) writeMapping(t *testing.T, path string) (index uint64) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		t.Fatal(err)
	}
	buffers := event.Buffers(nil).Append(event.RoleFileStatus, unsafe.Slice((*byte)(unsafe.Pointer(&status)), unsafe.Sizeof(status)))
	s.writeEvent(event.Event{Kind: event.KindInput, Call: unix.SYS_MMAP, Result: 4096, Buffers: buffers.Append(event.RoleFilePath, []byte(path))})
	return uint64(len(s.written) - 1)
}

func generateBytes(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}

func TestCodeAndOversizedPayloadsBecomeBlobs(t *testing.T) {
	h := startHarness(t)
	s, module, oversized := h.admitScript("run"), generateBytes(2000), generateBytes(20<<20)
	moduleRead, dataRead, oversizedRead := s.writeFileRead("/lib/module.pyc", module), s.writeFileRead("/etc/data.json", module), s.writeFileRead("/data", oversized)
	h.flushRun("run")
	events := h.readRun("run").getRootEvents(s)
	for index, expected := range map[uint64][]byte{moduleRead: module, oversizedRead: oversized} {
		if !bytes.Equal(h.readBlob(events[index].Buffers.Find(event.RolePayload|event.RoleReference)), expected) {
			t.Errorf("the blob of event %d differs from its payload of %d bytes", index, len(expected))
		}
	}
	if !bytes.Equal(events[dataRead].Buffers.Find(event.RolePayload), module) {
		t.Error("the read of a data file has no inline payload")
	}
}

func TestEventThatFitsNoSegmentBecomesGap(t *testing.T) {
	h := startHarness(t)
	s := h.admitScript("run")
	s.writeEvent(event.Event{Kind: event.KindEntry, Call: unix.SYS_POLL, Buffers: event.Buffers(nil).Append(event.RoleStruct, generateBytes(9<<20))})
	s.isDropped[1] = true
	h.finishScript(s)
}

func TestMappedFileIsSavedUnlessItChanged(t *testing.T) {
	h := startHarness(t)
	s, content, directory := h.admitScript("run"), generateBytes(300_000), t.TempDir()
	stablePath, changedPath := filepath.Join(directory, "stable.so"), filepath.Join(directory, "changed.so")
	h.requireNoError(errors.Join(os.WriteFile(stablePath, content, 0o600), os.WriteFile(changedPath, content, 0o600)))
	h.KillNode("agent")
	stable, changed := s.writeMapping(t, stablePath), s.writeMapping(t, changedPath)
	h.requireNoError(os.WriteFile(changedPath, []byte("other"), 0o600))
	h.StartNodes()
	h.flushRun("run")
	events := h.readRun("run").getRootEvents(s)
	if !bytes.Equal(h.readBlob(events[stable].Buffers.Find(event.RoleFileContent|event.RoleReference)), content) {
		t.Error("the blob differs from the mapped file")
	}
	if gap, _ := event.FindGap(new(events[changed]), 0); gap.Kind != event.GapUnsupportedCall {
		t.Errorf("the mapping of a changed file has gap %+v, expected unsupported_call", gap)
	}
}

func TestInvalidRequestsGetAnError(t *testing.T) {
	h := startHarness(t)
	admitted := h.admitScript("run")
	for expected, script := range map[string]event.Script{
		"run name":      {Name: "script"},
		"script name":   {Name: "a/b", Run: "run"},
		"file exists":   {Name: "script", Run: "run", ID: admitted.ID},
		"PID namespace": {Name: "script", Run: "run", PID: 1},
	} {
		if _, err := h.newClient().Admit(&script); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Admit returned %v, expected an error about %q", err, expected)
		}
	}
	connection, err := net.Dial("unix", h.settings.SocketPath)
	h.requireNoError(err)
	defer connection.Close()
	_, err = connection.Write([]byte(`{"version":2}`))
	h.requireNoError(err)
	response := make([]byte, 200)
	if size, _ := connection.Read(response); !strings.Contains(string(response[:size]), "version 2, expected 1") {
		t.Errorf("the response is %q, expected an error that names the versions", response[:size])
	}
	h.finishScript(admitted)
}

func TestSecondAgentIsRejected(t *testing.T) {
	h := startHarness(t)
	if result := h.RunCommand("agent"); result.ExitStatus == 0 {
		t.Errorf("a second agent exited with %+v, expected a failure", result)
	}
	h.finishScript(h.admitScript("run"))
}
