package workers

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/internal/replay/report"
	"reprise/testbed/driver"
)

const channelScriptCount, channelStepCount = 4, 24

// tracedAccess is a line of a trace or of `dump --json`.
type tracedAccess struct {
	Process string
	Access  int
	Payload []byte
	// isEntrySkipped marks an access that was in progress at the checkpoint from which a replay starts.
	isEntrySkipped bool
}

func (a tracedAccess) formatName() string { return fmt.Sprint(a.Process, ":", a.Access) }

func parseAccesses(t *testing.T, lines string) (accesses []tracedAccess) {
	for line := range strings.Lines(lines) {
		accesses = append(accesses, tracedAccess{})
		requireNoError(t, json.Unmarshal([]byte(line), &accesses[len(accesses)-1]))
	}
	return accesses
}

// recordChannelRun returns the write of each step.
func (f *fleet) recordChannelRun(run string, seed int) []tracedAccess {
	var scripts sync.WaitGroup
	path, directory := testcluster.GetRepositoryRoot(f.t)+"/test/workers/testdata/generated_channels.py", f.t.TempDir()
	requireNoError(f.t, os.WriteFile(filepath.Join(directory, "lock"), nil, 0o600))
	for index := range channelScriptCount {
		scripts.Go(func() {
			arguments := append([]string{"/usr/bin/python3", "-I", path}, strings.Fields(fmt.Sprint(seed, index, channelScriptCount, channelStepCount))...)
			if _, err := f.client.NewRecordCommand(run, fmt.Sprint("p", index), driver.Command{Arguments: arguments, Directory: directory}).RunSuccessfully(f.t.Context()); err != nil {
				f.t.Error(err)
			}
		})
	}
	scripts.Wait()
	writes := make([]tracedAccess, channelStepCount)
	for index := range channelScriptCount {
		for _, access := range parseAccesses(f.t, f.RequireSuccess("dump", run, "--json", "-p", fmt.Sprint("p", index))) {
			var step int
			if _, err := fmt.Sscanf(string(access.Payload), "step %d\n", &step); err == nil {
				writes[step] = access
			}
		}
	}
	return writes
}

// requireWrites checks that the output of a replay is that of writes.
func (f *fleet) requireWrites(writes []tracedAccess, exitStatus int, arguments ...string) {
	f.t.Helper()
	var expected strings.Builder
	for _, write := range writes {
		if !strings.Contains(write.Process, "/") { // the children are of a single script, whose output has no prefix
			fmt.Fprintf(&expected, "[%s] ", write.Process)
		}
		expected.Write(write.Payload)
	}
	if result := f.RunCommand(arguments...); result.ExitStatus != exitStatus || result.Stdout != expected.String() {
		f.t.Errorf("%q printed %q with status %d, expected %q with status %d:\n%s", arguments, result.Stdout, result.ExitStatus, expected.String(), exitStatus, result.Stderr)
	}
}

// requireTracedWrites is requireWrites, and also checks the order of their entries and exits in the trace.
func (f *fleet) requireTracedWrites(writes []tracedAccess, exitStatus int, arguments ...string) {
	f.t.Helper()
	if err := f.checkTracedWrites(writes, exitStatus, arguments...); err != nil {
		f.t.Error(err)
	}
}

func (f *fleet) checkTracedWrites(writes []tracedAccess, exitStatus int, arguments ...string) error {
	f.t.Helper()
	path := filepath.Join(f.t.TempDir(), "trace")
	f.requireWrites(writes, exitStatus, append(arguments, "--trace", path)...)
	trace, err := os.ReadFile(path)
	requireNoError(f.t, err)
	var expected, actual []string
	for _, write := range writes {
		if expected = append(expected, write.formatName()); !write.isEntrySkipped {
			expected = append(expected, write.formatName())
		}
	}
	for _, access := range parseAccesses(f.t, string(trace)) {
		if slices.Contains(expected, access.formatName()) {
			actual = append(actual, access.formatName())
		}
	}
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("the trace of %q has the writes %q, expected %q", arguments, actual, expected)
	}
	return nil
}

