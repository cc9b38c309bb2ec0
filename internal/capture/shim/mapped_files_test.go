package shim_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// compileProgram compiles source to the file name in directory.
func compileProgram(t *testing.T, cluster *testcluster.Cluster, directory, name, source string, options ...string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	command := cluster.NewProgramCommand("cc", append([]string{"-w", "-x", "c", "-o", path, "-"}, options...)...)
	command.Stdin = strings.NewReader(source)
	testcluster.RequireOutput(t, command)
	return path
}

// largeProgram has a segment that the shim leaves to the agent although its file is new.
const largeProgram = `int puts(const char *); const char text[5 << 20] = TEXT; int main(void) { return puts(text) < 0; }`

func TestScriptMayUnmountTheVolumeOfItsProgram(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("the mount needs root")
	}
	cluster, directory := testcluster.New(t), t.TempDir()
	cluster.CreateConfig()
	compileProgram(t, cluster, directory, "tool", largeProgram, `-DTEXT="installed"`)
	output := testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--mount", "sh", "-ec", `
"$0" cluster up >&2; mount --bind "$1" "$2"
"$0" record --required --run install "$2/tool"; "$0" replay install
umount "$2"`, cluster.Binary, directory, t.TempDir()))
	if output != "installed\ninstalled\n" {
		t.Errorf("the recording and its replay printed %q", output)
	}
}

func TestFileThatChangedBeforeItWasSavedIsGap(t *testing.T) {
	const gapStatus = 3
	cluster := testcluster.Start(t, testcluster.DefaultScanTimeout)
	for change, expectedStatus := range map[string]int{"cp -p new tool": gapStatus, "chmod 700 tool": 0} {
		directory, run := t.TempDir(), strings.Fields(change)[0]
		compileProgram(t, cluster, directory, "tool", largeProgram, `-DTEXT="1"`)
		compileProgram(t, cluster, directory, "new", largeProgram, `-DTEXT="2"`)
		command := cluster.NewCommand("record", "--required", "--run", run, "sh", "-ec",
			`cd "$0"; touch -r new tool; : >started; until [ -e resumed ]; do sleep 0.1; done; ./tool; `+change, directory)
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		testcluster.WaitUntil(t, "the script has started", func() bool { _, err := os.Stat(filepath.Join(directory, "started")); return err == nil })
		resume := cluster.PauseNode("agent")
		if err := os.WriteFile(filepath.Join(directory, "resumed"), nil, 0o600); err != nil || command.Wait() != nil {
			t.Fatalf("%v failed", command)
		}
		resume()
		if replayed := cluster.RunCommand("replay", run, "--strict"); replayed.ExitStatus != expectedStatus ||
			!strings.Contains(replayed.Stderr, "may have been modified") {
			t.Errorf("after %q replayed %+v, expected exit status %d and a gap", change, replayed, expectedStatus)
		}
	}
}

func TestHookedLibraryRunsUnderMDWE(t *testing.T) {
	cluster := testcluster.Start(t)
	library := compileProgram(t, cluster, t.TempDir(), "libcrypto-0.so", `const char table[20000] = {7}; int get_version(void) { return table[0]; }`,
		"-shared", "-fPIC", "-Wl,-z,noseparate-code")
	recorded := testcluster.RequireOutput(t, cluster.NewProgramCommand(python, "-c", `
import ctypes, os, sys
ctypes.CDLL(None).prctl(*map(ctypes.c_ulong, [65, 1, 0, 0, 0]))  # PR_SET_MDWE
os.execv(sys.argv[1], sys.argv[1:])`, cluster.Binary, "record", "--required", "--run", "mdwe", python, "-c", "import ctypes, sys; print(ctypes.CDLL(sys.argv[1]).get_version())", library))
	if replayed := cluster.RequireSuccess("replay", "mdwe"); recorded != "7\n" || replayed != recorded {
		t.Errorf("recorded %q and replayed %q, expected 7", recorded, replayed)
	}
}

func TestRecordingReplaysExactly(t *testing.T) {
	cluster := testcluster.Start(t)
	for name, script := range map[string]string{
		"hook_address": `print([ctypes.cast(libc[name], ctypes.c_void_p) for name in ("malloc", "memcpy", "getenv", "sem_wait")])`,
		"shared_memory_of_32_bytes": `
