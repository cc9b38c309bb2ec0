package replay_test

import (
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
		"mode":          {`os.open(__file__ + ".key", os.O_CREAT | os.O_WRONLY, 0o600)`, "0o600", "0o666"},
		"disposition":   {`signal.signal(signal.SIGTERM, signal.SIG_IGN)`, "SIG_IGN", "SIG_DFL"},
		"timer":         {`signal.setitimer(signal.ITIMER_REAL, 500)`, "500", "600"},
		"epoll":         {`select.epoll().register(os.pipe()[0], select.EPOLLIN)`, "EPOLLIN", "EPOLLOUT"},
		"file times":    {`os.utime(__file__, (100, 200))`, "200", "300"},
		"ioctl":         {`socket.socket().setblocking(False)`, "False", "True"},
		"in a thread":   {`threading.Thread(target=socket.socket().setsockopt, args=(socket.IPPROTO_IP, socket.IP_TTL, 17)).start()`, "17", "18"},
		"file offset":   {`os.sendfile(os.pipe()[1], os.open(os.__file__, os.O_RDONLY), 10, 4)`, "10", "20"},
		"MD5 key":       {`socket.socket().setsockopt(6, 14, b"\2\0\0\0\x7f\0\0\1" + bytes(122) + b"\3" + bytes(5) + b"old" + bytes(77))`, `"old"`, `"new"`},
		"priority":      {`os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))`, "param(0)", "param(5)"},
		"futex timeout": {`threading.Event().wait(0.1)`, "0.1", "900"},
		"removed wait":  {`threading.Event().wait(0.1)`, ".wait(0.1)", ""},
		"crash":         {`ctypes.string_at(0); os.mkdir("/")`, "ctypes.string_at(0)", "pass"},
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
	const preamble = `import mmap
def map_file(size):
    file = os.open(__file__ + ".data", os.O_CREAT | os.O_RDWR); os.ftruncate(file, size)
    return mmap.mmap(file, size)
def run_child(action):
    if os.fork() == 0: action(); os._exit(0)
    os.wait()
`
	for name, texts := range map[string][3]string{
		"unmapped at once":     {`map_file(1)[0] = 65`, "= 65", "= 66"},
		"mapped until the end": {`memory = map_file(100); memory[0] = 65; os._exit(0)`, "memory[0]", "memory[4]"},
		"added store":          {`memory = map_file(100); pass; select.select([], [], [], 0.001)`, "pass", "memory[7] = 1"},
		"removed store":        {`memory = map_file(100); memory[7] += 1; print(memory[7], flush=True)`, "memory[7] += 1", "pass"},
		"undone after a call":  {`memory = map_file(100); memory[0] = 65; os.chdir("/"); memory[0] = 0`, "= 65", "= 66"},
		"large":                {`memory = map_file(3 << 20); memory[2 << 20] = 65; memory.close()`, "= 65", "= 66"},
		"resized":              {`memory = map_file(8192); memory[5000] = 65; memory.resize(100); memory.resize(1 << 16)`, "= 65", "= 66"},
		"anonymous":            {`memory = mmap.mmap(-1, 100); run_child(lambda: memory.write(b"A")); print(memory[0])`, `b"A"`, `b"B"`},
		"in a thread":          {`memory = map_file(100); threading.Thread(target=memory.write, args=(b"A",)).start()`, `b"A"`, `b"B"`},
		"beside a child":       {`memory = map_file(100); memory[1] += 1; run_child(lambda: memory.write(b"AA")); memory[2] = memory[0] + 1`, "+ 1", "+ 2"},
		"killed":               {`memory = map_file(3 << 20); memory[0] = 65; os.kill(os.getpid(), 9)`, "= 65", "= 66"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := replayEdit(t, preamble+texts[0], texts[1], texts[2]).requireStatus(t, replay.StatusDiverged)
			if !strings.Contains(result.Divergence.Reason, "stored other bytes") {
				t.Errorf("the reason is %q, expected the store", result.Divergence.Reason)
			}
			for _, release := range []string{"del objects\n", "\n"} { // an edit that keeps the objects moves the mapping
				edited := strings.ReplaceAll(texts[0], "; ", "; print('added', flush=True); ")
				replayEdit(t, preamble+"objects = bytes(1 << 22); del objects\n"+texts[0], "del objects\n"+texts[0], release+edited).requireStatus(t, replay.StatusReproduced)
			}
		})
	}
}

func TestRemovedOutputBetweenStoresToOneFile(t *testing.T) {
	const script = `import mmap; file = os.open(__file__ + ".data", os.O_CREAT | os.O_RDWR); os.ftruncate(file, 100)
first, second = mmap.mmap(file, 100), mmap.mmap(file, 100)
first[0] = 65; print("between", flush=True); second[0] = 66; os.chdir("/")`
	replayEdit(t, script, `print("between", flush=True)`, "pass").requireStatus(t, replay.StatusReproduced)
	replayEdit(t, script, `print("between", flush=True); second[0] = 66`, "second[0] = 67").requireStatus(t, replay.StatusDiverged)
}

