package why

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/require"
)

const lineGrammar = `[[service]]
addresses = [":%s"]
protocol = "line"
[service.line]
command = [
  { kind = "read", request = '^GET (?P<key>\S+)', reply = '^VALUE (?P<value>.*)' },
  { kind = "write", request = '^SET (?P<key>\S+) (?P<value>.*)', reply = '^OK' },
]
`

// startLineAgent returns the port of a server that has one value.
func startLineAgent(t *testing.T) (port string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var mutex sync.Mutex
	value := "1"
	serveClient := func(client net.Conn) {
		defer client.Close()
		for lines := bufio.NewScanner(client); lines.Scan(); {
			mutex.Lock()
			reply := "VALUE " + value
			if words := strings.Fields(lines.Text()); words[0] == "SET" {
				value, reply = words[2], "OK"
			}
			mutex.Unlock()
			_, _ = fmt.Fprintln(client, reply)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serveClient(client)
		}
	}()
	return fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
}

func TestDescribedLineProtocolShowsALostUpdate(t *testing.T) {
	cluster, port := testcluster.Start(t), startLineAgent(t)
	var inputs []io.WriteCloser
	var outputs []*bufio.Scanner
	var waitFunctions []func() error
	for _, vlan := range []string{"20", "30"} {
		command := cluster.NewCommand("record", "--required", "--run", "vlans", "--name", "add"+vlan, "--",
			"/usr/bin/python3", "-B", "testdata/line_agent_client.py", port, vlan)
		input, _ := command.StdinPipe() // it fails only after Start
		output, _ := command.StdoutPipe()
		require.NoError(t, command.Start())
		inputs, outputs = append(inputs, input), append(outputs, bufio.NewScanner(output))
		waitFunctions = append(waitFunctions, command.Wait)
		outputs[len(outputs)-1].Scan()
	}
	for _, index := range []int{0, 1, 0, 1} { // both have read; both write, and both verify
		_, err := fmt.Fprintln(inputs[index])
		require.NoError(t, err)
		outputs[index].Scan()
	}
	for index, input := range inputs {
		require.NoError(t, input.Close())
		if err := waitFunctions[index](); (err != nil) != (index == 0) {
			t.Fatalf("script %d ended with %v, expected that only the first fails", index, err)
		}
	}
	grammarPath := filepath.Join(cluster.Home, "inference.toml")
	require.NoError(t, os.WriteFile(grammarPath, fmt.Appendf(nil, lineGrammar, port), 0o600))
	for command, parts := range map[string][]string{
		"peers": {" line ", " 0% "}, "history --key trunk1": {"SET trunk1 1,30", "lost write"},
		"why": {"lost update", "add30", "confirmed"}, "replay -p add20": {"VALUE 1,30"},
	} {
		output := cluster.RequireSuccess(append(strings.Fields(command), "vlans")...)
		for _, part := range parts {
			if !strings.Contains(output, part) || strings.Contains(output, "unconfirmed") {
				t.Errorf("the output of %s lacks %q, or is unconfirmed:\n%s", command, part, output)
			}
		}
	}
}
