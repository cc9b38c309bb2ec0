package workers

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise/testbed/driver"
	"reprise/testbed/services"
	"reprise/testbed/tracecheck"
)

const (
	counterScriptCount, counterRoundCount = 3, 60
	// Between two increments of the shared counter, each script makes enough calls to be divided into pieces.
	printingCounterSource = `
import os, socket, sys, time
host, port = os.environ["REDIS"].split(":")
connection, null = socket.create_connection((host, port)), os.open(os.devnull, os.O_WRONLY)
def exchange(command):
    connection.sendall(command + b"\r\n")
    return int(connection.recv(100).split()[-1].lstrip(b":"))
exchange(b"INCR started")
while exchange(b"GET started") < int(sys.argv[1]):
    time.sleep(0.01)
for _ in range(int(sys.argv[2])):
    os.write(1, b"%d\n" % exchange(b"INCR counter"))
    for _ in range(3000):
        os.write(null, b"x")
    time.sleep(0.03)
`
)

// A plain replay has no trace, and orders by periods and levels what the edges order.
func TestOutputOfAPlainReplayFollowsEveryEdge(t *testing.T) {
	f := startFixture(t).startFleet(t)
	servers, err := services.Start(t.Context(), services.Redis)
	requireNoError(t, err)
	defer func() { requireNoError(t, servers.Stop()) }()
	var scripts sync.WaitGroup
	for index := range counterScriptCount {
		scripts.Go(func() {
			script := driver.Command{Environment: servers.GetEnvironment(), Directory: t.TempDir(), Arguments: []string{
				"/usr/bin/python3", "-I", "-c", printingCounterSource, fmt.Sprint(counterScriptCount),
				fmt.Sprint(counterRoundCount)}}
			command := f.client.NewRecordCommand("job", fmt.Sprint("p", index), script)
			if _, err := command.RunSuccessfully(t.Context()); err != nil {
				t.Errorf("script %d failed: %v", index, err)
			}
		})
	}
	scripts.Wait()
	time.Sleep(2 * fleetPeriodMargin) // as in recordGeneratedRun
	f.RequireSuccess("record", "--required", "--run", "job", "--", "/bin/true")
	f.RequireSuccess("edges", "job") // it creates the cached index
	f.installPeriodIndex(t, "job")
	logs, edges := f.RequireSuccess("logs", "job", "--json"), f.RequireSuccess("edges", "job", "--json")
	pages := map[string][]byte{}
	listAccesses := func(accessRange string) ([]byte, error) {
		if pages[accessRange] == nil {
			pages[accessRange] = []byte(f.RequireSuccess("dump", "job", "--json", accessRange))
		}
		return pages[accessRange], nil
	}
	requireVerdict := func(lines []string, isValid bool, arguments []string) {
		t.Helper()
		output := strings.NewReader(strings.Join(lines, ""))
		verdict, err := tracecheck.CheckOutput(listAccesses, output, strings.NewReader(logs), strings.NewReader(edges))
		if err != nil || verdict.LineCount != len(lines) || (verdict.ViolationCount == 0) != isValid {
			t.Errorf("%q: the verdict is %+v and %v, expected %d lines and isValid=%v", arguments, verdict, err,
				len(lines), isValid)
		}
	}
	for _, hasCheckpoints := range []bool{false, true} {
		if hasCheckpoints {
			f.RequireSuccess("checkpoint", "job", "--interval", "20000")
		}
		for _, flags := range [][]string{nil, f.addWorkerFlags(), {"-p", "p0", "-p", "p2"}} {
			arguments := append([]string{"replay", "job"}, flags...)
			lines, expectedCount := slices.Collect(strings.Lines(f.RequireSuccess(arguments...))), 2*counterRoundCount
			if !slices.Contains(flags, "-p") {
				expectedCount = counterScriptCount * counterRoundCount
			}
			if len(lines) != expectedCount {
				t.Fatalf("%q printed %d lines, expected %d", arguments, len(lines), expectedCount)
			}
			requireVerdict(lines, true, arguments)
			// The mutant shows one script after the other.
			slices.SortStableFunc(lines, func(first, second string) int { return strings.Compare(first[:3], second[:3]) })
			requireVerdict(lines, false, arguments)
		}
	}
}
