package causal_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/traffic"
)

// The client receives a line, and then its event loop waits 100 ms without a result.
func TestSleepOfAnEventLoopIsNoTimeout(t *testing.T) {
	const epollDescriptor = 9
	for name, test := range map[string]struct {
		replyTimeout int
		expected     protocol.Outcome
	}{"no timeout": {-1, protocol.OutcomeAcknowledged}, "longer timeout": {5000, protocol.OutcomeAcknowledged}, "expired timeout": {100, protocol.OutcomeUnknown}, "no wait": {0, protocol.OutcomeUnknown}} {
		t.Run(name, func(t *testing.T) {
			s := newScenario()
			p, q := s.addClient("p", "10.0.0.1", "10.0.0.200:7000"), s.addClient("q", "10.0.0.1", "10.0.0.200:7000")
			p.addExchange("set", 0, 0, "set mtu 9000\n", "")
			p.EnterAccess(unix.SYS_EPOLL_WAIT, nil, epollDescriptor, 1, 8, test.replyTimeout).ExitAccess(1, nil).ReceivePayload(storeSocket, "done\n")
			p.EnterAccess(unix.SYS_EPOLL_WAIT, nil, epollDescriptor, 1, 8, 100).SetTime(1110*time.Millisecond).ExitAccess(0, nil)
			q.addExchange("get", 200, 205, "show mtu\n", "1500\n")
			s.requireNoConfidentEdge(t, "set", "get")
			var outcomes []protocol.Outcome
			err := openIndex(t, s.Log, s.config).ReadRequests(t.Context(), p.Index, func(request *traffic.Request) { outcomes = append(outcomes, request.Outcome) })
			if err != nil || len(outcomes) != 1 || outcomes[0] != test.expected {
				t.Errorf("the outcomes are %v with error %v, expected %s", outcomes, err, test.expected)
			}
		})
	}
}
