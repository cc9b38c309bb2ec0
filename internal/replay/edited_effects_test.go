package replay_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise/internal/capture/shim/shimtest"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/replay"
	"reprise/internal/replay/edit"
	"reprise/testbed/knownissue"
)

func TestEditOfCallWithEffectDiverges(t *testing.T) {
	const block, unblock = "signal.pthread_sigmask(signal.SIG_BLOCK, [10])", "signal.pthread_sigmask(signal.SIG_UNBLOCK, [10])"
	const handler, send = "signal.signal(10, lambda *_: None)\n", "os.kill(os.getpid(), 10)"
	const restore = "signal.pthread_sigmask(signal.SIG_SETMASK, signal.pthread_sigmask(signal.SIG_BLOCK, [12]))\n"
	const cache = "os.chdir(os.path.dirname(__file__)); os.mkdir('__pycache__'); "
	for name, texts := range map[string][3]string{
		"blocked signal":       {handler + "pass\n" + restore + send, "pass", block},
		"blocked fatal signal": {"pass\n" + send, "pass", block},
		"unblocked signal":     {handler + block + "\n" + send + "\n" + unblock, block, "pass"},
		"pending at exit":      {block + "\n" + send, block, "pass"},
		"pending after exec":   {block + "\n" + send + "; os.execv('/bin/true', ['true'])", block, "pass"},
		"pending from child":   {block + "\nif not os.fork(): os.kill(os.getppid(), 10); os._exit(0)\nos.wait()", block, "pass"},
		"blocked later":        {block + "\n" + send + "\nos.chdir('/'); " + unblock, block + "\n" + send, send + "\n" + block},
		"briefly unblocked":    {block + "\n" + send + "\npass", "pass", unblock + "; " + block},
		"signalfd":             {block + "\n" + send + "\nos.read(ctypes.CDLL(None).signalfd(-1, (512).to_bytes(128, 'little'), 0), 128)", block, "pass"},
		"link to time zone":    {`if 1: os.symlink("/usr/share/zoneinfo/UTC", __file__ + ".zone")`, "if 1", "if 0"},
		"removal of cache":     {cache + "os.rmdir('__pycache__')", "os.rmdir", "str"},
		"redirection":          {"os.dup2(2, os.pipe()[1])", "os.dup2", "max"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replayEdit(t, texts[0], texts[1], texts[2]).requireStatus(t, replay.StatusDiverged)
			session := replayEdit(t, texts[0], texts[0], restore+"print('added', flush=True)\n"+texts[0])
			if output := session.getOutcome(session.requireStatus(t, replay.StatusReproduced)).Stdout; output != "added\n" {
				t.Errorf("the output is %q, expected the added line", output)
			}
		})
	}
}

func TestEditThatUnblocksSignalHaltsOnlyIfItMayBePending(t *testing.T) {
	const block = "signal.pthread_sigmask(signal.SIG_BLOCK, [10])\n"
	for ending, expected := range map[string]replay.Status{
		"os.chdir('/')": replay.StatusReproduced,
		"os.kill(os.getpid(), 10); os.kill(os.getpid(), 9)":           replay.StatusGap,
		"os.kill(os.getpid(), 10); signal.signal(10, signal.SIG_IGN)": replay.StatusGap,
	} {
		replayEdit(t, block+ending, block, "").requireStatus(t, expected)
		replayEdit(t, block+ending, block, block+"print('added', flush=True)\n").requireStatus(t, replay.StatusReproduced)
	}
}

func TestEditThatUnblocksSignalOfEndedThreadHalts(t *testing.T) {
	const block = "signal.pthread_sigmask(signal.SIG_BLOCK, [10])"
	const script = "import threading, time\ndef send_signal(): " + block + "; signal.raise_signal(10)\n" +
		"thread = threading.Thread(target=send_signal); thread.start(); thread.join()\n" +
		"while os.access(f'/proc/self/task/{thread.native_id}', 0): time.sleep(0.01)\npass"
	replayEdit(t, script, "[10]", "[  ]").requireStatus(t, replay.StatusGap)
	replayEdit(t, script, "pass", "print('added')").requireStatus(t, replay.StatusReproduced)
}

