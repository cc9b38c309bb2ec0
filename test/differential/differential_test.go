// Package differential compares the effects of native and recorded scripts, also during faults of the agent.
package differential

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// setUpScript runs in an empty directory. The shim enters no program with the setuid bit, also if that grants nothing.
const setUpScript = `for name in sh tar grep head dd; do install -m 4755 "$(command -v $name)" setuid-$name; done
seq 8000 >small; seq 400000 >large; echo 'echo interpreted' >headerless; chmod 2755 headerless; cp -p headerless sudo; ulimit -c 0
`

// prologue reports on descriptor 3 that the script has been admitted, and waits for the end of its standard input.
const prologue = "echo >&3; exec 3>&-; read line\n"

const listFilesScript = "\nfind . -type f ! -name 'setuid-*' | sort | xargs cksum"

// outputs are shell code that runs "$@", and prints its status and whatever it has not left in a file.
var outputs = map[string]string{
	"file":        `"$@" >log 2>errors; echo $?`,
	"appended":    `seq 2000 >log; "$@" >>log 2>&1; echo $?`,
	"pipe":        `"$@" 2>&1; echo $?`,
	"full-volume": `mkdir volume; unshare -rm sh -c 'mount -t tmpfs -o size=16k tmpfs volume; "$@" >volume/log; echo $?; cksum volume/log' sh "$@" 2>&1`,
	"low-limits":  `prlimit --fsize=1000000: --nofile=24: "$@" >log 2>/dev/null; echo $?`,
}

var scripts = map[string]string{
	"write-error":  `./setuid-tar --mtime=@0 -cf - small && rm small`,
	"own-output":   `ulimit -f 5000; ./setuid-grep -h 1 small log; exit`,
	"fsync":        `./setuid-dd if=small conv=fsync status=none; exit`,
	"file-size":    `ulimit -Sf 8; { ./setuid-head -c 100000 large; } 2>/dev/null; exit`,
	"order":        `mkfifo written; for index in 1 2 3; do ./setuid-sh -c 'cat small; echo >written' & read line <written; echo second; wait; done`,
	"descriptors":  `./setuid-sh -c "[ /proc/self/fd/1 -ef /proc/$$/fd/1 ] && ls /proc/self/fd"; exit`,
	"identity":     `trap '' HUP; (exec -a other ./setuid-sh -c "[ \$\$ = $BASHPID ] && echo \$0; grep SigIgn /proc/self/status; exec perl -le 'print wait'"); exit`,
	"group-signal": `setsid -w ./setuid-sh -c 'echo last; trap "exit 7" TERM; kill 0'; exit`,
	"spawn":        `/usr/bin/python3 -Sc 'import subprocess, sys; sys.exit(subprocess.call(["./setuid-sh", "-c", "cat small"]))'; exit`,
	"failed-exec":  `./headerless; ./sudo; ./small; ./absent; exit`,
	"large-read":   `cksum large; tail -c 2000000 large >copy; rm large; head -c 1500000 copy; exit`,
}

// startedScript waits in the prologue.
type startedScript struct {
	command *exec.Cmd
	input   *os.File
	output  bytes.Buffer
}

func createPipe(t *testing.T) (reader, writer *os.File) {
	t.Helper()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	return reader, writer
}

func startScript(t *testing.T, cluster *testcluster.Cluster, output, script string, prefix ...string) *startedScript {
	t.Helper()
	arguments := append(append([]string{"-c", setUpScript + output + listFilesScript, "sh"}, prefix...), "bash", "-c", prologue+script)
	inputReader, inputWriter := createPipe(t)
	readyReader, readyWriter := createPipe(t)
	command := cluster.NewProgramCommand("sh", arguments...)
	started := &startedScript{command: command, input: inputWriter}
	command.Dir, command.Stdin, command.ExtraFiles = t.TempDir(), inputReader, []*os.File{readyWriter}
	command.Stdout, command.Stderr = &started.output, &started.output
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	_ = readyWriter.Close()
	if _, err := readyReader.Read(make([]byte, 1)); err != nil {
		t.Fatalf("%q did not start: %s", script, started.finishScript(t))
	}
	return started
}

func (s *startedScript) finishScript(t *testing.T) string {
	t.Helper()
	_ = s.input.Close()
	if err := s.command.Wait(); err != nil {
		t.Errorf("%v: %.1000s", err, &s.output)
	}
	return s.output.String()
}

func TestRecordingChangesNoStatusOutputOrFile(t *testing.T) { compareScripts(t, outputs, scripts) }

// compareScripts runs each script with each output, natively and recorded.
func compareScripts(t *testing.T, outputs, scripts map[string]string) {
	t.Helper()
	for outputName, output := range outputs {
		t.Run(outputName, func(t *testing.T) {
			t.Parallel()
			cluster, expected := testcluster.Start(t), map[string]string{}
			for name, script := range scripts {
				expected[name] = startScript(t, cluster, output, script).finishScript(t)
			}
			// The running agent scans each program, so that no script waits for a scan later.
			for _, agentState := range []string{"running", "paused", "killed"} {
				started, resume := map[string]*startedScript{}, func() {}
				for name, script := range scripts {
					started[name] = startScript(t, cluster, output, script, cluster.Binary, "record", "--required", "--")
				}
				switch agentState {
				case "paused":
					resume = cluster.PauseNode("agent")
				case "killed":
					cluster.KillNode("agent")
				}
				for _, script := range started {
					_ = script.input.Close() // so that they wait for a paused agent together
				}
				for name, script := range started {
					if actual := script.finishScript(t); actual != expected[name] {
						t.Errorf("%s with a %s agent gives\n%s\nexpected\n%s", name, agentState, getTail(actual), getTail(expected[name]))
					}
				}
				resume()
			}
		})
	}
}

func getTail(text string) string { return text[max(0, len(text)-600):] }
