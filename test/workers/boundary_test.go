package workers

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"reprise/testbed/driver"
	"reprise/testbed/services"
	"reprise/testbed/tracecheck"
)

// The pusher waits until the pop is blocked. Its requests then fill several periods before and after the push.
const blockedPopSource = `
import os, socket, sys, time
host, port = os.environ["REDIS"].split(":")
connection = socket.create_connection((host, port))
def exchange(*words):
    connection.sendall((f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
    return connection.recv(65536)
def fill_periods():
    for _ in range(40):
        time.sleep(0.05)
        exchange("INCR", "counter")
if sys.argv[1] == "popper":
    exchange("BLPOP", "queue", "0")
else:
    while b"blocked_clients:1" not in exchange("INFO", "clients"):
        time.sleep(0.05)
    fill_periods()
    exchange("RPUSH", "queue", "item")
    fill_periods()
`

func TestRequestAcrossABoundaryIsOrderedAtItsSend(t *testing.T) {
	f := &fleet{fixture: startFixture(t)}
	servers, err := services.Start(t.Context(), services.Redis)
	requireNoError(t, err)
	defer func() { requireNoError(t, servers.Stop()) }()
	var scripts sync.WaitGroup
	for _, name := range []string{"popper", "pusher"} {
		scripts.Go(func() {
			script := driver.Command{Arguments: []string{"/usr/bin/python3", "-I", "-c", blockedPopSource, name},
				Environment: servers.GetEnvironment(), Directory: t.TempDir()}
			if _, err := f.client.NewRecordCommand("queue", name, script).RunSuccessfully(t.Context()); err != nil {
				t.Errorf("%s failed: %v", name, err)
			}
		})
	}
	scripts.Wait()
	f.RequireSuccess("record", "--required", "--run", "queue", "--", "/bin/true") // as in recordGeneratedRun
	tracePath := filepath.Join(t.TempDir(), "trace")
	f.RequireSuccess("edges", "queue") // it creates the cached index
	f.installPeriodIndex(t, "queue")
	f.RequireSuccess("replay", "queue", "--trace", tracePath)
	trace, err := os.ReadFile(tracePath)
	requireNoError(t, err)
	listAccesses := func(accessRange string) ([]byte, error) {
		return []byte(f.RequireSuccess("dump", "queue", "--json", accessRange)), nil
	}
	edges := f.RequireSuccess("edges", "queue", "--json")
	// Without the periods of the edges, nothing could excuse a send of the pop that returns before the push.
	for _, listed := range []string{edges, strings.ReplaceAll(edges, "_period", "_unused")} {
		verdict, err := tracecheck.CheckTraceWithReplies(listAccesses, bytes.NewReader(trace), strings.NewReader(listed))
		if err != nil || verdict.DirectCount == 0 || verdict.ViolationCount != 0 || !strings.Contains(edges, "from_period") {
			t.Errorf("the verdict is %+v and %v, expected no violation of the edges\n%s", verdict, err, listed)
		}
	}
}