func TestEditThatUnblocksSignalOfRunningThreadHalts(t *testing.T) {
	const script = `is_blocked = threading.Event()
def wait_forever(): signal.pthread_sigmask(signal.SIG_BLOCK, [10]); is_blocked.set(); threading.Event().wait()
thread = threading.Thread(target=wait_forever, daemon=True); thread.start(); is_blocked.wait()
signal.pthread_kill(thread.ident, 10)
`
	for _, ending := range []string{"pass", "os.execv('/bin/true', ['true'])", "os.kill(os.getpid(), 9)", "signal.signal(10, signal.SIG_IGN)"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			replayEdit(t, script+ending, "[10]", "[  ]").requireStatus(t, replay.StatusGap)
			replayEdit(t, script+ending, ending, "print('added', flush=True); "+ending).requireStatus(t, replay.StatusReproduced)
		})
	}
}

func TestKernelTransferOfEditedFileDiverges(t *testing.T) {
	for name, statement := range map[string]string{
		"socket": `pair = socket.socketpair(); pair[0].sendfile(open("request", "rb"))`,
		"copy":   `shutil.copy2("request", "../backup")`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := writeFile(t, filepath.Join(t.TempDir(), "scripts/request"), "vlan 100")
			log, _ := shimtest.Record(t, python, "-c", "import os, shutil, socket, sys; os.chdir(sys.argv[1]); "+statement, filepath.Dir(path))
			for content, expected := range map[string]replay.Status{
				"vlan 100": replay.StatusReproduced, "vlan 200": replay.StatusDiverged, "vlan 1000": replay.StatusDiverged, "vlan 10": replay.StatusDiverged,
			} {
				sources, err := edit.ParseSources([]string{path + "=" + writeFile(t, filepath.Join(t.TempDir(), "edited"), content)}, nil)
				requireNoError(t, err)
				divergence := startReplay(t, log, replay.Options{Sources: sources}).requireStatus(t, expected).Divergence
				if content == "vlan 200" && !strings.Contains(divergence.Reason, "moves other bytes") {
					t.Errorf("diverged because %q, expected the transfer", divergence.Reason)
				}
			}
		})
	}
}

func TestUneditedDirectoryReplaysAsRecorded(t *testing.T) {
	for name, script := range map[string]string{
		"absent file":      `[ -e hosts ]; if [ -e marker ]; then echo present; else echo absent; fi; : >marker; [ -e marker ] && echo created`,
		"written file":     `echo started >state; read -r line <state; echo $line; cat state; echo finished >state`,
		"written by child": `(echo started >new; mv new state); read -r line <state; echo $line; echo finished >state`,
		"new log":          `echo started >>log; read -r line <log; echo $line; cat log; echo finished >>log`,
		"appended":         `echo core-3 >>hosts; cat hosts`,
		"shared offset":    `{ read -r line; head -1 >/dev/null; read -r line; echo $line; } <hosts`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, directory := testcluster.Start(t), t.TempDir()
			writeFile(t, filepath.Join(directory, "hosts"), "name\ncore-1\ncore-2\n")
			path := writeFile(t, filepath.Join(directory, "main.sh"), "cd ${0%/*}\n"+script)
			recorded := cluster.RequireSuccess("record", "--required", "--run", "job", "bash", path)
			if replayed := cluster.RequireSuccess("replay", "job", "--source", directory+"="+directory); replayed != recorded {
				t.Errorf("replayed %q, recorded %q", replayed, recorded)
			}
		})
	}
}

