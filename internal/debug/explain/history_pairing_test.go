package explain

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
)

func TestHistoryStatesHowUndecodedRepliesArePaired(t *testing.T) {
	const console = 4
	for name, test := range map[string]struct{ transfers, expected []string }{
		"strict turns": {[]string{">set mtu 9000\n", "<ok\n"}, []string{"acknowledged assumed"}},
		"banner":       {[]string{"<ready\n", ">set mtu 9000\n", "<link down\n"}, []string{"acknowledged ", "acknowledged unverified"}},
		"banner and echo": {[]string{"<ready\n", ">set mtu 9000\n", "<set mtu 9000\nok\n"},
			[]string{"acknowledged ", "acknowledged assumed"}},
		"slow banner": {[]string{">set mtu 9000\n", "<ready\n", ">set vlan 7\n", "<set mtu 9000\nrefused\n",
			">save\n", "<set vlan 7\nok\nsave\nok\n"},
			[]string{"unknown unknown", "unknown late", "acknowledged assumed"}},
		"log line": {[]string{">status\n", "<status\nup\n", ">set mtu 9000\n", "<link down\n"},
			[]string{"acknowledged assumed", "unknown unknown"}},
		"late reply": {[]string{">measure 1\n", "!", ">measure 2\n", "<one\n", ">measure 3\n", "<two\n"},
			[]string{"acknowledged unverified", "acknowledged unverified"}},
		"event loop": {[]string{">set mtu 9000\n", "+", "<ready\n", "-"}, []string{"acknowledged greeting"}},
		"password": {[]string{">admin\n", "<admin\nPassword: ", ">hunter2\n", "<welcome\n"},
			[]string{"acknowledged assumed", "acknowledged assumed"}},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			script := log.AddScript("push", "10.0.0.1").ConnectSocket(console, "10.0.0.1:5000", "10.0.0.7:7000")
			for _, transfer := range test.transfers {
				switch transfer[0] {
				case '>':
					script.SendPayload(console, transfer[1:])
				case '<':
					script.ReceivePayload(console, transfer[1:])
				case '!':
					script.ReceivePayload(console, "").SetErrno(unix.EAGAIN).SetInterval(time.Second, 2*time.Second)
				case '+': // an event loop allows 10 s for an event, and gets one
					script.EnterAccess(unix.SYS_EPOLL_WAIT, nil, 5, 0, 1, 10000).ExitAccess(1, nil).SetInterval(time.Second, time.Second+1)
				default: // it then waits for 1 s without an event
					script.EnterAccess(unix.SYS_EPOLL_WAIT, nil, 5, 0, 1, 1000).ExitAccess(0, nil).SetInterval(2*time.Second, 3*time.Second)
				}
			}
			entries := inspecttest.RequireValue(newTestExplainer(t, log).ListHistory(t.Context(), HistoryOptions{Processes: []int{0}}))
			var lines []string
			for _, entry := range entries {
				lines = append(lines, entry.Outcome+" "+entry.Pairing)
			}
			inspecttest.RequireLines(t, lines, test.expected...)
			var table strings.Builder
			if err := WriteHistoryTable(&table, entries); err != nil || !strings.HasSuffix(table.String(), pairingCaveat) {
				t.Errorf("error %v and table %q, expected the caveat at its end", err, &table)
			}
		})
	}
}