func TestTraceOnAllWorkersKeepsOrderWithoutEdges(t *testing.T) {
	f := startFixture(t).startFleet(t)
	f.requireTracedWrites(f.recordChannelRun("job", 0), 0, f.addWorkerFlags("replay", "job")...)
}

func (f *fleet) listReplayModes(run string) [][]string {
	return [][]string{{"replay", run, "--run-ahead=false"}, {"replay", run, "--run-ahead"},
		f.addWorkerFlags("replay", run, "--run-ahead=false"), f.addWorkerFlags("replay", run, "--run-ahead")}
}

func TestReplayKeepsOrderThroughChannelsWithoutEdges(t *testing.T) {
	f := startFixture(t).startFleet(t)
	for seed := *firstFleetSeed; seed < *firstFleetSeed+*fleetSeedCount; seed++ {
		run := fmt.Sprint("channels", seed)
		writes := f.recordChannelRun(run, seed)
		subset := slices.DeleteFunc(slices.Clone(writes), func(write tracedAccess) bool { return write.Process != "p0" && write.Process != "p3" })
		for _, mode := range f.listReplayModes(run) {
			for _, requireOrder := range []func([]tracedAccess, int, ...string){f.requireWrites, f.requireTracedWrites} {
				requireOrder(writes, 0, mode...)
				requireOrder(subset, 0, append(mode, "-p", "p0", "-p", "p3")...)
				requireOrder(writes[:channelStepCount/2+1], 0, append(mode, "--until", writes[channelStepCount/2].formatName())...)
			}
		}
		path := testcluster.GetRepositoryRoot(t) + "/test/workers/testdata/generated_channels.py"
		f.requireWrites(writes, 0, "replay", run, "--source", path+"="+path)
		f.requireTracedWrites(writes, 0, "replay", run, "--source", path+"="+path)
	}
}

// The first child computes, prints, and asks a server to create the file for which the second waits.
func TestReplayKeepsOrderOfTheChildrenOfOneScript(t *testing.T) {
	f, path := startFixture(t).startFleet(t), filepath.Join(t.TempDir(), "applied")
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if err := os.WriteFile(path, nil, 0o644); err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	f.RequireSuccess("record", "--required", "--run", "job", "--name", "job", "/usr/bin/python3", "-I", "-S", "-c", `import os, socket, sys, time
if os.fork() == 0:
    sum(range(10_000_000)); os.write(1, b"step 0\n")
    server = socket.create_connection(("127.0.0.1", int(sys.argv[2]))); server.sendall(b"POST / HTTP/1.0\r\n\r\n"); server.recv(1)
elif os.fork() == 0:
    while not os.path.exists(sys.argv[1]): time.sleep(0.05)
    os.write(1, b"step 1\n")
else:
    os.wait(); os.wait()`, path, server.URL[strings.LastIndexByte(server.URL, ':')+1:])
	writes := slices.DeleteFunc(parseAccesses(t, f.RequireSuccess("dump", "job", "--json")), func(access tracedAccess) bool {
		return !strings.HasPrefix(string(access.Payload), "step ")
	})
	if slices.SortFunc(writes, func(first, second tracedAccess) int { return bytes.Compare(first.Payload, second.Payload) }); len(writes) != 2 {
		t.Fatalf("the writes are %v, expected 2", writes)
	}
	for _, mode := range f.listReplayModes("job") {
		f.requireTracedWrites(writes, 0, mode...)
		f.requireWrites(writes[:1], 0, append(mode, "--until", writes[0].formatName())...)
		f.requireWrites(writes, 0, append(mode, "--until", writes[1].formatName())...)
	}
}

