package shim_test

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc64"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unsafe"

	"reprise/internal/capture/ring"
	"reprise/internal/fleet/testcluster"
)

// No file or argument contains secretOutput, so a recording has it only if a script that prints it was recorded.
const secretOutput = "KEY-42"

func startClusterWithExclusion(t *testing.T) (cluster *testcluster.Cluster, directory string) {
	t.Helper()
	const shellCode, pythonCode = "echo KEY-$((6 * 7))\n", "print(f'KEY-{6 * 7}')\n"
	directory = t.TempDir()
	for name, content := range map[string]string{
		"rotate_keys.sh": "#!/bin/sh\n" + shellCode, "rotate_keys_plain": shellCode, "rotate_keys.py": pythonCode,
		"rotate_keys.txt": shellCode, "rotate_keys.yml": pythonCode, "ansible-playbook": "exec(open('rotate_keys.yml').read())",
		"rotate_keys.awk": `BEGIN { print "KEY-" 6 * 7 }`, "rotate_keys.log": "logged\n", "renew é.sh": "#!/usr/bin/env sh\n" + shellCode,
		"rotate_keys.pm": `print "KEY-", 6 * 7, "\n"; 1`, "vault": pythonCode, "rotate_keys": shellCode,
		"nightly.sh": ". ./rotate_keys.sh",
		"vault.py":   pythonCode, "sign.py": pythonCode, "tool.py": pythonCode, "wrapper": "#!/bin/sh\n\"$@\"\n",
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	const policy = "[recording]\nexclude = ['rotate_keys*', 'renew_', 'sign.py', '%s/vault*', 'command=* --un[s]eal ?', 'ba*', 'token*']\n"
	cluster = testcluster.Start(t, fmt.Sprintf(policy, directory))
	const setup = `cd "$0" && chmod +x *.sh *_plain wrapper && ln -s rotate_keys.sh daily && ln -s rotate_keys.py weekly && ln -s /bin/busybox ash && ln -s rotate_keys hourly &&
		"$1" -m py_compile sign.py`
	testcluster.RequireOutput(t, cluster.NewProgramCommand("sh", "-c", setup, directory, python))
	return cluster, directory
}

func TestExcludedScriptIsNotRecordedHoweverItStarts(t *testing.T) {
	cluster, directory := startClusterWithExclusion(t)
	for index, code := range []string{
		"./rotate_keys.sh", "./wrapper ./rotate_keys.sh", "flock rotate_keys.lock timeout 60 ./rotate_keys.sh", "PATH=$PWD rotate_keys.sh",
		"bash -euo pipefail rotate_keys.txt", python + " -W ignore -u rotate_keys.py", python + " -Bm rotate_keys",
		python + " -m trace -l rotate_keys.py | :; ./daily", "awk -f rotate_keys.awk", "./rotate_keys_plain", "./daily", python + " weekly",
		"(. ./rotate_keys.sh)", "sh <rotate_keys.sh", "./renew*", python + " vault.py", python + " tool.py --unseal é",
		`perl -e 'open STDIN, "rotate_keys.sh"; exec "sh"'`, `perl -e 'exec {"./rotate_keys.sh"} "other"'`, "env -i ./rotate_keys.sh",
		python + ` -c 'import runpy; runpy.run_path("rotate_keys.py")'`, python + " -c 'import sign; pass'",
		python + " ansible-playbook site.yml", "perl -I. -e 'use rotate_keys'", "./ash nightly.sh", "busybox sh nightly.sh",
		"busybox sh <rotate_keys.sh", python + " vault", "busybox sh rotate_keys", "sh -e hourly",
	} {
		t.Run(code, func(t *testing.T) {
			run := fmt.Sprint("run", index)
			command := cluster.NewCommand("record", "--required", "--run", run, "--name", "main", "bash", "-c",
				"cat rotate_keys.log; "+code+"; echo status $?; "+python+
					" -c 'import tokenize; print(0)'; read -r line <rotate_keys.log; echo $line")
			command.Dir = directory
			if recorded := testcluster.RequireOutput(t, command); recorded != "logged\n"+secretOutput+"\nstatus 0\n0\nlogged\n" {
				t.Fatalf("the output is %q", recorded)
			}
			replayed := cluster.RunCommand("replay", "--reveal", run)
			if replayed.ExitStatus != 0 || replayed.Stdout != "logged\nstatus 0\n0\nlogged\n" {
				t.Errorf("the replay is %+v, expected all output but that of the excluded script", replayed)
			}
		})
	}
	if matches := cluster.RunCommand("grep", "-l", secretOutput, "--since", "1h"); matches.Stdout != "" || matches.ExitStatus != 1 {
		t.Errorf("the search for %s gives %+v, expected no run", secretOutput, matches)
	}
}

func TestExcludedScriptUnderWrapperHasNoRun(t *testing.T) {
	cluster, directory := startClusterWithExclusion(t)
	for _, prefix := range []string{"flock lock", "timeout 60", "sh -c", "--name other", "nice env A=b flock lock -c"} {
		command := cluster.NewCommand(strings.Fields("record " + prefix + " ./rotate_keys.sh")...)
		command.Dir = directory
		if output := testcluster.RequireOutput(t, command); output != secretOutput+"\n" {
			t.Errorf("the output under %s is %q", prefix, output)
		}
	}
	if runs := cluster.RequireSuccess("ls", "--json"); runs != "" {
		t.Errorf("the runs are %s, expected none", runs)
	}
}

func TestLongExclusionListWorksOrIsRefused(t *testing.T) {
	for selectorCount, expected := range map[int]string{2000: "ran an unrecorded program", 6000: "recording.exclude is too long"} {
		policy := []byte("[recording]\nexclude = ['date'")
		for index := range selectorCount {
			policy = fmt.Appendf(policy, ", '%x*'", crc64.Checksum(fmt.Append(nil, index), crc64.MakeTable(crc64.ECMA)))
		}
		cluster := testcluster.Start(t, string(policy)+"]\n")
		recorded := cluster.RunCommand("record", "--required", "--run", "long", "sh", "-c", "uname; date; uname")
		if replayed := cluster.RunCommand("replay", "long"); !strings.Contains(recorded.Stderr+replayed.Stderr, expected) {
			t.Errorf("%d selectors: recorded %+v and replayed %+v, expected %q", selectorCount, recorded, replayed, expected)
		}
	}
}

func TestExclusionHoldsWithoutProc(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the chroot needs root")
	}
	cluster, directory := startClusterWithExclusion(t)
	const enterRoot = `mount --rbind / "$0" && umount -l "$0/proc" && exec chroot "$0" sh -c "cd $1; cat rotate_keys.log; $2; echo end"`
	for index, code := range []string{
		"./daily", "(. ./rotate_keys.sh)", python + " -Bc 'import rotate_keys'", python + " ../" + filepath.Base(directory) + "/./vault.py",
	} {
		run := fmt.Sprint("run", index)
		recorded := testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--mount",
			cluster.Binary, "record", "--required", "--run", run, "--name", "main", "sh", "-c", enterRoot, t.TempDir(), directory, code))
		if dump := cluster.RequireSuccess("dump", "--reveal", run); recorded != "logged\n"+secretOutput+"\nend\n" ||
			strings.Contains(dump, secretOutput) || !strings.Contains(dump, `"logged\n"`) {
			t.Errorf("%s printed %q, and its recording has the secret = %v", code, recorded, strings.Contains(dump, secretOutput))
		}
	}
}

