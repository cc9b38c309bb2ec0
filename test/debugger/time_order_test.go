package debugger_test

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

// recordOrderWithoutEdge records the run "hidden", in which reader prints a file that a server has written at the request of sender.
func recordOrderWithoutEdge(t *testing.T, cluster *testcluster.Cluster) {
	path := filepath.Join(t.TempDir(), "state")
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if err := os.WriteFile(path, []byte("effect"), 0o644); err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	listArguments := func(name, source, argument string) []string {
		return []string{"record", "--required", "--run", "hidden", "--name", name, "/usr/bin/python3", "-I", "-S", "-u", "-c", source, argument}
	}
	reader := cluster.NewCommand(listArguments("reader", `import sys; print("ready"); sys.stdin.read(); print(open(sys.argv[1]).read())`, path)...)
	input, inputErr := reader.StdinPipe()
	output, outputErr := reader.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, reader.Start()); err != nil {
		t.Fatal(err)
	}
	_, readErr := bufio.NewReader(output).ReadString('\n')
	// The line arrives before its write returns, and the times could then place that return after accesses of sender.
	testcluster.WaitUntil(t, "reader has entered its read", func() bool {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", reader.Process.Pid))
		return strings.HasPrefix(string(call), "0 0x0 ")
	})
	cluster.RequireSuccess(listArguments("sender", `import socket, sys
sum(range(5_000_000))
with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as server:
    print("cause"); server.sendall(b"POST / HTTP/1.0\r\n\r\n"); server.recv(1)`, server.URL[strings.LastIndexByte(server.URL, ':')+1:])...)
	if err := errors.Join(readErr, input.Close(), reader.Wait()); err != nil {
		t.Fatal(err)
	}
}

func requirePrintedLines(t *testing.T, output string, expected ...string) {
	t.Helper()
	var lines []string
	for _, match := range regexp.MustCompile(`(?m)^\[\w+\] (.*)$`).FindAllStringSubmatch(output, -1) {
		lines = append(lines, match[1])
	}
	if !slices.Equal(lines, expected) {
		t.Errorf("the scripts printed %q, expected %q:\n%s", lines, expected, output)
	}
}

func TestDebuggerKeepsOrderWithoutEdges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	recordOrderWithoutEdge(t, cluster)

	outputs := runPrompt(t, cluster, "hidden", "process reader", "step 1000", "waiting", "process sender", "step 1000", "process reader", "step 1000")
	requirePrintedLines(t, outputs[1], "ready")
	requirePrintedLines(t, outputs[4], "cause")
	requirePrintedLines(t, outputs[6], "effect")

	continued := runPrompt(t, cluster, "hidden", "continue", "restart", "continue")
	requirePrintedLines(t, continued[0], "ready", "cause", "effect")
	requirePrintedLines(t, continued[2], "ready", "cause", "effect")
	requireContains(t, outputs[1], "cannot step alone")
	requireContains(t, outputs[2], "waits for sender:", "recorded times")
}

func TestContinueStopsAtTheAccessThatAHeldStepDidNotReach(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	recordOrderWithoutEdge(t, cluster)
	outputs := runPrompt(t, cluster, "hidden", "break payload /state$ in reader", "process reader", "step 1000", "continue")
	requireContains(t, outputs[3], "Breakpoint 1", "before reader:")
}

func TestBreakpointWithTwoConditionsShowsNoEffectBeforeItsCause(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	recordOrderWithoutEdge(t, cluster)
	var err error
	output := runPrompt(t, cluster, "hidden", "break payload ^cause in sender and call exit_group in reader", "continue")[1]
	if strings.Contains(output, "[reader] effect") && !strings.Contains(output, "[sender] cause") {
		err = errors.New("the effect is printed without its cause")
	}
	knownissue.ExpectFailure(t, "joint-breakpoint-follows-only-edges", "without its cause", err)
}
