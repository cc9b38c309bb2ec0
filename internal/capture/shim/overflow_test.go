package shim_test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

// startAcknowledgingServer returns the port of a server that answers each read with Redis's OK.
func startAcknowledgingServer(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				for err == nil {
					if _, err = connection.Read(make([]byte, 4096)); err == nil {
						_, err = connection.Write([]byte("+OK\r\n"))
					}
				}
			}()
		}
	}()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return port
}

// overflowScript writes to its log for each line of input, which shows when the ring has room again.
const overflowScript = `
import os, socket, sys
def set_key(connection, key):
    connection.sendall(b"*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$1\r\n1\r\n" % (len(key), key))
    connection.recv(100)
def connect_to(index):
    return socket.create_connection(("127.0.0.1", sys.argv[index]))
kept, moved, renewed = connections = [connect_to(1) for _ in range(3)]
for connection in connections:
    set_key(connection, b"early")
log, null = open(sys.argv[3] + "/old.log", "wb", 0), os.open("/dev/null", os.O_WRONLY)
input("ready\n")
for _ in range(1000):
    os.write(null, bytes(10000))
for closed in moved, renewed, log:
    closed.close()
moved, renewed, log, added, used = connect_to(2), connect_to(1), open(sys.argv[3] + "/new.log", "wb", 0), connect_to(2), connect_to(2)
set_key(used, b"lost")
print("ready", flush=True)
for _ in sys.stdin:
    log.write(b"logged")
for name in "kept", "moved", "renewed", "added", "used":
    set_key(globals()[name], name.encode())`

// announcingScript computes, and then sets a key between two lines of output.
const announcingScript = `
import socket, sys
port, key, iteration_count = sys.argv[1:]
sum(range(int(iteration_count)))
print("before", key, flush=True)
connection = socket.create_connection(("127.0.0.1", port))
connection.sendall(b"*3\r\n$3\r\nSET\r\n$5\r\n%s\r\n$1\r\n2\r\n" % key.encode())
connection.recv(100)
print("after", key)`

func TestDescriptorsAreDescribedAfterOverflow(t *testing.T) {
	cluster := testcluster.Start(t, "[agent]\nring_quota = \"2MiB\"")
	oldPort, newPort := startAcknowledgingServer(t), startAcknowledgingServer(t)
	command := cluster.NewCommand("record", "--required", "--run", "job", python, "-c", overflowScript, oldPort, newPort, t.TempDir())
	command.Stderr = os.Stderr
	stdin, _ := command.StdinPipe()
	stdout, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(stdout)
	lines.Scan()
	resumeAgent := cluster.PauseNode("agent")
	_, _ = fmt.Fprintln(stdin)
	lines.Scan()
	resumeAgent()
	testcluster.WaitUntil(t, "two writes are recorded", func() bool {
		_, _ = fmt.Fprintln(stdin)
		return strings.Count(cluster.RunCommand("dump", "job").Stdout, `, "logged", `) >= 2
	})
	cluster.RequireSuccess("record", "--required", "--run", "job", "--name", "first", python, "-c", announcingScript, newPort, "moved", "30000000")
	if _ = stdin.Close(); command.Wait() != nil {
		t.Fatal("the script failed")
	}
	cluster.RequireSuccess("record", "--required", "--run", "job", "--name", "second", python, "-c", announcingScript, newPort, "added", "0")
	// Only the requests on the connections from the gap order these two scripts.
	if output := cluster.RequireSuccess("replay", "job", "-p", "first", "-p", "second"); !regexp.MustCompile(`(?s)before moved.*after added`).MatchString(output) {
		t.Errorf("the replay printed %q, expected \"before moved\" ahead of \"after added\"; edges:\n%s", output, cluster.RequireSuccess("edges", "job"))
	}
	dump := cluster.RequireSuccess("dump", "job")
	for payload, expected := range map[string]string{`\nkept\r`: oldPort, `\nrenewed\r`: oldPort, `\nmoved\r`: newPort, `\nadded\r`: newPort, `\nused\r`: newPort, `, "logged", `: "new.log"} {
		preceding := dump[:max(0, strings.LastIndex(dump, payload))]
		if line := preceding[strings.LastIndex(preceding, "\n")+1:]; !strings.Contains(line, expected+">") {
			t.Errorf("the access with %s is %q, expected a descriptor of %s", payload, line, expected)
		}
	}
	for _, key := range []string{"kept", "renewed", "moved", "added"} {
		if history := cluster.RunCommand("history", "job", "--key", key); !strings.Contains(history.Stdout, "SET "+key) {
			t.Errorf("the history of %s is %+v, expected its SET", key, history)
		}
	}
}
