package explain

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
	"reprise/testbed/knownissue"
)

// The console never answers the command. What the script receives is its greeting, or a line of its log.
func TestHistoryTakesNoUnsolicitedLineForAReply(t *testing.T) {
	const console = 4
	for name, addTransfers := range map[string]func(*eventtest.Process){
		"greeting": func(script *eventtest.Process) {
			script.SendPayload(console, "set mtu 9000\n")
			script.EnterAccess(unix.SYS_EPOLL_WAIT, nil, 5, 0, 1, 10000).ExitAccess(1, nil).SetInterval(time.Second, time.Second+1)
			script.ReceivePayload(console, "ready\n")
			script.EnterAccess(unix.SYS_EPOLL_WAIT, nil, 5, 0, 1, 1000).ExitAccess(0, nil).SetInterval(2*time.Second, 3*time.Second)
		},
		"log line": func(script *eventtest.Process) {
			script.ReceivePayload(console, "ready\n").SendPayload(console, "set mtu 9000\n").ReceivePayload(console, "link down\n")
		},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			addTransfers(log.AddScript("push", "10.0.0.1").ConnectSocket(console, "10.0.0.1:5000", "10.0.0.7:7000"))
			entries := inspecttest.RequireValue(newTestExplainer(t, log).ListHistory(t.Context(), HistoryOptions{Processes: []int{0}}))
			var err error
			if outcome := entries[len(entries)-1].Outcome; outcome != "unknown" {
				err = fmt.Errorf("the outcome is %s, expected unknown", outcome)
			}
			knownissue.ExpectFailure(t, "unsolicited-line-counts-as-reply", "the outcome is acknowledged", err)
		})
	}
}
