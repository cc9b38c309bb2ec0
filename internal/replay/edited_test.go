package replay_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/model/event"
	"reprise/internal/replay"
	"reprise/internal/replay/edit"
)

// recordAndEdit records files[0] with the interpreter, and replays it with "#EDIT" in each file replaced.
func recordAndEdit(t *testing.T, interpreter string, files [][2]string, replacement string, options replay.Options) (*replayer, shimtest.Outcome) {
	t.Helper()
	recordedDirectory, editedDirectory := t.TempDir(), t.TempDir()
	for _, file := range files {
		writeFile(t, filepath.Join(recordedDirectory, file[0]), strings.ReplaceAll(file[1], "#EDIT", ""))
		writeFile(t, filepath.Join(editedDirectory, file[0]), strings.ReplaceAll(file[1], "#EDIT", replacement))
	}
	log, recorded := shimtest.Record(t, interpreter, filepath.Join(recordedDirectory, files[0][0]))
	var err error
	if options.Sources, err = edit.ParseSources([]string{recordedDirectory + "=" + editedDirectory}, nil); err != nil {
		t.Fatal(err)
	}
	return startReplay(t, log, options), recorded
}

const pythonScript = `
import logging, os, random, socket, ssl, sys, time
logging.basicConfig(format="%(message)s %(asctime)s")
a, b = socket.socketpair()
request = b"SET vlan 12"
for _ in range(3):
    #EDIT
    a.send(request + ssl.RAND_bytes(4))
    print(b.recv(100), random.random(), time.monotonic())
`

// Reversing the list stands for an edit that changes the order of a set of threads.
const threadedScript = `
import os, threading, time
threads = [threading.Thread(target=time.sleep, args=[index / 20]) for index in range(1, 5)]
for thread in threads: thread.start()
#EDIT
for thread in threads: thread.join()
print(os.urandom(4))
`

func TestEditedSourceMayAddOutput(t *testing.T) {
	testCases := []struct {
		name, interpreter, replacement string
		files                          [][2]string
	}{
		{"print", python, `print("added", time.time(), flush=True)`, [][2]string{{"main.py", pythonScript}}},
		{"log line", python, `logging.warning("added")`, [][2]string{{"main.py", pythonScript}}},
		{"more memory", python, `print("added", len([str(x) for x in range(300000)]), len(bytearray(50 << 20)), file=sys.stderr)`, [][2]string{{"main.py", pythonScript}}},
		{"module", python, `print("added")`, [][2]string{{"main.py", "import module"}, {"module.py", pythonScript}}},
		{"other waits", python, `print("added"); threads.reverse()`, [][2]string{{"main.py", threadedScript}}},
		{"bash", "bash", `echo added; echo "added $x" >&2`, [][2]string{{"main.sh", "x=$(date +%N)\n#EDIT\necho $x | cat\necho $RANDOM >&2\n"}}},
		{"stream by name", "bash", `echo "added $x" >/dev/stderr`, [][2]string{{"main.sh", "x=$(date +%N)\n#EDIT\necho $x | cat\necho $RANDOM >/dev/stderr\n"}}},
		{"before output to a file", "bash", `echo added`, [][2]string{{"main.sh", "#EDIT\necho 0 >$0.counter\necho $RANDOM\n"}}},
		{"tcl", "tclsh", `puts "added $x"`, [][2]string{{"main.tcl", "set x [expr rand()]\n#EDIT\nputs [exec date +%N]\n"}}},
		{"ruby", "ruby", `puts "added #{x}"`, [][2]string{{"main.rb", "x = rand\n#EDIT\nputs x, `date +%N`\n"}}},
		{"node", "/usr/bin/node", `console.log("added", x);`, [][2]string{{"main.js", "const x = Math.random();\nconsole.log(x);\n#EDIT\nconsole.log(Math.random());\n"}}},
		{"size by statx", "/usr/bin/node", `console.log("added");`, [][2]string{
			{"main.js", "console.log(Math.random());\neval(require('fs').readFileSync(__dirname + '/part.js').toString());\n"}, {"part.js", "#EDIT\n1;"}}},
		{"perl", "perl", `print STDERR "added ", time, "\n";`, [][2]string{{"main.pl", "my $x = rand;\n#EDIT\nprint qq{$x\\n}, `date +%N`;\n"}}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			session, recorded := recordAndEdit(t, testCase.interpreter, testCase.files, testCase.replacement, replay.Options{})
			replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced))
			addedCount := 0
			for _, stream := range []*string{&replayed.Stdout, &replayed.Stderr} {
				original := ""
				for line := range strings.Lines(*stream) {
					if strings.HasPrefix(line, "added") {
						addedCount++
					} else {
						original += line
					}
				}
				*stream = original
			}
			if addedCount == 0 || replayed != recorded {
				t.Errorf("replayed %+v with %d added lines, recorded %+v", replayed, addedCount, recorded)
			}
		})
	}
}

