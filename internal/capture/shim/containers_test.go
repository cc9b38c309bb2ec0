package shim_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"reprise/internal/capture/admission"
	"reprise/internal/fleet/testcluster"
)

// buildImage returns a directory with the program "tool" of 5 MiB, which prints the time-stamp counter. It is new to the agent.
func buildImage(t *testing.T, cluster *testcluster.Cluster) string {
	t.Helper()
	const source = `__asm__(".section .rodata; .incbin \"padding\"; .text"); int main() { printf("%llu\n", __builtin_ia32_rdtsc()); }`
	directory := t.TempDir()
	testcluster.RequireOutput(t, cluster.NewProgramCommand("sh", "-ec",
		`cd "$0"; head -c 5M /dev/urandom >padding
printf %s "$1" | cc -w -include stdio.h -xc -o tool -; touch -d yesterday tool`, directory, source))
	return directory
}

// getContainerCommand hides the agent's socket, the network and /proc, and mounts image at a path that the host lacks.
func getContainerCommand(image string) []string {
	return []string{"bwrap", "--unshare-all", "--ro-bind", "/usr", "/usr", "--symlink", "usr/lib", "/lib",
		"--symlink", "usr/lib64", "/lib64",
		"--ro-bind", image, "/image", "--chdir", "/image"}
}

func TestContainerTakesLittleMoreSpaceThanHost(t *testing.T) {
	cluster := testcluster.Start(t)
	image := buildImage(t, cluster)
	measureRun := func(run string, prefix ...string) int64 {
		recorded := cluster.RequireSuccess(slices.Concat([]string{"record", "--required", "--run", run, "--"}, prefix,
			[]string{"/usr/bin/bash", "-c", "for _ in {1..20}; do ./tool | cat; done"})...)
		if replayed := cluster.RequireSuccess("replay", run); replayed != recorded || strings.Count(recorded, "\n") != 20 {
			t.Fatalf("%s recorded %q and replayed %q, expected 20 equal lines", run, recorded, replayed)
		}
		path := filepath.Join(t.TempDir(), "export")
		cluster.RequireSuccess("export", run, "-o", path)
		status, err := os.Stat(path)
		if err != nil {
			t.Fatal(err)
		}
		return status.Size()
	}
	inside, outside := measureRun("inside", getContainerCommand(image)...), measureRun("outside", "env", "-C", image)
	if inside > 2*outside {
		t.Errorf("the run takes %d bytes in a container and %d outside, expected at most twice as many", inside, outside)
	}
}

func TestContainerStaysRecordedWhenAgentIsKilled(t *testing.T) {
	cluster := testcluster.Start(t)
	command := cluster.NewCommand(slices.Concat([]string{"record", "--required", "--run", "job", "--"},
		getContainerCommand(buildImage(t, cluster)),
		[]string{"--proc", "/proc", "/usr/bin/bash", "-c", "while read; do ./tool; done"})...)
	stdin, _ := command.StdinPipe()
	stdout, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	reader, recorded := bufio.NewReader(stdout), ""
	runTool := func() {
		_, _ = io.WriteString(stdin, "\n")
		line, _ := reader.ReadString('\n')
		recorded += line
	}
	runTool()
	cluster.PauseNode("agent")
	runTool() // its descriptor is lost with the agent
	cluster.KillNode("agent")
	runTool()
	cluster.StartNodes()
	runTool()
	testcluster.WaitUntil(t, "the runs of the tool are saved", func() bool { return cluster.RunCommand("replay", "job").Stdout == recorded })
	_ = stdin.Close()
	if err := command.Wait(); err != nil || strings.Count(recorded, "\n") != 4 {
		t.Fatalf("the script ended with %v and the output %q, expected 4 lines", err, recorded)
	}
	if replayed := cluster.RequireSuccess("replay", "job"); replayed != recorded {
		t.Errorf("replayed %q, recorded %q", replayed, recorded)
	}
}

// Without /proc, no path leads the next agent to the file of a process that has ended.
func TestNextAgentFindsSavedFilesOfEndedContainer(t *testing.T) {
	cluster := testcluster.Start(t)
	command := cluster.NewCommand(slices.Concat([]string{"record", "--required", "--run", "job", "--"},
		getContainerCommand(buildImage(t, cluster)), []string{"/usr/bin/bash", "-c", "./tool; read; ./tool"})...)
	stdin, _ := command.StdinPipe()
	var recorded strings.Builder
	command.Stdout, command.Stderr = &recorded, nil
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	testcluster.WaitUntil(t, "the first run of the tool is saved", func() bool { return cluster.RunCommand("replay", "job").Stdout != "" })
	cluster.PauseNode("agent")
	if err := errors.Join(stdin.Close(), command.Wait()); err != nil {
		t.Fatal(err)
	}
	cluster.KillNode("agent")
	cluster.StartNodes()
	if replayed := cluster.RequireSuccess("replay", "job"); replayed != recorded.String() {
		t.Errorf("replayed %q, recorded %q", replayed, recorded.String())
	}
}