// The deadline of the sleep and the path come from the clock reads that follow the output.
func TestEditedOutputKeepsTheFollowingClockReads(t *testing.T) {
	const output = `print("old", flush=True)`
	const script = "import time\n" + output + "; time.sleep(0.001)\n" + output + "; os.access(str(time.time_ns()), 0)"
	for name, edited := range map[string]string{
		"changed": `print("new", flush=True)`, "removed": "pass", "added before": "print(time.time(), time.monotonic(), flush=True); " + output, "added after": output + "; " + output,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replayEdit(t, script, script, strings.ReplaceAll(script, output, edited)).requireStatus(t, replay.StatusReproduced)
		})
	}
	const twoReads = "import time\n" + output + "; os.access(f'{time.monotonic_ns()} {time.monotonic_ns()}', 0)"
	replayEdit(t, twoReads, "old", "new").requireStatus(t, replay.StatusReproduced)
	replayEdit(t, twoReads, output, "print('added', flush=True); "+output).requireStatus(t, replay.StatusReproduced)
	replayEdit(t, script, "0.001", "0.001001").requireStatus(t, replay.StatusDiverged)
}

// Some versions of Python read the monotonic clock for each print, and the script's own read gets the first of those answers.
func TestRemovedOutputKeepsAMonotonicRead(t *testing.T) {
	const output = `print("old", flush=True)`
	result, err := replayEdit(t, "import time\n"+output+"; os.access(str(time.monotonic_ns()), 0)", output, "pass").Run(t.Context())
	if requireNoError(t, err); result.Divergence != nil {
		err = result.Divergence
	}
	knownissue.ExpectIntermittentFailure(t, "source-edit-shifts-monotonic-reads", "the call differs", err)
}

func TestEditedScriptRunsOutOfMemoryAsRecorded(t *testing.T) {
	const limit = "resource.setrlimit(resource.RLIMIT_AS, (int(open('/proc/self/statm').read().split()[0]) * 4096 + (40 << 20),) * 2)\nparts = []\n"
	const report = "\nexcept MemoryError:\n count = len(parts); parts = None; os.access(str(count), 0)"
	for name, testCase := range map[string][3]string{
		"one allocation":   {"try: parts.append(bytearray(400 << 20))", "pass", "pass"},
		"after an edit":    {"try: parts.append(bytearray(400 << 20))", "pass", "print(len(bytearray(3 << 20)))"},
		"growth":           {"try: parts.append(bytearray(1 << 20)); parts[0] *= 400", "pass", "print(len(bytearray(3 << 20)))"},
		"series of blocks": {"try:\n while True: parts.append(bytearray(1 << 20))", "pass", "pass"},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := replayEdit(t, "pass\n"+limit+testCase[0]+report, testCase[1], testCase[2]).Run(t.Context())
			if requireNoError(t, err); result.Divergence != nil {
				t.Errorf("divergence %v, expected none", result.Divergence)
			}
		})
	}
	result, err := replayEdit(t, limit+"try: bytearray(400 << 20)"+report, "400", "4").Run(t.Context())
	if requireNoError(t, err); result.Divergence == nil {
		t.Error("no divergence, expected the smaller allocation to succeed")
	}
}

func TestAddedClockReadKeepsTheLaterValues(t *testing.T) {
	result, err := replayEdit(t, "import time\npass; os.access(str([time.time_ns(), time.time_ns()]), 0)", "pass", "time.time()").Run(t.Context())
	if requireNoError(t, err); result.Divergence != nil {
		err = result.Divergence
	}
	knownissue.ExpectIntermittentFailure(t, "source-added-clock-read-shifts-values", "the call differs", err)
}

func TestRemovedOutputKeepsAStoreToASecondMapping(t *testing.T) {
	const output = `print("old", flush=True)`
	result, err := replayEdit(t, `import mmap
file = open(__file__ + ".data", "w+b"); file.truncate(4096)
first, second = mmap.mmap(file.fileno(), 4096), mmap.mmap(file.fileno(), 4096)
first[0] = 1; `+output+`; os.access(str(second[0]), 0)`, output, "pass").Run(t.Context())
	if requireNoError(t, err); result.Divergence != nil {
		err = result.Divergence
	}
	knownissue.ExpectFailure(t, "source-removed-print-loses-mapped-store", "the call differs", err)
}

func TestEditedShellScriptMayRedirectOnlyItsAddedOutput(t *testing.T) {
	const function = "get_vlan() {\n#EDIT\necho 100\n}\n"
	for _, shell := range []string{"bash", "dash"} {
		for name, script := range map[string]string{
			"first line":   "#EDIT\n/bin/true\necho 100\n",
			"substitution": function + "echo $(get_vlan)\n",
			"pipeline":     function + "get_vlan | cat\n",
			"file":         function + "get_vlan >$0.out; cat $0.out\n",
		} {
			t.Run(shell+" "+name, func(t *testing.T) {
				t.Parallel()
				files := [][2]string{{"main.sh", script}}
				session, _ := recordAndEdit(t, shell, files, "echo added >&2; echo again >/dev/stderr", replay.Options{})
				if replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)); replayed.Stdout != "100\n" || replayed.Stderr != "added\nagain\n" {
					t.Errorf("replayed %+v, expected the recorded stdout and the added stderr", replayed)
				}
				lines := []string{"exec >&-", "echo added >&- || :"}
				if name != "first line" {
					lines = append(lines, "exec >&2", "echo added", "{ echo 100; return; } >&2", "{ echo added >&3; } 3>&1 >&2")
				}
				for _, line := range lines {
					session, _ := recordAndEdit(t, shell, files, line, replay.Options{})
					if result, err := session.Run(t.Context()); err != nil || result.Divergence == nil {
						t.Errorf("adding %q gives no divergence (error %v)", line, err)
					}
				}
			})
		}
	}
}