func TestEditOfFileWhoseContentSurvivesIsNotDropped(t *testing.T) {
	cluster := testcluster.Start(t)
	for index, testCase := range [][2]string{
		{"mv lib.new lib.sh", "vlan 999"}, {"echo : >default; mv -n default lib.sh", "vlan 999"}, {"mv lib.sh saved; mv saved lib.sh", "vlan 999"},
		{": >>lib.sh", "vlan 999"}, {"echo '# ran' >>lib.sh", "has changed a part"}, {"echo -n e 1<>lib.sh", "has changed a part"},
	} {
		run, directory, editedDirectory := fmt.Sprint("job", index), t.TempDir(), t.TempDir()
		script := "cd ${0%/*}\n" + testCase[0] + "\n. ./lib.sh\n"
		writeFile(t, editedDirectory+"/main.sh", script)
		writeFile(t, editedDirectory+"/lib.sh", "echo vlan 999 >out # edited\n")
		writeFile(t, directory+"/lib.sh", "echo vlan 100 >out\n")
		cluster.RequireSuccess("record", "--required", "--run", run, "bash", writeFile(t, directory+"/main.sh", script))
		if replayed := cluster.RunCommand("replay", run, "--source", directory+"="+editedDirectory); replayed.ExitStatus == 0 || !strings.Contains(replayed.Stderr, testCase[1]) {
			t.Errorf("after %q the replay is %+v, expected a failure with %q", testCase[0], replayed, testCase[1])
		}
	}
}

func TestEditOfRenamedOrLinkedFileIsRun(t *testing.T) {
	const exchange = python + ` -S -c 'import ctypes; ctypes.CDLL(None).renameat2(-100, b"lib.sh", -100, b"../new", 2)'`
	cluster := testcluster.Start(t)
	// Each case has the commands, a command that prepares the edited directory, and the expected output or error.
	for index, testCase := range [][3]string{
		{"mv lib.sh new; . ./new", "", "edited\n"},
		{"ln lib.sh new; . ./new; . ./lib.sh", "", "edited\nedited\n"},
		{"ln -s lib.sh new; . $PWD/new; . ./new", "", "edited\nedited\n"},
		{"ln -s $PWD ../new; mv ../new ../current; . ${PWD%/*}/current/lib.sh", "", "edited\n"},
		{"mv lib.sh ../first; ln ../first ../second; rm ../first; cat ../second", "", "echo edited\n"},
		{"mkdir ../new; mv lib.sh ../new; mv ../new ../current; . ../current/lib.sh", "", "edited\n"},
		{"cd ..; mv app old; mkdir app; echo echo data >app/lib.sh; . old/lib.sh; . app/lib.sh", "", "edited\ndata\n"},
		{"mv lib.sh new; echo echo data >lib.sh; . ./new; . ./lib.sh", "", "edited\ndata\n"},
		{"ln lib.sh new; rm new; echo echo data >new; . ./new; . ./lib.sh", "", "data\nedited\n"},
		{"ln lib.sh new; echo echo data >new; . ./lib.sh", "", "data\n"},
		{"echo echo data >../new; mv ../new lib.sh; . ./lib.sh", "", "data\n"},
		{"echo echo data >../new; " + exchange + "; . ../new; . ./lib.sh", "", "edited\ndata\n"},
		{"echo data >new; exec 3<new; mv lib.sh new; exec 4<new; rm new; cat <&3; cat <&4", "", "data\necho edited\n"},
		{"echo echo data >../new; ln -f ../new lib.sh; . ./lib.sh", "", "data\n"},
		{"echo echo data >../new; ln -sf ../new lib.sh; . $PWD/lib.sh", "", "data\n"},
		{"mkdir ../new; echo echo data >../new/x; mv ../new/x ../new/lib.sh; mv ../new sub; . sub/lib.sh", "mkdir sub; cp lib.sh sub", "data\n"},
		{"ln -s main.sh new; ln -sf lib.sh new; . ./new", "cp main.sh new", "edited\n"},
		{"mv ../app ../old; mkdir ../app; echo : >../app/lib.sh; . ./lib.sh", "", "edited\n"},
		{"ln lib.sh ../first; . ./lib.sh; mv lib.sh ../second; cd ..; . ./first; . ./second", "", "edited\nedited\nedited\n"},
		{"mv lib.sh new; . ./new", "mv lib.sh new", "edited\n"},
		{"mv lib.sh new; . ./new", "cp -p ../app/new new", "original\n"},
		{"ln lib.sh new; . ./new", "echo echo other >new", "differ; name the edited files"},
		{"mv lib.sh new; echo : >>new; . ./new", "", "has changed a part"},
	} {
		run, directory := fmt.Sprint("job", index), t.TempDir()
		script := "cd ${0%/*}\n" + testCase[0] + "\n"
		writeFile(t, directory+"/edited/main.sh", script)
		writeFile(t, directory+"/edited/lib.sh", "echo edited\n")
		writeFile(t, directory+"/app/lib.sh", "echo original\n")
		cluster.RequireSuccess("record", "--required", "--run", run, "bash", writeFile(t, directory+"/app/main.sh", script))
		requireNoError(t, exec.Command("sh", "-ec", "cd $0/edited; "+testCase[1], directory).Run())
		replayed := cluster.RunCommand("replay", run, "--source", directory+"/app="+directory+"/edited")
		if expected := testCase[2]; strings.HasSuffix(expected, "\n") && (replayed.ExitStatus != 0 || replayed.Stdout != expected) ||
			!strings.HasSuffix(expected, "\n") && (replayed.ExitStatus == 0 || !strings.Contains(replayed.Stderr, expected)) {
			t.Errorf("with %q the replay is %+v, expected %q", testCase[:2], replayed, expected)
		}
	}
}