func TestNewExclusionAppliesToChildrenOfARunningScript(t *testing.T) {
	cluster := testcluster.Start(t)
	command := cluster.NewCommand("record", "--required", "--run", "scheduler", "bash", "-c", `while read -r name; do $name; done`)
	input, _ := command.StdinPipe() // Start reports these errors too
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(output)
	isChildRecorded := func(name string) bool {
		_, _ = fmt.Fprintf(input, "%s\necho\n", name)
		_, _ = lines.Scan(), lines.Scan()
		processes := testcluster.DecodeJSONLines[struct{ Recorded bool }](t, cluster.RequireSuccess("ps", "--json", "scheduler"))
		return processes[len(processes)-1].Recorded
	}
	for _, name := range []string{"date", "uname", "id"} {
		if !isChildRecorded(name) {
			t.Fatalf("%s is unrecorded before its exclusion", name)
		}
		cluster.AppendConfig(fmt.Sprintf("[recording]\nexclude = [%q]", name))
		testcluster.WaitUntil(t, name+" is excluded", func() bool { return !isChildRecorded(name) })
	}
	if _ = input.Close(); command.Wait() != nil {
		t.Errorf("the script ended with %v", command.ProcessState)
	}
}

func TestNewExclusionDoesNotKillAProcessWhoseFilterForbidsMmap(t *testing.T) {
	const script = `
import ctypes, os, struct
LOAD, JUMP_IF_EQUAL, RETURN, SYS_MMAP, KILL, ALLOW = 0x20, 0x15, 0x06, 9, 0x80000000, 0x7fff0000
code = struct.pack("HBBI" * 4, LOAD, 0, 0, 0, JUMP_IF_EQUAL, 0, 1, SYS_MMAP, RETURN, 0, 0, KILL, RETURN, 0, 0, ALLOW)
prctl, program = ctypes.CDLL(None).prctl, struct.pack("HP", 4, ctypes.cast(code, ctypes.c_void_p).value)
assert prctl(38, 1, 0, 0, 0) == 0 and prctl(22, 2, program) == 0  # PR_SET_NO_NEW_PRIVS, PR_SET_SECCOMP
os.write(1, b"\n"); os.read(0, 1); os.open(os.devnull, os.O_RDONLY); os._exit(0)`
	cluster := testcluster.Start(t)
	command := cluster.NewCommand("record", "--required", python, "-c", script)
	input, _ := command.StdinPipe() // Start reports these errors too
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil || !bufio.NewScanner(output).Scan() {
		t.Fatalf("the script did not install its filter: %v", err)
	}
	cluster.AppendConfig("[recording]\nexclude = ['date']")
	paths, _ := filepath.Glob(filepath.Join(cluster.LoadConfig().Agent.RingDirectory, "*.ring"))
	mapping, err := ring.Map(strings.Join(paths, ""))
	if err != nil {
		t.Fatal(err)
	}
	testcluster.WaitUntil(t, "the ring has the exclusion", func() bool { return mapping.GetHeader().ExclusionGeneration != 0 })
	if err := errors.Join(mapping.Unmap(), input.Close(), command.Wait()); err != nil {
		t.Errorf("the script ended with %v", err)
	}
}

