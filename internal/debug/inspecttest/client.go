// Package inspecttest builds the logs and analyzers that the tests of the debugger share.
package inspecttest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// The connection of each Client.
const (
	StoreAddress    = "10.0.0.9:6379"
	StoreDescriptor = 3
)

// Client is a script with a connection to the store.
type Client struct{ *eventtest.Process }

// AddClient adds a script that has connected to the store.
func AddClient(log *eventtest.Log, name string) Client {
	port := 40000 + len(log.ListProcesses())
	return Client{log.AddScript(name, "10.0.0.1").ConnectSocket(StoreDescriptor, fmt.Sprint("10.0.0.1:", port), StoreAddress)}
}

// EncodeCommand returns a Redis command.
func EncodeCommand(words ...string) string {
	text := fmt.Appendf(nil, "*%d\r\n", len(words))
	for _, word := range words {
		text = fmt.Appendf(text, "$%d\r\n%s\r\n", len(word), word)
	}
	return string(text)
}

// SendCommand sends the words and receives reply.
func (c Client) SendCommand(reply string, words ...string) {
	c.SendPayload(StoreDescriptor, EncodeCommand(words...)).ReceivePayload(StoreDescriptor, reply)
}

// ReadKey gets value, or finds the key absent if value is empty.
func (c Client) ReadKey(key, value string) {
	if value == "" {
		c.SendCommand("$-1\r\n", "GET", key)
		return
	}
	c.SendCommand(fmt.Sprintf("$%d\r\n%s\r\n", len(value), value), "GET", key)
}

// WriteKey sets key to value.
func (c Client) WriteKey(key, value string) {
	c.SendCommand("+OK\r\n", "SET", key, value)
}

// RequireValue returns value, and fails the test with a panic if there is an error.
func RequireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// NewAnalyzer gives each script of log its output streams, keeps any standard input, and indexes it.
func NewAnalyzer(t testing.TB, log event.Log) *inspect.Analyzer {
	t.Helper()
	for _, process := range log.ListProcesses() {
		stdin := slices.DeleteFunc(process.Script.Descriptors, func(open event.Inherited) bool { return open.Descriptor != unix.Stdin })
		process.Script.Descriptors = append(stdin, []event.Inherited{{Descriptor: 1, Mode: unix.S_IFCHR}, {Descriptor: 2, Mode: unix.S_IFCHR}}...)
	}
	index := RequireValue(causal.Open(t.Context(), log, causal.Options{}))
	t.Cleanup(func() {
		if err := index.Close(); err != nil {
			t.Error(err)
		}
	})
	return inspect.NewAnalyzer(RequireValue(inspect.NewEngine(t.Context(), log, display.Formatter{PayloadLimit: 60})), index)
}

// RequireLines fails the test unless the lines are equal.
func RequireLines(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	if actualText, expectedText := strings.Join(actual, "\n"), strings.Join(expected, "\n"); actualText != expectedText {
		t.Errorf("got:\n%s\nexpected:\n%s", actualText, expectedText)
	}
}

// AbandonCommand sends a command, gets no reply in time, and fails.
func (c Client) AbandonCommand(words ...string) {
	c.SendPayload(StoreDescriptor, EncodeCommand(words...)).PollDescriptor(StoreDescriptor, unix.POLLIN, 0).ExitProcess(1)
}
