package debugger

import (
	"strings"
	"testing"

	"reprise/internal/event/eventtest"
)

func TestAnswersToPromptsAndQueriesAreMasked(t *testing.T) {
	const deviceDescriptor = 4
	log := eventtest.NewLog()
	script := addClient(log, "push")
	script.readKey("sw1/password", "hunter2")
	script.readKey("sw1/mtu", "9000")
	script.ConnectSocket(deviceDescriptor, "10.0.0.1:5000", "10.1.0.1:23")
	script.SendPayload(deviceDescriptor, "enable\n").ReceivePayload(deviceDescriptor, "Password for ops: ")
	script.SendPayload(deviceDescriptor, "hunter2\n").ReceivePayload(deviceDescriptor, "sw1# ")
	script.SendPayload(deviceDescriptor, "show version\n").ReceivePayload(deviceDescriptor, "15.2\nsw1# ")
	analyzer := newTestAnalyzer(t, log)
	formatRun := func() string {
		var text strings.Builder
		if err := analyzer.DumpRecords(t.Context(), DumpOptions{Processes: []int{0}}, func(line DumpLine) error {
			_, err := text.WriteString(line.Text + "\n")
			return err
		}); err != nil {
			t.Fatal(err)
		}
		for _, entry := range requireValue(analyzer.ListHistory(t.Context(), HistoryOptions{Peers: []string{"*"}, Processes: []int{0}})) {
			text.WriteString(entry.Request + "\n")
		}
		return text.String()
	}
	if text := formatRun(); strings.Contains(text, "hunter2") || strings.Count(text, "9000") != 2 || strings.Count(text, "show version") != 2 {
		t.Errorf("expected only the password to be masked in:\n%s", text)
	}
	analyzer.Formatter.Reveal = true
	if text := formatRun(); strings.Count(text, "hunter2") != 4 {
		t.Errorf("expected the password twice in the dump and twice in the history:\n%s", text)
	}
}