func TestEditThatUsesSavedPipeDiverges(t *testing.T) {
	for _, statement := range []string{"os.dup(1)", "saved = os.dup(1); os.write(saved, b'x'); os.close(saved)"} {
		replayEdit(t, "os.dup2(os.pipe()[1], 1); pass", "pass", statement).requireStatus(t, replay.StatusDiverged)
	}
}

func TestEditedTimeoutOfProcessWithThreadsDiverges(t *testing.T) {
	const preamble = "import time; event = threading.Event(); thread = threading.Thread(target=int); thread.start(); thread.join()\n"
	// The second thread sets the event a while after the first one has begun to wait for it.
	const setLater = `def set_event():
    while not event._cond._waiters: time.sleep(0.01)
    time.sleep(0.5); event.set()
threading.Thread(target=set_event).start()
`
	const watchdog = `threading.Thread(target=event.wait, args=[900], daemon=True).start()
while not event._cond._waiters: time.sleep(0.01)
time.sleep(0.25); time.sleep(0.25)
`
	for name, texts := range map[string][3]string{
		"longer":           {"event.wait(0.1)", "0.1", "900"},
		"shorter":          {"event.wait(0.1)", "0.1", "0.001"},
		"unlimited":        {"event.wait(0.1)", "0.1", ""},
		"removed":          {"event.wait(0.1)", "event.wait(0.1)", "pass"},
		"was short":        {"event.wait(0.009)", "0.009", "900"},
		"lock":             {"lock = threading.Lock(); lock.acquire(); lock.acquire(timeout=0.1)", "0.1", "900"},
		"in a thread":      {"threading.Thread(target=event.wait, args=[0.1]).start()", "0.1", "900"},
		"before the event": {setLater + "event.wait(900)", "900", ".02"},
		"at the exit":      {watchdog, "900", ".02"},
		"at an exec":       {watchdog + "os.execv('/bin/true', ['true'])", "900", ".02"},
		"at a kill":        {watchdog + "os.kill(os.getpid(), 9)", "900", ".02"},
		"added timeout":    {setLater + "event.wait(None)", "None", "0.02"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script := preamble + texts[0] + "\nos.chdir('/')"
			replayEdit(t, script, texts[1], texts[2]).requireStatus(t, replay.StatusDiverged)
			replayEdit(t, script, texts[0], "print('added', flush=True)\n"+texts[0]).requireStatus(t, replay.StatusReproduced)
		})
	}
	replayEdit(t, preamble+setLater+"event.wait(900)", "900", "800").requireStatus(t, replay.StatusReproduced) // neither timeout expires
}

func TestAddedClockReadKeepsTheDeadlineOfAWait(t *testing.T) {
	const script = `import time; thread = threading.Thread(target=int); thread.start(); thread.join()
deadline = time.time() + 0.5
pass
threading.Event().wait(deadline - time.time()); print(time.time())`
	replayEdit(t, script, "pass", "time.time(); time.time()").requireStatus(t, replay.StatusReproduced)
}

func TestEditedOutputBesideRecordedRedirection(t *testing.T) {
	const script = "echo a\necho b >&2\necho c >$0.out\n/bin/true\nexec >&-\necho d 2>/dev/null\nexit 0"
	for _, shell := range []string{"bash", "dash"} {
		path := writeFile(t, filepath.Join(t.TempDir(), "main.sh"), script)
		log, _ := shimtest.Record(t, shell, path)
		for texts, expected := range map[[2]string]string{
			{"echo a", "echo x"}: "x\n|b\n", {"echo b", "echo x"}: "a\n|x\n", {"echo a", ""}: "|b\n", {"echo b >&2", ""}: "a\n|",
			{"echo a", "echo x >&2; echo a"}: "a\n|x\nb\n", {"exec >&-", ""}: "",
		} {
			editedPath := writeFile(t, path+".edited", strings.Replace(script, texts[0], texts[1], 1))
			sources, err := edit.ParseSources([]string{path + "=" + editedPath}, nil)
			requireNoError(t, err)
			session := startReplay(t, log, replay.Options{Sources: sources})
			if expected == "" {
				session.requireStatus(t, replay.StatusDiverged)
			} else if replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)); replayed.Stdout+"|"+replayed.Stderr != expected {
				t.Errorf("%s with the edit %q replayed %+v, expected %q", shell, texts, replayed, expected)
			}
		}
	}
}
