package why

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/require"
)

// startDevice serves "ASSIGN NAME ATTRIBUTE VALUE" and "REPORT NAME ATTRIBUTE", which no decoder knows.
func startDevice(t *testing.T) (port string, attributes *sync.Map) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	attributes = &sync.Map{}
	serveClient := func(client net.Conn) {
		defer client.Close()
		for lines := bufio.NewScanner(client); lines.Scan(); {
			words, reply := strings.Fields(lines.Text()), "DONE"
			if key := words[1] + " " + words[2]; words[0] == "ASSIGN" {
				attributes.Store(key, words[3])
			} else {
				value, _ := attributes.LoadOrStore(key, "leaf")
				reply = fmt.Sprint("= ", value)
			}
			_, _ = fmt.Fprintln(client, reply)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serveClient(client)
		}
	}()
	return fmt.Sprint(listener.Addr().(*net.TCPAddr).Port), attributes
}

func TestPassingStartsShowTheWriterAtAnUndecodedPeerAndNoBystander(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	port, attributes := startDevice(t)
	var runs []string
	recordJob := func(run, name string, expectedStatus int, arguments ...string) {
		t.Helper()
		result := cluster.RunCommand(append([]string{"record", "--required", "--run", run, "--name", name, "--",
			python, "-B", "testdata/device_job.py", port}, arguments...)...)
		if runs = append(runs, run); result.ExitStatus != expectedStatus {
			t.Fatalf("the result of %s is %+v, expected exit status %d", run, result, expectedStatus)
		}
		flushRun(t, cluster, run)
	}
	for index := range 5 {
		recordJob(fmt.Sprint("passing-", index), "verify", 0, fmt.Sprintf("REPORT sw10%d role", index), "= leaf")
	}
	recordJob("ticket", "promote", 0, "ASSIGN sw200 role spine")
	recordJob("inventory", "annotate", 0, "ASSIGN sw200 contact noc")
	recordJob("recorded-writer", "verify", 1, "REPORT sw200 role", "= leaf")
	attributes.Store("sw300 role", "border")
	recordJob("inventory-2", "annotate", 0, "ASSIGN sw300 contact noc")
	recordJob("unrecorded-writer", "verify", 1, "REPORT sw300 role", "= leaf")
	testcluster.WaitUntil(t, "the index has the runs", func() bool {
		result := cluster.RunCommand("history", "--peer", "127.0.0.1:"+port, "--since", "1h")
		return strings.Count(result.Stdout, " sw") >= len(runs) && !strings.Contains(result.Stderr, "incomplete")
	})

	explainRun := func(run string) (text string) {
		found := testcluster.DecodeJSONLines[explanation](t, runExperiments(t, cluster, "why", run, "--json"))[0]
		text = strings.Join([]string{found.Cause.Kind, found.Cause.Confidence, found.Cause.Description,
			found.Cause.Evidence, found.Command}, " ")
		requireParts(t, text, "0 of 5 compared passing starts", "Replayed with the reply of a passing start")
		return text
	}
	requireParts(t, explainRun("recorded-writer"), "observed_write consistent", "ASSIGN sw200 role spine",
		"This assumes that promote@ticket caused", "-p promote@ticket -p verify")
	text := explainRun("unrecorded-writer")
	if requireParts(t, text, "unexpected_value", "= border"); strings.Contains(text, " caused ") {
		t.Errorf("the cause blames a bystander: %s", text)
	}
}