// recordRenameAndRead records a script that renames app/lib.sh, and one that then runs it. It returns the argument of --source.
func recordRenameAndRead(t *testing.T, cluster *testcluster.Cluster, run, rename, editedContent string) string {
	directory := t.TempDir()
	for name, content := range map[string]string{"/app": "echo original\n", "/edited": editedContent} {
		writeFile(t, directory+name+"/main.sh", ". ${0%/*}/../new.sh\n")
		writeFile(t, directory+name+"/lib.sh", content)
	}
	cluster.RequireSuccess("record", "--required", "--run", run, "--name", "renamer", "sh", "-ec", "cd $0; "+rename, directory)
	cluster.RequireSuccess("record", "--required", "--run", run, "--name", "reader", "bash", directory+"/app/main.sh")
	return directory + "/app=" + directory + "/edited"
}

func TestEditOfFileThatAnotherScriptRenamedIsRefused(t *testing.T) {
	cluster := testcluster.Start(t)
	// Each case has the commands of the first script, the local file, and the expected output, which is empty for a refusal.
	for index, testCase := range [][3]string{
		{"mv app/lib.sh new.sh", "echo original\necho added\n", ""},
		{"mv app/lib.sh new.sh", "echo ORIGINAL\n", ""},
		{"ln app/lib.sh new.sh", "echo edited\n", ""},
		{"mv app/lib.sh new.sh", "echo original\n", "original\n"},
		{"mv app/lib.sh new.sh; echo echo data >new.sh", "echo edited\n", "data\n"},
		{"mv app/lib.sh new.sh; echo echo data >other; mv other new.sh", "echo edited\n", "data\n"},
	} {
		run := fmt.Sprint("job", index)
		arguments := []string{"replay", run, "--source", recordRenameAndRead(t, cluster, run, testCase[0], testCase[1])}
		replayed := cluster.RunCommand(arguments...)
		_, advice, isRefused := strings.Cut(strings.TrimSpace(replayed.Stderr), "has renamed or linked; add ")
		if expected := testCase[2]; isRefused != (expected == "") || isRefused == (replayed.ExitStatus == 0) || !strings.HasSuffix(replayed.Stdout, expected) {
			t.Errorf("with %q the replay is %+v, expected the output %q", testCase[:2], replayed, expected)
		} else if isRefused {
			if output := cluster.RequireSuccess(append(arguments, strings.Fields(advice)...)...); !strings.HasSuffix(output, strings.Fields(testCase[1])[len(strings.Fields(testCase[1]))-1]+"\n") {
				t.Errorf("with %q and %s the output is %q, expected that of the edit", testCase[:2], advice, output)
			}
		}
	}
}