memory = mmap.mmap(-1, 32)
if not os.fork():
    memory[0] = 7
    os._exit(0)
os.wait()
print(memory[0])`,
		"output_during_dup2": `
def print_lines():
    for number in range(8000): os.write(1, b"%d\n" % number), time.sleep(0.00005)
thread = threading.Thread(target=print_lines)
descriptors = os.open(os.devnull, os.O_WRONLY), os.dup(1)
thread.start()
for descriptor in descriptors * 3000: os.dup2(descriptor, 1), time.sleep(0.0001)`,
	} {
		t.Run(name, func(t *testing.T) {
			recorded := testcluster.RequireOutput(t, cluster.NewCommand("record", "--required", "--run", name, python, "-c",
				"import ctypes, mmap, os, threading, time\nlibc = ctypes.CDLL('libc.so.6')\n"+script))
			if replayed := testcluster.RequireOutput(t, cluster.NewCommand("replay", name)); replayed != recorded {
				t.Errorf("replayed %d bytes %.80q, recorded %d bytes %.80q", len(replayed), replayed, len(recorded), recorded)
			}
		})
	}
}

func TestChildInTimeNamespaceIsRecordedToItsEnd(t *testing.T) {
	cluster := testcluster.Start(t)
	launcher := []string{"unshare", "--map-root-user", "--time", "--fork", "--monotonic=-10"}
	if err := cluster.NewProgramCommand(launcher[0], append(launcher[1:], "true")...).Run(); err != nil {
		t.Skipf("this host has no time namespaces: %v", err)
	}
	recorded := cluster.RequireSuccess(append(append([]string{"record", "--required", "--run", "offset"}, launcher...), "sh", "-c", "sleep 1; echo finished")...)
	if replayed := cluster.RequireSuccess("replay", "offset"); replayed != recorded {
		t.Errorf("replayed %q, recorded %q", replayed, recorded)
	}
}

func TestSharedMemoryWithoutUnrecordedWriterIsNoGap(t *testing.T) {
	cluster := testcluster.Start(t)
	commands := map[string][]string{"java": {"java", "-version"}}
	if os.Getuid() == 0 {
		commands["capture"] = []string{"unshare", "--net", "sh", "-ec", "ip link set lo up; tcpdump -i lo -d udp"}
	}
	for run, command := range commands {
		cluster.RequireSuccess(append([]string{"record", "--required", "--run", run, "--"}, command...)...)
		if accesses := cluster.RequireSuccess("dump", run); strings.Contains(accesses, "shared writable memory") {
			t.Errorf("%s has a gap of shared memory", run)
		}
		cluster.RequireSuccess("replay", run)
	}
}

func TestGrownMappingOfANewFileReplaysOrShowsItsGap(t *testing.T) {
	const source = `
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  int file = fileno(tmpfile());
  size_t size = 4096;
  ftruncate(file, size);
  char *pages = mmap(NULL, size, PROT_READ, TYPE, file, 0);
  for (int count = 0; count < 3; count++, size += STEP) {
    pwrite(file, "end", 4, size + STEP - 4);
    pages = mremap(pages, size, size + STEP, MREMAP_MAYMOVE);
    puts(pages + size + STEP - 4);
  }
}`
	cluster, directory := testcluster.Start(t), t.TempDir()
	for _, mappingType := range []string{"MAP_SHARED", "MAP_PRIVATE"} {
		for step, expectedGapCount := range map[string]int{"8192": 0, "2097152": 1} {
			run := mappingType + step
			program := compileProgram(t, cluster, directory, run, source, "-DTYPE="+mappingType, "-DSTEP="+step)
			recorded, replayed := cluster.RequireSuccess("record", "--required", "--run", run, program), cluster.RunCommand("replay", run)
			isExact := replayed.ExitStatus == 0 && replayed.Stdout == recorded
			if recorded != "end\nend\nend\n" || !isExact && (expectedGapCount == 0 || replayed.ExitStatus != 3) {
				t.Errorf("%s: recorded %q and replayed %+v", run, recorded, replayed)
			}
			processes := testcluster.DecodeJSONLines[struct {
				GapCount int `json:"gap_count"`
			}](t, cluster.RequireSuccess("ps", "--json", run))
			if processes[0].GapCount != expectedGapCount {
				t.Errorf("%s has %d gaps, expected %d", run, processes[0].GapCount, expectedGapCount)
			}
		}
	}
}
