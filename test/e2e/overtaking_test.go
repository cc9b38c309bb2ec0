package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/testbed/driver"
	"reprise/testbed/services"
	"reprise/testbed/tracecheck"
)

// Each script sends a pop and then, on another connection, the push that ends the pop of the other.
const crossedRequestsSource = `
import os, socket, sys
host, port = os.environ["REDIS"].split(":")
def send_command(*words):
    connection = socket.create_connection((host, port))
    connection.sendall((f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
    return connection
for connection in send_command("BLPOP", sys.argv[1], "0"), send_command("RPUSH", sys.argv[2], sys.argv[1]):
    connection.recv(100)
`

// The effects have no cycle, but the sends would have one, so one edge can hold only the reply.
func TestCrossedRequestsAreOrderedAtTheReply(t *testing.T) {
	t.Parallel()
	f := newFixture(t, services.Redis)
	f.recordScripts("crossed", map[string]driver.Command{
		"a": f.newScript(python, "-I", "-c", crossedRequestsSource, "a", "b"), "b": f.newScript(python, "-I", "-c", crossedRequestsSource, "b", "a"),
	})
	edges := queryRows[driver.Edge](f, "edges", "crossed")
	if !slices.ContainsFunc(edges, func(edge driver.Edge) bool { return edge.Gate != edge.To && !edge.IsRejected }) {
		t.Errorf("the edges are %+v, expected one with a gate at a reply", edges)
	}
	tracePath := filepath.Join(f.TempDir(), "trace.jsonl")
	f.requireSuccess(f.client.NewCommand("replay", "crossed", "--trace", tracePath))
	listed := f.requireSuccess(f.client.NewCommand("edges", "crossed", "--json")).Stdout
	listAccesses := func(accessRange string) ([]byte, error) {
		return []byte(f.requireSuccess(f.client.NewCommand("dump", "crossed", "--json", accessRange)).Stdout), nil
	}
	verdict, err := tracecheck.CheckTraceWithReplies(listAccesses, strings.NewReader(f.readFile(tracePath)), strings.NewReader(listed))
	if err != nil || verdict.DirectCount < 2 || verdict.ViolationCount > 0 {
		t.Errorf("the verdict is %+v with the error %v, expected two honored edges", verdict, err)
	}
}