// A script that is still running halts at a gap before the others start, and its shell at a closed gate.
func TestGapDoesNotStopScriptsThatOnlyFollowItInTime(t *testing.T) {
	const gapStatus = 3
	f := startFixture(t).startFleet(t)
	daemon := f.NewCommand("record", "--required", "--run", "job", "--name", "daemon", "sh", "-c", "cat; true")
	input, err := daemon.StdinPipe()
	requireNoError(t, err)
	requireNoError(t, daemon.Start())
	defer func() { _, _ = input.Close(), daemon.Wait() }()
	testcluster.WaitUntil(t, "the child of the daemon is saved", func() bool { return strings.Contains(f.RunCommand("ps", "job", "--json").Stdout, "daemon/1") })
	writes := f.recordChannelRun("job", 0)
	for _, mode := range f.listReplayModes("job") {
		f.requireWrites(writes, gapStatus, mode...)
		f.requireTracedWrites(writes, gapStatus, mode...)
	}
}

// selectWritesAfterCheckpoints returns the writes that a replay from the last checkpoints must show.
// Only the output tells whether the last skipped access of a script had returned at its checkpoint.
func (f *fleet) selectWritesAfterCheckpoints(run string, writes []tracedAccess) (selected []tracedAccess) {
	var summary report.Summary
	requireNoError(f.t, json.Unmarshal([]byte(f.RequireSuccess("replay", run, "--from", "0s", "--json")), &summary))
	skippedCounts := map[string]int{}
	for _, process := range summary.Processes {
		if process.SkippedCount > 0 {
			skippedCounts[process.Process] = int(process.SkippedCount)
		}
	}
	output := f.RunCommand("replay", run, "--from", "0s").Stdout
	for _, write := range writes {
		write.isEntrySkipped = write.Access == skippedCounts[write.Process] && strings.Contains(output, string(write.Payload))
		if write.isEntrySkipped || write.Access > skippedCounts[write.Process] {
			selected = append(selected, write)
		}
	}
	if len(skippedCounts) == 0 || len(selected) == 0 {
		f.t.Fatalf("the replay printed %q and skipped the accesses %v, expected steps after a checkpoint", output, skippedCounts)
	}
	return selected
}

func TestReplayFromCheckpointsKeepsOrderWithoutEdges(t *testing.T) {
	f := startFixture(t).startFleet(t)
	writes := f.recordChannelRun("job", 0)
	f.RequireSuccess("checkpoint", "job", "--interval", "100")
	writes = f.selectWritesAfterCheckpoints("job", writes)
	for _, mode := range []string{"--run-ahead=false", "--run-ahead"} {
		f.requireWrites(writes, 0, "replay", "job", "--from", "0s", mode)
		f.requireTracedWrites(writes, 0, "replay", "job", "--from", "0s", mode)
	}
}

func TestUntilIncludesWhatPrecedesTheEndOfABlockingAccess(t *testing.T) {
	f := startFixture(t).startFleet(t)
	reader := f.NewCommand("record", "--required", "--run", "job", "--name", "reader", "perl", "-e", "sysread STDIN, $line, 5")
	input, err := reader.StdinPipe()
	requireNoError(t, err)
	requireNoError(t, reader.Start())
	testcluster.WaitUntil(t, "the read has been entered", func() bool {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", reader.Process.Pid))
		return strings.HasPrefix(string(call), "0 0x0 ")
	})
	f.RequireSuccess("record", "--required", "--run", "job", "--name", "printer", "perl", "-e", `$count++ while $count < 1e7; print "earlier\n"`)
	_, err = fmt.Fprint(input, "token")
	requireNoError(t, err)
	requireNoError(t, reader.Wait())
	accesses := parseAccesses(t, f.RequireSuccess("dump", "job", "--json", "-p", "reader"))
	read := accesses[slices.IndexFunc(accesses, func(access tracedAccess) bool { return string(access.Payload) == "token" })]
	for _, mode := range f.listReplayModes("job") {
		f.requireWrites([]tracedAccess{{Process: "printer", Payload: []byte("earlier\n")}}, 0, append(mode, "--until", read.formatName())...)
	}
}
