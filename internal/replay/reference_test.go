package replay_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/replay"
	"reprise/internal/replay/edit"
	"reprise/testbed/knownissue"
)

// replayEdit records a Python script, and replays it with oldText replaced.
func replayEdit(t *testing.T, script, oldText, newText string) *replayer {
	t.Helper()
	script = "import ctypes, os, resource, select, signal, socket, termios, threading\nresource.setrlimit(resource.RLIMIT_CORE, (0, 0))\n" + script
	recordedPath := writeFile(t, filepath.Join(t.TempDir(), "main.py"), script)
	log, _ := shimtest.Record(t, python, "-I", "-S", recordedPath)
	sources, err := edit.ParseSources([]string{recordedPath + "=" + writeFile(t, recordedPath+".edited", strings.Replace(script, oldText, newText, 1))}, nil)
	requireNoError(t, err)
	return startReplay(t, log, replay.Options{Sources: sources, StallTimeout: 5 * time.Second})
}

func TestEditOfUnrecordedArgumentDiverges(t *testing.T) {
	for name, texts := range map[string][3]string{
		"mode":        {`os.open(__file__ + ".key", os.O_CREAT | os.O_WRONLY, 0o600)`, "0o600", "0o666"},
		"disposition": {`signal.signal(signal.SIGTERM, signal.SIG_IGN)`, "SIG_IGN", "SIG_DFL"},
		"timer":       {`signal.setitimer(signal.ITIMER_REAL, 500)`, "500", "600"},
		"epoll":       {`select.epoll().register(os.pipe()[0], select.EPOLLIN)`, "EPOLLIN", "EPOLLOUT"},
		"file times":  {`os.utime(__file__, (100, 200))`, "200", "300"},
		"ioctl":       {`socket.socket().setblocking(False)`, "False", "True"},
		"in a thread": {`threading.Thread(target=socket.socket().setsockopt, args=(socket.IPPROTO_IP, socket.IP_TTL, 17)).start()`, "17", "18"},
		"file offset": {`os.sendfile(os.pipe()[1], os.open(os.__file__, os.O_RDONLY), 10, 4)`, "10", "20"},
		"crash":       {`ctypes.string_at(0); os.mkdir("/")`, "ctypes.string_at(0)", "pass"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replayEdit(t, texts[0], texts[1], texts[2]).requireStatus(t, replay.StatusDiverged)
			session := replayEdit(t, texts[0], texts[0], "print('added', flush=True)\n"+texts[0])
			if output := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)).Stdout; output != "added\n" {
				t.Errorf("the output is %q, expected the added line", output)
			}
		})
	}
}

func TestEditedScriptMayEndByASentFaultSignal(t *testing.T) {
	replayEdit(t, "os.kill(os.getpid(), signal.SIGSEGV)", "os.kill", "print('added'); os.kill").requireStatus(t, replay.StatusReproduced)
	replayEdit(t, `ready = os.pipe()
child_pid = os.fork()
if child_pid == 0:
    os.write(ready[1], b"x")
    while True: pass
os.read(ready[0], 1); select.select([], [], [], 0.1); os.kill(child_pid, signal.SIGSEGV); os.wait()`, "os.wait()", "os.wait() # comment").requireStatus(t, replay.StatusReproduced)
}

func TestSourceIsFoundThroughASymbolicLink(t *testing.T) {
	directory := t.TempDir()
	realPath := writeFile(t, filepath.Join(directory, "releases/v1/push.py"), "print('original')")
	requireNoError(t, os.Symlink("releases/v1", filepath.Join(directory, "current")))
	log, _ := shimtest.Record(t, python, "-S", filepath.Join(directory, "current/push.py"))
	sources, err := edit.ParseSources([]string{realPath + "=" + writeFile(t, filepath.Join(directory, "edited.py"), "print('edited')")}, nil)
	requireNoError(t, err)
	session := startReplay(t, log, replay.Options{Sources: sources})
	if output := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)).Stdout; output != "edited\n" {
		t.Errorf("the output is %q, expected that of the edited file", output)
	}
}

func TestSourceThatIsNeverReadIsUnused(t *testing.T) {
	path := writeFile(t, filepath.Join(t.TempDir(), "unread"), "content")
	log, _ := shimtest.Record(t, "test", "-e", path)
	sources, err := edit.ParseSources([]string{path + "=" + path}, nil)
	requireNoError(t, err)
	if startReplay(t, log, replay.Options{Sources: sources}).requireStatus(t, replay.StatusReproduced); len(sources.ListUnused()) != 1 {
		t.Error("a source of which only the status was read counts as used")
	}
}

func TestEditOfAStoreToAMappedFileDiverges(t *testing.T) {
	const script = `import mmap; file = os.open(__file__ + ".data", os.O_CREAT | os.O_RDWR); os.write(file, b"x"); mmap.mmap(file, 1)[0] = 65`
	result, err := replayEdit(t, script, "= 65", "= 66").Run(t.Context())
	if requireNoError(t, err); result.Status == replay.StatusReproduced {
		err = errors.New("the edit is reproduced")
	}
	knownissue.ExpectFailure(t, "source-edit-of-mapped-file", "is reproduced", err)
}
