package debugger

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/causal"
	"reprise/internal/display"
	"reprise/internal/event"
	"reprise/internal/event/eventtest"
)

const (
	storeAddress    = "10.0.0.9:6379"
	storeDescriptor = 3
)

// client is a script with a connection to the store.
type client struct{ *eventtest.Process }

func addClient(log *eventtest.Log, name string) client {
	port := 40000 + len(log.ListProcesses())
	return client{log.AddScript(name, "10.0.0.1").ConnectSocket(storeDescriptor, fmt.Sprint("10.0.0.1:", port), storeAddress)}
}

func encodeCommand(words ...string) string {
	text := fmt.Sprintf("*%d\r\n", len(words))
	for _, word := range words {
		text += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
	}
	return text
}

// sendCommand returns the access that sent the request.
func (c client) sendCommand(reply string, words ...string) string {
	location := c.SendPayload(storeDescriptor, encodeCommand(words...)).FormatLastAccess()
	c.ReceivePayload(storeDescriptor, reply)
	return location
}

func (c client) readKey(key, value string) string {
	if value == "" {
		return c.sendCommand("$-1\r\n", "GET", key)
	}
	return c.sendCommand(fmt.Sprintf("$%d\r\n%s\r\n", len(value), value), "GET", key)
}

func (c client) writeKey(key, value string) string {
	return c.sendCommand("+OK\r\n", "SET", key, value)
}

// requireValue returns value, and fails the test with a panic if there is an error.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newTestAnalyzer(t testing.TB, log event.Log) *Analyzer {
	t.Helper()
	for _, process := range log.ListProcesses() {
		process.Script.Descriptors = []event.Inherited{{Descriptor: 1, Mode: unix.S_IFCHR}, {Descriptor: 2, Mode: unix.S_IFCHR}}
	}
	index := requireValue(causal.Open(t.Context(), log, causal.Options{}))
	t.Cleanup(func() {
		if err := index.Close(); err != nil {
			t.Error(err)
		}
	})
	return NewAnalyzer(requireValue(NewEngine(t.Context(), log, display.Formatter{PayloadLimit: 60})), index)
}

func listAllProcesses(log event.Log) []int {
	indexes := make([]int, len(log.ListProcesses()))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

func requireLines(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	if actualText, expectedText := strings.Join(actual, "\n"), strings.Join(expected, "\n"); actualText != expectedText {
		t.Errorf("got:\n%s\nexpected:\n%s", actualText, expectedText)
	}
}