func TestExcludedScriptInPipeIsNotRecorded(t *testing.T) {
	cluster := testcluster.Start(t, "[recording]\nexclude = [\"rotate_keys*\"]")
	directory := t.TempDir()
	for name, content := range map[string]string{"rotate_keys.sh": "/bin/true private-text; echo done\n", "rotate_keys.py": "open('/dev/null', 'w').write('private-text'); print('done')\n"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	recorded := cluster.RequireSuccess("record", "--required", "--run", "job", "sh", "-c", `cd "$0"
{ cat rot*.sh | sh; cat rot*.sh | bash -e -s operand; cat rot*.py | $1 -; } | cat
for options in '-euo pipefail' '-es operand' /dev/stdin +x '-O extglob'; do cat rot*.sh | bash $options; done | cat
{ bash -c 'bash <(cat rot*.sh) >output; cat output'; cat rot*.py | $1 -W ignore; cat rot*.py | $1 -O - operand; } | cat
echo 'wc -l rot*.sh >count; read count <count; echo $((900 + 16))-lines >/dev/null' | bash /dev/stdin
echo 'input(); open("/dev/null", "w").write("%d-lines" % (900 + 17))' >count.py; wc -l rot*.sh | $1 -O count.py
echo 'echo $((4700 + 11)) >/dev/null' | sh; wc -l rot*.sh | while read line; do echo $((800 + 15))-lines >/dev/null; done`, directory, python)
	requireReplay(t, cluster, "job", recorded)
	dump := cluster.RequireSuccess("dump", "job")
	for text, expected := range map[string]bool{"private-text": false, `"4711\n"`: true, "815-lines": false, "916-lines": true, "917-lines": false} {
		if recorded != strings.Repeat("done\n", 11) || strings.Contains(dump, text) != expected {
			t.Errorf("the output is %q; expected 11 lines, and that the presence of %s in the dump is %v", recorded, text, expected)
		}
	}
}

func TestAnyReaderOfAnExcludedPipeIsUnrecorded(t *testing.T) {
	cluster := testcluster.Start(t, "[recording]\nexclude = [\"rotate_keys*\"]")
	directory := t.TempDir()
	for name, content := range map[string]string{
		"rotate_keys.sh": "#!/bin/sh\n/bin/true private-text; echo KEY-$((6 * 7))\n", "rotate_keys.pl": `print "KEY-", 6 * 7, "\n" # private-text`,
		"copy.py":         "import os; buffer = bytearray(999); size = os.readv(0, [buffer]); os.write(1, buffer[:size])",
		"print_script.py": "print(open('rotate_keys.sh').read())",
		"rotate_keys.js":  `"KEY-" + 6 * 7 // private-text`, "rotate_keys.rb": `puts "KEY-#{6 * 7}" # private-text`,
		"count.pl": `<STDIN>; print "KEY-", 6 * 7, "\n"`, "count.py": "input(); print(f'KEY-{6 * 7}')",
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	const otherPipelines = "for _ in {1..100}; do wc -l rot*.pl | :; done; "
	runCount := 0
	for code, isRecorded := range map[string]bool{
		"wc -l rot*.sh | perl -I/usr/lib count.pl": false, "wc -l rot*.sh | $0 -Es count.py": false, "cp count.py count; wc -l rot*.sh | $0 -O count": false,
		"read line < <(wc -l rot*.sh); echo KEY-$((6 * 7))": false, "exec 3< <(wc -l rot*.sh); read -u 3; echo KEY-$((6 * 7))": false,
		"count=$(wc -l rot*.sh); echo KEY-$((6 * 7))": false, "wc -l rot*.sh | sed 's/.*/echo KEY-$((6 * 7))/' | sh": false,
		"ln -sf rot*.pl link.pl; source <(perl link.pl) 2>/dev/null; echo KEY-$((6 * 7))": true,
		"read -N 32 -u 3 digest 3< <(md5sum rot*.sh); echo KEY-$((6 * 7))":                false,

		"ln -sf rot*.pl link.pl; source <(perl -w -Ilib link.pl) 2>/dev/null; echo KEY-$((6 * 7))": true,
		otherPipelines + "echo 'echo KEY-$((6 * 7))' | cat | sh":                                   true,

		"ln -sf rot*.sh link.sh; perl -pe1 link.sh | sh":        false,
		"ln -sf rot*.sh link.sh; perl -w -neprint link.sh | sh": false,

		"md5sum *.* | sed -n '$s/.*/echo KEY-$((6 * 7))/p' | sh": false,

		"exec < <(cat rot*.sh); wait $!; " + otherPipelines + "sh": false,
		"sed 1d rot*.sh | sed 1i: | cat | sh":                      false,
		"cat rot*.sh | $0 copy.py | sh":                            false,
		"cat rot*.sh | sort >/dev/null; sh rot*.sh":                false,
		`text=$(cat rot*.sh); sh -c "$text"`:                       false,

		"exec 3> >(sh); cat rot*.sh | tee /dev/fd/3 >/dev/null; exec 3>&-; wait $!": false,
		"cat rot*.sh | tee >(sh) >/dev/null":                                        false,

		"perl -pe1 rot*.sh | sh":  false,
		"perl -pe 1 rot*.sh | sh": false,
		"$0 print_script.py | sh": false, "source <(grep -v '^#' rot*.sh)": false, "sed 1d rot*.sh | source /dev/stdin": false,

		"source <(cat rot*.sh)": false, "cat rot*.sh | source /dev/stdin": false, "cat rot*.sh | sh -c '. /dev/stdin'": false,
		"cat rot*.sh | bash --rcfile /dev/null": false, "setsid -w bash --rcfile <(cat rot*.sh) -ic : 2>/dev/null": false,
		"cat rot*.pl | perl -I lib": false, "perl <(cat rot*.pl)": false, "cat rot*.sh | busybox sh": false,
		"cat rot*.js | node -p >/dev/null; cat rot*.sh | sh": false, "cat rot*.rb | ruby -Ke >/dev/null; cat rot*.sh | sh": false,
		"cat rot*.sh | cat | sed 1d | bash": false, "cat rot*.sh | perl -pe 1 | sh": false, "sed 1d <rot*.sh | sh": false,
	} {
		runCount++
		run := fmt.Sprint("run", runCount)
		command := cluster.NewCommand("record", "--required", "--run", run, "--name", "main", "bash", "-c", code+"; true", python)
		command.Dir = directory
		recorded, dump := testcluster.RequireOutput(t, command), cluster.RequireSuccess("dump", "--reveal", run)
		hasOutput, hasText := strings.Contains(dump, secretOutput), strings.Contains(dump, "private-text")
		if recorded != secretOutput+"\n" || hasOutput != isRecorded || hasText {
			t.Errorf("%s printed %q; the dump has that = %t, expected %t, and has the script = %t", code, recorded, hasOutput, isRecorded, hasText)
		}
		if replayed := cluster.RunCommand("replay", run); replayed.ExitStatus != 0 && (isRecorded || !strings.Contains(replayed.Stderr, "exclude")) {
			t.Errorf("the replay of %s is %+v, expected success or the gap of an exclusion", code, replayed)
		}
	}
}

func TestFullListOfExcludedPipesMarksEveryPipe(t *testing.T) {
	const fillList = `import glob, os, struct, sys
path, = glob.glob(sys.argv[1] + "/*.ring")
os.pwrite(os.open(path, os.O_WRONLY), struct.pack("I", int(sys.argv[3])), int(sys.argv[2]))`
	cluster, directory := startClusterWithExclusion(t)
	command := cluster.NewCommand("record", "--required", "--run", "run", "--name", "main", "bash", "-c",
		`"$@"; echo $((4700 + 11)) | sed s/^/before-/; cat rot*.sh | cat | sh; echo $((4700 + 11)) | sed s/^/after-/`, "bash",
		python, "-c", fillList, cluster.LoadConfig().Agent.RingDirectory,
		fmt.Sprint(unsafe.Offsetof(ring.Header{}.ExcludedPipeCount)), fmt.Sprint(ring.MaxExcludedPipeCount))
	command.Dir = directory
	recorded, dump := testcluster.RequireOutput(t, command), cluster.RequireSuccess("dump", "--reveal", "run")
	for text, isExpected := range map[string]bool{"before-4711": true, secretOutput: false, "after-4711": false} {
		if !strings.Contains(recorded, text) || strings.Contains(dump, text) != isExpected {
			t.Errorf("the output is %q; expected %s in it, and that its presence in the dump is %t", recorded, text, isExpected)
		}
	}
}