func TestEditOfFileThatSeveralScriptsRenamedIsRefused(t *testing.T) {
	cluster := testcluster.Start(t)
	// Each case has the commands of its scripts, the local lib.sh, and the expected output, which is empty for a refusal.
	for index, testCase := range [][3]string{
		{"mv app/lib.sh a.sh|mv a.sh b.sh; . ./b.sh", "echo edited\n", ""},
		{"mv app/lib.sh a.sh|mv a.sh b.sh|mv b.sh c.sh; mv c.sh d.sh|. ./d.sh", "echo edited\n", ""},
		{"mv app/lib.sh a.sh|mv a.sh b.sh; . ./b.sh", "echo original\n", "original\n"},
		{"mv app/lib.sh a.sh|mv a.sh b.sh; echo echo data >b.sh|. ./b.sh", "echo edited\n", "data\n"},
		{"mv app/lib.sh a.sh|mv a.sh b.sh; rm b.sh; echo echo data >b.sh; . ./b.sh", "echo edited\n", "data\n"},
		{"mv app/lib.sh a.sh|mv a.sh app/lib.sh; . $0/app/lib.sh", "echo edited\n", "edited\n"},
		{"mv app/lib.sh app/current.sh|. $0/app/current.sh", "echo edited\n", ""},
		{"mv app/lib.sh a.sh|mv a.sh app/current.sh|. $0/app/current.sh", "echo edited\n", ""},
		{"mv app/lib.sh a.sh|mv a.sh app/current.sh; . $0/app/current.sh", "echo edited\n", ""},
		{"mv app/lib.sh app/current.sh|. $0/app/current.sh", "echo previous\n", "previous\n"},
		{". $0/app/current.sh|mv app/lib.sh app/current.sh", "echo edited\n", "previous\n"},
		{"mv app/lib.sh a.sh|. $0/app/current.sh", "echo edited\n", "previous\n"},
	} {
		run, directory := fmt.Sprint("job", index), t.TempDir()
		for name, content := range map[string]string{"/app": "echo original\n", "/edited": testCase[1]} {
			writeFile(t, directory+name+"/current.sh", "echo previous\n")
			writeFile(t, directory+name+"/lib.sh", content)
			writeFile(t, directory+name+"/main.sh", `cd "$1"; eval "$2"`)
		}
		for commands := range strings.SplitSeq(testCase[0], "|") {
			cluster.RequireSuccess("record", "--required", "--run", run, "bash", "-e", directory+"/app/main.sh", directory, strings.ReplaceAll(commands, "$0", directory))
		}
		// With equal sizes and times it would pass for the file that was opened.
		requireNoError(t, os.Chtimes(directory+"/edited/current.sh", time.Time{}, time.Unix(1, 0)))
		replayed := cluster.RunCommand("replay", run, "--source", directory+"/app="+directory+"/edited")
		isRefused := strings.Contains(replayed.Stderr, "another script has renamed or linked")
		if expected := testCase[2]; isRefused != (expected == "") || isRefused == (replayed.ExitStatus == 0) || !strings.HasSuffix(replayed.Stdout, expected) {
			t.Errorf("with %q the replay is %+v, expected the output %q", testCase[:2], replayed, expected)
		}
	}
}

func TestCopyFromAfterARenameToANewNameIsServed(t *testing.T) {
	cluster, directory := testcluster.Start(t), t.TempDir()
	writeFile(t, directory+"/app/lib.sh", "echo first\n")
	writeFile(t, directory+"/app/main.sh", ". ${0%/*}/lib.bak\n")
	writeFile(t, directory+"/copy/lib.sh", "echo second\n")
	writeFile(t, directory+"/copy/lib.bak", "echo first\n")
	requireNoError(t, os.Chtimes(directory+"/copy/lib.bak", time.Time{}, time.Unix(1, 0)))
	cluster.RequireSuccess("record", "--required", "--run", "job", "mv", directory+"/app/lib.sh", directory+"/app/lib.bak")
	cluster.RequireSuccess("record", "--required", "--run", "job", "bash", directory+"/app/main.sh")
	var err error
	if replayed := cluster.RunCommand("replay", "job", "--source", directory+"/app="+directory+"/copy"); replayed.ExitStatus != 0 || !strings.HasSuffix(replayed.Stdout, "first\n") {
		err = fmt.Errorf("the replay is %+v, expected the output first", replayed)
	}
	knownissue.ExpectFailure(t, "source-refuses-copy-after-backup-rename", "another script has renamed or linked", err)
}