// A container's runtime installs a seccomp filter before it executes the command.
func TestContainerWithSeccompFilterSendsItsFiles(t *testing.T) {
	const installFilter = `
import os, struct, sys
LOAD, JUMP_IF_EQUAL, RETURN, SYS_SOCKET, KILL, ALLOW = 0x20, 0x15, 0x06, 41, 0x80000000, 0x7fff0000
source, sink = os.pipe2(0)
for instruction in (LOAD, 0, 0, 0), (JUMP_IF_EQUAL, 0, 1, SYS_SOCKET), (RETURN, 0, 0, KILL), (RETURN, 0, 0, ALLOW):
    os.write(sink, struct.pack("HBBI", *instruction))
os.close(sink)
os.execvp("bwrap", ["bwrap", "--seccomp", str(source), *sys.argv[2:]])`
	cluster := testcluster.Start(t)
	recorded := cluster.RequireSuccess(slices.Concat([]string{"record", "--required", "--run", "job", "--", python, "-c", installFilter},
		getContainerCommand(buildImage(t, cluster)), []string{"./tool"})...)
	if replayed := cluster.RequireSuccess("replay", "job"); replayed != recorded || recorded == "" {
		t.Errorf("replayed %q, recorded %q", replayed, recorded)
	}
}

func TestHostAgentAdmitsScriptsOfContainer(t *testing.T) {
	// timeout kills itself with its child, for which no recorded process waits.
	const script = "./tool; timeout -s KILL 0.1 sleep 100; sleep 100 & sleep 0.1; kill -KILL $!; wait $!; echo $?"
	cluster := testcluster.Start(t)
	binary, ringDirectory := testcluster.GetBinary(t), cluster.LoadConfig().Agent.RingDirectory
	container := append(getContainerCommand(buildImage(t, cluster))[1:], "--proc", "/proc", "--dev", "/dev", "--as-pid-1",
		"--ro-bind", binary, binary, "--bind", cluster.Home, cluster.Home, "--bind", ringDirectory, ringDirectory)
	// The shell keeps the container running until its input ends.
	for run, launcher := range map[string][]string{"first-process": nil, "later-process": {"/usr/bin/bash", "-c", `"$@" && read`, "bash"}} {
		command := cluster.NewProgramCommand("bwrap", slices.Concat(container, launcher,
			[]string{binary, "record", "--required", "--run", run, "--", "/usr/bin/bash", "-c", script})...)
		stdin, _ := command.StdinPipe()
		stdout, _ := command.StdoutPipe()
		var stderr strings.Builder
		command.Stderr = &stderr
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		reader := bufio.NewReader(stdout)
		counter, _ := reader.ReadString('\n')
		status, _ := reader.ReadString('\n')
		if status == "137\n" {
			testcluster.WaitUntil(t, "the script and its killed child have ended", func() bool {
				replayed := cluster.RunCommand("replay", run)
				return replayed.ExitStatus == 0 && replayed.Stdout == counter+status
			})
		}
		_ = stdin.Close()
		if _ = command.Wait(); status != "137\n" {
			t.Errorf("%s wrote %q and %q, expected the status 137", run, counter+status, &stderr)
		}
	}
}

func TestOrphanInJoinedPIDNamespaceKeepsItsEnd(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("setns needs root")
	}
	cluster := testcluster.Start(t)
	container := cluster.NewProgramCommand("sleep", "600")
	container.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	if err := container.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = container.Process.Kill(), container.Wait() }()
	// With the last ending, the process that has joined outlives the orphan's parent.
	for index, ending := range []string{"exit 7) <&0 & ); echo", "kill -KILL $BASHPID) <&0 & ); echo", "exit 7) <&0 & ); echo; read || :"} {
		run := fmt.Sprint("job", index)
		resume := startUntilOutput(t, cluster, run,
			`{ nsenter --pid --target $0 bash -c '( (read; echo $((4700 + 11)) >&2; `+ending+`'; } | cat`, fmt.Sprint(container.Process.Pid))
		if err := errors.Join(admission.Flush(t.Context(), cluster.LoadConfig().Agent.SocketPath, run), resume()); err != nil {
			t.Fatal(err)
		}
		if logs := cluster.RunCommand("logs", run); !strings.Contains(logs.Stdout, "4711") {
			t.Fatalf("the logs are %+v, expected the orphan's line 4711", logs)
		}
		testcluster.WaitUntil(t, "the agent has noticed the orphan's end", func() bool {
			rings, _ := filepath.Glob(filepath.Join(cluster.LoadConfig().Agent.RingDirectory, "*.ring"))
			return len(rings) == 0
		})
	}
}