// An added line changes the line numbers of the traceback, which quotes the edited file and a library.
func TestEditedScriptPrintsTraceback(t *testing.T) {
	const script = "import json\ndef parse():\n    #EDIT\n    json.loads('{')\nparse()\n"
	session, recorded := recordAndEdit(t, python, [][2]string{{"main.py", script}}, "print('added')\n", replay.Options{})
	replayed := session.getOutcome(session.requireStatus(t, replay.StatusReproduced))
	expected := strings.NewReplacer("line 5, in <module>", "line 6, in <module>", "line 4, in parse", "line 5, in parse").Replace(recorded.Stderr)
	if replayed.Stdout != "added\n" || replayed.Stderr != expected || replayed.WaitStatus != recorded.WaitStatus {
		t.Errorf("replayed %+v, expected the traceback %q", replayed, expected)
	}
}

func TestEditedRequestDiverges(t *testing.T) {
	session, _ := recordAndEdit(t, python, [][2]string{{"main.py", pythonScript}}, `request = b"SET vlan 13"`, replay.Options{})
	divergence := session.requireStatus(t, replay.StatusDiverged).Divergence
	expected, actual := string(divergence.Expected.Buffers.Find(event.RolePayload)), string(divergence.Actual.Buffers.Find(event.RolePayload))
	if !strings.HasPrefix(expected, "SET vlan 12") || !strings.HasPrefix(actual, "SET vlan 13") || divergence.Access != divergence.Expected.Access {
		t.Errorf("diverged at access %d with expected %q and actual %q", divergence.Access, expected, actual)
	}
}

func TestEditedScriptThatMakesNoCallDiverges(t *testing.T) {
	for replacement, reason := range map[string]string{
		"while True: pass": "made no call", "while True: time.time()": "not recorded", "import _thread; lock = _thread.allocate_lock(); lock.acquire(); lock.acquire()": "",
		"os.abort()": "differs", "os.unlink(__file__)": "differs",
	} {
		session, _ := recordAndEdit(t, python, [][2]string{{"main.py", pythonScript}}, replacement, replay.Options{StallTimeout: time.Second})
		if divergence := session.requireStatus(t, replay.StatusDiverged).Divergence; !strings.Contains(divergence.Reason, reason) {
			t.Errorf("%s diverged because %q, expected %q", replacement, divergence.Reason, reason)
		}
	}
}

// A program is mapped, so its recorded content would run in place of the edited one.
func TestEditedProgramIsRefused(t *testing.T) {
	log, _ := shimtest.Record(t, "bash", "-c", "/usr/bin/date; :")
	for replacement, isRefused := range map[string]bool{"/usr/bin/echo": true, "/usr/bin/date": false} {
		sources, err := edit.ParseSources([]string{"/usr/bin/date=" + replacement}, nil)
		if err != nil {
			t.Fatal(err)
		}
		_, err = startReplay(t, log, replay.Options{Sources: sources}).Run(t.Context())
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "/usr/bin/date") {
			t.Errorf("with %s the error is %v, expected one that names the program: %v", replacement, err, isRefused)
		}
	}
}
