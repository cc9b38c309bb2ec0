package agent_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
	"reprise/internal/storage/quorum"
)

// restartWorkload stops at each call of step. What it does after one depends on what it did before.
const restartWorkload = `
import ctypes, fcntl, mmap, os, signal, socket, struct, zlib

def step(name):
    os.write(1, name.encode() + b"\n")
    os.read(0, 1)

def start_idle_child():
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        os.write(writer, b"x")
        signal.pause()
    os.read(reader, 1)
    return child

lock, image = os.open("lock", os.O_RDONLY), os.open("image", os.O_RDONLY)
code = mmap.mmap(os.open("code", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_EXEC)
netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
victim = start_idle_child()
step("opened")
step(f"read {zlib.crc32(os.read(image, 1_500_000))}")
step(f"read {zlib.crc32(os.read(image, 1_500_000))}")
fcntl.flock(lock, fcntl.LOCK_EX)
netlink.send(struct.pack("IHHII16x", 32, 18, 0x301, 1, 0))  # lists the interfaces
os.kill(victim, signal.SIGTERM)
os.wait()
null = os.open(os.devnull, os.O_WRONLY)
os.pwrite(os.open("code", os.O_WRONLY), b"changed", 0)
assert ctypes.CDLL(None).unshare(0x20000000) == 0
if os.fork() == 0:
    child = start_idle_child()
    step("forked")
    os.kill(child, signal.SIGKILL)
    os.wait()
    step("reaped")
    os._exit(3)
os.wait()
step("pause")
for _ in range(200):
    os.write(null, bytes(1 << 16))
step("overflowed")
step("recovered")
`

// workloadResult is what the stores have of a run of restartWorkload, by process number.
type workloadResult struct {
	Ends     map[uint32]string
	GapKinds map[string]bool
	Uses     map[resource.Use]bool
	// ReapedEndCount is the number of ends while the container is running.
	ReapedEndCount int
	ReplayedOutput string
}

func (h *harness) summarizeWorkload(run string) workloadResult {
	h.flushRun(run)
	result := workloadResult{Ends: map[uint32]string{}, GapKinds: map[string]bool{}, Uses: map[resource.Use]bool{}}
	for key, events := range h.readRun(run).events {
		for _, e := range events {
			if e.Kind == event.KindEnd {
				result.Ends[key.Number] = fmt.Sprint(e.Result, " ", string(e.Buffers.Find(event.RoleChangedFile)))
			} else if gap, isGap := event.FindGap(&e, 0); isGap {
				result.GapKinds[fmt.Sprint(key.Number, " ", gap.Kind)] = true
			}
		}
	}
	listing, err := h.stores.GetRun(h.t.Context(), run)
	h.requireNoError(err)
	for _, stream := range listing.Streams {
		var chain segment.Chain
		h.requireNoError(h.stores.ReadStream(h.t.Context(), stream.GetRange(), func(stored quorum.Segment, _ quorum.Position) error {
			decoded, err := h.decodeEntry(&chain, stored)
			for index := 0; err == nil && index < len(decoded.Ranges); index++ {
				for _, peer := range decoded.Ranges[index].Peers {
					if use, isUse := resource.Decode([]byte(peer)); isUse {
						result.Uses[use] = true
					}
				}
			}
			return err
		}))
	}
	return result
}

// recordWorkload calls interrupt at each step.
func (h *harness) recordWorkload(run, directory string, interrupt func(run string)) workloadResult {
	for name, size := range map[string]int{"lock": 0, "image": 3 << 20, "code": 5 << 20} {
		h.requireNoError(os.WriteFile(filepath.Join(directory, name), make([]byte, size), 0o600))
	}
	command := h.NewCommand("record", "--required", "--run", run, "--", "/usr/bin/python3", "-ISc", restartWorkload)
	command.Dir, command.Stderr = directory, h.t.Output()
	stdin, _ := command.StdinPipe()
	stdout, _ := command.StdoutPipe()
	h.requireNoError(command.Start())
	reapedEndCount, resume := 0, func() {}
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if lines.Text() == "overflowed" {
			resume()
		}
		interrupt(run)
		h.flushRun(run)
		h.flushRun(run) // its pass frees the chunks that the first has saved
		switch lines.Text() {
		case "reaped":
			reapedEndCount = len(h.summarizeWorkload(run).Ends)
		case "pause":
			resume = h.PauseNode("agent")
		}
		_, err := io.WriteString(stdin, "x")
		h.requireNoError(err)
	}
	h.requireNoError(command.Wait())
	result := h.summarizeWorkload(run)
	result.ReapedEndCount, result.ReplayedOutput = reapedEndCount, h.RunCommand("replay", "--reveal", run).Stdout
	return result
}

func recordUninterruptedWorkload(t *testing.T) (h *harness, directory string, expected workloadResult) {
	if os.Getuid() != 0 {
		t.Skip("the PID namespace needs root")
	}
	h, directory = startHarness(t, `ring_quota = "8MiB"`, `max_checkpoint_delay = "0s"`), t.TempDir()
	expected = h.recordWorkload("uninterrupted", directory, func(string) {})
	if len(expected.Ends) != 4 || expected.ReapedEndCount != 2 || !expected.GapKinds["1 overflow"] || !strings.HasSuffix(expected.ReplayedOutput, "pause\n") {
		t.Fatalf("the workload gives %+v, expected 4 ends, 2 of them early, and a replay up to an overflow", expected)
	}
	return h, directory, expected
}

// countAbsent returns how many of expected are not in actual.
func countAbsent(expected, actual map[resource.Use]bool) (count int) {
	for use := range expected {
		if !actual[use] {
			count++
		}
	}
	return count
}

func TestRestartsOfAgentChangeNoResult(t *testing.T) {
	h, directory, expected := recordUninterruptedWorkload(t)
	for run, endAgent := range map[string]func(run string){
		"stopped": func(string) { h.StopNode("agent") },
		"killed":  func(string) { h.KillNode("agent") },
		"killed-after-save": func(run string) {
			h.flushRun(run)
			h.KillNode("agent")
		},
	} {
		actual := h.recordWorkload(run, directory, func(run string) {
			endAgent(run)
			h.StartNodes()
		})
		// Retention selects the neighbors of a run by its uses. Those that depend on the PID of the victim differ in every run.
		const pidUseCount = 2
		if absentCount := countAbsent(expected.Uses, actual.Uses); absentCount > pidUseCount || len(actual.Uses) != len(expected.Uses) {
			t.Errorf("the run %s has %d uses and lacks %d, expected %d and at most %d", run, len(actual.Uses), absentCount, len(expected.Uses), pidUseCount)
		}
		if actual.Uses = expected.Uses; !reflect.DeepEqual(actual, expected) {
			t.Errorf("the run %s gives\n%+v, expected\n%+v", run, actual, expected)
		}
	}
}

// An agent of 0.3.0 leaves no such files.
func TestRestartWithoutSavedStateKeepsEndsAndNeighbors(t *testing.T) {
	h, directory, expected := recordUninterruptedWorkload(t)
	actual := h.recordWorkload("upgraded", directory, func(string) {
		h.StopNode("agent")
		paths, _ := filepath.Glob(filepath.Join(h.settings.RingDirectory, "*.state"))
		for _, path := range paths {
			h.requireNoError(os.Remove(path))
		}
		h.StartNodes()
	})
	if actual.ReapedEndCount != expected.ReapedEndCount || actual.ReplayedOutput != expected.ReplayedOutput || !actual.Uses[resource.Unknown] {
		t.Errorf("the run gives\n%+v, expected the use of any file, and the ends and output of\n%+v", actual, expected)
	}
}