// The renames of the scripts that are not replayed are read before the first rename is applied.
func TestSecondRenameByAnUnselectedScriptIsNotIgnored(t *testing.T) {
	cluster, directory := testcluster.Start(t), t.TempDir()
	for name, content := range map[string]string{"/app": "echo original\n", "/edited": "echo edited\n"} {
		writeFile(t, directory+name+"/main.sh", ". ${0%/*}/../b.sh\n")
		writeFile(t, directory+name+"/lib.sh", content)
	}
	cluster.RequireSuccess("record", "--required", "--run", "job", "--name", "first", "mv", directory+"/app/lib.sh", directory+"/a.sh")
	cluster.RequireSuccess("record", "--required", "--run", "job", "--name", "second", "mv", directory+"/a.sh", directory+"/b.sh")
	cluster.RequireSuccess("record", "--required", "--run", "job", "--name", "reader", "bash", directory+"/app/main.sh")
	arguments := []string{"replay", "job", "--source", directory + "/app=" + directory + "/edited", "-p", "reader"}
	if replayed := cluster.RunCommand(arguments...); !strings.Contains(replayed.Stderr, "has renamed or linked") {
		t.Errorf("the replay of only the reader is %+v, expected a refusal", replayed)
	}
	replayed := cluster.RunCommand(append(arguments, "-p", "first")...)
	if !strings.Contains(replayed.Stderr, "has renamed or linked") {
		t.Errorf("the replay of the reader and the first rename is %+v, expected a refusal", replayed)
	}
}

func TestEditOfFileThatAnUnselectedScriptRenamedIsNotIgnored(t *testing.T) {
	cluster := testcluster.Start(t)
	for index, testCase := range []struct {
		rename, content string
		isRefused       bool
	}{
		{"mv app/lib.sh new.sh", "echo edited\n", true},
		{"ln app/lib.sh new.sh", "echo ORIGINAL\n", true},
		{"mv app/lib.sh new.sh", "echo original\n", false},
		{"mv app/lib.sh new.sh; echo echo data >new.sh", "echo edited\n", false},
		{"echo echo data >app/lib.sh; mv app/lib.sh new.sh", "echo edited\n", false},
	} {
		run := fmt.Sprint("job", index)
		replayed := cluster.RunCommand("replay", run, "-p", "reader", "--source", recordRenameAndRead(t, cluster, run, testCase.rename, testCase.content))
		if isRefused := strings.Contains(replayed.Stderr, "has renamed or linked; add "); isRefused != testCase.isRefused || isRefused == (replayed.ExitStatus == 0) {
			t.Errorf("with %+v the replay is %+v", testCase, replayed)
		}
	}
}

func TestRenameAfterTheSelectedScriptIsNoReasonToRefuse(t *testing.T) {
	cluster := testcluster.Start(t)
	source := recordRenameAndRead(t, cluster, "job", "echo echo data >new.sh", "echo original\n")
	directory, _, _ := strings.Cut(source, "/app=")
	cluster.RequireSuccess("record", "--required", "--run", "job", "--name", "later", "mv", directory+"/app/lib.sh", directory+"/new.sh")
	if output := cluster.RequireSuccess("replay", "job", "-p", "reader", "--source", source); !strings.HasSuffix(output, "data\n") {
		t.Errorf("the output is %q, expected the recorded one", output)
	}
}

// The changed output makes the replay skip the recorded open of the second file.
func TestEditedOutputBetweenTwoRenamedFiles(t *testing.T) {
	cluster, directory := testcluster.Start(t), t.TempDir()
	for name, first := range map[string]string{"/app": "first", "/edited": "edited"} {
		writeFile(t, directory+name+"/main.sh", "cd ${0%/*}/..; mv app/first.sh app/second.sh .\n. ./first.sh\n. ./second.sh\n")
		writeFile(t, directory+name+"/first.sh", "echo "+first+"\n")
		writeFile(t, directory+name+"/second.sh", "echo second\n")
	}
	cluster.RequireSuccess("record", "--required", "--run", "job", "bash", directory+"/app/main.sh")
	if output := cluster.RequireSuccess("replay", "job", "--source", directory+"/app="+directory+"/edited"); output != "edited\nsecond\n" {
		t.Errorf("the output is %q, expected that of both files", output)
	}
}
