package causal_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
)

func TestListenerThatAcceptedNothingHidesNoServer(t *testing.T) {
	const address = "127.0.0.1:6379"
	s := newScenario()
	s.AddScript("probe", "127.0.0.1").ListenSocket(3, address).CloseDescriptor(3)
	s.addClient("p", "127.0.0.1", address).addCommand("set", 0, 5, "SET k v", okReply)
	s.addClient("q", "127.0.0.1", address).addCommand("get", 100, 105, "GET k", encodeBulk("v"))
	s.requireEdges(t, "set -> get write_read proven")
}

// renamedClocks gives every boot the clock samples of host 10.0.0.1, with the reference that getReference returns.
type renamedClocks struct {
	event.Log
	getReference func(bootID string) string
}

func (l renamedClocks) ListClockSamples(bootID string) (samples []event.ClockSample) {
	for _, sample := range l.Log.ListClockSamples("10.0.0.1") {
		sample.Reference = l.getReference(bootID)
		samples = append(samples, sample)
	}
	return samples
}

// requireChannelEdges requires an edge of the given confidence from the first process to the second on each channel.
func requireChannelEdges(t *testing.T, log event.Log, expected infer.Confidence, channels ...string) {
	t.Helper()
	actual := map[string]infer.Confidence{}
	for _, edge := range listEdges(t, openIndex(t, log, infer.Config{})) {
		if edge.From.Process == 0 && edge.To.Process == 1 {
			actual[edge.Channel] = max(actual[edge.Channel], edge.Confidence)
		}
	}
	for _, channel := range channels {
		if actual[channel] != expected {
			t.Errorf("the edges by channel are %v, expected one that is %s on %s", actual, expected, channel)
		}
	}
}

func TestFilesAndLocalServersOutlastReboot(t *testing.T) {
	const address = "127.0.0.1:6379"
	s := newScenario()
	p, q := s.addClient("p", "10.0.0.1", address), s.addClient("q", "10.0.0.1", address)
	q.Script.BootID = "second"
	p.addCommand("set", 0, 5, "SET k v", okReply)
	p.OpenFile(4, "/etc/state", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	q.addCommand("get", 100, 105, "GET k", encodeBulk("v"))
	q.OpenFile(4, "/etc/state", unix.O_RDONLY)
	requireChannelEdges(t, renamedClocks{s.Log, func(string) string { return "store" }}, infer.Likely, address, "files")
}

func TestHostsWithoutCommonReferenceFollowTheirWallClocks(t *testing.T) {
	const address = "10.0.0.200:23"
	s := newScenario()
	s.addClient("p", "10.0.0.1", address).addExchange("first", 0, 10, "a\n", "b\n")
	s.addClient("q", "10.0.0.2", address).addExchange("second", 5000, 5010, "c\n", "d\n")
	requireChannelEdges(t, renamedClocks{s.Log, func(bootID string) string { return "store/" + bootID }}, infer.Guess, address)
}

func TestRecordedDatagramServerHidesNoStreamServer(t *testing.T) {
	const address = "127.0.0.1:6379"
	s := newScenario()
	s.AddScript("receiver", "127.0.0.1").BindDatagramSocket(3, address)
	s.AddScript("sender", "127.0.0.1").ConnectDatagramSocket(3, "127.0.0.1:30000", address).SendPayload(3, "a")
	s.addClient("p", "127.0.0.1", address).addCommand("set", 0, 5, "SET k v", okReply)
	s.addClient("q", "127.0.0.1", address).addCommand("get", 100, 105, "GET k", encodeBulk("v"))
	s.findEdge(t, "set", "get")
}
